//! What keeps one site from getting receipts for a false sum, as the leader or as a coordinator.

use std::sync::Arc;

use proofgate_core::{folding::*, state::*, *};

use crate::{
    closing::start_cluster,
    folding::Scenario,
    support::{driver::TestHeartbeats, folds::*, *},
};

type Alteration<'a> = &'a dyn Fn(&mut FoldPlan);

#[test]
fn plan_is_refused_unless_two_sites_add_each_body_of_a_sequence_that_extends_the_log() {
    let mut scenario = Scenario::start();
    scenario.verify_body(2, [1, 2]);
    let honest = scenario.start_fold().plan;
    let unregistered = get_ingest(99);
    let cases: [(Alteration<'_>, _); 7] = [
        (
            &|it| it.adders[2].1 = it.adders[2].0,
            PlanError::SingleSite(BankId(2)),
        ),
        (
            &|it| it.adders[0].1.node = unregistered,
            PlanError::SingleSite(BankId(0)),
        ),
        (&|it| it.adders.clear(), PlanError::InvalidCounts),
        (&|it| it.adders.push(it.adders[0]), PlanError::InvalidCounts),
        (&|it| it.accepted_count += 1, PlanError::InvalidCounts),
        (
            &|it| it.pending.push(it.pending[0]),
            PlanError::RepeatedBank,
        ),
        (
            &|it| {
                (it.pending[0].digest, it.adders[2].0.source) =
                    (Digest([1; 32]), Some(unregistered))
            },
            PlanError::MissingCommitment(BankId(2)),
        ),
    ];
    for (alter, expected) in cases {
        let mut plan = FoldPlan::clone(&honest);
        alter(&mut plan);
        assert_eq!(
            derive_work(&scenario.cluster.state, &plan).err(),
            Some(expected)
        );
    }
}

#[test]
fn revoked_node_is_no_second_site() {
    let mut scenario = Scenario::start();
    let plan = scenario.start_fold().plan;
    let revocation = Operation::Revoke(get_ingest(2));
    scenario.cluster.operate(revocation).unwrap();
    assert_eq!(
        derive_work(&scenario.cluster.state, &plan).err(),
        Some(PlanError::RevokedAdder(get_ingest(2)))
    );
}

#[test]
fn receipts_need_a_synced_fold_that_a_majority_has_signed_for_these_acceptances() {
    let mut scenario = Scenario::start();
    let plan = scenario.start_fold().plan;
    let cluster = &mut scenario.cluster;
    let checked = describe_fold(&cluster.state, &plan, create_blob(&"sum"));
    let sign = |checked| match store_fold(cluster.get_round(), checked) {
        FoldOutcome::Stored(signed) => Endorsed::clone(&signed),
        outcome => panic!("{outcome:?}"),
    };
    let (valid, other) = (sign(checked), Digest([1; 32]));
    let (mut minority, mut altered) = (valid.clone(), valid.clone());
    minority.signatures.pop_last();
    altered.statement.fold.masked_sum = create_blob(&"false");
    let (mut other_set, mut other_round) = (checked, checked);
    (other_set.submissions, other_round.announcement) = (other, other);
    let forged = [minority, altered, sign(other_set), sign(other_round)];
    // An unsigned fold, as release 0.4 logs it, is no evidence either.
    cluster.apply_to_round(RoundCommand::Fold(checked.fold));
    for signed in forged {
        let synced = Some(signed.statement);
        cluster.apply_to_round(RoundCommand::CheckFold(signed.into()));
        assert!(!cluster.get_round().may_sign_batch(0, synced));
    }
    cluster.apply_to_round(RoundCommand::CheckFold(valid.into()));
    cluster.accept_banks(2..3);
    let may_sign = |synced| [0, 1, 2].map(|it| cluster.get_round().may_sign_batch(it, synced));
    assert_eq!(may_sign(Some(checked)), [true, true, false]);
    assert_eq!(may_sign(None), [false; 3]);
}

/// Ingest nodes 1 to 3 are at different sites.
fn create_tally(member_count: u32) -> FoldTally {
    let chain = create_consortium(member_count).to_chain().unwrap();
    let registry = start_cluster(20_000).state.registry;
    FoldTally::new(Arc::new(chain.get_latest().clone()), registry)
}

fn report_running(late_ids: &[u32], is_receiving: bool) -> Option<FoldReply> {
    Some(FoldReply::Running {
        late_nodes: late_ids.iter().copied().map(get_ingest).collect(),
        is_receiving,
    })
}

#[test]
fn late_fold_is_overdue_only_if_one_site_delays_it_or_nothing_arrives_for_long() {
    // The nodes that each member waits for, whether bytes arrive, and the first poll at which the fold is overdue.
    let cases: [(&[&[u32]], _, _); 6] = [
        // Every coordinator's link is full. Those of the pair's sites wait only for their own site.
        (&[&[1], &[2], &[1, 2], &[1, 2]], true, None),
        (&[&[1, 2], &[1, 2], &[1, 2], &[1, 2]], false, Some(16)),
        (&[&[1], &[], &[1], &[1]], true, Some(1)),
        (&[&[1], &[], &[]], false, None),
        // One member's link is full, or its site's node withholds bytes and sends pings.
        (&[&[1], &[], &[], &[1, 2]], true, Some(16)),
        // The coordinators of the slow site are late for all sites.
        (&[&[1, 2], &[1, 2], &[], &[], &[1], &[1]], true, Some(1)),
    ];
    for (awaited, is_receiving, expected) in cases {
        let mut tally = create_tally(awaited.len() as u32);
        let is_overdue = |_: &u32| {
            let record = |(id, ids): (_, &&[u32])| {
                tally.record_reply(CoordinatorId(id), report_running(ids, is_receiving))
            };
            (1..).zip(awaited).filter_map(record).count() > 0
        };
        assert_eq!((1..100).find(is_overdue), expected, "{awaited:?}");
    }
}

#[test]
fn leader_that_takes_no_heartbeat_replaces_no_fold() {
    // Its own heartbeat needs no link, and after the delay the coordinators may be the first to call.
    for heard_count in [0, 1, 4] {
        let mut scenario = Scenario::start();
        scenario.start_fold();
        let mut heartbeats = TestHeartbeats::new(&scenario.leader);
        scenario.leader.now += timeouts::NODE_LOST_TIMEOUT;
        let is_heard = |node: Principal| node.role == Role::Coordinator && node.id <= heard_count;
        heartbeats.deliver_heartbeats(&mut scenario.leader, is_heard);
        assert!(scenario.step(None).is_none());
        heartbeats.deliver_heartbeats(&mut scenario.leader, |_| true);
        assert!(scenario.step(None).is_none());
    }
}

#[test]
fn failed_polls_discard_no_fold() {
    let mut tally = create_tally(4);
    let replies = [
        (4, None),
        (2, report_running(&[], true)),
        (3, report_running(&[], true)),
        (1, report_running(&[1], false)),
        (2, None),
        (2, None),
    ];
    let outcomes = replies.map(|(id, reply)| tally.record_reply(CoordinatorId(id), reply));
    assert!(!(outcomes.iter()).any(|it| matches!(it, Some(FoldOutcome::Failed(_)))));
}

#[test]
fn one_coordinator_can_neither_fail_a_fold_nor_choose_the_blame() {
    let announcement = start_cluster(20_000)
        .get_round()
        .announcement
        .statement
        .compute_digest();
    let describe = |name: &str| CheckedFold {
        announcement,
        submissions: Digest::default(),
        fold: Fold {
            participant_count: 1,
            masked_sum: create_blob(&name),
        },
    };
    let [victim, culprit] = [1, 2].map(get_ingest);
    let report_late = |node| FoldReply::Running {
        late_nodes: vec![node; 3],
        is_receiving: false,
    };
    let lies = [
        FoldReply::Failed(FoldError::Holder(victim)),
        report_late(victim),
        sign_fold(CoordinatorId(1), describe("false")),
        sign_fold(CoordinatorId(2), describe("sum")),
    ];
    for lie in lies {
        let mut tally = create_tally(4);
        let mut record = |id, reply| tally.record_reply(CoordinatorId(id), Some(reply));
        assert_eq!(record(1, lie), None);
        let overdue = Some(FoldOutcome::Overdue([culprit].into()));
        let late = [2, 3, 4].map(|id| record(id, report_late(culprit)));
        assert_eq!((&late[0], &late[2]), (&None, &overdue));
        let [first, second, last] =
            [2, 3, 4].map(|id| record(id, sign_fold(CoordinatorId(id), describe("sum"))));
        for outcome in [&late[1], &first, &second] {
            assert!(outcome.is_none() || *outcome == overdue, "{outcome:?}");
        }
        assert!(matches!(last, Some(FoldOutcome::Stored(_))), "{last:?}");
    }
}

/// The leader has the signatures on the receipts, and has kept them out of the log.
#[test]
fn snapshot_cannot_drop_the_checked_fold() {
    let (scenario, _) = Scenario::start_folded();
    let (own, consortium) = (&scenario.cluster.state, create_consortium(3));
    let mut snapshot = own.clone();
    snapshot.check_snapshot(&consortium, own).unwrap();
    let round = snapshot.round.as_mut().unwrap();
    (round.fold, round.checked_fold) = (None, None);
    let error = snapshot.check_snapshot(&consortium, own).unwrap_err();
    assert!(error.to_string().contains("receipts"), "{error}");
}

#[test]
fn unchecked_sum_of_a_lying_leader_is_neither_unmasked_nor_kept_in_the_seal() {
    let (participant_count, masked_sum) = (2, create_blob(&"false"));
    let fold = Fold {
        participant_count,
        masked_sum,
    };
    let seal = RoundCommand::Seal {
        participant_count,
        masked_sum,
    };
    for command in [RoundCommand::Fold(fold), seal] {
        let (mut scenario, checked) = Scenario::start_folded();
        scenario.cluster.close();
        scenario.cluster.apply_to_round(command);
        assert_eq!(
            scenario.cluster.get_round().find_complete_sum(),
            Some(checked)
        );
        scenario.step(None);
        assert_eq!(scenario.cluster.get_round().masked_sum, Some(checked));
    }
}
