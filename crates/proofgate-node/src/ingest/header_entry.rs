//! Lets the header of a small body share the log entry of its batch, which saves a commit.
//!
//! The header and the body are separate calls to the same coordinator. The header waits briefly for the
//! batch to take it, and is otherwise logged by itself.

use std::collections::HashMap;

use parking_lot::Mutex;
use proofgate_core::{Body, RoundId, SubmissionId, state::Command};
use proofgate_proto::upload::EAGER_BYTES;
use tokio::{sync::oneshot, time::timeout};

use super::Ingest;

/// The command that logs a header. Dropping it ends the wait of [`Ingest::offer_header`].
pub(super) struct WaitingHeader {
    command: Command,
    _completion: oneshot::Sender<()>,
}

impl WaitingHeader {
    pub fn to_command(&self) -> Command {
        self.command.clone()
    }
}

#[derive(Default)]
pub(super) struct WaitingHeaders(Mutex<HashMap<SubmissionId, WaitingHeader>>);

impl WaitingHeaders {
    pub fn take_header(&self, id: SubmissionId) -> Option<WaitingHeader> {
        self.0.lock().remove(&id)
    }
}

/// Withdraws an offer on drop, also if its call is cancelled.
struct Offer<'a>(&'a WaitingHeaders, SubmissionId);

impl Drop for Offer<'_> {
    fn drop(&mut self) {
        self.0.take_header(self.1);
    }
}

impl Ingest {
    /// Offers `command`, which logs the header of `id`, to the batch of its body. Afterwards the caller must
    /// check whether it is in the log.
    pub async fn offer_header(&self, round: RoundId, id: SubmissionId, command: Command) {
        let state = self.leader_connection.get_state();
        let is_small = (state.find_round(round))
            .is_some_and(|it| Body::get_length(&it.context.parameters) <= EAGER_BYTES);
        if !is_small || !self.takes_bodies() {
            return;
        }
        let (sender, mut completion) = oneshot::channel();
        let header = WaitingHeader {
            command,
            _completion: sender,
        };
        self.headers.0.lock().insert(id, header);
        let offer = Offer(&self.headers, id);
        let wait = state.view.get_timeouts().compute_header_wait();
        if timeout(wait, &mut completion).await.is_err() {
            drop(offer);
            _ = completion.await;
        }
    }
}
