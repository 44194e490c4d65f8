//! Sets up a new cluster from the export of a lost one.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::Args;
use proofgate_client::Operator;
use proofgate_core::{BankSizes, RoundSettings, state::Operation};
use proofgate_model::{Model, OptimizerState};
use proofgate_proto::load_consortium;

use super::{Plan, configure::describe_differences, models, print_done, read_bank_keys};
use crate::{client_options::ClientOptions, export::read_restore_point, output::print_line};

#[derive(Args)]
pub struct RestoreOptions {
    /// A directory from `operator export` that has passed `audit verify-export`
    export: PathBuf,
    /// The banks' certificates of the new authority, or a directory of them; repeatable
    #[arg(long = "banks", value_name = "PATH", required = true)]
    certificates: Vec<PathBuf>,
    /// Continue from the model after this round [default: the latest certified or ordered one]
    #[arg(long)]
    round: Option<u64>,
    /// Restore although the export is known to lack rounds or orders, which may include revocations
    #[arg(long)]
    accept_gaps: bool,
}

/// What a restore orders, in this sequence.
struct Restoration {
    settings: RoundSettings,
    operations: Vec<Operation>,
    model: (Model, OptimizerState),
    continuation: Option<Operation>,
    description: String,
}

impl RestoreOptions {
    /// Every step may be repeated until round 1 opens, so a failed command can be run again.
    pub async fn run(self, operator: &Operator, client: &ClientOptions) -> anyhow::Result<()> {
        let restoration = self.read_restoration(operator, client).await?;
        let [old, new] = (operator.change_settings(|_| Ok(restoration.settings.clone()))).await?;
        (describe_differences(&old, &new)?.iter()).try_for_each(print_line)?;
        for operation in &restoration.operations {
            operator.operate(operation.clone()).await?;
            print_done(operation)?;
        }
        models::load_model(operator, restoration.model, false).await?;
        if let Some(operation) = restoration.continuation {
            operator.operate(operation.clone()).await?;
            print_done(&operation)?;
        }
        print_line(format_args!(
            "done: restore {} of the export; `proofgate operator resume` opens round 1",
            restoration.description
        ))
    }

    pub(super) async fn plan(
        self,
        operator: &Operator,
        client: &ClientOptions,
    ) -> anyhow::Result<Plan> {
        let Restoration {
            settings,
            mut operations,
            model,
            continuation,
            ..
        } = self.read_restoration(operator, client).await?;
        operations.insert(0, Operation::Configure(settings));
        operations.push(Operation::from_model(&model.0, &model.1)?);
        operations.extend(continuation);
        Ok(Plan {
            operations,
            model: Some(model),
            ..Plan::default()
        })
    }

    async fn read_restoration(
        &self,
        operator: &Operator,
        client: &ClientOptions,
    ) -> anyhow::Result<Restoration> {
        let point = read_restore_point(&self.export, self.round)
            .with_context(|| format!("cannot restore from {}", self.export.display()))?;
        for omission in &point.omissions {
            tracing::warn!("the export lacks {}", omission.escape_debug());
        }
        if let Some(gap) = point.list_gaps().next() {
            ensure!(
                self.accept_gaps,
                "the export's model or roster may be out of date; salvage further directories, or pass --accept-gaps. It lacks {}",
                gap.escape_debug()
            );
        }
        let banks = read_bank_keys(operator, &self.certificates)?;
        for (bank, key) in &banks {
            ensure!(
                !point.roster.exclusions.revoked_keys.contains(key),
                "the key of bank {bank} is revoked in the export; remove its certificate from --banks"
            );
        }
        ensure!(
            !models::have_rounds_begun(operator).await?,
            "training has begun in this cluster; `proofgate operator rollback ROUND --export DIRECTORY` restores one of its own rounds"
        );
        let [model, optimizer_state] = point.files;
        let model = (
            Model::decode(model)?,
            OptimizerState::decode(optimizer_state)?,
        );

        let mut operations = Vec::new();
        if let Some(BankSizes {
            mut sizes,
            class_floor,
        }) = point.sizes
        {
            // An order needs a size for every enrolled bank, so the banks without one are enrolled after it.
            let mut sized_banks = banks.clone();
            sized_banks.retain(|(bank, _)| sizes.contains_key(bank));
            sizes.retain(|bank, _| sized_banks.iter().any(|(sized, _)| sized == bank));
            let own_floor = load_consortium(&client.load_config()?.consortium)?.get_class_floor();
            let class_floor = class_floor.max(own_floor);
            let signed = operator.get_ordered_state().await?.chain.find_sizes();
            if !sizes.is_empty() && signed.is_none_or(|signed| signed.sizes != sizes) {
                operations.push(Operation::Enroll(sized_banks));
                operations.push(Operation::SetSizes(Some(BankSizes { sizes, class_floor })));
            }
        }
        operations.push(Operation::Enroll(banks));
        operations.extend(point.checkpoint_policy.map(Operation::SetCheckpoints));
        Ok(Restoration {
            settings: point.settings,
            operations,
            model,
            continuation: point.prior_training.map(Operation::ContinueTraining),
            description: point.description,
        })
    }
}
