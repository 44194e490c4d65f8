//! The signer's record, and the cases that the simulation does not draw.

use std::{convert::Infallible, sync::Arc};

use proofgate_core::{signer::*, state::*, *};

use crate::{
    assert_matches,
    support::{cluster::*, *},
};

fn open_signer(record: &[u8]) -> Signer {
    let record = Record::decode(record).unwrap();
    create_signer(CoordinatorId(3), &create_consortium(3), record)
}

fn create_new_signer() -> Signer {
    open_signer(&Record::default().encode())
}

/// Returns the output and the bytes that were stored for it.
fn sync_output<T>(unsynced: Unsynced<T>) -> (T, Vec<u8>) {
    let mut bytes = Vec::new();
    let Ok(output) = unsynced.sync(|record| {
        bytes = record.encode();
        Ok::<_, Infallible>(())
    });
    (output, bytes)
}

fn create_eviction(epoch: u32) -> Eviction {
    Eviction {
        evicted: CoordinatorId(1),
        order: compute_hash(&epoch),
        nonce: u64::MAX,
        epoch,
        reason: AbortReason::DataLost { lost_count: 0 },
    }
}

/// Returns the record of a frozen signer that has signed the batches of `bank_count` banks and an abort.
fn create_full_record(bank_count: u32) -> Vec<u8> {
    let (mut cluster, mut signer) = (Cluster::start(), create_new_signer());
    cluster.accept_banks(0..bank_count);
    cluster.close();
    sync_output(signer.sign_seal(&cluster.state).unwrap());
    cluster.request_abort();
    sync_output(signer.sign_logged(&cluster.state));
    cluster.endorse(1);
    cluster.endorse(2);
    let (output, _) = sync_output(signer.sign_logged(&cluster.state));
    assert_matches!(
        &output.signatures[..],
        [
            (Subject::AbortStep(1, 0, AbortStep::Uphold), _),
            (Subject::Abort(1), _)
        ]
    );
    sync_output(signer.freeze(&create_eviction(u32::MAX)).unwrap()).1
}

#[test]
fn record_does_not_grow_with_the_round() {
    assert_eq!(create_full_record(2).len(), create_full_record(4).len());
}

#[test]
fn every_flipped_bit_of_the_promises_is_detected() {
    let record = create_full_record(2);
    for index in 0..512 {
        let mut corrupt = record.clone();
        corrupt[index] ^= 1;
        assert_matches!(Record::decode(&corrupt), Err(RecordError::Checksum));
        assert_matches!(Record::decode(&record[..index]), Err(RecordError::Checksum));
    }
}

#[test]
fn torn_write_after_the_first_sector_loses_no_promise() {
    let record = create_full_record(2);
    let create_report = |bytes: &[u8]| {
        let eviction = create_eviction(u32::MAX);
        sync_output(open_signer(bytes).freeze(&eviction).unwrap()).0
    };
    let intact = create_report(&record);
    assert!(intact.certificate.is_some());
    assert_eq!(create_report(&[&record[..], &[7; 100]].concat()), intact);
    let mut altered = record.clone();
    altered[520] ^= 1;
    for torn in [&record[..512], &record[..600], &altered] {
        let report = create_report(torn);
        assert_eq!((&report.record, report.certificate), (&intact.record, None));
    }
}

#[test]
fn replayed_eviction_does_not_replace_a_later_one() {
    let mut signer = create_new_signer();
    for epoch in [1, 2, 2] {
        sync_output(signer.freeze(&create_eviction(epoch)).unwrap());
    }
    assert_eq!(
        signer.freeze(&create_eviction(1)).err(),
        Some(Denial::NotReady)
    );
}

/// A former member of the subset may still hold that key.
#[test]
fn key_offer_of_an_earlier_round_is_refused() {
    let mut cluster = Cluster::start();
    let earlier = cluster.get_round().subset_keys[0].clone();
    cluster.accept_banks(0..2);
    cluster.close();
    cluster.certify([1, 2], &[1]);
    let find_denial =
        |state: &ClusterState| sync_output(create_new_signer().sign_logged(state)).0.denial;
    assert_eq!(
        (
            cluster.get_round().get_number(),
            find_denial(&cluster.state)
        ),
        (2, None)
    );
    cluster.state.round.as_mut().unwrap().subset_keys[0] = earlier;
    assert_eq!(
        find_denial(&cluster.state),
        Some(Rule::SubsetKeyOffers.into())
    );
}

/// Version 1 signed no offers, and published a round before a majority had signed its certificate.
#[test]
fn new_signer_completes_a_round_that_version_1_has_published() {
    let mut cluster = Cluster::start();
    let announcement = Arc::make_mut(&mut cluster.state.round.as_mut().unwrap().announcement);
    announcement.statement.operator_chain = None;
    for (&id, signature) in &mut announcement.signatures {
        *signature = sign_as(id, announcement.statement.clone()).signature;
    }
    cluster.accept_banks(0..2);
    cluster.close();
    cluster.seal(2);
    let round = cluster.state.round.as_mut().unwrap();
    for offer in &mut round.subset_keys {
        offer.signature = ed25519_dalek::Signature::from_bytes(&[0; 64]);
    }
    let participants = list_participants(&round.ledger);
    let certificate = create_publication(&round.announcement.statement, &participants, &[1]);
    (round.phase, round.certificate) = (Phase::Published, Some(Endorsed::new(certificate.clone())));

    let (state, mut signer) = (&cluster.state, create_new_signer());
    assert!(
        sync_output(signer.sign_logged(state))
            .0
            .signatures
            .is_empty()
    );
    let sums = RunningSums::new(signer.get_round_keys(state).unwrap());
    let additions = signer.list_additions(state, &sums).unwrap();
    let sums = Arc::new(sums.add_participants(additions).unwrap());
    let (own, _) = sync_output(signer.sign_seal(state).unwrap());
    let (mut tally, committee) = (Tally::default(), state.committees.get_latest());
    assert_eq!(tally.add(committee, own.clone()), Ok(None));
    let seal = tally.add(committee, sign_as(CoordinatorId(1), own.statement));
    let (sealed, _) = sync_output(
        signer
            .open_sums(state, &seal.unwrap().unwrap(), sums)
            .unwrap(),
    );
    assert_eq!(sealed.list_foreign_subsets(), [0]);
    cluster.certify([1, 3], &[1]);
    assert_eq!(*cluster.get_certificate(1), certificate);
}

/// Any coordinator can fetch the ciphertexts of sets that differ from the sealed one by one bank.
#[test]
fn released_key_decrypts_only_the_sum_of_the_sealed_set() {
    let (mut cluster, mut signer) = (Cluster::start(), create_new_signer());
    let parameters = cluster.get_round().to_context().parameters;
    let mut sums = RunningSums::new(signer.get_round_keys(&cluster.state).unwrap());
    let (mut mask, mut releases) = (proofgate_proof::MaskSum::new(&parameters), Vec::new());
    for bank in 0..3 {
        cluster.accept_banks(bank..bank + 1);
        mask.merge(
            &cluster
                .prepare(bank, proofs::ProofKind::Valid(0))
                .0
                .mask_sums[1],
        );
        let additions = signer.list_additions(&cluster.state, &sums).unwrap();
        sums = sums.add_participants(additions).unwrap();
        releases.push((mask.encode(), sums.encrypt_release(&[1], 0).unwrap()));
    }
    for subsets in [&[][..], &[0], &[1, 1], &[2, 1], &[3]] {
        assert_eq!(sums.encrypt_release(subsets, 0), None);
    }
    assert_eq!(sums.encrypt_release(&[1], 1), None);
    let mut seal = Endorsed::new(sums.to_seal());
    for id in [1, 2].map(CoordinatorId) {
        seal.signatures
            .insert(id, sign_as(id, seal.statement).signature);
    }
    let (sealed, _) = sync_output(
        signer
            .open_sums(&cluster.state, &seal, sums.into())
            .unwrap(),
    );
    let key = sealed.release_key(&[1]).unwrap();
    assert_ne!(Some(&key), sealed.release_key(&[2]).as_ref());
    let [first, second] = [0, 1].map(|shard| key.apply_keystream(shard, vec![0; 32]));
    assert_ne!(first, second);
    let is_decrypted = |(plaintext, ciphertext): (Vec<u8>, Vec<u8>)| {
        assert_ne!(plaintext, ciphertext);
        key.apply_keystream(0, ciphertext) == plaintext
    };
    assert_eq!(
        Vec::from_iter(releases.into_iter().map(is_decrypted)),
        [false, false, true]
    );
}

/// Otherwise an operator could freeze the signers before a round, restart them without a resolution,
/// and resolve that eviction after the seal. They would then seal a second set.
#[test]
fn reports_from_before_the_seal_erase_no_promise() {
    let (consortium, mut cluster) = (
        create_consortium(4),
        Cluster::configure(&create_consortium(4)),
    );
    let eviction = Eviction {
        evicted: CoordinatorId(9),
        epoch: 0,
        ..create_eviction(1)
    };
    let mut signers =
        [1, 2, 3, 4].map(|id| create_signer(CoordinatorId(id), &consortium, Record::default()));
    let freeze = |signer: &mut Signer| sync_output(signer.freeze(&eviction).unwrap()).0;
    let resolution = Resolution {
        reports: signers[..3].iter_mut().map(freeze).collect(),
        eviction: eviction.clone(),
        committee_changes: Vec::new(),
        previous: None,
        initial_model: None,
        orders: Vec::new(),
        announcements: Vec::new(),
    };
    cluster.advance();
    cluster.accept_banks(0..2);
    let mut smaller = Cluster::configure(&consortium);
    smaller.state = cluster.state.clone();
    cluster.accept_banks(2..3);
    cluster.close();
    smaller.close();
    // The first signer has reported, and the last is frozen only after its seal.
    for index in [0, 3] {
        let signer = &mut signers[index];
        let (sealed, _) = sync_output(signer.sign_seal(&cluster.state).unwrap());
        freeze(signer);
        _ = signer.resolve(&resolution);
        let (second, _) = sync_output(signer.sign_seal(&smaller.state).unwrap());
        assert_eq!(second, sealed, "signer {index}");
    }
}

/// A signer that has missed a committee change would sign in that round again once it has learned of it.
#[test]
fn announcement_of_the_successor_is_refused_although_its_signers_are_a_majority() {
    let mut state = Cluster::start().state;
    let round = state.round.as_mut().unwrap();
    assert!(round.announcement.verify(&round.committee).is_ok());
    for offer in &mut round.subset_keys {
        offer.statement.committee_version += 1;
        *offer = sign_as(offer.signer, offer.statement.clone());
    }
    let mut signer = create_signer(CoordinatorId(1), &create_consortium(3), Default::default());
    let denial = signer.get_round_keys(&state).err();
    assert_eq!(denial, Some(signer::Rule::SubsetKeyOffers.into()));
}

/// The adversary holds the key of every subset that it is a member of.
#[test]
fn key_offer_of_another_subset_is_refused() {
    let mut state = Cluster::start().state;
    let round = state.round.as_mut().unwrap();
    round.subset_keys.swap(0, 1);
    (Arc::make_mut(&mut round.announcement).statement.subset_keys).swap(0, 1);
    let denial = create_new_signer().get_round_keys(&state).err();
    assert_eq!(denial, Some(Rule::SubsetKeyOffers.into()));
}

#[test]
fn announcement_of_version_1_without_offers_needs_valid_signatures() {
    let mut state = Cluster::start().state;
    let round = state.round.as_mut().unwrap();
    round.subset_keys.clear();
    // This invalidates the signatures, and leaves as many as a majority has.
    (Arc::make_mut(&mut round.announcement).statement).operator_chain = None;
    assert!(round.is_endorsed(&round.announcement));
    let denial = create_new_signer().get_round_keys(&state).err();
    assert_eq!(denial, Some(Rule::SubsetKeyOffers.into()));
}

/// The site of an evicted member can have a second coordinator, which leads and completes statements with the member's key.
#[test]
fn eviction_of_a_non_member_keeps_a_certificate_that_an_evicted_member_can_complete() {
    let consortium = create_consortium(4);
    let mut cluster = Cluster::configure(&consortium);
    cluster.advance();
    let announcement = cluster.get_round().announcement.clone();
    let certificate = create_publication(&announcement.statement, &Participants(Vec::new()), &[1]);
    let eviction = Eviction {
        evicted: CoordinatorId(9),
        ..create_eviction(2)
    };
    let create_report = |id| {
        let certificate = Some(certificate.clone()).filter(|_| id < 4);
        let record = FrozenRecord {
            eviction: eviction.compute_digest(),
            committee_version: 0,
            successor: None,
            round: 1,
            announcement: Some(announcement.statement.compute_digest()),
            certificate: certificate.as_ref().map(Statement::compute_digest),
        };
        let signer = CoordinatorId(id).into();
        Report {
            certificate,
            ..Report::sign(record, false, signer, &derive_key(signer, 0))
        }
    };
    let chain = evict_in_chain(&cluster.state, CoordinatorId(1)).operator_chain;
    let resolution = Resolution {
        reports: (2..=4).map(create_report).collect(),
        eviction,
        committee_changes: Vec::new(),
        previous: None,
        initial_model: None,
        orders: chain.get_orders().to_vec(),
        announcements: vec![announcement],
    };
    assert_eq!(
        resolution.decide(&consortium),
        Ok(Settlement::Certificate(certificate))
    );
}

/// Two of four signatures are no majority, but the holder of the founding `consortium.toml` knows three members.
#[test]
fn smaller_committee_counts_no_signature_of_its_successor() {
    let addition = Operation::AddCoordinator(create_member(4));
    let (old, new) = (CoordinatorId(3), create_member(4));
    for (change, expected) in [
        (addition, false),
        (Operation::ReplaceCoordinator { old, new }, true),
    ] {
        let mut cluster = Cluster::start();
        cluster.operate(change).unwrap();
        cluster.apply(create_ready_report(&cluster.state, CoordinatorId(4)));
        cluster.accept_banks(0..2);
        cluster.publish();
        cluster.advance();
        let (proof, submission) = cluster.prepare(0, crate::support::proofs::ProofKind::Valid(0));
        cluster.submit(&submission);
        cluster.store(&submission);
        cluster.decide(proof, &submission);
        cluster.request_abort();
        for id in [1, 2, 4].map(CoordinatorId) {
            let mut signer = create_signer(id, &create_consortium(3), Record::default());
            let signatures = sync_output(signer.sign_logged(&cluster.state)).0.signatures;
            cluster.apply(Command::Endorse {
                coordinator: id,
                signatures,
            });
        }
        let mut receipt = cluster.get_receipt(&submission);
        let mut abort = Endorsed::clone(cluster.state.get_certificate(2).unwrap());
        let [current, founding] = [
            cluster.state.committees,
            CommitteeChain::new(&create_consortium(3)),
        ];
        assert!(receipt.verify(&current).is_ok() && current.verify_certificate(&abort).is_ok());
        receipt.batch.signatures.retain(|id, _| id.0 <= 2);
        abort.signatures.retain(|id, _| id.0 <= 2);
        assert_eq!(receipt.verify(&founding).is_ok(), expected);
        assert_eq!(founding.verify_certificate(&abort).is_ok(), expected);
    }
}
