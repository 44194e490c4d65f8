//! The operator of a workload: opens its rounds, and records what each one published.

use std::time::Duration;

use anyhow::{Context, ensure};
use proofgate_checker as history;
use proofgate_checker::{
    EventKind, HISTORY_VERSION, InitialModel, ModelFileVersion, Run, Tolerances, hash_aggregate,
};
use proofgate_client::{Operator, Session};
use proofgate_core::{BankSizes, Participants, RoundResult, state::Operation};
use proofgate_model::Model;
use proofgate_proof::Aggregate;
use proofgate_proto::load_consortium;

use super::{
    Recorder, RoundFollower, close_times::record_expiries, recorder::describe_certificate,
    shard_state::load_config,
};
use crate::{ClusterDirectory, bootstrap::bootstrap_task, workload::Workload};

/// Describes a run of `workload` in which the recorder injects every listed fault.
pub fn describe_run(workload: &Workload) -> Run {
    Run {
        version: HISTORY_VERSION,
        coordinator_count: workload.cluster.coordinators,
        bank_count: workload.banks.count,
        round_count: workload.rounds.into(),
        initial_model: InitialModel::Zeros,
        planned_behaviors: workload
            .behaviors
            .iter()
            .filter(|share| share.fraction > 0.0)
            .map(|share| share.kind)
            .collect(),
        planned_fault_count: workload.faults.len() as u32,
        model_file_version: ModelFileVersion::V2,
        has_unlisted_outages: false,
        retained_rounds: workload.to_settings().retained_rounds.into(),
        sizes: None,
        tolerances: Tolerances::default(),
    }
}

/// Gives the cluster the sizes of `workload`, or removes its sizes, and returns them.
async fn sign_sizes(
    operator: &Operator,
    workload: &Workload,
    directory: &ClusterDirectory,
) -> anyhow::Result<Option<history::Sizes>> {
    let administration = operator.get_administration().await?;
    let class_floor = load_consortium(&directory.get_consortium_path())?.get_class_floor();
    let banks = administration.roster.banks.keys();
    let sizes: Option<_> = banks
        .map(|&bank| Some((bank, workload.draw_size(bank)?)))
        .collect();
    let sizes = sizes.map(|sizes| BankSizes { sizes, class_floor });
    if sizes.is_some() || administration.sizes.is_some() {
        operator.operate(Operation::SetSizes(sizes.clone())).await?;
    }
    Ok(sizes.map(|BankSizes { sizes, .. }| history::Sizes {
        banks: sizes
            .into_iter()
            .map(|(bank, size)| (bank.0, size))
            .collect(),
        class_floor: class_floor as usize,
    }))
}

/// Opens the rounds of a workload.
pub struct RoundDriver {
    operator: Operator,
    follower: RoundFollower,
    recorder: Recorder,
    round_count: u32,
    settling_time: Duration,
}

impl RoundDriver {
    /// Bootstraps the cluster if it is new, gives it the settings of `workload`, and records `run`
    /// with the cluster's current model. No round may be in progress.
    pub async fn open(
        workload: &Workload,
        directory: &ClusterDirectory,
        mut run: Run,
        recorder: Recorder,
    ) -> anyhow::Result<Self> {
        let config = load_config(&directory.get_operator_config_path())?;
        let task = workload.tasks.get_name();
        let operator = bootstrap_task(&Operator::open(&config)?, directory, task).await?;
        operator.operate(Operation::Pause).await?;
        let session = operator.get_session();
        if let Some(current) = session.get_round().await?.current {
            anyhow::bail!(
                "round {} is in progress; the cluster is now paused, so start again once it has ended",
                current.announcement.statement.round
            );
        }
        let model = match session.get_ended_round() {
            0 => directory.load_model()?,
            _ => session.get_model(None).await?,
        };
        let (dimension, expected) = (model.get_dimension(), workload.round.dimension);
        ensure!(
            dimension == expected,
            "the cluster's model has dimension {dimension}, but round.dimension is {expected}"
        );
        let (bank_count, expected) = (
            operator.get_status().await?.bank_count,
            workload.banks.count,
        );
        ensure!(
            bank_count >= expected,
            "the cluster has {bank_count} banks, but banks.count is {expected}"
        );
        let weights = model.to_flat();
        if weights.iter().any(|weight| weight.to_bits() != 0) {
            run.initial_model = InitialModel::Literal(weights.clone());
        }
        // A cluster of an earlier release keeps the file version of its model.
        if model.get_hash() != Model::from_flat(&weights)?.get_hash() {
            run.model_file_version = ModelFileVersion::V1;
        }
        run.coordinator_count = session.get_committees().get_latest().members.len() as u32;
        run.sizes = sign_sizes(&operator, workload, directory).await?;
        recorder.record_event(EventKind::Run(Box::new(run)));
        operator
            .operate(Operation::Configure(workload.to_settings()))
            .await?;
        let follower = RoundFollower::new(
            Session::open(&config)?.select_task(task).await?,
            recorder.clone(),
            workload.rounds,
        )
        .await?;
        let settling_time = Duration::from_secs_f64(workload.round.duration_s / 20.0);
        Ok(Self {
            operator,
            follower,
            recorder,
            round_count: workload.rounds,
            settling_time,
        })
    }

    /// Returns the progress of the rounds.
    pub fn get_follower(&self) -> &RoundFollower {
        &self.follower
    }

    /// Waits until round `index` has ended and banks have had time to fetch its model, so that the
    /// caller's work does not count in the turnaround.
    pub async fn wait_until_settled(&self, index: u32) {
        self.follower.wait_for_end(index).await;
        tokio::time::sleep(self.settling_time).await;
    }

    /// Opens the rounds, one after the other without a pause, and returns once all are recorded.
    pub async fn run_rounds(&self) -> anyhow::Result<()> {
        let resume = async {
            Ok(self
                .operator
                .operate(Operation::Resume {
                    round_limit: Some(self.round_count.into()),
                })
                .await?)
        };
        let record = async {
            for index in 1..=self.round_count {
                let opened = self.follower.wait_for_opening(index).await;
                tokio::select! {
                    () = self.wait_until_settled(index) => {}
                    never = async {
                        record_expiries(&self.operator, &opened, &self.recorder).await;
                        std::future::pending().await
                    } => never,
                }
                self.record_result(index)
                    .await
                    .with_context(|| format!("cannot read the result of round {index}"))?;
            }
            Ok(())
        };
        tokio::try_join!(self.follower.follow_rounds(), resume, record).map(drop)
    }

    /// Records the extension, the participants and the aggregate of a round that has ended.
    async fn record_result(&self, index: u32) -> anyhow::Result<()> {
        let (opened, ended) = (
            self.follower.wait_for_opening(index).await,
            self.follower.wait_for_end(index).await,
        );
        let (session, round) = (self.operator.get_session(), opened.get_number());
        if let RoundResult::Published(publication) = &ended.certificate.statement.result {
            let participants = Participants::decode(
                &session
                    .download(&ended.sources, publication.participants)
                    .await?,
            )?;
            let parameters = opened.announcement.statement.to_context()?.parameters;
            let aggregate = Aggregate::decode(
                &parameters,
                &session
                    .download(&ended.sources, publication.aggregate)
                    .await?,
            )?;
            let mut certificate = describe_certificate(&ended.certificate);
            certificate.participants = Some(
                participants
                    .0
                    .iter()
                    .map(|participant| participant.header.statement.bank.0)
                    .collect(),
            );
            certificate.aggregate_hash = Some(hash_aggregate(aggregate.get_values()));
            self.recorder
                .record_event(EventKind::Certificate(certificate));
        }
        session.get_round().await?;
        let status = self.operator.get_status().await?;
        let status = status
            .rounds
            .iter()
            .find(|status| status.round == round)
            .context("the status does not list the round")?;
        let extension_s = status.extension_ms as f64 / 1e3;
        self.recorder
            .record_event(EventKind::Extension(history::Extension {
                round,
                extension_s,
            }));
        tracing::info!(round, accepted_count = status.accepted_count, refusals = ?status.refusals, extension_s, "the round has ended");
        self.recorder.flush_events()
    }
}
