//! Verifies an export offline.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
use proofgate_client::audit::{self, AuditBundle, AuditError, AuditReport};
use proofgate_core::{
    BlobRef, Certificate, CommitteeChain, Consortium, CoordinatorId, Digest, Endorsed, ModelState,
    NamedTask, OperatorRole, Principal, Role, RoundSettings, Signed,
    state::{ClusterState, OperatorChain, OrderedState, Roster, find_due_replacement},
};
use proofgate_proto::read_toml;

use super::{
    layout::*,
    outdated::{describe_missed_rounds, list_outdated_tasks},
    read::{find_initial_state, read_ordered_model},
};
use crate::{output::print_line, sizes_file::format_sizes};

/// The files of an export that are verified.
#[derive(Clone, Copy, PartialEq)]
pub enum Scope {
    Whole,
    /// The statements, the settings and the roster of one task. A restore checks its own models, and other damage must not stop it.
    Restore,
}

/// Checks the files in `scope` of the export at `path`, and prints what was verified and what is missing.
pub fn verify_export(
    consortium: &Consortium,
    path: &Path,
    scope: Scope,
    allows_unsigned: bool,
) -> anyhow::Result<()> {
    let directory = ExportDirectory(path);
    let (index, chain) = (
        directory.read_index()?,
        to_chain(directory.read_orders().unwrap_or_default()),
    );
    // The replay of the orders verifies the creation of the task.
    let consortium = &consortium.to_task(
        chain
            .find_task()
            .map_or(consortium.get_task_id(), |it| it.id),
    );
    ensure!(
        index.cluster_id == consortium.get_task_id().to_cluster_id(),
        "it is an export of cluster {}, but consortium.toml is that of cluster {}",
        index.cluster_id,
        consortium.get_task_id()
    );
    ensure!(
        index.manifest.is_some() == (index.format_version > 1),
        "{INDEX_FILE} has format_version {}, which does not match the presence of its manifest",
        index.format_version
    );
    ensure!(
        index.manifest.is_some() || allows_unsigned,
        "no operator has signed it, so anyone may have removed rounds and files. If it is from release 0.3 or earlier, or was written without a pinned operator's key, pass --allow-unsigned"
    );
    let committees =
        audit::verify_certificates(consortium, &index.committee_changes, &index.certificates)?;
    let ordered = replay_orders(consortium, &committees, &index, directory)?;
    let mut verifier = Verifier {
        consortium,
        directory,
        index: &index,
        chain: ordered.as_ref().map(|ordered| &ordered.chain),
        lines: vec![format!(
            "verified: the chain of certificates up to round {}",
            index.certificates.len()
        )],
    };
    if scope == Scope::Whole {
        verifier.verify_models()?;
        verifier.verify_ordered_model()?;
        verifier.verify_promotions()?;
        verifier.verify_bundles()?;
    }
    match &ordered {
        Some(ordered) => verifier.verify_administration(&committees, ordered)?,
        None => verifier.lines.push(
            "not checked: the settings and the roster (the export has no signed order)".into(),
        ),
    }
    verifier.verify_manifest(ordered.as_ref(), scope)?;
    if scope == Scope::Restore {
        return Ok(());
    }
    let outdated = list_outdated_tasks(path, &chain, &index.tasks);
    let derived = (outdated.iter().map(ToString::to_string))
        .chain(describe_missed_rounds(
            &chain,
            consortium.get_task_id(),
            index.certificates.len(),
        ))
        .filter(|it| !index.get_omissions().contains(it));
    let omissions = index.get_omissions().iter().cloned().chain(derived);
    (verifier.lines).extend(omissions.map(|it| format!("missing: {}", it.escape_debug())));
    let missing = chain.describe_missing_tasks(&index.tasks);
    (verifier.lines).extend(missing.map(|missing| format!("not included: {missing}")));
    let prefix = chain
        .find_task()
        .map_or(String::new(), |it| format!("task {}: ", it.name));
    (verifier.lines.iter()).try_for_each(|line| print_line(format_args!("{prefix}{line}")))?;
    index.tasks.iter().try_for_each(|task| {
        let path = find_task_export(path, &index, task)?;
        verify_export(&consortium.to_task(task.id), &path, scope, allows_unsigned)
            .with_context(|| format!("in the task {}", task.name))
    })
}

/// Checks that the files which the restore of one task reads are as an admin of `ordered` has exported them. That needs no
/// `consortium.toml` of the exported cluster, since the exporter has verified them.
pub fn verify_exporter(path: &Path, ordered: &OrderedState) -> anyhow::Result<()> {
    let directory = ExportDirectory(path);
    let index = directory.read_index()?;
    let signed = (index.manifest.as_ref().filter(|it| is_signed(it, ordered, OperatorRole::Admin))).context(
        "no admin of this cluster has signed it; verify it with --old-consortium FILE, the consortium.toml of the exported cluster",
    )?;
    check_manifest(directory, &index, signed, Scope::Restore)
}

/// Returns the directory of `task` in the export at `path`. Fails if that is behind the `index` of `path`.
pub(super) fn find_task_export(
    path: &Path,
    index: &Index,
    task: &NamedTask,
) -> anyhow::Result<PathBuf> {
    let path = get_task_path(path, task)?;
    let task_index = ExportDirectory(&path).read_index()?;
    ensure!(
        task_index.cluster_id == task.id.to_cluster_id(),
        "{} is not an export of the task {}",
        path.display(),
        task.name
    );
    let expected = index.task_extents.get(&task.name).copied();
    (Extent::read(&path)?.check_reaches(expected.unwrap_or_default()))
        .with_context(|| format!("{} is older than the rest of the export", path.display()))?;
    let files = index.task_files.get(&task.name);
    if let Some(missing) = files.and_then(|it| it.find_missing_file(&[&task_index])) {
        bail!("{} lacks {missing}", path.display());
    }
    Ok(path)
}

fn is_signed(signed: &Signed<Manifest>, ordered: &OrderedState, role: OperatorRole) -> bool {
    let role = (ordered.get_authority()).check_role(signed.signer, role);
    ordered.chain.verify(signed).is_ok() && role.is_ok()
}

/// Compares `index`, and each file in `scope`, with their hashes in `signed`.
fn check_manifest(
    directory: ExportDirectory,
    index: &Index,
    signed: &Signed<Manifest>,
    scope: Scope,
) -> anyhow::Result<()> {
    let (signer, manifest) = (signed.signer, &signed.statement);
    ensure!(
        manifest.index == index.compute_digest(),
        "{INDEX_FILE} is not as {signer} has signed it"
    );
    let is_checked = |name: &str| {
        scope == Scope::Whole || [ORDERS_FILE, SETTINGS_FILE, ROSTER_FILE].contains(&name)
    };
    for (name, &expected) in manifest.files.iter().filter(|(name, _)| is_checked(name)) {
        ensure!(
            Digest::compute(&directory.read_file(name)?) == expected,
            "{} is not as {signer} has exported it",
            directory.get_path(name).display()
        );
    }
    Ok(())
}

/// Verifies the orders. Returns `None` for an export of a release before 0.3, or of a cluster of version 1.
fn replay_orders(
    consortium: &Consortium,
    committees: &CommitteeChain,
    index: &Index,
    directory: ExportDirectory,
) -> anyhow::Result<Option<OrderedState>> {
    let path = directory.get_path(ORDERS_FILE);
    // Releases before 0.3 exported no orders, and did not list the models.
    if !path.exists() && index.model_rounds.is_empty() && index.manifest.is_none() {
        return Ok(None);
    }
    let orders = directory.read_orders()?;
    let first_round = consortium
        .get_charter()
        .map_or(u64::MAX, |it| it.first_round);
    ensure!(
        !orders.is_empty() || (index.certificates.len() as u64) < first_round.max(1),
        "{} has no order, although rounds have run under orders",
        path.display()
    );
    let ordered = OrderedState::replay(consortium, committees, &orders)
        .with_context(|| format!("the operators' chain in {} is invalid", path.display()))?;
    audit::verify_replacements(ordered.chain.get_orders(), &index.certificates)?;
    Ok(ordered.chain.get_charter().is_some().then_some(ordered))
}

/// Audits `bundle`, whose `certificates` are verified, as [`audit_with_earlier_floor`] does.
pub fn verify_stored_bundle(
    consortium: &Consortium,
    chain: Option<&OperatorChain>,
    bundle: &AuditBundle,
    certificates: &[Arc<Endorsed<Certificate>>],
) -> Result<Option<String>, AuditError> {
    let run_audit =
        |it: &Consortium| audit::verify_with_certificates(it, bundle, None, certificates);
    Ok(audit_with_earlier_floor(consortium, || chain.cloned(), run_audit)?.1)
}

/// Returns the result of `run_audit`. A round may have a lower `class_floor` than `consortium` if the latest sizes in the
/// verified chain of `find_chain` do not; it then also returns a note on that.
pub fn audit_with_earlier_floor(
    consortium: &Consortium,
    find_chain: impl Fn() -> Option<OperatorChain>,
    run_audit: impl Fn(&Consortium) -> Result<AuditReport, AuditError>,
) -> Result<(AuditReport, Option<String>), AuditError> {
    let has_floor = |required| {
        find_chain()
            .is_some_and(|it| (it.find_sizes()).is_none_or(|sizes| sizes.class_floor >= required))
    };
    match run_audit(consortium) {
        Err(AuditError::ClassFloor { found, required }) if has_floor(required) => {
            let mut previous = consortium.clone();
            previous.class_floor = Some(found);
            let report = run_audit(&previous)?;
            let note = format!(
                "note: round {} ran under earlier sizes with class_floor {found}; consortium.toml now requires {required}",
                report.round
            );
            Ok((report, Some(note)))
        }
        result => result.map(|report| (report, None)),
    }
}

struct Verifier<'a> {
    consortium: &'a Consortium,
    directory: ExportDirectory<'a>,
    index: &'a Index,
    chain: Option<&'a OperatorChain>,
    lines: Vec<String>,
}

impl Verifier<'_> {
    /// Lists the ended rounds that have a file in the directory `name`.
    fn list_ended_rounds(&mut self, name: &str) -> anyhow::Result<BTreeSet<u64>> {
        let mut rounds = list_rounds(&self.directory.0.join(name))?;
        for round in rounds.split_off(&(self.index.certificates.len() as u64 + 1)) {
            // Earlier releases wrote such files before the index, and may have been interrupted.
            ensure!(
                self.index.manifest.is_none(),
                "{name}/ has a file of round {round}, but the export has no certificate of it"
            );
            (self.lines).push(format!(
                "not checked: the files of round {round} in {name}/, which have no certificate; do not use them"
            ));
        }
        Ok(rounds)
    }

    fn verify_models(&mut self) -> anyhow::Result<()> {
        let (index, directory) = (self.index, self.directory);
        let mut listed = index.model_rounds.clone();
        // Releases before 0.3 did not list the latest model, which every export of theirs has.
        let latest = index
            .certificates
            .last()
            .filter(|_| self.chain.is_none() || listed.is_empty());
        listed.extend(
            latest
                .filter(|_| index.manifest.is_none())
                .map(|it| it.statement.round),
        );
        let mut model_count = 0;
        for round in &self.list_ended_rounds(MODELS_DIRECTORY)? | &listed {
            let state = match round {
                0 => find_initial_state(self.chain, directory),
                _ => index
                    .find_certificate(round)
                    .map(|certificate| certificate.state),
            };
            // Only the manifest covers the initial model of version 1, once its first bundle is deleted.
            if round == 0 && state.is_none() {
                continue;
            }
            let state = state.with_context(|| format!("it has no certificate of round {round}"))?;
            let mut file_count = 0;
            for (name, expected) in list_model_files(round, state) {
                let path = directory.get_path(&name);
                if !listed.contains(&round) && !path.exists() {
                    continue;
                }
                let found = BlobRef::compute(&directory.read_file(&name)?);
                ensure!(
                    found == expected,
                    "{} has the hash {}, but the certified hash is {}",
                    path.display(),
                    found.hash,
                    expected.hash
                );
                file_count += 1;
            }
            match (round, file_count) {
                (0, 2) => self.lines.push("verified: the initial model".into()),
                (_, 2) => model_count += 1,
                _ => (self.lines).push(format!(
                    "missing: one of the two files of round {round} in models/"
                )),
            }
        }
        self.lines.push(format!(
            "verified: {model_count} models and their optimizer states are the certified ones"
        ));
        Ok(())
    }

    /// Checks the model of an order that still awaited the end of a round.
    fn verify_ordered_model(&mut self) -> anyhow::Result<()> {
        let orders = self.chain.map_or(&[][..], |chain| chain.get_orders());
        let Some((replacement, state)) = find_due_replacement(orders, &self.index.certificates)
        else {
            return Ok(());
        };
        let result = self.verify_model_files(&get_order_stem(replacement.order_index), state)?;
        (self.lines).push(format!("{result}: the ordered model {}", state.model.hash));
        Ok(())
    }

    /// Checks that each promotion names the model of its round, and the files of those models.
    fn verify_promotions(&mut self) -> anyhow::Result<()> {
        let (Some(chain), cluster_id) = (self.chain, Digest(self.consortium.get_task_id().0))
        else {
            return Ok(());
        };
        chain.verify_promotions(cluster_id, &self.index.certificates)?;
        for (stem, state) in
            list_promoted_models(chain, self.consortium, self.index.certificates.len())
        {
            let result = self.verify_model_files(&stem, state)?;
            let hash = state.model.hash;
            (self.lines).push(format!("{result}: the promoted model {hash}"));
        }
        Ok(())
    }

    /// Returns whether the files of `stem` are `verified` or `missing`.
    fn verify_model_files(&self, stem: &str, state: ModelState) -> anyhow::Result<&'static str> {
        let names = get_model_names(stem);
        match (names.iter()).all(|name| self.directory.get_path(name).exists()) {
            true => read_ordered_model(self.directory, stem, state).map(|_| "verified"),
            false => Ok("missing"),
        }
    }

    fn verify_bundles(&mut self) -> anyhow::Result<()> {
        let rounds = &self.list_ended_rounds(AUDITS_DIRECTORY)? | &self.index.audit_rounds;
        let mut rounds_without_proofs = Vec::new();
        for &round in &rounds {
            let path = self.directory.get_path(&get_bundle_name(round));
            let lacks_proofs = (self.verify_bundle(round))
                .with_context(|| format!("the audit of {} failed", path.display()))?;
            rounds_without_proofs.extend(lacks_proofs.then_some(round));
        }
        let certificates = self.index.certificates.iter();
        let published = certificates.filter(|signed| signed.statement.get_publication().is_some());
        self.lines.push(format!(
            "verified: the audits of {} of the {} published rounds",
            rounds.len(),
            published.count()
        ));
        let missing = (self.index).describe_missing_bundles(|round| !rounds.contains(&round));
        (self.lines).extend(missing.map(|missing| format!("not included: {missing}")));
        for round in rounds_without_proofs {
            (self.lines).push(format!(
                "missing: the proofs of round {round}, which ran with retain_proofs"
            ));
        }
        Ok(())
    }

    /// Returns whether the bundle lacks proofs that its round has retained.
    fn verify_bundle(&mut self, round: u64) -> anyhow::Result<bool> {
        let bundle = AuditBundle::decode(&self.directory.read_file(&get_bundle_name(round))?)?;
        let certificates = &self.index.certificates;
        let note = verify_stored_bundle(self.consortium, self.chain, &bundle, certificates)?;
        self.lines.extend(note);
        ensure!(
            bundle.certificates.last().map(|it| &it.statement)
                == self.index.find_certificate(round),
            "it does not end with the exported certificate of round {round}"
        );
        let announcement = &bundle.announcement.statement;
        let Some(chain) = self.chain.filter(|_| announcement.operator_chain.is_some()) else {
            return Ok(false);
        };
        let settings = chain.list_settings_since(announcement).with_context(|| {
            format!(
                "{ORDERS_FILE} is older than round {round}: it lacks an order that the round names"
            )
        })?;
        Ok(settings[0].retain_proofs
            && bundle.publication.is_some_and(|data| data.proofs.is_none()))
    }

    fn verify_administration(
        &mut self,
        committees: &CommitteeChain,
        ordered: &OrderedState,
    ) -> anyhow::Result<()> {
        let directory = self.directory;
        let describe = |name| {
            let path = directory.get_path(name);
            format!(
                "{} does not follow from the operators' chain",
                path.display()
            )
        };
        let mut state = ClusterState::new(self.consortium);
        (state.settings, state.operator_chain) = (ordered.settings.clone(), ordered.chain.clone());
        let found: RoundSettings = read_toml(&directory.get_path(SETTINGS_FILE))?;
        // A file without a version means the latest rules, whereas an order of release 0.2 has none.
        let is_expected = |mut expected: RoundSettings| {
            expected.training.version = expected.training.version.or(found.training.version);
            found == expected
        };
        ensure!(
            is_expected(state.get_operator_settings()) || is_expected(state.settings.clone()),
            describe(SETTINGS_FILE)
        );

        let roster: Roster = directory.read_json(ROSTER_FILE)?;
        let (found, signed) = (&roster.exclusions, &ordered.roster.exclusions);
        let has_left = |principal: &Principal| {
            let id = CoordinatorId(principal.id);
            let is_former =
                committees.has_member(id) && committees.get_latest().find_member(id).is_none();
            // A further task may not have followed each change of the cluster's committee.
            principal.role == Role::Coordinator && (is_former || self.consortium.task.is_some())
        };
        // Version 1 has revoked keys and drained nodes without an order.
        let has_unsigned_past = self.consortium.get_founding_charter().is_none();
        ensure!(
            roster.list_keys().eq(ordered.roster.list_keys())
                && roster
                    .list_keys()
                    .all(|(_, key)| !found.revoked_keys.contains(&key))
                && found.revoked_keys.is_superset(&signed.revoked_keys)
                && found.drained_nodes.is_superset(&signed.drained_nodes)
                && (found.revoked_principals).is_superset(&signed.revoked_principals)
                && (found
                    .revoked_principals
                    .difference(&signed.revoked_principals))
                .all(has_left)
                && (has_unsigned_past
                    || (found.revoked_keys == signed.revoked_keys
                        && found.drained_nodes == signed.drained_nodes)),
            describe(ROSTER_FILE)
        );

        // Sizes are signed after an upgrade, so the charter's floor applies to them.
        let floor = state.get_participant_floor(u64::MAX);
        let min_participants =
            (state.settings).resolve_min_participants(roster.banks.len() as u32, floor);
        let sizes = ordered
            .chain
            .find_sizes()
            .map(|it| it.scale_floor(min_participants, &state.settings.training));
        let found = directory
            .get_path(SIZES_FILE)
            .exists()
            .then(|| directory.read_file(SIZES_FILE));
        ensure!(
            found.transpose()? == sizes.map(|sizes| format_sizes(&sizes, &roster).into_bytes()),
            describe(SIZES_FILE)
        );
        self.lines.push(format!(
            "verified: the settings and the roster follow from {} signed orders of the operators",
            ordered.chain.get_orders().len()
        ));
        Ok(())
    }

    fn verify_manifest(
        &mut self,
        ordered: Option<&OrderedState>,
        scope: Scope,
    ) -> anyhow::Result<()> {
        let Some(signed) = &self.index.manifest else {
            self.lines.push(format!(
                "not checked: {OPERATIONS_FILE}, and that no file is older than the others (no operator has signed this export)"
            ));
            return Ok(());
        };
        let signer = signed.signer;
        ensure!(
            ordered.is_some_and(|ordered| is_signed(signed, ordered, OperatorRole::Auditor)),
            "{INDEX_FILE} is not as {signer} has signed it"
        );
        check_manifest(self.directory, self.index, signed, scope)?;
        (self.lines).push(format!(
            "verified: every file is as {signer} has exported it"
        ));
        Ok(())
    }
}
