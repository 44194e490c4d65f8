//! Dispatch of requests to typed handlers.

use std::{
    collections::HashMap,
    future::poll_fn,
    panic::AssertUnwindSafe,
    pin::pin,
    sync::{Arc, OnceLock},
};

use bytes::{Buf, Bytes};
use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use h2::{SendStream, server::SendResponse};
use http::{HeaderMap, HeaderValue, Response, header};
use parking_lot::Mutex;
use proofgate_core::Role;
use tonic::Status;

use crate::{
    ChunkReader, Peer, Rpc,
    pacing::{PACING_QUANTUM_BYTES, Pacer},
    profile::get_profile,
    upload::get_chunk_limit,
    wire::{self, Message, MessageLimit, MessageReader},
};

/// Percent-encoding can triple this, and the result must fit `wire::MAX_HEADER_BYTES`.
const MAX_STATUS_MESSAGE_BYTES: usize = 4096;
/// A larger response counts against the limits of its caller until it is sent.
const MAX_UNTRACKED_RESPONSE_BYTES: usize = 16 * 1024;

/// A download queues this much at a time, so that concurrent downloads are interleaved on a thread.
const DOWNLOAD_BATCH_BYTES: usize = 256 * 1024;

type Handler = dyn Fn(Peer, MessageReader, Responder) -> BoxFuture<'static, ()> + Send + Sync;

type Observer = Box<dyn Fn(&Peer, &Status) + Send + Sync>;

pub(crate) struct Route {
    pub path: &'static str,
    pub roles: &'static [Role],
    pub handler: Box<Handler>,
}

/// The procedures of a server.
///
/// The future of a handler is dropped when its caller cancels, times out or disconnects. Work
/// that must complete belongs in a spawned task.
#[derive(Default)]
pub struct Router {
    pub(crate) routes: HashMap<&'static str, Route>,
    /// Why the procedures without a route are unavailable, if that is temporary.
    pub(crate) suspension: Option<&'static str>,
    decode_error_observer: Arc<OnceLock<Observer>>,
    pub(crate) bank_tasks: Mutex<Vec<BoxFuture<'static, ()>>>,
    pub(crate) handshake_tasks: Mutex<Vec<BoxFuture<'static, ()>>>,
}

impl Router {
    /// Creates a router without procedures.
    pub fn new() -> Self {
        Self::default()
    }

    /// Makes every procedure without a route answer "retry", with `cause`.
    pub fn suspend_other_routes(mut self, cause: &'static str) -> Self {
        self.suspension = Some(cause);
        self
    }

    /// Calls `observer` for each complete request that cannot be decoded, with the status that its caller gets.
    pub fn observe_decode_errors(
        self,
        observer: impl Fn(&Peer, &Status) + Send + Sync + 'static,
    ) -> Self {
        let is_first = self.decode_error_observer.set(Box::new(observer)).is_ok();
        assert!(is_first, "the router has two observers");
        self
    }

    /// Adds a `task` that runs on the threads that serve banks, and so shares their scheduling delay.
    pub fn add_bank_task(mut self, task: impl Future + Send + 'static) -> Self {
        self.bank_tasks.get_mut().push(task.map(drop).boxed());
        self
    }

    /// Adds a `task` that runs on the threads of TLS handshakes.
    pub fn add_handshake_task(mut self, task: impl Future + Send + 'static) -> Self {
        self.handshake_tasks.get_mut().push(task.map(drop).boxed());
        self
    }

    /// Adds the `handler` of a procedure that [`Client::call`](crate::Client::call) invokes.
    pub fn route<R: Rpc, S: Send + Sync + 'static, F, Fut>(self, state: &Arc<S>, handler: F) -> Self
    where
        F: Fn(Arc<S>, Peer, R) -> Fut + Send + Sync + 'static,
        Fut: Future<Output = Result<R::Response, Status>> + Send + 'static,
    {
        self.route_upload(state, move |state, peer, request, _| {
            handler(state, peer, request)
        })
    }

    /// Adds the `handler` of a procedure that [`Client::upload`](crate::Client::upload) invokes.
    pub fn route_upload<R: Rpc, S: Send + Sync + 'static, F, Fut>(
        self,
        state: &Arc<S>,
        handler: F,
    ) -> Self
    where
        F: Fn(Arc<S>, Peer, R, ChunkReader) -> Fut + Send + Sync + 'static,
        Fut: Future<Output = Result<R::Response, Status>> + Send + 'static,
    {
        self.add_route(state, move |state, peer, request, chunks| {
            handler(state, peer, request, chunks).map_ok(|response| (response, std::iter::empty()))
        })
    }

    /// Adds the `handler` of a procedure that [`Client::download`](crate::Client::download) invokes.
    /// It returns the response, and the chunks that follow it.
    pub fn route_download<R: Rpc, S: Send + Sync + 'static, F, Fut, C>(
        self,
        state: &Arc<S>,
        handler: F,
    ) -> Self
    where
        F: Fn(Arc<S>, Peer, R) -> Fut + Send + Sync + 'static,
        Fut: Future<Output = Result<(R::Response, C), Status>> + Send + 'static,
        C: Iterator<Item = Bytes> + Send + 'static,
    {
        self.add_route(state, move |state, peer, request, _| {
            handler(state, peer, request)
        })
    }

    fn add_route<R: Rpc, S: Send + Sync + 'static, F, Fut, C>(
        mut self,
        state: &Arc<S>,
        handler: F,
    ) -> Self
    where
        F: Fn(Arc<S>, Peer, R, ChunkReader) -> Fut + Send + Sync + 'static,
        Fut: Future<Output = Result<(R::Response, C), Status>> + Send + 'static,
        C: Iterator<Item = Bytes> + Send + 'static,
    {
        let (state, handler) = (state.clone(), Arc::new(handler));
        let observer = self.decode_error_observer.clone();
        let route = Route {
            path: R::PATH,
            roles: R::ROLES,
            handler: Box::new(move |peer, reader, mut responder| {
                let (state, handler, observer) = (state.clone(), handler.clone(), observer.clone());
                Box::pin(async move {
                    let handler = |request, chunks| handler(state, peer, request, chunks);
                    let call = run_handler(handler, peer, reader, &mut responder, observer.get());
                    match AssertUnwindSafe(call).catch_unwind().await {
                        Ok(Ok((message, chunks))) => {
                            _ = responder.send_response(R::PATH, message, chunks).await
                        }
                        Ok(Err(status)) => responder.send_error(status),
                        Err(_) => responder.send_error(Status::internal("the handler panicked")),
                    }
                })
            }),
        };
        let is_new = self.routes.insert(R::PATH, route).is_none();
        assert!(is_new, "{} has two handlers", R::PATH);
        self
    }
}

async fn run_handler<R: Rpc, C, Fut: Future<Output = Result<(R::Response, C), Status>>>(
    handler: impl FnOnce(R, ChunkReader) -> Fut,
    peer: Peer,
    mut reader: MessageReader,
    responder: &mut Responder,
    observer: Option<&Observer>,
) -> Result<(Message, C), Status> {
    let limit = MessageLimit::for_request::<R>();
    let payload = reader.read_payload(limit).await?;
    let observer = observer.filter(|_| payload.is_some());
    let request = wire::decode_request(payload).inspect_err(|status| {
        observer
            .into_iter()
            .for_each(|observe| observe(&peer, status))
    })?;
    let (chunks, mut upload) = ChunkReader::new(R::PATH);
    let mut response = pin!(handler(request, chunks));
    let encode = |(response, chunks)| Ok((wire::encode_response::<R>(&response)?, chunks));
    let prefetch_bytes = get_profile(peer.principal.role).prefetch_bytes;
    tokio::select! {
        biased;
        response = &mut response => return encode(response?),
        Ok(()) = upload.start_receiver => {}
        Ok(()) = upload.interim_receiver.changed() => upload.interim_receiver.mark_changed(),
        Err(status) = reader.prefetch(prefetch_bytes) => return Err(status),
        status = responder.wait_for_reset() => return Err(status),
    }
    // The headers ask the client for the rest of its upload, so a complete one saves that packet.
    match reader.prefetch(prefetch_bytes).now_or_never() {
        Some(result) => result?,
        None => _ = responder.open_body().map_err(wire::convert_stream_error)?,
    }
    let _ = upload.reader_sender.send(reader);
    loop {
        tokio::select! {
            biased;
            response = &mut response => return encode(response?),
            status = responder.wait_for_reset() => return Err(status),
            Ok(()) = upload.interim_receiver.changed() => {}
        }
        let payload = upload.interim_receiver.borrow_and_update().clone();
        let message = wire::frame_payload(payload, MessageLimit::for_response::<R>())?;
        let body = responder.open_body().map_err(wire::convert_stream_error)?;
        let _ = body.send_data(message, false);
    }
}

/// The response side of a stream. A send fails only if the caller is gone, so errors are ignored.
pub(crate) struct Responder {
    headers: SendResponse<Message>,
    body: Option<SendStream<Message>>,
    pacer: Option<Arc<Pacer>>,
}

impl Responder {
    pub fn new(headers: SendResponse<Message>, pacer: Option<Arc<Pacer>>) -> Self {
        Self {
            headers,
            body: None,
            pacer,
        }
    }

    fn open_body(&mut self) -> Result<&mut SendStream<Message>, h2::Error> {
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

    async fn wait_for_reset(&mut self) -> Status {
        let _ = poll_fn(|context| match &mut self.body {
            Some(body) => body.poll_reset(context),
            None => self.headers.poll_reset(context),
        })
        .await;
        Status::cancelled("the caller cancelled the call")
    }

    async fn send_response(
        mut self,
        path: &'static str,
        message: Message,
        chunks: impl Iterator<Item = Bytes>,
    ) -> Result<(), h2::Error> {
        let (pacer, mut unpaced_bytes) = (self.pacer.take(), 0);
        let body = self.open_body()?;
        let mut queued_bytes = message.remaining();
        body.send_data(message, false)?;
        for chunk in chunks {
            if queued_bytes >= DOWNLOAD_BATCH_BYTES {
                wire::wait_for_capacity(body).await?;
                queued_bytes = 0;
            }
            if let Some(pacer) = &pacer
                && unpaced_bytes >= PACING_QUANTUM_BYTES
            {
                pacer.pace_bytes(std::mem::take(&mut unpaced_bytes)).await;
            }
            queued_bytes += chunk.len();
            unpaced_bytes += chunk.len();
            let message = wire::frame_payload(chunk, get_chunk_limit(path));
            body.send_data(message.map_err(|_| h2::Reason::INTERNAL_ERROR)?, false)?;
        }
        if queued_bytes > MAX_UNTRACKED_RESPONSE_BYTES {
            wire::wait_for_capacity(body).await?;
        }
        let mut trailers = HeaderMap::new();
        trailers.insert(Status::GRPC_STATUS, HeaderValue::from_static("0"));
        body.send_trailers(trailers)
    }

    pub fn send_error(mut self, status: Status) {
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
