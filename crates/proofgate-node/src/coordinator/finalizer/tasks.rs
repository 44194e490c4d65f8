//! Carries out the tasks of a finalizer, and keeps their outputs.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use proofgate_core::{
    Announcement, BlobRef, Certificate, Committee, CoordinatorId, Digest, Endorsed, Signed,
    finalization::{Finalizer, Release, Task, TaskEvent},
    signer::{Audit, ReleaseKey, Seal},
    state::{ClusterState, Command, Round, RoundCommand, derive_model_round},
    timeouts::{POLL_TIMEOUT, RELEASE_TIMEOUT, SUM_WINDOW_BYTES},
};
use proofgate_model::{Model, OptimizerState, TrainingPlan, TrainingSettings};
use proofgate_proof::{MaskedSum, Parameters};
use proofgate_proto::{MIB, get_endpoint};
use proofgate_transport::{Endpoint, Rpc, Status};

use super::{
    participants::ParticipantWriter,
    result::{AuditedResult, Failure, ResultInputs, compute_result},
};
use crate::{
    coordinator::{
        blobs::BlobStore, distributor::ResultDistributor, exchange::OwnSignatures,
        folds::FoldRunner, mask_sums::MaskSums, signing::LocalSigner,
    },
    failpoint,
    leader_connection::LeaderConnection,
    node::{Node, run_blocking},
    raft::Replica,
    rpc::{AwaitCertificateSignature, AwaitSealSignature, EncryptMaskSum, ReleaseMaskSum},
    sums::find_sum,
};

/// The shards in flight from one holder. Each has about a mebibyte.
const MAX_CONCURRENT_SHARDS: usize = SUM_WINDOW_BYTES / MIB;

/// The parts of a coordinator that the tasks use.
pub(in crate::coordinator) struct Components {
    pub node: Arc<Node>,
    pub replica: Arc<Replica>,
    pub leader_connection: Arc<LeaderConnection>,
    pub signer: LocalSigner,
    pub signatures: Arc<OwnSignatures>,
    pub blobs: Arc<BlobStore>,
    pub folds: Arc<FoldRunner>,
    pub mask_sums: Arc<MaskSums>,
    pub participants: Arc<ParticipantWriter>,
    pub distributor: Arc<ResultDistributor>,
}

/// What a task that has succeeded returns.
pub(super) enum Output {
    None,
    SealSignature(Signed<Seal>),
    CertificateSignature(Box<Signed<Certificate>>),
    Ciphertext(Vec<Bytes>),
    Key(ReleaseKey),
    MaskedSum(Box<MaskedSum>),
    /// The error is that of the decoding.
    Base(anyhow::Result<(Model, OptimizerState)>),
    /// The stored list, and the Merkle root of the acceptances.
    Participants(BlobRef, Digest),
    Result(Box<AuditedResult>),
}

#[derive(Default)]
pub(super) struct Outputs(BTreeMap<Task, Output>);

/// Removes the output of a task, which the finalizer has seen complete, and matches it against a pattern.
macro_rules! take_output {
    ($outputs:expr, $task:expr, $pattern:pat => $value:expr) => {
        match $outputs.0.remove(&$task) {
            Some($pattern) => $value,
            _ => unreachable!("{:?} has no output", $task),
        }
    };
}

impl Outputs {
    /// Keeps the output in the `result` of `task`, and returns the event for the finalizer of `round`.
    pub fn record_result(
        &mut self,
        round: u64,
        task: &Task,
        result: Result<Output, Failure>,
    ) -> TaskEvent {
        match result {
            Ok(Output::SealSignature(signed)) => TaskEvent::SealSigned(signed),
            Ok(Output::CertificateSignature(signed)) => TaskEvent::CertificateSigned(signed),
            Ok(output) => {
                self.0.insert(task.clone(), output);
                TaskEvent::Completed
            }
            Err(Failure::Audit(error)) => TaskEvent::AuditFailed(format!("{error:#}")),
            Err(Failure::Unavailable(status)) => {
                if let Task::ComputeResult { .. } | Task::LoadBase | Task::StoreParticipants(_) =
                    task
                {
                    tracing::warn!(
                        round,
                        cause = status.message(),
                        "cannot finalize the round yet"
                    );
                }
                TaskEvent::Failed
            }
        }
    }

    pub fn discard(&mut self, task: &Task) {
        self.0.remove(task);
    }

    fn create_certificate(&self, announcement: &Announcement) -> (Audit, Certificate) {
        // The outputs are in the order of their tasks.
        let mut outputs = (self.0.values())
            .filter(|output| matches!(output, Output::Result(_) | Output::Participants(..)));
        match (outputs.next(), outputs.next()) {
            (Some(Output::Result(result)), Some(&Output::Participants(list, accepted_root))) => (
                result.audit,
                result.to_certificate(announcement, list, accepted_root),
            ),
            _ => unreachable!("the result and its participants are stored before they are signed"),
        }
    }
}

/// Runs the tasks of one round.
pub(super) struct TaskRunner<'a> {
    components: &'a Components,
    pub committee: Arc<Committee>,
    announcement: Arc<Endorsed<Announcement>>,
    settings: TrainingSettings,
    step_plan: TrainingPlan,
    model_round: u64,
    parameters: Parameters,
}

impl<'a> TaskRunner<'a> {
    pub fn new(components: &'a Components, state: &ClusterState, round: &Round) -> Self {
        Self {
            components,
            committee: round.committee.clone(),
            announcement: round.announcement.clone(),
            settings: round.settings.training.clone(),
            step_plan: state.derive_step_plan(round),
            model_round: derive_model_round(
                state.operator_chain.get_orders(),
                &state.certificates,
                round.get_number(),
                &round.settings.training,
            ),
            parameters: round.to_context().parameters,
        }
    }

    pub fn get_number(&self) -> u64 {
        self.announcement.statement.round
    }

    /// Takes the inputs of `task` from `finalizer` and `outputs`, and returns its work.
    pub fn start_task(
        &self,
        task: &Task,
        finalizer: &Finalizer,
        outputs: &mut Outputs,
        report_bytes: impl Fn(usize) + Send + Sync + 'static,
    ) -> BoxFuture<'_, Result<Output, Failure>> {
        let (number, seal) = (self.get_number(), finalizer.get_seal().cloned());
        match task.clone() {
            Task::PollSeal(member) => {
                (self.call_member(member, AwaitSealSignature(number), POLL_TIMEOUT))
                    .map(|signed| Ok(Output::SealSignature(signed?)))
                    .boxed()
            }
            Task::PollCertificate(member) => {
                (self.call_member(member, AwaitCertificateSignature(number), POLL_TIMEOUT))
                    .map(|signed| Ok(Output::CertificateSignature(signed?.into())))
                    .boxed()
            }
            Task::SignSeal => self.sign_seal().boxed(),
            Task::FetchCiphertext(release) => self.fetch_ciphertext(release, report_bytes).boxed(),
            Task::FetchKey(release) => {
                let request = ReleaseMaskSum {
                    seal: (seal.filter(|seal| seal.statement == release.seal))
                        .unwrap_or(Endorsed::new(release.seal)),
                    subsets: release.subsets,
                };
                let key = self.call_member(release.holder, request, RELEASE_TIMEOUT);
                key.map(|key| Ok(Output::Key(key?))).boxed()
            }
            Task::LoadMaskedSum(blob) => self.load_masked_sum(blob).boxed(),
            Task::LoadBase => self.load_base().boxed(),
            Task::StoreParticipants(_) => self.store_participants().boxed(),
            Task::ComputeResult {
                seal: statement,
                masked_sum,
                releases,
            } => {
                let take_release = |release: &Release| {
                    let (ciphertext, key) = (
                        Task::FetchCiphertext(release.clone()),
                        Task::FetchKey(release.clone()),
                    );
                    (
                        take_output!(outputs, ciphertext, Output::Ciphertext(shards) => shards),
                        take_output!(outputs, key, Output::Key(key) => key),
                    )
                };
                let inputs = ResultInputs {
                    releases: releases.iter().map(take_release).collect(),
                    masked_sum: take_output!(outputs, Task::LoadMaskedSum(masked_sum), Output::MaskedSum(sum) => *sum),
                    base: take_output!(outputs, Task::LoadBase, Output::Base(base) => base),
                    announcement: self.announcement.clone(),
                    settings: self.settings.clone(),
                    step_plan: self.step_plan.clone(),
                    model_round: self.model_round,
                    parameters: self.parameters,
                    participant_count: statement.head.participant_count,
                };
                self.compute_result(seal.expect("the result follows the seal"), inputs)
                    .boxed()
            }
            Task::SignCertificate => self
                .sign_certificate(outputs.create_certificate(&self.announcement.statement))
                .boxed(),
            Task::CommitCertificate | Task::ProposeCertificate => {
                let certificate = finalizer
                    .get_certificate()
                    .expect("a majority has signed it");
                self.log_certificate(certificate.clone(), *task == Task::ProposeCertificate)
                    .boxed()
            }
        }
    }

    fn get_endpoint(&self, id: CoordinatorId) -> Endpoint {
        get_endpoint(self.committee.find_member(id).expect("tasks name members"))
    }

    async fn call_member<R: Rpc>(
        &self,
        id: CoordinatorId,
        request: R,
        timeout: Duration,
    ) -> Result<R::Response, Status> {
        (self
            .components
            .node
            .client
            .call(&self.get_endpoint(id), request, timeout))
        .await
    }

    async fn sign_seal(&self) -> Result<Output, Failure> {
        let Components {
            signer, signatures, ..
        } = self.components;
        failpoint::wait_while_armed("seal").await;
        failpoint::trigger("seal_applied");
        let signed = signer
            .commit_step(|signer, state| signer.sign_seal(state))
            .await?;
        failpoint::trigger("sign_seal");
        tracing::debug!(round = signed.statement.round, "signed the seal");
        signatures
            .seal
            .share(signed.statement.round, signed.clone());
        Ok(Output::SealSignature(signed))
    }

    async fn fetch_ciphertext(
        &self,
        release: Release,
        report_bytes: impl Fn(usize),
    ) -> Result<Output, Failure> {
        let (client, holder) = (
            &self.components.node.sum_client,
            self.get_endpoint(release.holder),
        );
        let fetch_shard = |shard| {
            let request = EncryptMaskSum {
                seal: release.seal,
                subsets: release.subsets.clone(),
                shard,
            };
            client.call_bulk(&holder, request, RELEASE_TIMEOUT)
        };
        let calls = stream::iter(0..self.parameters.get_shard_count() as u32).map(fetch_shard);
        let shards = calls
            .buffered(MAX_CONCURRENT_SHARDS)
            .inspect_ok(|shard| report_bytes(shard.len()));
        Ok(Output::Ciphertext(shards.try_collect().await?))
    }

    async fn load_masked_sum(&self, blob: BlobRef) -> Result<Output, Failure> {
        let bytes = match self.components.blobs.get_blob(blob).await {
            // A majority stored the sum, so if a leader's majority lacks it, it must be recounted.
            Err(status) if self.components.replica.has_quorum() => {
                let error = anyhow::anyhow!("the masked sum is lost: {}", status.message());
                return Err(Failure::Audit(error));
            }
            result => result?,
        };
        let parameters = self.parameters;
        let bytes = find_sum(&parameters, &bytes, 0).unwrap_or(bytes);
        let decoded = run_blocking(move || MaskedSum::decode(&parameters, &bytes)).await;
        decoded
            .map(|sum| Output::MaskedSum(sum.into()))
            .map_err(|error| Failure::Audit(error.into()))
    }

    async fn load_base(&self) -> Result<Output, Failure> {
        let (blobs, base) = (&self.components.blobs, self.announcement.statement.base);
        let (model, optimizer_state) = tokio::try_join!(
            blobs.get_blob(base.model),
            blobs.get_blob(base.optimizer_state)
        )?;
        let decode = move || {
            Ok((
                Model::decode(model)?,
                OptimizerState::decode(optimizer_state)?,
            ))
        };
        Ok(Output::Base(run_blocking(decode).await))
    }

    async fn store_participants(&self) -> Result<Output, Failure> {
        let sums = self
            .components
            .mask_sums
            .wait_for_complete(self.get_number())
            .await;
        let participants = Arc::new(run_blocking(move || sums.to_participants()).await);
        let (blob, accepted_root) = tokio::join!(
            self.components
                .participants
                .store_list(participants.clone()),
            run_blocking(move || participants.compute_root())
        );
        Ok(Output::Participants(blob?, accepted_root))
    }

    async fn compute_result(
        &self,
        seal: Endorsed<Seal>,
        inputs: ResultInputs,
    ) -> Result<Output, Failure> {
        let Components {
            node,
            mask_sums,
            blobs,
            distributor,
            ..
        } = self.components;
        let sums = mask_sums.open_sums(node.principal, &seal).await?;
        let result = compute_result(sums, inputs, blobs, distributor).await?;
        Ok(Output::Result(result.into()))
    }

    async fn sign_certificate(
        &self,
        (audit, certificate): (Audit, Certificate),
    ) -> Result<Output, Failure> {
        let Components {
            signer, signatures, ..
        } = self.components;
        failpoint::wait_while_armed("result_stored").await;
        let sign =
            signer.commit_step(|signer, state| signer.sign_publication(state, audit, certificate));
        let signed = sign.await?;
        failpoint::wait_while_armed("sign_certificate").await;
        tracing::debug!(round = self.get_number(), "signed the certificate");
        signatures
            .certificate
            .share(self.get_number(), signed.clone());
        Ok(Output::CertificateSignature(signed.into()))
    }

    async fn log_certificate(
        &self,
        certificate: Endorsed<Certificate>,
        may_forward: bool,
    ) -> Result<Output, Failure> {
        failpoint::wait_while_armed("certificate_collected").await;
        let publish = RoundCommand::Publish(certificate.into());
        let (replica, commands) = (
            &self.components.replica,
            vec![Command::Round(self.get_number(), publish)],
        );
        match may_forward {
            true => replica.propose(commands).await?,
            false => replica.commit_as_leader(commands).await?,
        };
        Ok(Output::None)
    }
}
