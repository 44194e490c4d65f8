//! Wrong certificates, announcements and committees. Each differs from a correct answer in one
//! field and is otherwise validly signed, so that only one check can reject it.

use std::sync::Arc;

use proofgate_client::Error;
use proofgate_core::*;
use proofgate_proto::bank::{RoundEnd, RoundInfo};

use crate::{mock_cluster::flip_last_bit, scripted::*};

const OTHER_DIGEST: Digest = Digest([9; 32]);
const CORRECT: &str = "correct";

/// Returns a cluster and the certificates of its rounds 1 to 4.
async fn start_cluster() -> (ScriptedCluster, [Endorsed<Certificate>; 4]) {
    let cluster = ScriptedCluster::start(4).await;
    let certificates = cluster.source.lock_service().certificates.clone();
    let certificates = std::array::from_fn(|index| (*certificates[index]).clone());
    (cluster, certificates)
}

fn create_round_end(certificate: Endorsed<Certificate>) -> RoundEnd {
    RoundEnd::Certified {
        committee_changes: Vec::new(),
        certificate: certificate.into(),
        model: None,
        sources: Vec::new(),
    }
}

fn create_page(certificates: &[&Endorsed<Certificate>]) -> Vec<Arc<Endorsed<Certificate>>> {
    Vec::from_iter(certificates.iter().map(|&entry| entry.clone().into()))
}

/// Returns `certificate` with another abort reason: a valid certificate of a fork.
fn create_fork(
    cluster: &ScriptedCluster,
    certificate: &Endorsed<Certificate>,
) -> Endorsed<Certificate> {
    cluster.endorse_altered(certificate, |certificate| {
        certificate.result = RoundResult::Aborted(AbortReason::DataLost { lost_count: 1 })
    })
}

#[tokio::test]
async fn a_certificate_must_be_signed_and_agree_with_the_verified_one() {
    let (cluster, [first, second, third, _]) = start_cluster().await;
    let alter = |alter: fn(&mut Certificate)| cluster.endorse_altered(&third, alter);
    let mut forged = create_fork(&cluster, &third);
    forged.signatures = third.signatures.clone();
    let mut unanimous = second.clone();
    let last_key = cluster.source.lock_service().signing_keys[&CoordinatorId(3)].clone();
    let signed = Signed::sign(second.statement.clone(), CoordinatorId(3).into(), &last_key);
    unanimous
        .signatures
        .insert(CoordinatorId(3), signed.signature);
    let cases = [
        (CORRECT, 2, unanimous),
        (CORRECT, 1, first.clone()),
        (CORRECT, 2, second.clone()),
        (CORRECT, 3, third.clone()),
        ("minority", 3, remove_signature(&third)),
        ("minority on the head", 2, remove_signature(&second)),
        ("signatures of another statement", 3, forged),
        ("another round", 3, second.clone()),
        ("fork of the head", 2, create_fork(&cluster, &second)),
        ("fork before the head", 1, create_fork(&cluster, &first)),
        ("cluster_id", 3, alter(|it| it.cluster_id = OTHER_DIGEST)),
        (
            "previous_certificate",
            3,
            alter(|it| it.previous_certificate = OTHER_DIGEST),
        ),
        (
            "model of an abort",
            3,
            alter(|it| it.state.model.hash = OTHER_DIGEST),
        ),
        (
            "optimizer state of an abort",
            3,
            alter(|it| it.state.optimizer_state.hash = OTHER_DIGEST),
        ),
    ];
    for (name, round, certificate) in cases {
        let session = cluster.open_session_after(2).await;
        cluster.lock_script().round_end = Some(create_round_end(certificate));
        let call = session.await_certificate(round, None, None);
        assert_eq!(is_accepted(&session, call).await, name == CORRECT, "{name}");
        let expected_head = if name == CORRECT { round.max(2) } else { 2 };
        assert_eq!(session.get_ended_round(), expected_head, "{name}");
    }
}

#[tokio::test]
async fn an_inline_model_must_have_the_certified_hash() {
    let (cluster, [first, ..]) = start_cluster().await;
    let bytes = cluster.source.lock_service().model.as_bytes().clone();
    for (name, bytes) in [("altered", flip_last_bit(&bytes)), (CORRECT, bytes)] {
        let mut end = create_round_end(first.clone());
        if let RoundEnd::Certified { model, .. } = &mut end {
            *model = Some(bytes);
        }
        cluster.lock_script().round_end = Some(end);
        let session = cluster.open_session();
        let call = session.await_certificate(1, None, None);
        assert_eq!(is_accepted(&session, call).await, name == CORRECT, "{name}");
    }
}

#[tokio::test]
async fn round_information_must_be_signed_current_and_linked() {
    let (cluster, [_, _, third, _]) = start_cluster().await;
    let replace_announcement = |ended_round, alter: &dyn Fn(&Endorsed<_>) -> Endorsed<_>| {
        let mut info = cluster.get_round_info(ended_round);
        let current = info.current.as_mut().unwrap();
        current.announcement = alter(&current.announcement).into();
        info
    };
    let alter = |ended_round, alter: fn(&mut Announcement)| {
        replace_announcement(ended_round, &|it| cluster.endorse_altered(it, alter))
    };
    let unsigned_certificate = RoundInfo {
        latest_certificate: Some(remove_signature(&third).into()),
        ..cluster.get_round_info(3)
    };
    let cases = [
        (CORRECT, 2, cluster.get_round_info(2)),
        (CORRECT, 2, cluster.get_round_info(3)),
        ("rollback by one round", 2, cluster.get_round_info(1)),
        ("rollback to the start", 1, cluster.get_round_info(0)),
        ("minority on the certificate", 2, unsigned_certificate),
        (
            "minority on the announcement",
            2,
            replace_announcement(2, &remove_signature),
        ),
        ("cluster_id", 2, alter(2, |it| it.cluster_id = OTHER_DIGEST)),
        ("round", 2, alter(2, |it| it.round += 1)),
        (
            "previous_certificate",
            2,
            alter(2, |it| it.previous_certificate = OTHER_DIGEST),
        ),
        ("base", 2, alter(2, |it| it.base.model.hash = OTHER_DIGEST)),
        ("first round", 0, alter(0, |it| it.round += 1)),
        (
            "first previous_certificate",
            0,
            alter(0, |it| it.previous_certificate = OTHER_DIGEST),
        ),
    ];
    for (name, ended_round, info) in cases {
        let session = cluster.open_session_after(ended_round).await;
        cluster.lock_script().round_info = Some(info);
        let is_accepted = is_accepted(&session, session.get_round()).await;
        assert_eq!(is_accepted, name == CORRECT, "{name}");
    }
}

#[tokio::test]
async fn a_committee_change_must_be_signed_and_valid() {
    let (cluster, [first, ..]) = start_cluster().await;
    let change = cluster.source.lock_service().endorse(Committee {
        version: 1,
        first_round: 9,
        ..cluster.source.consortium.to_committee()
    });
    let alter = |alter: fn(&mut Committee)| cluster.endorse_altered(&change, alter);
    let cases = [
        (CORRECT, change.clone()),
        ("minority", remove_signature(&change)),
        ("one member", alter(|it| it.members.truncate(1))),
        (
            "duplicate key",
            alter(|it| it.members[0].signing_key = it.members[1].signing_key),
        ),
    ];
    for (name, change) in cases {
        let (mut info, mut end) = (cluster.get_round_info(1), create_round_end(first.clone()));
        info.committee_changes.push(change.clone());
        if let RoundEnd::Certified {
            committee_changes, ..
        } = &mut end
        {
            committee_changes.push(change);
        }
        cluster.lock_script().round_info = Some(info);
        cluster.lock_script().round_end = Some(end);
        let (reader, waiter) = (cluster.open_session(), cluster.open_session());
        let results = [
            is_accepted(&reader, reader.get_round()).await,
            is_accepted(&waiter, waiter.await_certificate(1, None, None)).await,
        ];
        let versions = [reader, waiter].map(|it| it.get_committees().get_latest().version);
        assert_eq!(results, [name == CORRECT; 2], "{name}");
        assert_eq!(versions, [u32::from(name == CORRECT); 2], "{name}");
    }
}

#[tokio::test]
async fn listed_certificates_must_be_signed_and_in_sequence() {
    let (cluster, [first, second, third, fourth]) = start_cluster().await;
    let alter = |alter: fn(&mut Certificate)| cluster.endorse_altered(&third, alter);
    let (unsigned, renumbered) = (remove_signature(&third), alter(|it| it.round += 1));
    let unlinked = alter(|it| it.previous_certificate = OTHER_DIGEST);
    let altered_abort = alter(|it| it.state.model.hash = OTHER_DIGEST);
    // The pages from round 2 and from round 3.
    let cases: [(_, &[_], &[_]); 11] = [
        (CORRECT, &[&second, &third], &[]),
        (CORRECT, &[&second], &[&third, &fourth]),
        ("empty page", &[], &[]),
        ("earlier rounds", &[&first, &second], &[]),
        ("later rounds", &[&third, &fourth], &[]),
        ("minority", &[&second, &unsigned], &[]),
        ("round", &[&second, &renumbered], &[]),
        ("link within a page", &[&second, &unlinked], &[]),
        ("link between pages", &[&second], &[&unlinked]),
        ("abort within a page", &[&second, &altered_abort], &[]),
        ("abort between pages", &[&second], &[&altered_abort]),
    ];
    for (name, page, next_page) in cases {
        cluster.lock_script().pages = [(2, create_page(page)), (3, create_page(next_page))].into();
        let session = cluster.open_session();
        let listed = await_result(&session, session.list_certificates(2, 3)).await;
        let expected = (name == CORRECT).then(|| create_page(&[&second, &third]));
        assert_eq!(listed.transpose().unwrap(), expected, "{name}");
    }
}

#[tokio::test]
async fn a_certificate_after_skipped_rounds_must_descend_from_the_verified_one() {
    let (cluster, [first, second, third, fourth]) = start_cluster().await;
    // A consistent chain that starts at another certificate of round 1.
    let mut fork = vec![create_fork(&cluster, &first)];
    for certificate in [&second, &third, &fourth] {
        let link = fork.last().unwrap().statement.compute_digest();
        fork.push(cluster.endorse_altered(certificate, |it| it.previous_certificate = link));
    }
    let page = create_page(&[&first, &second, &third, &fourth]);
    let cases = [
        (CORRECT, third.clone(), page.clone()),
        (
            "another last certificate",
            create_fork(&cluster, &third),
            page,
        ),
        (
            "another first certificate",
            fork[2].clone(),
            create_page(&Vec::from_iter(&fork)),
        ),
    ];
    for (name, certificate, page) in cases {
        let session = cluster.open_session_after(1).await;
        cluster.lock_script().round_end = Some(create_round_end(certificate));
        cluster.lock_script().pages = [(1, page)].into();
        let result = await_result(&session, session.await_certificate(3, None, None)).await;
        match (name, result, session.get_ended_round()) {
            (CORRECT, Some(Ok(_)), 3) => {}
            (_, None | Some(Err(Error::Inconsistent(_))), 1) if name != CORRECT => {}
            unexpected => panic!("{unexpected:?}"),
        }
    }
}

#[tokio::test]
async fn an_announcement_must_be_signed_and_of_the_requested_round() {
    let (cluster, _) = start_cluster().await;
    let announcements = cluster.source.lock_service().announcements.clone();
    let cases = [
        (CORRECT, announcements[1].clone()),
        ("another round", announcements[2].clone()),
        ("minority", remove_signature(&announcements[1]).into()),
    ];
    for (name, announcement) in cases {
        cluster.lock_script().announcement = Some(announcement);
        let session = cluster.open_session();
        let call = session.get_announcement(2);
        assert_eq!(is_accepted(&session, call).await, name == CORRECT, "{name}");
    }
}

#[tokio::test]
async fn a_model_state_is_that_of_the_requested_round() {
    let cluster = ScriptedCluster::start(0).await;
    let (session, bank) = (cluster.open_session(), cluster.source.open_bank(BANK.0));
    cluster.lock_script().round_info = Some(RoundInfo {
        current: None,
        ..cluster.get_round_info(0)
    });
    let result = session.get_model_state(None).await;
    assert!(matches!(result, Err(Error::NotFound(_))), "{result:?}");

    let (session, mut states) = (bank.get_session(), Vec::new());
    for _ in 0..2 {
        let round = bank.await_next_round().await.unwrap();
        states.push(round.announcement.statement.base);
        let latest = session.get_model_state(None).await.unwrap().0;
        assert_eq!(latest, round.announcement.statement.base);
        bank.submit(&round, vec![1_i16]).await.unwrap();
        cluster.source.lock_service().publish_round();
        let initial = session.get_model_state(Some(0)).await.unwrap().0;
        assert_eq!(initial, states[0]);
        cluster.source.lock_service().open_round();
    }
    states.push(
        cluster.source.lock_service().certificates[1]
            .statement
            .state,
    );
    for (round, expected) in (0..).zip(states) {
        assert_eq!(
            session.get_model_state(Some(round)).await.unwrap().0,
            expected
        );
    }
    let result = session.get_model_state(Some(3)).await;
    assert!(matches!(result, Err(Error::NotFound(_))), "{result:?}");
}
