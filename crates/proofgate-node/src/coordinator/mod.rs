//! The coordinator. Each of its tasks reads the applied state, does what is missing and proposes a
//! command that is harmless when repeated, so none needs a recovery procedure.

mod access;
mod address;
mod attestations;
mod availability;
mod bank_api;
mod blob_files;
mod blobs;
mod claim_checks;
mod claim_review;
mod delivery;
mod distributor;
mod enrollment;
mod eviction;
mod exchange;
mod fallback_verifier;
mod finalizer;
mod fold_index;
mod folds;
mod header_queue;
mod intake;
mod keys;
mod leader;
mod mask_sums;
mod model_orders;
mod model_parts;
mod operator_api;
mod order_file;
mod promotions;
mod proof_copies;
mod proposals;
mod refusal_relay;
mod rejoin;
mod retained;
mod revocation;
mod round_reads;
mod salvage;
mod signing;
mod status;
mod suspended_reads;

use std::{path::Path, sync::Arc};

use anyhow::Context;
use futures::FutureExt;
use proofgate_core::Role;
use proofgate_transport::Router;
use tokio::sync::watch;

use self::{
    access::AccessGuard,
    attestations::Attestor,
    bank_api::BankApi,
    blobs::BlobStore,
    claim_checks::KeyHolder,
    delivery::BankDelivery,
    distributor::ResultDistributor,
    exchange::OwnSignatures,
    finalizer::{Components, FinalizerDriver},
    folds::FoldStore,
    header_queue::HeaderQueue,
    intake::Intake,
    keys::SubsetKeyGenerator,
    leader::{Leadership, LocalCoordinator},
    mask_sums::MaskSums,
    operator_api::OperatorApi,
    proof_copies::ProofCopier,
    refusal_relay::RefusalRelay,
    rejoin::{Rejoiner, check_own_keys},
    revocation::RevocationApi,
    round_reads::RoundReads,
    signing::{LocalSigner, StoredSigner},
    status::StatusReporter,
};
pub use self::{
    eviction::suspend_coordinator, salvage::SalvagedFiles, signing::create_wrapping_key,
};
use crate::{
    NodeConfig,
    history::History,
    ingest::Ingest,
    leader_connection::LeaderConnection,
    node::{Node, Tasks},
    raft::{Replica, format_disk},
};

/// Creates the storage of a founding coordinator. Call it once, before the first start.
pub fn format_coordinator(config: &NodeConfig) -> anyhow::Result<()> {
    format_disk(&*Node::load(config.clone(), Role::Coordinator)?)
}

/// Runs a coordinator until SIGTERM or SIGINT, after which a leader hands over, or a fatal error.
pub async fn run_coordinator(config_path: &Path) -> anyhow::Result<()> {
    let node = Node::load_file(config_path, Role::Coordinator)?;
    let id = node.get_coordinator_id();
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
    let replica = tokio::select! {
        replica = Replica::start(&node, eviction::get_recorded_epoch(&signer)) => replica?,
        never = leader_connection.watch_retention_during_start() => match never {},
    };
    ingest.attach_replica(&replica);
    let signer = LocalSigner::from_replica(signer, node.clone(), &replica);
    let key_holder = KeyHolder::new(node.clone(), replica.applied.clone(), signer.clone());
    let local_key_holder = key_holder.clone();
    let check_claims =
        move |request| (local_key_holder.clone().check_claims(id.into(), request)).boxed();
    _ = ingest.claim_client.local.set(Box::new(check_claims));
    let finalizer = create_finalizer(&node, &replica, &leader_connection, &signer)?;
    let applied = replica.applied.clone();
    let headers = Arc::new(HeaderQueue::default());
    let history = History::new(node.clone(), replica.clone(), leader_connection.clone());
    let components = &finalizer.components;
    let status = Arc::new(StatusReporter {
        node: node.clone(),
        replica: replica.clone(),
        applied: applied.clone(),
        leader_connection: leader_connection.clone(),
        history: history.clone(),
    });
    _ = node.monitor.cluster.set(Arc::downgrade(&status) as _);
    let attestor = Arc::new(Attestor {
        node: node.clone(),
        applied: applied.clone(),
        blobs: components.blobs.clone(),
        signer: signer.clone(),
    });
    let leadership = Leadership::new(LocalCoordinator {
        id,
        node: node.clone(),
        replica: replica.clone(),
        applied: applied.clone(),
        leader_connection: leader_connection.clone(),
        signer: signer.clone(),
        attestor: attestor.clone(),
        headers: headers.clone(),
        ingest: ingest.clone(),
        audit_failures: finalizer.audit_failures.subscribe(),
    });
    let intake = Arc::new(Intake {
        node: node.clone(),
        replica: replica.clone(),
        applied: applied.clone(),
        leader_connection: leader_connection.clone(),
        headers: headers.clone(),
        history: history.clone(),
        ingest: ingest.clone(),
    });

    tasks.spawn_fallible(replica.clone().wait_for_failure());
    tasks.spawn_fallible(leadership.clone().lead_when_elected());
    tasks.spawn(replica.clone().run_elections());
    tasks.spawn(replica.clone().watch_log_writes());
    tasks.spawn(replica.clone().watch_round_time(leader_connection.clone()));
    tasks.spawn(replica.clone().take_snapshots());
    tasks.spawn(replica.clone().compact_long_log());
    tasks.spawn(retained::sync_certificates(replica.clone()));
    tasks.spawn(signer.clone().follow_orders());
    tasks.spawn(address::follow_addresses(node.clone(), applied.clone()));
    tasks.spawn(history.clone().record_rounds());
    tasks.spawn(claim_review::review_claims(
        key_holder.clone(),
        leader_connection.clone(),
        finalizer.audit_failures.subscribe(),
    ));
    start_member_tasks(components, &ingest, &history, &mut tasks);
    let router = Router::new()
        .route(&key_holder, |holder: Arc<KeyHolder>, peer, request| {
            holder.check_claims(peer.principal, request)
        })
        .route(&replica, rejoin::handle_committee_changes)
        .route(&leader_connection, LeaderConnection::list_renewed_clients)
        .route(&attestor, Attestor::handle_request)
        .route(&history, History::handle_sync);
    let router = add_client_routes(router, components, intake, status);
    let router = start_finalizer(router, finalizer, &mut tasks);
    let router = leadership.add_routes(signer.add_routes(headers.add_routes(router)));
    let router = replica.add_routes(ingest.add_routes(router));
    let evictor = eviction::Evictor::start(&node, &applied, signer, false, &mut tasks)?;
    let guard = AccessGuard {
        applied,
        committees: node.consortium.to_chain()?,
        sources: Some((replica.clone(), leader_connection.clone())),
    };
    let router = guard.add_to(evictor.add_routes(router));
    tasks.serve(&node, listener, router, move |peer| {
        evictor.authorize_peer(peer)
    });
    tasks.spawn(
        leader_connection
            .send_heartbeats(move || (Some(ingest.get_load()), headers.is_overloaded())),
    );

    node.run_until_signal(&mut tasks).await?;
    replica.hand_over().await;
    Ok(())
}

/// Starts what each member does by itself: it keeps its vote and the retained proofs, offers subset keys, and verifies if no verifier does.
fn start_member_tasks(
    components: &Components,
    ingest: &Ingest,
    history: &Arc<History>,
    tasks: &mut Tasks,
) {
    let Components {
        node,
        replica,
        leader_connection,
        signer,
        blobs,
        ..
    } = components;
    let applied = &replica.applied;
    let proofs = ProofCopier::new(node, applied, leader_connection, blobs, &ingest.store);
    tasks.spawn(proofs.clone().maintain_proofs());
    let rejoiner = Arc::new(Rejoiner {
        proofs,
        history: history.clone(),
        node: node.clone(),
        replica: replica.clone(),
        applied: applied.clone(),
        leader_connection: leader_connection.clone(),
        signer: signer.clone(),
        blobs: blobs.clone(),
    });
    let key_generator = Arc::new(SubsetKeyGenerator {
        node: node.clone(),
        replica: replica.clone(),
        applied: applied.clone(),
        signer: signer.clone(),
    });
    tasks.spawn_fallible(rejoiner.maintain_vote());
    tasks.spawn(key_generator.offer_subset_keys());
    tasks.spawn(fallback_verifier::supervise_fallback_verifier(
        node.clone(),
        leader_connection.clone(),
    ));
}

/// Adds the RPCs of banks and operators.
fn add_client_routes(
    router: Router,
    components: &Components,
    intake: Arc<Intake>,
    status: Arc<StatusReporter>,
) -> Router {
    let Components {
        node,
        replica,
        leader_connection,
        signer,
        signatures,
        distributor,
        blobs,
        ..
    } = components;
    let applied = &replica.applied;
    let round_reads = Arc::new(RoundReads {
        node: node.clone(),
        replica: replica.clone(),
        signatures: signatures.clone(),
    });
    let delivery = Arc::new(BankDelivery {
        node: node.clone(),
        round_reads: round_reads.clone(),
        distributor: distributor.clone(),
        blobs: blobs.clone(),
    });
    let revocation_api = Arc::new(RevocationApi {
        history: status.history.clone(),
        node: node.clone(),
        replica: replica.clone(),
    });
    let operator_api = Arc::new(OperatorApi {
        proposals: proposals::ProposalStore::open(node, applied, signer.clone()),
        node: node.clone(),
        replica: replica.clone(),
        applied: applied.clone(),
        leader_connection: leader_connection.clone(),
        signer: signer.clone(),
        blobs: blobs.clone(),
        status,
    });
    let router = revocation_api.add_routes(delivery.add_routes(intake.add_routes(router)));
    let refusal_relay = Arc::new(RefusalRelay {
        node: node.clone(),
        replica: replica.clone(),
    });
    let router = refusal_relay.add_routes(router);
    let bank_api = Arc::new(BankApi {
        replica: replica.clone(),
        applied: applied.clone(),
        leader_connection: leader_connection.clone(),
        distributor: distributor.clone(),
        blobs: blobs.clone(),
        round_reads,
        intake,
        roster_index: Default::default(),
    });
    operator_api.add_routes(bank_api.add_routes(router))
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
        folds: FoldStore::open(
            node.sum_client.clone(),
            replica.clone(),
            leader_connection.clone(),
            blobs.clone(),
        )?,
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

/// Starts the tasks of `finalizer` and of its components, and adds their routes.
fn start_finalizer(router: Router, finalizer: FinalizerDriver, tasks: &mut Tasks) -> Router {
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
    let router = (signatures.add_routes(router))
        .route(blobs, BlobStore::handle_store)
        .route(folds, FoldStore::handle_store)
        .route(mask_sums, MaskSums::encrypt_sum)
        .route(mask_sums, MaskSums::release_sum)
        .route(distributor, ResultDistributor::handle_push);
    tasks.spawn(finalizer.finalize_rounds());
    router
}
