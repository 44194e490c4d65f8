//! Uploads a body: the calls that [`UploadTargets`] asks for, and the recovery of their connections.

use std::{
    collections::{HashMap, HashSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use proofgate_core::{
    BankSigned, CoordinatorId, Header, Principal, Role,
    flow::{HeldBytes, NextStep, UploadTargets},
    timeouts::{DIAL_INTERVAL, compute_window_at_rate},
};
use proofgate_dataplane::body::{BLOCK_BYTES, BodyReader, call_upload};
use proofgate_proto::upload::{EAGER_BYTES, Upload, UploadStatus};
use proofgate_transport::{Code, ConnectionHandle, Endpoint, Status, is_connection_failure};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    Session,
    failover::compute_backoff,
    upload_flow::{BodyWindow, CallProgress, RateSampler, compute_idle_timeout},
    upload_record::UploadRecord,
};

const MIN_PACED_CHUNK_COUNT: usize = 20;
/// One node may lie, so an error that every honest node would return ends the upload only from a second one.
const CONFIRMING_NODE_COUNT: u32 = 2;

/// The uploads of one submission.
#[derive(Default)]
pub(crate) struct UploadHistory {
    pub attempt_count: u32,
    /// The log index of the latest successful upload, or 0.
    pub log_index: u64,
    /// Becomes true when the last byte has been handed to a connection, or when the upload stalls.
    pub may_poll: watch::Sender<bool>,
}

impl UploadHistory {
    /// Starts an empty history that reports through `may_poll`.
    pub fn from_sender(may_poll: watch::Sender<bool>) -> Self {
        Self {
            may_poll,
            ..Self::default()
        }
    }
}

/// One upload of a bank.
struct BankUpload<'a> {
    session: &'a Session,
    header: &'a Arc<BankSigned<Header>>,
    body: Bytes,
    /// The bytes become available evenly from `start` over `duration`.
    start: Instant,
    duration: Duration,
    may_poll: watch::Sender<bool>,
    record: &'a Mutex<UploadRecord>,
    state: Mutex<UploadState>,
    /// Wakes the loop that starts and stops calls.
    changed: Notify,
}

struct UploadState {
    targets: UploadTargets,
    /// The address of each node of `targets`.
    endpoints: HashMap<Principal, Endpoint>,
    mismatch_count: u32,
    /// The nodes that have discarded their bytes after a mismatch, so that later calls to them may resume.
    restarted_nodes: HashSet<Principal>,
    denial_count: u32,
    /// The latest status without a credit. The body window does not run while a node keeps the upload waiting.
    waited_until: Instant,
    /// The number of connections that were replaced although statuses arrived on them.
    blocked_connection_count: u32,
}

struct CallReader<'a> {
    upload: &'a BankUpload<'a>,
    progress: &'a watch::Sender<CallProgress>,
    node: Principal,
    round_trip: Duration,
    /// Whether the first read waits for a node that has a lead.
    may_wait: bool,
}

/// Closes the connection of a call that ends without a result, if its send buffer would waste much of the link.
struct CallGuard<'a> {
    upload: &'a BankUpload<'a>,
    progress: &'a watch::Sender<CallProgress>,
    node: Principal,
    connection: &'a ConnectionHandle<'a>,
    has_failed: bool,
}

impl Session {
    /// Uploads `body` to one of `targets`, spread over `duration`, and returns the log index at which it is
    /// stored. It fails once the nodes have answered with errors, and keeps calling while none answers.
    pub async fn upload_body(
        &self,
        header: &Arc<BankSigned<Header>>,
        body: Bytes,
        targets: &[Endpoint],
        duration: Duration,
    ) -> Result<u64, Status> {
        let (record, may_poll) = (&Mutex::default(), watch::Sender::default());
        (self.continue_upload((header, record), body, (targets, &[]), duration, may_poll)).await
    }

    /// Does the same as [`Self::upload_body`], resumes the earlier uploads in `record`, and calls
    /// `fallbacks` too if `targets` are unreachable.
    pub(crate) async fn continue_upload(
        &self,
        (header, record): (&Arc<BankSigned<Header>>, &Mutex<UploadRecord>),
        body: Bytes,
        (targets, fallbacks): (&[Endpoint], &[Endpoint]),
        duration: Duration,
        may_poll: watch::Sender<bool>,
    ) -> Result<u64, Status> {
        let holders = record.lock().get_holders().to_vec();
        let known = (holders.iter().map(|it| &it.0))
            .chain(targets)
            .chain(fallbacks);
        // The first address of a node wins.
        let endpoints = known.rev().map(|it| (it.principal, it.clone())).collect();
        let targets = UploadTargets::new(
            &Vec::from_iter(holders.iter().map(|(node, bytes)| (node.principal, *bytes))),
            &list_principals(targets),
            &list_principals(fallbacks),
            body.len() <= EAGER_BYTES,
        );
        let upload = BankUpload {
            session: self,
            header,
            body,
            start: Instant::now(),
            duration,
            may_poll,
            record,
            state: Mutex::new(UploadState {
                targets,
                endpoints,
                mismatch_count: 0,
                restarted_nodes: HashSet::new(),
                denial_count: 0,
                waited_until: Instant::now(),
                blocked_connection_count: 0,
            }),
            changed: Notify::new(),
        };
        record.lock().begin_upload();
        let log_index = upload.run_calls().await?;
        record.lock().set_holders(Vec::new());
        Ok(log_index)
    }

    /// Lists the nodes for an upload that starts together with its header, best first. While coordinators take
    /// the bodies, the first is the one that gets the header.
    pub(crate) fn list_upload_targets(&self, first: Option<CoordinatorId>) -> Vec<Endpoint> {
        let targets = self.0.upload_targets.lock().clone();
        self.prefer_callee(targets, first)
    }

    /// Puts `first`, or else the preferred coordinator, before `targets` if those start with a coordinator.
    pub(crate) fn prefer_callee(
        &self,
        mut targets: Vec<Endpoint>,
        first: Option<CoordinatorId>,
    ) -> Vec<Endpoint> {
        if (targets.first()).is_some_and(|target| target.principal.role == Role::Coordinator) {
            let (_, coordinator) = self.list_coordinators(first).swap_remove(0);
            targets.retain(|target| *target != coordinator);
            targets.insert(0, coordinator);
        }
        targets
    }

    /// Opens the connections that the next header and upload will use, in the background, and replaces those
    /// that were dropped while they were idle. [`Bank::prepare`](crate::Bank::prepare) does this before it proves.
    pub fn connect_for_upload(&self) {
        let (_, coordinator) = self.list_coordinators(None).swap_remove(0);
        let target = self.list_upload_targets(None).into_iter().next();
        for node in target
            .filter(|it| *it != coordinator)
            .into_iter()
            .chain([coordinator])
        {
            let (client, max_duration) = (self.0.client.clone(), self.0.timeouts.request);
            tokio::spawn(timeout(max_duration, async move {
                if let Ok(connection) = client.get_connection(&node).await
                    && connection.may_be_dropped()
                {
                    connection.replace_if_silent().await;
                }
            }));
        }
    }
}

impl BankUpload<'_> {
    async fn run_calls(&self) -> Result<u64, Status> {
        let (bank, mut calls) = (self.header.statement.bank.0, HashMap::new());
        let mut last_error = Status::unavailable("no node takes the body");
        loop {
            let (_, coordinator) = self.session.list_coordinators(None).swap_remove(0);
            calls.retain(|&node, _| self.is_running(node));
            let step = {
                let state = &mut *self.state.lock();
                let step = (state.targets).choose_next_step(coordinator.principal, get_time());
                let holders = state.targets.list_holders().into_iter();
                let holders = holders.map(|(node, bytes)| (state.endpoints[&node].clone(), bytes));
                self.record.lock().set_holders(holders.collect());
                step
            };
            let delay = match step {
                NextStep::Call(node) => {
                    let target = self.state.lock().endpoints[&node].clone();
                    tracing::debug!(bank, %node, stalled_count = calls.len(), "starting an upload call");
                    if !calls.is_empty() {
                        self.may_poll.send_replace(true);
                    }
                    calls.insert(node, self.call_until_answered(target).boxed());
                    continue;
                }
                NextStep::WaitUntil(time) => time.saturating_duration_since(get_time()),
                NextStep::WaitForStatus => Duration::MAX,
                NextStep::Fail => return Err(last_error),
            };
            let (node, result) = tokio::select! {
                biased;
                (answer, ..) = futures::future::select_all(calls.values_mut()) => answer,
                _ = timeout(delay, self.changed.notified()) => continue,
            };
            let state = &mut *self.state.lock();
            last_error = match result {
                Ok(log_index) => return Ok(log_index),
                Err(status) => status,
            };
            tracing::debug!(bank, %node, error = last_error.message(), "an upload call failed");
            let is_mismatch = last_error.code() == Code::InvalidArgument;
            let is_denial = last_error.code() == Code::PermissionDenied;
            // A node must not confirm its own error.
            (state.targets).record_failure(node, !is_mismatch && !is_denial, get_time());
            state.mismatch_count += u32::from(is_mismatch);
            state.denial_count += u32::from(is_denial);
            if last_error.code() == Code::FailedPrecondition
                || state.mismatch_count.max(state.denial_count) >= CONFIRMING_NODE_COUNT
            {
                return Err(last_error);
            }
        }
    }

    fn is_running(&self, node: Principal) -> bool {
        self.state.lock().targets.is_running(node)
    }

    /// Calls `target` until it answers with a result or an error, on as many connections as that takes.
    async fn call_until_answered(&self, target: Endpoint) -> (Principal, Result<u64, Status>) {
        let (node, mut failure_count) = (target.principal, 0);
        let mut sampler = RateSampler::default();
        loop {
            let (started_at, progress) = (Instant::now(), watch::Sender::default());
            let result = self.call_once(&target, &progress, &mut sampler).await;
            let request = Upload::new(self.header.clone(), self.body.len() as u64);
            (self.session).observe(&target, started_at.into(), &request, &result);
            match result {
                Ok(UploadStatus::Stored { log_index }) => return (node, Ok(log_index)),
                Ok(_) => {
                    let message = format!("{target} ended the upload without a valid result");
                    return (node, Err(Status::unavailable(message)));
                }
                Err(status) if !is_connection_failure(&status) => return (node, Err(status)),
                Err(_) => {}
            }
            (self.state.lock().targets).record_disconnection(node, get_time());
            self.changed.notify_one();
            if progress.borrow().has_status {
                failure_count = 0;
            }
            sleep(compute_backoff(failure_count)).await;
            failure_count += 1;
        }
    }

    async fn call_once(
        &self,
        target: &Endpoint,
        progress: &watch::Sender<CallProgress>,
        sampler: &mut RateSampler,
    ) -> Result<UploadStatus, Status> {
        let (client, node) = (&self.session.0.client, target.principal);
        let connection = client.get_connection(target).await?;
        let request = {
            let state = self.state.lock();
            Upload {
                // A node confirms a mismatch only in bytes that all came from the bank.
                is_restart: state.mismatch_count > 0 && !state.restarted_nodes.contains(&node),
                unreachable_nodes: state.targets.list_unreachable(node, get_time()),
                ..Upload::new(self.header.clone(), self.body.len() as u64)
            }
        };
        let round_trip = connection.get_round_trip();
        let reader = CallReader {
            upload: self,
            progress,
            node,
            round_trip,
            may_wait: self.body.len() > EAGER_BYTES,
        };
        let (mut confirmed_offset, is_restart) = (0, request.is_restart);
        let observe = |status: &UploadStatus| {
            let (start_offset, end_offset) = match status {
                UploadStatus::InProgress { credit, .. } => {
                    credit.map_or((0, 0), |it| (it.start_offset, it.received_bytes))
                }
                _ => (0, self.body.len() as u64),
            };
            let byte_count = end_offset.saturating_sub(start_offset.max(confirmed_offset));
            confirmed_offset = confirmed_offset.max(end_offset);
            self.record.lock().record_status(byte_count, end_offset);
            let UploadStatus::InProgress { credit, partners } = status else {
                return;
            };
            if is_restart && credit.is_some() {
                self.state.lock().restarted_nodes.insert(node);
            }
            progress.send_modify(|progress| {
                (progress.has_status, progress.credit) = (true, credit.unwrap_or_default());
            });
            let (latest, now) = (*progress.borrow(), Instant::now());
            if credit.is_none() {
                self.state.lock().waited_until = now;
            }
            let window = self.get_body_window(end_offset);
            let (state, mut record) = (&mut *self.state.lock(), self.record.lock());
            let targets = &mut state.targets;
            let is_too_slow = window.is_some_and(|window| {
                sampler.record_status(&latest, byte_count, (window, record.slow_path_count), now)
            });
            if is_too_slow && targets.record_slow_path(node) {
                tracing::debug!(%node, end_offset, "the path of an upload is too slow");
                record.slow_path_count += 1;
            }
            if let Some(rate) = record.get_rate() {
                targets.set_rate(rate);
            }
            let held_bytes = credit.map(|it| HeldBytes {
                received: it.received_bytes,
                written: it.written_bytes,
            });
            targets.record_status(node, held_bytes, &list_principals(partners), now.into());
            for partner in partners.iter().filter(|it| targets.contains(it.principal)) {
                (state.endpoints.entry(partner.principal)).or_insert_with(|| partner.clone());
            }
            self.changed.notify_one();
        };
        let mut guard = CallGuard {
            upload: self,
            progress,
            node,
            connection: &connection,
            has_failed: false,
        };
        let result = tokio::select! {
            biased;
            result = call_upload(client, target, request, reader, observe) => result,
            never = self.replace_when_stalled(node, &connection, progress.subscribe()) => match never {},
        };
        guard.has_failed = result.is_err();
        result
    }

    /// Returns the window for the bytes after `offset`, if the deadline is known.
    fn get_body_window(&self, offset: u64) -> Option<BodyWindow> {
        let deadline = *self.session.0.deadline.lock();
        let deadline = deadline.filter(|it| it.round == self.header.statement.round)?;
        let window_end = deadline.time.max(self.state.lock().waited_until)
            + compute_window_at_rate(deadline.min_upload_rate, self.body.len());
        Some(BodyWindow {
            remaining_time: window_end.saturating_duration_since(Instant::now()),
            remaining_bytes: (self.body.len() as u64).saturating_sub(offset),
            min_upload_rate: deadline.min_upload_rate,
        })
    }

    /// Replaces `connection` once it stalls in either direction, which fails its call.
    async fn replace_when_stalled(
        &self,
        node: Principal,
        connection: &ConnectionHandle<'_>,
        mut progress: watch::Receiver<CallProgress>,
    ) -> Infallible {
        let stall_timeout = self.state.lock().targets.get_stall_timeout(node);
        if connection.may_be_dropped() {
            connection.replace_if_silent().await;
        }
        loop {
            if timeout(stall_timeout, progress.changed()).await.is_err() {
                connection.replace_if_silent().await;
                continue;
            }
            let blocked_count = self.state.lock().blocked_connection_count;
            let idle_timeout = compute_idle_timeout(connection.get_round_trip(), blocked_count);
            let has_recovered = || !progress.borrow().has_waited(idle_timeout);
            if connection.replace_unless(has_recovered).await {
                self.state.lock().blocked_connection_count += 1;
            }
        }
    }
}

fn get_time() -> std::time::Instant {
    Instant::now().into_std()
}

fn list_principals(endpoints: &[Endpoint]) -> Vec<Principal> {
    endpoints.iter().map(|it| it.principal).collect()
}

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        let (progress, targets) = (*self.progress.borrow(), &self.upload.state.lock().targets);
        // Canceling the call frees all but the send buffer of the socket, which holds about one block.
        let unconfirmed_bytes =
            (progress.sent_bytes).saturating_sub(progress.credit.received_bytes);
        if (self.has_failed || !targets.is_running(self.node))
            && targets.is_lead(unconfirmed_bytes.min(BLOCK_BYTES as u64))
        {
            self.connection.close_connection();
        }
    }
}

impl BodyReader for CallReader<'_> {
    async fn read_from(&mut self, offset: usize) -> Option<Bytes> {
        let (upload, length) = (self.upload, self.upload.body.len());
        // After an outage of the bank's own link, the node that has more answers its next dial.
        if std::mem::take(&mut self.may_wait)
            && upload.state.lock().targets.is_far_behind(self.node)
        {
            sleep(2 * (DIAL_INTERVAL + self.round_trip)).await;
        }
        let mut end = length.min(offset + BLOCK_BYTES);
        if !upload.duration.is_zero() {
            end = end.min(offset + length.div_ceil(MIN_PACED_CHUNK_COUNT));
            sleep_until(upload.start + upload.duration.mul_f64(end as f64 / length as f64)).await;
        }
        if end == length {
            upload.may_poll.send_replace(true);
        }
        self.progress.send_if_modified(|progress| {
            progress.sent_bytes = end as u64;
            false
        });
        Some(upload.body.slice(offset..end))
    }
}
