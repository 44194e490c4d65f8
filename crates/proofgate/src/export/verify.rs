//! Verifies an export offline.

use std::{collections::BTreeSet, fs, path::Path, sync::Arc};

use anyhow::{Context, ensure};
use proofgate_client::audit::{self, AuditBundle};
use proofgate_core::{
    BlobRef, Certificate, CommitteeChain, Consortium, RoundSettings, Signed, encoding,
    state::{ClusterState, Order, OrderedState, Roster},
};
use proofgate_proto::read_toml;

use super::layout::{ExportDirectory, Index, ORDERS_VERSION};
use crate::{files::read_bytes, output::print_line, sizes_file::format_sizes};

/// Checks every file of the export at `path` that a signature covers, and prints what was verified.
pub fn verify_export(consortium: &Consortium, path: &Path) -> anyhow::Result<()> {
    let directory = ExportDirectory(path);
    let index = directory.read_index()?;
    ensure!(
        index.cluster_id == consortium.cluster_id,
        "it is an export of cluster {}, but consortium.toml is that of cluster {}",
        index.cluster_id,
        consortium.cluster_id
    );
    let committees =
        audit::verify_certificates(consortium, &index.committee_changes, &index.certificates)?;
    let mut lines = vec![format!(
        "verified: the chain of certificates up to round {}",
        index.certificates.len()
    )];

    let mut model_rounds = list_rounds(&path.join("models"))?;
    model_rounds.extend(&index.model_rounds);
    model_rounds.extend(index.certificates.last().map(|last| last.statement.round));
    for &round in &model_rounds {
        verify_model(directory, get_certificate(&index, round)?)?;
    }
    lines.push(format!(
        "verified: {} models and their optimizer states are the certified ones",
        model_rounds.len()
    ));

    let mut audit_rounds = list_rounds(&path.join("audits"))?;
    audit_rounds.extend(&index.audit_rounds);
    for &round in &audit_rounds {
        let path = directory.get_bundle_path(round);
        verify_bundle(consortium, &path, get_certificate(&index, round)?)
            .with_context(|| format!("the audit of {} failed", path.display()))?;
    }
    let certificates = index.certificates.iter();
    let published = certificates.filter(|signed| signed.statement.get_publication().is_some());
    lines.push(format!(
        "verified: the audits of {} of the {} published rounds",
        audit_rounds.len(),
        published.count()
    ));

    // Releases before 0.3 exported no orders, and did not list the models.
    let has_orders = directory.get_orders_path().exists() || !index.model_rounds.is_empty();
    let order_count = match has_orders {
        true => verify_orders(consortium, &committees, &index, directory)?,
        false => 0,
    };
    lines.push(match order_count {
        0 => "not checked: the settings and the roster (the export has no signed order)".into(),
        count => format!(
            "verified: the settings and the roster follow from {count} signed orders of the operators"
        ),
    });
    lines.iter().try_for_each(print_line)
}

/// Lists the rounds after which the files in `directory` are named.
fn list_rounds(directory: &Path) -> anyhow::Result<BTreeSet<u64>> {
    if !directory.exists() {
        return Ok(BTreeSet::new());
    }
    let entries = fs::read_dir(directory).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let entries = entries.with_context(|| format!("cannot read {}", directory.display()))?;
    let parse_round = |entry: fs::DirEntry| entry.path().file_stem()?.to_str()?.parse().ok();
    Ok(entries.into_iter().filter_map(parse_round).collect())
}

fn get_certificate(index: &Index, round: u64) -> anyhow::Result<&Certificate> {
    let signed =
        (round.checked_sub(1)).and_then(|position| index.certificates.get(position as usize));
    let signed = signed.with_context(|| {
        format!("it has a file of round {round}, but no certificate; run the export again")
    })?;
    Ok(&signed.statement)
}

fn verify_model(directory: ExportDirectory, certificate: &Certificate) -> anyhow::Result<()> {
    for (path, expected) in directory.list_model_files(certificate) {
        let found = BlobRef::compute(&read_bytes(&path)?);
        ensure!(
            found == expected,
            "{} has the hash {}, but the certified hash is {}",
            path.display(),
            found.hash,
            expected.hash
        );
    }
    Ok(())
}

fn verify_bundle(
    consortium: &Consortium,
    path: &Path,
    expected: &Certificate,
) -> anyhow::Result<()> {
    let bundle = AuditBundle::decode(&read_bytes(path)?)?;
    audit::verify(consortium, &bundle, None)?;
    ensure!(
        (bundle.certificates.last()).is_some_and(|last| last.statement == *expected),
        "it does not end with the exported certificate of round {}",
        expected.round
    );
    Ok(())
}

/// Returns the number of orders.
fn verify_orders(
    consortium: &Consortium,
    committees: &CommitteeChain,
    index: &Index,
    directory: ExportDirectory,
) -> anyhow::Result<usize> {
    let path = directory.get_orders_path();
    let orders: Vec<Arc<Signed<Order>>> =
        encoding::decode_versioned(ORDERS_VERSION, &read_bytes(&path)?)
            .with_context(|| path.display().to_string())?;
    // A cluster of version 1 has no order until its upgrade.
    if orders.is_empty() {
        return Ok(0);
    }
    let ordered = OrderedState::replay(consortium, committees, &orders)
        .with_context(|| format!("the operators' chain in {} is invalid", path.display()))?;
    audit::verify_replacements(&orders, &index.certificates)?;
    let path = directory.get_settings_path();
    let mut state = ClusterState::new(consortium);
    (state.settings, state.operator_chain) = (ordered.settings, ordered.chain.clone());
    let mut expected = state.get_operator_settings();
    // A file without a version means the latest rules, whereas an order of release 0.2 has none.
    let found: RoundSettings = read_toml(&path)?;
    expected.training.version = expected.training.version.or(found.training.version);
    ensure!(
        found == expected,
        "{} does not follow from the operators' chain",
        path.display()
    );
    let path = directory.get_roster_path();
    let roster: Roster =
        serde_json::from_slice(&read_bytes(&path)?).with_context(|| path.display().to_string())?;
    let (found, revoked) = (&roster.exclusions, &ordered.exclusions);
    ensure!(
        roster.list_keys().eq(ordered.banks)
            && found.revoked_keys.is_superset(&revoked.revoked_keys)
            && (found.revoked_principals).is_superset(&revoked.revoked_principals),
        "{} does not follow from the operators' chain",
        path.display()
    );
    let path = directory.get_sizes_path();
    state.roster = roster.into();
    let expected =
        (state.resolve_next_sizes()).map(|sizes| format_sizes(&sizes, &state.roster).into_bytes());
    ensure!(
        path.exists().then(|| read_bytes(&path)).transpose()? == expected,
        "{} does not follow from the operators' chain",
        path.display()
    );
    Ok(orders.len())
}
