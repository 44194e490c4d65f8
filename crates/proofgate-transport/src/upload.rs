//! Uploads: a request followed by raw chunks.
//!
//! The server sends its response headers when the handler first reads an incomplete upload. Until then the
//! client sends at most `Profile::prefetch_bytes`, so the data of a waiting upload stays at the sender.
//!
//! A handler may send interim responses before its result, which makes the call a bidirectional stream.

use std::{marker::PhantomData, pin::pin};

use bytes::{Buf, Bytes};
use futures::{Stream, StreamExt, stream};
use h2::SendStream;
use proofgate_core::protobuf::Message as _;
use tokio::sync::{oneshot, watch};
use tonic::Status;

use crate::{
    Rpc, UnreadLimit,
    wire::{Message, MessageLimit, MessageReader, frame_payload, wait_for_capacity},
};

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

pub(crate) fn get_chunk_limit(path: &'static str) -> MessageLimit {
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
    interim_sender: watch::Sender<Bytes>,
    unread_limit: UnreadLimit,
}

/// Sends responses ahead of the result of a handler. The caller must use [`Client::exchange`](crate::Client::exchange).
pub struct InterimSender<R>(watch::Sender<Bytes>, PhantomData<fn(R)>);

impl<R: Rpc> InterimSender<R> {
    /// Queues `response`. It replaces a queued response that has not been sent yet.
    pub fn send_response(&self, response: &R::Response) {
        self.0
            .send_replace(R::ResponseMessage::encode_value(response).into());
    }
}

/// The router's end of a [`ChunkReader`].
pub(crate) struct PendingUpload {
    /// Fires when the handler first reads.
    pub start_receiver: oneshot::Receiver<()>,
    pub reader_sender: oneshot::Sender<MessageReader>,
    /// The payload of the latest interim response.
    pub interim_receiver: watch::Receiver<Bytes>,
    pub unread_limit: UnreadLimit,
}

impl ChunkReader {
    pub(crate) fn new(path: &'static str) -> (Self, PendingUpload) {
        let (start_sender, start_receiver) = oneshot::channel();
        let (reader_sender, reader_receiver) = oneshot::channel();
        let (interim_sender, interim_receiver) = watch::channel(Bytes::new());
        let chunk_reader = Self {
            interim_sender,
            limit: get_chunk_limit(path),
            start_sender: Some(start_sender),
            reader_receiver,
            reader: None,
            unread_limit: UnreadLimit::default(),
        };
        let pending_upload = PendingUpload {
            start_receiver,
            reader_sender,
            interim_receiver,
            unread_limit: chunk_reader.get_unread_limit(),
        };
        (chunk_reader, pending_upload)
    }

    /// Returns the sender of the interim responses of this call, whose procedure is `R`.
    pub fn get_interim_sender<R: Rpc>(&self) -> InterimSender<R> {
        assert_eq!(self.limit.path, R::PATH);
        InterimSender(self.interim_sender.clone(), PhantomData)
    }

    /// Returns the limit on the bytes that a bank may send while the handler does not read.
    pub fn get_unread_limit(&self) -> UnreadLimit {
        self.unread_limit.clone()
    }

    /// Returns the next chunk, or `None` after the last one. Cancellation safe.
    ///
    /// An upload that the client cancels or that loses its connection is an error, never `None`.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, Status> {
        let limit = self.limit;
        let chunk = self.open_reader().await?.read_payload(limit).await;
        chunk.inspect_err(|status| self.reader = Some(Err(status.clone())))
    }

    /// Does the same as [`Self::read_chunk`], but returns the bytes that have arrived, without a copy,
    /// instead of waiting for a whole chunk.
    pub async fn read_piece(&mut self) -> Result<Option<Bytes>, Status> {
        let limit = self.limit;
        let piece = self.open_reader().await?.read_piece(limit).await;
        piece.inspect_err(|status| self.reader = Some(Err(status.clone())))
    }

    async fn open_reader(&mut self) -> Result<&mut MessageReader, Status> {
        if let Some(start_sender) = self.start_sender.take() {
            let _ = start_sender.send(());
        }
        if self.reader.is_none() {
            let ended = |_| Status::cancelled("the call ended before its upload was read");
            self.reader = Some((&mut self.reader_receiver).await.map_err(ended));
        }
        let reader = self.reader.as_mut().expect("the reader was just set");
        reader.as_mut().map_err(|status| status.clone())
    }
}
