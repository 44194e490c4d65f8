//! Exports a running cluster.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use proofgate_client::{Operator, RetainedData, Session};
use proofgate_core::NamedTask;

use super::{
    layout::Index,
    outdated::{describe_missed_rounds, list_outdated_tasks},
    read::OPEN_LAST_ROUND_PREFIX,
    rounds::{Omission, RoundFiles},
    source::ClusterSource,
    writer::{ExportWriter, report_omissions},
};

/// The tasks of a backup are read one after another. Those that an order has outdated meanwhile are read again, up to this many times in all.
pub const MAX_PASS_COUNT: usize = 8;

/// Writes the export of the task of `operator` to `path`, with every further task that it may read if `has_all_tasks`.
/// `docs/operator-guide.md` lists its files. If anything is missing, it writes all the rest and then fails. Until it has
/// all files of a task, the previous export of that is untouched.
pub async fn export_cluster(
    operator: &Operator,
    path: &Path,
    has_all_tasks: bool,
) -> anyhow::Result<()> {
    let omissions = export_task(operator, path, has_all_tasks, None).await?;
    report_omissions(&omissions, "the next one adds what has become available")
}

/// Returns what the export lacks. The bundles that are lost after `reported_round` are new; it defaults to the last one at `path`.
async fn export_task(
    operator: &Operator,
    path: &Path,
    has_all_tasks: bool,
    reported_round: Option<u64>,
) -> anyhow::Result<Vec<String>> {
    let (session, task) = (
        operator.get_session(),
        operator.get_session().get_consortium().get_task_id(),
    );
    let mut writer =
        ExportWriter::open(session.get_consortium(), Some(session.get_identity()), path)?;
    let known = writer.to_transcript();
    session.learn_committees(&known.committee_changes)?;
    let mut retained = (operator.read_retained(known.certificates, &known.orders)).await?;
    // The majority may be lost during the downloads.
    let has_ended = has_task_ended(session, &retained).await;
    let mut files = writer.start_rounds(ClusterSource::new(session));
    let mut omissions = files.export_rounds(&retained).await?;
    if !omissions.is_empty() && retained.quorum_error.is_none() && !files.source.has_timed_out {
        // A round may have expired during its download.
        retained = export_again(operator, retained, &mut files, &mut omissions).await?;
    }
    if retained.quorum_error.is_some() {
        writer.check_previous_export()?;
    }

    // By name, why the export of a task has failed, and what it lacks.
    let (mut task_results, mut reported_rounds) = (BTreeMap::new(), BTreeMap::new());
    let (mut descriptions, mut outdated) = (Vec::new(), Vec::new());
    for pass in 1..=MAX_PASS_COUNT {
        if has_all_tasks {
            // One that the directory has must not stay behind the others, even if this key may not read it.
            for task in BTreeSet::from_iter(retained.tasks.iter().chain(&writer.tasks).cloned()) {
                if task_results.contains_key(&task.name) && !outdated.contains(&Some(task.clone()))
                {
                    continue;
                }
                // A pass replaces the report of the one before it, so it must not start from what that has committed.
                let reported_round = reported_rounds.entry(task.id).or_insert(None);
                *reported_round = reported_round.or_else(|| writer.find_last_audit_round(&task));
                let export = async |path: &Path| {
                    let operator = operator.to_task(task.clone())?;
                    Box::pin(export_task(&operator, path, false, *reported_round)).await
                };
                let mut failures = Vec::new();
                let omissions = writer.add_task(&task, &mut failures, export).await;
                task_results.insert(task.name, (failures, omissions));
            }
        }
        let found = list_outdated_tasks(path, &retained.chain, &writer.tasks);
        let missed = describe_missed_rounds(&retained.chain, task, retained.certificates.len());
        descriptions = Vec::from_iter(found.iter().map(ToString::to_string).chain(missed.clone()));
        outdated = Vec::from_iter(
            found
                .into_iter()
                .map(|it| it.task)
                .chain(missed.map(|_| None)),
        );
        // A task that has failed, or is not exported, stays as it is.
        let has_succeeded = |task: &NamedTask| {
            task_results
                .get(&task.name)
                .is_some_and(|it| it.0.is_empty())
        };
        outdated.retain(|task| task.as_ref().is_none_or(has_succeeded));
        if outdated.is_empty() || retained.quorum_error.is_some() || pass == MAX_PASS_COUNT {
            break;
        }
        if outdated.contains(&None) {
            retained = export_again(operator, retained, &mut files, &mut omissions).await?;
        }
    }
    if let Some(unlisted) = retained
        .describe_unlisted_tasks(operator)
        .filter(|_| has_all_tasks)
    {
        descriptions.push(unlisted);
    } else if let Some(missing) = retained
        .chain
        .describe_missing_tasks(&writer.tasks)
        .filter(|_| has_all_tasks)
    {
        tracing::warn!("the export lacks {missing}; a key exports only the tasks that it may read");
    }
    descriptions.extend(omissions.iter().map(|(_, omission)| omission.clone()));
    if let Some(error) = &retained.quorum_error {
        writer.check_previous_export()?;
        descriptions.push(format!(
            "any round after round {}, and any later order: no majority of coordinators has confirmed that there is none ({error})",
            retained.certificates.len()
        ));
        writer.complete_administration(&mut retained);
    }
    let (failures, task_omissions): (Vec<_>, Vec<_>) = task_results.into_values().unzip();
    descriptions.extend(failures.concat());
    let listing = files.finish_rounds(&retained)?;
    // The next export has that round, so this one is not incomplete.
    let open_round = match has_ended {
        true => None,
        false => describe_open_last_round(session, &retained).await,
    };
    let recorded = descriptions.iter().cloned().chain(open_round).collect();
    let index = writer.commit_export(retained, listing, recorded)?;
    let own_round = writer.previous.as_ref().map(Index::get_last_audit_round);
    if let Some(last_round) = reported_round.or(own_round) {
        let is_new = |round| round > last_round && omissions.iter().all(|it| it.0 != round);
        descriptions.extend(index.describe_missing_bundles(is_new).map(|rounds| format!(
            "{rounds} for good: the cluster has not retained them since the previous export. Export at least once per retained_rounds, or run `proofgate archive --follow`"
        )));
    }
    Ok([descriptions, task_omissions.concat()].concat())
}

/// Returns whether the coordinators confirm that the task is finished, and that `retained` has its last round.
async fn has_task_ended(session: &Session, retained: &RetainedData) -> bool {
    retained.chain.is_task_finished()
        && retained.quorum_error.is_none()
        && (session.get_round().await).is_ok_and(|info| info.is_task_finished)
        && session.get_ended_round() <= retained.certificates.len() as u64
}

/// Returns the omission of a finished task whose last round may end after `retained`.
async fn describe_open_last_round(session: &Session, retained: &RetainedData) -> Option<String> {
    if !retained.chain.is_task_finished()
        || retained.quorum_error.is_some()
        || has_task_ended(session, retained).await
    {
        return None;
    }
    let round = retained.certificates.len() + 1;
    let omission =
        format!("{OPEN_LAST_ROUND_PREFIX}round {round}, which was not known to have ended");
    tracing::warn!("the export lacks {omission}");
    Some(omission)
}

/// Reads what has followed `previous`, stages its files, and replaces `omissions`.
async fn export_again(
    operator: &Operator,
    previous: RetainedData,
    files: &mut RoundFiles<'_, ClusterSource<'_>>,
    omissions: &mut Vec<Omission>,
) -> anyhow::Result<RetainedData> {
    let orders = previous.chain.get_orders();
    let retained = operator
        .read_retained(previous.certificates, orders)
        .await?;
    let earlier = std::mem::replace(omissions, files.export_rounds(&retained).await?);
    for (round, omission) in earlier {
        if !retained.announcements.contains_key(&round) {
            tracing::warn!("round {round} has expired during the export, which lacks {omission}");
        }
    }
    Ok(retained)
}
