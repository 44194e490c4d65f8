//! The ingest role: it stores bodies and processes them where they lie. Every coordinator has the role,
//! and dedicated nodes run nothing else.

mod admission;
mod bank_polls;
mod batches;
mod body_memory;
mod disk_space;
mod header_entry;
mod heartbeat_limit;
mod held_bodies;
mod idle_cores;
mod last_bytes;
mod link_test;
mod partial_sum;
mod proof_queue;
mod reads;
mod replication;
mod reports;
mod task_routes;
mod transfers;
mod unreachable;
mod upload;
mod upload_queue;
mod upload_turns;

use std::{
    convert::Infallible,
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::Context;
use proofgate_core::{Role, RoundId, TaskId};
use proofgate_dataplane::body::{BodyStore, RoundBodies};
use proofgate_proto::{MIB, bank::ReadProof};
use proofgate_transport::{Router, Status, TaskRouters};
use tokio::{sync::Semaphore, time::Instant};

pub(crate) use self::{
    admission::{check_admission, needs_upload},
    reports::log_batches,
};
use self::{
    bank_polls::BankPolls,
    batches::Batches,
    disk_space::DiskSpace,
    header_entry::WaitingHeaders,
    heartbeat_limit::{limit_closed_uploads, limit_entries},
    last_bytes::LastBytes,
    proof_queue::ProofQueue,
    replication::PartnerLinks,
    reports::SignedReports,
    transfers::Transfers,
    unreachable::UnreachableNodes,
    upload_queue::UploadQueue,
    upload_turns::TurnTable,
};
use crate::{
    bank_downloads::group_by_task,
    claim_client::ClaimClient,
    files::{prepare_directory, retry_while_full},
    leader_connection::LeaderConnection,
    node::{Node, Tasks},
    raft::Replica,
    rpc::IngestLoad,
    scheduling_probe::BankRuntimeProbes,
};

/// Bounds the reads that are in memory for verifiers.
const MAX_READERS: usize = 16;

/// Runs a dedicated ingest node until SIGTERM or SIGINT.
pub async fn run_ingest(config_path: &Path) -> anyhow::Result<()> {
    let node = Node::load_file(config_path, Role::Ingest)?;
    let listener = node.bind_listener()?;
    let leader_connection = LeaderConnection::new(node.clone());
    let mut tasks = Tasks::default();
    let address = node.config.get_advertised_address()?;
    let ingest = Ingest::start(&node, &leader_connection, Some(address), &mut tasks)?;
    let probes = BankRuntimeProbes::default();
    let task_routers = TaskRouters::default();
    let router = ingest
        .add_routes(probes.add_tasks(Router::new()))
        .route_tasks(&task_routers);
    tasks.spawn(task_routes::serve_tasks(ingest.clone(), task_routers));
    tasks.spawn(leader_connection.clone().send_heartbeats(move || {
        let lacks_files = ingest.node.check_file_limit();
        (
            Some(ingest.get_load()),
            probes.is_overloaded() || lacks_files,
        )
    }));
    tasks.spawn_fallible(leader_connection.clone().watch_own_revocation());
    let connection = leader_connection.clone();
    let router =
        router.set_guard(move |peer, path| connection.clone().check_call(None, peer, path));
    tasks.serve(&node, listener, router, move |peer| {
        leader_connection.authorize(peer)
    });
    node.run_until_signal(&mut tasks).await
}

fn open_body_store(node: &Node, disk_space: Arc<DiskSpace>) -> anyhow::Result<Arc<BodyStore>> {
    let directory = node.config.data_directory.join("bodies");
    let memory_bytes = node.config.upload_memory_mib as usize * MIB;
    let open = || {
        prepare_directory(&node.config.data_directory)?;
        BodyStore::open(
            &directory,
            node.consortium.get_default_task(),
            memory_bytes,
            disk_space.clone(),
        )
    };
    retry_while_full(open).with_context(|| format!("cannot open {}", directory.display()))
}

/// Opens the bodies and proofs of a node that takes no uploads.
pub(crate) fn open_stored_bodies(node: &Node) -> anyhow::Result<Arc<BodyStore>> {
    open_body_store(node, DiskSpace::new(node.monitor.clone()))
}

pub(crate) struct Ingest {
    node: Arc<Node>,
    leader_connection: Arc<LeaderConnection>,
    address: Option<String>,
    pub store: Arc<BodyStore>,
    /// The log of a coordinator. A dedicated node asks the leader instead.
    replica: OnceLock<Arc<Replica>>,
    pub claim_client: Arc<ClaimClient>,
    proofs: ProofQueue,
    batches: Batches,
    headers: WaitingHeaders,
    transfers: Transfers,
    last_bytes: LastBytes,
    upload_queue: UploadQueue,
    upload_turns: TurnTable,
    pub bank_polls: BankPolls,
    unreachable_nodes: UnreachableNodes,
    partners: PartnerLinks,
    disk_space: Arc<DiskSpace>,
    idle_meter: parking_lot::Mutex<idle_cores::IdleMeter>,
    readers: Arc<Semaphore>,
}

impl Ingest {
    pub fn start(
        node: &Arc<Node>,
        leader_connection: &Arc<LeaderConnection>,
        address: Option<String>,
        tasks: &mut Tasks,
    ) -> anyhow::Result<Arc<Self>> {
        let disk_space = DiskSpace::new(node.monitor.clone());
        let store = open_body_store(node, disk_space.clone())?;
        let reader_count = std::thread::available_parallelism()?.get();
        let ingest = Arc::new(Self {
            node: node.clone(),
            leader_connection: leader_connection.clone(),
            address,
            store,
            replica: OnceLock::new(),
            claim_client: ClaimClient::new(node, leader_connection),
            proofs: ProofQueue::default(),
            batches: Batches::default(),
            headers: WaitingHeaders::default(),
            transfers: Transfers::default(),
            last_bytes: LastBytes::default(),
            upload_queue: UploadQueue::default(),
            upload_turns: TurnTable::default(),
            bank_polls: BankPolls::default(),
            unreachable_nodes: UnreachableNodes::default(),
            partners: PartnerLinks::new(node),
            disk_space,
            idle_meter: Default::default(),
            readers: Arc::new(Semaphore::new(reader_count.clamp(2, MAX_READERS))),
        });
        tasks.spawn(ingest.store.spill_bodies());
        tasks.spawn(ingest.clone().manage_body_memory());
        tasks.spawn(ingest.clone().track_held_bodies());
        tasks.spawn(ingest.clone().free_ended_rounds());
        tasks.spawn(ingest.clone().delete_ended_rounds());
        tasks.spawn(ingest.clone().control_admission());
        tasks.spawn(ingest.clone().test_links());
        tasks.spawn(ingest.clone().watch_disk_space());
        Ok(ingest)
    }

    pub fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        partial_sum::add_routes(router, self)
            .route_upload(self, upload::handle_upload)
            .route(self, reads::handle_read_body)
            .route(self, reads::handle_fetch)
            .route(self, unreachable::handle_silence)
            .route(self, held_bodies::handle_list)
            .route(self, task_routes::handle_is_public)
            .route(self, proof_queue::handle_take)
    }

    /// Adds the RPC with which the members of `task` read its proofs.
    pub fn add_task_routes(self: &Arc<Self>, router: Router, task: TaskId) -> Router {
        router.route(self, move |ingest, peer, request: ReadProof| async move {
            if request.round.task != task {
                return Err(Status::invalid_argument(format!(
                    "expected a round of task {task:.8}"
                )));
            }
            reads::handle_read_proof(ingest, peer, request).await
        })
    }

    /// Has a coordinator's ingest role read and write the log through `replica`. Call it before serving.
    pub fn attach_replica(&self, replica: &Arc<Replica>) {
        self.replica.get_or_init(|| replica.clone());
    }

    /// Returns the load, and the progress of uploads since the previous call.
    pub fn get_load(&self) -> IngestLoad {
        let (uploads, has_backlog) = self.transfers.sample_uploads();
        let copy_delays = (self.partners.state.lock()).list_delays(Instant::now().into());
        let received = self.leader_connection.get_state();
        let closed =
            (self.last_bytes).list_closed(&uploads, |it| received.find_round(it).is_some());
        let downloads = self.node.bank_downloads.list_banks(&received.view);
        let mut blocked_tasks = self.list_blocked_tasks(&received);
        let is_disk_failing =
            !blocked_tasks.is_empty() && blocked_tasks.len() == received.rounds.len();
        blocked_tasks.retain(|_| !is_disk_failing);
        IngestLoad {
            closed_uploads: limit_closed_uploads(closed, uploads.len()),
            address: self.address.clone(),
            raft_id: self.replica.get().map(|replica| replica.get_raft_id()),
            upload_count: self.transfers.count_open(),
            uploads: limit_entries(uploads, |upload| upload.submission.bank),
            completed_upload_count: self.transfers.count_completed(),
            bank_polls: (self.replica.get()).map_or_else(Vec::new, |replica| {
                let polls = self
                    .bank_polls
                    .list_polls(&replica.applied.read(), received.view.get_copy_count());
                limit_entries(polls, |poll| poll.submission.bank)
            }),
            is_saturated: self.upload_queue.has_backlog(),
            is_backlogged: has_backlog
                || self.upload_queue.has_backlog()
                || self.store.is_memory_exhausted(),
            has_late_threads: false,
            verdict_latency_ms: self.proofs.get_latency().as_millis() as u32,
            copy_delays,
            write_rate: self.store.get_write_rate(),
            idle_millicores: self.idle_meter.lock().measure_millicores(),
            is_disk_slow: (self.replica.get()).is_some_and(|replica| replica.is_disk_slow()),
            downloading_banks: group_by_task(limit_entries(downloads, |it| it.1)),
            is_disk_failing,
            blocked_tasks,
            disk_reserve: *self.disk_space.own_reserve.lock(),
        }
    }

    fn get_leader_change_timeout(&self) -> Duration {
        (self.leader_connection.get_state().view.get_timeouts()).compute_leader_change_timeout()
    }

    /// Returns whether banks should upload to this node.
    fn takes_bodies(&self) -> bool {
        (self.leader_connection.get_state().view.placement).contains(self.node.principal)
    }

    async fn open_round(&self, round: RoundId) -> Result<Arc<RoundBodies>, Status> {
        let round = self.leader_connection.get_round(round).await?;
        (self.store).open_round(round.context, round.digest, round.retains_proofs)
    }

    /// Unlike [`Self::delete_ended_rounds`], this goes on while the disk hangs.
    async fn free_ended_rounds(self: Arc<Self>) -> Infallible {
        let mut receiver = self.leader_connection.subscribe_to_retention();
        loop {
            (receiver.changed().await).expect("the connection holds the sender");
            for (task, retention) in receiver.borrow_and_update().clone() {
                (self.proofs).forget_ended(task.to_round(retention.certified_count));
                self.store.free_ended(task, &retention);
            }
        }
    }

    async fn delete_ended_rounds(self: Arc<Self>) -> Infallible {
        let mut receiver = self.leader_connection.subscribe_to_retention();
        loop {
            (receiver.changed().await).expect("the connection holds the sender");
            let retentions = receiver.borrow_and_update().clone();
            for (task, retention) in retentions {
                self.store.delete_ended(task, &retention).await;
            }
        }
    }
}
