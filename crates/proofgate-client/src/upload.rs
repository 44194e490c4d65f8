//! Uploads a body: to which nodes, and at what pace. The data plane does the sending.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::{
    BankSigned, CoordinatorId, Header, Principal, Role, timeouts::SMALL_BODY_STATUS_TIMEOUT,
};
use proofgate_dataplane::body::{BLOCK_BYTES, BodyReader, UploadPlan, send_body};
use proofgate_proto::upload::{EAGER_BYTES, Upload, UploadStatus};
use proofgate_transport::{Code, Endpoint, Status};
use tokio::{
    sync::watch,
    time::{sleep, sleep_until},
};

use crate::Session;

/// The time that a node gets for its first status, except for a small body at a coordinator.
const FIRST_STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// While no node answers, the coordinators are asked for the current targets this often.
const TARGET_UPDATE_INTERVAL: Duration = Duration::from_millis(500);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_PACED_CHUNK_COUNT: usize = 20;

/// The uploads of one submission.
#[derive(Default)]
pub(crate) struct UploadHistory {
    pub attempt_count: u32,
    /// The log index of the latest successful upload, or 0.
    pub log_index: u64,
    /// The nodes that have the start of the body. The next upload resumes at one of them.
    holders: Vec<Endpoint>,
    /// Becomes true when the last byte has been handed to a connection.
    pub is_sent: watch::Sender<bool>,
}

impl UploadHistory {
    /// Starts an empty history that reports through `is_sent`.
    pub fn from_sender(is_sent: watch::Sender<bool>) -> Self {
        Self {
            is_sent,
            ..Self::default()
        }
    }
}

/// One upload of a bank.
struct BankPlan<'a> {
    session: &'a Session,
    header: &'a Arc<BankSigned<Header>>,
    reader: PacedReader,
    state: Mutex<PlanState<'a>>,
}

struct PlanState<'a> {
    targets: Vec<Endpoint>,
    /// The nodes that have been called since `targets` was set.
    tried: Vec<Principal>,
    /// The time of the latest status from any node, or at which `targets` was set.
    heard_at: Instant,
    holders: &'a mut Vec<Endpoint>,
    mismatch_count: u32,
    /// Whether a node has given an answer that every other node would give too.
    is_rejected: bool,
}

/// A body in memory, whose bytes become available evenly over `duration`.
#[derive(Clone)]
struct PacedReader {
    body: Bytes,
    start: Instant,
    duration: Duration,
    is_sent: watch::Sender<bool>,
}

impl Session {
    /// Uploads `body` to one of `targets`, spread over `duration`, and returns the log index at which it is
    /// stored. Fails once every target has failed, or once two have found that `body` does not match `header`.
    pub async fn upload_body(
        &self,
        header: &Arc<BankSigned<Header>>,
        body: Bytes,
        targets: &[Endpoint],
        duration: Duration,
    ) -> Result<u64, Status> {
        let mut history = UploadHistory::default();
        let list_targets = std::future::pending;
        (self.continue_upload(header, body, targets, duration, &mut history, list_targets)).await
    }

    /// Does the same as [`Self::upload_body`], and resumes the earlier uploads in `history`.
    ///
    /// While no node answers, `list_targets` supplies the current targets, since all of the earlier ones may be
    /// down. The leader cannot see a bank that tries them one by one, and would take it for silent.
    pub(crate) async fn continue_upload<F: Future<Output = Option<Vec<Endpoint>>>>(
        &self,
        header: &Arc<BankSigned<Header>>,
        body: Bytes,
        targets: &[Endpoint],
        duration: Duration,
        history: &mut UploadHistory,
        list_targets: impl Fn() -> F,
    ) -> Result<u64, Status> {
        let plan = BankPlan {
            session: self,
            header,
            reader: PacedReader {
                body,
                start: Instant::now(),
                duration,
                is_sent: history.is_sent.clone(),
            },
            state: Mutex::new(PlanState {
                targets: targets.to_vec(),
                tried: Vec::new(),
                heard_at: Instant::now(),
                holders: &mut history.holders,
                mismatch_count: 0,
                is_rejected: false,
            }),
        };
        loop {
            tokio::select! {
                result = send_body(&self.0.client, &plan, 1) => return Ok(result?[0]),
                () = plan.replace_silent_targets(&list_targets) => {}
            }
        }
    }

    /// Lists the nodes for an upload that starts together with its header, best first. While coordinators take
    /// the bodies, the first is the one that gets the header.
    pub(crate) fn list_upload_targets(&self, first: Option<CoordinatorId>) -> Vec<Endpoint> {
        let mut targets = self.0.upload_targets.lock().clone();
        if (targets.first()).is_some_and(|target| target.principal.role == Role::Coordinator) {
            let (_, coordinator) = self.list_coordinators(first).swap_remove(0);
            targets.retain(|target| *target != coordinator);
            targets.insert(0, coordinator);
        }
        targets
    }

    /// Opens the connection that the next upload will use, in the background. [`Bank::prepare`](crate::Bank::prepare)
    /// does this before it proves.
    pub fn connect_for_upload(&self) {
        if let Some(target) = self.list_upload_targets(None).into_iter().next() {
            let client = self.0.client.clone();
            tokio::spawn(async move { client.connect(&target, CONNECT_TIMEOUT).await });
        }
    }
}

impl BankPlan<'_> {
    /// Returns once no node answers, and `list_targets` has supplied other targets.
    async fn replace_silent_targets<F>(&self, list_targets: impl Fn() -> F)
    where
        F: Future<Output = Option<Vec<Endpoint>>>,
    {
        let get_silence_end = || {
            let state = self.state.lock();
            let timeout = (state.tried.first()).map(|&node| self.get_first_status_timeout(node));
            state.heard_at + timeout.unwrap_or(FIRST_STATUS_TIMEOUT)
        };
        loop {
            let silence_end = get_silence_end();
            sleep_until(silence_end.into()).await;
            if get_silence_end() != silence_end {
                continue;
            }
            if let Some(targets) = list_targets().await
                && get_silence_end() == silence_end
            {
                let state = &mut *self.state.lock();
                let is_stale = (state.targets.iter()).any(|target| !targets.contains(target));
                if is_stale && !targets.is_empty() {
                    // The latest call may still be connecting to a node at which the upload can resume.
                    let mut tried = std::mem::take(&mut state.tried);
                    tried.pop();
                    (state.holders)
                        .retain(|node| targets.contains(node) || !tried.contains(&node.principal));
                    (state.targets, state.heard_at) = (targets, Instant::now());
                    return;
                }
            }
            sleep(TARGET_UPDATE_INTERVAL).await;
        }
    }

    fn create_request(&self) -> Upload {
        Upload {
            header: self.header.clone(),
            length: self.reader.body.len() as u64,
            // A node confirms a mismatch only in bytes that all came from the bank.
            is_restart: self.state.lock().mismatch_count > 0,
        }
    }
}

impl UploadPlan for BankPlan<'_> {
    type Output = u64;

    fn check_result(&self, _: Principal, status: UploadStatus) -> Option<u64> {
        match status {
            UploadStatus::Stored { log_index } => Some(log_index),
            UploadStatus::InProgress { .. } | UploadStatus::Copied { .. } => None,
        }
    }

    fn choose_target(&self, _: &[Principal], tried: &[Principal]) -> Option<Endpoint> {
        let state = &mut *self.state.lock();
        let mut targets = state.holders.iter().chain(&state.targets);
        let target = targets.find(|target| !tried.contains(&target.principal));
        let target = target.filter(|_| !state.is_rejected && state.mismatch_count < 2)?;
        state.tried.push(target.principal);
        Some(target.clone())
    }

    fn start_call(&self) -> (Upload, impl BodyReader) {
        (self.create_request(), self.reader.clone())
    }

    fn get_first_status_timeout(&self, target: Principal) -> Duration {
        match self.reader.body.len() <= EAGER_BYTES && target.role == Role::Coordinator {
            true => SMALL_BODY_STATUS_TIMEOUT,
            false => FIRST_STATUS_TIMEOUT,
        }
    }

    fn observe_call(
        &self,
        target: &Endpoint,
        started_at: tokio::time::Instant,
        status: Result<&UploadStatus, &Status>,
    ) {
        if let Ok(UploadStatus::InProgress { credit, partners }) = status {
            self.state.lock().heard_at = Instant::now();
            if credit.is_some_and(|credit| credit.written_bytes > 0) {
                *self.state.lock().holders =
                    [target].into_iter().chain(partners).cloned().collect();
            }
            return;
        }
        let result = status.cloned().map_err(Status::clone);
        (self.session).observe(target, started_at.into(), &self.create_request(), &result);
        let mut state = self.state.lock();
        match status.map_err(Status::code) {
            Err(Code::InvalidArgument) => state.mismatch_count += 1,
            Err(Code::FailedPrecondition) => state.is_rejected = true,
            Ok(_) => state.holders.clear(),
            Err(_) => {}
        }
    }
}

impl BodyReader for PacedReader {
    async fn read_from(&mut self, offset: usize) -> Option<Bytes> {
        let length = self.body.len();
        let mut end = length.min(offset + BLOCK_BYTES);
        if !self.duration.is_zero() {
            end = end.min(offset + length.div_ceil(MIN_PACED_CHUNK_COUNT));
            let elapsed = self.duration.mul_f64(end as f64 / length as f64);
            sleep_until((self.start + elapsed).into()).await;
        }
        if end == length {
            self.is_sent.send_replace(true);
        }
        Some(self.body.slice(offset..end))
    }
}
