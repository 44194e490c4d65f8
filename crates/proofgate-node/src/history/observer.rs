//! Follows the applied state: it times each round, samples its counts and summarizes it at its end.

use std::{convert::Infallible, time::Duration};

use proofgate_core::{
    closing::RoundWait,
    history::{ArrivalSample, DelayCounter, LedgerSummary},
    state::{ClusterState, Phase, Round},
    timeouts::RETRY_DELAY,
};
use tokio::time::{Instant, sleep};

use super::{History, get_unix_ms, store::RecordStore};

/// The first entry after this long is sampled. Ticks provide one.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(150);
const DELAY_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A longer time between two answers of a leader counts as a wait for the leader.
const MAX_ANSWER_INTERVAL: Duration = Duration::from_secs(1);
/// A sample is kept if a count has changed by the number of banks divided by this.
const SAMPLE_RESOLUTION: u32 = 100;

/// The latest round that has reached each stage.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Progress {
    opened: u64,
    closed: u64,
    ended: u64,
}

impl Progress {
    fn from_state(state: &ClusterState) -> Self {
        let find_latest = |has_reached: fn(&Round) -> bool| {
            let round = state.list_rounds().find(|round| has_reached(round));
            round.map_or(0, Round::get_number)
        };
        Self {
            opened: find_latest(|round| round.is_endorsed(&round.announcement)),
            closed: find_latest(|round| {
                round.phase != Phase::Open && round.clock.get_remaining_ms() == 0
            }),
            ended: state.certificates.len() as u64,
        }
    }
}

impl History {
    pub(super) async fn observe_rounds(&self) -> Infallible {
        let (applied, mut closed_at) = (&self.replica.applied, None);
        let mut observe = async |previous| {
            let progress = self.observe_state(&applied.read(), previous, &mut closed_at);
            let next_sample_at = Instant::now() + SAMPLE_INTERVAL;
            let is_due = |state: &ClusterState| {
                Instant::now() >= next_sample_at || Progress::from_state(state) != progress
            };
            (applied.wait_for_ledger(|state| is_due(state).then_some(()))).await;
            progress
        };
        // Until then the log is replayed, and its changes happened at unknown times.
        let catch_up = async {
            while self.replica.catch_up().await.is_err() {
                sleep(RETRY_DELAY).await;
            }
        };
        tokio::select! {
            () = catch_up => {}
            never = async { loop { observe(None).await; } } => never,
        }
        let mut previous = Progress::from_state(&applied.read());
        loop {
            previous = observe(Some(previous)).await;
        }
    }

    /// Records what each closed round waits for, as the leader reports it.
    pub(super) async fn observe_delays(&self) -> Infallible {
        let applied = &self.replica.applied;
        let find_closed = |state: &ClusterState| {
            let round = state.round.as_ref();
            let closed = round.filter(|round| matches!(round.phase, Phase::Closed | Phase::Sealed));
            // A replay can stop in a round that has ended, until a leader commits the rest again.
            let lacks_summary = |&number: &u64| {
                (self.store.lock().get(number)).is_none_or(|it| it.ledger.is_none())
            };
            closed.map(Round::get_number).filter(lacks_summary)
        };
        loop {
            let (number, mut counter) =
                (applied.wait_for(find_closed).await, DelayCounter::default());
            let (mut answered_at, mut is_closed) = (Instant::now(), true);
            while is_closed {
                sleep(DELAY_SAMPLE_INTERVAL).await;
                is_closed = find_closed(&applied.read()) == Some(number);
                // An interval counts once a leader has answered, since the waits may be stale until then.
                let received = self.leader_connection.get_state();
                let received_at = received
                    .received_at
                    .filter(|&instant| instant > answered_at);
                let Some(end) = received_at.or((!is_closed).then(Instant::now)) else {
                    continue;
                };
                let elapsed = end - std::mem::replace(&mut answered_at, end);
                let waits = match elapsed < MAX_ANSWER_INTERVAL {
                    true => {
                        &received
                            .view
                            .get_task(self.node.consortium.get_task_id())
                            .waits[..]
                    }
                    false => &[RoundWait::Leader],
                };
                counter.record_waits(waits, elapsed.as_millis() as u64);
                let delays = counter.list_longest();
                if !delays.is_empty() {
                    self.edit_observation(&mut self.store.lock(), number).delays = delays;
                }
            }
        }
    }

    /// `closed_at` holds the latest round whose deadline was observed, with that instant.
    fn observe_state(
        &self,
        state: &ClusterState,
        previous: Option<Progress>,
        closed_at: &mut Option<(u64, Instant)>,
    ) -> Progress {
        let (progress, mut store) = (Progress::from_state(state), self.store.lock());
        if let Some(previous) = previous.filter(|previous| progress.ended <= previous.ended + 1) {
            self.record_times(&mut store, previous, progress, closed_at);
        }
        let first_round = store.get_first_round(progress.ended);
        for round in (state.list_rounds()).take_while(|round| round.get_number() >= first_round) {
            let number = round.get_number();
            let record = store.get_or_create(number);
            if record.ledger.is_some() || state.is_restored(round) {
                continue;
            }
            let has_ended = number <= progress.ended;
            if previous.is_some() && !(has_ended && record.arrivals.is_empty()) {
                let bank_count = round.get_bank_count();
                let min_change = u32::from(!has_ended) * bank_count.div_ceil(SAMPLE_RESOLUTION);
                record.record_sample(take_sample(round, *closed_at), min_change);
            }
            if has_ended {
                store.edit(number).ledger = Some(LedgerSummary::from_round(round, &state.roster));
            }
        }
        progress
    }

    fn record_times(
        &self,
        store: &mut RecordStore,
        previous: Progress,
        progress: Progress,
        closed_at: &mut Option<(u64, Instant)>,
    ) {
        let unix_ms = Some(get_unix_ms());
        if progress.opened > previous.opened {
            let times = &mut self.edit_observation(store, progress.opened).times;
            times.opened_unix_ms = unix_ms;
        }
        if progress.closed > previous.closed {
            let times = &mut self.edit_observation(store, progress.closed).times;
            times.closed_unix_ms = unix_ms;
            *closed_at = Some((progress.closed, Instant::now()));
        }
        if progress.ended > previous.ended {
            let times = &mut self.edit_observation(store, progress.ended).times;
            times.ended_unix_ms = unix_ms;
            times.closing_ms = measure_closing_ms(progress.ended, *closed_at);
        }
    }
}

fn measure_closing_ms(round: u64, closed_at: Option<(u64, Instant)>) -> Option<u64> {
    let (_, instant) = closed_at.filter(|&(closed_round, _)| closed_round == round)?;
    Some(instant.elapsed().as_millis() as u64)
}

fn take_sample(round: &Round, closed_at: Option<(u64, Instant)>) -> ArrivalSample {
    let closing_ms = measure_closing_ms(round.get_number(), closed_at).unwrap_or(0);
    ArrivalSample {
        elapsed_ms: round.clock.get_elapsed().as_millis() as u64 + closing_ms,
        accepted_count: round.ledger.get_accepted_count(),
        pending_count: round.ledger.get_pending_count(),
        refused_count: round.ledger.get_refusal_counts().values().sum(),
    }
}
