//! Replaces an export by a later one, whatever its source.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    path::Path,
    sync::Arc,
};

use anyhow::{Context, ensure};
use proofgate_client::{RetainedData, audit};
use proofgate_core::{
    Consortium, Digest, NamedTask, Principal, Signed, encoding,
    state::{OperationRecord, Order, OrderedState, Roster, Transcript},
};
use proofgate_transport::Identity;

use super::{
    layout::*,
    rounds::{RoundFiles, RoundListing},
    source::Source,
};
use crate::{output::print_line, sizes_file::format_sizes};

pub struct ExportWriter<'a> {
    consortium: &'a Consortium,
    /// The operator that signs the export.
    identity: Option<&'a Identity>,
    pub directory: ExportDirectory<'a>,
    /// The index of the export that the directory holds, unless it is damaged.
    pub previous: Option<Index>,
    /// The further tasks that have an export in the directory.
    pub tasks: Vec<NamedTask>,
    task_extents: BTreeMap<String, Extent>,
    task_files: BTreeMap<String, RoundsWithFiles>,
    previous_orders: Vec<Arc<Signed<Order>>>,
    _lock: File,
}

impl<'a> ExportWriter<'a> {
    /// Locks the directory at `path`, and reads the export that it holds.
    pub fn open(
        consortium: &'a Consortium,
        identity: Option<&'a Identity>,
        path: &'a Path,
    ) -> anyhow::Result<Self> {
        let directory = ExportDirectory(path);
        let lock = directory.lock_directory()?;
        directory.check_version()?;
        directory.move_committed_files()?;
        let orders = directory.read_orders().unwrap_or_default();
        let index = directory.read_json::<Index>(INDEX_FILE).ok();
        // Round numbers repeat across clusters, so a second cluster would overwrite the models of the first.
        let task = orders
            .iter()
            .find_map(|it| it.statement.find_created_task());
        let found = (index.as_ref().map(|index| index.cluster_id))
            .or(task.map(|task| task.id.to_cluster_id()))
            .or(orders.first().map(|order| order.statement.cluster_id));
        let expected = consortium.get_task_id().to_cluster_id();
        ensure!(
            found.is_none_or(|found| found == expected),
            "{} is an export of cluster or task {}; export {expected} to another directory",
            directory.get_path(INDEX_FILE).display(),
            found.unwrap_or_default()
        );
        let is_intact = |index: &Index| {
            let is_own =
                (index.manifest.as_ref().zip(identity)).is_some_and(|(manifest, identity)| {
                    manifest.verify(identity.get_public_key()).is_ok()
                        && manifest.statement.index == index.compute_digest()
                });
            let (changes, certificates) = (&index.committee_changes, &index.certificates);
            is_own || audit::verify_certificates(consortium, changes, certificates).is_ok()
        };
        let previous = index.filter(is_intact);
        Ok(Self {
            tasks: previous
                .as_ref()
                .map_or_else(Vec::new, |it| it.tasks.clone()),
            task_extents: (previous.as_ref())
                .map_or_else(BTreeMap::new, |it| it.task_extents.clone()),
            task_files: (previous.as_ref()).map_or_else(BTreeMap::new, |it| it.task_files.clone()),
            consortium,
            identity,
            directory,
            previous,
            previous_orders: orders,
            _lock: lock,
        })
    }

    /// Fails if the directory holds an export with a damaged index, orders, roster or log of operations. Only a
    /// majority of coordinators has all that those held, so no other source may replace them.
    pub fn check_previous_export(&self) -> anyhow::Result<()> {
        let (consortium, directory) = (self.consortium, self.directory);
        let has_orders = directory.get_path(ORDERS_FILE).exists();
        if !has_orders && !directory.get_path(INDEX_FILE).exists() {
            return Ok(());
        }
        let check_files = || {
            let index = directory.read_index()?;
            let (changes, certificates) = (&index.committee_changes, &index.certificates);
            let committees = audit::verify_certificates(consortium, changes, certificates)
                .context(INDEX_FILE)?;
            // Releases before 0.3 exported no orders.
            if has_orders || !index.model_rounds.is_empty() {
                OrderedState::replay(consortium, &committees, &directory.read_orders()?)
                    .context(ORDERS_FILE)?;
            }
            for (name, &expected) in index.manifest.iter().flat_map(|it| &it.statement.files) {
                ensure!(
                    ![ORDERS_FILE, ROSTER_FILE, OPERATIONS_FILE].contains(&name.as_str())
                        || Digest::compute(&directory.read_file(name)?) == expected,
                    "{name} is not as it was exported"
                );
            }
            anyhow::Ok(())
        };
        check_files().with_context(|| {
            format!(
                "the export in {} is damaged, and a new one may hold less; pass an intact export or a new directory as --output",
                directory.0.display()
            )
        })
    }

    /// Lists the rounds and the orders that the previous export has found to be missing, if one with `round_count`
    /// and `orders` ends at the same point. The files that have shown them may not be given again.
    pub fn list_lasting_gaps(
        &self,
        round_count: usize,
        orders: &[Arc<Signed<Order>>],
    ) -> Vec<String> {
        let Some(previous) = &self.previous else {
            return Vec::new();
        };
        let is_lasting = |gap: &&String| {
            let is_of_rounds = gap.starts_with("rounds ") || gap.starts_with("the rounds after ");
            (is_of_rounds && round_count == previous.certificates.len())
                || (gap.starts_with("the orders after ")
                    && orders
                        .iter()
                        .map(|it| it.signature)
                        .eq(self.previous_orders.iter().map(|it| it.signature)))
        };
        previous
            .get_omissions()
            .iter()
            .filter(is_lasting)
            .cloned()
            .collect()
    }

    /// Returns the statements of the previous export, which the next one keeps.
    pub fn to_transcript(&self) -> Transcript {
        let index = self.previous.as_ref();
        Transcript {
            committee_changes: index.map_or_else(Vec::new, |it| it.committee_changes.clone()),
            certificates: index.map_or_else(Vec::new, |it| it.certificates.clone()),
            orders: self.previous_orders.clone(),
            ..Transcript::default()
        }
    }

    /// Returns the last round of which the further `task` had a bundle when the previous export was complete, if it was
    /// exported. Its own index may be that of an interrupted export, which has reported nothing.
    pub fn find_last_audit_round(&self, task: &NamedTask) -> Option<u64> {
        let files = (self.previous.as_ref()).and_then(|it| it.task_files.get(&task.name));
        files
            .map(RoundsWithFiles::get_last_audit_round)
            .or_else(|| {
                let path = get_task_path(self.directory.0, task).ok()?;
                Some(
                    ExportDirectory(&path)
                        .read_index()
                        .ok()?
                        .get_last_audit_round(),
                )
            })
    }

    /// Lets `export` write the further `task` to its directory, and returns what that lacks, as `export` does. A failure
    /// stops no other task, and is added to `gaps`.
    pub async fn add_task(
        &mut self,
        task: &NamedTask,
        gaps: &mut Vec<String>,
        export: impl AsyncFnOnce(&Path) -> anyhow::Result<Vec<String>>,
    ) -> Vec<String> {
        let name = task.name.escape_debug();
        let write_task = async {
            let path = get_task_path(self.directory.0, task)?;
            // It still lists the files that were deleted to free space, which are no gap.
            let earlier_index = ExportDirectory(&path).read_index().ok();
            let omissions = export(&path).await?;
            anyhow::Ok((
                omissions,
                Extent::read(&path)?,
                ExportDirectory(&path).read_index()?,
                earlier_index,
            ))
        };
        match write_task.await {
            Ok((omissions, extent, index, earlier_index)) => {
                let indexes = Vec::from_iter(earlier_index.iter().chain([&index]));
                let previous = (self.task_files)
                    .insert(task.name.clone(), RoundsWithFiles::from_index(&index));
                if let Some(missing) = previous.and_then(|it| it.find_missing_file(&indexes)) {
                    gaps.push(format!("{missing}, in the task {name}"));
                }
                let previous = self.task_extents.insert(task.name.clone(), extent);
                if let Err(error) = extent.check_reaches(previous.unwrap_or_default()) {
                    gaps.push(format!("the latest state of the task {name}: {error}"));
                }
                self.tasks.retain(|known| known.name != task.name);
                self.tasks.push(task.clone());
                Vec::from_iter(
                    omissions
                        .iter()
                        .map(|it| format!("in the task {name}, {it}")),
                )
            }
            Err(error) => {
                gaps.push(format!("the present state of the task {name}: {error:#}"));
                Vec::new()
            }
        }
    }

    pub fn start_rounds<S: Source>(&self, source: S) -> RoundFiles<'a, S> {
        RoundFiles::new(
            source,
            self.consortium,
            self.directory,
            self.previous.as_ref(),
        )
    }

    /// Adds what no order states to an administration that is derived from orders alone: the replaced
    /// coordinators, and the refused actions and unsigned revocations in the previous export.
    pub fn complete_administration(&self, retained: &mut RetainedData) {
        let (consortium, directory) = (self.consortium, self.directory);
        let administration = &mut retained.administration;
        let exclusions = &mut Arc::make_mut(&mut administration.roster).exclusions;
        let latest = retained.committees.get_latest();
        let members = retained
            .committees
            .list_committees()
            .flat_map(|it| &it.members);
        let leavers = members.filter(|member| latest.find_member(member.id).is_none());
        (exclusions.revoked_principals).extend(leavers.map(|member| Principal::from(member.id)));
        if let Ok(previous) = directory.read_json::<Roster>(ROSTER_FILE)
            && consortium.get_founding_charter().is_none()
        {
            (exclusions.revoked_keys).extend(previous.exclusions.revoked_keys);
        }
        let mut records: Vec<Arc<OperationRecord>> =
            directory.read_json(OPERATIONS_FILE).unwrap_or_default();
        let known_ids = BTreeSet::from_iter(records.iter().map(|record| record.id));
        (administration.operations).retain(|record| !known_ids.contains(&record.id));
        records.append(&mut administration.operations);
        administration.operations = records;
    }

    /// Signs and commits the export with the staged files of `listing`, and prints what it holds.
    pub fn commit_export(
        &self,
        retained: RetainedData,
        (model_rounds, audit_rounds, mut hashes): RoundListing,
        omissions: Vec<String>,
    ) -> anyhow::Result<Index> {
        hashes.extend(stage_administration(&retained, self.directory)?);
        let mut index = Index {
            format_version: 1,
            cluster_id: self.consortium.get_task_id().to_cluster_id(),
            committee_changes: retained.committees.get_changes_after(0).to_vec(),
            certificates: retained.certificates,
            model_rounds,
            audit_rounds,
            tasks: self.tasks.clone(),
            task_extents: self.task_extents.clone(),
            task_files: self.task_files.clone(),
            omissions,
            manifest: None,
        };
        let can_sign = |identity: &&Identity| {
            let principal = identity.get_principal();
            retained.chain.get_key(principal) == Some(identity.get_public_key())
                && !retained.administration.roster.is_revoked(principal)
        };
        if let Some(identity) = self.identity.filter(can_sign) {
            let manifest = Manifest {
                index: index.compute_digest(),
                files: hashes,
                omissions: std::mem::take(&mut index.omissions),
            };
            let signed =
                Signed::try_sign(manifest, identity.get_principal(), &identity.get_signer())?;
            (index.format_version, index.manifest) = (FORMAT_VERSION, Some(signed));
        } else if let Some(identity) = self.identity {
            tracing::warn!(
                "the export is unsigned, since its orders do not pin the key of {}; `proofgate audit verify-export` needs --allow-unsigned for it",
                identity.get_principal()
            );
        }
        self.directory.commit_index(&index)?;
        print_line(format_args!(
            "exported the certificates up to round {} to {}, which holds {} models and {} audit bundles",
            index.certificates.len(),
            self.directory.0.display(),
            index.model_rounds.len(),
            index.audit_rounds.len()
        ))?;
        Ok(index)
    }
}

/// Fails if there are `omissions`, and names the `remedy`.
pub fn report_omissions(omissions: &[String], remedy: &str) -> anyhow::Result<()> {
    ensure!(
        omissions.is_empty(),
        "the export is usable, but incomplete; {remedy}. It lacks:\n- {}",
        omissions.join("\n- ")
    );
    Ok(())
}

/// Stages the orders and what follows from them, and returns the hash of each file.
fn stage_administration(
    retained: &RetainedData,
    directory: ExportDirectory,
) -> anyhow::Result<Vec<(String, Digest)>> {
    let administration = &retained.administration;
    let orders = retained.chain.get_orders().to_vec();
    let mut files = vec![
        (
            ORDERS_FILE,
            encoding::encode_versioned(ORDERS_VERSION, &orders),
        ),
        (
            SETTINGS_FILE,
            toml::to_string(&administration.settings)?.into(),
        ),
        (
            ROSTER_FILE,
            serde_json::to_vec_pretty(&administration.roster)?,
        ),
        (
            OPERATIONS_FILE,
            serde_json::to_vec_pretty(&administration.operations)?,
        ),
    ];
    for (name, contents) in &files {
        directory.stage_file(name, contents)?;
    }
    let sizes = (administration.sizes.as_ref()).map(|it| format_sizes(it, &administration.roster));
    directory.stage_sizes(sizes.as_deref())?;
    files.extend(sizes.map(|sizes| (SIZES_FILE, sizes.into())));
    let hash_file = |(name, contents): (&str, Vec<u8>)| (name.into(), Digest::compute(&contents));
    Ok(files.into_iter().map(hash_file).collect())
}
