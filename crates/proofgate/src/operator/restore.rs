//! Sets up a new cluster from the export of a lost one.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use clap::Args;
use proofgate_client::{Error, Operator};
use proofgate_core::{
    BankId, BankSizes, BlobRef, DEFAULT_TASK_NAME, Principal, PublicKey, Role, TaskId,
    state::{AttachmentChange, Operation, OperatorChain, Promotion, SignedProposal},
    text::escape_text,
};
use proofgate_model::{Model, OptimizerState};
use proofgate_proto::load_consortium;

use super::{
    Plan,
    configure::describe_differences,
    listings::format_unix_time,
    model_sources::ModelSources,
    models, read_bank_keys,
    restored_access::{list_readers, list_revocations, list_task_readers},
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
    /// Restore although the export is known to lack models, tasks, rounds or orders, which may include revocations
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
        let old_consortium = self
            .old_consortium
            .as_deref()
            .map(load_consortium)
            .transpose()?;
        let verify = |path: &Path| match &old_consortium {
            Some(old) => verify_export(old, path, Scope::Restore, self.allow_unsigned),
            None => verify_exporter(path, &ordered),
        };
        let point = read_restore_point(&self.export, self.round, &verify)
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
        let mut gaps = Vec::new();
        for point in [&point].into_iter().chain(&point.tasks) {
            let task = point.chain.find_task();
            let subject = task.map_or("the export".into(), |it| format!("the task {}", it.name));
            for omission in &point.omissions {
                tracing::warn!("{subject} lacks {}", omission.escape_debug());
            }
            let scope = task.map_or(String::new(), |_| format!(", in {subject}"));
            gaps.extend(
                point
                    .list_gaps()
                    .map(|gap| format!("{}{scope}", gap.escape_debug())),
            );
        }
        ensure!(
            gaps.is_empty() || self.accept_gaps,
            "the export's model or roster may be out of date; salvage further directories, or pass --accept-gaps. It lacks {}",
            gaps.join("; and ")
        );
        let models = ModelSources {
            files: point.files.clone(),
            export: Some(self.export.clone().into()),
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
            let mut banks = self.select_banks(operator, &mut point)?;
            banks.retain(|(bank, key)| {
                let is_revoked = ordered.roster.exclusions.revoked_keys.contains(key);
                if is_revoked {
                    tracing::warn!(
                        "the key of bank {bank} is revoked in this cluster, and is left out"
                    );
                }
                !is_revoked
            });
            self.check_other_tasks(operator, &point).await?;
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
            (banks, &point.tasks[..])
        };
        let (readers_index, mut restored_tasks) = (operations.len(), Vec::new());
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
            restored_tasks.push(task);
        }
        if point.chain.find_task().is_none() {
            let readers = list_readers(&point, &ordered, &restored_tasks);
            operations.splice(readers_index..readers_index, readers);
        } else if let (Some(old), [new]) = (point.chain.find_task(), &restored_tasks[..]) {
            operations.extend(list_task_readers(old, new, &ordered));
        }
        let plan = Plan {
            operations,
            models,
            ..Plan::default()
        };
        Ok((plan, point.description))
    }

    /// Fails unless `--accept-gaps` is given. No order can remove `surplus`, so the result would be that of no export.
    fn check_surplus(&self, surplus: impl Display) -> anyhow::Result<()> {
        ensure!(
            self.accept_gaps,
            "an earlier restore has run in this cluster, and this export lacks {surplus}. Restore the later export, or found a new cluster; with --accept-gaps, that stays"
        );
        tracing::warn!("the export lacks {surplus}, which stays in this cluster");
        Ok(())
    }

    /// Checks that `point` has every task that an earlier restore has created.
    async fn check_other_tasks(
        &self,
        operator: &Operator,
        point: &RestorePoint,
    ) -> anyhow::Result<()> {
        let exported = point.tasks.iter().filter_map(|it| it.chain.find_task());
        let exported = BTreeSet::from_iter(exported.map(|it| &*it.name).chain([DEFAULT_TASK_NAME]));
        for task in operator.get_session().list_tasks().await? {
            if !exported.contains(&*task.name) {
                let ordered = operator
                    .select_task(&task.name)
                    .await?
                    .get_ordered_state()
                    .await?;
                if was_restored(&ordered.chain, task.id) {
                    self.check_surplus(format_args!("the task {}", task.name))?;
                }
            }
        }
        Ok(())
    }

    /// Returns the operations that give the task of `operator`, or else a new one, `banks` and the state of `point`. They
    /// also undo what the restore of an earlier export has ordered.
    async fn plan_task(
        &self,
        operator: Option<&Operator>,
        point: &RestorePoint,
        banks: &[(BankId, PublicKey)],
        models: &ModelSources,
        client: &ClientOptions,
    ) -> anyhow::Result<Vec<Operation>> {
        let (mut chain, mut restored_promotions) = (OperatorChain::default(), Vec::new());
        let bank_ids = BTreeSet::from_iter(banks.iter().map(|&(bank, _)| bank));
        // Those that are enrolled with the same key. The revocation of any other removes its size.
        let mut kept_ids = BTreeSet::new();
        if let Some(operator) = operator {
            ensure!(
                !models::have_rounds_begun(operator).await?,
                "training has begun in this cluster; `proofgate operator rollback ROUND --export DIRECTORY` restores one of its own rounds"
            );
            let ordered = operator.get_ordered_state().await?;
            let id = operator.get_session().get_consortium().get_task_id();
            let surplus = ordered.roster.list_keys().find(|(bank, key)| {
                !bank_ids.contains(bank) && !point.roster.exclusions.revoked_keys.contains(key)
            });
            if let Some((bank, _)) = surplus.filter(|_| was_restored(&ordered.chain, id)) {
                self.check_surplus(format_args!("the enrolled bank {bank}"))?;
            }
            let kept = banks
                .iter()
                .filter(|&&(bank, key)| ordered.roster.find_bank(bank, key).is_some());
            kept_ids = kept.map(|&(bank, _)| bank).collect();
            chain = ordered.chain;
            let promotions = chain.list_promotions().map(|(.., it)| it);
            restored_promotions
                .extend(promotions.filter(|it| it.source_cluster != id.to_cluster_id()));
        }
        let mut operations = vec![Operation::Configure(point.settings.clone())];
        let own_floor = load_consortium(&client.load_config()?.consortium)?.get_class_floor();
        let [sizes, signed_sizes] =
            [(&point.chain, &bank_ids), (&chain, &kept_ids)].map(|(chain, ids)| {
                let BankSizes {
                    mut sizes,
                    class_floor,
                } = chain.find_sizes()?;
                sizes.retain(|bank, _| ids.contains(bank));
                let class_floor = class_floor.max(own_floor);
                (!sizes.is_empty()).then_some(BankSizes { sizes, class_floor })
            });
        if sizes != signed_sizes || (sizes.is_none() && chain.find_sizes().is_some()) {
            // An order needs a size for every enrolled bank, so the banks without one are enrolled after it.
            operations.extend(sizes.iter().map(|it| {
                let sized = banks.iter().filter(|(bank, _)| it.sizes.contains_key(bank));
                Operation::Enroll(sized.copied().collect())
            }));
            operations.push(Operation::SetSizes(sizes));
        }
        operations.push(Operation::Enroll(banks.to_vec()));
        let (attached, previous) = (point.chain.derive_attachments(), chain.derive_attachments());
        if attached != previous {
            let mut change = AttachmentChange::from(attached);
            (previous.settings.into_keys())
                .for_each(|name| _ = change.settings.entry(name).or_default());
            (previous.files.into_keys()).for_each(|name| _ = change.files.entry(name).or_default());
            operations.push(Operation::Attach(change));
        }
        let [policy, previous] =
            [&point.chain, &chain].map(|it| it.list_checkpoint_policies().next());
        let policy = policy.or(previous.map(|_| Default::default()));
        operations.extend(policy.map(Operation::SetCheckpoints));
        if chain.is_task_finished() {
            let expected =
                (point.files.as_ref()).map(|it| it.each_ref().map(|bytes| BlobRef::compute(bytes)));
            ensure!(
                point.chain.is_task_finished()
                    && chain.find_initial_model().map(|it| it.list_blobs()) == expected,
                "it is finished in this cluster, and is running or has another model in the export"
            );
        } else if let Some([model, optimizer_state]) = point.files.clone() {
            let (model, optimizer_state) = (
                Model::decode(model)?,
                OptimizerState::decode(optimizer_state)?,
            );
            operations.push(Operation::from_model(&model, &optimizer_state)?);
            operations.extend(point.prior_training.map(Operation::ContinueTraining));
        }

        match point.is_outdated() {
            _ if !point.chain.is_task_finished() => {}
            // No later restore could replace the model of a finished task.
            true if !chain.is_task_finished() => tracing::warn!(
                "a finished task lacks rounds or orders, so it is restored as paused; `proofgate operator task finish` ends it"
            ),
            _ => operations.push(Operation::FinishTask),
        }
        let promotions = self.plan_promotions(point, &restored_promotions, models)?;
        operations.extend(promotions.into_iter().cloned().map(Operation::Promote));
        Ok(operations)
    }

    /// Returns the promotions of `point` to order after the `existing` ones of an earlier restore.
    fn plan_promotions<'a>(
        &self,
        point: &'a RestorePoint,
        existing: &[&Promotion],
        models: &ModelSources,
    ) -> anyhow::Result<Vec<&'a Promotion>> {
        let mut expected = Vec::new();
        for (.., promotion) in point.chain.list_promotions() {
            // Without it, its tag would name an earlier model than the one that was approved last.
            match models.find_files(promotion.state) {
                Err(error) if !existing.contains(&promotion) => {
                    ensure!(
                        self.accept_gaps,
                        "cannot {promotion}: {error}. With --accept-gaps, that promotion is left out"
                    );
                    tracing::warn!("cannot {promotion}, so that is left out: {error}");
                }
                _ => expected.push(promotion),
            }
        }
        if let Some(surplus) = existing.iter().find(|it| !expected.contains(it)) {
            self.check_surplus(format_args!("the order to {surplus}"))?;
        }
        Ok(select_promotions(&expected, existing))
    }

    /// Adds `--revoke` and every other known revocation to the roster of `point`, and returns the banks to enroll.
    fn select_banks(
        &mut self,
        operator: &Operator,
        point: &mut RestorePoint,
    ) -> anyhow::Result<Vec<(BankId, PublicKey)>> {
        let roster = &mut point.roster;
        for task in point
            .tasks
            .iter()
            .filter(|_| !point.missed_operations.is_empty())
        {
            let (own, later) = (&mut roster.exclusions, &task.roster.exclusions);
            own.revoked_principals.extend(&later.revoked_principals);
            own.revoked_keys.extend(&later.revoked_keys);
        }
        for operation in &point.missed_operations {
            let principal = match *operation {
                Operation::Revoke(principal) => principal,
                Operation::RotateKey(bank, _) => bank.into(),
                _ => continue,
            };
            if principal.role != Role::Bank || roster.banks.contains_key(&BankId(principal.id)) {
                tracing::warn!(
                    "a later order revokes the exported key of {principal}, which is left out"
                );
                self.revoked.push(principal);
            }
        }
        for principal in BTreeSet::from_iter(self.revoked.drain(..)) {
            if principal.role == Role::Bank {
                let enrollment =
                    (roster.banks.remove(&BankId(principal.id))).with_context(|| {
                        format!("--revoke: {principal} is not enrolled in the export")
                    })?;
                roster.exclusions.revoked_keys.insert(enrollment.key);
                for task in &mut point.tasks {
                    task.roster.exclusions.revoked_keys.insert(enrollment.key);
                }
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
    proposal: &SignedProposal,
    operator: &Operator,
    client: &ClientOptions,
) -> anyhow::Result<Vec<String>> {
    let point = read_restore_point(path, None, &|_| Ok(()))?;
    // An interrupted restore has applied some steps, which a new plan lacks.
    let remaining = proposal.list_remaining(&operator.get_ordered_state().await?.chain);
    let proposed = &proposal.operations[..];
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
    // Each restore gives a task a new id, and so a new alias.
    let [proposed, own] = [proposed, &own].map(resolve_aliases);
    let (proposed, remaining) = (&proposed[..], &proposed[proposed.len() - remaining.len()..]);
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
    let mut differences = list_absent(remaining, &own, "the proposal");
    differences.extend(list_absent(&own, proposed, "the export"));
    let [first, second] = [proposed, &own].map(|steps| steps.iter().map(|it| it.split_task().1));
    if differences.is_empty() && remaining.len() == proposed.len() && first.ne(second) {
        differences.push("the order or the number of the steps".into());
    }
    Ok(differences)
}

/// Returns `steps` with the name of each of their tasks in place of its alias in a grant.
fn resolve_aliases(steps: &[Operation]) -> Vec<Operation> {
    let tasks = BTreeSet::from_iter(steps.iter().filter_map(|it| it.split_task().0));
    let resolve = |step: &Operation| match step.clone() {
        Operation::SetOperator(operator, grant) => {
            Operation::SetOperator(operator, grant.resolve_aliases(tasks.iter().copied()))
        }
        step => step,
    };
    steps.iter().map(resolve).collect()
}

/// Returns whether a restore has ordered a part of `chain`, which is that of the task `id`.
fn was_restored(chain: &OperatorChain, id: TaskId) -> bool {
    (chain.get_orders().iter()).any(|order| match &order.statement.operation {
        Operation::Promote(promotion) => promotion.source_cluster != id.to_cluster_id(),
        operation => matches!(operation, Operation::ContinueTraining(_)),
    })
}

/// Returns the promotions after which each tag names the same model as in `expected`, and every model of
/// `expected` is kept. An earlier restore has ordered `existing`. Each list is oldest first.
fn select_promotions<'a>(
    expected: &[&'a Promotion],
    existing: &[&Promotion],
) -> Vec<&'a Promotion> {
    let mut remaining = Vec::from_iter(expected.iter().copied().map(Some));
    for promotion in existing {
        if let Some(found) = remaining.iter_mut().find(|it| **it == Some(promotion)) {
            *found = None;
        }
    }
    let mut selected = Vec::from_iter(remaining.into_iter().flatten());
    let latest = BTreeMap::from_iter(existing.iter().chain(&selected).map(|&it| (&it.tag, it)));
    let mut outdated = BTreeMap::from_iter(expected.iter().map(|&it| (&it.tag, it)));
    outdated.retain(|tag, promotion| latest.get(tag) != Some(promotion));
    selected.extend(outdated.into_values());
    selected
}
