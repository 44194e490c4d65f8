//! Uploads: a request followed by raw chunks.
//!
//! The server sends its response headers when the handler first reads an incomplete upload. Until then the
//! client sends at most `Profile::prefetch_bytes`, so the data of a waiting upload stays at the sender.

use std::pin::pin;

use bytes::{Buf, Bytes};
use futures::{Stream, StreamExt, stream};
use h2::SendStream;
use tokio::sync::oneshot;
use tonic::Status;

use crate::wire::{Message, MessageLimit, MessageReader, frame_payload, wait_for_capacity};

/// The size of the chunks that [`split_into_chunks`] yields.
pub const CHUNK_BYTES: usize = 256 * 1024;
/// The size limit of one chunk. The handler of an upload limits the total size.
pub const MAX_CHUNK_BYTES: usize = 16 * 1024 * 1024;

/// Splits `bytes` into chunks of [`CHUNK_BYTES`] without copying.
pub fn split_into_chunks(mut bytes: Bytes) -> impl Stream<Item = Bytes> + Send + 'static {
    stream::iter(std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| bytes.split_to(bytes.len().min(CHUNK_BYTES)))
    }))
}

fn get_chunk_limit(path: &'static str) -> MessageLimit {
    MessageLimit {
        kind: "chunk",
        path,
        max_bytes: MAX_CHUNK_BYTES,
    }
}

/// Sends `chunks`, of which only `prefetch_bytes` before `read_started` fires.
///
/// A failure of the stream is not an error here: the response reports its cause.
pub(crate) async fn send_chunks(
    mut stream: SendStream<Message>,
    path: &'static str,
    chunks: impl Stream<Item = Bytes>,
    mut prefetch_bytes: usize,
    read_started: oneshot::Receiver<()>,
) -> Result<(), Status> {
    let mut chunks = pin!(chunks);
    let mut read_started = Some(read_started);
    while let Some(chunk) = chunks.next().await {
        let mut message = frame_payload(chunk, get_chunk_limit(path))?;
        if let Some(remainder) = prefetch_bytes.checked_sub(message.remaining()) {
            prefetch_bytes = remainder;
        } else if let Some(read_started) = read_started.take() {
            if let Some(length) = prefetch_bytes.checked_sub(message.first_ref().len()) {
                let prefix = std::mem::take(message.first_mut());
                let _ = stream.send_data(prefix.chain(message.last_mut().split_to(length)), false);
            }
            let _ = read_started.await;
        }
        let is_queued = stream.send_data(message, false).is_ok();
        if !is_queued || wait_for_capacity(&mut stream).await.is_err() {
            return Ok(());
        }
    }
    let _ = stream.send_data(Bytes::new().chain(Bytes::new()), true);
    Ok(())
}

/// The chunks of an upload, with the boundaries that the client gave them.
pub struct ChunkReader {
    limit: MessageLimit,
    start_sender: Option<oneshot::Sender<()>>,
    reader_receiver: oneshot::Receiver<MessageReader>,
    reader: Option<Result<MessageReader, Status>>,
}

/// The router's end of a [`ChunkReader`].
pub(crate) struct PendingUpload {
    /// Fires when the handler first reads.
    pub start_receiver: oneshot::Receiver<()>,
    pub reader_sender: oneshot::Sender<MessageReader>,
}

impl ChunkReader {
    pub(crate) fn new(path: &'static str) -> (Self, PendingUpload) {
        let (start_sender, start_receiver) = oneshot::channel();
        let (reader_sender, reader_receiver) = oneshot::channel();
        let chunk_reader = Self {
            limit: get_chunk_limit(path),
            start_sender: Some(start_sender),
            reader_receiver,
            reader: None,
        };
        let pending_upload = PendingUpload {
            start_receiver,
            reader_sender,
        };
        (chunk_reader, pending_upload)
    }

    /// Returns the next chunk, or `None` after the last one. Cancellation safe.
    ///
    /// An upload that the client cancels or that loses its connection is an error, never `None`.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, Status> {
        if let Some(start_sender) = self.start_sender.take() {
            let _ = start_sender.send(());
        }
        let reader = match &mut self.reader {
            Some(reader) => reader,
            None => {
                let reader = (&mut self.reader_receiver).await;
                let ended = |_| Status::cancelled("the call ended before its upload was read");
                self.reader.insert(reader.map_err(ended))
            }
        };
        let reader = reader.as_mut().map_err(|status| status.clone())?;
        let chunk = reader.read_payload(self.limit).await;
        chunk.inspect_err(|status| self.reader = Some(Err(status.clone())))
    }
}
