//! The bytes of a bank's upload that its handler has not read.
//!
//! HTTP/2's window is no bound on memory: it has 16 MiB, and a queued frame of any length retains the whole
//! buffer into which it was read. So every frame is copied here when it arrives, and an excess ends the call.

use std::{
    collections::VecDeque,
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Poll, Waker},
};

use bytes::Bytes;
use h2::RecvStream;
use parking_lot::Mutex;
use tonic::Status;

use crate::wire::receive_frame;

/// Frames share a segment until it has this length.
const MIN_SEGMENT_BYTES: usize = 4 * 1024;

/// The bytes by which a bank's upload may be ahead of its handler, beyond those that it may send at once.
/// It starts at zero, so a handler that asks for bytes and then waits for something else must raise it.
#[derive(Clone, Default)]
pub struct UnreadLimit(Arc<AtomicUsize>);

impl UnreadLimit {
    /// Sets the limit to `byte_count`.
    pub fn set_limit(&self, byte_count: usize) {
        self.0.store(byte_count, Relaxed);
    }
}

#[derive(Default)]
pub(crate) struct Inbox(Mutex<State>);

#[derive(Default)]
struct State {
    segments: VecDeque<Vec<u8>>,
    byte_count: usize,
    /// How the stream has ended.
    end: Option<Result<(), Status>>,
    reader: Option<Waker>,
}

/// Fills an [`Inbox`]. Dropping it interrupts the reader.
pub(crate) struct InboxWriter {
    pub stream: RecvStream,
    pub inbox: Arc<Inbox>,
    pub prefetch_bytes: usize,
    pub limit: UnreadLimit,
}

impl Inbox {
    /// Returns the next bytes, or `None` at the end of the stream. Cancellation safe.
    pub async fn take_segment(&self) -> Result<Option<Bytes>, Status> {
        poll_fn(|context| {
            let mut state = self.0.lock();
            if let Some(segment) = state.segments.pop_front() {
                state.byte_count -= segment.len();
                return Poll::Ready(Ok(Some(segment.into())));
            }
            state.reader = Some(context.waker().clone());
            (state.end.clone()).map_or(Poll::Pending, |end| Poll::Ready(end.map(|()| None)))
        })
        .await
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.0.lock();
        if let Some(reader) = state.reader.take() {
            reader.wake();
        }
        update(&mut state)
    }
}

impl InboxWriter {
    /// Copies the next frame, and never returns once the stream has ended. Cancellation safe.
    pub async fn copy_frame(&mut self) -> Result<(), Status> {
        if self.inbox.0.lock().end.is_some() {
            return std::future::pending().await;
        }
        tokio::task::coop::consume_budget().await;
        let frame = receive_frame(&mut self.stream).await;
        let max_bytes = (self.prefetch_bytes).saturating_add(self.limit.0.load(Relaxed));
        self.inbox.update_state(|state| {
            let Ok(Some(frame)) = frame else {
                state.end = Some(frame.map(drop));
                return Ok(());
            };
            state.byte_count += frame.len();
            match state.segments.back_mut() {
                Some(last) if last.len() < MIN_SEGMENT_BYTES => last.extend_from_slice(&frame),
                _ => state.segments.push_back(frame.to_vec()),
            }
            if state.byte_count > max_bytes {
                return Err(Status::resource_exhausted(format!(
                    "the upload has sent more than the {max_bytes} bytes that the server has asked for"
                )));
            }
            Ok(())
        })
    }
}

impl Drop for InboxWriter {
    fn drop(&mut self) {
        let interrupted = || Err(Status::unavailable("the call ended before its upload"));
        (self.inbox).update_state(|state| _ = state.end.get_or_insert_with(interrupted));
    }
}
