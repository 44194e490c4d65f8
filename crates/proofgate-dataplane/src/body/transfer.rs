//! The progress of one transfer into this node, as its sender and the leader see it.

use std::time::Duration;

use parking_lot::Mutex;
use proofgate_proto::upload::{Credit, Upload, UploadStatus};
use proofgate_transport::{ChunkReader, Endpoint, InterimSender};
use tokio::time::Instant;

/// The progress of one [`Upload`] call. Whenever it does not wait for the sender's bytes, it waits for the service.
pub struct Transfer {
    statuses: InterimSender<Upload>,
    state: Mutex<State>,
}

struct State {
    credit: Option<Credit>,
    partners: Vec<Endpoint>,
    received_bytes: u64,
    /// The start of the current wait for the sender, or the time of the latest sample if that is later.
    reading_since: Option<Instant>,
    /// The time that was spent waiting for the sender since `sampled_at`.
    reading_time: Duration,
    sampled_at: Instant,
    blocked_time: Duration,
}

/// The progress of a transfer since its previous sample.
pub struct TransferSample {
    /// The bytes of the body that this node has, including those of earlier transfers.
    pub received_bytes: u64,
    /// Whether the transfer has mostly waited for the service.
    pub is_blocked: bool,
    /// The total time for which it has waited for the service since it got its first credit.
    pub blocked_time: Duration,
}

impl Transfer {
    /// Starts to track the call that `chunks` belongs to.
    pub fn new(chunks: &ChunkReader) -> Self {
        Self {
            statuses: chunks.get_interim_sender(),
            state: Mutex::new(State {
                credit: None,
                partners: Vec::new(),
                received_bytes: 0,
                reading_since: None,
                reading_time: Duration::ZERO,
                sampled_at: Instant::now(),
                blocked_time: Duration::ZERO,
            }),
        }
    }

    /// Tells the sender that this node is alive, and what it may send.
    pub fn send_status(&self) {
        let state = self.state.lock();
        self.statuses.send_response(&UploadStatus::InProgress {
            credit: state.credit,
            partners: state.partners.clone(),
        });
    }

    /// Names the nodes at which the sender can resume if this one fails.
    pub fn set_partners(&self, partners: Vec<Endpoint>) {
        self.state.lock().partners = partners;
    }

    /// Returns the number of bytes of the body that this node has.
    pub fn count_received_bytes(&self) -> u64 {
        self.state.lock().received_bytes
    }

    /// Returns the progress since the previous call.
    pub fn take_sample(&self) -> TransferSample {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let current_wait = (state.reading_since.as_mut())
            .map_or(Duration::ZERO, |since| now - std::mem::replace(since, now));
        let reading_time = std::mem::take(&mut state.reading_time) + current_wait;
        let interval = now - std::mem::replace(&mut state.sampled_at, now);
        let blocked_time = interval.saturating_sub(reading_time);
        if state.credit.is_some() {
            state.blocked_time += blocked_time;
        }
        TransferSample {
            received_bytes: state.received_bytes,
            is_blocked: blocked_time > reading_time,
            blocked_time: state.blocked_time,
        }
    }

    pub(super) fn set_credit(&self, credit: Credit) {
        let mut state = self.state.lock();
        state.received_bytes = state.received_bytes.max(credit.written_bytes);
        state.credit = Some(credit);
    }

    pub(super) fn begin_read(&self) {
        self.state.lock().reading_since = Some(Instant::now());
    }

    pub(super) fn end_read(&self, byte_count: usize) {
        let state = &mut *self.state.lock();
        let wait = state.reading_since.take().map(|since| since.elapsed());
        state.reading_time += wait.unwrap_or_default();
        state.received_bytes += byte_count as u64;
    }
}
