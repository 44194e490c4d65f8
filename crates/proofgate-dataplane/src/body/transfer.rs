//! The progress of one transfer into this node, as its sender and the leader see it.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use proofgate_core::Principal;
use proofgate_proto::upload::{Credit, Upload, UploadStatus};
use proofgate_transport::{ChunkReader, Endpoint, InterimSender, UnreadLimit};
use tokio::time::Instant;

use super::entry::Entry;

/// The prefixes of a sender's chunks may add one byte to this many of the body.
const FRAMING_RATIO: usize = 16;

/// The progress of one [`Upload`] call. Whenever it does not wait for the sender's bytes, it is blocked.
pub struct Transfer {
    statuses: InterimSender<Upload>,
    unread_limit: UnreadLimit,
    state: Mutex<State>,
}

struct State {
    credit: Option<Credit>,
    partners: Vec<Endpoint>,
    received_bytes: u64,
    /// The start of the current wait for the sender.
    reading_since: Option<Instant>,
    /// The time that was spent waiting for the sender since `sampled_at`.
    reading_time: Duration,
    sampled_at: Instant,
    service_delay: Duration,
    is_header_logged: bool,
    /// The partners that grant its copy no credit. The bank may hold the body's lock there, and a partner
    /// that lacks memory reports that itself.
    waiting_partners: BTreeSet<Principal>,
    /// Set once the transfer has the body's lock and its memory.
    entry: Option<Arc<Entry>>,
}

impl State {
    /// Returns whether the bank cannot be the cause if the transfer is blocked.
    fn depends_on_service(&self) -> bool {
        self.is_header_logged
            && self.waiting_partners.is_empty()
            && (self.entry.as_ref()).is_some_and(|entry| !entry.is_disrupted.load(Relaxed))
    }

    fn get_idle_ms(&self) -> u32 {
        (self.reading_since).map_or(0, |since| since.elapsed().as_millis() as u32)
    }

    /// Returns the part of the current wait for the sender that follows the latest sample.
    fn get_unsampled_wait(&self, now: Instant) -> Duration {
        (self.reading_since).map_or(Duration::ZERO, |since| now - since.max(self.sampled_at))
    }
}

/// The progress of a transfer since its previous sample.
pub struct TransferSample {
    /// The bytes of the body that this node has, including those of earlier transfers.
    pub received_bytes: u64,
    /// Whether the transfer has mostly waited for something other than the sender's bytes.
    pub is_blocked: bool,
    /// The total time for which it has been blocked by the service alone, or zero unless it still is.
    pub service_delay: Duration,
    /// For how long it has been waiting for the sender's next byte.
    pub idle_ms: u32,
}

impl Transfer {
    /// Starts to track the call to which `chunks` belongs.
    pub fn new(chunks: &ChunkReader) -> Self {
        Self {
            statuses: chunks.get_interim_sender(),
            unread_limit: chunks.get_unread_limit(),
            state: Mutex::new(State {
                credit: None,
                partners: Vec::new(),
                received_bytes: 0,
                reading_since: None,
                reading_time: Duration::ZERO,
                sampled_at: Instant::now(),
                service_delay: Duration::ZERO,
                is_header_logged: false,
                waiting_partners: BTreeSet::new(),
                entry: None,
            }),
        }
    }

    /// Tells the sender that this node is alive, and what it may send.
    pub fn send_status(&self) {
        let state = self.state.lock();
        self.statuses.send_response(&UploadStatus::InProgress {
            credit: state.credit.map(|credit| Credit {
                received_bytes: state.received_bytes,
                idle_ms: state.get_idle_ms(),
                ..credit
            }),
            partners: state.partners.clone(),
        });
    }

    /// Names the nodes at which the sender can resume if this one fails.
    pub fn set_partners(&self, partners: Vec<Endpoint>) {
        self.state.lock().partners = partners;
    }

    /// Notes that the transfer no longer waits for its header, which only the bank can send.
    pub fn mark_header_logged(&self) {
        self.state.lock().is_header_logged = true;
    }

    /// Notes whether the copy to `partner` waits for its first credit.
    pub fn set_copy_waiting(&self, partner: Principal, is_waiting: bool) {
        let partners = &mut self.state.lock().waiting_partners;
        match is_waiting {
            true => partners.insert(partner),
            false => partners.remove(&partner),
        };
    }

    /// Notes that the bank has made this node repeat work, so that no transfer of the body shows a backlog.
    pub fn mark_disrupted(&self) {
        if let Some(entry) = &self.state.lock().entry {
            entry.is_disrupted.store(true, Relaxed);
        }
    }

    /// Tells the sender that all `length` bytes are stored, so that a later result is no lag of the copy.
    pub fn mark_stored(&self, length: u64) {
        if let Some(credit) = &mut self.state.lock().credit {
            credit.written_bytes = length;
        }
    }

    /// Returns the number of bytes of the body that this node has.
    pub fn count_received_bytes(&self) -> u64 {
        self.state.lock().received_bytes
    }

    /// Returns for how long it has been waiting for the sender's next byte.
    pub fn get_idle_ms(&self) -> u32 {
        self.state.lock().get_idle_ms()
    }

    /// Returns the progress since the previous call.
    pub fn take_sample(&self) -> TransferSample {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let reading_time = state.get_unsampled_wait(now) + std::mem::take(&mut state.reading_time);
        let interval = now - std::mem::replace(&mut state.sampled_at, now);
        let blocked_time = interval.saturating_sub(reading_time);
        let (is_blocked, depends_on_service) =
            (blocked_time > reading_time, state.depends_on_service());
        if depends_on_service {
            state.service_delay += blocked_time;
        }
        TransferSample {
            received_bytes: state.received_bytes,
            is_blocked,
            service_delay: state.service_delay * u32::from(is_blocked && depends_on_service),
            idle_ms: state.get_idle_ms(),
        }
    }

    pub(super) fn set_entry(&self, entry: Arc<Entry>) {
        self.state.lock().entry = Some(entry);
    }

    pub(super) fn set_credit(&self, credit: Credit) {
        let credited_bytes = credit.limit.saturating_sub(credit.written_bytes) as usize;
        (self.unread_limit).set_limit(credited_bytes + credited_bytes / FRAMING_RATIO);
        let mut state = self.state.lock();
        state.received_bytes =
            (state.received_bytes).max(credit.written_bytes.max(credit.start_offset));
        state.credit = Some(credit);
    }

    pub(super) fn begin_read(&self) {
        self.state.lock().reading_since = Some(Instant::now());
    }

    pub(super) fn end_read(&self, byte_count: usize) {
        let state = &mut *self.state.lock();
        state.reading_time += state.get_unsampled_wait(Instant::now());
        state.reading_since = None;
        state.received_bytes += byte_count as u64;
    }
}
