//! Decides when and where verified bodies are folded into the durable sum, and seals the round.
//!
//! Each fold adds the bodies verified since the previous one, and their acceptances are logged with it. So no
//! acceptance depends on a body, and the work that follows the deadline is that of the last moments only.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{ClusterHealth, FoldWeights};
use crate::{
    BlobRef, NodeRegistry, Principal, SiteId, SubmissionId, WeightClasses,
    decision::{AcceptanceQueue, Decisions},
    state::{Attempt, AttemptStatus, Fold, Phase, Round, RoundCommand},
    timeouts::{NODE_LOST_TIMEOUT, SUM_WINDOW_BYTES, TICK_INTERVAL},
};

/// The pause after a failed fold. It doubles with each further failure, as the fold's timeout does.
const RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_DOUBLING_COUNT: u32 = 5;
/// After this many folds in a row have timed out, other holders have not helped, and all links may be thin.
const THIN_LINK_TIMEOUT_COUNT: u32 = 2;
/// A fold then gets the time that it needs at this many bytes per second.
const THIN_LINK_RATE: f64 = 125_000.0;
/// Shares are balanced in steps of this many bodies.
const SHARE_STEP: usize = 8;
/// The longest pause between two folds.
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// The folds of one round, on the leader.
#[derive(Default)]
pub struct FoldScheduler {
    running: Option<RunningFold>,
    /// A fold of accepted bodies alone that is durable, and not yet in the log.
    stored: Option<Fold>,
    /// A durable fold with the acceptances that it needs in the log. No fold starts meanwhile, since they may fail.
    accepting: Option<(Fold, Decisions)>,
    /// The end and the duration of the latest fold that succeeded.
    previous: Option<(Duration, Duration)>,
    retry_at: Duration,
    consecutive_failure_count: u32,
    /// The number of those failures that took their whole range timeout.
    timeout_count: u32,
    /// The number of folds since the latest success that were cancelled for a silent holder.
    replacement_count: u32,
    failure_counts: BTreeMap<Principal, u32>,
    /// The times of the first and of the latest failure of each holder since its latest success.
    failure_periods: BTreeMap<Principal, (Duration, Duration)>,
    /// Whether a holder has failed since the latest success. It may have been only its link to a reducer.
    has_holder_failed: bool,
    /// Set when the durable sum is wrong or unavailable, so that the next fold starts from the bodies.
    needs_recount: bool,
    /// The number of recounts after failed audits.
    recount_count: usize,
    handled_audit_failure_count: usize,
}

struct RunningFold {
    started_at: Duration,
    range_timeout: Duration,
    participant_count: u32,
    decisions: Decisions,
    holders: Vec<Principal>,
    /// Its holders that were not suspect at the start.
    responsive_holders: Vec<Principal>,
    /// The silence after which one of them is replaced. It doubles with each replacement, since a fold that
    /// fills a link delays the heartbeats on it.
    silence_timeout: Duration,
    /// Whether it needs a holder that was down or unreadable at the start.
    is_last_resort: bool,
}

/// What the leader knows besides the round.
#[derive(Clone, Copy)]
pub struct FoldInputs<'a> {
    /// The nodes' health.
    pub health: &'a ClusterHealth,
    /// The nodes' sites.
    pub registry: &'a NodeRegistry,
    /// The submissions that wait for a fold.
    pub queue: &'a AcceptanceQueue,
    /// The round's weight classes.
    pub classes: &'a WeightClasses,
    /// The number of failed audits in this round, if the sealed sum is the one that failed last.
    pub audit_failure_count: Option<usize>,
    /// Whether the command of a [`FoldAction::Commit`] is still on its way.
    pub is_committing: bool,
}

/// One fold: `base` plus the bodies of `shares`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FoldPlan {
    /// The previous fold's sum, or `None` to start from zero.
    pub base: Option<BlobRef>,
    /// The bodies that each holder adds.
    pub shares: BTreeMap<Principal, Vec<SubmissionId>>,
    /// Their weights.
    pub weights: FoldWeights,
    /// The number of updates in the result.
    pub participant_count: u32,
    /// The acceptances of the pending submissions among `shares`.
    pub decisions: Decisions,
    /// Whether each coordinator fetches every share from its holder. That saves the round trip through
    /// the reducers, and moves one sum per holder instead of one in all.
    pub is_direct: bool,
    /// The time that a holder gets for one range of its share.
    pub range_timeout: Duration,
    /// The time that a coordinator gets to store the result.
    pub timeout: Duration,
}

/// Why a fold failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FoldError {
    /// This holder did not return its share in time, or lacks a body.
    Holder(Principal),
    /// No coordinator that is up has the previous sum.
    BaseMissing,
    /// No majority of the coordinators stored the same sum.
    NoMajority,
}

/// What the leader does before the next step.
#[derive(Clone, Debug)]
pub enum FoldAction {
    /// Waits for the running fold, for a change of [`FoldScheduler::get_trigger`], or until this time.
    Wait(Option<Duration>),
    /// Starts this fold, and cancels the running one.
    Start(FoldPlan),
    /// Starts to commit this command.
    Commit(RoundCommand),
}

impl FoldScheduler {
    /// Returns a value that changes whenever a change of `round` may need a step.
    pub fn get_trigger(round: &Round, queue: &AcceptanceQueue) -> impl PartialEq + use<> {
        let remaining_ms = round.clock.get_remaining_ms();
        (
            round.phase,
            is_verified(round, queue),
            list_foldable(round, queue).next().is_some(),
            (round.ledger.get_accepted_count(), round.fold),
            remaining_ms,
        )
    }

    /// Lists the holders that have kept failing for so long that their banks should upload again.
    pub fn list_unreadable_holders(&self) -> impl Iterator<Item = Principal> {
        (self.failure_periods.keys().copied()).filter(|&node| self.is_unreadable(node))
    }

    fn is_unreadable(&self, node: Principal) -> bool {
        let period = self.failure_periods.get(&node);
        period.is_some_and(|&(first, latest)| latest - first >= NODE_LOST_TIMEOUT)
    }

    fn is_usable(&self, node: Principal, health: &ClusterHealth) -> bool {
        health.is_up(node) && !self.is_unreadable(node)
    }

    /// Returns the next action. `result` is that of the running fold, if it has ended.
    pub fn step(
        &mut self,
        round: &Round,
        inputs: FoldInputs<'_>,
        result: Option<Result<BlobRef, FoldError>>,
        now: Duration,
    ) -> FoldAction {
        self.forget_logged_fold(round, inputs.queue);
        // An audit that fails during a recount has seen the sum that is being replaced.
        let failure_count = inputs.audit_failure_count.unwrap_or(0);
        if failure_count > self.handled_audit_failure_count {
            self.handled_audit_failure_count = failure_count;
            if !self.needs_recount && self.stored.is_none() {
                self.needs_recount = true;
                self.recount_count += 1;
            }
        }
        if let Some(result) = result {
            self.record_result(result, now);
            self.forget_logged_fold(round, inputs.queue);
        }
        if let Some(command) = self.find_command(round).filter(|_| !inputs.is_committing) {
            return FoldAction::Commit(command);
        }
        let durable = self.stored.or(round.fold);
        let has_unfolded =
            round.ledger.get_accepted_count() > durable.map_or(0, |fold| fold.participant_count);
        let has_work = match round.phase {
            _ if self.accepting.is_some() => false,
            Phase::Open | Phase::Closed => {
                has_unfolded
                    || self.needs_recount
                    || list_foldable(round, inputs.queue).next().is_some()
            }
            Phase::Sealed => self.needs_recount,
            Phase::Published | Phase::Aborted => false,
        };
        if !has_work {
            return FoldAction::Wait(None);
        }
        let start_at = self.compute_start_time(round, inputs, now);
        if now < start_at {
            return FoldAction::Wait(Some(start_at));
        }
        // Without the bodies, only the previous sum is left, and its coordinators may return.
        if self.needs_recount && round.phase != Phase::Sealed {
            let is_usable = |node| self.is_usable(node, inputs.health);
            self.needs_recount = self.plan_with_holders(round, inputs, is_usable).is_some();
        }
        let Some(plan) = self.create_plan(round, inputs) else {
            return FoldAction::Wait(Some(now + TICK_INTERVAL));
        };
        let (holders, participant_count) = (plan.shares.keys().copied(), plan.participant_count);
        let has_suspect = (self.running.as_ref()).is_some_and(|it| it.has_suspect(inputs.health));
        let replacement_count = self.replacement_count + u32::from(has_suspect);
        let running = RunningFold {
            silence_timeout: inputs.health.timeouts.node_suspect
                * (1 << replacement_count.min(MAX_DOUBLING_COUNT)),
            started_at: now,
            range_timeout: plan.range_timeout,
            participant_count,
            decisions: plan.decisions.clone(),
            holders: holders.clone().collect(),
            is_last_resort: !holders
                .clone()
                .all(|node| self.is_usable(node, inputs.health)),
            responsive_holders: holders
                .filter(|&node| !inputs.health.is_suspect(node))
                .collect(),
        };
        let is_no_better = |current: &RunningFold| match current.is_last_resort {
            true => running.is_last_resort,
            false => {
                (running.is_last_resort || current.participant_count >= participant_count)
                    && !current.has_suspect(inputs.health)
            }
        };
        if self.running.as_ref().is_some_and(is_no_better) {
            return FoldAction::Wait(Some(now + TICK_INTERVAL));
        }
        (self.running, self.replacement_count) = (Some(running), replacement_count);
        FoldAction::Start(plan)
    }

    fn record_result(&mut self, result: Result<BlobRef, FoldError>, now: Duration) {
        let Some(running) = self.running.take() else {
            return;
        };
        match result {
            Ok(masked_sum) => {
                let fold = Fold {
                    participant_count: running.participant_count,
                    masked_sum,
                };
                match running.decisions.submissions.is_empty() {
                    true => self.stored = Some(fold),
                    false => self.accepting = Some((fold, running.decisions)),
                }
                self.previous = Some((now, now - running.started_at));
                (self.consecutive_failure_count, self.needs_recount) = (0, false);
                self.timeout_count = 0;
                (self.replacement_count, self.has_holder_failed) = (0, false);
                (self.failure_periods).retain(|node, _| !running.holders.contains(node));
            }
            Err(error) => {
                match error {
                    FoldError::Holder(node) => {
                        *self.failure_counts.entry(node).or_default() += 1;
                        let first_at = running.started_at;
                        self.failure_periods
                            .entry(node)
                            .or_insert((first_at, now))
                            .1 = now;
                        self.has_holder_failed = true;
                    }
                    FoldError::BaseMissing => self.needs_recount = true,
                    FoldError::NoMajority => {}
                }
                self.retry_at = now + RETRY_DELAY * self.get_backoff_factor();
                self.consecutive_failure_count += 1;
                self.timeout_count += u32::from(now - running.started_at >= running.range_timeout);
            }
        }
    }

    fn get_backoff_factor(&self) -> u32 {
        1 << self.consecutive_failure_count.min(MAX_DOUBLING_COUNT)
    }

    /// Drops the durable fold once the log has it, or has no more use for it.
    fn forget_logged_fold(&mut self, round: &Round, queue: &AcceptanceQueue) {
        let is_waiting = |&id: &SubmissionId| {
            let attempt = round.ledger.find_attempt(id);
            queue.contains(id) && attempt.is_some_and(|it| it.status == AttemptStatus::Pending)
        };
        (self.accepting).take_if(|(_, decisions)| !decisions.submissions.iter().all(is_waiting));
        let is_sealed = round.phase == Phase::Sealed;
        self.stored.take_if(|fold| {
            if is_sealed {
                round.masked_sum == Some(fold.masked_sum)
                    || fold.participant_count != round.ledger.get_accepted_count()
            } else {
                !round.is_deciding()
                    || round.fold == Some(*fold)
                    || fold.participant_count < round.get_folded_count()
            }
        });
    }

    /// Returns the command that logs the latest durable sum, as the seal if it is complete.
    fn find_command(&self, round: &Round) -> Option<RoundCommand> {
        if let Some((fold, decisions)) = self.accepting.clone() {
            return Some(RoundCommand::Accept { decisions, fold });
        }
        let is_sealed = round.phase == Phase::Sealed;
        let latest = self.stored.or(round.fold.filter(|_| !is_sealed))?;
        let is_complete = (is_sealed || round.is_ready_to_seal())
            && latest.participant_count == round.ledger.get_accepted_count();
        if is_complete {
            return Some(RoundCommand::Seal {
                participant_count: latest.participant_count,
                masked_sum: latest.masked_sum,
            });
        }
        self.stored.map(RoundCommand::Fold)
    }

    fn compute_start_time(&self, round: &Round, inputs: FoldInputs<'_>, now: Duration) -> Duration {
        let is_final = is_verified(round, inputs.queue) || round.phase == Phase::Sealed;
        if let Some(running) = &self.running {
            let is_replaceable =
                is_final || running.is_last_resort || running.has_suspect(inputs.health);
            return now + TICK_INTERVAL * u32::from(!is_replaceable);
        }
        let due_at = match self.previous {
            Some(_) if is_final => Duration::ZERO,
            // Each fold writes a whole sum to the disk of the log, so folds take about half of the time at most.
            Some((ended_at, duration)) => ended_at + duration.clamp(TICK_INTERVAL, MAX_PAUSE),
            None => Duration::ZERO,
        };
        due_at.max(self.retry_at)
    }

    /// Plans the bodies that have a usable holder. If there is none, it tries
    /// the other holders, since the coordinators may reach one whose heartbeats do not reach the leader.
    fn create_plan(&self, round: &Round, inputs: FoldInputs<'_>) -> Option<FoldPlan> {
        self.plan_with_holders(round, inputs, |node| self.is_usable(node, inputs.health))
            .or_else(|| self.plan_with_holders(round, inputs, |_| true))
    }

    fn plan_with_holders(
        &self,
        round: &Round,
        inputs: FoldInputs<'_>,
        is_candidate: impl Fn(Principal) -> bool,
    ) -> Option<FoldPlan> {
        let FoldInputs {
            health,
            registry,
            queue,
            classes,
            ..
        } = inputs;
        let base = self.stored.or(round.fold).filter(|_| !self.needs_recount);
        let base_count = base.map_or(0, |fold| fold.participant_count);
        let avoided_site = self.select_avoided_site(round, registry);
        let ranks: BTreeMap<_, _> = (health.nodes.iter())
            .filter(|health_of_node| is_candidate(health_of_node.node))
            .map(|health_of_node| {
                let node = health_of_node.node;
                let rank = (
                    !self.is_usable(node, health),
                    avoided_site.is_some() && registry.get_site(node) == avoided_site,
                    self.failure_counts.get(&node).copied().unwrap_or(0),
                    health.is_suspect(node),
                    !health_of_node.is_upload_target,
                );
                (node, rank)
            })
            .collect();
        let list_holders = |attempt: &Attempt| -> Vec<_> {
            let holders = attempt.holders.iter().map(|holder| holder.node);
            (holders.filter_map(|node| Some((node, *ranks.get(&node)?)))).collect()
        };
        // A fold holds a prefix of the acceptances, so only a complete one can take further submissions.
        let accepted = round.ledger.list_accepted(base_count as usize);
        let mut bodies: Vec<_> = accepted
            .map(|attempt| (attempt.id, list_holders(attempt)))
            .take_while(|(_, holders)| !holders.is_empty())
            .collect();
        let mut candidates: BTreeMap<_, _> = list_foldable(round, queue)
            .filter(|_| base_count + bodies.len() as u32 == round.ledger.get_accepted_count())
            .map(|attempt| (attempt.id, list_holders(attempt)))
            .collect();
        // Unusable holders are tried one at a time, so that a lost one blocks only its own bodies.
        let best = (candidates.values().flatten().copied()).min_by_key(|&(_, rank)| rank);
        let only_holder = best.filter(|&(node, _)| !self.is_usable(node, health));
        candidates.retain(|_, holders| {
            holders.retain(|&holder| only_holder.is_none_or(|only| only == holder));
            !holders.is_empty()
        });
        let decisions = queue.create_decisions(candidates.keys().copied());
        bodies.extend((decisions.submissions.iter()).filter_map(|id| candidates.remove_entry(id)));
        let participant_count = base_count + bodies.len() as u32;
        let mut shares: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (id, holders) in bodies {
            let best = holders.into_iter().min_by_key(|&(node, rank)| {
                // Each further holder costs the transfer of a sum, so a share is filled before another starts.
                let length = shares.get(&node).map_or(0, Vec::len);
                (rank, length / SHARE_STEP, length == 0)
            });
            let (node, _) = best.expect("each planned body has a holder");
            shares.entry(node).or_default().push(id);
        }
        let required_count = match round.phase {
            Phase::Sealed => round.ledger.get_accepted_count(),
            _ => round.get_folded_count().max(base_count + 1),
        };
        let largest_share = shares.values().map(Vec::len).max().unwrap_or(0);
        let folded = round.ledger.list_accepted(0).take(base_count as usize);
        let added = shares.values().flatten().map(|id| id.bank);
        let weights = FoldWeights::plan(classes, folded.map(|attempt| attempt.id.bank), added);
        let sum_length =
            round.to_context().parameters.get_masked_update_len() * (1 + weights.class_sums.len());
        let (timeouts, backoff_factor) = (health.timeouts, self.get_backoff_factor());
        // If every holder is slow, replacing one gains nothing.
        let usual_duration = self
            .previous
            .map_or(Duration::ZERO, |(_, duration)| duration);
        let range_timeout =
            (timeouts.compute_range_timeout(largest_share, sum_length)).max(usual_duration * 2);
        // In a direct fold, a holder sends one sum to each coordinator, and that receives one from each holder.
        let sum_count = shares.len().max(round.committee.members.len());
        let compute_thin_link_time = |length: usize| {
            Duration::from_secs_f64((sum_count * length) as f64 / THIN_LINK_RATE)
                * u32::from(self.timeout_count >= THIN_LINK_TIMEOUT_COUNT)
        };
        let extra_bytes = shares.len().saturating_sub(1) * sum_length;
        let plan = FoldPlan {
            base: base.map(|fold| fold.masked_sum),
            shares,
            weights,
            participant_count,
            decisions,
            is_direct: self.has_holder_failed
                || (round.phase != Phase::Open
                    && extra_bytes <= timeouts.compute_round_trip_bytes()),
            range_timeout: (range_timeout * backoff_factor)
                .max(compute_thin_link_time(sum_length.min(SUM_WINDOW_BYTES))),
            timeout: (timeouts.compute_fold_timeout(largest_share, sum_length))
                .max(range_timeout * 2)
                * backoff_factor
                + compute_thin_link_time(sum_length) * 2,
        };
        (participant_count >= required_count).then_some(plan)
    }

    /// Each recount avoids another site. A body's copies are at different sites, so one recount
    /// leaves out every node of a site whose sums are wrong.
    fn select_avoided_site(&self, round: &Round, registry: &NodeRegistry) -> Option<SiteId> {
        let index = self.recount_count.checked_sub(1)?;
        let holders = (round.ledger.list_accepted(0)).flat_map(|attempt| &attempt.holders);
        let sites: BTreeSet<_> = holders
            .filter_map(|holder| registry.get_site(holder.node))
            .collect();
        sites.iter().nth(index.checked_rem(sites.len())?).copied()
    }
}

/// Lists the submissions of `queue` that a fold can add to `round`.
fn list_foldable<'a>(
    round: &'a Round,
    queue: &'a AcceptanceQueue,
) -> impl Iterator<Item = &'a Attempt> {
    (queue.list_pending(round)).filter(|attempt| !attempt.holders.is_empty())
}

/// Returns whether `round` is closed, and each of its pending submissions waits only for a fold.
fn is_verified(round: &Round, queue: &AcceptanceQueue) -> bool {
    round.phase == Phase::Closed
        && list_foldable(round, queue).count() == round.ledger.get_pending_count() as usize
}

impl RunningFold {
    fn has_suspect(&self, health: &ClusterHealth) -> bool {
        (self.responsive_holders.iter())
            .any(|&node| health.get_silence(node) >= self.silence_timeout)
    }
}
