//! Exports what a consortium keeps beyond the cluster's retention, and needs to start a new cluster.

mod layout;
mod verify;

use std::{collections::BTreeSet, path::Path, sync::Arc};

use anyhow::{Context, ensure};
use bytes::Bytes;
use proofgate_client::{Error, Operator, Session};
use proofgate_core::{BlobRef, Certificate, Digest, Refusal, Signed, encoding, state::Order};
use proofgate_proto::operator::Administration;
use proofgate_transport::Endpoint;
pub use verify::verify_export;

use self::layout::{ExportDirectory, FORMAT_VERSION, Index, ORDERS_VERSION};
use crate::{
    files::{read_bytes, write_file},
    output::print_line,
    sizes_file::format_sizes,
};

/// Writes the export to `path`. `docs/operator-guide.md` lists its files.
pub async fn export_cluster(operator: &Operator, path: &Path) -> anyhow::Result<()> {
    let (session, directory) = (operator.get_session(), ExportDirectory(path));
    let cluster_id = session.get_committees().get_latest().cluster_id;
    let (mut model_rounds, mut audit_rounds) = list_exported_rounds(directory, cluster_id)?;

    let sources = session.get_round().await?.sources;
    let certificates = session
        .list_certificates(1, session.get_ended_round())
        .await?;
    let (administration, orders) = read_administration(operator).await?;
    let settings = &administration.settings;
    let statements = certificates.iter().rev().map(|signed| &signed.statement);
    // After an aborted round, the model of the latest round is an earlier one, or the initial one.
    if let Some(latest) = statements.clone().next() {
        export_model(session, &sources, latest, directory).await?;
        model_rounds.insert(latest.round);
    }
    let published = statements.filter(|statement| statement.get_publication().is_some());
    let restorable_rounds = operator.get_status().await?.restorable_rounds;
    for (index, certificate) in published.enumerate() {
        let is_recent = index < settings.retained_rounds as usize;
        let round = certificate.round;
        if (is_recent || restorable_rounds.contains(&round))
            && is_retained(export_model(session, &sources, certificate, directory).await)?
        {
            model_rounds.insert(round);
        }
        let bundle = export_bundle(session, certificate, settings.retain_proofs, directory);
        if is_recent && is_retained(bundle.await)? {
            audit_rounds.insert(round);
        }
    }

    write_file(&directory.get_settings_path(), toml::to_string(settings)?)?;
    let roster = serde_json::to_vec_pretty(&administration.roster)?;
    write_file(&directory.get_roster_path(), roster)?;
    let sizes_path = directory.get_sizes_path();
    match &administration.sizes {
        Some(sizes) => write_file(&sizes_path, format_sizes(sizes, &administration.roster))?,
        None if sizes_path.exists() => std::fs::remove_file(&sizes_path)
            .with_context(|| format!("cannot remove {}", sizes_path.display()))?,
        None => {}
    }
    let operations = serde_json::to_vec_pretty(&administration.operations)?;
    write_file(&path.join("operations.json"), operations)?;
    let orders = encoding::encode_versioned(ORDERS_VERSION, &orders);
    write_file(&directory.get_orders_path(), orders)?;
    let index = Index {
        format_version: FORMAT_VERSION,
        cluster_id,
        committee_changes: session.get_committees().get_changes_after(0).to_vec(),
        certificates,
        model_rounds,
        audit_rounds,
    };
    write_file(&directory.get_index_path(), serde_json::to_vec(&index)?)?;
    print_line(format_args!(
        "exported the certificates up to round {} to {}, which holds {} models and {} audit bundles",
        index.certificates.len(),
        path.display(),
        index.model_rounds.len(),
        index.audit_rounds.len()
    ))
}

/// Reads the model and the optimizer state after `round` from the export at `path`.
pub fn read_exported_model(path: &Path, round: u64) -> anyhow::Result<[Bytes; 2]> {
    let [model, optimizer_state] = ExportDirectory(path).get_model_paths(round);
    Ok([
        read_bytes(&model)?.into(),
        read_bytes(&optimizer_state)?.into(),
    ])
}

/// Returns the rounds whose models, and those whose bundles, remain of an earlier export.
fn list_exported_rounds(
    directory: ExportDirectory,
    cluster_id: Digest,
) -> anyhow::Result<(BTreeSet<u64>, BTreeSet<u64>)> {
    if !directory.get_index_path().exists() {
        return Ok(Default::default());
    }
    let index = directory.read_index()?;
    // Round numbers repeat across clusters, so a second cluster would overwrite the models of the first.
    ensure!(
        index.cluster_id == cluster_id,
        "{} is an export of cluster {}; export cluster {cluster_id} to another directory",
        directory.get_index_path().display(),
        index.cluster_id
    );
    let certificates = || index.certificates.iter().map(|signed| &signed.statement);
    let with_model = certificates().filter(|certificate| directory.has_model(certificate));
    let rounds = certificates().map(|certificate| certificate.round);
    Ok((
        with_model.map(|certificate| certificate.round).collect(),
        (rounds.filter(|&round| directory.get_bundle_path(round).exists())).collect(),
    ))
}

/// Returns the settings and the roster, with the orders that they follow from.
async fn read_administration(
    operator: &Operator,
) -> anyhow::Result<(Administration, Vec<Arc<Signed<Order>>>)> {
    let mut administration = operator.get_administration().await?;
    loop {
        let orders = operator.get_session().list_orders().await?;
        let previous = std::mem::replace(&mut administration, operator.get_administration().await?);
        if previous.operations == administration.operations {
            return Ok((administration, orders));
        }
    }
}

/// Returns false if `result` says that a round has expired, which it can during the export.
fn is_retained(result: anyhow::Result<()>) -> anyhow::Result<bool> {
    match result.as_ref().err().and_then(anyhow::Error::downcast_ref) {
        Some(Error::NotFound(_) | Error::Refused(Refusal::Expired { .. })) => Ok(false),
        _ => result.map(|()| true),
    }
}

async fn export_model(
    session: &Session,
    sources: &[Endpoint],
    certificate: &Certificate,
    directory: ExportDirectory<'_>,
) -> anyhow::Result<()> {
    let files = directory.list_model_files(certificate);
    let is_intact = |(path, blob): &(_, BlobRef)| {
        read_bytes(Path::new(path)).is_ok_and(|bytes| BlobRef::compute(&bytes) == *blob)
    };
    for (path, blob) in files.filter(|file| !is_intact(file)) {
        write_file(&path, session.download(sources, blob).await?)?;
    }
    Ok(())
}

/// With `include_proofs`, the bundle has the proofs if the round ran with `retain_proofs` too.
async fn export_bundle(
    session: &Session,
    certificate: &Certificate,
    include_proofs: bool,
    directory: ExportDirectory<'_>,
) -> anyhow::Result<()> {
    let (round, path) = (
        certificate.round,
        directory.get_bundle_path(certificate.round),
    );
    if path.exists() {
        return Ok(());
    }
    let bundle = match session
        .fetch_audit_bundle(Some(round), include_proofs)
        .await
    {
        Err(Error::NotFound(_)) if include_proofs => {
            session.fetch_audit_bundle(Some(round), false).await?
        }
        bundle => bundle?,
    };
    write_file(&path, bundle.encode())
}
