//! Folds: the leader's scheduler, and what a fold in the log protects.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use proofgate_core::{decision::*, folding::*, state::*, timeouts::*, *};

use crate::{
    assert_matches,
    closing::start_cluster,
    support::{cluster::*, driver::*, folds::*, proofs::*, *},
};

/// A round of 20 s with two acceptances and no fold. Their bodies are on ingest nodes 1 and 2.
pub struct Scenario {
    pub cluster: Cluster,
    pub leader: TestLeader,
    scheduler: FoldScheduler,
    queue: AcceptanceQueue,
    audit_failure_count: Option<usize>,
    /// The commits that wait, while it is set.
    held_commits: Option<Vec<(u64, Vec<RoundCommand>)>>,
}

#[derive(Clone, Debug)]
pub struct StartedFold {
    id: u64,
    pub plan: Arc<FoldPlan>,
}

impl StartedFold {
    /// Returns the numbers of updates in the base and of added bodies, and the ids of the holders that are read.
    fn describe(&self) -> (u32, usize, Vec<u32>) {
        let holders = self
            .plan
            .list_adders()
            .map(|it| it.source.unwrap_or(it.node).id);
        let holders = Vec::from_iter(BTreeSet::from_iter(holders));
        (
            self.plan.count_base_participants(),
            self.plan.adders.len(),
            holders,
        )
    }
}

impl Scenario {
    pub fn start() -> Self {
        let cluster = start_cluster(20_000);
        Self {
            leader: TestLeader::new(&cluster),
            cluster,
            scheduler: FoldScheduler::default(),
            queue: AcceptanceQueue::default(),
            audit_failure_count: None,
            held_commits: None,
        }
    }

    /// Starts with a fold of the two acceptances in the log.
    pub fn start_folded() -> (Self, BlobRef) {
        let mut scenario = Self::start();
        let fold = scenario.start_fold();
        assert_eq!(fold.describe(), (0, 2, vec![1, 2]));
        let sum = scenario.complete_fold(&fold, "first");
        (scenario, sum)
    }

    /// Steps the scheduler, and applies its commands. Returns the fold that it starts.
    pub fn step(&mut self, event: Option<(u64, FoldEvent)>) -> Option<StartedFold> {
        let inputs = FoldInputs {
            health: &self.leader.health,
            registry: &self.cluster.state.registry,
            queue: &self.queue,
            audit_failure_count: self.audit_failure_count,
        };
        let (round, now, mut started) = (self.cluster.get_round(), self.leader.now, None);
        for action in self.scheduler.step(round, inputs, event, now) {
            match (action, &mut self.held_commits) {
                (FoldAction::Start(id, plan), _) => started = Some(StartedFold { id, plan }),
                (FoldAction::Commit(id, commands), Some(held)) => held.push((id, commands)),
                (FoldAction::Commit(id, commands), None) => started = self.commit(id, commands),
            }
        }
        started
    }

    fn commit(&mut self, id: u64, commands: Vec<RoundCommand>) -> Option<StartedFold> {
        for command in commands {
            let command = Command::Round(1, command);
            self.queue.follow_command(&self.cluster.state, &command);
            self.cluster.apply(command);
        }
        self.step(Some((id, FoldEvent::Committed)))
    }

    /// Advances the time until the scheduler starts a fold.
    pub fn start_fold(&mut self) -> StartedFold {
        loop {
            if let Some(started) = self.step(None) {
                return started;
            }
            self.leader.now = self.scheduler.get_wake_time().expect("a fold is due");
            assert!(self.leader.now < Duration::from_secs(600));
        }
    }

    fn reply(&mut self, fold: &StartedFold, outcome: FoldOutcome) -> Option<StartedFold> {
        self.step(Some((fold.id, FoldEvent::Replied(outcome))))
    }

    /// Returns the fold that follows `error`.
    fn fail_fold(&mut self, fold: &StartedFold, error: FoldError) -> StartedFold {
        (self.reply(fold, FoldOutcome::Failed(vec![error]))).unwrap_or_else(|| self.start_fold())
    }

    fn complete_fold(&mut self, fold: &StartedFold, name: &str) -> BlobRef {
        let checked = describe_fold(&self.cluster.state, &fold.plan, create_blob(&name));
        let outcome = store_fold(self.cluster.get_round(), checked);
        assert_matches!(self.reply(fold, outcome), None);
        create_blob(&name)
    }

    /// Stores the body of `bank` on the ingest nodes `holders`, and queues its acceptance.
    pub fn verify_body(&mut self, bank: u32, holders: [u32; 2]) -> SubmissionId {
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
        // This coordinator learns of it from the log, as a follower does.
        let verify =
            AcceptanceQueue::default().defer_acceptances(&self.cluster.state, &mut command);
        self.queue
            .follow_command(&self.cluster.state, &verify.unwrap());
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

    /// Runs folds that each need `duration`, and meanwhile name their holders as late. Returns the time at which the
    /// first is logged, and the number of folds. The two holders take turns to report `silence` for one second.
    fn run_slow_folds(&mut self, duration: Duration, silence: Duration) -> (Duration, usize) {
        let mut folds = vec![(self.start_fold(), self.leader.now)];
        while self.get_counts().1 == 0 {
            self.leader.now += TICK_INTERVAL;
            let now = self.leader.now;
            assert!(now <= duration, "no fold has completed");
            if !silence.is_zero() {
                for id in 1..=2 {
                    let is_silent = id == 1 + now.as_secs() as u32 % 2;
                    self.leader.get_node(get_ingest(id)).silence = silence * is_silent.into();
                }
                folds.extend(self.step(None).map(|it| (it, now)));
            }
            for (fold, started_at) in folds.clone() {
                let holders = fold.describe().2.into_iter().map(get_ingest);
                let overdue = FoldOutcome::Overdue(holders.collect());
                match now - started_at {
                    _ if !self.scheduler.is_running(fold.id) => {}
                    age if age >= duration => _ = self.complete_fold(&fold, "slow"),
                    age if age < fold.plan.hedge_delay => {}
                    _ => folds.extend(self.reply(&fold, overdue).map(|it| (it, now))),
                }
            }
            let running = folds.iter().filter(|it| self.scheduler.is_running(it.0.id));
            assert!(running.count() <= 2, "a fold has several rivals");
            assert_eq!(self.scheduler.get_unreadable_holders(), &BTreeSet::new());
        }
        (self.leader.now, folds.len())
    }
}

#[test]
fn each_fold_adds_only_the_new_acceptances_after_a_pause_as_long_as_the_work() {
    let mut scenario = Scenario::start();
    let work = Duration::from_millis(30);
    let mut fold = scenario.start_fold();
    for (bank, pause) in [(2, Duration::ZERO), (3, work)] {
        scenario.leader.now += work;
        scenario.complete_fold(&fold, "earlier");
        let ended_at = scenario.leader.now;
        scenario.verify_body(bank, [1, 2]);
        fold = scenario.start_fold();
        assert_eq!(fold.describe(), (bank, 1, vec![1, 2]));
        assert_eq!(scenario.leader.now - ended_at, pause);
    }
    let last = scenario.complete_fold(&fold, "last");

    scenario.cluster.close();
    assert_matches!(scenario.step(None), None);
    let round = scenario.cluster.get_round();
    assert_eq!((round.phase, round.masked_sum), (Phase::Sealed, Some(last)));
}

#[test]
fn folds_overlap_between_distant_sites_and_are_logged_in_order() {
    let (mut scenario, _) = Scenario::start_folded();
    scenario.leader.health.timeouts = Timeouts::from_round_trip_ms(200);
    let folds = [2, 3, 4].map(|bank| {
        scenario.verify_body(bank, [1, 2]);
        scenario.start_fold()
    });
    assert_eq!(folds.each_ref().map(|it| it.describe().0), [2, 3, 4]);
    assert_eq!(scenario.leader.now, Duration::from_millis(300));
    scenario.held_commits = Some(Vec::new());
    for (index, expected_count) in [(1, 0), (0, 2), (2, 3)] {
        scenario.complete_fold(&folds[index], "sum");
        assert_eq!(
            scenario.held_commits.as_ref().unwrap().len(),
            expected_count
        );
    }
    for (id, commands) in scenario.held_commits.take().unwrap() {
        scenario.commit(id, commands);
    }
    assert_eq!(scenario.get_counts(), (5, 5));
}

#[test]
fn only_the_final_fold_starts_beside_a_late_one() {
    let mut scenario = Scenario::start();
    let first = scenario.start_fold();
    scenario.verify_body(2, [1, 2]);
    scenario.leader.now += Duration::from_secs(1);
    assert_matches!(scenario.step(None), None);
    scenario.cluster.close();
    let last = scenario.step(None).unwrap();
    assert_eq!(last.describe(), (2, 1, vec![1, 2]));
    scenario.complete_fold(&first, "first");
    let sum = scenario.complete_fold(&last, "last");
    assert_eq!(scenario.cluster.get_round().masked_sum, Some(sum));
}

#[test]
fn holder_that_fails_is_late_or_goes_silent_is_replaced_by_a_reader_of_its_partner() {
    let outcomes = [
        Some(FoldOutcome::Failed(vec![FoldError::Holder(get_ingest(1))])),
        Some(FoldOutcome::Overdue([get_ingest(1)].into())),
    ];
    for outcome in outcomes.into_iter().chain([None]) {
        let mut scenario = Scenario::start();
        let first = scenario.start_fold();
        scenario.leader.now += TICK_INTERVAL;
        let is_kept = !matches!(outcome, Some(FoldOutcome::Failed(_)));
        if outcome.is_none() {
            scenario.leader.get_node(get_ingest(1)).silence = NODE_DOWN_TIMEOUT;
        }
        let second = scenario.step(outcome.map(|it| (first.id, FoldEvent::Replied(it))));
        let second = second.unwrap();
        assert_eq!(second.describe(), (0, 2, vec![2]));
        assert!(!second.plan.collect_nodes().contains(&get_ingest(1)));
        assert_eq!(scenario.scheduler.is_running(first.id), is_kept);
        scenario.complete_fold(&second, "sum");
        assert_eq!(scenario.get_counts(), (2, 2));
        assert!(!scenario.scheduler.is_running(first.id));
    }
}

/// As on thin links, or with slow disks. Each replacement is as slow, and adds load.
#[test]
fn slow_fold_is_never_restarted() {
    for seconds in [5, 15, 60, 600] {
        let duration = Duration::from_secs(seconds);
        let (logged_at, fold_count) = Scenario::start().run_slow_folds(duration, Duration::ZERO);
        assert_eq!(logged_at, duration);
        assert!(fold_count as u64 <= 5 + seconds / 20, "{fold_count} folds");
    }
}

/// A fold fills its holder's link, which delays that holder's heartbeats.
#[test]
fn fold_completes_although_its_holders_are_silent_in_turn() {
    for silence in [Duration::from_secs(1), NODE_DOWN_TIMEOUT] {
        let duration = Duration::from_secs(5);
        let (logged_at, _) = Scenario::start().run_slow_folds(duration, silence);
        assert_eq!(logged_at, duration);
    }
}

#[test]
fn hedge_delay_is_short_until_two_folds_take_longer() {
    let mut scenario = Scenario::start();
    for bank in [2, 3] {
        let fold = scenario.start_fold();
        assert!(fold.plan.hedge_delay < Duration::from_secs(1), "{fold:?}");
        scenario.leader.now += Duration::from_secs(2);
        scenario.complete_fold(&fold, "slow");
        scenario.verify_body(bank, [1, 2]);
    }
    let hedge_delay = scenario.start_fold().plan.hedge_delay;
    assert_eq!(hedge_delay, Duration::from_secs(6));
}

#[test]
fn new_leader_continues_the_folds_of_the_previous_one() {
    let (mut scenario, _) = Scenario::start_folded();
    scenario.leader.health.timeouts = Timeouts::from_round_trip_ms(200);
    let earlier = [2, 3].map(|bank| {
        scenario.verify_body(bank, [1, 2]);
        scenario.start_fold().plan
    });
    scenario.verify_body(4, [1, 2]);
    scenario.scheduler = FoldScheduler::default();
    let mut resume = |plan: &FoldPlan| {
        let inputs = FoldInputs {
            health: &scenario.leader.health,
            registry: &scenario.cluster.state.registry,
            queue: &scenario.queue,
            audit_failure_count: None,
        };
        let (round, now) = (scenario.cluster.get_round(), scenario.leader.now);
        let resumed = scenario.scheduler.resume_fold(round, inputs, plan, now);
        resumed.map(|(id, plan)| StartedFold { id, plan })
    };
    assert_matches!(resume(&earlier[1]), None);
    let resumed = earlier.each_ref().map(|plan| resume(plan).unwrap());
    assert!(resumed[0].plan.has_same_work(&earlier[0]));
    assert_eq!(scenario.start_fold().describe(), (4, 1, vec![1, 2]));
    for fold in &resumed {
        scenario.complete_fold(fold, "sum");
    }
    assert_eq!(scenario.get_counts(), (4, 4));
}

#[test]
fn fold_starts_before_the_reports_of_its_holders_commit() {
    let (mut scenario, _) = Scenario::start_folded();
    let (proof, submission) = scenario.cluster.prepare(2, ProofKind::Valid(0));
    scenario.cluster.submit(&submission);
    let (id, state) = (get_id(&submission), &scenario.cluster.state);
    let report = |node| {
        create_body_report(
            scenario.cluster.get_round(),
            get_ingest(node),
            id,
            BodyReport::Stored,
        )
    };
    let mut batch = SubmissionBatch::merge_commands([1, 2].map(report)).remove(0);
    if let Command::Batch(batch) = &mut batch {
        (batch.submissions, batch.evidence) =
            (vec![id], create_decisions(state, &[(proof, id)]).evidence);
    }
    scenario.queue.defer_acceptances(state, &mut batch).unwrap();
    let fold = scenario.start_fold();
    assert_eq!(fold.describe(), (2, 1, vec![1, 2]));
    scenario.cluster.apply(batch);
    scenario.complete_fold(&fold, "second");
    assert_eq!(scenario.get_counts(), (3, 3));
}

#[test]
fn site_whose_sums_are_always_wrong_is_left_out_after_two_folds_at_most() {
    for liar in [1, 2].map(get_ingest) {
        let mut scenario = Scenario::start();
        let mut fold = scenario.start_fold();
        for failure_count in 0.. {
            let mut pairs = fold.plan.adders.iter().map(|it| (it.0.node, it.1.node));
            let Some((first, second)) = pairs.find(|it| it.0 == liar || it.1 == liar) else {
                break;
            };
            assert!(failure_count < 2);
            fold = scenario.fail_fold(&fold, FoldError::Mismatch(first, second));
        }
        assert!(scenario.leader.now < NODE_DOWN_TIMEOUT);
    }
}

#[test]
fn missing_base_is_recomputed_from_the_bodies() {
    let (mut scenario, _) = Scenario::start_folded();
    scenario.verify_body(2, [1, 2]);
    let fold = scenario.start_fold();
    let recount = scenario.fail_fold(&fold, FoldError::BaseMissing);
    assert_eq!(recount.describe(), (0, 3, vec![1, 2]));
}

#[test]
fn each_failed_audit_starts_one_recount() {
    let (mut scenario, _) = Scenario::start_folded();
    scenario.cluster.close();
    scenario.step(None);
    for (failure_count, name) in [(1, "wrong"), (3, "right")] {
        scenario.audit_failure_count = Some(failure_count);
        let recount = scenario.start_fold();
        assert_eq!(recount.describe(), (0, 2, vec![1, 2]));
        scenario.audit_failure_count = Some(failure_count + 1);
        let sum = scenario.complete_fold(&recount, name);
        assert_eq!(scenario.cluster.get_round().masked_sum, Some(sum));
        scenario.leader.now += TICK_INTERVAL;
        assert_matches!(scenario.step(None), None);
    }
}

#[test]
fn folded_bodies_survive_the_loss_of_every_holder_and_later_ones_do_not() {
    for has_later_body in [false, true] {
        let (mut scenario, _) = Scenario::start_folded();
        if has_later_body {
            scenario.cluster.accept_banks(2..3);
        }
        for id in 1..=3 {
            scenario.leader.get_node(get_ingest(id)).silence = NODE_LOST_TIMEOUT;
        }
        scenario.leader.run_for(&mut scenario.cluster, 40_000);
        // The coordinators may still reach a holder that is silent.
        assert_eq!(scenario.step(None).is_some(), has_later_body);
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
    let (mut scenario, _) = Scenario::start_folded();
    let lost = scenario.verify_body(2, [1, 2]);
    let kept = scenario.verify_body(3, [2, 3]);
    for id in 1..=2 {
        scenario.leader.get_node(get_ingest(id)).silence = NODE_LOST_TIMEOUT;
    }
    let fold = scenario.start_fold();
    assert_eq!(fold.describe(), (2, 1, vec![3]));
    assert_eq!(scenario.get_counts(), (2, 2));
    let second = scenario.complete_fold(&fold, "second");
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
        let (mut scenario, _) = Scenario::start_folded();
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
    let (mut scenario, _) = Scenario::start_folded();
    scenario.verify_body(2, [1, 2]);
    let reachable = scenario.verify_body(3, [2, 3]);
    for id in 1..=3 {
        scenario.leader.get_node(get_ingest(id)).silence = NODE_LOST_TIMEOUT;
    }
    let mut fold = scenario.start_fold();
    for (holder, body_count) in [(1, 1), (2, 2)] {
        assert_eq!(fold.describe(), (2, body_count, vec![holder]));
        fold = scenario.fail_fold(&fold, FoldError::Holder(get_ingest(holder)));
    }
    assert_eq!(fold.plan.pending, [reachable]);
}

/// Both holders send heartbeats, and the bank has left.
#[test]
fn body_is_missing_once_direct_reads_from_each_holder_have_failed() {
    let (mut scenario, _) = Scenario::start_folded();
    let id = scenario.verify_body(2, [1, 2]);
    let first = scenario.start_fold();
    let overdue = FoldOutcome::Overdue([1, 2].map(get_ingest).into());
    let mut fold = (scenario.reply(&first, overdue)).unwrap_or_else(|| scenario.start_fold());
    for holder in [1, 2] {
        let round = scenario.cluster.get_round();
        let attempt = round.ledger.find_attempt(id);
        let holders = scenario.scheduler.get_unreadable_holders();
        assert!(!round.needs_upload(attempt.unwrap(), |_| Duration::ZERO, holders));
        assert!((fold.plan.list_adders()).all(|it| it.source == Some(get_ingest(holder))));
        fold = scenario.fail_fold(&fold, FoldError::Unreadable(get_ingest(holder)));
    }
    scenario.leader.health.unreadable_holders = scenario.scheduler.get_unreadable_holders().clone();
    scenario.leader.run_for(&mut scenario.cluster, 40_000);
    assert_matches!(scenario.get_status(id), AttemptStatus::Refused(_));
    scenario.step(None);
    assert_eq!(scenario.cluster.get_round().phase, Phase::Sealed);
    assert_eq!(
        scenario.scheduler.get_unreadable_holders(),
        &BTreeSet::new()
    );
}

#[test]
fn fold_is_discarded_if_one_of_its_banks_is_revoked_meanwhile() {
    let (mut scenario, _) = Scenario::start_folded();
    let [revoked, kept] = [2, 3].map(|bank| scenario.verify_body(bank, [1, 2]));
    let fold = scenario.start_fold();
    scenario.held_commits = Some(Vec::new());
    scenario.complete_fold(&fold, "with the revoked bank");
    let revocation = Operation::Revoke(revoked.bank.into());
    scenario.cluster.operate(revocation).unwrap();
    let next = scenario.start_fold();
    assert_eq!((next.describe().0, &next.plan.pending), (2, &vec![kept]));
    for command in scenario.held_commits.take().unwrap().remove(0).1 {
        scenario.cluster.apply_to_round(command);
    }
    assert_eq!(scenario.get_counts(), (2, 2));
    assert_eq!(scenario.cluster.get_round().count_checked(), 2);
}

#[test]
fn fold_takes_one_submission_per_bank() {
    let mut scenario = Scenario::start();
    scenario.verify_body(2, [1, 2]);
    let (proof, first) = scenario.cluster.prepare(2, ProofKind::Valid(0));
    let key = derive_key(BankId(2), 0);
    let second = alter_header(&first, &key, |header| header.proof = Digest::default());
    scenario.verify_submission((proof, second), [1, 2]);
    let fold = scenario.start_fold();
    assert_eq!(fold.describe(), (0, 3, vec![1, 2]));
    scenario.complete_fold(&fold, "sum");
    assert_eq!(scenario.get_counts(), (3, 3));
    assert_eq!(scenario.cluster.get_round().ledger.get_pending_count(), 0);
}

#[test]
fn acceptance_is_ignored_unless_its_fold_extends_the_accepted_set() {
    let mut scenario = Scenario::start();
    let id = scenario.verify_body(2, [1, 2]);
    let decisions = scenario.queue.create_decisions([id].into_iter());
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
