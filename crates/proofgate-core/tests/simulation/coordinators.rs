//! Replicas that lag, crash and restore snapshots, and the tasks of followers and of the leader.

use std::time::Duration;

use proofgate_core::{closing::*, decision::*, state::*, *};
use proofgate_proof::{MaskSum, unmask};
use rand::{RngExt, seq::IteratorRandom};

use crate::{
    folds::Folds,
    support::{driver::create_health, proofs::*, *},
    world::*,
};

/// The probability per step that a task proposes what its replica still lacks.
const RETRY_PROBABILITY: f64 = 0.6;
/// The probability that a leader acts as release 0.3, whose rounds a later leader must be able to end.
const RELEASE_0_3_PROBABILITY: f64 = 0.2;

pub struct Replica {
    pub id: CoordinatorId,
    pub state: ClusterState,
    pub applied_count: usize,
    /// The number of applied entries and the encoded state.
    snapshot: (usize, Vec<u8>),
    /// Set while the replica is down.
    pub restart_at_ms: Option<u64>,
}

impl Replica {
    pub fn new(id: CoordinatorId, state: &ClusterState) -> Self {
        Self {
            id,
            state: state.clone(),
            applied_count: 0,
            snapshot: (0, state.encode()),
            restart_at_ms: None,
        }
    }

    pub fn apply_entries(&mut self, log: &[Entry]) {
        for entry in &log[self.applied_count..] {
            entry.apply_to(&mut self.state);
        }
        self.applied_count = log.len();
    }
}

/// The leader's soft state, which a change of leader loses.
pub struct Leader {
    replica_index: usize,
    pub round: u64,
    pub queue: LeaseQueue,
    stored_cursor: usize,
    /// Proposed until their submissions are no longer pending.
    pub agreements: Vec<Agreement>,
    pub acceptances: AcceptanceQueue,
    /// Whether it logs acceptances before their fold.
    is_release_0_3: bool,
    driver: RoundDriver,
    folds: Folds,
    paused_until_ms: u64,
}

/// The simulated coordinators have no fallback verifiers.
const CRASH_QUORUM: CrashQuorum = CrashQuorum {
    role: Role::Verifier,
    site_count: 2,
};

impl World {
    fn is_voting(&self, replica: &Replica) -> bool {
        replica.restart_at_ms.is_none()
            && !self.is_revoked(replica.id)
            && self
                .head
                .committees
                .get_latest()
                .find_member(replica.id)
                .is_some()
    }

    pub fn run_replicas(&mut self) {
        for index in 0..self.replicas.len() {
            if let Some(restart_at_ms) = self.replicas[index].restart_at_ms {
                if self.now_ms >= restart_at_ms {
                    self.restart_replica(index);
                }
            } else if !self.rng.random_bool(self.rates.replica_lag) {
                let replica = &mut self.replicas[index];
                let lag = self.rng.random_range(0..3) * usize::from(self.rates.replica_lag > 0.0);
                replica.apply_entries(
                    &self.log[..self
                        .log
                        .len()
                        .saturating_sub(lag)
                        .max(replica.applied_count)],
                );
                if self.rng.random_bool(0.03) {
                    replica.snapshot = (replica.applied_count, replica.state.encode());
                    assert!(
                        replica.applied_count < self.log.len() || replica.state == self.head,
                        "replica_agreement: coordinator {} differs",
                        replica.id
                    );
                }
            }
            let Replica { id, state, .. } = &self.replicas[index];
            if state.awaited_newcomer == Some(*id) {
                self.send(Message::Propose(create_ready_report(state, *id)));
            }
            if self.is_voting(&self.replicas[index]) && self.rng.random_bool(RETRY_PROBABILITY) {
                self.run_follower_tasks(index);
            }
        }
    }

    fn restart_replica(&mut self, index: usize) {
        let source_index = if self.rng.random_bool(0.7) {
            index
        } else {
            self.rng.random_range(0..self.replicas.len())
        };
        self.count_event(if source_index == index {
            "snapshot restored"
        } else {
            "snapshot installed"
        });
        let (applied_count, bytes) = self.replicas[source_index].snapshot.clone();
        let state = ClusterState::decode(bytes.clone().into()).unwrap();
        let consortium = create_consortium(self.replicas.len() as u32 - 1);
        let replica = &mut self.replicas[index];
        if applied_count > replica.applied_count {
            let checked = state.check_snapshot(&consortium, &replica.state);
            checked.expect("snapshot_accepted: an honest snapshot was refused");
        }
        *replica = Replica {
            applied_count,
            state,
            snapshot: (applied_count, bytes),
            restart_at_ms: None,
            id: replica.id,
        };
    }

    fn run_follower_tasks(&mut self, index: usize) {
        let Replica { id, state, .. } = &self.replicas[index];
        let mut commands = Vec::from_iter(create_endorsement(state, *id));
        let committee = state.committees.get_latest();
        if state.next_subset_keys.len() < committee.count_subsets() {
            for (members, subset) in committee.list_subsets().iter().zip(0..) {
                let responsible = members[(self.now_ms / STEP_MS) as usize % members.len()];
                if responsible.id == *id && !state.next_subset_keys.contains_key(&subset) {
                    commands.push(create_key_offer(state, subset));
                }
            }
        }
        // The module `signers` runs the real exchange. Here one replica has the signatures of a majority.
        if let Some(round) = state
            .round
            .as_ref()
            .filter(|round| round.phase == Phase::Sealed)
            && self.rng.random_bool(1.0 / committee.members.len() as f64)
        {
            let signers = committee.members.iter().map(|member| member.id);
            let signers = signers.take(committee.get_majority());
            commands.push(create_publish_command(
                round,
                &self.unmask_round(round),
                signers,
            ));
        }
        commands
            .into_iter()
            .for_each(|command| self.send(Message::Propose(command)));
    }

    /// Removes the masks of the accepted set from the sealed sum.
    fn unmask_round(&self, round: &Round) -> Vec<i32> {
        let parameters = round.to_context().parameters;
        let mut mask_sums = vec![MaskSum::new(&parameters); parameters.get_subset_count()];
        for attempt in round.ledger.list_accepted(0) {
            let masks = &self.find_request(attempt.id).proof.mask_sums;
            mask_sums
                .iter_mut()
                .zip(masks)
                .for_each(|(sum, mask)| sum.merge(mask));
        }
        let aggregate = unmask(
            &parameters,
            &self.masked_sums[&round.masked_sum.unwrap()],
            &mask_sums,
        );
        aggregate
            .expect("exactly_once: the sealed sum is that of the accepted set")
            .get_values()
            .to_vec()
    }

    pub fn run_leader(&mut self) {
        let voters: Vec<_> = (0..self.replicas.len())
            .filter(|&index| self.is_voting(&self.replicas[index]))
            .collect();
        if voters.len() < self.head.committees.get_latest().get_majority() {
            self.leader = None;
            return;
        }
        let Some(mut leader) = self
            .leader
            .take()
            .filter(|leader| voters.contains(&leader.replica_index))
        else {
            if self.rng.random_bool(0.4) {
                self.commit(Entry::NewTerm);
                self.leader = Some(Leader {
                    replica_index: voters.into_iter().choose(&mut self.rng).unwrap(),
                    round: 0,
                    queue: LeaseQueue::new(MIN_VERDICT_SITES, CRASH_QUORUM),
                    stored_cursor: 0,
                    agreements: Vec::new(),
                    // A coordinator that has installed a snapshot lacks the queue.
                    acceptances: match self.rng.random() {
                        true => self.acceptances.clone(),
                        false => AcceptanceQueue::default(),
                    },
                    is_release_0_3: self.rng.random_bool(RELEASE_0_3_PROBABILITY),
                    driver: RoundDriver::new(Duration::ZERO),
                    folds: Folds::default(),
                    paused_until_ms: 0,
                });
            }
            return;
        };
        if self.rng.random_bool(self.rates.leader_pause) {
            leader.paused_until_ms = self.now_ms + self.rng.random_range(0..2_000);
        }
        if self.now_ms >= leader.paused_until_ms {
            self.run_leader_tasks(&mut leader);
        }
        self.leader = Some(leader);
    }

    /// Commits `command`, which has reached the leader.
    pub fn commit_proposal(&mut self, mut command: Command) {
        let mut leader = self.leader.take().expect("only a leader gets proposals");
        let mut verify = None;
        match (leader.is_release_0_3, &self.head.round) {
            (true, Some(round)) => self.unfolded_round = round.get_number(),
            _ => verify = (leader.acceptances).defer_acceptances(&self.head, &mut command),
        }
        for command in verify.into_iter().chain([command.clone()]) {
            leader.acceptances.follow_command(&self.head, &command);
            self.acceptances.follow_command(&self.head, &command);
            self.commit(Entry::Command(command));
        }
        if let Command::Round(number, RoundCommand::Accept { decisions, .. }) = command {
            for id in (decisions.submissions.into_iter()).filter(|_| number == leader.round) {
                leader.queue.push(id);
            }
        }
        self.leader = Some(leader);
    }

    fn run_leader_tasks(&mut self, leader: &mut Leader) {
        let Some(round) = self
            .head
            .round
            .clone()
            .filter(|round| round.is_deciding() && round.is_endorsed(&round.announcement))
        else {
            return;
        };
        let number = round.get_number();
        if leader.round != number {
            (leader.round, leader.stored_cursor) = (number, 0);
            leader.driver = RoundDriver::new(Duration::from_millis(self.now_ms));
            leader.queue = LeaseQueue::new(round.settings.get_verdict_site_count(), CRASH_QUORUM);
            leader.folds = Folds::default();
            leader.agreements.clear();
        }
        let is_pending = |id| {
            round
                .ledger
                .find_attempt(id)
                .is_some_and(|attempt| attempt.status == AttemptStatus::Pending)
                && !leader.acceptances.contains(id)
        };
        let stored = round.ledger.get_stored();
        stored[leader.stored_cursor..]
            .iter()
            .filter(|&&id| is_pending(id))
            .for_each(|&id| leader.queue.push(id));
        leader.stored_cursor = stored.len();
        self.head
            .roster
            .exclusions
            .revoked_principals
            .iter()
            .for_each(|&node| leader.queue.discard_verdicts(node));
        let is_revoked = |node| self.head.roster.is_revoked(node);
        leader.agreements.retain(|agreement| {
            let is_void = agreement.statements.iter().any(|signed| {
                is_revoked(signed.signer)
                    || (signed.statement.verdicts.iter()).any(|verdict| is_revoked(verdict.source))
            });
            if is_void {
                leader.queue.push(agreement.submission);
            }
            !is_void && is_pending(agreement.submission)
        });
        if !leader.agreements.is_empty() && self.rng.random_bool(RETRY_PROBABILITY) {
            let members = round.committee.members.iter().map(|member| member.id);
            let holders: Vec<_> = members.filter(|&id| !is_revoked(id.into())).collect();
            let decisions = decide_agreements(&self.head, leader.agreements.clone(), &holders);
            self.propose_to_round(number, RoundCommand::Decide(decisions));
        }
        self.drive_round(leader, &round);
    }

    /// Steps the folds, and the driver until it sleeps. The nodes report overloads and backlogs at random.
    fn drive_round(&mut self, leader: &mut Leader, round: &Round) {
        let voters = self
            .replicas
            .iter()
            .filter(|replica| self.is_voting(replica));
        let nodes = voters.map(|replica| replica.id.into());
        let mut health = create_health(nodes.chain(self.disks.keys().copied()));
        if self.rng.random_bool(self.rates.overload) {
            health.can_store_bodies = self.rng.random();
            for node in &mut health.nodes {
                (node.is_overloaded, node.is_backlogged) = self.rng.random();
            }
        }
        self.step_folds(&mut leader.folds, &leader.acceptances, round, &health);
        let (now, mut event) = (Duration::from_millis(self.now_ms), DriverEvent::Resumed);
        while let Some(round) = &self.head.round
            && round.get_number() == leader.round
        {
            let completed = std::mem::replace(&mut event, DriverEvent::Resumed);
            match leader.driver.step(round, &health, completed, now) {
                DriverAction::SleepUntil(_) => return,
                DriverAction::FlushHeaders(targets) => {
                    let replies = targets.into_iter().map(|node| {
                        let failures = [FlushReply::Overloaded, FlushReply::Unreachable];
                        let failure = failures.into_iter().choose(&mut self.rng).unwrap();
                        let has_failed = self.rng.random_bool(self.rates.overload);
                        (
                            node,
                            if has_failed {
                                failure
                            } else {
                                FlushReply::Flushed
                            },
                        )
                    });
                    event = DriverEvent::Flushed(replies.collect());
                }
                DriverAction::Commit(commands) => {
                    for command in commands {
                        self.commit(Entry::Command(Command::Round(leader.round, command)));
                    }
                }
            }
        }
    }

    pub fn record_verdict(
        &mut self,
        round: u64,
        verdicts: &std::sync::Arc<Signed<Verdicts>>,
        claims: Vec<proofgate_proof::MaskClaim>,
    ) {
        let (is_revoked, now) = (
            self.is_revoked(verdicts.signer),
            Duration::from_millis(self.now_ms),
        );
        let Some(leader) = self
            .leader
            .as_mut()
            .filter(|leader| leader.round == round && !is_revoked)
        else {
            return;
        };
        let recorded = leader
            .queue
            .record(verdicts, &[claims], &self.head.registry, now);
        leader.agreements.extend(recorded.agreements);
        if !recorded.disagreements.is_empty() {
            self.count_event("verdicts disagree");
        }
    }
}
