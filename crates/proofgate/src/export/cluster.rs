//! Exports a running cluster.

use std::path::Path;

use proofgate_client::Operator;
use proofgate_core::{DEFAULT_TASK_NAME, NamedTask};

use super::{
    source::ClusterSource,
    writer::{ExportWriter, report_omissions},
};

/// Writes the export of the task of `operator` to `path`, with every further task that it may read if `has_all_tasks`.
/// `docs/operator-guide.md` lists its files. If anything is missing, it writes all the rest and then fails. Until it has
/// all files of a task, the previous export of that is untouched.
pub async fn export_cluster(
    operator: &Operator,
    path: &Path,
    has_all_tasks: bool,
) -> anyhow::Result<()> {
    let omissions = export_task(operator, path, has_all_tasks).await?;
    report_omissions(&omissions, "the next one adds what has become available")
}

/// Returns what the export lacks.
async fn export_task(
    operator: &Operator,
    path: &Path,
    has_all_tasks: bool,
) -> anyhow::Result<Vec<String>> {
    let session = operator.get_session();
    let mut writer =
        ExportWriter::open(session.get_consortium(), Some(session.get_identity()), path)?;
    let known = writer.to_transcript();
    session.learn_committees(&known.committee_changes)?;
    let mut retained = (operator.read_retained(known.certificates, &known.orders)).await?;
    let mut files = writer.start_rounds(ClusterSource::new(session));
    let mut omissions = files.export_rounds(&retained).await?;
    if !omissions.is_empty() && retained.quorum_error.is_none() && !files.source.has_timed_out {
        // A round may have expired during its download.
        let orders = retained.chain.get_orders().to_vec();
        retained = (operator.read_retained(retained.certificates, &orders)).await?;
        let earlier = std::mem::replace(&mut omissions, files.export_rounds(&retained).await?);
        for (round, omission) in earlier {
            if !retained.announcements.contains_key(&round) {
                tracing::warn!(
                    "round {round} has expired during the export, which lacks {omission}"
                );
            }
        }
    }
    let mut descriptions = Vec::from_iter(omissions.iter().map(|(_, omission)| omission.clone()));
    if let Some(error) = &retained.quorum_error {
        writer.check_previous_export()?;
        descriptions.push(format!(
            "any round after round {}, and any later order: no majority of coordinators has confirmed that there is none ({error})",
            retained.certificates.len()
        ));
        writer.complete_administration(&mut retained);
    }
    let mut task_omissions = Vec::new();
    if has_all_tasks && retained.chain.describe_missing_tasks(&[]).is_some() {
        let mut tasks = writer.tasks.clone();
        // Only a majority lists the tasks.
        if retained.quorum_error.is_none() {
            let listed = session
                .list_tasks()
                .await?
                .into_iter()
                .filter(|it| it.name != DEFAULT_TASK_NAME);
            tasks = Vec::from_iter(listed.map(|it| NamedTask {
                id: it.id,
                name: it.name,
            }));
        }
        for task in &tasks {
            let export = async |path: &Path| {
                Box::pin(export_task(
                    &operator.select_task(&task.name).await?,
                    path,
                    false,
                ))
                .await
            };
            task_omissions.extend(writer.add_task(task, &mut descriptions, export).await);
        }
        if let Some(missing) = retained.chain.describe_missing_tasks(&writer.tasks) {
            tracing::warn!(
                "the export lacks {missing}; a key exports only the tasks that it may read"
            );
        }
    }
    let listing = files.finish_rounds(&retained)?;
    let index = writer.commit_export(retained, listing, descriptions.clone())?;
    if let Some(previous) = &writer.previous {
        let last_round = previous.audit_rounds.last().copied().unwrap_or(0);
        let is_new = |round| round > last_round && omissions.iter().all(|it| it.0 != round);
        if let Some(rounds) = index.describe_missing_bundles(is_new) {
            tracing::warn!(
                "the export lacks {rounds} for good: the cluster has not retained them since the previous export. Export at least once per retained_rounds"
            );
        }
    }
    Ok([descriptions, task_omissions].concat())
}
