//! Reads what a rollback or a restore needs from an export.

use std::path::Path;

use anyhow::{Context, ensure};
use bytes::Bytes;
use proofgate_client::audit::AuditBundle;
use proofgate_core::{
    BlobRef, ModelState, RoundSettings, TaskId,
    state::{
        Operation, OperatorChain, PriorTraining, Roster, derive_prior_training,
        find_due_replacement,
    },
};
use proofgate_proto::read_toml;

use super::{
    layout::*,
    outdated::{describe_missed_rounds, list_outdated_tasks},
    verify::find_task_export,
};

/// The start of the omission of an export between `task finish` and the end of the task's last round.
pub(super) const OPEN_LAST_ROUND_PREFIX: &str = "the last round of a finished task, ";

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
    /// What the export lists as missing, or proves to be.
    pub omissions: Vec<String>,
    /// The operations after `chain` that the export of a further task shows.
    pub missed_operations: Vec<Operation>,
    /// Those of the further tasks, by name.
    pub tasks: Vec<RestorePoint>,
}

impl RestorePoint {
    /// Returns whether it has a gap, or lacks the last round of a finished task.
    pub fn is_outdated(&self) -> bool {
        self.list_gaps().next().is_some()
            || (self.omissions.iter()).any(|it| it.starts_with(OPEN_LAST_ROUND_PREFIX))
    }

    /// Lists the omissions of certificates or orders, which make the model or the roster out of date.
    pub fn list_gaps(&self) -> impl Iterator<Item = &String> {
        // A restore checks the files that it needs, and no export from a lost cluster can confirm its end.
        const OTHER_PREFIXES: [&str; 7] = [
            OPEN_LAST_ROUND_PREFIX,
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

/// Reads the model after `round`, or else the one that the next round would have trained, and what operators had
/// ordered. It checks the model against the index or its order. `verify` checks the signatures of one task's export. A
/// further task that cannot be read is left out, as a gap.
pub fn read_restore_point(
    path: &Path,
    round: Option<u64>,
    verify: &dyn Fn(&Path) -> anyhow::Result<()>,
) -> anyhow::Result<RestorePoint> {
    verify(path)?;
    let directory = ExportDirectory(path);
    let index = directory.read_index()?;
    // Releases before 0.3 exported no orders.
    let orders = match directory.get_path(ORDERS_FILE).exists() || !index.model_rounds.is_empty() {
        true => directory.read_orders()?,
        false => Vec::new(),
    };
    let chain = to_chain(orders);
    let mut omissions = index.get_omissions().to_vec();
    let model = match round {
        Some(round) => Some(SelectedModel::read(directory, &index, &chain, round)?),
        None => select_latest_model(directory, &index, &chain, &mut omissions)?,
    };
    let settings: RoundSettings = read_toml(&directory.get_path(SETTINGS_FILE))?;
    let roster: Roster = directory.read_json(ROSTER_FILE)?;
    let prior_training = model.as_ref().and_then(|model| {
        let min_participants = settings.resolve_min_participants(roster.banks.len() as u32, 1);
        Some(derive_prior_training(
            chain.get_orders(),
            &index.certificates,
            (
                model.source_round? + 1,
                BlobRef::compute(&model.files[0]).hash,
            ),
            &settings.training,
            min_participants,
        ))
    });

    // The steps of a restore must not depend on what has written the export.
    let (mut names, mut tasks) = (index.tasks.clone(), Vec::new());
    names.sort_by(|first, second| first.name.cmp(&second.name));
    names.retain(|task| {
        let read = find_task_export(path, &index, task)
            .and_then(|path| read_restore_point(&path, None, verify));
        let describe = |error| omissions.push(format!("the task {}: {error:#}", task.name));
        read.map(|it| tasks.push(it)).map_err(describe).is_ok()
    });
    let outdated = list_outdated_tasks(path, &chain, &names);
    let task = TaskId(index.cluster_id.0);
    let derived = (outdated.iter().map(ToString::to_string))
        .chain(describe_missed_rounds(
            &chain,
            task,
            index.certificates.len(),
        ))
        .chain(chain.describe_missing_tasks(&index.tasks));
    omissions.extend(derived.filter(|it| !index.get_omissions().contains(it)));
    let missed = outdated.iter().flat_map(|it| &it.missed_orders);
    Ok(RestorePoint {
        missed_operations: missed.map(|it| it.statement.operation.clone()).collect(),
        tasks,
        prior_training: prior_training.filter(|prior| prior.round_count > 0),
        description: (model.as_ref()).map_or("no model".into(), |it| it.description.clone()),
        files: model.map(|it| it.files),
        settings,
        roster,
        chain,
        omissions,
    })
}

struct SelectedModel {
    description: String,
    files: [Bytes; 2],
    /// The round after which it held, unless an order has loaded it.
    source_round: Option<u64>,
}

impl SelectedModel {
    /// Reads the model after `round`.
    fn read(
        directory: ExportDirectory,
        index: &Index,
        chain: &OperatorChain,
        round: u64,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            description: format!("round {round}"),
            files: read_certified_model(directory, index, chain, round)?,
            source_round: Some(round),
        })
    }
}

/// Selects the model that the next round would have trained. If that is missing, it adds a gap to `omissions`, and
/// selects the latest intact one from which it was trained. So it never selects a model that an order has replaced.
fn select_latest_model(
    directory: ExportDirectory,
    index: &Index,
    chain: &OperatorChain,
    omissions: &mut Vec<String>,
) -> anyhow::Result<Option<SelectedModel>> {
    let latest_round = index.certificates.len() as u64;
    let mut cause = None;
    let (expected, description, mut next_round) =
        match find_due_replacement(chain.get_orders(), &index.certificates) {
            Some((replacement, state)) => {
                let description = format!("the ordered model {}", state.model.hash);
                let stem = get_order_stem(replacement.order_index);
                match read_ordered_model(directory, &stem, state) {
                    Ok(files) => {
                        let source_round = replacement.source_round;
                        return Ok(Some(SelectedModel {
                            description,
                            files,
                            source_round,
                        }));
                    }
                    Err(error) => {
                        cause = Some(format!(
                            "{error:#}; --round {latest_round} selects the model before that order"
                        ))
                    }
                }
                (Some(state), description, replacement.source_round)
            }
            // A cluster may train only further tasks.
            None if latest_round == 0
                && chain.find_initial_model().is_none()
                && (chain.find_task().is_some() || !index.tasks.is_empty()) =>
            {
                return Ok(None);
            }
            None => (
                (index.find_certificate(latest_round)).map(|it| it.state),
                format!("the model of round {latest_round}"),
                Some(latest_round),
            ),
        };
    while let Some(round) = next_round {
        match SelectedModel::read(directory, index, chain, round) {
            Ok(model) => {
                let blobs = model.files.each_ref().map(|bytes| BlobRef::compute(bytes));
                if let Some(cause) =
                    cause.filter(|_| expected.is_some_and(|it| it.list_blobs() != blobs))
                {
                    omissions.push(format!(
                        "an intact copy of {description}, so the restore takes the model of round {round} ({cause})"
                    ));
                }
                return Ok(Some(model));
            }
            Err(error) => _ = cause.get_or_insert(format!("{error:#}")),
        }
        let replacement = (index.find_certificate(round)).and_then(|it| it.get_replacement());
        next_round = replacement.map_or(round.checked_sub(1), |it| it.source_round);
        next_round = next_round.filter(|&next| next < round);
    }
    let cause = cause.unwrap_or_default();
    let gap = format!(
        "an intact copy of {description}, or of a model from which that was trained ({cause})"
    );
    ensure!(
        chain.find_task().is_some() || !index.tasks.is_empty(),
        "it lacks {gap}"
    );
    omissions.push(format!("{gap}, so the restore loads none"));
    Ok(None)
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
