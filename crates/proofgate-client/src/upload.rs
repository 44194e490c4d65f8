//! Uploads a body: the call and the queries that [`ResumableUpload`] asks for, and the recovery of their connections.

use std::{collections::HashMap, convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::select_all, stream};
use parking_lot::Mutex;
use proofgate_core::{
    BankSigned, CoordinatorId, Header, Principal, Role,
    flow::{HeldBytes, MIN_SAVED_BYTES, ResumableUpload, UploadFailure, UploadStep},
    timeouts::{BASE_BODY_WINDOW, Backoff, STALL_TIMEOUT},
};
use proofgate_dataplane::body::{BLOCK_BYTES, BodyReader, call_upload};
use proofgate_proto::upload::{Credit, EAGER_BYTES, STATUS_INTERVAL, Upload, UploadStatus};
use proofgate_transport::{Code, ConnectionHandle, Endpoint, Status, is_connection_failure};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

use crate::{Session, failover::compute_backoff, upload_record::UploadRecord};

const MIN_PACED_CHUNK_COUNT: usize = 20;
/// A proxy still sends the buffer of a tunnel that the bank has closed, beside the resumed upload. So it gets at most this many
/// unconfirmed bytes, or those of half the time that the body window allows for a resumption.
const MIN_PROXY_WINDOW_BYTES: u64 = 6 * BLOCK_BYTES as u64;

/// The uploads of one submission.
#[derive(Default)]
pub(crate) struct UploadHistory {
    pub attempt_count: u32,
    /// The log index of the latest successful upload, or 0.
    pub log_index: u64,
    /// Becomes true when the last byte has been handed to a connection, or when the upload stalls. It is false
    /// while the upload waits for its admission.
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
    request: Upload,
    body: Bytes,
    /// The bytes become available evenly from `start` over `duration`.
    start: Instant,
    duration: Duration,
    may_poll: watch::Sender<bool>,
    record: &'a Mutex<UploadRecord>,
    state: Mutex<ResumableUpload>,
    /// The address of each node of `state`.
    endpoints: Mutex<HashMap<Principal, Endpoint>>,
    /// The number of connections that were replaced although statuses arrived on them.
    blocked_connection_count: Mutex<u32>,
    /// Wakes the loop that starts and stops calls.
    changed: Notify,
}

/// One call on one connection.
struct Call<'a> {
    upload: &'a BankUpload<'a>,
    node: Principal,
    connection: ConnectionHandle<'a>,
    /// The credit of the latest status.
    credit: watch::Sender<Credit>,
    /// The end of the bytes that the call has read from the body, and when it read the first.
    sent: Mutex<Option<(u64, Instant)>>,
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
        let (holders, is_resumed) = record.lock().begin_upload();
        let known = (targets.iter().chain(fallbacks)).chain(holders.iter().map(|it| &it.0));
        // The first address of a node wins.
        let endpoints = known.rev().map(|it| (it.principal, it.clone())).collect();
        let state = ResumableUpload::new(
            body.len(),
            &Vec::from_iter(holders.iter().map(|(node, bytes)| (node.principal, *bytes))),
            (&list_principals(targets), &list_principals(fallbacks)),
            is_resumed,
        );
        let upload = BankUpload {
            session: self,
            request: Upload {
                sender_id: rand::random(),
                ..Upload::new(header.clone(), body.len() as u64)
            },
            body,
            start: Instant::now(),
            duration,
            may_poll,
            record,
            state: state.into(),
            endpoints: Mutex::new(endpoints),
            blocked_connection_count: Mutex::default(),
            changed: Notify::new(),
        };
        let log_index = upload.run_calls().await?;
        record.lock().holders.clear();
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
        // The call and the queries, by their node and by whether they are queries.
        let mut calls = HashMap::new();
        let (bank, mut last_error) = (
            self.request.header.statement.bank.0,
            Status::unavailable("no node takes the body"),
        );
        loop {
            let (_, coordinator) = self.session.list_coordinators(None).swap_remove(0);
            let now = Instant::now().into();
            let step = (self.state.lock()).choose_next_step(coordinator.principal, now);
            calls.retain(|&(node, is_query), _| match is_query {
                true => self.state.lock().is_queried(node),
                false => self.state.lock().get_callee() == Some(node),
            });
            let delay = match step {
                UploadStep::Call(node) | UploadStep::Query(node) => {
                    let is_query = step == UploadStep::Query(node);
                    tracing::debug!(bank, %node, is_query, "starting an upload call");
                    self.may_poll.send_if_modified(|may_poll| {
                        is_query && !std::mem::replace(may_poll, true)
                    });
                    let call = self.call_until_answered(node, is_query);
                    calls.insert((node, is_query), call.map(move |it| (node, it)).boxed());
                    continue;
                }
                UploadStep::Wait(time) => time.map_or(Duration::MAX, |time| time - now),
                UploadStep::Fail => return Err(last_error),
            };
            let (node, result) = tokio::select! {
                biased;
                (answer, ..) = select_all(calls.values_mut()) => answer,
                _ = timeout(delay, self.changed.notified()) => continue,
            };
            let (is_query, now) = (calls.remove(&(node, true)).is_some(), Instant::now().into());
            calls.remove(&(node, false));
            last_error = match result {
                Ok(UploadStatus::Stored { log_index }) => return Ok(log_index),
                Ok(UploadStatus::InProgress {
                    credit: Some(credit),
                    ..
                }) if is_query => {
                    let answer = (credit.received_bytes, credit.has_other_sender);
                    self.state.lock().record_offset(node, answer, now);
                    continue;
                }
                Ok(UploadStatus::Queued { next_status_ms, .. }) if is_query => {
                    let duration = Duration::from_millis(next_status_ms.into());
                    self.state.lock().record_wait(node, duration, now);
                    continue;
                }
                Ok(_) => Status::unavailable(format!("{node} ended the upload without a result")),
                Err(status) => status,
            };
            tracing::debug!(bank, %node, error = last_error.message(), "an upload call failed");
            let failure = match last_error.code() {
                Code::InvalidArgument => UploadFailure::Mismatch,
                Code::PermissionDenied => UploadFailure::Denied,
                Code::FailedPrecondition => UploadFailure::NotNeeded,
                _ => UploadFailure::Unavailable,
            };
            self.state.lock().record_failure(node, failure, now);
        }
    }

    /// Adds the addresses of those `nodes` that `state` has taken as new targets.
    fn add_endpoints<'e>(
        &self,
        state: &ResumableUpload,
        nodes: impl IntoIterator<Item = &'e Endpoint>,
    ) {
        for node in nodes.into_iter().filter(|it| state.contains(it.principal)) {
            (self.endpoints.lock().entry(node.principal)).or_insert_with(|| node.clone());
        }
    }

    /// Calls `node` until it answers with a result or an error, on as many connections as that takes.
    async fn call_until_answered(
        &self,
        node: Principal,
        is_query: bool,
    ) -> Result<UploadStatus, Status> {
        let (target, mut failure_count) = (self.endpoints.lock()[&node].clone(), 0);
        if is_query {
            (self.session.0.client.back_off_unless_connected(&target)).await;
        }
        loop {
            let (started_at, status_time) = (Instant::now(), self.record.lock().updated_at);
            let result = self.call_once(&target, is_query).await;
            if !is_query {
                (self.session).observe(&target, started_at.into(), &self.request, &result);
            }
            let has_status = !is_query && self.record.lock().updated_at != status_time;
            match result {
                // Another sender has taken the body over, is slow, or has left wrong bytes. This one waits for its next turn.
                Err(status) if status.code() == Code::Aborted && has_status => {
                    (self.state.lock()).record_status(None, &[], None, Instant::now().into());
                }
                Err(status) if is_connection_failure(&status) => {
                    (self.state.lock()).record_disconnection(node, Instant::now().into());
                }
                result => return result,
            }
            self.changed.notify_one();
            failure_count *= u32::from(!has_status);
            sleep(compute_backoff(failure_count)).await;
            failure_count += 1;
        }
    }

    async fn call_once(&self, target: &Endpoint, is_query: bool) -> Result<UploadStatus, Status> {
        let (client, node) = (&self.session.0.client, target.principal);
        let mut call = Call {
            upload: self,
            node,
            connection: client.get_connection(target).await?,
            credit: watch::Sender::default(),
            sent: Mutex::default(),
            has_failed: false,
        };
        let request = {
            let state = self.state.lock();
            Upload {
                is_query,
                is_restart: !is_query && state.needs_restart(),
                unreachable_nodes: state.list_unreachable(node),
                ..self.request.clone()
            }
        };
        let exchange = async {
            if is_query {
                return (client.upload(target, request, stream::empty(), Duration::MAX)).await;
            }
            call_upload(client, target, request, &call, |it| call.record_status(it)).await
        };
        let result = tokio::select! {
            biased;
            result = exchange => result,
            never = call.replace_when_stalled() => match never {},
        };
        call.has_failed = result.is_err();
        result
    }
}

impl Call<'_> {
    fn record_status(&self, status: &UploadStatus) {
        let (upload, previous_bytes) = (self.upload, self.credit.borrow().received_bytes);
        let (credit, partners) = match *status {
            UploadStatus::InProgress {
                credit,
                ref partners,
            } => (credit, partners),
            UploadStatus::Queued {
                next_status_ms,
                needs_polls,
                ref referral,
            } => {
                if let Some(node) = referral {
                    let state = &mut *upload.state.lock();
                    state.record_referral(node.principal);
                    upload.add_endpoints(state, [node]);
                }
                let duration = Duration::from_millis(next_status_ms.into());
                (upload.state.lock()).record_wait(self.node, duration, Instant::now().into());
                upload.record.lock().record_wait(duration);
                upload.may_poll.send_replace(needs_polls);
                self.credit.send_replace(Credit::default());
                return upload.changed.notify_one();
            }
            _ => return upload.record.lock().record_receipt(upload.body.len()),
        };
        if (self.sent.lock()).is_some_and(|it| it.0 == upload.request.length) {
            upload.may_poll.send_replace(true);
        }
        let latest = credit.unwrap_or_default();
        self.credit.send_replace(latest);
        let held_bytes = credit.map(|it| HeldBytes {
            received: it.received_bytes,
            written: it.written_bytes,
            is_awaiting_bank: self.has_waited(Duration::from_millis(1)),
        });
        let terms = (upload.session).find_upload_terms(upload.request.header.statement.round);
        let state = &mut *upload.state.lock();
        let now = Instant::now().into();
        state.record_status(held_bytes, &list_principals(partners), terms, now);
        upload.add_endpoints(state, partners);
        let (endpoints, record) = (upload.endpoints.lock(), &mut *upload.record.lock());
        let start_offset = previous_bytes.max(latest.start_offset);
        let byte_count = latest.received_bytes.saturating_sub(start_offset);
        record.record_status(byte_count, latest.received_bytes);
        let holders = state.list_holders();
        record.holders = Vec::from_iter(holders.map(|it| (endpoints[&it.0].clone(), it.1)));
        upload.changed.notify_one();
    }

    fn count_unconfirmed_bytes(&self) -> u64 {
        let sent_bytes = self.sent.lock().map_or(0, |it| it.0);
        sent_bytes.saturating_sub(self.credit.borrow().received_bytes)
    }

    /// Returns whether the node has waited for `duration` for bytes that were sent.
    fn has_waited(&self, duration: Duration) -> bool {
        let idle_time = Duration::from_millis(self.credit.borrow().idle_ms.into());
        idle_time >= duration && self.count_unconfirmed_bytes() > 0
    }

    /// Replaces the connection once it stalls in either direction, which fails the call.
    async fn replace_when_stalled(&self) -> Infallible {
        let (upload, connection) = (self.upload, &self.connection);
        let mut credit = self.credit.subscribe();
        // Congestion causes pauses of many seconds, and a new call repeats the bytes that were in flight.
        let first_timeout = STALL_TIMEOUT + connection.get_round_trip();
        let idle_timeouts = Backoff::new(first_timeout, 32 * first_timeout);
        if connection.may_be_dropped() {
            connection.replace_if_silent().await;
        }
        let mut idle_since = None;
        loop {
            let stall_time = upload.state.lock().get_stall_time().map(Instant::from_std);
            let check_time = stall_time
                .into_iter()
                .fold(Instant::now() + STALL_TIMEOUT, Instant::max);
            if timeout_at(check_time, credit.changed()).await.is_err() {
                connection.replace_if_silent().await;
                continue;
            }
            // After a pause of this process, the statuses in its socket are as old as the pause.
            idle_since =
                (self.has_waited(STATUS_INTERVAL)).then(|| idle_since.unwrap_or_else(Instant::now));
            if idle_since.is_none_or(|time| time.elapsed() < STALL_TIMEOUT / 2) {
                continue;
            }
            let idle_timeout = idle_timeouts.compute_delay(*upload.blocked_connection_count.lock());
            if (connection.replace_unless(|| !self.has_waited(idle_timeout))).await {
                *upload.blocked_connection_count.lock() += 1;
            }
        }
    }
}

fn list_principals(endpoints: &[Endpoint]) -> Vec<Principal> {
    endpoints.iter().map(|it| it.principal).collect()
}

/// Cancelling a call does not free the send buffer of its socket, whose bytes would compete with the next call.
impl Drop for Call<'_> {
    fn drop(&mut self) {
        if self.upload.body.len() > EAGER_BYTES
            && self.count_unconfirmed_bytes() >= MIN_SAVED_BYTES
            && (self.has_failed || self.upload.state.lock().get_callee() != Some(self.node))
        {
            self.connection.close_connection();
        }
    }
}

impl BodyReader for &Call<'_> {
    async fn read_from(&mut self, offset: usize) -> Option<Bytes> {
        let (upload, length) = (self.upload, self.upload.body.len());
        let mut end = length.min(offset + BLOCK_BYTES);
        if !upload.duration.is_zero() {
            end = end.min(offset + length.div_ceil(MIN_PACED_CHUNK_COUNT));
            sleep_until(upload.start + upload.duration.mul_f64(end as f64 / length as f64)).await;
        }
        let started_at = self.sent.lock().map_or_else(Instant::now, |it| it.1);
        let is_within_window = |credit: &Credit| {
            let confirmed_bytes = credit.received_bytes.saturating_sub(credit.start_offset);
            let share = (BASE_BODY_WINDOW / 2).div_duration_f64(started_at.elapsed());
            let window = MIN_PROXY_WINDOW_BYTES.max((confirmed_bytes as f64 * share) as u64);
            end as u64 <= credit.received_bytes.saturating_add(window)
        };
        if self.connection.is_proxied() {
            _ = self.credit.subscribe().wait_for(is_within_window).await;
        }
        if end == length {
            upload.may_poll.send_replace(true);
        }
        *self.sent.lock() = Some((end as u64, started_at));
        upload.record.lock().has_sent = true;
        Some(upload.body.slice(offset..end))
    }
}
