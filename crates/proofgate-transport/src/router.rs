//! Dispatch of requests to typed handlers.

use std::{
    collections::HashMap,
    panic::AssertUnwindSafe,
    pin::pin,
    sync::{Arc, OnceLock},
};

use futures::{
    FutureExt, TryFutureExt,
    future::{BoxFuture, OptionFuture},
};
use parking_lot::RwLock;
use proofgate_core::{Digest, Role, TaskId};
use tokio::sync::Semaphore;
use tonic::Status;

use crate::{
    ChunkReader, DownloadChunks, Peer, Relays, Rpc,
    inbox::InboxWriter,
    limits::MemoryCharge,
    profile::get_profile,
    responder::{Caller, DOWNLOAD_BATCH_BYTES, Responder},
    wire::{self, Message, MessageLimit, MessageReader},
};

type Handler = dyn Fn(Caller, MessageReader, Responder) -> BoxFuture<'static, ()> + Send + Sync;

type Guard =
    Box<dyn Fn(Peer, &'static str) -> BoxFuture<'static, Result<(), Status>> + Send + Sync>;

type HandshakeTask = dyn Fn(Arc<Semaphore>) -> BoxFuture<'static, ()> + Send + Sync;

type Observer = Box<dyn Fn(&Peer, &Status) + Send + Sync>;

/// What all routes share.
#[derive(Default)]
struct Hooks {
    guard: OnceLock<Guard>,
    decode_error_observer: OnceLock<Observer>,
}

/// The direction in which a procedure has chunks.
#[derive(Clone, Copy, PartialEq, Eq)]
enum CallKind {
    Unary,
    Upload,
    Download,
}

pub(crate) struct Route {
    pub path: &'static str,
    pub roles: &'static [Role],
    pub handler: Box<Handler>,
}

/// The procedures of a server.
///
/// The future of a handler is dropped when its caller cancels, times out or disconnects. Work
/// that must complete belongs in a spawned task, which holds the [`RequestPermit`](crate::RequestPermit).
#[derive(Default)]
pub struct Router {
    routes: HashMap<&'static str, Arc<Route>>,
    tasks: TaskRouters,
    pub(crate) cluster_id: Option<http::HeaderValue>,
    /// Why the procedures without a route are unavailable, if that is temporary.
    pub(crate) suspension: Option<&'static str>,
    pub(crate) long_polls: &'static [&'static str],
    hooks: Arc<Hooks>,
    pub(crate) relays: Option<Relays>,
    pub(crate) bank_tasks: Vec<Box<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>>,
    pub(crate) handshake_tasks: Vec<Box<HandshakeTask>>,
}

/// The procedures that each task has for itself, with its own guard. Clones share them.
#[derive(Clone, Default)]
pub struct TaskRouters(Arc<RwLock<HashMap<Option<TaskId>, Router>>>);

impl TaskRouters {
    /// Serves the requests that name `task` with the routes of `router`. `None` is the default task.
    pub fn insert(&self, task: Option<TaskId>, router: Router) {
        self.0.write().insert(task, router);
    }
}

impl Router {
    /// Passes each request without a route here to the router of the task that it names.
    pub fn route_tasks(mut self, tasks: &TaskRouters) -> Self {
        self.tasks = tasks.clone();
        self
    }

    pub(crate) fn has_task(&self, task: TaskId) -> bool {
        self.tasks.0.read().contains_key(&Some(task))
    }

    /// Returns the route of `path`, or `None` if no task has it.
    pub(crate) fn find_route(
        &self,
        path: &str,
        task: Option<TaskId>,
    ) -> Result<Option<Arc<Route>>, Status> {
        if let Some(route) = self.routes.get(path) {
            return Ok(Some(route.clone()));
        }
        match (self.tasks.0.read().get(&task), task) {
            (Some(router), _) => Ok(router.routes.get(path).cloned()),
            (None, Some(task)) => Err(Status::unavailable(format!(
                "this node has no task {task:.8} yet"
            ))),
            (None, None) => Ok(None),
        }
    }

    /// Creates a router without procedures.
    pub fn new() -> Self {
        Self::default()
    }

    /// Refuses the requests that name another cluster than `cluster_id`.
    pub fn require_cluster(mut self, cluster_id: Digest) -> Self {
        self.cluster_id = Some(wire::encode_cluster_id(cluster_id));
        self
    }

    /// Makes every procedure without a route answer "retry", with `cause`.
    pub fn suspend_other_routes(mut self, cause: &'static str) -> Self {
        self.suspension = Some(cause);
        self
    }

    /// Lets a server that lacks files close the connections that only wait in calls to `paths`, before any other busy one.
    /// Those calls then fail with `Aborted`, and should be repeated after a pause.
    pub fn mark_long_polls(mut self, paths: &'static [&'static str]) -> Self {
        self.long_polls = paths;
        self
    }

    /// Serves the tunnels that authorized nodes request. An ingest node serves only those to itself.
    pub fn relay_connections(mut self, relays: &Relays) -> Self {
        self.relays = Some(relays.clone());
        self
    }

    /// Calls `observer` for each complete request that cannot be decoded, with the status that its caller gets.
    pub fn observe_decode_errors(
        self,
        observer: impl Fn(&Peer, &Status) + Send + Sync + 'static,
    ) -> Self {
        let is_first = self
            .hooks
            .decode_error_observer
            .set(Box::new(observer))
            .is_ok();
        assert!(is_first, "the router has two observers");
        self
    }

    /// Runs `guard` with the caller and the path before each request is decoded. Unlike an
    /// [`Authorizer`](crate::Authorizer) it may wait, for example for a more recent list of members.
    pub fn set_guard<Fut: Future<Output = Result<(), Status>> + Send + 'static>(
        self,
        guard: impl Fn(Peer, &'static str) -> Fut + Send + Sync + 'static,
    ) -> Self {
        let guard = Box::new(move |peer, path| guard(peer, path).boxed());
        assert!(
            self.hooks.guard.set(guard).is_ok(),
            "the router has two guards"
        );
        self
    }

    /// Runs a task of `create_task` on each thread that serves banks, where it shares their scheduling delay.
    pub fn add_bank_task<Fut: Future + Send + 'static>(
        mut self,
        create_task: impl Fn() -> Fut + Send + Sync + 'static,
    ) -> Self {
        (self.bank_tasks).push(Box::new(move || create_task().map(drop).boxed()));
        self
    }

    /// Runs the task of `create_task` on the threads of banks' TLS handshakes. It gets the turns for which those wait.
    pub fn add_handshake_task<Fut: Future + Send + 'static>(
        mut self,
        create_task: impl Fn(Arc<Semaphore>) -> Fut + Send + Sync + 'static,
    ) -> Self {
        (self.handshake_tasks).push(Box::new(move |turns| create_task(turns).map(drop).boxed()));
        self
    }

    /// Adds the `handler` of a procedure that [`Client::call`](crate::Client::call) invokes.
    pub fn route<R: Rpc, S: Send + Sync + 'static, F, Fut>(self, state: &Arc<S>, handler: F) -> Self
    where
        F: Fn(Arc<S>, Peer, R) -> Fut + Send + Sync + 'static,
        Fut: Future<Output = Result<R::Response, Status>> + Send + 'static,
    {
        self.add_route(CallKind::Unary, state, move |state, peer, request, _| {
            handler(state, peer, request).map_ok(|response| (response, std::iter::empty()))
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
        self.add_route(
            CallKind::Upload,
            state,
            move |state, peer, request, chunks| {
                handler(state, peer, request, chunks)
                    .map_ok(|response| (response, std::iter::empty()))
            },
        )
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
        C: Into<DownloadChunks>,
    {
        self.add_route(CallKind::Download, state, move |state, peer, request, _| {
            handler(state, peer, request)
        })
    }

    fn add_route<R: Rpc, S: Send + Sync + 'static, F, Fut, C>(
        mut self,
        kind: CallKind,
        state: &Arc<S>,
        handler: F,
    ) -> Self
    where
        F: Fn(Arc<S>, Peer, R, ChunkReader) -> Fut + Send + Sync + 'static,
        Fut: Future<Output = Result<(R::Response, C), Status>> + Send + 'static,
        C: Into<DownloadChunks>,
    {
        let (state, handler) = (state.clone(), Arc::new(handler));
        let hooks = self.hooks.clone();
        let route = Route {
            path: R::PATH,
            roles: R::ROLES,
            handler: Box::new(move |caller, reader, mut responder| {
                let (state, handler, hooks) = (state.clone(), handler.clone(), hooks.clone());
                Box::pin(async move {
                    let handler = |request, chunks| {
                        handler(state, caller.peer, request, chunks)
                            .map_ok(|(response, chunks)| (response, chunks.into()))
                    };
                    let call =
                        run_handler(handler, (kind, &hooks), &caller, reader, &mut responder);
                    let result = tokio::select! {
                        biased;
                        result = AssertUnwindSafe(call).catch_unwind() => result,
                        status = caller.wait_for_eviction() => Ok(Err(status)),
                    };
                    let result =
                        result.unwrap_or_else(|_| Err(Status::internal("the handler panicked")));
                    let buffer_bytes =
                        2 * DOWNLOAD_BATCH_BYTES * usize::from(kind == CallKind::Download);
                    match caller.charge_memory(buffer_bytes) {
                        Ok(_charge) => responder.send_result(&caller, result).await,
                        Err(status) => responder.send_error(status),
                    }
                })
            }),
        };
        let is_new = self.routes.insert(R::PATH, route.into()).is_none();
        assert!(is_new, "{} has two handlers", R::PATH);
        self
    }
}

/// Checks the caller, and returns its request.
async fn read_request<R: Rpc>(
    hooks: &Hooks,
    caller: &Caller,
    reader: &mut MessageReader,
) -> Result<(R, Option<MemoryCharge>), Status> {
    let (peer, limit) = (caller.peer, MessageLimit::for_request::<R>());
    if let Some(guard) = hooks.guard.get() {
        // No frame of a bank stays in the queue of HTTP/2.
        let max_bytes = 2 * limit.max_bytes + get_profile(peer.principal.role).prefetch_bytes;
        tokio::select! {
            biased;
            result = guard(peer, R::PATH) => result?,
            Err(status) = reader.prefetch(max_bytes), if caller.bank.is_some() => return Err(status),
        }
    }
    let charge = caller.charge_memory(reader.read_length(limit).await?.unwrap_or(0))?;
    let payload = reader.read_payload(limit).await?;
    let observer = (hooks.decode_error_observer.get()).filter(|_| payload.is_some());
    let request = wire::decode_request(payload).inspect_err(|status| {
        observer
            .into_iter()
            .for_each(|observe| observe(&peer, status))
    })?;
    Ok((request, charge))
}

async fn run_handler<
    R: Rpc,
    Fut: Future<Output = Result<(R::Response, DownloadChunks), Status>>,
>(
    handler: impl FnOnce(R, ChunkReader) -> Fut,
    (kind, hooks): (CallKind, &Hooks),
    caller: &Caller,
    mut reader: MessageReader,
    responder: &mut Responder,
) -> Result<(Message, DownloadChunks), Status> {
    let (request, _request_charge) = read_request(hooks, caller, &mut reader).await?;
    let prefetch_bytes = match kind {
        CallKind::Upload => get_profile(caller.peer.principal.role).prefetch_bytes,
        CallKind::Unary | CallKind::Download => 0,
    };
    let _prefetch_charge = caller.charge_memory(prefetch_bytes)?;
    let (chunks, mut upload) = ChunkReader::new(R::PATH);
    let mut response = pin!(handler(request, chunks));
    let encode = |(response, chunks)| Ok((wire::encode_response::<R>(&response)?, chunks));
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
    let mut writer = None;
    if caller.bank.is_some() {
        let inbox;
        (reader, inbox) = reader.attach_inbox();
        writer = Some(InboxWriter {
            inbox,
            prefetch_bytes,
            limit: upload.unread_limit,
        });
    }
    let _ = upload.reader_sender.send(reader);
    loop {
        tokio::select! {
            biased;
            response = &mut response => return encode(response?),
            status = responder.wait_for_reset() => return Err(status),
            Ok(()) = upload.interim_receiver.changed() => {
                caller.check_access()?;
                let payload = upload.interim_receiver.borrow_and_update().clone();
                responder.send_interim(wire::frame_payload(payload, MessageLimit::for_response::<R>())?)?;
            }
            Some(status) = OptionFuture::from(writer.as_ref().map(InboxWriter::copy_frames)) => return Err(status),
        }
    }
}
