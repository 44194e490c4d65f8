//! Folds: the leader's scheduler, and what a fold in the log protects.

use std::time::Duration;

use proofgate_core::{closing::*, state::*, timeouts::*, *};

use crate::{
    assert_matches,
    closing::start_cluster,
    support::{cluster::*, driver::*, *},
};

/// A round of 20 s with two acceptances, whose bodies are on ingest nodes 1 and 2.
struct Scenario {
    cluster: Cluster,
    leader: TestLeader,
    scheduler: FoldScheduler,
    audit_failure_count: Option<usize>,
    is_committing: bool,
}

impl Scenario {
    fn start() -> Self {
        let cluster = start_cluster(20_000);
        Self {
            leader: TestLeader::new(&cluster),
            cluster,
            scheduler: FoldScheduler::default(),
            audit_failure_count: None,
            is_committing: false,
        }
    }

    /// Steps the scheduler, and applies its commands, until it waits or starts a fold.
    fn step(&mut self, mut result: Option<Result<BlobRef, FoldError>>) -> FoldAction {
        loop {
            let inputs = FoldInputs {
                health: &self.leader.health,
                registry: &self.cluster.state.registry,
                classes: &self.cluster.state.derive_current_classes(),
                audit_failure_count: self.audit_failure_count,
                is_committing: self.is_committing,
            };
            let (round, now) = (self.cluster.get_round(), self.leader.now);
            match self.scheduler.step(round, inputs, result.take(), now) {
                FoldAction::Commit(command) => _ = self.cluster.apply_to_round(command),
                action => return action,
            }
        }
    }

    /// Waits until the scheduler starts a fold, and returns its base, holders and body count.
    fn start_fold(&mut self) -> (Option<BlobRef>, Vec<Principal>, usize) {
        describe_plan(&self.wait_for_plan())
    }

    fn wait_for_plan(&mut self) -> FoldPlan {
        let mut action = self.step(None);
        if let FoldAction::Wait(Some(time)) = action {
            self.leader.now = time;
            action = self.step(None);
        }
        match action {
            FoldAction::Start(plan) => plan,
            action => panic!("expected a fold, found {action:?}"),
        }
    }

    fn complete_fold(&mut self, name: &str) -> BlobRef {
        assert_matches!(self.step(Some(Ok(create_blob(&name)))), FoldAction::Wait(_));
        create_blob(&name)
    }
}

fn describe_plan(plan: &FoldPlan) -> (Option<BlobRef>, Vec<Principal>, usize) {
    let body_count = plan.shares.values().map(Vec::len).sum();
    (plan.base, plan.shares.keys().copied().collect(), body_count)
}

#[test]
fn each_fold_adds_only_the_new_acceptances_after_an_interval() {
    let mut scenario = Scenario::start();
    assert_eq!(scenario.start_fold(), (None, vec![get_ingest(1)], 2));
    let first = scenario.complete_fold("first");
    assert_matches!(scenario.step(None), FoldAction::Wait(None));
    scenario.cluster.accept_banks(2..3);
    assert_eq!(scenario.start_fold(), (Some(first), vec![get_ingest(1)], 1));
    assert_eq!(scenario.leader.now, TICK_INTERVAL);
    let second = scenario.complete_fold("second");

    scenario.cluster.close();
    assert_matches!(scenario.step(None), FoldAction::Wait(None));
    let round = scenario.cluster.get_round();
    assert_eq!(
        (round.phase, round.masked_sum),
        (Phase::Sealed, Some(second))
    );
}

#[test]
fn final_fold_replaces_a_running_one_only_if_that_is_incomplete() {
    for is_complete in [true, false] {
        let mut scenario = Scenario::start();
        scenario.start_fold();
        if !is_complete {
            scenario.cluster.accept_banks(2..3);
            assert_matches!(scenario.step(None), FoldAction::Wait(Some(_)));
        }
        scenario.cluster.close();
        match scenario.step(None) {
            FoldAction::Start(plan) => assert!(!is_complete && plan.participant_count == 3),
            _ => assert!(is_complete),
        }
        let sum = scenario.complete_fold("sum");
        assert_eq!(scenario.cluster.get_round().masked_sum, Some(sum));
    }
}

#[test]
fn final_fold_builds_on_a_durable_sum_whose_commit_has_not_returned() {
    let mut scenario = Scenario::start();
    assert!(!scenario.wait_for_plan().is_direct);
    scenario.is_committing = true;
    let first = scenario.complete_fold("first");
    assert_eq!(scenario.cluster.get_round().fold, None);
    scenario.cluster.accept_banks(2..3);
    scenario.cluster.close();
    let plan = scenario.wait_for_plan();
    assert_eq!(describe_plan(&plan), (Some(first), vec![get_ingest(1)], 1));
    assert!(plan.is_direct && scenario.leader.now.is_zero());
    scenario.is_committing = false;
    let last = scenario.complete_fold("last");
    assert_eq!(scenario.cluster.get_round().masked_sum, Some(last));
}

#[test]
fn range_timeout_is_short_until_folds_fail_or_take_longer() {
    let mut scenario = Scenario::start();
    let initial = scenario.wait_for_plan().range_timeout;
    assert!(initial < Duration::from_secs(1), "{initial:?}");
    scenario.step(Some(Err(FoldError::Holder(get_ingest(1)))));
    assert_eq!(scenario.wait_for_plan().range_timeout, initial * 2);
    scenario.leader.now += Duration::from_secs(3);
    scenario.complete_fold("slow");
    scenario.cluster.accept_banks(2..3);
    assert_eq!(
        scenario.wait_for_plan().range_timeout,
        Duration::from_secs(6)
    );
}

#[test]
fn holder_that_fails_or_goes_silent_is_replaced_by_its_partner() {
    for is_silent in [false, true] {
        let mut scenario = Scenario::start();
        scenario.start_fold();
        if is_silent {
            scenario.leader.get_node(get_ingest(1)).silence = Duration::from_millis(500);
        } else {
            scenario.step(Some(Err(FoldError::Holder(get_ingest(1)))));
        }
        assert_eq!(scenario.start_fold(), (None, vec![get_ingest(2)], 2));
        assert!(scenario.leader.now < TICK_INTERVAL);
    }
}

#[test]
fn missing_base_is_recomputed_from_the_bodies() {
    let mut scenario = Scenario::start();
    scenario.start_fold();
    scenario.complete_fold("lost");
    scenario.cluster.accept_banks(2..3);
    scenario.start_fold();
    scenario.step(Some(Err(FoldError::BaseMissing)));
    assert_eq!(scenario.start_fold(), (None, vec![get_ingest(1)], 3));
}

#[test]
fn each_failed_audit_starts_one_recount_without_another_site() {
    let mut scenario = Scenario::start();
    scenario.cluster.close();
    scenario.start_fold();
    scenario.complete_fold("wrong");
    for (failure_count, holder, name) in [(1, 2, "wrong"), (3, 1, "right")] {
        scenario.audit_failure_count = Some(failure_count);
        assert_eq!(scenario.start_fold(), (None, vec![get_ingest(holder)], 2));
        scenario.audit_failure_count = Some(failure_count + 1);
        let sum = scenario.complete_fold(name);
        assert_eq!(scenario.cluster.get_round().masked_sum, Some(sum));
        assert_matches!(scenario.step(None), FoldAction::Wait(None));
    }
}

#[test]
fn folded_bodies_survive_the_loss_of_every_holder_and_later_ones_do_not() {
    for has_later_body in [false, true] {
        let mut scenario = Scenario::start();
        scenario.start_fold();
        scenario.complete_fold("sum");
        if has_later_body {
            scenario.cluster.accept_banks(2..3);
        }
        for id in 1..=3 {
            scenario.leader.get_node(get_ingest(id)).silence = NODE_LOST_TIMEOUT;
        }
        scenario.leader.run_for(&mut scenario.cluster, 40_000);
        // The coordinators may still reach a holder that is silent.
        let is_tried = matches!(scenario.step(None), FoldAction::Start(_));
        assert_eq!(is_tried, has_later_body);
        let round = scenario.cluster.get_round();
        assert_eq!(round.phase == Phase::Sealed, !has_later_body);
        assert_eq!(
            round.abort_request.clone().map(|request| request.reason),
            has_later_body.then_some(AbortReason::DataLost { lost_count: 1 })
        );
    }
}

#[test]
fn fold_is_ignored_if_it_is_older_or_exceeds_the_accepted_set() {
    let mut cluster = start_cluster(20_000);
    for (participant_count, expected) in [(3, 0), (2, 2), (1, 2)] {
        cluster.apply_to_round(RoundCommand::Fold(Fold {
            participant_count,
            masked_sum: create_blob(&participant_count),
        }));
        assert_eq!(cluster.get_round().get_folded_count(), expected);
    }
}
