//! The commands that load, replace, restore and promote the model.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, bail, ensure};
use clap::Args;
use proofgate_client::{Error, Operator, ReplacementProgress};
use proofgate_core::{
    Digest, ModelState, NamedTask, Refusal, format_task_option,
    state::{CheckpointPolicy, Operation},
    text::quote_text,
};
use proofgate_model::{Model, OptimizerState, TensorRole};

use super::{Plan, model_sources::ModelSources};
use crate::{
    export::read_exported_model,
    files::{RoleOptions, import_model, read_bytes},
    history::format_time,
    output::print_line,
    report::{format_evaluations, format_norms},
};

#[derive(Args)]
pub struct ModelOptions {
    /// A safetensors file
    #[arg(required = true)]
    model: Option<PathBuf>,
    #[command(flatten)]
    roles: RoleOptions,
    /// The optimizer state to continue from, as `export` writes it
    #[arg(long, value_name = "FILE")]
    optimizer_state: Option<PathBuf>,
}

#[derive(Args)]
pub struct LoadModelOptions {
    #[command(flatten)]
    model: ModelOptions,
    /// Replace the model although rounds are running, as soon as the current one has ended
    #[arg(long)]
    after_current_round: bool,
}

#[derive(Args)]
pub struct RollbackOptions {
    /// The round whose model is restored, where 0 is the initial model
    round: u64,
    /// Read the model from this export, if the cluster no longer keeps it
    #[arg(long, value_name = "DIRECTORY")]
    export: Option<PathBuf>,
}

#[derive(Args)]
pub struct PromoteOptions {
    /// The round after which the model holds, where 0 is the initial model
    round: u64,
    /// Such as production or candidate: up to 64 ASCII letters, digits, '-', '_' and '.'
    #[arg(long)]
    tag: String,
    /// Read the model from this export, if the cluster no longer keeps it
    #[arg(long, value_name = "DIRECTORY")]
    export: Option<PathBuf>,
}

impl PromoteOptions {
    pub(super) async fn plan(self, operator: &Operator) -> anyhow::Result<Plan> {
        let promotion = operator.create_promotion(self.round, &self.tag).await?;
        Ok(Plan {
            operations: vec![Operation::Promote(promotion)],
            models: ModelSources {
                files: None,
                export: self.export.map(Into::into),
            },
            ..Plan::default()
        })
    }
}

#[derive(Args)]
pub struct CheckpointOptions {
    /// Keep this many checkpoints, 0 to 1000 [initially 35, within 32 GiB]
    #[arg(long = "keep", value_name = "COUNT")]
    count: Option<u32>,
    /// Keep one checkpoint per this much round time, 7 days at most [initially 1day]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    interval: Option<Duration>,
}

impl ModelOptions {
    /// Returns whether a model is named. Only `approve` and `apply` can lack one.
    pub fn has_model(&self) -> bool {
        self.model.is_some()
    }

    pub fn read_model(&self) -> anyhow::Result<(Model, OptimizerState)> {
        let path = self.model.as_ref().context("expected a model file")?;
        let model = import_model(path, &self.roles)?;
        let optimizer_state = match &self.optimizer_state {
            Some(path) => OptimizerState::decode(read_bytes(path)?.into())
                .with_context(|| path.display().to_string())?,
            None => OptimizerState::default(),
        };
        Ok((model, optimizer_state))
    }
}

impl LoadModelOptions {
    pub async fn run(self, operator: &Operator) -> anyhow::Result<()> {
        load_model(operator, self.model.read_model()?, self.after_current_round).await
    }

    pub(super) async fn plan(self, operator: &Operator) -> anyhow::Result<Plan> {
        let (model, optimizer_state) = self.model.read_model()?;
        let operation = if have_rounds_begun(operator).await? {
            check_idle(operator, self.after_current_round).await?;
            let state = ModelState::from_model(&model, &optimizer_state)?;
            Operation::ReplaceModel(operator.create_model_change(state, None, &model).await?)
        } else {
            Operation::from_model(&model, &optimizer_state)?
        };
        Ok(Plan {
            operations: vec![operation],
            models: ModelSources::from_model(&(model, optimizer_state)),
            ..Plan::default()
        })
    }
}

/// A setup script that runs a second time must not discard the trained model.
async fn check_idle(operator: &Operator, after_current_round: bool) -> anyhow::Result<()> {
    let is_idle = operator.get_status().await?.is_paused
        && operator.get_session().get_round().await?.current.is_none();
    ensure!(
        is_idle || after_current_round,
        "rounds are running, and a model is loaded only before round 1 or between two rounds. To replace the trained model, add --after-current-round"
    );
    Ok(())
}

/// Returns whether round 1 has been announced.
pub async fn have_rounds_begun(operator: &Operator) -> anyhow::Result<bool> {
    let info = operator.get_session().get_round().await?;
    Ok(info.current.is_some() || info.latest_certificate.is_some())
}

pub async fn load_model(
    operator: &Operator,
    (model, optimizer_state): (Model, OptimizerState),
    after_current_round: bool,
) -> anyhow::Result<()> {
    let description = format!(
        "load model {} with {} trained parameters",
        Digest(model.get_hash()),
        model.get_dimension()
    );
    if have_rounds_begun(operator).await? {
        check_idle(operator, after_current_round).await?;
        let progress = operator.replace_model(&model, &optimizer_state).await?;
        print_progress(&description, progress, operator.get_session().get_task())?;
    } else {
        operator.load_model(&model, &optimizer_state).await?;
        print_line(format_args!("done: {description}"))?;
    }
    for tensor in model.get_tensors() {
        let description = match model.get_role(&tensor.name)? {
            TensorRole::Trained => continue,
            TensorRole::Statistic => "averaged as a running statistic",
            _ if model.is_declared_local(&tensor.name) => "local to each bank",
            TensorRole::Frozen | TensorRole::Local => "excluded from training",
        };
        print_line(format_args!("{description}: {}", quote_text(&tensor.name)))?;
    }
    Ok(())
}

impl RollbackOptions {
    pub(super) async fn plan(self, operator: &Operator) -> anyhow::Result<Plan> {
        let round = self.round;
        let files = (self.export.as_deref()).map(|path| read_exported_model(path, round));
        let fetched = operator
            .fetch_certified_model(round, files.transpose()?)
            .await;
        let (state, model) = fetched.with_context(|| {
            format!("cannot fetch the model of round {round}; --export reads one from an export")
        })?;
        let change = (operator.create_model_change(state, Some(round), &model.0)).await?;
        Ok(Plan {
            operations: vec![Operation::ReplaceModel(change)],
            models: ModelSources::from_model(&model),
            ..Plan::default()
        })
    }

    pub async fn run(self, operator: &Operator) -> anyhow::Result<()> {
        let round = self.round;
        let files = (self.export.as_deref()).map(|path| read_exported_model(path, round));
        let task = operator.get_session().get_task();
        match operator.roll_back(round, files.transpose()?).await {
            Err(Error::Refused(Refusal::Expired { .. })) if round == 0 && self.export.is_some() => {
                bail!(
                    "no order names the initial model, which release 0.1 has loaded; run `proofgate audit verify-export`, and then `proofgate operator load-model` with models/0.safetensors of the export"
                )
            }
            Err(Error::NotFound(_) | Error::Refused(Refusal::Expired { .. }))
                if round <= operator.get_session().get_ended_round() =>
            {
                bail!(
                    "the cluster does not keep the model of round {round}. `proofgate operator checkpoints{}` lists those that it keeps, and --export reads one from an export",
                    format_task_option(task)
                )
            }
            progress => print_progress(&format!("roll back to round {round}"), progress?, task),
        }
    }
}

pub fn print_progress(
    description: &str,
    progress: ReplacementProgress,
    task: Option<&NamedTask>,
) -> anyhow::Result<()> {
    print_line(match progress {
        ReplacementProgress::Certified(round) => {
            format!("done: {description}; round {round} certifies it, and the next round trains it")
        }
        ReplacementProgress::AwaitsRound(round) => format!(
            "ordered: {description}, once round {round} has ended; `proofgate operator abort {round}{} --reason TEXT` ends it now",
            format_task_option(task)
        ),
    })
}

impl CheckpointOptions {
    pub async fn create_operation(&self, operator: &Operator) -> anyhow::Result<Operation> {
        ensure!(
            self.count.is_some() || self.interval.is_some(),
            "expected --keep or --interval"
        );
        Ok(self.change_policy(operator).await?)
    }

    async fn change_policy(&self, operator: &Operator) -> Result<Operation, Error> {
        let chain = operator.get_ordered_state().await?.chain;
        let policy = chain.list_checkpoint_policies().next().unwrap_or_default();
        Ok(Operation::SetCheckpoints(CheckpointPolicy {
            count: self.count.unwrap_or(policy.count),
            interval: self.interval.unwrap_or(policy.interval),
        }))
    }

    pub async fn run(self, operator: &Operator) -> anyhow::Result<()> {
        if self.count.is_some() || self.interval.is_some() {
            let operation = (operator.operate_on_head(|| self.change_policy(operator))).await?;
            return print_line(format_args!("done: {operation}"));
        }
        let policy = (operator.get_status().await?.checkpoint_policy).unwrap_or_default();
        print_line(format_args!(
            "besides the retained rounds, the cluster keeps {policy}"
        ))?;
        let rounds = operator.list_restorable_rounds().await?;
        let (session, Some(&first_round)) = (operator.get_session(), rounds.first()) else {
            return Ok(());
        };
        let latest = session.get_round().await?.latest_certificate;
        let last_round = latest.map_or(0, |it| it.statement.round);
        let certificates = session.list_certificates(first_round, last_round).await?;
        let evaluations = format_evaluations(&certificates);
        for round in rounds.into_iter().rev() {
            let certificate = certificates.iter().find(|it| it.statement.round == round);
            let hash = certificate.map(|it| it.statement.state.model.hash);
            let mut parts = vec![format!("round {round}")];
            if let Some(round) = operator.get_round_detail(round).await?.map(|it| it.status) {
                parts.extend(round.times.ended_unix_ms.map(format_time));
                parts.extend(round.model_hash.map(|hash| format!("model {hash:.16}")));
                parts.extend((round.report).map(|it| format_norms(&it, round.accepted_count)));
            }
            parts.extend(hash.and_then(|hash| evaluations.get(&hash).cloned()));
            print_line(parts.join("  "))?;
        }
        Ok(())
    }
}
