//! Forwards a bank's body to its other holders while it arrives.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use proofgate_core::{
    Principal, Signed,
    decision::Verdicts,
    flow::{CopyContext, PartnerLoad, Partners},
    state::BodyReport,
};
use proofgate_dataplane::body::{
    BLOCK_BYTES, BodyReader, Record, RoundBodies, SLOW_SENDER_MESSAGE, Transfer, UploadPlan,
    send_body,
};
use proofgate_proto::upload::{Upload, UploadStatus};
use proofgate_transport::{BulkClients, Code, Endpoint, Status};
use tokio::time::Instant;

use super::{Ingest, reports::SignedReports};
use crate::{leader_connection::ReceivedView, node::Node, view::IngestView};

/// The connections to other holders, and what this node has seen of them.
pub(super) struct PartnerLinks {
    /// Large bodies have their own connections, so that no other call waits behind them.
    bulk_clients: BulkClients,
    pub state: Mutex<Partners>,
    /// Each copy in progress holds a clone of its partner's token.
    tokens: Mutex<HashMap<Principal, Arc<()>>>,
}

impl PartnerLinks {
    pub fn new(node: &Node) -> Self {
        Self {
            bulk_clients: BulkClients::new(&node.identity, node.config.proxy.as_ref()),
            state: Mutex::default(),
            tokens: Mutex::default(),
        }
    }

    fn count_copies(&self, node: Principal) -> usize {
        (self.tokens.lock().get(&node)).map_or(0, |token| Arc::strong_count(token) - 1)
    }
}

/// What a partner returns for its copy.
#[derive(Clone)]
pub(super) struct StoredCopy {
    pub report: SignedReports,
    pub verdicts: Option<Arc<Signed<Verdicts>>>,
}

/// The copies of one upload.
pub(super) struct CopyPlan {
    pub ingest: Arc<Ingest>,
    pub bodies: Arc<RoundBodies>,
    pub record: Arc<Record>,
    pub upload: Upload,
    pub transfer: Arc<Transfer>,
    /// Set once a partner has found that the round does not need the body.
    pub is_obsolete: AtomicBool,
    /// Set once a partner that is short of memory has ended a copy of the incomplete body, which is as slow as its bank.
    pub is_deferred: AtomicBool,
    /// When each partner first granted credit. Before that it waits for the log, which is not its slowness.
    pub credited_at: Mutex<HashMap<Principal, Instant>>,
    pub tokens: Mutex<Vec<Arc<()>>>,
    pub call_count: AtomicUsize,
}

impl CopyPlan {
    /// Returns the statements of the other holders.
    pub async fn send_copies(self) -> Result<Vec<StoredCopy>, Status> {
        let ingest = &self.ingest;
        let client = match self.bodies.get_body_length() > BLOCK_BYTES {
            true if ingest.has_congested_links() => {
                ingest.partners.bulk_clients.get_shared_client()
            }
            true => &ingest.partners.bulk_clients.choose_client(),
            false => &ingest.node.client,
        };
        let partner_count = ingest.leader_connection.get_state().view.get_copy_count() - 1;
        let mut result = send_body(client, &self, partner_count).await;
        if result.is_err() && self.is_deferred.load(Relaxed) {
            self.record.wait_until_complete().await;
            self.is_deferred.store(false, Relaxed);
            self.call_count.store(0, Relaxed);
            self.credited_at.lock().clear();
            result = send_body(client, &self, partner_count).await;
        }
        // Whatever a partner answers, it is no fault of the bank.
        let copies = result.map_err(|status| {
            Status::unavailable(format!("cannot copy the body: {}", status.message()))
        })?;
        let partners = copies.iter().map(|copy| copy.report.signer);
        let holders = Vec::from_iter(partners.chain([ingest.node.principal]));
        match ingest
            .leader_connection
            .get_state()
            .view
            .can_store_body_on(&holders)
        {
            true => Ok(copies),
            false => Err(Status::unavailable("cannot copy the body to another site")),
        }
    }
}

impl UploadPlan for CopyPlan {
    type Output = StoredCopy;

    /// This node would be blamed for an invalid statement that it logs.
    fn check_result(&self, target: Principal, status: UploadStatus) -> Option<StoredCopy> {
        let UploadStatus::Copied { report, verdicts } = status else {
            return None;
        };
        let received = self.ingest.leader_connection.get_state();
        let context = &received.find_round(self.bodies.get_id())?.decisions;
        let (id, reports) = (self.upload.header.statement.compute_id(), &report.statement);
        let is_valid = report.signer == target
            && reports.reports.contains(&(id, BodyReport::Stored))
            && (context.verify_statement(&report, reports.announcement)).is_ok();
        let verdicts = verdicts.filter(|signed| {
            (context.verify_statement(signed, signed.statement.announcement)).is_ok()
        });
        is_valid.then_some(StoredCopy { report, verdicts })
    }

    fn choose_target(&self, holders: &[Principal], tried: &[Principal]) -> Option<Endpoint> {
        if self.is_deferred.load(Relaxed) || self.is_obsolete.load(Relaxed) {
            return None;
        }
        let (received, partners) = (
            self.ingest.leader_connection.get_state(),
            &self.ingest.partners,
        );
        let (view, context) = (&received.view, self.ingest.create_copy_context(&received));
        let target = partners.state.lock().choose_partner(
            &context,
            (holders, tried),
            |node| partners.count_copies(node),
            Instant::now().into(),
        )?;
        let token = partners.tokens.lock().entry(target).or_default().clone();
        self.tokens.lock().push(token);
        let partners = holders.iter().chain([&target]);
        (self.transfer).set_partners(
            partners
                .filter_map(|&node| view.find_endpoint(node))
                .collect(),
        );
        view.find_endpoint(target)
    }

    fn start_call(&self) -> (Upload, impl BodyReader) {
        // With more copies than verdicts, the last partners only store. A replacement may be for any partner.
        let view = &self.ingest.leader_connection.get_state().view;
        let holder_number = self.call_count.fetch_add(1, Relaxed) + 2;
        let upload = Upload {
            needs_verdict: holder_number
                <= view.get_task(self.bodies.get_id().task).verdict_site_count as usize
                || holder_number > view.get_copy_count(),
            ..self.upload.clone()
        };
        (upload, self.record.clone())
    }

    fn get_first_status_timeout(&self, target: Principal) -> Duration {
        let view = &self.ingest.leader_connection.get_state().view;
        let partners = self.ingest.partners.state.lock();
        partners.get_first_status_timeout(target, view.get_timeouts().round_trip)
    }

    fn observe_call(
        &self,
        target: &Endpoint,
        _: Instant,
        status: Result<&UploadStatus, &Status>,
    ) -> bool {
        let is_waiting = matches!(status, Ok(UploadStatus::InProgress { credit: None, .. }));
        self.transfer.set_copy_waiting(target.principal, is_waiting);
        let written_bytes = match status {
            Ok(UploadStatus::InProgress { credit: None, .. } | UploadStatus::Queued { .. }) => {
                return false;
            }
            Ok(UploadStatus::InProgress {
                credit: Some(credit),
                ..
            }) => credit.written_bytes,
            Ok(UploadStatus::Stored { .. } | UploadStatus::Copied { .. }) => self.upload.length,
            Err(status) => {
                (self.is_obsolete).fetch_or(status.code() == Code::FailedPrecondition, Relaxed);
                let is_deferred =
                    status.message().ends_with(SLOW_SENDER_MESSAGE) && !self.record.is_complete();
                self.is_deferred.fetch_or(is_deferred, Relaxed);
                // Another upload of the bank has preempted the copy, or has left wrong bytes there.
                if status.code() == Code::Aborted {
                    self.transfer.mark_disrupted();
                }
                return false;
            }
        };
        let (target, now) = (target.principal, Instant::now());
        let credited_at = *self.credited_at.lock().entry(target).or_insert(now);
        let age = self.record.get_age(written_bytes).min(now - credited_at);
        let received = self.ingest.leader_connection.get_state();
        let context = self.ingest.create_copy_context(&received);
        (self.ingest.partners.state.lock()).record_lag(&context, target, age, now.into());
        context.should_move(
            target,
            &Vec::from_iter(self.credited_at.lock().keys().copied()),
        )
    }
}

impl Ingest {
    fn has_congested_links(&self) -> bool {
        let received = self.leader_connection.get_state();
        let context = self.create_copy_context(&received);
        (self.partners.state.lock()).is_congested(&context, Instant::now().into())
    }

    pub(super) fn create_copy_context<'a>(&self, received: &'a ReceivedView) -> CopyContext<'a> {
        let view = &received.view;
        let describe_load = |node: &IngestView| {
            let load = PartnerLoad {
                write_rate: node.write_rate,
                idle_millicores: node.idle_millicores,
                is_busy: node.is_busy,
            };
            (node.endpoint.principal, load)
        };
        CopyContext {
            own: self.node.principal,
            registry: &view.registry,
            placement: &view.placement,
            loads: view.list_available_ingest().map(describe_load).collect(),
            round_trip: view.get_timeouts().round_trip,
            verifier_sites: &received.verifier_sites,
            copy_count: view.get_copy_count(),
            download_count: self.node.bank_downloads.count_open(),
        }
    }
}
