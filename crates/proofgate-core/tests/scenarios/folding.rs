//! Folds: the leader's scheduler, and what a fold in the log protects.

use std::{sync::Arc, time::Duration};

use proofgate_core::{closing::*, decision::*, state::*, timeouts::*, *};

use crate::{
    assert_matches,
    closing::start_cluster,
    support::{cluster::*, driver::*, proofs::*, *},
};

/// A round of 20 s with two acceptances, whose bodies are on ingest nodes 1 and 2.
struct Scenario {
    cluster: Cluster,
    leader: TestLeader,
    scheduler: FoldScheduler,
    queue: AcceptanceQueue,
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
            queue: AcceptanceQueue::default(),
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
                queue: &self.queue,
                classes: &self.cluster.state.derive_current_classes(),
                audit_failure_count: self.audit_failure_count,
                is_committing: self.is_committing,
            };
            let (round, now) = (self.cluster.get_round(), self.leader.now);
            match self.scheduler.step(round, inputs, result.take(), now) {
                FoldAction::Commit(command) => {
                    if let RoundCommand::Accept { decisions, .. } = &command {
                        self.queue.remove_submissions(&decisions.submissions);
                    }
                    self.cluster.apply_to_round(command);
                }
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

    /// Stores the body of `bank` on the ingest nodes `holders`, and queues its acceptance.
    fn verify_body(&mut self, bank: u32, holders: [u32; 2]) -> SubmissionId {
        self.verify_submission(self.cluster.prepare(bank, ProofKind::Valid(0)), holders)
    }

    fn verify_submission(
        &mut self,
        (proof, submission): (&Proof, Submission),
        holders: [u32; 2],
    ) -> SubmissionId {
        self.cluster.submit(&submission);
        for node in holders {
            (self.cluster).report_body(node, &submission, BodyReport::Stored);
        }
        let id = get_id(&submission);
        let decisions = create_decisions(&self.cluster.state, &[(proof, id)]);
        let mut command = Command::Round(1, RoundCommand::Decide(decisions));
        (self.queue).defer_acceptances(&self.cluster.state, &mut command);
        self.cluster.apply(command);
        assert_eq!(self.get_status(id), AttemptStatus::Pending);
        id
    }

    fn get_status(&self, id: SubmissionId) -> AttemptStatus {
        let attempt = self.cluster.get_round().ledger.find_attempt(id);
        attempt.unwrap().status.clone()
    }

    /// Returns the numbers of accepted and of folded updates.
    fn get_counts(&self) -> (u32, u32) {
        let round = self.cluster.get_round();
        (round.ledger.get_accepted_count(), round.get_folded_count())
    }

    /// Runs folds that each need `fold_duration`, for 10 minutes at most, and calls `disturb` before each tick.
    /// Returns whether one has completed.
    fn run_slow_folds(&mut self, fold_duration: Duration, disturb: impl Fn(&mut Self)) -> bool {
        let mut running = None;
        while self.get_counts().1 == 0 && self.leader.now < Duration::from_secs(600) {
            self.leader.now += TICK_INTERVAL;
            disturb(self);
            let now = self.leader.now;
            let ended = running.take_if(|&mut (end_at, _)| end_at <= now);
            if let FoldAction::Start(plan) = self.step(ended.map(|(_, result)| result)) {
                let timeout = FoldError::Holder(describe_plan(&plan).1[0]);
                running = Some(match plan.range_timeout < fold_duration {
                    true => (now + plan.range_timeout, Err(timeout)),
                    false => (now + fold_duration, Ok(create_blob(&"slow"))),
                });
            }
        }
        self.get_counts().1 > 0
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

/// A fold fills its holder's link, which delays that holder's heartbeats.
#[test]
fn fold_completes_although_its_holders_are_silent_in_turn() {
    let delay_heartbeats = |scenario: &mut Scenario| {
        let silent_id = 1 + scenario.leader.now.as_secs() as u32 % 2;
        for id in 1..=2 {
            scenario.leader.get_node(get_ingest(id)).silence =
                Duration::from_secs((id == silent_id).into());
        }
    };
    assert!(Scenario::start().run_slow_folds(Duration::from_secs(5), delay_heartbeats));
}

/// The sum is too small to get time for a thin link, so only the backoff extends the timeouts.
#[test]
fn slow_fold_of_a_small_sum_completes() {
    assert!(Scenario::start().run_slow_folds(Duration::from_secs(15), |_| ()));
}

/// Runs folds of 2,000,000 coordinates that each need 60 s, as on 6 Mbit/s. Returns whether one has completed.
fn run_folds_on_thin_links(term_ms: u128) -> bool {
    let mut scenario = Scenario::start();
    let round = scenario.cluster.state.round.as_mut().unwrap();
    Arc::make_mut(&mut round.announcement)
        .statement
        .plan
        .dimension = 2_000_000;
    scenario.run_slow_folds(Duration::from_secs(60), |scenario| {
        if scenario.leader.now.as_millis().is_multiple_of(term_ms) {
            scenario.scheduler = FoldScheduler::default();
        }
    })
}

#[test]
fn fold_on_thin_links_completes_within_a_term_that_is_little_longer() {
    assert!(run_folds_on_thin_links(65_000));
}

/// Full links also cause elections, and each leader starts the fold again.
#[test]
#[should_panic(expected = "known issue: no fold completes on thin links")]
fn known_issue_fold_on_thin_links_survives_elections() {
    assert!(
        run_folds_on_thin_links(30_000),
        "known issue: no fold completes on thin links"
    );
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

#[test]
fn lost_body_blocks_no_other_acceptance_and_is_refused_alone() {
    let mut scenario = Scenario::start();
    scenario.start_fold();
    let first = scenario.complete_fold("first");
    let lost = scenario.verify_body(2, [1, 2]);
    let kept = scenario.verify_body(3, [2, 3]);
    for id in 1..=2 {
        scenario.leader.get_node(get_ingest(id)).silence = NODE_LOST_TIMEOUT;
    }
    assert_eq!(scenario.start_fold(), (Some(first), vec![get_ingest(3)], 1));
    assert_eq!(scenario.get_counts(), (2, 2));
    let second = scenario.complete_fold("second");
    assert_matches!(scenario.get_status(kept), AttemptStatus::Accepted { .. });
    assert_eq!(scenario.get_counts(), (3, 3));

    scenario.leader.run_for(&mut scenario.cluster, 40_000);
    let AttemptStatus::Refused(refusal) = scenario.get_status(lost) else {
        panic!("the lost body is not refused");
    };
    assert_eq!(refusal.get_reason(), "body_missing");
    scenario.step(None);
    let round = scenario.cluster.get_round();
    assert_eq!(
        (round.masked_sum, &round.abort_request),
        (Some(second), &None)
    );
}

/// The body window of 4 s is meant for the end of an upload, not for a whole second one.
#[test]
fn lost_body_is_awaited_for_half_a_round_duration() {
    for is_reported in [false, true] {
        let mut scenario = Scenario::start();
        scenario.start_fold();
        scenario.complete_fold("first");
        let (proof, submission) = scenario.cluster.prepare(2, ProofKind::Valid(0));
        let id = scenario.verify_submission((proof, submission.clone()), [1, 2]);
        for node in 1..=2 {
            if is_reported {
                (scenario.cluster).report_body(node, &submission, BodyReport::Lost);
            } else {
                scenario.leader.get_node(get_ingest(node)).silence = NODE_LOST_TIMEOUT;
            }
        }
        scenario.leader.run_for(&mut scenario.cluster, 29_000);
        assert_eq!(scenario.get_status(id), AttemptStatus::Pending);
        scenario.leader.run_for(&mut scenario.cluster, 2_000);
        assert_matches!(scenario.get_status(id), AttemptStatus::Refused(_));
    }
}

#[test]
fn silent_holders_are_tried_one_at_a_time() {
    let mut scenario = Scenario::start();
    scenario.start_fold();
    scenario.complete_fold("first");
    scenario.verify_body(2, [1, 2]);
    let reachable = scenario.verify_body(3, [2, 3]);
    for id in 1..=3 {
        scenario.leader.get_node(get_ingest(id)).silence = NODE_LOST_TIMEOUT;
    }
    for (holder, body_count) in [(1, 1), (2, 2)] {
        let (_, holders, count) = scenario.start_fold();
        assert_eq!((holders, count), (vec![get_ingest(holder)], body_count));
        scenario.step(Some(Err(FoldError::Holder(get_ingest(holder)))));
    }
    assert_eq!(scenario.wait_for_plan().decisions.submissions, [reachable]);
}

#[test]
fn fold_is_discarded_if_one_of_its_banks_is_revoked_meanwhile() {
    let mut scenario = Scenario::start();
    scenario.start_fold();
    let first = scenario.complete_fold("first");
    let [revoked, kept] = [2, 3].map(|bank| scenario.verify_body(bank, [1, 2]));
    let plan = scenario.wait_for_plan();
    let revocation = Operation::Revoke(revoked.bank.into());
    scenario.cluster.operate(revocation).unwrap();
    scenario.complete_fold("with the revoked bank");
    // The command may also have been on its way already.
    scenario.cluster.apply_to_round(RoundCommand::Accept {
        decisions: plan.decisions,
        fold: Fold {
            participant_count: plan.participant_count,
            masked_sum: create_blob(&"with the revoked bank"),
        },
    });
    assert_eq!(scenario.get_counts(), (2, 2));
    let plan = scenario.wait_for_plan();
    assert_eq!(
        (plan.base, plan.decisions.submissions),
        (Some(first), vec![kept])
    );
}

#[test]
fn fold_takes_one_submission_per_bank() {
    let mut scenario = Scenario::start();
    scenario.verify_body(2, [1, 2]);
    let (proof, first) = scenario.cluster.prepare(2, ProofKind::Valid(0));
    let key = derive_key(BankId(2), 0);
    let second = alter_header(&first, &key, |header| header.proof = Digest::default());
    scenario.verify_submission((proof, second), [1, 2]);
    assert_eq!(scenario.start_fold(), (None, vec![get_ingest(1)], 3));
    scenario.complete_fold("sum");
    assert_eq!(scenario.get_counts(), (3, 3));
    assert_eq!(scenario.cluster.get_round().ledger.get_pending_count(), 0);
}

#[test]
fn acceptance_is_ignored_unless_its_fold_extends_the_accepted_set() {
    let mut scenario = Scenario::start();
    let id = scenario.verify_body(2, [1, 2]);
    let decisions = scenario.wait_for_plan().decisions;
    for (submissions, participant_count, expected) in [
        (vec![id], 2, (2, 0)),
        (vec![id], 4, (2, 0)),
        (vec![id, id], 4, (2, 0)),
        (vec![id], 3, (3, 3)),
        (vec![id], 4, (3, 3)),
    ] {
        scenario.cluster.apply_to_round(RoundCommand::Accept {
            decisions: Decisions {
                submissions,
                ..decisions.clone()
            },
            fold: Fold {
                participant_count,
                masked_sum: create_blob(&participant_count),
            },
        });
        assert_eq!(scenario.get_counts(), expected);
    }
}
