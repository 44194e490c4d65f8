//! The components that a coordinator runs once for each task, and their RPCs.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::RwLock;
use proofgate_core::{
    Principal, Signed, TaskId,
    decision::ClaimChecks,
    state::{Operation, Order},
};
use proofgate_proto::operator::{LoadModel, Operate};
use proofgate_transport::{Peer, Router, Status, TaskRouters};
use tokio::sync::watch;

use super::{
    access::AccessGuard,
    archive_holds::ArchiveHolds,
    attestations::Attestor,
    bank_api::BankApi,
    blobs::BlobStore,
    claim_checks::KeyHolder,
    claim_review,
    delivery::BankDelivery,
    distributor::ResultDistributor,
    exchange::OwnSignatures,
    finalizer::{Components, FinalizerDriver, ParticipantWriter},
    fold_files::FoldFiles,
    folds::FoldRunner,
    header_queue::HeaderQueue,
    held_copies::HeldRoundCopier,
    intake::Intake,
    keys::SubsetKeyGenerator,
    leader::LocalCoordinator,
    mask_sums::MaskSums,
    model_orders,
    operator_api::{self, OperatorApi},
    proof_copies::ProofCopier,
    proposals::ProposalStore,
    refusal_relay::RefusalRelay,
    retained,
    revocation::RevocationApi,
    round_reads::RoundReads,
    signing::LocalSigner,
    status::StatusReporter,
    task_signers::TaskSigners,
};
use crate::{
    history::History,
    ingest::Ingest,
    leader_connection::LeaderConnection,
    node::{Node, Tasks, to_retry},
    raft::{AppliedState, Replica},
    rpc::CheckMaskClaims,
};

/// What all tasks of a coordinator share.
pub(super) struct SharedComponents {
    /// The replica of the default task.
    pub cluster: Arc<Replica>,
    pub leader_connection: Arc<LeaderConnection>,
    pub ingest: Arc<Ingest>,
    pub headers: Arc<HeaderQueue>,
    pub proposals: Arc<ProposalStore>,
    pub signers: Arc<TaskSigners>,
    pub routers: TaskRouters,
    pub running: RunningTasks,
}

/// The components of one task that the whole coordinator uses.
pub(super) struct RunningTask {
    pub applied: Arc<AppliedState>,
    pub coordinator: Arc<LocalCoordinator>,
    pub history: Arc<History>,
    key_holder: Arc<KeyHolder>,
    intake: Arc<Intake>,
    operator_api: Arc<OperatorApi>,
    proofs: Arc<ProofCopier>,
    held_rounds: Arc<HeldRoundCopier>,
}

impl RunningTask {
    /// Records the orders, and copies the models, the proofs and the held rounds that this disk lacks.
    pub async fn restore_data(&self) -> Result<(), Status> {
        self.coordinator.signer.record_orders().await?;
        self.operator_api.blobs.restore_blobs(u64::MAX).await?;
        self.proofs.restore_proofs().await?;
        self.held_rounds.restore_rounds().await
    }

    /// Adds the RPCs that the components of the default task serve for all tasks.
    pub fn add_shared_routes(&self, router: Router) -> Router {
        self.operator_api
            .add_shared_routes(self.intake.add_shared_routes(router))
    }
}

/// The tasks that have started, the default one included. Clones share them.
#[derive(Clone, Default)]
pub(super) struct RunningTasks(Arc<RwLock<BTreeMap<TaskId, Arc<RunningTask>>>>);

impl RunningTasks {
    pub fn list_tasks(&self) -> Vec<Arc<RunningTask>> {
        self.0.read().values().cloned().collect()
    }

    pub fn get_task(&self, task: TaskId) -> Result<Arc<RunningTask>, Status> {
        (self.0.read().get(&task).cloned())
            .ok_or_else(|| to_retry(format!("this coordinator has no task {task:.8} yet")))
    }

    /// Adds the RPCs whose requests name their task themselves.
    pub fn add_routes(&self, router: Router) -> Router {
        let tasks = &Arc::new(self.clone());
        router
            .route(tasks, |tasks: Arc<Self>, peer: Peer, request| {
                Self::clone(&tasks).check_claims(peer.principal, request)
            })
            .route(tasks, async |tasks: Arc<Self>, peer, request: Operate| {
                operator_api::operate(tasks.select_api(&request.0).await?, peer, request).await
            })
            .route_upload(
                tasks,
                async |tasks: Arc<Self>, peer, request: LoadModel, chunks| {
                    model_orders::load_model(
                        tasks.select_api(&request.0).await?,
                        peer,
                        request,
                        chunks,
                    )
                    .await
                },
            )
    }

    pub async fn check_claims(
        self,
        caller: Principal,
        request: CheckMaskClaims,
    ) -> Result<Signed<ClaimChecks>, Status> {
        let key_holder = self.get_task(request.round.task)?.key_holder.clone();
        key_holder.check_claims(caller, request).await
    }

    /// Returns the API of the task that `order` changes. That of the default task logs one for an unknown task, which is then refused.
    async fn select_api(&self, order: &Signed<Order>) -> Result<Arc<OperatorApi>, Status> {
        let default = self
            .0
            .read()
            .values()
            .find(|it| it.applied.get_further_task().is_none())
            .cloned();
        let default = default
            .expect("the default task starts before the server")
            .operator_api
            .clone();
        let (Some(task), operation) = order.statement.operation.split_task() else {
            return Ok(default);
        };
        // A task is never deleted, and a second barrier would delay each of its orders.
        let exists = || default.applied.read().tasks.contains_key(&task.id);
        if !exists() {
            default.replica.catch_up().await?;
        }
        // An operator must be able to pause and to finish a task that cannot start.
        let needs_task = !matches!(
            operation,
            Operation::Pause | Operation::FinishTask | Operation::CreateTask
        );
        match needs_task && exists() {
            true => Ok(self.get_task(task.id)?.operator_api.clone()),
            false => Ok(default),
        }
    }
}

impl SharedComponents {
    /// Starts the task of `node`, and serves its RPCs.
    pub async fn start_task(
        &self,
        node: &Arc<Node>,
        replica: &Arc<Replica>,
        signer: &LocalSigner,
        tasks: &mut Tasks,
    ) -> anyhow::Result<Arc<RunningTask>> {
        let (id, applied, leader_connection) = (
            node.consortium.get_task_id(),
            &replica.applied,
            &self.leader_connection,
        );
        let store = self.ingest.store.open_proofs(id);
        let finalizer = create_finalizer(node, replica, leader_connection, signer)?;
        let blobs = &finalizer.components.blobs;
        let key_holder = KeyHolder::new(node.clone(), applied.clone(), signer.clone());
        let history = History::new(node.clone(), replica.clone(), leader_connection.clone());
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
            blobs: blobs.clone(),
            signer: signer.clone(),
        });
        let holds = ArchiveHolds::new(node, applied);
        let proofs = ProofCopier::new(node, applied, leader_connection, blobs, &store);
        let task = Arc::new(RunningTask {
            applied: applied.clone(),
            coordinator: Arc::new(LocalCoordinator {
                id: node.get_coordinator_id(),
                node: node.clone(),
                replica: replica.clone(),
                applied: applied.clone(),
                leader_connection: leader_connection.clone(),
                signer: signer.clone(),
                attestor: attestor.clone(),
                headers: self.headers.clone(),
                ingest: self.ingest.clone(),
                folds: finalizer.components.folds.clone(),
                audit_failures: finalizer.audit_failures.subscribe(),
            }),
            history: history.clone(),
            key_holder: key_holder.clone(),
            intake: Arc::new(Intake {
                node: node.clone(),
                replica: replica.clone(),
                applied: applied.clone(),
                leader_connection: leader_connection.clone(),
                headers: self.headers.clone(),
                history: history.clone(),
                ingest: self.ingest.clone(),
            }),
            operator_api: Arc::new(OperatorApi {
                proposals: self.proposals.clone(),
                node: node.clone(),
                replica: replica.clone(),
                applied: applied.clone(),
                leader_connection: leader_connection.clone(),
                cluster: self.cluster.clone(),
                signers: self.signers.clone(),
                blobs: blobs.clone(),
                status,
            }),
            held_rounds: Arc::new(HeldRoundCopier {
                node: node.clone(),
                replica: replica.clone(),
                holds: holds.clone(),
                blobs: blobs.clone(),
                proofs: proofs.clone(),
                progress: Default::default(),
                has_copied: false.into(),
            }),
            proofs,
        });
        let key_generator = Arc::new(SubsetKeyGenerator {
            node: node.clone(),
            replica: replica.clone(),
            applied: applied.clone(),
            signer: signer.clone(),
        });
        tasks.spawn(holds.clone().hold_rounds());
        tasks.spawn(task.held_rounds.clone().maintain_rounds());
        tasks.spawn(key_generator.offer_subset_keys());
        tasks.spawn(task.proofs.clone().maintain_proofs());
        tasks.spawn(replica.clone().watch_round_time(leader_connection.clone()));
        tasks.spawn(retained::sync_certificates(replica.clone()));
        if node.consortium.task.is_none() {
            tasks.spawn(signer.clone().follow_orders());
        }
        tasks.spawn(history.clone().record_rounds());
        tasks.spawn(claim_review::review_claims(
            key_holder,
            leader_connection.clone(),
            finalizer.audit_failures.subscribe(),
        ));

        let router = Router::new()
            .route(&attestor, Attestor::handle_request)
            .route(
                &attestor,
                |attestor: Arc<Attestor>, peer: Peer, request| async move {
                    attestor.issue_vote(peer.principal, request).await
                },
            )
            .route(&holds, ArchiveHolds::handle_report)
            .route(&holds, ArchiveHolds::handle_list)
            .route(&history, History::handle_sync);
        let router = add_client_routes(router, &finalizer.components, &task);
        let router = signer.add_routes(start_finalizer(router, finalizer, tasks));
        let router = self
            .ingest
            .add_task_routes(replica.add_task_routes(router), id);
        let guard = AccessGuard {
            applied: applied.clone(),
            committees: node.consortium.to_chain()?,
            sources: Some((replica.clone(), leader_connection.clone())),
        };
        (self.routers).insert(
            node.consortium.task,
            guard.add_to(node.report_decode_errors(router)),
        );
        self.running.0.write().insert(id, task.clone());
        Ok(task)
    }
}

/// Adds the RPCs of banks and operators.
fn add_client_routes(router: Router, components: &Components, task: &RunningTask) -> Router {
    let Components {
        node,
        replica,
        leader_connection,
        signatures,
        distributor,
        blobs,
        ..
    } = components;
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
        history: task.history.clone(),
        node: node.clone(),
        replica: replica.clone(),
    });
    let refusal_relay = Arc::new(RefusalRelay {
        node: node.clone(),
        replica: replica.clone(),
    });
    let bank_api = Arc::new(BankApi {
        replica: replica.clone(),
        applied: replica.applied.clone(),
        leader_connection: leader_connection.clone(),
        distributor: distributor.clone(),
        blobs: blobs.clone(),
        round_reads,
        intake: task.intake.clone(),
        roster_index: Default::default(),
    });
    let router = revocation_api.add_routes(delivery.add_routes(task.intake.add_routes(router)));
    (task.operator_api).add_routes(bank_api.add_routes(refusal_relay.add_routes(router)))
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
        folds: FoldRunner::new(
            node.clone(),
            replica.clone(),
            leader_connection.clone(),
            signer.clone(),
            FoldFiles::open(replica.clone(), blobs.clone(), signer.synced_fold.clone())?,
        ),
        mask_sums: MaskSums::new(node.clone(), applied.clone(), signer.clone()),
        participants: ParticipantWriter::new(applied.clone(), blobs.clone()),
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
        participants,
        distributor,
        ..
    } = &finalizer.components;
    tasks.spawn(blobs.clone().maintain_blobs());
    tasks.spawn(folds.files.clone().delete_superseded());
    tasks.spawn(folds.clone().follow_log());
    tasks.spawn(folds.clone().connect_to_adders());
    tasks.spawn(mask_sums.clone().sum_rounds());
    tasks.spawn(participants.clone().follow_log());
    tasks.spawn(distributor.clone().push_certificates());
    let router = (signatures.add_routes(router))
        .route(blobs, BlobStore::handle_store)
        .route(folds, FoldRunner::handle_compute)
        .route(mask_sums, MaskSums::encrypt_sum)
        .route(mask_sums, MaskSums::release_sum)
        .route(distributor, ResultDistributor::handle_push);
    tasks.spawn(finalizer.finalize_rounds());
    router
}
