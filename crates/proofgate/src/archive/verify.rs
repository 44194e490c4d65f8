//! Audits the rounds of an archive. It needs no identity and no cluster.

use std::{collections::BTreeSet, path::PathBuf};

use anyhow::{Context, ensure};
use clap::Args;
use proofgate_client::{
    RetainedData,
    audit::{self, AuditBundle, PublishedData},
};
use proofgate_core::{Consortium, DEFAULT_TASK_NAME};
use proofgate_proto::load_consortium;

use super::{
    contents::*,
    since::SinceOption,
    tasks::{ArchivedCluster, select_tasks},
};
use crate::{export::verify_stored_bundle, output::print_line};

#[derive(Args)]
pub struct VerifyOptions {
    /// The location that `proofgate archive --to` has written
    #[arg(value_name = "URL")]
    location: String,
    #[command(flatten)]
    since: SinceOption,
    /// Audit only this task [default: all tasks]
    #[arg(long, value_name = "NAME")]
    task: Option<String>,
    /// The cluster's root of trust
    #[arg(long, value_name = "FILE", default_value = "consortium.toml")]
    consortium: PathBuf,
}

impl VerifyOptions {
    /// Checks all that it can, and then fails if anything is missing or invalid.
    pub async fn run(self) -> anyhow::Result<()> {
        let consortium = load_consortium(&self.consortium)?;
        let cluster = ArchivedCluster::read(&self.location, &consortium).await?;
        let (consortium, tasks) =
            select_tasks(consortium, cluster.tasks.clone(), self.task.as_deref())?;
        let mut defects = self.verify_task(&consortium, None, &cluster).await?;
        for task in &tasks {
            print_line(format_args!("task {}:", task.name))?;
            let consortium = consortium.to_task(task.id);
            let own = self
                .verify_task(&consortium, Some(&task.name), &cluster)
                .await?;
            defects.extend(
                own.iter()
                    .map(|it| format!("in the task {}, {it}", task.name)),
            );
        }
        ensure!(
            defects.is_empty(),
            "the archive lacks:\n- {}",
            defects.join("\n- ")
        );
        Ok(())
    }

    /// Audits the task of `consortium`, and returns what it lacks. It has `name`, unless it is the selected one.
    async fn verify_task(
        &self,
        consortium: &Consortium,
        name: Option<&str>,
        ArchivedCluster { tasks, chains }: &ArchivedCluster,
    ) -> anyhow::Result<Vec<String>> {
        let selected = self.task.as_deref().unwrap_or(DEFAULT_TASK_NAME);
        let first_round = (self.since).get_first_round(name.unwrap_or(selected), name.is_none());
        let mut archive = Archive::open(&self.location, consortium, false).await?;
        let (data, mut defects) = archive.read_verified(consortium, chains).await?;
        defects.extend(
            data.chain
                .describe_missing_tasks(tasks)
                .filter(|_| self.task.is_none()),
        );
        let (orders, certificates) = (data.chain.get_orders(), &data.certificates);
        audit::verify_replacements(orders, certificates)?;
        (data.chain).verify_promotions(data.committees.get_latest().cluster_id, certificates)?;
        print_line(format_args!(
            "verified: the chains of {} certificates and of {} orders",
            certificates.len(),
            orders.len()
        ))?;
        for blob in list_restored_models(&data)
            .iter()
            .flat_map(|it| it.list_blobs())
        {
            let error = archive.read_blob(blob).await.err();
            defects.extend(error.map(|error| format!("a model that a restore needs: {error:#}")));
        }

        let (mut incomplete_rounds, mut audit_count) = (BTreeSet::new(), 0);
        let statements = certificates.iter().map(|it| &it.statement);
        for certificate in statements.filter(|it| it.round >= first_round) {
            let (round, objects) = (certificate.round, list_round_objects(&data, certificate));
            let is_published = certificate.get_publication().is_some();
            if !objects.iter().all(|&object| archive.has_object(object))
                || (is_published && !data.announcements.contains_key(&round))
            {
                incomplete_rounds.insert(round);
                continue;
            }
            let verify_round = async {
                for blob in certificate
                    .state
                    .list_blobs()
                    .into_iter()
                    .filter(|_| !objects.is_empty())
                {
                    archive.read_blob(blob).await?;
                }
                if is_published {
                    let has_proofs = archive.has_object(DataObject::Proofs(round));
                    let bundle = read_bundle(&archive, &data, round, has_proofs).await?;
                    verify_stored_bundle(consortium, Some(&data.chain), &bundle, certificates)?;
                    audit_count += 1;
                }
                anyhow::Ok(())
            };
            let error = verify_round.await.err();
            defects.extend(error.map(|error| format!("a valid round {round}: {error:#}")));
        }
        print_line(format_args!(
            "verified: the audits and the models of {audit_count} published rounds\nnot checked: that no round or order has followed these; compare them with `proofgate status`"
        ))?;
        defects.extend(describe_gap(&incomplete_rounds, name));
        if first_round > certificates.len().max(1) as u64 {
            defects.push(format!(
                "round {0}, so --since {0} audits nothing",
                first_round
            ));
        }
        Ok(defects)
    }
}

/// Returns the bundle of `round`, or of the latest one, from the archive at `location`.
pub async fn read_archived_bundle(
    consortium: Consortium,
    location: &str,
    task: Option<&str>,
    round: Option<u64>,
    includes_proofs: bool,
) -> anyhow::Result<AuditBundle> {
    let ArchivedCluster { tasks, chains } = ArchivedCluster::read(location, &consortium).await?;
    let consortium = &select_tasks(consortium, tasks, task)?.0;
    let mut archive = Archive::open(location, consortium, false).await?;
    let (data, _) = archive.read_verified(consortium, &chains).await?;
    let round = round.unwrap_or(data.certificates.len() as u64);
    read_bundle(&archive, &data, round, includes_proofs).await
}

async fn read_bundle(
    archive: &Archive,
    data: &RetainedData,
    round: u64,
    includes_proofs: bool,
) -> anyhow::Result<AuditBundle> {
    let announcement = data.announcements.get(&round).with_context(|| {
        let round_count = data.certificates.len();
        format!("the archive has {round_count} rounds, and no announcement of round {round}")
    })?;
    let (statement, mut published) = (&announcement.statement, None);
    if let Some(publication) = data.certificates[round as usize - 1]
        .statement
        .get_publication()
    {
        ensure!(
            !includes_proofs
                || retains_proofs(data, statement)
                || archive.has_object(DataObject::Proofs(round)),
            "round {round} ran without retain_proofs = true, so the archive has no proofs of it; omit --proofs"
        );
        let participants = archive.read_blob(publication.participants).await?;
        published = Some(PublishedData {
            proofs: match includes_proofs {
                true => Some(archive.read_proofs(statement, &participants).await?),
                false => None,
            },
            participants,
            aggregate: archive.read_blob(publication.aggregate).await?,
            base_model: archive.read_blob(statement.base.model).await?,
            base_optimizer_state: archive.read_blob(statement.base.optimizer_state).await?,
        });
    }
    Ok(data.create_bundle(announcement, published))
}
