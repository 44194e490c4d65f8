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
    placement::{SLOW_FACTOR, find_median},
    state::BodyReport,
    timeouts::SLOW_COPY_DELAY,
};
use proofgate_dataplane::body::{
    BLOCK_BYTES, BodyReader, Record, RecordReader, RoundBodies, SLOW_SENDER_MESSAGE, Transfer,
    UploadPlan, send_body,
};
use proofgate_proto::upload::{STATUS_INTERVAL, Upload, UploadStatus};
use proofgate_transport::{Client, Code, Endpoint, Status};
use tokio::time::Instant;

use super::{Ingest, reports::SignedReports};
use crate::{node::Node, view::View};

/// One TCP connection moves its send buffer, 4 MB by default, per round trip, and one core decrypts it.
const CONNECTIONS_PER_PARTNER: usize = 4;
/// A partner gets this long for its first status, or three times its recent delay if that is longer.
const MIN_FIRST_STATUS_TIMEOUT: Duration = Duration::from_millis(750);
/// A healthy copy is behind by this many round trips, which the handshake or TCP's slow start takes.
const COPY_ROUND_TRIP_COUNT: u32 = 5;
/// The delay is averaged over this time, so that a burst of catching up does not make a node slow.
const DELAY_TIME_CONSTANT: Duration = Duration::from_secs(1);
/// A node that gets no copies because it is slow is tried again after this long.
pub(super) const DELAY_WINDOW: Duration = Duration::from_secs(30);
/// A partner that failed is tried last for this long, by which time the leader knows whether it is down.
const FAILURE_WINDOW: Duration = Duration::from_secs(2);

/// The connections to other holders, and what this node has seen of them.
pub(super) struct Partners {
    /// Large bodies have their own connections, so that no other call waits behind them.
    bulk_clients: Vec<Client>,
    /// The moving average of the time by which each partner is behind, and when it was last measured.
    delays: Mutex<HashMap<Principal, (Duration, Instant)>>,
    failed_at: Mutex<HashMap<Principal, Instant>>,
    /// Each copy in progress holds a clone of its partner's token.
    tokens: Mutex<HashMap<Principal, Arc<()>>>,
}

impl Partners {
    pub fn new(node: &Node) -> Self {
        let create_client = |_| Client::new(&node.identity, node.config.proxy.as_ref());
        Self {
            bulk_clients: (0..CONNECTIONS_PER_PARTNER).map(create_client).collect(),
            delays: Mutex::default(),
            failed_at: Mutex::default(),
            tokens: Mutex::default(),
        }
    }

    /// Lists the recent delay of each partner, in milliseconds.
    pub fn list_delays(&self) -> Vec<(Principal, u32)> {
        let mut delays = self.delays.lock();
        delays.retain(|_, (_, measured_at)| measured_at.elapsed() < DELAY_WINDOW);
        (delays
            .iter()
            .map(|(&node, (delay, _))| (node, delay.as_millis() as u32)))
        .collect()
    }

    pub fn has_delay(&self, node: Principal) -> bool {
        self.delays.lock().contains_key(&node)
    }

    fn get_delay(&self, node: Principal) -> Duration {
        (self.delays.lock().get(&node)).map_or(Duration::ZERO, |&(delay, _)| delay)
    }

    /// A final sample replaces the mean: that of a test transfer, or the one with which a copy is given up.
    pub fn record_delay(&self, node: Principal, delay: Duration, is_final: bool) {
        let (mut delays, now) = (self.delays.lock(), Instant::now());
        let (mean, measured_at) = delays.entry(node).or_insert((Duration::ZERO, now));
        let interval = (now - std::mem::replace(measured_at, now)).min(STATUS_INTERVAL);
        let weight = interval
            .div_duration_f64(DELAY_TIME_CONSTANT)
            .max(is_final.into());
        *mean = mean.mul_f64(1.0 - weight) + delay.mul_f64(weight);
    }

    fn count_copies(&self, node: Principal) -> usize {
        (self.tokens.lock().get(&node)).map_or(0, |token| Arc::strong_count(token) - 1)
    }

    fn has_failed(&self, node: Principal) -> bool {
        (self.failed_at.lock().get(&node)).is_some_and(|time| time.elapsed() < FAILURE_WINDOW)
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
        let connection_index = rand::random_range(0..CONNECTIONS_PER_PARTNER);
        let client = match self.bodies.get_body_length() > BLOCK_BYTES {
            true => &ingest.partners.bulk_clients[connection_index],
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
        let context = self
            .ingest
            .leader_connection
            .get_state()
            .decisions
            .clone()?;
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
        if self.is_deferred.load(Relaxed) {
            return None;
        }
        let (received, partners) = (
            self.ingest.leader_connection.get_state(),
            &self.ingest.partners,
        );
        let (view, own) = (&received.view, self.ingest.node.principal);
        let failed = tried.iter().filter(|node| !holders.contains(node));
        (partners.failed_at.lock()).extend(failed.map(|&node| (node, Instant::now())));
        let get_site = |node: &Principal| view.registry.get_site(*node);
        let used_sites: Vec<_> = holders.iter().chain([&own]).filter_map(get_site).collect();
        let shares_site = |node| get_site(&node).is_some_and(|site| used_sites.contains(&site));
        let shares_verifier = |node| {
            let are_independent = |site| {
                (used_sites.iter()).all(|&used| received.verifier_sites.are_independent(used, site))
            };
            !get_site(&node).is_some_and(are_independent)
        };
        // The log counts a body only with copies at two sites. Nodes outside the ring are the last resort.
        let needs_other_site = holders.len() + 2 >= view.get_copy_count()
            && used_sites.iter().all(|&site| site == used_sites[0]);
        let ring = view.to_placement().list_successors(own);
        let others = view.list_available_ingest().map(|it| it.endpoint.principal);
        let target = (ring.iter().copied().chain(others))
            .filter(|&node| node != own && !(needs_other_site && shares_site(node)))
            .filter(|node| !tried.contains(node) && !self.is_obsolete.load(Relaxed))
            .min_by_key(|&node| {
                (
                    !ring.contains(&node),
                    shares_site(node),
                    partners.has_failed(node),
                    shares_verifier(node),
                    partners.count_copies(node),
                )
            })?;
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
            needs_verdict: holder_number <= view.verdict_site_count as usize
                || holder_number > view.get_copy_count(),
            awaits_credit: false,
            ..self.upload.clone()
        };
        (upload, RecordReader::new(&self.bodies, &self.record))
    }

    fn get_first_status_timeout(&self, target: Principal) -> Duration {
        let view = &self.ingest.leader_connection.get_state().view;
        MIN_FIRST_STATUS_TIMEOUT.max(3 * self.ingest.partners.get_delay(target))
            + view.get_timeouts().round_trip * COPY_ROUND_TRIP_COUNT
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
            Ok(UploadStatus::InProgress { credit: None, .. }) => return false,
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
        let (target, partners) = (target.principal, &self.ingest.partners);
        let credited_at = *(self.credited_at.lock().entry(target)).or_insert_with(Instant::now);
        let view = &self.ingest.leader_connection.get_state().view;
        let delay = (self
            .record
            .get_age(written_bytes)
            .min(credited_at.elapsed()))
        .saturating_sub(view.get_timeouts().round_trip * COPY_ROUND_TRIP_COUNT);
        let is_lagging = delay > SLOW_COPY_DELAY && self.is_outlier(view, target, delay);
        partners.record_delay(target, delay, is_lagging);
        is_lagging
    }
}

impl CopyPlan {
    /// Returns whether `delay` of `target` is far above that of most partners at other sites. Under
    /// saturation every copy lags, and each replacement adds load, so a copy is replaced once at most.
    fn is_outlier(&self, view: &View, target: Principal, delay: Duration) -> bool {
        let (own, partners) = (self.ingest.node.principal, &self.ingest.partners);
        let is_alternative = |&node: &Principal| {
            view.registry.count_sites([own, target, node]) == 3 && !partners.has_failed(node)
        };
        let mut delays_ms: Vec<_> = (partners.list_delays().into_iter())
            .filter_map(|(node, delay_ms)| is_alternative(&node).then_some(delay_ms))
            .collect();
        let placement = view.to_placement();
        self.credited_at.lock().len() < view.get_copy_count()
            && !placement.is_busy(target)
            && (placement.list_nodes()).any(|node| is_alternative(&node))
            && Duration::from_millis(find_median(&mut delays_ms).into()) * SLOW_FACTOR < delay
    }
}
