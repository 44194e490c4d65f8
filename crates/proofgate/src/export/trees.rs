//! Derives a model of trees from the sums in an export.

use std::path::Path;

use anyhow::{Context, ensure};
use proofgate_client::{audit::AuditBundle, read_query_result};
use proofgate_core::Consortium;
use proofgate_query::TreeTraining;

use super::{
    ExportDirectory, Scope,
    layout::{get_bundle_name, get_task_path},
    verify_export,
};

/// Verifies the export at `path`, and returns the training to which `round` of `task_name` belongs, as far as it got.
/// The default is the latest published round.
pub fn rebuild_trees(
    consortium: &Consortium,
    path: &Path,
    task_name: &str,
    round: Option<u64>,
) -> anyhow::Result<TreeTraining> {
    let tasks = ExportDirectory(path).read_index()?.tasks;
    let task = tasks.iter().find(|it| it.name == task_name);
    let task = task.with_context(|| format!("it has no task {task_name:?}"))?;
    verify_export(consortium, path, Scope::Whole, false)?;
    let path = get_task_path(path, task)?;
    let index = ExportDirectory(&path).read_index()?;
    let read_result = |round| {
        ensure!(
            index.audit_rounds.contains(&round),
            "it has no audit bundle of round {round}"
        );
        let bundle =
            AuditBundle::decode(&ExportDirectory(&path).read_file(&get_bundle_name(round))?)?;
        Ok(read_query_result(consortium, &bundle)?)
    };
    let mut certificates = index.certificates.iter().map(|it| &it.statement);
    let round = round.or(certificates
        .rfind(|it| it.get_publication().is_some())
        .map(|it| it.round));
    let round = round.with_context(|| format!("the task {task_name:?} has published no round"))?;
    let named =
        read_result(round)?.with_context(|| format!("round {round} has no result of a query"))?;
    let mut training = TreeTraining::new(&named.query, named.first_round)?;
    while let Some(certificate) = index.find_certificate(training.get_next_round())
        && training.count_remaining_rounds() > 0
    {
        if certificate.get_publication().is_none() {
            training.apply_abort();
            continue;
        }
        match read_result(certificate.round)? {
            Some(result) if result.first_round == named.first_round => {
                training.apply_result(&result)?
            }
            _ => break,
        }
    }
    Ok(training)
}
