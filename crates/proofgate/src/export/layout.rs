//! The files of an export.
//!
//! An export writes new files to `.staging/`, and its index there last. That commits it: from then on the
//! staged files count instead of those that they replace. It then moves them into place, the index last.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, ensure};
use bytes::Bytes;
use proofgate_core::{
    BlobRef, Certificate, Committee, Consortium, Digest, Endorsed, ModelState, NamedTask, Signed,
    Statement, encoding,
    state::{Operation, OperatorChain, Order},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    archive::list_ranges,
    files::{read_bytes, write_file},
};

/// Version 1 has no manifest. An operator whose key is not pinned still writes it.
pub const FORMAT_VERSION: u32 = 2;
pub const ORDERS_VERSION: u8 = 1;

pub const INDEX_FILE: &str = "certificates.json";
pub const ORDERS_FILE: &str = "orders.bin";
pub const SETTINGS_FILE: &str = "settings.toml";
pub const ROSTER_FILE: &str = "roster.json";
pub const SIZES_FILE: &str = "sizes.csv";
pub const OPERATIONS_FILE: &str = "operations.json";
pub const MODELS_DIRECTORY: &str = "models";
pub const AUDITS_DIRECTORY: &str = "audits";
const TASKS_DIRECTORY: &str = "tasks";
const UNLINKED_DIRECTORY: &str = "unlinked";
const STAGING_DIRECTORY: &str = ".staging";
/// A staged file with this name stands for the removal of [`SIZES_FILE`].
const NO_SIZES_FILE: &str = "no-sizes";
/// Staged if the export drops its files of round 0.
const NO_INITIAL_MODEL_FILE: &str = "no-initial-model";

/// The contents of [`INDEX_FILE`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Index {
    pub format_version: u32,
    /// The id of the task, which for the default one is that of the cluster.
    pub cluster_id: Digest,
    pub committee_changes: Vec<Endorsed<Committee>>,
    pub certificates: Vec<Arc<Endorsed<Certificate>>>,
    /// The ended rounds that have files in `models/`. Releases before 0.3 did not list them.
    #[serde(default)]
    pub model_rounds: BTreeSet<u64>,
    /// The rounds that have a file in `audits/`.
    #[serde(default)]
    pub audit_rounds: BTreeSet<u64>,
    /// The further tasks, each of which has a whole export in [`get_task_path`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tasks: Vec<NamedTask>,
    /// How far those exports reached when this one was written, by the name of the task.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub task_extents: BTreeMap<String, Extent>,
    /// The rounds of which those exports had files then. Release 0.5 did not record them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub task_files: BTreeMap<String, RoundsWithFiles>,
    /// What the export reported as missing, unless its manifest has that list.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub omissions: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub manifest: Option<Signed<Manifest>>,
}

/// The rounds of which the export of a task has the model and the audit bundle, as ranges.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RoundsWithFiles {
    models: Vec<(u64, u64)>,
    audits: Vec<(u64, u64)>,
}

impl RoundsWithFiles {
    pub fn from_index(index: &Index) -> Self {
        Self {
            models: list_ranges(index.model_rounds.iter().copied()),
            audits: list_ranges(index.audit_rounds.iter().copied()),
        }
    }

    pub fn get_last_audit_round(&self) -> u64 {
        self.audits.last().map_or(0, |&(_, last)| last)
    }

    /// Describes one of these files that none of `indexes` lists, if there is one.
    pub fn find_missing_file(&self, indexes: &[&Index]) -> Option<String> {
        let models = BTreeSet::from_iter(indexes.iter().flat_map(|it| &it.model_rounds));
        let audits = BTreeSet::from_iter(indexes.iter().flat_map(|it| &it.audit_rounds));
        for (kind, ranges, found) in [
            ("model", &self.models, models),
            ("audit bundle", &self.audits, audits),
        ] {
            let mut rounds = ranges.iter().flat_map(|&(first, last)| first..=last);
            if let Some(round) = rounds.find(|it| !found.contains(it)) {
                return Some(format!(
                    "the {kind} of round {round}, with which it was exported"
                ));
            }
        }
        None
    }
}

/// How far the export of a task reaches.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Extent {
    round_count: usize,
    epoch: usize,
    order_count: usize,
}

impl Extent {
    /// Reads the extent of the export at `path`, which it does not verify.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let directory = ExportDirectory(path);
        let chain = OperatorChain::from_unverified(directory.read_orders()?);
        Ok(Self {
            round_count: directory.read_index()?.certificates.len(),
            epoch: chain.list_evicted().count(),
            order_count: chain.get_orders().len(),
        })
    }

    /// Fails if this lacks a round or an order of `expected`. It may have more, since a task's export is committed
    /// first. An eviction may drop orders.
    pub fn check_reaches(self, expected: Self) -> anyhow::Result<()> {
        ensure!(
            self.round_count >= expected.round_count
                && (self.epoch, self.order_count) >= (expected.epoch, expected.order_count),
            "it has {} rounds and {} orders, but was exported with {} rounds and {} orders",
            self.round_count,
            self.order_count,
            expected.round_count,
            expected.order_count
        );
        Ok(())
    }
}

/// What the exporting operator signs. It covers what no other signature does.
#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    /// [`Index::compute_digest`].
    pub index: Digest,
    /// The hash of each file but the certified models, by name.
    pub files: BTreeMap<String, Digest>,
    /// What the export reported as missing.
    pub omissions: Vec<String>,
}

impl Statement for Manifest {
    const DOMAIN: &'static str = "proofgate/export/v1";
}

impl Index {
    pub fn get_last_audit_round(&self) -> u64 {
        self.audit_rounds.last().copied().unwrap_or(0)
    }

    /// Returns the digest of everything but the manifest and the omissions.
    pub fn compute_digest(&self) -> Digest {
        let mut bytes = encoding::encode(&(
            self.cluster_id,
            &self.committee_changes,
            &self.certificates,
            &self.model_rounds,
            &self.audit_rounds,
        ));
        // An index without tasks keeps the digest that release 0.4 has signed.
        bytes.extend(self.tasks.iter().flat_map(encoding::encode));
        bytes.extend(
            self.task_extents
                .iter()
                .flat_map(|it| encoding::encode(&it)),
        );
        bytes.extend(self.task_files.iter().flat_map(|it| encoding::encode(&it)));
        Digest::compute(&bytes)
    }

    /// Returns what the export reported as missing.
    pub fn get_omissions(&self) -> &[String] {
        (self.manifest.as_ref()).map_or(&self.omissions, |it| &it.statement.omissions)
    }

    /// Describes the published rounds for which `is_expected` holds and that have no bundle, if there are any.
    pub fn describe_missing_bundles(&self, is_expected: impl Fn(u64) -> bool) -> Option<String> {
        let published = (self.certificates.iter().map(|signed| &signed.statement))
            .filter(|certificate| certificate.get_publication().is_some());
        let is_missing = |round| is_expected(round) && !self.audit_rounds.contains(&round);
        let rounds = Vec::from_iter(published.map(|it| (it.round, is_missing(it.round))));
        let runs = rounds.chunk_by(|first, second| first.1 == second.1);
        let ranges = Vec::from_iter(runs.filter_map(|run| match run {
            [(round, true)] => Some(format!("round {round}")),
            [(first, true), .., (last, _)] => Some(format!("rounds {first} to {last}")),
            _ => None,
        }));
        (!ranges.is_empty()).then(|| format!("the audit bundles of {}", ranges.join(", ")))
    }

    pub fn find_certificate(&self, round: u64) -> Option<&Certificate> {
        let signed = self.certificates.get(round.checked_sub(1)? as usize)?;
        Some(&signed.statement)
    }
}

/// Returns the directory of the further `task` in the export at `path`.
pub fn get_task_path(path: &Path, task: &NamedTask) -> anyhow::Result<PathBuf> {
    NamedTask::check_name(&task.name)?;
    Ok(path.join(TASKS_DIRECTORY).join(&task.name))
}

/// Returns the unverified `orders` of an export as its task sees them. Those of any other further task are sealed.
pub fn to_chain(orders: Vec<Arc<Signed<Order>>>) -> OperatorChain {
    let chain = OperatorChain::from_unverified(orders);
    chain.to_view(chain.list_tasks().next().map(|task| task.id))
}

pub fn get_bundle_name(round: u64) -> String {
    format!("{AUDITS_DIRECTORY}/{round}.audit")
}

/// Returns the names of a model and its optimizer state. `stem` is the round after which they hold, or
/// [`get_order_stem`].
pub fn get_model_names(stem: impl Display) -> [String; 2] {
    ["safetensors", "optimizer"].map(|extension| format!("{MODELS_DIRECTORY}/{stem}.{extension}"))
}

/// Lists those names, each with its contents in `state`.
pub fn list_model_files(
    stem: impl Display,
    state: ModelState,
) -> impl Iterator<Item = (String, BlobRef)> {
    get_model_names(stem).into_iter().zip(state.list_blobs())
}

/// Returns the stem of a model that the order with `order_index` names, and that no round had certified.
pub fn get_order_stem(order_index: u64) -> String {
    format!("order-{order_index}")
}

/// Lists each promoted model once, with its stem: its round if that is among the `round_count` certified ones of the task.
pub fn list_promoted_models(
    chain: &OperatorChain,
    consortium: &Consortium,
    round_count: usize,
) -> Vec<(String, ModelState)> {
    let mut known = BTreeSet::new();
    let promotions = (chain.list_promotions())
        .filter(|(.., it)| known.insert(it.state.list_blobs().map(|blob| blob.hash)));
    Vec::from_iter(promotions.map(|(index, _, promotion)| {
        let is_own = promotion.source_cluster.0 == consortium.get_task_id().0;
        match is_own && (1..=round_count as u64).contains(&promotion.round) {
            true => (promotion.round.to_string(), promotion.state),
            false => (get_order_stem(index as u64), promotion.state),
        }
    }))
}

/// Lists the models that `orders` name, each with the stem that it has if no round has certified it.
pub fn list_ordered_models(
    orders: &[Arc<Signed<Order>>],
) -> impl Iterator<Item = (String, ModelState)> {
    (orders.iter().zip(0..)).filter_map(|(order, index)| {
        let operation = &order.statement.operation;
        let stem = match operation {
            Operation::LoadModel { .. } => 0.to_string(),
            _ => get_order_stem(index),
        };
        Some((stem, operation.find_model()?))
    })
}

/// Lists the rounds after which the files in `directory` are named.
pub fn list_rounds(directory: &Path) -> anyhow::Result<BTreeSet<u64>> {
    let parse_round = |path: PathBuf| path.file_stem()?.to_str()?.parse().ok();
    Ok((list_paths(directory)?.into_iter().filter_map(parse_round)).collect())
}

fn list_paths(directory: &Path) -> anyhow::Result<Vec<PathBuf>> {
    if !directory.exists() {
        return Ok(Vec::new());
    }
    let entries = fs::read_dir(directory).and_then(|entries| {
        let paths = entries.map(|entry| Ok(entry?.path()));
        paths.collect()
    });
    entries.with_context(|| format!("cannot read {}", directory.display()))
}

#[derive(Clone, Copy)]
pub struct ExportDirectory<'a>(pub &'a Path);

impl ExportDirectory<'_> {
    /// Returns the path of the file `name` of the latest committed export.
    pub fn get_path(self, name: &str) -> PathBuf {
        let staged = self.get_staged_path(name);
        let is_removed = || self.list_removed_files().any(|removed| removed == name);
        match self.is_committed() && (staged.exists() || is_removed()) {
            true => staged,
            false => self.0.join(name),
        }
    }

    pub fn get_staged_path(self, name: &str) -> PathBuf {
        self.0.join(STAGING_DIRECTORY).join(name)
    }

    /// Lists the files whose removal is staged.
    fn list_removed_files(self) -> impl Iterator<Item = String> {
        let initial = get_model_names(0).map(|name| (NO_INITIAL_MODEL_FILE, name));
        (initial
            .into_iter()
            .chain([(NO_SIZES_FILE, SIZES_FILE.into())]))
        .filter(move |(marker, _)| self.get_staged_path(marker).exists())
        .map(|(_, name)| name)
    }

    fn is_committed(self) -> bool {
        self.get_staged_path(INDEX_FILE).exists()
    }

    pub fn read_file(self, name: &str) -> anyhow::Result<Vec<u8>> {
        read_bytes(&self.get_path(name))
    }

    /// Returns the contents of the staged and of the exported file `name`, as far as they can be read.
    /// A staged file is deleted once the caller asks for the next, so that it replaces nothing.
    pub fn list_copies(self, name: &str) -> impl Iterator<Item = Vec<u8>> + use<> {
        let (staged, exported) = (self.get_staged_path(name), self.get_path(name));
        let first = read_bytes(&staged).ok();
        first.into_iter().chain(
            std::iter::once_with(move || {
                _ = fs::remove_file(staged);
                read_bytes(&exported).ok()
            })
            .flatten(),
        )
    }

    pub fn read_json<T: DeserializeOwned>(self, name: &str) -> anyhow::Result<T> {
        serde_json::from_slice(&self.read_file(name)?)
            .with_context(|| self.get_path(name).display().to_string())
    }

    pub fn read_orders(self) -> anyhow::Result<Vec<Arc<Signed<Order>>>> {
        encoding::decode_versioned(ORDERS_VERSION, &self.read_file(ORDERS_FILE)?)
            .with_context(|| self.get_path(ORDERS_FILE).display().to_string())
    }

    /// Fails if the index is that of a later release. A damaged one passes.
    pub fn check_version(self) -> anyhow::Result<()> {
        #[derive(Deserialize)]
        struct Versioned {
            format_version: u32,
        }
        let found = self
            .read_json(INDEX_FILE)
            .map_or(1, |it: Versioned| it.format_version);
        ensure!(
            (1..=FORMAT_VERSION).contains(&found),
            "{} has format_version {found}; this release reads versions 1 to {FORMAT_VERSION}",
            self.get_path(INDEX_FILE).display(),
        );
        Ok(())
    }

    pub fn read_index(self) -> anyhow::Result<Index> {
        self.check_version()?;
        self.read_json(INDEX_FILE)
    }

    /// Waits until no other export writes here. A file system without locks is used without one.
    pub fn lock_directory(self) -> anyhow::Result<File> {
        let file = fs::create_dir_all(self.0).and_then(|()| File::open(self.0));
        let file = file.with_context(|| format!("cannot write {}", self.0.display()))?;
        _ = file.lock();
        Ok(file)
    }

    pub fn stage_file(self, name: &str, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
        write_file(&self.get_staged_path(name), contents)
    }

    /// Writes the model after `round`, whose certificate the index cannot link, and returns its path. It is no part
    /// of the export.
    pub fn write_unlinked_model(self, round: u64, files: &[Bytes; 2]) -> anyhow::Result<PathBuf> {
        let paths = get_model_names(round).map(|name| self.0.join(UNLINKED_DIRECTORY).join(name));
        (paths.iter().zip(files)).try_for_each(|(path, bytes)| write_file(path, bytes))?;
        let [model_path, _] = paths;
        Ok(model_path)
    }

    /// Stages [`SIZES_FILE`], or its removal.
    pub fn stage_sizes(self, sizes: Option<&str>) -> anyhow::Result<()> {
        let (staged, removed) = match sizes {
            Some(_) => (SIZES_FILE, NO_SIZES_FILE),
            None => (NO_SIZES_FILE, SIZES_FILE),
        };
        remove_file(&self.get_staged_path(removed))?;
        self.stage_file(staged, sizes.unwrap_or_default())
    }

    /// Stages the removal of the files of round 0 if `is_removed`, and otherwise cancels it.
    pub fn stage_initial_model_removal(self, is_removed: bool) -> anyhow::Result<()> {
        match is_removed {
            true => self.stage_file(NO_INITIAL_MODEL_FILE, ""),
            false => remove_file(&self.get_staged_path(NO_INITIAL_MODEL_FILE)),
        }
    }

    /// Deletes the staged models and bundles for whose names `is_kept` does not hold.
    pub fn retain_staged(self, is_kept: impl Fn(&str) -> bool) -> anyhow::Result<()> {
        for directory in [MODELS_DIRECTORY, AUDITS_DIRECTORY] {
            for path in list_paths(&self.get_staged_path(directory))? {
                let file_name = path.file_name().unwrap_or_default().display();
                if !is_kept(&format!("{directory}/{file_name}")) {
                    remove_file(&path)?;
                }
            }
        }
        Ok(())
    }

    /// Makes the staged files and `index` the export, all at once.
    pub fn commit_index(self, index: &Index) -> anyhow::Result<()> {
        sync_directories(&self.get_staged_path(""))?;
        self.stage_file(INDEX_FILE, serde_json::to_vec(index)?)?;
        sync_directories(&self.get_staged_path(""))?;
        self.move_committed_files()
    }

    /// Moves the files of a committed export into place, if there is one.
    pub fn move_committed_files(self) -> anyhow::Result<()> {
        if !self.is_committed() {
            return Ok(());
        }
        let staging = self.get_staged_path("");
        let move_file = |staged: &Path| -> anyhow::Result<()> {
            let path = self.0.join(staged.strip_prefix(&staging)?);
            let directory = path.parent().context("the path has no file name")?;
            (fs::create_dir_all(directory).and_then(|()| fs::rename(staged, &path)))
                .with_context(|| format!("cannot write {}", path.display()))
        };
        let names = [
            ORDERS_FILE,
            SETTINGS_FILE,
            ROSTER_FILE,
            SIZES_FILE,
            OPERATIONS_FILE,
        ];
        let paths = [
            list_paths(&staging.join(MODELS_DIRECTORY))?,
            list_paths(&staging.join(AUDITS_DIRECTORY))?,
            names.map(|name| staging.join(name)).into(),
        ];
        for path in paths.concat().iter().filter(|path| path.exists()) {
            move_file(path)?;
        }
        for name in self.list_removed_files() {
            remove_file(&self.0.join(name))?;
        }
        sync_directories(self.0)?;
        move_file(&staging.join(INDEX_FILE))?;
        sync_directories(self.0)?;
        fs::remove_dir_all(&staging).with_context(|| format!("cannot remove {}", staging.display()))
    }
}

fn remove_file(path: &Path) -> anyhow::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// Makes the names in `root` and its directories durable, where the file system can.
fn sync_directories(root: &Path) -> anyhow::Result<()> {
    use std::io::ErrorKind::{InvalidInput, NotFound, Unsupported};
    for name in [MODELS_DIRECTORY, AUDITS_DIRECTORY, TASKS_DIRECTORY, ""] {
        let path = root.join(name);
        match File::open(&path).and_then(|directory| directory.sync_all()) {
            Err(error) if [NotFound, InvalidInput, Unsupported].contains(&error.kind()) => {}
            result => result.with_context(|| format!("cannot sync {}", path.display()))?,
        }
    }
    Ok(())
}
