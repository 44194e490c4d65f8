//! Receives bodies from banks and from other ingest roles.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use futures::{FutureExt, TryFutureExt, future};
use parking_lot::Mutex;
use proofgate_core::{
    Principal, PublicKey, Refusal, Role, SubmissionId,
    decision::StoredBody,
    flow::MAX_STATUS_INTERVAL,
    state::{BodyReport, MAX_ATTEMPTS},
    timeouts::{NODE_DOWN_TIMEOUT, STALL_TIMEOUT},
};
use proofgate_dataplane::body::{Origin, ReceiveError, Received, Receiver, RoundBodies, Transfer};
use proofgate_proto::upload::{Credit, EAGER_BYTES, STATUS_INTERVAL, Upload, UploadStatus};
use proofgate_transport::{ChunkReader, InterimSender, Peer, RequestPermit, Status};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::{
    Ingest,
    heartbeat_limit::MAX_ENTRY_COUNT,
    replication::{CopyPlan, StoredCopy},
    transfers::ListedTransfer,
};
use crate::{failpoint, node::to_retry, rpc::AdmitUpload, stage::trace_stage};

/// Up to this many uploads and copies, frequent statuses cost little.
const MIN_BACKLOG_CALL_COUNT: usize = 125;

/// One upload. It is listed in `Transfers` for as long as it lives.
struct OpenUpload {
    ingest: Arc<Ingest>,
    key: u64,
    upload: Upload,
    origin: Origin,
    id: SubmissionId,
    /// The key of the sender, if that is a bank.
    bank_key: Option<PublicKey>,
    transfer: Arc<Transfer>,
    /// The start of the wait for this node. It is `None` during the waits for the header and for the bytes.
    waiting_since: Mutex<Option<Instant>>,
    /// Whether it waits for its admission. The queue then sends its statuses.
    is_queued: watch::Sender<bool>,
    /// Whether the log lets the node receive the body.
    is_admitted: AtomicBool,
}

pub(super) async fn handle_upload(
    ingest: Arc<Ingest>,
    peer: Peer,
    upload: Upload,
    mut chunks: ChunkReader,
) -> Result<UploadStatus, Status> {
    // A busy node is not a dead one, and a move would add to the overload.
    if upload.is_query
        && ingest
            .unreachable_nodes
            .is_any_busy(&upload, &ingest.leader_connection)
    {
        let next_status_ms = STALL_TIMEOUT.as_millis() as u32;
        return Ok(UploadStatus::Queued {
            next_status_ms,
            needs_polls: true,
            referral: None,
        });
    }
    let open = OpenUpload::register(&ingest, peer, upload, &chunks)?;
    let statuses = chunks.get_interim_sender();
    let receive = Box::pin(open.clone().receive_body(&mut chunks));
    let receive = match open.origin == Origin::Bank && !open.upload.is_query {
        true => (ingest.upload_turns)
            .run_in_turn((open.id, &open.upload, &open.transfer), receive)
            .left_future(),
        false => receive.right_future(),
    };
    tokio::select! {
        biased;
        // A node that is cut off cannot log a body, so it sends the sender to another node.
        () = ingest.leader_connection.wait_until_cut_off_alone() => Err(to_retry("this node does not reach the leader")),
        result = receive => {
            if result.is_ok() && !open.upload.is_query {
                ingest.transfers.last_success.record_occurrence();
            }
            result
        }
        status = open.send_statuses(statuses) => Err(status),
    }
}

impl OpenUpload {
    fn register(
        ingest: &Arc<Ingest>,
        peer: Peer,
        upload: Upload,
        chunks: &ChunkReader,
    ) -> Result<Arc<Self>, Status> {
        let (header, is_from_bank) = (&upload.header.statement, peer.principal.role == Role::Bank);
        if is_from_bank && Principal::from(header.bank) != peer.principal {
            return Err(Status::permission_denied(format!(
                "the header is of bank {}; the caller is {}",
                header.bank, peer.principal
            )));
        }
        let (id, bank_key) = (header.compute_id(), is_from_bank.then_some(peer.public_key));
        let origin = if is_from_bank {
            Origin::Bank
        } else {
            Origin::Node
        };
        let transfer = Arc::new(Transfer::new(chunks));
        let key = ingest.transfers.add_transfer(ListedTransfer {
            submission: id,
            task: header.get_round_id().task,
            origin,
            transfer: transfer.clone(),
        });
        if is_from_bank && !upload.is_query {
            ingest.last_bytes.add_upload(header.get_round_id(), id);
        }
        if upload.length > EAGER_BYTES as u64 {
            ingest.leader_connection.end_quiet_interval();
        }
        ingest.upload_queue.start_measuring();
        Ok(Arc::new(Self {
            ingest: ingest.clone(),
            key,
            upload,
            origin,
            id,
            bank_key,
            transfer,
            waiting_since: Mutex::default(),
            is_queued: watch::Sender::default(),
            is_admitted: AtomicBool::default(),
        }))
    }

    /// Shows the sender that this node can make progress, and returns why the sender should go elsewhere.
    async fn send_statuses(&self, statuses: InterimSender<Upload>) -> Status {
        let (ingest, round) = (&self.ingest, self.upload.header.statement.get_round_id());
        let mut is_left_out = ingest.leader_connection.subscribe_to_left_out();
        let mut is_queued = self.is_queued.subscribe();
        let (start, mut next_interval) = (Instant::now(), STATUS_INTERVAL);
        loop {
            // A queued upload costs nearly nothing, however many there are.
            let interval = if *is_queued.borrow_and_update() {
                MAX_STATUS_INTERVAL
            } else {
                std::mem::replace(&mut next_interval, STATUS_INTERVAL)
            };
            tokio::select! {
                biased;
                _ = is_queued.changed() => continue,
                _ = timeout(interval, is_left_out.changed()) => {}
            }
            ingest.leader_connection.end_quiet_interval();
            let view = &ingest.leader_connection.get_state().view;
            if view.has_ended(round) {
                return Status::failed_precondition(format!("{round} has ended"));
            }
            if let Err(status) = self.check_left_out() {
                return status;
            }
            if self.is_stuck() || *is_queued.borrow() {
                continue;
            }
            if !self.is_in_backlog() {
                self.transfer.send_status();
                continue;
            }
            next_interval = start.elapsed().clamp(STATUS_INTERVAL, MAX_STATUS_INTERVAL);
            statuses.send_response(&UploadStatus::Queued {
                next_status_ms: next_interval.as_millis() as u32,
                needs_polls: ingest.transfers.count_calls() > MAX_ENTRY_COUNT / 2,
                referral: None,
            });
        }
    }

    /// Returns whether this is one of many small bodies that wait for the service. Their statuses and their banks' polls
    /// would cost more than the bodies.
    fn is_in_backlog(&self) -> bool {
        let is_waiting = !self.is_admitted.load(Relaxed)
            || self.transfer.count_received_bytes() == self.upload.length;
        self.origin == Origin::Bank
            && self.upload.length <= EAGER_BYTES as u64
            && is_waiting
            && self.ingest.transfers.count_calls() > MIN_BACKLOG_CALL_COUNT
    }

    /// A node that has left the ring hands over the unfinished uploads whose senders have an alternative.
    fn check_left_out(&self) -> Result<(), Status> {
        let is_unfinished = self.transfer.count_received_bytes() < self.upload.length;
        let is_left_out = *(self.ingest.leader_connection.subscribe_to_left_out()).borrow();
        match is_unfinished && is_left_out && self.upload.unreachable_nodes.is_empty() {
            true => Err(to_retry("this node is slower than the others")),
            false => Ok(()),
        }
    }

    /// Returns whether this upload has long waited for a node that completes no other either. Without statuses,
    /// its sender calls a further node. A node that is only busy keeps its uploads, since each move adds load.
    fn is_stuck(&self) -> bool {
        let received = self.ingest.leader_connection.get_state();
        let byte_count = self.transfer.count_received_bytes() as usize;
        let limit = NODE_DOWN_TIMEOUT
            + received
                .view
                .get_timeouts()
                .compute_verdict_timeout(byte_count);
        (self.waiting_since.lock()).is_some_and(|start| start.elapsed() > limit)
            && !self.ingest.transfers.last_success.is_within(limit)
            && !self.ingest.store.is_memory_exhausted()
            // Without a leader, or with an overloaded one, every other node would wait too.
            && received.is_fresh()
            && !self.ingest.node.overload.is_present()
    }

    /// Stores the body. For a bank's upload, it also logs this node and its partners as the holders.
    async fn receive_body(
        self: Arc<Self>,
        chunks: &mut ChunkReader,
    ) -> Result<UploadStatus, Status> {
        let (ingest, header) = (&self.ingest, &self.upload.header);
        let bodies = ingest
            .open_round(self.upload.header.statement.get_round_id())
            .await?;
        if self.origin == Origin::Bank && !self.upload.is_query && !bodies.contains(self.id) {
            ingest.check_silent_nodes(&self.upload);
            let request = (
                self.key,
                bodies.count_entries(self.id.bank) > 0,
                bodies.get_body_length(),
            );
            let statuses = chunks.get_interim_sender();
            let mut grant = pin!(ingest.upload_queue.wait_for_grant(
                request,
                &statuses,
                &ingest.leader_connection
            ));
            if (&mut grant).now_or_never().is_none() {
                self.is_queued.send_replace(true);
                grant.await;
                self.is_queued.send_replace(false);
            }
        }
        let length_check =
            Refusal::check_length("body", bodies.get_body_length(), self.upload.length);
        // A small body is in memory already, so it gains only by an early sync, which a coordinator allows.
        let is_small = bodies.get_body_length() <= EAGER_BYTES;
        let may_precede_header = (!is_small || ingest.replica.get().is_some())
            && self.bank_key.is_none_or(|key| key == header.key)
            && header.verify().is_ok();
        let is_logged = self.admit_body(may_precede_header).await?;
        self.is_admitted.store(true, Relaxed);
        let upload = self.clone();
        let header_logged = async move { Ok(is_logged || upload.admit_body(false).await?) }
            .boxed()
            .shared();
        if self.origin == Origin::Bank && !self.is_taken_here(&bodies) {
            return Err(to_retry("this node takes no new bodies"));
        }
        if self.upload.is_query {
            self.check_left_out()?;
            let credit = Some(Credit {
                received_bytes: bodies.count_held_bytes(self.id),
                has_other_sender: (ingest.upload_turns).has_other_sender(self.id, &self.upload),
                ..Credit::default()
            });
            let partners = Vec::new();
            return Ok(UploadStatus::InProgress { credit, partners });
        }
        if !is_logged && !bodies.try_add_entry(self.id, MAX_ATTEMPTS as usize) {
            header_logged.clone().await?;
        }
        if let Err(refusal) = length_check {
            return Err(self.report_mismatch(&bodies, refusal).await);
        }
        if self.origin == Origin::Node && failpoint::trigger("slow_copy") {
            return Err(Status::deadline_exceeded(
                proofgate_dataplane::body::SLOW_SENDER_MESSAGE,
            ));
        }
        *self.waiting_since.lock() = Some(Instant::now());
        let receiver = Receiver::open(
            &bodies,
            &header.statement,
            self.origin,
            self.upload.is_restart,
        )
        .await;
        let is_new = !receiver.is_stored();
        let completion = (ingest.transfers.find_completion(self.id))
            .filter(|_| self.origin == Origin::Bank && !is_new);
        if let Some(completion) = completion {
            // This reads nothing, and tells the bank to send nothing.
            _ = receiver.receive(chunks, &self.transfer).await;
            return completion.await;
        }
        *self.waiting_since.lock() = None;
        let plan = CopyPlan {
            ingest: ingest.clone(),
            bodies: bodies.clone(),
            record: receiver.get_record().clone(),
            upload: self.upload.clone(),
            transfer: self.transfer.clone(),
            is_obsolete: false.into(),
            is_deferred: false.into(),
            credited_at: Mutex::default(),
            tokens: Mutex::default(),
            call_count: 0.into(),
        };
        let copies = match self.origin {
            Origin::Bank => plan.send_copies().boxed().left_future(),
            Origin::Node => future::ok(Vec::new()).right_future(),
        };
        let copies = copies.shared();
        // The copies are polled first, so that they follow the record before it gets its first block.
        let received = tokio::select! {
            biased;
            Err(status) = copies.clone() => return Err(status),
            Err(status) = header_logged.clone() => return Err(status),
            received = receiver.receive(chunks, &self.transfer) => received,
        };
        let received = match received {
            Ok(received) => received,
            Err(ReceiveError::Interrupted(status)) => return Err(status),
            Err(ReceiveError::Mismatch(mismatch)) => {
                drop(copies);
                return Err(self.report_mismatch(&bodies, mismatch.0).await);
            }
        };
        let received_at = Instant::now();
        if self.origin == Origin::Bank {
            ingest.upload_queue.mark_received(self.key);
            if is_new {
                (ingest.node.monitor.metrics).record_upload(bodies.get_body_length());
            }
            (ingest.last_bytes).remove_upload(header.statement.get_round_id(), self.id.bank);
            (ingest.transfers).record_completion(self.id.bank, header.statement.get_round_id());
        }
        // A whole body is stored even if its sender disconnects.
        let upload = self.clone();
        let finish = async move {
            // The commit is never cancelled, but its failure cancels the copies, which may wait for it.
            let mut store = pin!(async {
                if !is_small {
                    header_logged.clone().await?;
                }
                self.commit_body(received).await
            });
            tokio::select! {
                result = &mut store => result?,
                _ = copies.clone() => store.await?,
            };
            match self.origin {
                Origin::Node => Ok(self.report_copy(&bodies).await),
                Origin::Bank => {
                    let status = self.log_body(bodies, copies, header_logged.clone()).await?;
                    (self.ingest.node.monitor.metrics).record_store(received_at.elapsed());
                    Ok(status)
                }
            }
        };
        let task = tokio::spawn(RequestPermit::get_current().attach_to(finish));
        let completion = task
            .unwrap_or_else(|error| Err(to_retry(error)))
            .boxed()
            .shared();
        if upload.origin == Origin::Bank {
            (upload.ingest.transfers).add_completion(upload.id, upload.key, completion.clone());
        }
        completion.await
    }

    /// Whatever the placement says, a node that is not drained takes the body of a bank that cannot
    /// reach its own nodes, and lets an upload resume.
    fn is_taken_here(&self, bodies: &RoundBodies) -> bool {
        let (ingest, upload) = (&self.ingest, &self.upload);
        let view = &ingest.leader_connection.get_state().view;
        let is_needed =
            !upload.unreachable_nodes.is_empty() || bodies.count_entries(self.id.bank) > 0;
        let is_available = view
            .get_capabilities(ingest.node.principal)
            .storing
            .is_usable();
        (is_needed && is_available) || ingest.takes_bodies()
    }

    async fn report_copy(&self, bodies: &Arc<RoundBodies>) -> UploadStatus {
        let (ingest, header) = (&self.ingest, self.upload.header.clone());
        self.transfer.mark_stored(self.upload.length);
        let verdict = match self.upload.needs_verdict {
            true => ingest.request_verdict(bodies, header, true).await,
            false => None,
        };
        let (verdicts, report) = verdict.map(|it| (it.statement, it.report)).unzip();
        let sign_report = || ingest.sign_reports(bodies, vec![(self.id, BodyReport::Stored)]);
        let mut report = report.flatten().unwrap_or_else(sign_report);
        if failpoint::trigger("forge_copy_report") {
            Arc::make_mut(&mut report).statement.incarnation ^= 1;
        }
        UploadStatus::Copied { report, verdicts }
    }

    /// Logs the holders of the stored body, and its outcome if the evidence arrives in time.
    async fn log_body(
        &self,
        bodies: Arc<RoundBodies>,
        copies: impl Future<Output = Result<Vec<StoredCopy>, Status>>,
        header_logged: impl Future<Output = Result<bool, Status>>,
    ) -> Result<UploadStatus, Status> {
        let ingest = &self.ingest;
        let (mut evidence, copies) =
            tokio::join!(ingest.gather_evidence(&bodies, &self.upload.header), copies);
        // Without partners, this copy still counts together with those of the bank's next upload.
        let stored = copies.as_deref().unwrap_or_default();
        (evidence.verdicts).extend(stored.iter().filter_map(|copy| copy.verdicts.clone()));
        let body = StoredBody {
            submission: self.id,
            reports: stored.iter().map(|copy| copy.report.clone()).collect(),
            evidence,
        };
        let header = ingest.headers.take_header(self.id);
        if header.is_none() {
            header_logged.await?;
        }
        let log_index = ingest.log_body(bodies, body, header).await?;
        failpoint::trigger("body_logged");
        copies.map(|_| UploadStatus::Stored { log_index })
    }

    async fn admit_body(&self, may_precede_header: bool) -> Result<bool, Status> {
        let request = AdmitUpload {
            header: self.upload.header.clone(),
            may_precede_header,
            bank_key: self.bank_key,
        };
        let is_logged = self.ingest.admit_upload(&request).await?;
        if is_logged {
            self.transfer.mark_header_logged();
        }
        Ok(is_logged)
    }

    async fn commit_body(&self, received: Received) -> Result<(), Status> {
        *self.waiting_since.lock() = Some(Instant::now());
        if self.origin == Origin::Bank {
            failpoint::wait_while_armed("body_received").await;
        }
        received.commit().await?;
        trace_stage(
            "stored",
            self.upload.header.statement.get_round_id(),
            [self.id.bank],
        );
        failpoint::trigger(match self.origin {
            Origin::Bank => "body_stored",
            Origin::Node => "replica_stored",
        });
        Ok(())
    }

    /// Logs that the bank's bytes do not match its header. Another node's bytes say nothing about the bank.
    async fn report_mismatch(&self, bodies: &RoundBodies, refusal: Refusal) -> Status {
        let message = refusal.to_string();
        if self.origin == Origin::Node {
            return Status::data_loss(message);
        }
        let report = async {
            self.admit_body(false).await?;
            let reports = vec![(self.id, BodyReport::Mismatch(refusal.into()))];
            self.ingest.log_reports(bodies, reports).await
        };
        (report.await.err()).unwrap_or_else(|| Status::invalid_argument(message))
    }
}

impl Drop for OpenUpload {
    fn drop(&mut self) {
        self.ingest.transfers.remove_transfer(self.key);
        self.ingest.upload_queue.remove_upload(self.key);
    }
}
