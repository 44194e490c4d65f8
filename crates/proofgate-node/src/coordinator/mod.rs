//! The coordinator. Each of its tasks reads the applied state, does what is missing and proposes a
//! command that is harmless when repeated, so none needs a recovery procedure.

mod access;
mod address;
mod archive_holds;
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
mod fold_files;
mod fold_index;
mod folds;
mod header_queue;
mod held_copies;
mod intake;
mod keys;
mod leader;
mod mask_sums;
mod model_orders;
mod model_parts;
mod operator_api;
mod order_file;
mod order_file_v1;
mod order_log;
mod participant_file;
mod promotions;
mod proof_copies;
mod proposals;
mod refill;
mod refusal_relay;
mod rejoin;
mod renewals;
mod retained;
mod revocation;
mod round_reads;
mod salvage;
mod signing;
mod status;
mod step_record;
mod suspended_reads;
mod task;
mod task_records;
mod task_signers;
mod task_supervisor;

use std::{path::Path, sync::Arc};

use anyhow::Context;
use futures::FutureExt;
use proofgate_core::Role;
use proofgate_transport::{Router, TaskRouters};

use self::{
    access::AccessGuard,
    header_queue::HeaderQueue,
    leader::Leadership,
    proposals::ProposalStore,
    rejoin::{Rejoiner, check_own_keys},
    signing::{LocalSigner, StoredSigner},
    task::{RunningTasks, SharedComponents},
    task_signers::TaskSigners,
};
pub use self::{
    eviction::suspend_coordinator, salvage::SalvagedFiles, signing::create_wrapping_key,
};
use crate::{
    NodeConfig,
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
    let applied = replica.applied.clone();
    if signer.summarize_record().order_record.is_none() && !replica.has_log().await? {
        // The alarm names a failed write, which is repeated before the coordinator signs or asks for a vote.
        _ = signer.set_refilled(true).await;
    }
    tasks.spawn(refill::verify_refill(signer.clone(), applied.clone()));
    let headers = Arc::new(HeaderQueue::new(&node));
    let shared = Arc::new(SharedComponents {
        cluster: replica.clone(),
        leader_connection: leader_connection.clone(),
        ingest: ingest.clone(),
        headers: headers.clone(),
        proposals: ProposalStore::open(&node, &applied, signer.clone()),
        signers: TaskSigners::new(signer.clone(), &node, &applied),
        routers: TaskRouters::default(),
        running: RunningTasks::default(),
    });
    let default_task = shared
        .start_task(&node, &replica, &signer, &mut tasks)
        .await?;
    let running = shared.running.clone();
    let check_claims = move |request| running.clone().check_claims(id.into(), request).boxed();
    _ = ingest.claim_client.local.set(Box::new(check_claims));
    let leadership = Leadership::new(default_task.coordinator.clone());
    let rejoiner = Arc::new(Rejoiner {
        node: node.clone(),
        replica: replica.clone(),
        applied: applied.clone(),
        leader_connection: leader_connection.clone(),
        signer,
        tasks: shared.running.clone(),
    });

    tasks.spawn_fallible(replica.clone().wait_for_failure());
    tasks.spawn_fallible(leadership.clone().lead_when_elected());
    tasks.spawn_fallible(rejoiner.maintain_vote());
    tasks.spawn_fallible(task_supervisor::start_further_tasks(
        node.clone(),
        shared.clone(),
        leadership.clone(),
    ));
    tasks.spawn(replica.clone().run_elections());
    tasks.spawn(replica.clone().watch_log_writes());
    tasks.spawn(replica.clone().take_snapshots());
    tasks.spawn(replica.clone().compact_long_log());
    tasks.spawn(address::follow_addresses(node.clone(), applied.clone()));
    tasks.spawn(fallback_verifier::supervise_fallback_verifier(
        node.clone(),
        leader_connection.clone(),
    ));

    let router = Router::new()
        .route_tasks(&shared.routers)
        .route(
            &Arc::new((replica.clone(), leader_connection.clone())),
            rejoin::handle_committee_changes,
        )
        .route(&replica, task_supervisor::list_tasks)
        .route(&leader_connection, LeaderConnection::list_renewed_clients);
    let router = default_task.add_shared_routes(shared.running.add_routes(router));
    let router = leadership.add_routes(headers.add_routes(router));
    let router = replica.add_routes(ingest.add_routes(router));
    let evictor = eviction::Evictor::start(&node, &applied, &shared.signers, false, &mut tasks)?;
    let guard = AccessGuard {
        applied,
        committees: node.consortium.to_chain()?,
        sources: Some((replica.clone(), leader_connection.clone())),
    };
    let router = guard.add_to(evictor.add_routes(router));
    tasks.serve(&node, listener, router, move |peer| {
        evictor.authorize_peer(peer)
    });
    tasks.spawn(leader_connection.send_heartbeats(move || {
        let mut load = ingest.get_load();
        load.has_late_threads = headers.probes.was_overloaded();
        (Some(load), headers.is_overloaded())
    }));
    node.run_until_signal(&mut tasks).await?;
    replica.hand_over().await;
    Ok(())
}
