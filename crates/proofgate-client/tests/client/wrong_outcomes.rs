//! Wrong receipts and refusals. Each differs from a correct answer in one field and is otherwise
//! validly signed, so that only one check can reject it.

use proofgate_client::{
    Bank, Error, ModelDelivery, PreparedSubmission, RefusalError, SendOptions, read_refusal,
};
use proofgate_core::*;
use proofgate_proto::bank::Revocation;
use proofgate_transport::Status;

use crate::{mock_cluster::Fault, scripted::*};

const OTHER_DIGEST: Digest = Digest([9; 32]);
const CORRECT: &str = "correct";

/// Returns a cluster and a submission of [`BANK`] in its round 1.
async fn start_cluster() -> (ScriptedCluster, PreparedSubmission) {
    let cluster = ScriptedCluster::start(0).await;
    let bank = cluster.source.open_bank(BANK.0);
    let round = await_result(bank.get_session(), bank.await_next_round()).await;
    let round = round.expect("the correct round is accepted").unwrap();
    let prepared = bank.prepare(&round, vec![1_i16]).await.unwrap();
    (cluster, prepared)
}

/// Lists the correct receipt of `header`, and then wrong ones.
fn list_receipts(cluster: &ScriptedCluster, header: &Header) -> [(&'static str, Receipt); 7] {
    let create = |round, alter: fn(&mut Acceptance)| {
        let mut acceptance = Acceptance {
            bank: header.bank,
            submission: header.compute_digest(),
            commitment: header.commitment,
        };
        alter(&mut acceptance);
        cluster
            .source
            .lock_service()
            .create_receipt(round, acceptance)
    };
    let correct = create(1, |_| ());
    let replace_batch = |batch| Receipt {
        batch,
        ..correct.clone()
    };
    let other_batch = cluster.endorse_altered(&correct.batch, |it| it.root = OTHER_DIGEST);
    [
        (CORRECT, correct.clone()),
        ("minority", replace_batch(remove_signature(&correct.batch))),
        ("root", replace_batch(other_batch)),
        ("round", create(2, |_| ())),
        ("bank", create(1, |it| it.bank = BankId(1))),
        ("submission", create(1, |it| it.submission = OTHER_DIGEST)),
        ("commitment", create(1, |it| it.commitment = OTHER_DIGEST)),
    ]
}

/// Sets what coordinators 1 to 3 answer to `GetRevocation`.
fn set_revoked_outcomes(cluster: &ScriptedCluster, outcomes: [&Option<Outcome>; 3]) {
    let revocations = outcomes.map(|outcome| Revocation::Revoked(outcome.clone()));
    cluster.lock_script().revocations = (1..).map(CoordinatorId).zip(revocations).collect();
}

#[tokio::test]
async fn a_revoked_bank_believes_a_refusal_only_from_two_coordinators() {
    let (cluster, prepared) = start_cluster().await;
    let header = prepared.get_header();
    let [(_, receipt), ..] = list_receipts(&cluster, header);
    let accepted = Some(Outcome::Accepted(receipt.into()));
    let refused = Some(Outcome::Refused(Refusal::RevokedBank { bank: BANK }));
    let sign_revoked = |signer| {
        sign_notice(&cluster, header, signer, |it| {
            it.refusal = Refusal::RevokedBank { bank: BANK }
        })
    };
    let send = async |outcomes, notices: Vec<_>| {
        set_revoked_outcomes(&cluster, outcomes);
        cluster.lock_script().notices = (1..).map(CoordinatorId).zip(notices).collect();
        let bank = Bank::from_session(cluster.open_session(), ModelDelivery::default()).unwrap();
        let result = bank.send(&prepared).await;
        (result, bank.get_session().get_refusal_path(header).exists())
    };
    for outcomes in [[&refused; 3], [&None, &refused, &refused]] {
        let result = send(outcomes, vec![sign_revoked(1), sign_revoked(2)]).await;
        assert!(
            matches!(
                result,
                (Err(Error::Refused(Refusal::RevokedBank { .. })), true)
            ),
            "{result:?}"
        );
    }
    let late = sign_notice(&cluster, header, 2, |_| ());
    for notices in [vec![], vec![sign_revoked(1)], vec![sign_revoked(1), late]] {
        let result = send([&refused; 3], notices).await;
        assert!(
            matches!(result, (Err(Error::OutcomeUnknown { .. }), false)),
            "{result:?}"
        );
    }
    let (result, _) = send([&refused, &accepted, &accepted], vec![sign_revoked(1)]).await;
    result.unwrap();
}

#[tokio::test]
async fn a_denial_is_a_refusal_only_if_two_coordinators_sign_the_revocation_of_the_key() {
    let (cluster, prepared) = start_cluster().await;
    cluster.lock_script().round_info = None;
    let own_key = cluster.open_session().get_identity().get_public_key();
    for (key, signer_count, is_refused) in [
        (own_key, 0, false),
        (own_key, 1, false),
        (own_key, 2, true),
        (PublicKey(OTHER_DIGEST.0), 2, false),
    ] {
        let notice = RefusalNotice::from_revocation(prepared.get_header().cluster_id, BANK, key);
        let notices = (1..=signer_count).map(CoordinatorId).map(|id| {
            let signing_key = &cluster.source.lock_service().signing_keys[&id];
            (id, Signed::sign(notice.clone(), id.into(), signing_key))
        });
        cluster.lock_script().notices = notices.collect();
        let bank = Bank::from_session(cluster.open_session(), ModelDelivery::default()).unwrap();
        let error = bank.await_next_round().await.unwrap_err();
        assert_eq!(matches!(error, Error::Refused(_)), is_refused, "{error}");
    }
}

#[tokio::test]
async fn an_unsigned_claim_that_the_bank_is_not_on_the_roster_is_no_refusal() {
    let cluster = ScriptedCluster::start(1).await;
    let set_round = |ended_round, is_on_roster| {
        let mut info = cluster.get_round_info(ended_round);
        info.current.as_mut().unwrap().is_on_roster = is_on_roster;
        cluster.lock_script().round_info = Some(info);
    };
    let bank = Bank::from_session(cluster.open_session(), ModelDelivery::default()).unwrap();
    let mut call = std::pin::pin!(bank.await_next_round());
    for ended_round in [0, 1] {
        set_round(ended_round, false);
        let result = await_result(bank.get_session(), &mut call).await;
        assert!(result.is_none(), "{result:?}");
    }
}

#[tokio::test]
async fn a_rejection_that_is_no_denial_keeps_its_error() {
    let (cluster, prepared) = start_cluster().await;
    let fault = Fault::Failing(Status::invalid_argument("bad request"));
    (0..3).for_each(|index| cluster.source.set_fault(index, fault.clone()));
    let result = cluster.source.open_bank(BANK.0).send(&prepared).await;
    assert!(matches!(result, Err(Error::Rejected { .. })), "{result:?}");
}

#[tokio::test]
async fn a_receipt_must_be_signed_and_name_the_submission() {
    let (cluster, prepared) = start_cluster().await;
    for (name, receipt) in list_receipts(&cluster, prepared.get_header()) {
        let outcome = Some(Outcome::Accepted(receipt.into()));
        // Without an `outcome`, `Submit` is denied and the bank asks for its revocation.
        for (outcome, revoked_outcome) in [(outcome.clone(), None), (None, outcome)] {
            cluster.lock_script().outcome = outcome;
            set_revoked_outcomes(&cluster, [&revoked_outcome; 3]);
            let session = cluster.open_session();
            let bank = Bank::from_session(session.clone(), ModelDelivery::default()).unwrap();
            let is_accepted = is_accepted(&session, bank.send(&prepared)).await;
            assert_eq!(is_accepted, name == CORRECT, "{name}");
            assert_eq!(bank.get_receipt_path(1).exists(), name == CORRECT, "{name}");
        }
    }
}

#[tokio::test]
async fn a_listed_receipt_must_be_signed_and_name_the_bank_and_its_digest() {
    let (cluster, prepared) = start_cluster().await;
    let header = prepared.get_header();
    // The caller has only the digest of the header, which covers the commitment.
    let receipts = list_receipts(&cluster, header).into_iter();
    for (name, receipt) in receipts.filter(|(name, _)| *name != "commitment") {
        let outcome = Some(Outcome::Accepted(receipt.into()));
        let outcomes = vec![(OTHER_DIGEST, None), (header.compute_digest(), outcome)];
        cluster.lock_script().outcomes = Some(outcomes.clone());
        let session = cluster.open_session();
        let listed = await_result(&session, session.get_outcomes(1)).await;
        let expected = (name == CORRECT).then_some(outcomes);
        assert_eq!(listed.transpose().unwrap(), expected, "{name}");
    }
}

#[tokio::test]
async fn a_stored_receipt_must_be_signed_and_of_this_bank_and_round() {
    let (cluster, prepared) = start_cluster().await;
    let bank = cluster.source.open_bank(BANK.0);
    let stored = serde_json::to_value(bank.send(&prepared).await.unwrap().receipt).unwrap();
    let path = bank.get_receipt_path(1);
    let file: serde_json::Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    assert_eq!(file["receipt"], stored);
    for (name, receipt) in list_receipts(&cluster, prepared.get_header())
        .into_iter()
        .take(5)
    {
        let mut file = file.clone();
        file["receipt"] = serde_json::to_value(receipt).unwrap();
        std::fs::write(&path, file.to_string()).unwrap();
        assert_eq!(
            bank.find_receipt(1).await.is_some(),
            name == CORRECT,
            "{name}"
        );
    }
}

fn sign_notice(
    cluster: &ScriptedCluster,
    header: &Header,
    signer: u32,
    alter: fn(&mut RefusalNotice),
) -> Signed<RefusalNotice> {
    let mut notice = RefusalNotice {
        cluster_id: header.cluster_id,
        round: header.round,
        bank: header.bank,
        subject: header.compute_digest(),
        refusal: Refusal::Late { round: 1 },
    };
    alter(&mut notice);
    let (signer, service) = (CoordinatorId(signer), cluster.source.lock_service());
    Signed::sign(notice, signer.into(), &service.signing_keys[&signer])
}

#[tokio::test]
async fn a_refusal_needs_the_same_notice_of_the_submission_from_two_coordinators() {
    let (cluster, prepared) = start_cluster().await;
    let (header, refusal) = (prepared.get_header(), Refusal::Late { round: 1 });
    let submission = prepared.load_submission().await.unwrap();
    let sign = |signer| sign_notice(&cluster, header, signer, |_| ());
    let alter_both = |alter| {
        [1, 2]
            .map(|id| sign_notice(&cluster, header, id, alter))
            .to_vec()
    };
    let other_reason = sign_notice(&cluster, header, 2, |it| {
        it.refusal = Refusal::Late { round: 2 }
    });
    let forged = Signed {
        signature: sign(1).signature,
        ..sign(2)
    };
    let cases = [
        (CORRECT, vec![sign(1), sign(2)]),
        ("one notice", vec![sign(1)]),
        ("relayed notice", vec![sign(1), sign(1)]),
        ("signature", vec![sign(1), forged]),
        ("refusal", vec![sign(1), other_reason]),
        ("cluster_id", alter_both(|it| it.cluster_id = OTHER_DIGEST)),
        ("round", alter_both(|it| it.round += 1)),
        ("bank", alter_both(|it| it.bank = BankId(1))),
        ("subject", alter_both(|it| it.subject = OTHER_DIGEST)),
    ];
    // The bank reports the signed reason, not this claimed one.
    cluster.lock_script().outcome = Some(Outcome::Refused(Refusal::Late { round: 7 }));
    for (name, notices) in cases {
        cluster.lock_script().notices = (1..).map(CoordinatorId).zip(notices).collect();
        let session = cluster.open_session();
        let call = session.send(&submission, SendOptions::default());
        let outcome = await_result(&session, call).await.transpose().unwrap();
        let expected = (name == CORRECT).then(|| Outcome::Refused(refusal.clone()));
        assert_eq!(outcome, expected, "{name}");
        let is_saved = session.get_refusal_path(header).exists();
        assert_eq!(is_saved, name == CORRECT, "{name}");
    }
}

#[tokio::test]
async fn a_saved_refusal_verifies_only_with_two_signatures_on_the_same_notice() {
    let (cluster, prepared) = start_cluster().await;
    cluster.source.lock_service().abort_round();
    let (bank, header) = (cluster.source.open_bank(BANK.0), prepared.get_header());
    bank.send(&prepared).await.unwrap_err();
    let path = bank.get_session().get_refusal_path(header);
    let (saved, committees) = (
        read_refusal(&path).unwrap(),
        bank.get_session().get_committees(),
    );
    let sign = |signer| sign_notice(&cluster, header, signer, |_| ());
    assert_eq!(saved.verify(&committees), Ok(&sign(1).statement));

    let verify = |notices| {
        let mut refusal = saved.clone();
        refusal.notices = notices;
        refusal.verify(&committees).unwrap_err()
    };
    let other_notice = sign_notice(&cluster, header, 2, |it| it.subject = OTHER_DIGEST);
    assert_eq!(verify([sign(1), sign(1)]), RefusalError::Unconfirmed);
    assert_eq!(verify([sign(1), other_notice]), RefusalError::Unconfirmed);
    let expected = RefusalError::from(Violation::UnknownSigner(CoordinatorId(4).into()));
    assert_eq!(verify([sign(4), sign(1)]), expected);
    assert_eq!(verify([sign(1), sign(4)]), expected);

    let mut file = serde_json::to_value(&saved).unwrap();
    file["format_version"] = 2.into();
    std::fs::write(&path, file.to_string()).unwrap();
    let error = read_refusal(&path).unwrap_err().to_string();
    assert!(error.contains("format_version is 2"), "{error}");
}

/// During an eviction, the others restart while the evicted coordinator may be silent.
#[tokio::test]
async fn a_failed_call_for_a_notice_is_repeated_while_another_coordinator_is_silent() {
    let (cluster, prepared) = start_cluster().await;
    let (source, submission) = (&cluster.source, prepared.load_submission().await.unwrap());
    source.lock_service().abort_round();
    source.set_fault(1, Fault::Failing(Status::unavailable("restarting")));
    source.set_fault(2, Fault::Paused);
    let bank = source.open_bank(BANK.0);
    let options = SendOptions {
        first_coordinator: Some(CoordinatorId(1)),
        ..SendOptions::default()
    };
    let recover = async {
        crate::mock_cluster::wait_until(|| source.count_calls("SignRefusal") >= 3).await;
        source.set_fault(1, Fault::None);
        source.count_calls("Submit")
    };
    let (outcome, submit_count) =
        tokio::join!(bank.get_session().send(&submission, options), recover);
    assert_eq!(
        outcome.unwrap(),
        Outcome::Refused(Refusal::Late { round: 1 })
    );
    // After the timeout of the silent call, the bank would have sent its header again.
    assert_eq!(source.count_calls("Submit"), submit_count);
}

/// An evicted coordinator keeps its last state, in which the round may need the body.
#[tokio::test]
async fn a_bank_leaves_a_coordinator_that_keeps_asking_for_its_body() {
    let (cluster, prepared) = start_cluster().await;
    let (source, submission) = (&cluster.source, prepared.load_submission().await.unwrap());
    source.lock_service().abort_round();
    source.set_fault(0, Fault::RequestingBodies);
    let bank = source.open_bank(BANK.0);
    let send = bank.get_session().send(&submission, SendOptions::default());
    assert!(matches!(send.await.unwrap(), Outcome::Refused(_)));
    let bank = source.open_bank(BANK.0);
    let end = bank.get_session().await_certificate(1, None, None);
    end.await.unwrap();
    for name in ["Submit", "AwaitCertificate"] {
        assert!(source.count_calls(name) < 10, "{name}");
    }
}
