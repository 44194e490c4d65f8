//! The response side of a call.

use std::{future::poll_fn, sync::Arc};

use bytes::{Buf, Bytes};
use futures::{
    FutureExt, Stream, StreamExt,
    future::{BoxFuture, pending},
    stream::{self, BoxStream},
};
use h2::{SendStream, server::SendResponse};
use http::{HeaderMap, HeaderValue, Response, header};
use tokio::sync::oneshot;
use tonic::Status;

use crate::{
    Authorizer, Peer,
    keepalive::{Activity, DeliveryGuard},
    limits::{BankUsage, MemoryCharge},
    pacing::{PACING_QUANTUM_BYTES, Pacer},
    upload::get_chunk_limit,
    wire::{self, Message},
};

/// Percent-encoding can triple this, and the result must fit `wire::MAX_HEADER_BYTES`.
const MAX_STATUS_MESSAGE_BYTES: usize = 4096;
/// A download queues this much at a time, so that concurrent downloads are interleaved on a thread.
pub(crate) const DOWNLOAD_BATCH_BYTES: usize = 256 * 1024;
/// Further interim responses are dropped while a bank does not read these.
const MAX_UNSENT_INTERIM_COUNT: usize = 16;

/// The chunks that follow the response of a download. An error ends the call.
pub struct DownloadChunks {
    chunks: BoxStream<'static, Result<Bytes, Status>>,
    expiry: BoxFuture<'static, ()>,
    guard: Option<DeliveryGuard>,
}

impl DownloadChunks {
    /// Sends the items of `chunks`.
    pub fn from_stream(chunks: impl Stream<Item = Result<Bytes, Status>> + Send + 'static) -> Self {
        Self {
            chunks: chunks.boxed(),
            expiry: pending().boxed(),
            guard: None,
        }
    }

    /// Resets a bank's call once `expiry` completes. Otherwise a bank that does not read would retain the
    /// whole allocation of which the chunks are slices.
    pub fn with_expiry(mut self, expiry: impl Future<Output = ()> + Send + 'static) -> Self {
        self.expiry = expiry.boxed();
        self
    }

    /// Keeps `guard` until a bank has acknowledged the last chunk: HTTP/2 and the socket buffer over 512 KiB. For
    /// another caller, it is kept until HTTP/2 has released the response and all chunks.
    pub fn with_guard(mut self, guard: impl Send + Sync + 'static) -> Self {
        self.guard = Some(Box::new(guard));
        self
    }

    /// Passes each chunk to `observe` before it is sent.
    pub fn observe_chunks(mut self, mut observe: impl FnMut(&Bytes) + Send + 'static) -> Self {
        let observe = move |chunk: &Result<_, _>| chunk.iter().for_each(&mut observe);
        self.chunks = self.chunks.inspect(observe).boxed();
        self
    }
}

impl<I: Iterator<Item = Bytes> + Send + 'static> From<I> for DownloadChunks {
    fn from(chunks: I) -> Self {
        Self::from_stream(stream::iter(chunks.map(Ok)))
    }
}

/// Who has made a call.
pub(crate) struct Caller {
    pub peer: Peer,
    pub path: &'static str,
    pub authorizer: Authorizer,
    pub bank: Option<Arc<BankUsage>>,
    pub connection: Arc<Activity>,
    pub is_long_poll: bool,
}

impl Caller {
    /// Returns the status of a long poll once its connection is evicted. After a mere disconnection, its caller would at once
    /// connect to two servers, and so evict two other connections.
    pub async fn wait_for_eviction(&self) -> Status {
        match self.is_long_poll {
            true => self.connection.evicted.notified().await,
            false => pending().await,
        }
        Status::aborted("this node has reached its limit on open files")
    }

    /// The caller may have been revoked since the call began.
    pub fn check_access(&self) -> Result<(), Status> {
        (self.authorizer)(&self.peer, self.path)
    }

    pub fn charge_memory(&self, byte_count: usize) -> Result<Option<MemoryCharge>, Status> {
        (self.bank.as_ref().map(|it| it.charge_memory(byte_count))).transpose()
    }
}

/// A payload that HTTP/2 has queued. The channel closes once all payloads of its call are sent or discarded.
struct QueuedPayload {
    payload: Bytes,
    _sender: Arc<oneshot::Sender<()>>,
}

impl AsRef<[u8]> for QueuedPayload {
    fn as_ref(&self) -> &[u8] {
        &self.payload
    }
}

/// The response side of a stream. A send fails only if the caller is gone, so errors are ignored.
pub(crate) struct Responder {
    headers: SendResponse<Message>,
    body: Option<SendStream<Message>>,
    pacer: Option<Arc<Pacer>>,
    /// Follows the queued payloads of a bank or of a call with a guard. That call is in progress until they are sent.
    queue: Option<PayloadQueue>,
}

type PayloadQueue = (Arc<oneshot::Sender<()>>, oneshot::Receiver<()>);

fn create_payload_queue() -> PayloadQueue {
    let (sender, receiver) = oneshot::channel();
    (sender.into(), receiver)
}

impl Responder {
    pub fn new(headers: SendResponse<Message>, pacer: Option<Arc<Pacer>>, is_bank: bool) -> Self {
        Self {
            headers,
            body: None,
            pacer,
            queue: is_bank.then(create_payload_queue),
        }
    }

    pub fn open_body(&mut self) -> Result<&mut SendStream<Message>, h2::Error> {
        let body = match self.body.take() {
            Some(body) => body,
            None => {
                let mut response = Response::new(());
                let headers = response.headers_mut();
                headers.insert(header::CONTENT_TYPE, wire::CONTENT_TYPE);
                self.headers.send_response(response, false)?
            }
        };
        Ok(self.body.insert(body))
    }

    pub async fn wait_for_reset(&mut self) -> Status {
        let _ = poll_fn(|context| match &mut self.body {
            Some(body) => body.poll_reset(context),
            None => self.headers.poll_reset(context),
        })
        .await;
        Status::cancelled("the caller cancelled the call")
    }

    fn queue_message(&mut self, mut message: Message) -> Result<(), Status> {
        if let Some((sender, _)) = &self.queue {
            *message.last_mut() = Bytes::from_owner(QueuedPayload {
                payload: std::mem::take(message.last_mut()),
                _sender: sender.clone(),
            });
        }
        let queued = self.open_body().and_then(|it| it.send_data(message, false));
        queued.map_err(wire::convert_stream_error)
    }

    pub fn send_interim(&mut self, message: Message) -> Result<(), Status> {
        match &self.queue {
            Some((sender, _)) if Arc::strong_count(sender) > MAX_UNSENT_INTERIM_COUNT => Ok(()),
            _ => self.queue_message(message),
        }
    }

    /// Sends the response, or the error, of a handler.
    pub async fn send_result(
        mut self,
        caller: &Caller,
        result: Result<(Message, DownloadChunks), Status>,
    ) {
        let charged = result.and_then(|(message, chunks)| {
            caller.check_access()?;
            Ok((caller.charge_memory(message.remaining())?, message, chunks))
        });
        let (
            _charge,
            message,
            DownloadChunks {
                chunks,
                expiry,
                guard,
            },
        ) = match charged {
            Ok(parts) => parts,
            Err(status) => return self.send_error(status),
        };
        if guard.is_some() {
            self.queue.get_or_insert_with(create_payload_queue);
        }
        let send = async {
            match self.send_messages(caller, message, chunks).await {
                Ok(()) => self.send_success(),
                Err(status) => self.send_error(status),
            }
            if let Some((sender, receiver)) = self.queue.take() {
                drop(sender);
                _ = receiver.await;
                if let Some(guard) = guard.filter(|_| caller.bank.is_some()) {
                    caller.connection.keep_until_delivered(guard);
                }
            }
        };
        let is_expired = tokio::select! {
            biased;
            () = send => false,
            () = expiry, if caller.bank.is_some() => true,
        };
        if is_expired && let Some(body) = &mut self.body {
            body.send_reset(h2::Reason::CANCEL);
        }
    }

    async fn send_messages(
        &mut self,
        caller: &Caller,
        message: Message,
        mut chunks: BoxStream<'static, Result<Bytes, Status>>,
    ) -> Result<(), Status> {
        let (mut queued_bytes, mut unpaced_bytes) = (message.remaining(), 0);
        self.queue_message(message)?;
        while let Some(chunk) = chunks.next().await.transpose()? {
            if queued_bytes >= DOWNLOAD_BATCH_BYTES {
                let body = self.body.as_mut().expect("a message has been queued");
                (wire::wait_for_capacity(body).await).map_err(wire::convert_stream_error)?;
                caller.check_access()?;
                queued_bytes = 0;
            }
            if let Some(pacer) = &self.pacer
                && unpaced_bytes >= PACING_QUANTUM_BYTES
            {
                pacer.pace_bytes(std::mem::take(&mut unpaced_bytes)).await;
            }
            queued_bytes += chunk.len();
            unpaced_bytes += chunk.len();
            self.queue_message(wire::frame_payload(chunk, get_chunk_limit(caller.path))?)?;
        }
        Ok(())
    }

    fn send_success(&mut self) {
        let mut trailers = HeaderMap::new();
        trailers.insert(Status::GRPC_STATUS, HeaderValue::from_static("0"));
        _ = self.open_body().and_then(|it| it.send_trailers(trailers));
    }

    pub fn send_error(&mut self, status: Status) {
        let message = status.message();
        let message = &message[..message.floor_char_boundary(MAX_STATUS_MESSAGE_BYTES)];
        let (details, metadata) = (status.details().to_vec().into(), status.metadata().clone());
        let status = Status::with_details_and_metadata(status.code(), message, details, metadata);
        let response = status.into_http::<()>();
        let _ = match &mut self.body {
            Some(body) => body.send_trailers(response.into_parts().0.headers),
            None => self.headers.send_response(response, true).map(drop),
        };
    }
}
