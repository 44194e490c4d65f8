//! The finalizer: which tasks run when, and which holders release the mask sums.

use std::{collections::BTreeSet, time::Duration};

use proofgate_core::{finalization::*, signer::*, state::*, timeouts::*, *};

use crate::{
    closing::{start_cluster, start_cluster_with},
    support::{cluster::*, *},
};

const OWN_ID: CoordinatorId = CoordinatorId(1);

/// Coordinator 1 in a complete round with two acceptances.
struct Scenario {
    cluster: Cluster,
    finalizer: Finalizer,
    sums: SummedSet,
    running: BTreeSet<Task>,
    now: Duration,
}

impl Scenario {
    fn start() -> Self {
        Self::close_round(start_cluster(20_000))
    }

    fn close_round(mut cluster: Cluster) -> Self {
        cluster.close();
        let round = cluster.get_round();
        let (batches, subsets) = (0..2, round.committee.list_subsets().into_iter().zip(0..));
        let batches = batches.filter_map(|index| round.ledger.get_batch(index));
        let foreign = subsets.filter(|(members, _)| members.iter().all(|it| it.id != OWN_ID));
        let sums = SummedSet {
            seal: Seal {
                round: 1,
                announcement: round.announcement.statement.compute_digest(),
                head: batches.fold(Head::default(), |head, (it, _)| head.extend(&it.statement)),
            },
            foreign_subsets: foreign.map(|(_, subset)| subset).collect(),
        };
        let mut scenario = Self {
            cluster,
            finalizer: Finalizer::new(OWN_ID),
            sums,
            running: BTreeSet::new(),
            now: Duration::ZERO,
        };
        scenario.step(None);
        scenario
    }

    fn step(&mut self, event: Option<(Task, TaskEvent)>) {
        let inputs = FinalizerInputs {
            sums: Some(&self.sums),
            down_members: &BTreeSet::new(),
            timeouts: Timeouts::from_round_trip_ms(20),
        };
        for action in (self.finalizer).step(self.cluster.get_round(), inputs, event, self.now) {
            match action {
                FinalizerAction::Start(task) => assert!(self.running.insert(task)),
                FinalizerAction::Discard(task) => _ = self.running.remove(&task),
                _ => {}
            }
        }
    }

    fn end_task(&mut self, task: Task, event: TaskEvent) {
        assert!(self.running.remove(&task), "{task:?} is not running");
        self.step(Some((task, event)));
    }

    fn store_fold(&mut self) {
        self.cluster.apply_to_round(RoundCommand::Fold(Fold {
            participant_count: 2,
            masked_sum: create_blob(&"sum"),
        }));
        self.step(None);
    }

    /// Stores the fold, and collects a majority's signatures on the seal, without that of `absent`.
    fn collect_seal(&mut self, absent: CoordinatorId) {
        self.store_fold();
        let committee = self.cluster.get_round().committee.clone();
        let signers = committee.members.iter().map(|member| member.id);
        for id in signers.filter(|&id| id != absent) {
            let task = if id == OWN_ID {
                Task::SignSeal
            } else {
                Task::PollSeal(id)
            };
            self.end_task(task, TaskEvent::SealSigned(sign_as(id, self.sums.seal)));
        }
    }

    /// Completes the loads, and the fetches that `is_answered` selects.
    fn complete_inputs(&mut self, is_answered: impl Fn(&Task, CoordinatorId) -> bool) {
        let is_ready = |task: &&Task| match task {
            Task::FetchCiphertext(release) | Task::FetchKey(release) => {
                is_answered(task, release.holder)
            }
            Task::LoadBase | Task::LoadMaskedSum(_) | Task::StoreParticipants(_) => true,
            _ => false,
        };
        while let Some(task) = self.running.iter().find(is_ready).cloned() {
            self.end_task(task, TaskEvent::Completed);
        }
    }

    fn advance_to_wake_time(&mut self) {
        self.now = self.finalizer.get_wake_time().unwrap();
        self.step(None);
    }

    /// Returns the running computation and its holders, after checking that they cover each subset once.
    fn find_computation(&self) -> Option<(Task, BTreeSet<CoordinatorId>)> {
        self.running.iter().find_map(|task| {
            let Task::ComputeResult { releases, .. } = task else {
                return None;
            };
            let mut subsets = Vec::from_iter(releases.iter().flat_map(|it| it.subsets.clone()));
            subsets.sort();
            assert_eq!(subsets, self.sums.foreign_subsets);
            Some((task.clone(), releases.iter().map(|it| it.holder).collect()))
        })
    }
}

#[test]
fn coordinator_outside_the_committee_signs_no_seal() {
    let mut scenario = Scenario::start();
    scenario.finalizer = Finalizer::new(CoordinatorId(99));
    scenario.running.clear();
    scenario.store_fold();
    assert!(scenario.running.contains(&Task::PollSeal(OWN_ID)));
    assert!(!scenario.running.contains(&Task::SignSeal));
}

#[test]
fn seal_waits_for_a_durable_sum_and_every_request_precedes_it() {
    let mut scenario = Scenario::start();
    let is_key_request = |task: &Task| matches!(task, Task::FetchKey(_));
    assert!(scenario.running.iter().any(is_key_request));
    assert!(
        scenario
            .running
            .contains(&Task::PollCertificate(CoordinatorId(2)))
    );
    assert!(!scenario.running.contains(&Task::SignSeal));
    scenario.store_fold();
    assert!(scenario.running.contains(&Task::SignSeal));
    scenario.complete_inputs(|_, _| true);
    assert!(scenario.find_computation().is_none());
    scenario.collect_seal(CoordinatorId(3));
    assert!(scenario.find_computation().is_some() && scenario.now.is_zero());
}

#[test]
fn mask_sums_are_prefetched_only_for_a_set_that_may_be_final() {
    for (is_stored, min_participants, expected) in
        [(false, 2, true), (true, 2, false), (false, 3, false)]
    {
        let mut cluster = start_cluster_with(RoundSettings {
            min_participants: Some(min_participants),
            ..create_settings()
        });
        let submission = cluster.prepare_valid(2);
        cluster.submit(&submission);
        for node in (1..=2).filter(|_| is_stored) {
            cluster.report_body(node, &submission, BodyReport::Stored);
        }
        let mut scenario = Scenario::close_round(cluster);
        scenario.advance_to_wake_time();
        let is_fetch = |task: &Task| matches!(task, Task::FetchCiphertext(_));
        assert_eq!(scenario.running.iter().any(is_fetch), expected);
    }
}

#[test]
fn holder_that_withholds_its_ciphertext_or_its_key_is_replaced_within_a_second() {
    let slow = CoordinatorId(2);
    for (absent, withholds_key, limit_ms) in [(3, false, 700), (3, true, 700), (2, true, 100)] {
        let mut scenario = Scenario::start();
        scenario.collect_seal(CoordinatorId(absent));
        let is_answered = |task: &Task, holder| {
            holder != slow || matches!(task, Task::FetchKey(_)) != withholds_key
        };
        scenario.complete_inputs(is_answered);
        assert!(scenario.find_computation().is_none());
        scenario.advance_to_wake_time();
        scenario.complete_inputs(is_answered);
        assert!(!scenario.find_computation().unwrap().1.contains(&slow));
        assert!(
            scenario.now < Duration::from_millis(limit_ms),
            "{:?}",
            scenario.now
        );
    }
}

#[test]
fn hedged_holder_that_answers_first_is_used() {
    let mut scenario = Scenario::start();
    scenario.collect_seal(CoordinatorId(3));
    scenario.complete_inputs(|_, holder| holder != CoordinatorId(2));
    scenario.advance_to_wake_time();
    scenario.complete_inputs(|_, holder| holder == CoordinatorId(2));
    assert!(
        scenario
            .find_computation()
            .unwrap()
            .1
            .contains(&CoordinatorId(2))
    );
    let is_fetch = |task: &Task| matches!(task, Task::FetchCiphertext(_) | Task::FetchKey(_));
    assert!(!scenario.running.iter().any(is_fetch));
}

#[test]
fn each_failed_audit_avoids_another_holder_and_waits_for_a_new_sum() {
    let mut scenario = Scenario::start();
    scenario.collect_seal(CoordinatorId(3));
    scenario.complete_inputs(|_, _| true);
    for avoided in [2, 3] {
        let (failed_at, (task, _)) = (scenario.now, scenario.find_computation().unwrap());
        scenario.end_task(task, TaskEvent::AuditFailed("wrong".into()));
        scenario.step(None);
        scenario.complete_inputs(|_, _| true);
        assert!(scenario.find_computation().is_none());
        scenario.advance_to_wake_time();
        assert_eq!(scenario.now, failed_at + AUDIT_RETRY_DELAY);
        scenario.complete_inputs(|_, _| true);
        assert!(
            !scenario
                .find_computation()
                .unwrap()
                .1
                .contains(&CoordinatorId(avoided))
        );
    }
}
