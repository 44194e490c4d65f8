//! The commands that create, list and finish tasks.

use std::path::PathBuf;

use anyhow::{bail, ensure};
use clap::{Args, Subcommand};
use proofgate_client::{Error, Operator, Session};
use proofgate_core::{
    NamedTask, RoundSettings,
    state::{Operation, OperationError},
};
use proofgate_proto::bank::TaskSummary;

use super::{
    Plan, bank_list::BankList, configure::ConfigureOptions, model_sources::ModelSources, models,
};
use crate::{
    attachments::AttachedValues,
    output::{print_json, print_line},
};

#[derive(Subcommand)]
pub enum TaskCommand {
    /// Start training a further model with some of the enrolled banks. It can be repeated until its round 1 opens
    Create(CreateOptions),
    /// Print each task with its phase, its number of banks and its latest round
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// End a task for good, once its current round has ended. Its models and audit data stay readable
    Finish {
        /// The task
        name: String,
    },
}

#[derive(Args)]
#[command(mut_arg("model", |arg| arg.long("model").value_name("FILE")))]
pub struct CreateOptions {
    /// Up to 64 lowercase letters, digits, '-' and '_'. A name is never reused
    name: String,
    #[command(flatten)]
    model: models::ModelOptions,
    /// The ids of enrolled banks, such as 1-20,35, or all
    #[arg(long, value_name = "LIST")]
    banks: BankList,
    /// A TOML file with the settings that differ from the defaults. Those of other tasks do not apply
    #[arg(long, value_name = "FILE")]
    settings: Option<PathBuf>,
    #[command(flatten)]
    attached: AttachedValues,
    /// Open no round until `resume`
    #[arg(long)]
    paused: bool,
}

impl TaskCommand {
    pub(super) async fn plan(self, operator: &Operator) -> anyhow::Result<Plan> {
        match self {
            Self::Create(options) => options.plan(operator).await,
            Self::List { .. } => bail!("`task list` orders nothing; run it without `propose`"),
            Self::Finish { name } => {
                let session = operator.get_session().select_task(&name).await?;
                ensure!(session.get_task().is_some(), OperationError::DefaultTask);
                Ok(Plan {
                    operations: vec![Operation::FinishTask.to_task(session.get_task())],
                    ..Plan::default()
                })
            }
        }
    }
}

impl CreateOptions {
    async fn plan(self, operator: &Operator) -> anyhow::Result<Plan> {
        NamedTask::check_name(&self.name)?;
        let model = self.model.read_model()?;
        let mut settings = match self.settings {
            Some(path) => ConfigureOptions::from_file(path).apply_to_defaults()?,
            None => RoundSettings::default(),
        };
        settings.training.replace_outdated_rules();
        operator.check_settings(&settings)?;
        let attachment = self.attached.create_operation(Default::default(), &[])?;
        let banks = self.banks.resolve_keys(operator).await?;
        let charter = operator.get_session().get_consortium().get_charter();
        let floor = charter.map_or(1, |charter| charter.participant_floor);
        let required_count = settings.resolve_min_participants(banks.len() as u32, floor);
        ensure!(
            banks.len() >= required_count as usize,
            "--banks names {} banks, but min_participants and the cluster's participant_floor require {required_count}; every round would be aborted",
            banks.len()
        );
        let (task, creation) = match operator.select_task(&self.name).await {
            Err(Error::UnknownTask { .. }) => (
                operator.derive_new_task(&self.name).await?,
                Some(Operation::CreateTask),
            ),
            // An earlier run has failed, and a bank cannot be removed from a task.
            result => {
                let existing = result?;
                let ordered = existing.get_ordered_state().await?;
                let is_listed = |bank| banks.iter().any(|(listed, _)| listed == bank);
                ensure!(
                    !models::have_rounds_begun(&existing).await?
                        && !ordered.chain.is_task_finished()
                        && ordered.roster.banks.keys().all(is_listed),
                    OperationError::TaskExists(self.name)
                );
                (
                    existing
                        .get_session()
                        .get_task()
                        .cloned()
                        .expect("its name is not the default"),
                    None,
                )
            }
        };
        let operations = (creation.into_iter())
            .chain([
                Operation::Configure(settings),
                Operation::Enroll(banks),
                Operation::from_model(&model.0, &model.1)?,
            ])
            .chain(attachment)
            .chain((!self.paused).then_some(Operation::Resume { round_limit: None }));
        Ok(Plan {
            operations: operations.map(|it| it.to_task(Some(&task))).collect(),
            models: ModelSources::from_model(&model),
            ..Plan::default()
        })
    }
}

pub async fn print_tasks(session: &Session, json: bool) -> anyhow::Result<()> {
    let tasks = session.list_tasks().await?;
    if json {
        return print_json(&tasks);
    }
    tasks.iter().map(describe_task).try_for_each(print_line)
}

pub fn describe_task(task: &TaskSummary) -> String {
    let model = (task.model_hash).map_or("no model".into(), |hash| format!("model {hash:.16}"));
    format!(
        "{}: {}, {} banks, {} rounds have ended, {model}",
        task.name, task.phase, task.bank_count, task.ended_round
    )
}
