//! The ingest role: it stores bodies on `f + 1` nodes and processes them where they lie. Every
//! coordinator has the role, and dedicated nodes run nothing else.

mod body_reads;
mod budget;
mod partial_sum;
mod reads;
mod replication;
mod segment;
mod store;
mod upload;

use std::{collections::HashMap, convert::Infallible, path::Path, sync::Arc, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use proofgate_core::{
    BankId, Role, SubmissionId,
    state::{BodyReport, Holder},
};
use proofgate_transport::{Router, Status};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

use self::{
    budget::Budget,
    partial_sum::PartialSum,
    replication::CopyStatistics,
    store::{BodyStore, RoundBodies},
};
use crate::{
    batcher::Batcher,
    blob_cache::BlobCache,
    link::Link,
    node::{Node, Tasks},
    rpc::{IngestLoad, ReportBodies},
    scheduling_probe::BankRuntimeProbes,
};

const MAX_REPORT_BATCH: usize = 256;
const CONCURRENT_REPORTS: usize = 2;
/// A report outlasts an election, so that a leader change does not make banks upload again.
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
const REPORT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// Bounds the bodies that are in memory for verifiers.
const MAX_READERS: usize = 16;

/// Runs a dedicated ingest node until SIGTERM or SIGINT.
pub async fn run_ingest(config_path: &Path) -> anyhow::Result<()> {
    let node = Node::load_file(config_path, Role::Ingest)?;
    let listener = node.bind_listener()?;
    let link = Link::new(node.clone());
    let mut tasks = Tasks::default();
    let address = node.config.get_advertised_address()?;
    let ingest = Ingest::start(&node, &link, Some(address), &mut tasks)?;
    let probes = BankRuntimeProbes::default();
    let router = ingest
        .add_routes(probes.add_tasks(Router::new()))
        .route(&ingest, reads::handle_read_blob);
    tasks.spawn(
        link.clone()
            .send_heartbeats(move || (Some(ingest.get_load()), probes.is_overloaded())),
    );
    tasks.serve(&node, listener, router, move |peer| link.authorize(peer));
    node.run_until_signal(&mut tasks).await
}

pub(crate) struct Ingest {
    node: Arc<Node>,
    link: Arc<Link>,
    address: Option<String>,
    store: Arc<BodyStore>,
    reports: Batcher<(u64, SubmissionId, BodyReport), u64>,
    /// Uploads and replicas have separate budgets, because an upload waits for a replica elsewhere.
    upload_budget: Budget,
    replica_budget: Budget,
    bank_uploads: Mutex<HashMap<BankId, upload::BankUploads>>,
    copies: CopyStatistics,
    readers: Arc<Semaphore>,
    partial_sum: Arc<tokio::sync::Mutex<Option<PartialSum>>>,
    blobs: BlobCache,
}

impl Ingest {
    pub fn start(
        node: &Arc<Node>,
        link: &Arc<Link>,
        address: Option<String>,
        tasks: &mut Tasks,
    ) -> anyhow::Result<Arc<Self>> {
        let report_link = link.clone();
        let ingest = Arc::new(Self {
            node: node.clone(),
            link: link.clone(),
            address,
            store: BodyStore::open(&node.config.data_directory, node.monitor.clone())?,
            reports: Batcher::start(MAX_REPORT_BATCH, CONCURRENT_REPORTS, move |reports| {
                send_reports(report_link.clone(), ReportBodies(reports))
            }),
            upload_budget: Budget::new(node.config.upload_memory_mib),
            replica_budget: Budget::new(node.config.upload_memory_mib),
            bank_uploads: Mutex::default(),
            copies: CopyStatistics::default(),
            readers: Arc::new(Semaphore::new(
                std::thread::available_parallelism()?
                    .get()
                    .clamp(2, MAX_READERS),
            )),
            partial_sum: Arc::default(),
            blobs: BlobCache::default(),
        });
        tasks.spawn(ingest.clone().sum_accepted());
        tasks.spawn(ingest.clone().delete_ended_rounds());
        Ok(ingest)
    }

    pub fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        router
            .route_upload(self, upload::handle_upload)
            .route_upload(self, upload::handle_replica)
            .route(self, replication::handle_repair)
            .route(self, reads::handle_fetch)
            .route(self, body_reads::handle_read_body)
            .route(self, reads::handle_read_proof)
            .route(self, partial_sum::handle_sum)
    }

    pub fn get_load(&self) -> IngestLoad {
        IngestLoad {
            address: self.address.clone(),
            upload_count: self.upload_budget.count_streams() + self.replica_budget.count_streams(),
            is_backlogged: self.upload_budget.is_backlogged(),
            receive_ms: self.replica_budget.get_receive_ms(),
            uploads: self.upload_budget.list_progress(),
            is_disk_failing: self.store.is_disk_failing(),
        }
    }

    fn get_holder(&self) -> Holder {
        Holder {
            node: self.node.principal,
            incarnation: self.node.incarnation,
        }
    }

    async fn open_round(&self, round: u64) -> Result<Arc<RoundBodies>, Status> {
        self.store
            .open_round(self.link.get_context(round).await?)
            .await
    }

    /// Logs `report`, and returns the log index.
    async fn report_body(
        &self,
        round: u64,
        submission: SubmissionId,
        report: BodyReport,
    ) -> Result<u64, Status> {
        self.reports.submit((round, submission, report)).await
    }

    /// Logs that this node lacks these bodies. If that fails, the next read reports it again.
    async fn report_lost(&self, round: u64, submissions: &[SubmissionId]) {
        join_all(
            submissions
                .iter()
                .map(|&submission| self.report_body(round, submission, BodyReport::Lost)),
        )
        .await;
    }

    async fn delete_ended_rounds(self: Arc<Self>) -> Infallible {
        let mut states = self.link.subscribe();
        loop {
            states.changed().await.expect("the link holds the sender");
            let state = self.link.get_state();
            self.store
                .delete_ended(state.view.certified_count, &state.view.proof_rounds)
                .await;
        }
    }
}

async fn send_reports(link: Arc<Link>, reports: ReportBodies) -> Result<u64, Status> {
    let start = Instant::now();
    loop {
        match link.call_leader(reports.clone(), REPORT_TIMEOUT).await {
            Err(_) if start.elapsed() < REPORT_TIMEOUT => sleep(REPORT_RETRY_DELAY).await,
            result => {
                return result.map_err(|status| {
                    Status::unavailable(format!("cannot reach the leader: {}", status.message()))
                });
            }
        }
    }
}
