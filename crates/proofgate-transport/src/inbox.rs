//! The bytes of a bank's upload that its handler has not read.
//!
//! HTTP/2's window is no bound on memory: it has 16 MiB, and a queued frame of any length retains the whole
//! buffer into which it was read. So every frame that the handler does not take at once is copied here, and an
//! excess ends the call.

use std::{
    collections::VecDeque,
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker, ready},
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

pub(crate) struct Inbox(Mutex<State>);

struct State {
    /// The stream, or how it has ended.
    stream: Result<RecvStream, Result<(), Status>>,
    segments: VecDeque<Vec<u8>>,
    byte_count: usize,
    reader: Option<Waker>,
}

/// Fills an [`Inbox`]. Dropping it interrupts the reader.
pub(crate) struct InboxWriter {
    pub inbox: Arc<Inbox>,
    pub prefetch_bytes: usize,
    pub limit: UnreadLimit,
}

impl State {
    fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Bytes>, Status>> {
        let frame = match &mut self.stream {
            Ok(stream) => ready!(pin!(receive_frame(stream)).poll(context)),
            Err(end) => end.clone().map(|()| None),
        };
        if !matches!(frame, Ok(Some(_))) {
            self.stream = Err(frame.clone().map(drop));
        }
        Poll::Ready(frame)
    }

    fn wake_reader(&mut self) {
        self.reader.take().into_iter().for_each(Waker::wake);
    }
}

impl Inbox {
    pub fn new(stream: RecvStream) -> Arc<Self> {
        Arc::new(Self(Mutex::new(State {
            stream: Ok(stream),
            segments: VecDeque::new(),
            byte_count: 0,
            reader: None,
        })))
    }

    /// Returns the next bytes, or `None` at the end of the stream. Cancellation safe.
    pub async fn take_segment(&self) -> Result<Option<Bytes>, Status> {
        poll_fn(|context| {
            let mut state = self.0.lock();
            if let Some(segment) = state.segments.pop_front() {
                state.byte_count -= segment.len();
                return Poll::Ready(Ok(Some(segment.into())));
            }
            let frame = state.poll_frame(context);
            state.reader = frame.is_pending().then(|| context.waker().clone());
            frame
        })
        .await
    }
}

impl InboxWriter {
    /// Copies each frame that the handler leaves in the stream, and returns only if those exceed the limit.
    /// Cancellation safe.
    pub async fn copy_frames(&self) -> Status {
        let copy_frame = |context: &mut Context<'_>| {
            let mut state = self.inbox.0.lock();
            if state.stream.is_err() {
                return Poll::Pending;
            }
            let frame = ready!(state.poll_frame(context));
            state.wake_reader();
            if let Ok(Some(frame)) = frame {
                state.byte_count += frame.len();
                match state.segments.back_mut() {
                    Some(last) if last.len() < MIN_SEGMENT_BYTES => last.extend_from_slice(&frame),
                    _ => state.segments.push_back(frame.to_vec()),
                }
            }
            Poll::Ready(state.byte_count)
        };
        loop {
            let byte_count = poll_fn(copy_frame).await;
            let max_bytes = (self.prefetch_bytes).saturating_add(self.limit.0.load(Relaxed));
            if byte_count > max_bytes {
                return Status::resource_exhausted(format!(
                    "the upload has sent more than the {max_bytes} bytes that the server has asked for"
                ));
            }
            tokio::task::coop::consume_budget().await;
        }
    }
}

impl Drop for InboxWriter {
    fn drop(&mut self) {
        let mut state = self.inbox.0.lock();
        if state.stream.is_ok() {
            state.stream = Err(Err(Status::unavailable("the call ended before its upload")));
            state.wake_reader();
        }
    }
}
