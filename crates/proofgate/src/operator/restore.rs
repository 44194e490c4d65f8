//! Sets up a new cluster from the export of a lost one.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use clap::Args;
use proofgate_client::{Error, Operator};
use proofgate_core::{
    BankId, BankSizes, OperatorRole, Principal, PublicKey, Role,
    state::{Operation, OperatorChain, OrderedState},
    text::escape_text,
};
use proofgate_model::{Model, OptimizerState};
use proofgate_proto::load_consortium;

use super::{
    Plan, configure::describe_differences, listings::format_unix_time, model_sources::ModelSources,
    models, read_bank_keys,
};
use crate::{
    client_options::ClientOptions,
    export::{RestorePoint, Scope, read_restore_point, verify_export, verify_exporter},
    output::print_line,
};

#[derive(Args, Default)]
pub struct RestoreOptions {
    /// A directory from `operator export` or `audit salvage`, or one in its tasks/
    export: PathBuf,
    /// Verify the export against this consortium.toml of its cluster. It is needed unless an admin of this cluster has signed the export
    #[arg(long, value_name = "FILE")]
    old_consortium: Option<PathBuf>,
    /// Accept an export without an operator's signature, which may lack rounds and orders
    #[arg(long, requires = "old_consortium")]
    allow_unsigned: bool,
    /// Enroll the banks with these certificates, or a directory of them; repeatable [default: the export's banks, with their keys]
    #[arg(long = "banks", value_name = "PATH")]
    certificates: Vec<PathBuf>,
    /// A bank, a node or an operator that was revoked after the export's last order; repeatable
    #[arg(long = "revoke", value_name = "PRINCIPAL")]
    revoked: Vec<Principal>,
    /// Continue from the model after this round, except in the tasks/ of the export [default: the latest certified or ordered one]
    #[arg(long)]
    round: Option<u64>,
    /// Restore although the export is known to lack rounds or orders, which may include revocations
    #[arg(long)]
    accept_gaps: bool,
}

impl RestoreOptions {
    /// Every step may be repeated until round 1 opens, so a failed command can be run again.
    pub async fn run(self, operator: &Operator, client: &ClientOptions) -> anyhow::Result<()> {
        let (plan, description) = self.plan(operator, client).await?;
        if let Some(Operation::Configure(settings)) = plan.operations.first() {
            let [old, new] = operator.preview_settings(|_| Ok(settings.clone())).await?;
            (describe_differences(&old, &new)?.iter()).try_for_each(print_line)?;
        }
        plan.run(operator).await?;
        print_line(format_args!(
            "done: restore {description} of the export; `proofgate operator resume` opens round 1, and with --task that of a further task"
        ))
    }

    /// Returns what a restore orders, and which model that is.
    pub(super) async fn plan(
        self,
        operator: &Operator,
        client: &ClientOptions,
    ) -> anyhow::Result<(Plan, String)> {
        let ordered = operator.get_ordered_state().await?;
        let verified = match &self.old_consortium {
            Some(path) => verify_export(
                &load_consortium(path)?,
                &self.export,
                Scope::Restore,
                self.allow_unsigned,
            ),
            None => verify_exporter(&self.export, &ordered),
        };
        let point = (verified.and_then(|()| read_restore_point(&self.export, self.round)))
            .with_context(|| format!("cannot restore from {}", self.export.display()))?;
        self.plan_point(point, operator, client).await
    }

    async fn plan_point(
        mut self,
        mut point: RestorePoint,
        operator: &Operator,
        client: &ClientOptions,
    ) -> anyhow::Result<(Plan, String)> {
        let ordered = operator.get_ordered_state().await?;
        for point in [&point].into_iter().chain(&point.tasks) {
            let task = point.chain.find_task();
            let subject = task.map_or("the export".into(), |it| format!("the task {}", it.name));
            for omission in &point.omissions {
                tracing::warn!("{subject} lacks {}", omission.escape_debug());
            }
            if let Some(gap) = point.list_gaps().next() {
                ensure!(
                    self.accept_gaps,
                    "the export's model or roster may be out of date; salvage further directories, or pass --accept-gaps. It lacks {}{}",
                    gap.escape_debug(),
                    task.map_or(String::new(), |_| format!(", in {subject}"))
                );
            }
        }
        let models = ModelSources {
            files: point.files.clone(),
            export: Some(self.export.clone()),
        };
        let mut operations = Vec::new();
        let (banks, tasks) = if point.chain.find_task().is_some() {
            ensure!(
                self.certificates.is_empty() && self.revoked.is_empty(),
                "--banks and --revoke do not apply to the export of one task, whose banks must be enrolled in the cluster"
            );
            (
                Vec::from_iter(ordered.roster.list_keys()),
                std::slice::from_ref(&point),
            )
        } else {
            let banks = self.select_banks(operator, &mut point)?;
            operations = self
                .plan_task(Some(operator), &point, &banks, &models, client)
                .await?;
            if let Some(last) = point.chain.get_orders().last() {
                print_line(format_args!(
                    "the export's last order is of {}. Check that none of its {} banks was revoked since; --revoke leaves one out",
                    format_unix_time(last.statement.unix_time_s),
                    banks.len()
                ))?;
            }
            operations.splice(1..1, list_revocations(&point, &ordered));
            operations.extend(list_readers(&point, &ordered));
            (banks, &point.tasks[..])
        };
        for point in tasks {
            let name = &point
                .chain
                .find_task()
                .context("the export of a task lacks its creation")?
                .name;
            let existing = match operator.select_task(name).await {
                Err(Error::UnknownTask { .. }) => None,
                result => Some(result?),
            };
            let task = match existing.as_ref().and_then(|it| it.get_session().get_task()) {
                Some(task) => task.clone(),
                None => operator.derive_new_task(name).await?,
            };
            let mut banks = banks.clone();
            banks.retain(|(bank, _)| point.roster.banks.contains_key(bank));
            if let absent_count @ 1.. = point.roster.banks.len() - banks.len() {
                tracing::warn!(
                    "{absent_count} banks of the task {name} are not enrolled in this cluster, and are left out"
                );
            }
            let own = self
                .plan_task(existing.as_ref(), point, &banks, &models, client)
                .await;
            let own = own.with_context(|| format!("cannot restore the task {name}"))?;
            let creation = existing.is_none().then_some(Operation::CreateTask);
            operations.extend(
                creation
                    .into_iter()
                    .chain(own)
                    .map(|it| it.to_task(Some(&task))),
            );
        }
        let plan = Plan {
            operations,
            models,
            ..Plan::default()
        };
        Ok((plan, point.description))
    }

    /// Returns the operations that give the task of `operator`, or else a new one, `banks` and the state of `point`.
    async fn plan_task(
        &self,
        operator: Option<&Operator>,
        point: &RestorePoint,
        banks: &[(BankId, PublicKey)],
        models: &ModelSources,
        client: &ClientOptions,
    ) -> anyhow::Result<Vec<Operation>> {
        let mut chain = OperatorChain::default();
        if let Some(operator) = operator {
            ensure!(
                !models::have_rounds_begun(operator).await?,
                "training has begun in this cluster; `proofgate operator rollback ROUND --export DIRECTORY` restores one of its own rounds"
            );
            chain = operator.get_ordered_state().await?.chain;
        }
        if chain.is_task_finished() {
            ensure!(
                point.chain.is_task_finished(),
                "it is finished in this cluster"
            );
            return Ok(Vec::new());
        }
        let mut operations = vec![Operation::Configure(point.settings.clone())];
        if let Some(BankSizes {
            mut sizes,
            class_floor,
        }) = point.chain.find_sizes()
        {
            // An order needs a size for every enrolled bank, so the banks without one are enrolled after it.
            let mut sized_banks = banks.to_vec();
            sized_banks.retain(|(bank, _)| sizes.contains_key(bank));
            sizes.retain(|bank, _| sized_banks.iter().any(|(sized, _)| sized == bank));
            let own_floor = load_consortium(&client.load_config()?.consortium)?.get_class_floor();
            let class_floor = class_floor.max(own_floor);
            if !sizes.is_empty()
                && chain
                    .find_sizes()
                    .is_none_or(|signed| signed.sizes != sizes)
            {
                operations.push(Operation::Enroll(sized_banks));
                operations.push(Operation::SetSizes(Some(BankSizes { sizes, class_floor })));
            }
        }
        operations.push(Operation::Enroll(banks.to_vec()));
        let attached = point.chain.derive_attachments();
        if attached != chain.derive_attachments() && attached != Default::default() {
            operations.push(Operation::Attach(attached.into()));
        }
        let policy = point.chain.list_checkpoint_policies().next();
        operations.extend(policy.map(Operation::SetCheckpoints));
        if let Some([model, optimizer_state]) = point.files.clone() {
            let (model, optimizer_state) = (
                Model::decode(model)?,
                OptimizerState::decode(optimizer_state)?,
            );
            operations.push(Operation::from_model(&model, &optimizer_state)?);
        }
        operations.extend(point.prior_training.map(Operation::ContinueTraining));

        let mut promotions = Vec::new();
        for (.., promotion) in point.chain.list_promotions() {
            // Without it, its tag would name an earlier model than the one that was approved last.
            match models.find_files(promotion.state) {
                Ok(_) => promotions.push(Operation::Promote(promotion.clone())),
                Err(error) => ensure!(
                    self.accept_gaps,
                    "cannot {promotion}: {error}. With --accept-gaps, that promotion is left out"
                ),
            }
        }
        operations.extend(promotions.into_iter().skip(chain.list_promotions().count()));
        operations.extend((point.chain.is_task_finished()).then_some(Operation::FinishTask));
        Ok(operations)
    }

    /// Adds `--revoke` to the roster of `point`, and returns the banks to enroll.
    fn select_banks(
        &mut self,
        operator: &Operator,
        point: &mut RestorePoint,
    ) -> anyhow::Result<Vec<(BankId, PublicKey)>> {
        let roster = &mut point.roster;
        for principal in BTreeSet::from_iter(self.revoked.drain(..)) {
            if principal.role == Role::Bank {
                let enrollment =
                    (roster.banks.remove(&BankId(principal.id))).with_context(|| {
                        format!("--revoke: {principal} is not enrolled in the export")
                    })?;
                roster.exclusions.revoked_keys.insert(enrollment.key);
            } else {
                roster.exclusions.revoked_principals.insert(principal);
            }
        }
        if self.certificates.is_empty() {
            return Ok(roster.list_keys().collect());
        }
        let banks = read_bank_keys(operator, &self.certificates)?;
        for (bank, key) in &banks {
            ensure!(
                !roster.exclusions.revoked_keys.contains(key),
                "the key of bank {bank} is revoked in the export; remove its certificate from --banks"
            );
        }
        Ok(banks)
    }
}

/// Lists where the restore `proposed` differs from that of the export at `path`. A further revocation is no difference.
pub(super) async fn list_differences(
    path: &Path,
    proposed: &[Operation],
    operator: &Operator,
    client: &ClientOptions,
) -> anyhow::Result<Vec<String>> {
    let point = read_restore_point(path, None)?;
    let revoked = proposed.iter().flat_map(|operation| match operation {
        Operation::Revoke(principal) if principal.role != Role::Bank => vec![*principal],
        Operation::RevokeKeys(keys) => (point.roster.list_keys())
            .filter_map(|(bank, key)| keys.contains(&key).then_some(bank.into()))
            .collect(),
        _ => Vec::new(),
    });
    let options = RestoreOptions {
        export: path.into(),
        revoked: revoked.collect(),
        accept_gaps: true,
        ..RestoreOptions::default()
    };
    let own = options
        .plan_point(point, operator, client)
        .await?
        .0
        .operations;
    // Each restore gives a task a new id.
    let list_absent = |steps: &[Operation], others: &[Operation], owner: &str| {
        let is_absent = |step: &&Operation| {
            let (task, operation) = step.split_task();
            !(others.iter().map(Operation::split_task))
                .any(|it| it.1 == operation && it.0.map(|it| &it.name) == task.map(|it| &it.name))
        };
        let describe =
            |it: &Operation| format!("only {owner}: {:.160}", escape_text(&it.to_string()));
        Vec::from_iter(steps.iter().filter(is_absent).map(describe))
    };
    let mut differences = list_absent(proposed, &own, "the proposal");
    differences.extend(list_absent(&own, proposed, "the export"));
    let [first, second] = [proposed, &own].map(|steps| steps.iter().map(|it| it.split_task().1));
    if differences.is_empty() && first.ne(second) {
        differences.push("the order or the number of the steps".into());
    }
    Ok(differences)
}

/// Repeats the revocations of `point`, since their certificates stay valid under the same authority. Only a
/// committee admits a coordinator, and the founders have chosen the ids that the new cluster has pinned.
fn list_revocations(point: &RestorePoint, ordered: &OrderedState) -> Vec<Operation> {
    let (old, new) = (&point.roster.exclusions, &ordered.roster.exclusions);
    let keys = &old.revoked_keys - &new.revoked_keys;
    let principals = (old.revoked_principals.difference(&new.revoked_principals)).filter(|&&it| {
        let is_pinned = (ordered.chain.get_key(it).or(ordered.registry.get_key(it))).is_some();
        if is_pinned {
            tracing::warn!(
                "{it} is revoked in the export, and pinned in this cluster; revoke it unless it has a new key"
            );
        }
        !is_pinned && it.role != Role::Coordinator
    });
    let keys = (!keys.is_empty()).then_some(Operation::RevokeKeys(keys));
    (keys.into_iter())
        .chain(principals.copied().map(Operation::Revoke))
        .collect()
}

/// Pins the readers and the auditors of `point` again, as far as their sites exist. The founders choose who may give orders.
fn list_readers(point: &RestorePoint, ordered: &OrderedState) -> Vec<Operation> {
    let is_pinned = |operator, key| {
        (ordered.chain.list_operators()).any(|pinned| pinned.0 == operator || pinned.1 == key)
    };
    let has_site = |site| ordered.registry.list_nodes().any(|(_, it)| it.site == site);
    let orders = point.chain.get_orders().iter();
    let latest = BTreeMap::from_iter(orders.filter_map(|it| match &it.statement.operation {
        Operation::SetOperator(operator, grant) => Some((operator.id, (*operator, grant))),
        _ => None,
    }));
    Vec::from_iter(latest.into_values().filter_map(|(operator, grant)| {
        let is_restored = grant.role <= OperatorRole::Auditor
            && grant.site.is_none_or(has_site)
            && !point.roster.is_revoked(operator.get_principal())
            && !is_pinned(operator.get_principal(), operator.key);
        is_restored.then(|| Operation::SetOperator(operator, grant.clone()))
    }))
}
