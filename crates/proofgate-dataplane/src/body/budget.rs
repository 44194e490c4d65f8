//! The working memory of all transfers into one node. The blocks that they have completed are not part of it.
//!
//! A transfer reserves a working set and the smallest window, which bounds the bytes that the sender may have in
//! flight. Spare memory is shared equally as larger windows. No transfer waits for another node while it holds a
//! reservation.
//!
//! Transfers wait in order of arrival, except that a bank falls behind by its *penalty*: the time for which it has
//! kept others waiting in this round, less the time that its bytes take at [`EXCUSED_BYTES_PER_SECOND`].
//!
//! A node cannot tell slow senders from its own congested link. So slow transfers may keep all but the headroom,
//! and complete however slow the link is. In the headroom they give way, so that none can keep a fast sender out.
//! A bank with a high penalty keeps no memory from a waiter whose wait would count as a backlog of the service.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use proofgate_core::{BankId, LatestRounds, RoundId};
use tokio::{sync::oneshot, time::Instant};

use super::{BLOCK_BYTES, Origin};

const MIN_WINDOW_BYTES: usize = BLOCK_BYTES;
/// This fills 1 Gbit/s at a round trip of 250 ms.
const MAX_WINDOW_BYTES: usize = 32 << 20;
/// While transfers wait for memory, a sender is slow if a block takes this long. That is 0.42 Mbit/s.
pub(super) const BLOCK_TIMEOUT: Duration = Duration::from_secs(5);
/// A transfer at this rate adds no penalty. With the default memory, it is one's share of a link of 12 Mbit/s.
const EXCUSED_BYTES_PER_SECOND: u32 = 3_000;
/// The wait of a bank with this penalty is no backlog of the service. One outage of its link costs less.
const MAX_EXCUSED_PENALTY: Duration = BLOCK_TIMEOUT.saturating_mul(2);
/// A transfer of such a bank gets this long for its first bytes.
const PENALIZED_TIMEOUT: Duration = Duration::from_millis(200);
/// The interval at which a transfer that waits for its sender checks whether it must give way.
pub(super) const PREEMPTION_INTERVAL: Duration = Duration::from_millis(100);
/// A shorter wait is no backlog. It exceeds the time in which a penalized transfer gives way.
const MIN_BACKLOG_WAIT: Duration = Duration::from_millis(500);
/// Larger windows and slow transfers leave this fraction of the memory free for new transfers.
const HEADROOM_DIVISOR: usize = 4;

/// A bank, as the sender or through the copies of its body. No node can add to the penalty of its own uploads.
pub(super) type Sender = (BankId, Origin);

pub(super) struct Budget {
    capacity_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    used_bytes: usize,
    /// The part of `used_bytes` that slow transfers keep.
    slow_bytes: usize,
    active_count: usize,
    /// The key is the penalty of an upload, or zero for a copy, and the number of the arrival.
    waiters: BTreeMap<(Duration, u64), Waiter>,
    arrival_count: u64,
    /// The total time in which transfers have waited, and when it was last updated.
    contended_time: (Duration, Option<Instant>),
    /// The latest round of any transfer. The penalties count since the last of them began.
    rounds: LatestRounds<()>,
    senders: HashMap<Sender, SenderUsage>,
}

#[derive(Default)]
struct SenderUsage {
    reservation_count: usize,
    /// The penalty of its ended transfers.
    penalty: Duration,
}

struct Waiter {
    request: MemoryRequest,
    responder: oneshot::Sender<Reservation>,
    arrived_at: Instant,
}

/// What a transfer needs memory for.
#[derive(Clone, Copy)]
pub(super) struct MemoryRequest {
    pub sender: Sender,
    pub round: RoundId,
    /// The end of the commitment and the proof.
    pub proof_end: usize,
    pub body_length: usize,
}

/// The memory of one transfer. It is returned on drop.
pub(super) struct Reservation {
    budget: Arc<Budget>,
    request: MemoryRequest,
    /// The size of the window that the reservation covers.
    window_bytes: usize,
    initial_contended_time: Duration,
    received_bytes: usize,
    /// Whether it counts in `slow_bytes`.
    is_slow: bool,
}

/// Withdraws a waiter on drop.
struct WaitingGuard<'a>(&'a Arc<Budget>, (Duration, u64));

impl MemoryRequest {
    /// The projector is smaller than the proof that it replaces.
    fn get_working_bytes(&self) -> usize {
        self.proof_end + self.body_length.min(BLOCK_BYTES)
    }

    fn count_bytes(&self, window_bytes: usize) -> usize {
        self.get_working_bytes() + self.body_length.min(window_bytes)
    }
}

impl State {
    /// Returns the total time in which transfers have waited. Call it before every change of the waiters.
    fn update_contended_time(&mut self) -> Duration {
        let ((total, updated_at), now) = (&mut self.contended_time, Instant::now());
        if let Some(start) = updated_at.replace(now).filter(|_| !self.waiters.is_empty()) {
            *total += now - start;
        }
        *total
    }

    /// Lists the transfers that wait for memory through no fault of their bank.
    fn list_excused_waiters(&self) -> impl Iterator<Item = &Waiter> {
        let has_memory =
            |sender| (self.senders.get(&sender)).is_some_and(|it| it.reservation_count > 0);
        let first = self.waiters.range(..(MAX_EXCUSED_PENALTY, 0));
        first.map(|(_, waiter)| waiter).filter(move |waiter| {
            let (bank, _) = waiter.request.sender;
            self.senders[&waiter.request.sender].penalty < MAX_EXCUSED_PENALTY
                && !has_memory((bank, Origin::Bank))
                && !has_memory((bank, Origin::Node))
        })
    }
}

impl Budget {
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            capacity_bytes,
            state: Mutex::default(),
        })
    }

    /// Returns whether transfers wait for memory.
    pub fn has_waiters(&self) -> bool {
        !self.state.lock().waiters.is_empty()
    }

    /// Returns whether a transfer waits for memory through no fault of its bank.
    pub fn is_exhausted(&self) -> bool {
        let state = self.state.lock();
        let mut excused = state.list_excused_waiters();
        excused.any(|waiter| waiter.arrived_at.elapsed() >= MIN_BACKLOG_WAIT)
    }

    /// Waits for the memory of `request`.
    pub async fn reserve(self: &Arc<Self>, request: MemoryRequest) -> Reservation {
        let (responder, reservation) = oneshot::channel();
        let key = self.update_state(|state| {
            state.rounds.get_or_create(request.round, || {
                for usage in state.senders.values_mut() {
                    usage.penalty = Duration::ZERO;
                }
            });
            let penalty = state.senders.entry(request.sender).or_default().penalty;
            state.arrival_count += 1;
            // The penalty of a copy is that of following a slow bank, and must not keep the whole body waiting.
            let rank = match request.sender {
                (_, Origin::Bank) => penalty,
                (_, Origin::Node) => Duration::ZERO,
            };
            let key = (rank, state.arrival_count);
            let waiter = Waiter {
                request,
                responder,
                arrived_at: Instant::now(),
            };
            state.waiters.insert(key, waiter);
            key
        });
        let _waiting = WaitingGuard(self, key);
        reservation.await.expect("only its guard drops a waiter")
    }

    /// Runs `update`, and then serves the waiters for which there is memory.
    fn update_state<T>(self: &Arc<Self>, update: impl FnOnce(&mut State) -> T) -> T {
        let (mut guard, mut grants) = (self.state.lock(), Vec::new());
        let state = &mut *guard;
        let initial_contended_time = state.update_contended_time();
        let output = update(state);
        while let Some(first) = state.waiters.first_entry() {
            let needed_bytes = first.get().request.count_bytes(MIN_WINDOW_BYTES);
            // A transfer that needs more than the capacity runs alone.
            if state.active_count > 0 && state.used_bytes + needed_bytes > self.capacity_bytes {
                break;
            }
            let Waiter {
                request, responder, ..
            } = first.remove();
            state.used_bytes += needed_bytes;
            state.active_count += 1;
            state
                .senders
                .entry(request.sender)
                .or_default()
                .reservation_count += 1;
            let reservation = Reservation {
                budget: self.clone(),
                request,
                window_bytes: MIN_WINDOW_BYTES,
                initial_contended_time,
                received_bytes: 0,
                is_slow: false,
            };
            grants.push((responder, reservation));
        }
        // A reservation whose receiver is gone is dropped, which takes the lock.
        drop(guard);
        for (responder, reservation) in grants {
            _ = responder.send(reservation);
        }
        output
    }
}

impl Reservation {
    pub fn add_received_bytes(&mut self, byte_count: usize) {
        self.received_bytes += byte_count;
    }

    /// Returns the penalty of this transfer when transfers have waited for `contended_time` in total.
    fn compute_penalty(&self, contended_time: Duration) -> Duration {
        let allowance = Duration::from_secs(self.received_bytes as u64) / EXCUSED_BYTES_PER_SECOND;
        (contended_time - self.initial_contended_time).saturating_sub(allowance)
    }

    /// Returns whether an excused transfer waits, and this one has raised its bank's penalty above the limit. Otherwise
    /// one further bank could keep the body window paused, by asking again whenever it gets memory.
    pub fn is_preempted(&self) -> bool {
        let mut state = self.budget.state.lock();
        let penalty = self.compute_penalty(state.update_contended_time());
        penalty >= PENALIZED_TIMEOUT
            && state.senders[&self.request.sender].penalty + penalty >= MAX_EXCUSED_PENALTY
            && state.list_excused_waiters().next().is_some()
    }

    /// Notes that the sender is slow, and returns whether it keeps its memory all the same.
    pub fn keep_for_slow_sender(&mut self) -> bool {
        let (capacity_bytes, mut state) = (self.budget.capacity_bytes, self.budget.state.lock());
        let slow_bytes = state.slow_bytes + self.request.count_bytes(self.window_bytes);
        if !self.is_slow && slow_bytes <= capacity_bytes - capacity_bytes / HEADROOM_DIVISOR {
            (self.is_slow, state.slow_bytes) = (true, slow_bytes);
        }
        self.is_slow
    }

    /// Returns the new size of the window. The memory for `credited_bytes`, which the sender may
    /// already send beyond the next block, stays reserved.
    pub fn resize_window(&mut self, credited_bytes: usize) -> usize {
        let (request, capacity_bytes) = (self.request, self.budget.capacity_bytes);
        self.budget.update_state(|state| {
            let share =
                (capacity_bytes / state.active_count).saturating_sub(request.get_working_bytes());
            let free_bytes = (capacity_bytes - capacity_bytes / HEADROOM_DIVISOR)
                .saturating_sub(state.used_bytes);
            let max_bytes = match state.waiters.is_empty() {
                true => self.window_bytes + free_bytes,
                false => 0,
            };
            let window = share
                .min(max_bytes)
                .clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
            let previous_bytes = request.count_bytes(self.window_bytes);
            self.window_bytes = window.max(credited_bytes);
            let reserved_bytes = request.count_bytes(self.window_bytes);
            state.used_bytes = state.used_bytes - previous_bytes + reserved_bytes;
            if self.is_slow {
                state.slow_bytes = state.slow_bytes - previous_bytes + reserved_bytes;
            }
            window
        })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.update_state(|state| {
            let reserved_bytes = self.request.count_bytes(self.window_bytes);
            state.used_bytes -= reserved_bytes;
            state.slow_bytes -= reserved_bytes * usize::from(self.is_slow);
            state.active_count -= 1;
            let usage = state.senders.entry(self.request.sender).or_default();
            usage.reservation_count -= 1;
            usage.penalty += self.compute_penalty(state.contended_time.0);
        });
    }
}

impl Drop for WaitingGuard<'_> {
    fn drop(&mut self) {
        self.0.update_state(|state| state.waiters.remove(&self.1));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const MIN_BYTES: usize = 3 * BLOCK_BYTES;

    fn create_request(bank: u32) -> MemoryRequest {
        MemoryRequest {
            sender: (BankId(bank), Origin::Bank),
            round: proofgate_core::TaskId::default().to_round(1),
            proof_end: BLOCK_BYTES,
            body_length: 1 << 30,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn bank_that_kept_others_waiting_goes_last_and_shows_no_backlog() {
        let budget = Budget::new(MIN_BYTES);
        let reserve = |bank| {
            let mut waiter = budget.reserve(create_request(bank)).boxed();
            assert!((&mut waiter).now_or_never().is_none());
            waiter
        };
        let slow = budget.reserve(create_request(1)).await;
        let own = reserve(1);
        tokio::time::advance(MIN_BACKLOG_WAIT).await;
        assert!(budget.has_waiters() && !budget.is_exhausted());
        drop(own);
        let second = reserve(2);
        tokio::time::advance(MIN_BACKLOG_WAIT).await;
        assert!(budget.is_exhausted());
        tokio::time::advance(MAX_EXCUSED_PENALTY).await;
        drop(slow);
        let (second, mut slow) = (second.await, reserve(1));
        tokio::time::advance(MIN_BACKLOG_WAIT).await;
        assert!(!budget.is_exhausted());
        let third = reserve(3);
        drop(second);
        assert!((&mut slow).now_or_never().is_none());
        drop(third.await);
        slow.await;
    }

    #[tokio::test(start_paused = true)]
    async fn share_of_a_congested_link_is_no_fault_of_the_bank() {
        let budget = Budget::new(MIN_BYTES);
        let mut slow = budget.reserve(create_request(1)).await;
        let mut other = budget.reserve(create_request(2)).boxed();
        assert!((&mut other).now_or_never().is_none());
        tokio::time::advance(4 * BLOCK_TIMEOUT).await;
        assert!(slow.is_preempted());
        slow.add_received_bytes(BLOCK_BYTES / 4);
        assert!(!slow.is_preempted());
        drop(slow);
        let (_other, mut again) = (other.await, budget.reserve(create_request(1)).boxed());
        assert!((&mut again).now_or_never().is_none());
        tokio::time::advance(MIN_BACKLOG_WAIT).await;
        assert!(budget.is_exhausted());
    }

    #[tokio::test(start_paused = true)]
    async fn penalized_bank_gives_way_before_a_wait_counts_as_a_backlog() {
        let budget = Budget::new(MIN_BYTES);
        for timeout in [MAX_EXCUSED_PENALTY, PENALIZED_TIMEOUT] {
            let slow = budget.reserve(create_request(1)).await;
            let mut other = budget.reserve(create_request(2)).boxed();
            assert!((&mut other).now_or_never().is_none());
            tokio::time::advance(timeout - PREEMPTION_INTERVAL).await;
            assert!(!slow.is_preempted());
            tokio::time::advance(PREEMPTION_INTERVAL).await;
            assert!(slow.is_preempted());
            tokio::time::advance(PREEMPTION_INTERVAL).await;
            assert_eq!(budget.is_exhausted(), timeout == MAX_EXCUSED_PENALTY);
        }
    }

    #[tokio::test]
    async fn slow_senders_keep_all_but_the_headroom() {
        let (budget, mut reservations) = (Budget::new(8 * MIN_BYTES), Vec::new());
        for bank in 0..8 {
            reservations.push(budget.reserve(create_request(bank)).await);
        }
        let count_kept = |reservations: &mut [Reservation]| {
            let kept = reservations
                .iter_mut()
                .map(Reservation::keep_for_slow_sender);
            kept.filter(|&is_kept| is_kept).count()
        };
        assert_eq!(count_kept(&mut reservations), 6);
        reservations.remove(0);
        assert_eq!(count_kept(&mut reservations), 6);
    }

    #[tokio::test]
    async fn windows_that_were_granted_stay_within_the_capacity() {
        const CAPACITY_BYTES: usize = 100 * MIN_BYTES;
        let (budget, mut reservations, mut total_bytes) =
            (Budget::new(CAPACITY_BYTES), Vec::new(), 0);
        while let Some(mut reservation) = budget.reserve(create_request(1)).now_or_never() {
            total_bytes += create_request(1).count_bytes(reservation.resize_window(0));
            reservations.push(reservation);
        }
        assert!(reservations.len() > 25 && total_bytes <= CAPACITY_BYTES);
    }
}
