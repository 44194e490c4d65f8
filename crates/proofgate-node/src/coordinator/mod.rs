//! The coordinator. Each of its tasks reads the applied state, does what is missing and proposes a
//! command that is harmless when repeated, so none needs a recovery procedure.

mod bank_api;
mod blob_files;
mod blobs;
mod claim_checks;
mod claim_review;
mod delivery;
mod distributor;
mod eviction;
mod exchange;
mod fallback_verifier;
mod finalizer;
mod folds;
mod header_queue;
mod intake;
mod keys;
mod leader;
mod mask_sums;
mod model_parts;
mod operator_api;
mod rejoin;
mod revocation;
mod round_reads;
mod signing;
mod status;

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use futures::FutureExt;
use parking_lot::RwLock;
use proofgate_core::{CoordinatorId, Member, PublicKey, Role};
use proofgate_transport::{Endpoint, Router};
use tokio::sync::watch;

use self::{
    blobs::BlobStore,
    claim_checks::KeyHolder,
    distributor::ResultDistributor,
    exchange::OwnSignatures,
    finalizer::{AuditFailures, Components, FinalizerDriver},
    folds::FoldStore,
    header_queue::HeaderQueue,
    leader::Leader,
    mask_sums::MaskSums,
    round_reads::RoundReads,
    signing::{LocalSigner, StoredSigner},
};
pub use self::{eviction::suspend_coordinator, signing::create_wrapping_key};
use crate::{
    NodeConfig,
    history::History,
    ingest::Ingest,
    leader_connection::LeaderConnection,
    node::{Node, Tasks},
    raft::{AppliedState, Replica, format_disk},
};

/// The pause before a task repeats a step that failed.
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Creates the storage of a founding coordinator. Call it once, before the first start.
pub fn format_coordinator(config: &NodeConfig) -> anyhow::Result<()> {
    format_disk(&*Node::load(config.clone(), Role::Coordinator)?)
}

/// Runs a coordinator until SIGTERM or SIGINT, after which a leader hands over, or a fatal error.
pub async fn run_coordinator(config_path: &Path) -> anyhow::Result<()> {
    let node = Node::load_file(config_path, Role::Coordinator)?;
    let id = CoordinatorId(node.principal.id);
    let signer = StoredSigner::open(&node)?;
    let founder = node
        .consortium
        .coordinators
        .iter()
        .find(|member| member.id == id);
    if let Some(member) = founder {
        check_own_keys(&node, signer.get_wrapping_key(), member).with_context(|| {
            format!(
                "coordinator {id} differs from its entry in {}",
                node.config.consortium.display()
            )
        })?;
    }
    if let Some(state) = eviction::load_suspended_state(&node, &signer)? {
        return eviction::run_suspended(node, signer, state).await;
    }
    let listener = node.bind_listener()?;
    let leader_connection = LeaderConnection::new(node.clone());
    let mut tasks = Tasks::default();
    // The leader takes a coordinator's address from the committee.
    let ingest = Ingest::start(&node, &leader_connection, None, &mut tasks)?;
    let replica = Replica::start(&node).await?;
    ingest.attach_replica(&replica);
    let signer = LocalSigner::from_replica(signer, node.clone(), &replica);
    let key_holder = KeyHolder::new(node.clone(), replica.applied.clone(), signer.clone());
    let local_key_holder = key_holder.clone();
    let check_claims =
        move |request| (local_key_holder.clone().check_claims(id.into(), request)).boxed();
    _ = ingest.claim_client.local.set(Box::new(check_claims));
    let finalizer = create_finalizer(&node, &replica, &leader_connection, &signer)?;
    let coordinator = Arc::new(Coordinator {
        id,
        node: node.clone(),
        leader_connection: leader_connection.clone(),
        applied: replica.applied.clone(),
        replica: replica.clone(),
        blobs: finalizer.components.blobs.clone(),
        distributor: finalizer.components.distributor.clone(),
        headers: HeaderQueue::default(),
        roster_index: Default::default(),
        history: History::new(node.clone(), replica.clone(), leader_connection.clone()),
        ingest: ingest.clone(),
        round_reads: RoundReads {
            node: node.clone(),
            replica: replica.clone(),
            signatures: finalizer.components.signatures.clone(),
        },
        signer,
        audit_failures: finalizer.audit_failures.subscribe(),
        leader: RwLock::default(),
    });
    let monitored = Arc::downgrade(&coordinator);
    _ = node
        .monitor
        .status_source
        .set(Box::new(move || Some(monitored.upgrade()?.get_status())));
    _ = (node.monitor.history).set(Arc::downgrade(&coordinator.history));

    tasks.spawn_fallible(replica.clone().wait_for_failure());
    tasks.spawn_fallible(coordinator.clone().maintain_vote());
    tasks.spawn_fallible(coordinator.clone().lead_when_elected());
    tasks.spawn(replica.clone().watch_leader());
    tasks.spawn(replica.clone().watch_round_time(leader_connection.clone()));
    tasks.spawn(replica.clone().take_snapshots());
    tasks.spawn(coordinator.clone().offer_subset_keys());
    tasks.spawn(coordinator.clone().supervise_fallback_verifier());
    tasks.spawn(coordinator.history.clone().record_rounds());
    tasks.spawn(claim_review::review_claims(
        key_holder.clone(),
        leader_connection.clone(),
        coordinator.audit_failures.clone(),
    ));
    let router = start_finalizer(finalizer, &mut tasks)
        .route(&key_holder, |holder: Arc<KeyHolder>, peer, request| {
            holder.check_claims(peer.principal, request)
        });
    let router = coordinator.headers.probes.add_tasks(router);
    let router = coordinator.add_routes(replica.add_routes(ingest.add_routes(router)));
    let applied = replica.applied.clone();
    let evictor = eviction::Evictor::start(
        &node,
        &applied,
        coordinator.signer.clone(),
        false,
        &mut tasks,
    )?;
    let router = evictor.add_routes(router);
    tasks.serve(&node, listener, router, move |peer| {
        evictor.authorize_peer(peer)
    });
    tasks.spawn(
        leader_connection.send_heartbeats(move || {
            (Some(ingest.get_load()), coordinator.headers.is_overloaded())
        }),
    );

    node.run_until_signal(&mut tasks).await?;
    replica.hand_over().await;
    Ok(())
}

/// Creates the components that take a round from its acceptances to its result.
fn create_finalizer(
    node: &Arc<Node>,
    replica: &Arc<Replica>,
    leader_connection: &Arc<LeaderConnection>,
    signer: &LocalSigner,
) -> anyhow::Result<FinalizerDriver> {
    let applied = &replica.applied;
    let blobs = BlobStore::open(node.clone(), replica.clone(), leader_connection.clone())?;
    let components = Components {
        node: node.clone(),
        replica: replica.clone(),
        leader_connection: leader_connection.clone(),
        signer: signer.clone(),
        signatures: OwnSignatures::new(
            signer.run_step(|signer, _| Ok(signer.get_first_unsigned_round()))?,
        ),
        folds: FoldStore::new(
            node.sum_client.clone(),
            applied.clone(),
            leader_connection.clone(),
            blobs.clone(),
        ),
        mask_sums: MaskSums::new(node.clone(), applied.clone(), signer.clone()),
        distributor: ResultDistributor::new(
            node.clone(),
            applied.clone(),
            leader_connection.clone(),
            blobs.clone(),
        ),
        blobs,
    };
    Ok(FinalizerDriver {
        components,
        audit_failures: watch::Sender::default(),
    })
}

/// Starts the tasks of `finalizer` and of its components, and returns their routes.
fn start_finalizer(finalizer: FinalizerDriver, tasks: &mut Tasks) -> Router {
    let Components {
        signatures,
        blobs,
        folds,
        mask_sums,
        distributor,
        ..
    } = &finalizer.components;
    tasks.spawn(blobs.clone().maintain_blobs());
    tasks.spawn(folds.clone().delete_superseded());
    tasks.spawn(mask_sums.clone().sum_rounds());
    tasks.spawn(distributor.clone().push_certificates());
    let router = (signatures.add_routes(Router::new()))
        .route(blobs, BlobStore::handle_store)
        .route(folds, FoldStore::handle_store)
        .route(mask_sums, MaskSums::encrypt_sum)
        .route(mask_sums, MaskSums::release_sum)
        .route(distributor, ResultDistributor::handle_push);
    tasks.spawn(finalizer.finalize_rounds());
    router
}

/// Checks that the keys of this coordinator are those that the committee lists for it.
fn check_own_keys(node: &Node, wrapping_key: PublicKey, member: &Member) -> anyhow::Result<()> {
    let signing_key = node.identity.get_public_key();
    ensure!(
        member.signing_key == signing_key,
        "expected signing_key {}, found {signing_key}",
        member.signing_key
    );
    ensure!(
        member.wrapping_key == wrapping_key,
        "expected wrapping_key {}, found {wrapping_key}",
        member.wrapping_key
    );
    Ok(())
}

struct Coordinator {
    id: CoordinatorId,
    node: Arc<Node>,
    leader_connection: Arc<LeaderConnection>,
    replica: Arc<Replica>,
    applied: Arc<AppliedState>,
    blobs: Arc<BlobStore>,
    signer: LocalSigner,
    headers: HeaderQueue,
    history: Arc<History>,
    ingest: Arc<Ingest>,
    round_reads: RoundReads,
    roster_index: parking_lot::Mutex<delivery::RosterIndex>,
    distributor: Arc<ResultDistributor>,
    audit_failures: watch::Receiver<AuditFailures>,
    /// Set while this coordinator leads.
    leader: RwLock<Option<Arc<Leader>>>,
}

impl Coordinator {
    fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        let router = router
            .route(self, rejoin::handle_committee_changes)
            .route(self, intake::handle_admission)
            .route(self, intake::handle_commit)
            .route(self, intake::handle_sign_refusal)
            .route(self, intake::handle_submit)
            .route(self, header_queue::handle_flush)
            .route(&self.history, History::handle_sync)
            .route_download(self, delivery::handle_read)
            .route_download(self, delivery::handle_subscription);
        let router = self.signer.add_routes(router);
        let router = bank_api::add_routes(router, self);
        let router = operator_api::add_routes(router, self);
        leader::add_routes(router, self)
    }

    /// Lists the other members of the latest committee.
    fn list_peers(&self) -> Vec<Endpoint> {
        self.applied.list_peers(self.node.principal)
    }
}
