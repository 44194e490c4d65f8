//! Reads what a rollback or a restore needs from an export.

use std::path::Path;

use anyhow::{Context, ensure};
use bytes::Bytes;
use proofgate_client::audit::AuditBundle;
use proofgate_core::{
    BlobRef, ModelState, RoundSettings,
    state::{OperatorChain, PriorTraining, Roster, derive_prior_training, find_due_replacement},
};
use proofgate_proto::read_toml;

use super::layout::*;

/// What a task of a new cluster continues with.
pub struct RestorePoint {
    /// Which model `files` hold, for the operator.
    pub description: String,
    /// The encoded model and optimizer state, unless no model was ever loaded.
    pub files: Option<[Bytes; 2]>,
    /// `None` if no round has trained the model.
    pub prior_training: Option<PriorTraining>,
    pub settings: RoundSettings,
    pub roster: Roster,
    /// The operators' chain, in the view of the task.
    pub chain: OperatorChain,
    /// What the export lists as missing.
    pub omissions: Vec<String>,
    /// Those of the further tasks.
    pub tasks: Vec<RestorePoint>,
}

impl RestorePoint {
    /// Lists the omissions of certificates or orders, which make the model or the roster out of date.
    pub fn list_gaps(&self) -> impl Iterator<Item = &String> {
        // A restore checks the files that it needs, and no export from a lost cluster can confirm its end.
        const OTHER_PREFIXES: [&str; 6] = [
            "the model of ",
            "the ordered model ",
            "the promoted model ",
            "the audit bundle of ",
            "the proofs of ",
            "any round after round ",
        ];
        (self.omissions.iter())
            .filter(|omission| !OTHER_PREFIXES.iter().any(|it| omission.starts_with(it)))
    }
}

/// Reads the model and the optimizer state after `round` from the export at `path`.
pub fn read_exported_model(path: &Path, round: u64) -> anyhow::Result<[Bytes; 2]> {
    let (directory, [model, optimizer_state]) = (ExportDirectory(path), get_model_names(round));
    // Earlier releases exported the initial model only as the base of round 1.
    if round == 0
        && !directory.get_path(&model).exists()
        && let Some(data) = read_first_bundle(directory).and_then(|bundle| bundle.publication)
    {
        return Ok([data.base_model, data.base_optimizer_state]);
    }
    Ok([
        directory.read_file(&model)?.into(),
        directory.read_file(&optimizer_state)?.into(),
    ])
}

/// Reads the files of `state` from the export at `path`, under whichever task, round or order it has them.
pub fn find_exported_model(path: &Path, state: ModelState) -> anyhow::Result<[Bytes; 2]> {
    let directory = ExportDirectory(path);
    let (index, orders) = (directory.read_index()?, directory.read_orders());
    let certified = (index.certificates.iter().rev().map(|it| &it.statement))
        .map(|certificate| (certificate.round.to_string(), certificate.state));
    let chain = to_chain(orders.unwrap_or_default());
    let mut candidates = (certified.chain(list_ordered_models(chain.get_orders())))
        .filter(|(_, candidate)| candidate.list_blobs() == state.list_blobs());
    let found = candidates.find_map(|(stem, _)| read_ordered_model(directory, &stem, state).ok());
    let is_match = |files: &[Bytes; 2]| {
        files.each_ref().map(|bytes| BlobRef::compute(bytes)) == state.list_blobs()
    };
    let find_in_task = |task| find_exported_model(&get_task_path(path, task).ok()?, state).ok();
    let found = found.or_else(|| read_exported_model(path, 0).ok().filter(is_match));
    (found.or_else(|| index.tasks.iter().find_map(find_in_task))).with_context(|| {
        let hash = state.model.hash;
        format!("{} has no intact copy of model {hash}", path.display())
    })
}

/// Reads the model after `round`, or else the one that the next round would have trained, and what
/// operators had ordered. It checks the model against the index or its order. The caller checks the signatures.
pub fn read_restore_point(path: &Path, round: Option<u64>) -> anyhow::Result<RestorePoint> {
    let directory = ExportDirectory(path);
    let index = directory.read_index()?;
    // Releases before 0.3 exported no orders.
    let orders = match directory.get_path(ORDERS_FILE).exists() || !index.model_rounds.is_empty() {
        true => directory.read_orders()?,
        false => Vec::new(),
    };
    let chain = to_chain(orders);
    let orders = chain.get_orders();
    let latest_round = index.certificates.len() as u64;
    let pending = find_due_replacement(orders, &index.certificates).filter(|_| round.is_none());
    let (description, files, source_round) = match pending {
        Some((replacement, state)) => {
            let description = format!("the ordered model {}", state.model.hash);
            let files =
                read_ordered_model(directory, &get_order_stem(replacement.order_index), state);
            let files = files.with_context(|| {
                format!("it lacks {description}; --round {latest_round} selects the model before that order")
            })?;
            (description, Some(files), replacement.source_round)
        }
        // A cluster may train only further tasks.
        None if round.is_none()
            && latest_round == 0
            && chain.find_initial_model().is_none()
            && (chain.find_task().is_some() || !index.tasks.is_empty()) =>
        {
            ("no model".into(), None, None)
        }
        None => {
            let round = round.unwrap_or(latest_round);
            let files = read_certified_model(directory, &index, &chain, round)?;
            (format!("round {round}"), Some(files), Some(round))
        }
    };
    let settings: RoundSettings = read_toml(&directory.get_path(SETTINGS_FILE))?;
    let roster: Roster = directory.read_json(ROSTER_FILE)?;
    let prior_training = source_round.zip(files.as_ref()).map(|(round, files)| {
        let min_participants = settings.resolve_min_participants(roster.banks.len() as u32, 1);
        let start = (round + 1, BlobRef::compute(&files[0]).hash);
        derive_prior_training(
            orders,
            &index.certificates,
            start,
            &settings.training,
            min_participants,
        )
    });
    let read_task = |task| {
        let path = get_task_path(path, task)?;
        read_restore_point(&path, None).with_context(|| path.display().to_string())
    };
    let mut omissions = index.get_omissions().to_vec();
    omissions.extend(chain.describe_missing_tasks(&index.tasks));
    Ok(RestorePoint {
        tasks: index
            .tasks
            .iter()
            .map(read_task)
            .collect::<Result<_, _>>()?,
        prior_training: prior_training.filter(|prior| prior.round_count > 0),
        description,
        files,
        settings,
        roster,
        chain,
        omissions,
    })
}

fn read_certified_model(
    directory: ExportDirectory,
    index: &Index,
    chain: &OperatorChain,
    round: u64,
) -> anyhow::Result<[Bytes; 2]> {
    let state = match round {
        0 => find_initial_state(Some(chain), directory),
        _ => index
            .find_certificate(round)
            .map(|certificate| certificate.state),
    };
    let state = state.with_context(|| format!("it has no certificate of round {round}"))?;
    let files = read_exported_model(directory.0, round).with_context(|| {
        format!("it lacks the model of round {round}; --round selects another one in models/")
    })?;
    ensure!(
        files.each_ref().map(|bytes| BlobRef::compute(bytes)) == state.list_blobs(),
        "the files of round {round} are not the certified ones"
    );
    Ok(files)
}

/// Reads the files of `state`, which an order names.
pub(super) fn read_ordered_model(
    directory: ExportDirectory,
    stem: &str,
    state: ModelState,
) -> anyhow::Result<[Bytes; 2]> {
    let [model, optimizer_state] = get_model_names(stem).map(|name| directory.read_file(&name));
    let files = [Bytes::from(model?), Bytes::from(optimizer_state?)];
    ensure!(
        files.each_ref().map(|bytes| BlobRef::compute(bytes)) == state.list_blobs(),
        "the files {MODELS_DIRECTORY}/{stem}.* are not the ordered ones"
    );
    Ok(files)
}

/// Returns the initial model, as its order names it or, if version 1 has loaded it, the bundle of round 1.
pub(super) fn find_initial_state(
    chain: Option<&OperatorChain>,
    directory: ExportDirectory,
) -> Option<ModelState> {
    let ordered = chain.and_then(OperatorChain::find_initial_model);
    ordered.or_else(|| Some(read_first_bundle(directory)?.announcement.statement.base))
}

fn read_first_bundle(directory: ExportDirectory) -> Option<AuditBundle> {
    AuditBundle::decode(&directory.read_file(&get_bundle_name(1)).ok()?).ok()
}
