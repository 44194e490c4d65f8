//! Turns the leader's monotonic clock into ticks, closes the round, and ends the wait for bodies.

use std::{collections::BTreeSet, time::Duration};

use super::{
    ClusterHealth, FlushReply, NodeHealth, RoundAlarm, RoundWait,
    body_wait::{BodyWait, Interval},
    deadline::{DeadlineGuard, find_missing_headers, list_coordinators},
    delivery_wait::DeliveryWait,
};
use crate::{
    Principal, SubmissionId,
    state::{Attempt, AttemptStatus, ExtensionCause, Phase, Round, RoundCommand, Tick},
    timeouts::{QUIET_MARGIN, QUIET_TICK_INTERVAL, TICK_INTERVAL, compute_stall_timeout},
};

/// Waits go to every node with every view, so only the first ones are listed.
const MAX_LISTED_WAITS: usize = 16;

/// The leader's clock for one round, from the majority's signatures on its announcement to its end.
pub struct RoundDriver {
    last_tick_at: Duration,
    /// The timeout of the latest tick's commit. A longer time until the next tick is an outage.
    commit_timeout: Option<Duration>,
    /// Set until the first tick of a leader that took over during the round.
    is_new_term: bool,
    /// Set from the sign of an outage until the next tick: a failed commit, or no majority that answers.
    has_seen_outage: bool,
    /// Set from the creation of the tick that ends an outage until its commit has returned.
    is_recovering: bool,
    /// One recovery window after the latest outage, or overload with progress. The extensions in the log are limited, and this is not.
    earliest_deadline: Duration,
    /// The tick that reaches the deadline, while the coordinators flush their headers.
    deadline_tick: Option<Tick>,
    deadline: DeadlineGuard,
    delivery: DeliveryWait,
    bodies: BodyWait,
    /// Whether `bodies` has been evaluated since the latest tick.
    are_bodies_evaluated: bool,
    /// The phase, the pending count and the uploaded bytes: one changes when a closed round advances.
    progress: Option<(Phase, u32, u64)>,
    /// The time without progress while the service was available.
    stall_time: Duration,
    /// The time without progress while it was not. No bank is charged with it.
    service_stall_time: Duration,
    /// Whether the coordinators were overloaded or late during the latest tick.
    is_service_slow: bool,
    has_reported_extension: bool,
    /// The pending submissions that wait for a fold, not for verdicts.
    verified: BTreeSet<SubmissionId>,
    waits: Vec<RoundWait>,
    alarms: Vec<RoundAlarm>,
}

/// The completion of a [`DriverAction`].
#[derive(Clone, Debug)]
pub enum DriverEvent {
    /// The driver is new, its sleep has ended, or its commit has succeeded.
    Resumed,
    /// Its commit has failed. The entry may still commit later.
    CommitFailed,
    /// The coordinators have answered the flush or timed out.
    Flushed(Vec<(Principal, FlushReply)>),
}

/// What the leader does before the next step.
#[derive(Clone, Debug)]
pub enum DriverAction {
    /// Sleeps until this time.
    SleepUntil(Duration),
    /// Asks these coordinators to log the headers that they have received.
    FlushHeaders(Vec<Principal>),
    /// Commits these commands as one entry. A failed commit is not repeated.
    Commit(Vec<RoundCommand>),
}

impl RoundDriver {
    /// Creates the driver of a round whose time starts at `now`.
    pub fn new(now: Duration) -> Self {
        Self {
            last_tick_at: now,
            commit_timeout: None,
            is_new_term: false,
            has_seen_outage: false,
            is_recovering: false,
            earliest_deadline: Duration::ZERO,
            deadline_tick: None,
            deadline: DeadlineGuard::default(),
            delivery: DeliveryWait::default(),
            bodies: BodyWait::default(),
            are_bodies_evaluated: false,
            progress: None,
            stall_time: Duration::ZERO,
            service_stall_time: Duration::ZERO,
            is_service_slow: false,
            has_reported_extension: false,
            verified: BTreeSet::new(),
            waits: Vec::new(),
            alarms: Vec::new(),
        }
    }

    /// Creates the driver of a new leader, which applied the previous leader's last tick at
    /// `last_tick_at`. The election counts as round time, and is followed by a recovery window.
    pub fn take_over(last_tick_at: Duration) -> Self {
        Self {
            is_new_term: true,
            ..Self::new(last_tick_at)
        }
    }

    /// Returns the next action. `round` includes the effects of every earlier commit that succeeded.
    pub fn step(
        &mut self,
        round: &Round,
        health: &ClusterHealth,
        event: DriverEvent,
        now: Duration,
    ) -> DriverAction {
        if std::mem::take(&mut self.is_recovering) {
            self.earliest_deadline = now + round.settings.recovery_window;
        }
        self.has_seen_outage |= !has_working_majority(round, health, &event);
        if let (DriverEvent::Flushed(replies), Some(tick)) = (event, self.deadline_tick.take()) {
            let cause = self.deadline.evaluate_flush(round, health, &replies, now);
            let is_held = cause == Some(ExtensionCause::Overload) && self.hold_deadline(round, now);
            let awaits_headers =
                find_missing_headers(round).is_some() || self.delivery.has_delayed_bank(round);
            let tick = Tick {
                extension_cause: awaits_headers.then_some(ExtensionCause::Overload).or(cause),
                ..tick
            };
            // If the tick extends the round, the deadline that follows it is ignored.
            return commit_tick(tick, !self.has_seen_outage && !is_held);
        }
        let is_open = round.phase == Phase::Open;
        if !is_open && !std::mem::replace(&mut self.are_bodies_evaluated, true) {
            self.bodies.update_bodies(round, health, &mut self.alarms);
            self.waits = self.list_waits(round, health);
            let expired = self.bodies.find_expired(round, health);
            if let Some(bodies) = expired.filter(|_| !self.has_seen_outage) {
                return DriverAction::Commit(vec![RoundCommand::ExpireBodies(bodies)]);
            }
        }
        let recovery_time = self.earliest_deadline.saturating_sub(self.last_tick_at);
        let remaining = is_open
            .then(|| Duration::from_millis(round.clock.get_remaining_ms()).max(recovery_time));
        let next_event = remaining.or_else(|| self.bodies.get_remaining_time(round, health));
        let interval = match remaining > Some(QUIET_MARGIN) {
            true => QUIET_TICK_INTERVAL,
            false => TICK_INTERVAL,
        };
        // A tick counts whole milliseconds.
        let delay = next_event
            .unwrap_or(interval)
            .min(interval)
            .as_micros()
            .div_ceil(1_000);
        let tick_at = self.last_tick_at + Duration::from_millis(delay as u64);
        if now < tick_at && !self.is_new_term {
            return DriverAction::SleepUntil(tick_at);
        }
        let tick = self.create_tick(round, health, now);
        let is_deadline = is_open
            && tick.elapsed_ms >= round.clock.get_remaining_ms()
            && now >= self.earliest_deadline
            && !self.is_recovering;
        if is_deadline && tick.extension_cause.is_none() {
            self.deadline_tick = Some(tick);
            return DriverAction::FlushHeaders(self.deadline.list_flush_targets(round, health));
        }
        commit_tick(tick, is_deadline)
    }

    /// Keeps the round open beyond the limit of its extensions, if the overloaded coordinators are working through banks'
    /// submissions. Returns whether it did. Anyone can cause an overload, so that alone is not enough.
    fn hold_deadline(&mut self, round: &Round, now: Duration) -> bool {
        let is_held = self.deadline.has_progress() && self.bodies.may_pause();
        if is_held {
            self.earliest_deadline = now + round.settings.recovery_window;
        }
        is_held
    }

    /// Sets the pending submissions that wait for a fold. Only the reported waits depend on them.
    pub fn set_verified(&mut self, submissions: impl Iterator<Item = SubmissionId>) {
        self.verified = submissions.collect();
    }

    /// Returns what the closed round waits for, the most actionable first.
    pub fn get_waits(&self) -> &[RoundWait] {
        &self.waits
    }

    /// Returns the alarms that have occurred since the previous call.
    pub fn take_alarms(&mut self) -> Vec<RoundAlarm> {
        std::mem::take(&mut self.alarms)
    }

    fn create_tick(&mut self, round: &Round, health: &ClusterHealth, now: Duration) -> Tick {
        let elapsed_ms = (now - self.last_tick_at).as_millis() as u64;
        let measured = Duration::from_millis(elapsed_ms);
        self.last_tick_at += measured;
        let (timeouts, is_new_term) = (health.timeouts, std::mem::take(&mut self.is_new_term));
        let has_seen_outage = std::mem::take(&mut self.has_seen_outage);
        // A shorter gap can be the usual time of a commit on slow disks, which must not stop the round.
        let commit_timeout = self.commit_timeout.replace(timeouts.commit);
        let outage_gap = commit_timeout.unwrap_or(timeouts.commit) + TICK_INTERVAL;
        self.is_recovering =
            has_seen_outage || is_new_term || measured > outage_gap.max(timeouts.max_tick);
        let elapsed = measured.min(timeouts.max_tick);
        let is_overloaded =
            self.deadline
                .observe_overload(round, health, (now, elapsed), &mut self.alarms);
        (self.deadline).observe_progress(round, elapsed * u32::from(!self.is_recovering));
        if is_overloaded {
            self.hold_deadline(round, self.last_tick_at);
        }
        let interval = Interval {
            elapsed,
            is_outage: self.is_recovering,
            is_late: measured > timeouts.max_tick,
            is_overloaded,
        };
        self.bodies
            .advance(round, health, interval, &mut self.alarms);
        self.are_bodies_evaluated = false;
        self.is_service_slow = interval.is_outage || interval.is_late || interval.is_overloaded;
        let is_delivering =
            round.phase == Phase::Open && self.delivery.observe_downloads(round, health, elapsed);
        self.detect_stall(round, health, interval);
        let extension_cause = if is_new_term || has_seen_outage {
            Some(ExtensionCause::NewTerm)
        } else if is_delivering {
            Some(ExtensionCause::SlowDelivery)
        } else {
            // Once the missing headers arrive, the other banks get a whole recovery window.
            let is_held =
                round.clock.get_extension_ms() > 0 && find_missing_headers(round).is_some();
            (is_overloaded || is_held).then_some(ExtensionCause::Overload)
        };
        Tick {
            // Round time stands still during an outage, whose ticks may also commit all at once.
            elapsed_ms: if has_seen_outage { 0 } else { elapsed_ms },
            round_trip_ms: timeouts.round_trip.as_millis() as u32,
            extension_cause,
        }
    }

    fn detect_stall(&mut self, round: &Round, health: &ClusterHealth, interval: Interval) {
        if round.phase == Phase::Open {
            let extension_ms = round.clock.get_extension_ms();
            let is_long = Duration::from_millis(extension_ms) > round.settings.recovery_window * 2;
            let overload = (interval.is_overloaded).then(|| RoundAlarm::DeadlineExtended {
                extension_ms,
                lacks_cpu: health.list_live_nodes().any(|it| it.has_late_threads),
            });
            let delivery = (self.delivery.has_delayed_bank(round))
                .then_some(RoundAlarm::SlowDelivery { extension_ms });
            let alarm = overload.or(delivery).or(find_missing_headers(round));
            if let Some(alarm) = alarm.filter(|_| is_long && !self.has_reported_extension) {
                self.has_reported_extension = true;
                self.alarms.push(alarm);
            }
            if !interval.is_outage {
                self.service_stall_time = Duration::ZERO;
                return;
            }
        }
        let received_bytes = self.waits.iter().map(|wait| match wait {
            RoundWait::Upload { received_bytes, .. } => *received_bytes,
            _ => 0,
        });
        let progress = Some((
            round.phase,
            round.ledger.get_pending_count(),
            received_bytes.fold(0, u64::wrapping_add),
        ));
        if progress != self.progress {
            self.progress = progress;
            (self.stall_time, self.service_stall_time) = (Duration::ZERO, Duration::ZERO);
        }
        let wait = match self.waits.iter().find(|wait| !wait.is_on_bank()) {
            _ if interval.is_outage || self.waits.is_empty() => &RoundWait::Leader,
            Some(wait) => wait,
            None => return,
        };
        let time = match wait {
            RoundWait::Leader | RoundWait::Service { .. } => &mut self.service_stall_time,
            _ => &mut self.stall_time,
        };
        *time += interval.elapsed;
        if *time >= compute_stall_timeout(round.announcement.statement.base.model.length) {
            *time = Duration::ZERO;
            self.alarms.push(RoundAlarm::Stalled { wait: wait.clone() });
        }
    }

    fn list_waits(&self, round: &Round, health: &ClusterHealth) -> Vec<RoundWait> {
        if self.has_seen_outage {
            return vec![RoundWait::Leader];
        }
        if round.phase != Phase::Closed {
            let coordinators = list_coordinators(round).filter(|&node| health.is_up(node));
            return vec![RoundWait::Certificate {
                coordinators: coordinators.collect(),
            }];
        }
        let mut waits = self.bodies.list_waits(round, health);
        waits.sort_by_key(|wait| match wait {
            RoundWait::LostBody { .. } => 0,
            RoundWait::Upload { is_trickling, .. } => 2 - u8::from(*is_trickling),
            _ => 3,
        });
        // The window also pauses briefly for a silent node that takes no bodies, but no upload waits for that.
        let delays_uploads = |node: &NodeHealth| {
            (node.is_upload_target || !node.uploads.is_empty()) && health.may_delay_uploads(node)
        };
        let is_service_failing = self.is_service_slow
            || !health.can_store_bodies
            || health.is_ingest_overloaded()
            || health.nodes.iter().any(delays_uploads)
            || self.bodies.has_shared_outage();
        let is_on_bank = |wait: &RoundWait| !matches!(wait, RoundWait::LostBody { .. });
        if let Some(index) = waits
            .iter()
            .position(is_on_bank)
            .filter(|_| is_service_failing)
        {
            let nodes = health.list_impaired_nodes().collect();
            waits.retain(|wait| !matches!(wait, RoundWait::SilentBank { .. }));
            waits.insert(index, RoundWait::Service { nodes });
        }
        let list_holders = |attempt: &Attempt| -> Vec<_> {
            attempt.holders.iter().map(|holder| holder.node).collect()
        };
        let stored = round
            .list_needed_bodies()
            .filter(|attempt| !self.bodies.contains(attempt.id));
        let (pending, verified): (Vec<_>, Vec<_>) = stored
            .partition(|it| it.status == AttemptStatus::Pending && !self.verified.contains(&it.id));
        let verdicts = pending.into_iter().map(|attempt| RoundWait::Verdict {
            bank: attempt.id.bank,
            holders: list_holders(attempt),
        });
        waits.extend(verdicts.take(MAX_LISTED_WAITS));
        if waits.is_empty() {
            let holders: BTreeSet<_> = verified.into_iter().flat_map(list_holders).collect();
            waits.push(RoundWait::Sum {
                holders: holders.into_iter().collect(),
            });
        }
        waits.truncate(MAX_LISTED_WAITS);
        waits
    }
}

/// Returns whether `event` and the heartbeats show a majority at work. Banks can fake none of the contrary signs.
fn has_working_majority(round: &Round, health: &ClusterHealth, event: &DriverEvent) -> bool {
    let is_working = |&node: &Principal| match event {
        DriverEvent::Resumed => health.is_up(node),
        DriverEvent::CommitFailed => false,
        DriverEvent::Flushed(replies) => {
            health.is_up(node) && !replies.contains(&(node, FlushReply::Unreachable))
        }
    };
    list_coordinators(round).filter(is_working).count() >= round.committee.get_majority()
}

fn commit_tick(tick: Tick, is_deadline: bool) -> DriverAction {
    let deadline = is_deadline.then_some(RoundCommand::Deadline);
    DriverAction::Commit(
        [RoundCommand::Tick(tick)]
            .into_iter()
            .chain(deadline)
            .collect(),
    )
}
