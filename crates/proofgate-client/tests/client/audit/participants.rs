//! Participant lists that a majority has certified, and that fail exactly one check each.

use ed25519_dalek::SigningKey;
use proofgate_client::audit::AuditError;
use proofgate_core::*;

use super::fixture::Fixture;

/// The last participant, which is not the bank of the fixture's receipt.
const BANK: BankId = BankId(2);
const OTHER_DIGEST: Digest = Digest([9; 32]);

fn load_key(fixture: &Fixture, bank: BankId) -> SigningKey {
    let bank = fixture.cluster.open_bank(bank.0);
    bank.get_session().get_identity().get_signing_key().clone()
}

/// Alters the statements of [`BANK`], and signs the commitment and the header with `keys`.
fn alter_statements(
    fixture: &Fixture,
    keys: [&SigningKey; 2],
    alter: fn(&mut Commitment, &mut Header),
) -> AuditError {
    fixture.alter_participants(|list| {
        let Participant { commitment, header } = &mut list[2];
        let mut statements = (commitment.statement.clone(), header.statement.clone());
        alter(&mut statements.0, &mut statements.1);
        *commitment = BankSigned::sign(statements.0, keys[0]).into();
        *header = BankSigned::sign(statements.1, keys[1]).into();
    })
}

#[tokio::test]
async fn each_bank_and_each_key_is_listed_once_and_in_order() {
    let fixture = Fixture::create().await;
    let (key, first_key) = (load_key(&fixture, BANK), load_key(&fixture, BankId(0)));
    let errors = [
        alter_statements(&fixture, [&key; 2], |commitment, header| {
            (commitment.bank, header.bank) = (BankId(1), BankId(1))
        }),
        alter_statements(&fixture, [&first_key; 2], |_, _| ()),
        fixture.alter_participants(|list| list.swap(0, 1)),
    ];
    let expected = [1, 2, 0].map(|id| AuditError::DuplicateParticipant { bank: BankId(id) });
    assert_eq!(errors, expected);
}

#[tokio::test]
async fn one_key_signs_the_commitment_and_the_header() {
    let fixture = Fixture::create().await;
    let (key, other_key) = (load_key(&fixture, BANK), SigningKey::from_bytes(&[9; 32]));
    let errors = [
        alter_statements(&fixture, [&other_key, &key], |_, _| ()),
        fixture.alter_participants(|list| {
            std::sync::Arc::make_mut(&mut list[2].commitment).signature = list[2].header.signature
        }),
        fixture.alter_participants(|list| {
            std::sync::Arc::make_mut(&mut list[2].header).signature = list[2].commitment.signature
        }),
    ];
    assert_eq!(
        errors.to_vec(),
        vec![AuditError::InvalidParticipantSignature { bank: BANK }; 3]
    );
}

#[tokio::test]
async fn the_commitment_and_the_header_name_the_round_and_each_other() {
    let fixture = Fixture::create().await;
    let key = load_key(&fixture, BANK);
    let alterations: [fn(&mut Commitment, &mut Header); 11] = [
        |commitment, _| commitment.cluster_id = OTHER_DIGEST,
        |commitment, _| commitment.round += 1,
        |commitment, _| commitment.model_hash = OTHER_DIGEST,
        |commitment, _| commitment.bank = BankId(3),
        |commitment, _| commitment.limits.0 += 1,
        |commitment, _| commitment.limits.1 += 1,
        |commitment, _| commitment.limits.2 += 1,
        |_, header| header.cluster_id = OTHER_DIGEST,
        |_, header| header.round += 1,
        |_, header| header.model_hash = OTHER_DIGEST,
        |_, header| header.commitment = OTHER_DIGEST,
    ];
    for (index, alter) in alterations.into_iter().enumerate() {
        let error = alter_statements(&fixture, [&key; 2], alter);
        assert_eq!(
            error,
            AuditError::ForeignParticipant { bank: BANK },
            "alteration {index}"
        );
    }
}
