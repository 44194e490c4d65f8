//! Exports what a consortium keeps beyond the cluster's retention, and needs to start a new cluster.

use std::path::Path;

use anyhow::{Context, ensure};
use proofgate_client::{Error, Operator, Session};
use proofgate_core::{BlobRef, Certificate, Digest};
use proofgate_transport::Endpoint;
use serde::Deserialize;
use serde_json::json;

use crate::{
    files::{read_bytes, write_file},
    output::print_line,
};

const FORMAT_VERSION: u32 = 1;
const INDEX_FILE: &str = "certificates.json";

/// The fields of `INDEX_FILE` that say whose export a directory holds.
#[derive(Deserialize, PartialEq)]
struct ExportOrigin {
    format_version: u32,
    cluster_id: Digest,
}

/// Writes the export to `directory`. `docs/operator-guide.md` lists its files.
pub async fn export_cluster(operator: &Operator, directory: &Path) -> anyhow::Result<()> {
    let session = operator.get_session();
    let cluster_id = session.get_committees().get_latest().cluster_id;
    let index_path = directory.join(INDEX_FILE);
    check_origin(&index_path, cluster_id)?;

    let administration = operator.get_administration().await?;
    let sources = session.get_round().await?.sources;
    let certificates = session
        .list_certificates(1, session.get_ended_round())
        .await?;
    let mut model_count = 0;
    for certificate in certificates
        .iter()
        .rev()
        .take(administration.settings.retained_rounds as usize)
    {
        match export_model(
            session,
            &sources,
            &certificate.statement,
            &directory.join("models"),
        )
        .await
        {
            Ok(()) => model_count += 1,
            // The oldest rounds can expire during the export.
            Err(error)
                if model_count > 0 && matches!(error.downcast_ref(), Some(Error::NotFound(_))) =>
            {
                break;
            }
            Err(error) => return Err(error),
        }
    }
    write_file(
        &directory.join("settings.toml"),
        toml::to_string(&administration.settings)?,
    )?;
    write_file(
        &directory.join("roster.json"),
        serde_json::to_vec_pretty(&administration.roster)?,
    )?;
    write_file(
        &directory.join("operations.json"),
        serde_json::to_vec_pretty(&administration.operations)?,
    )?;
    let index = json!({
        "format_version": FORMAT_VERSION,
        "cluster_id": cluster_id,
        "committee_changes": session.get_committees().get_changes_after(0),
        "certificates": certificates,
    });
    write_file(&index_path, index.to_string())?;
    print_line(format_args!(
        "exported the certificates up to round {} and the models of the last {model_count} rounds to {}",
        certificates.len(),
        directory.display()
    ))
}

/// Round numbers repeat across clusters, so a second cluster would overwrite the models of the first.
fn check_origin(index_path: &Path, cluster_id: Digest) -> anyhow::Result<()> {
    if !index_path.exists() {
        return Ok(());
    }
    let found: ExportOrigin = serde_json::from_slice(&read_bytes(index_path)?)
        .with_context(|| index_path.display().to_string())?;
    ensure!(
        found
            == ExportOrigin {
                format_version: FORMAT_VERSION,
                cluster_id
            },
        "{} is a version {} export of cluster {}; export cluster {cluster_id} to another directory",
        index_path.display(),
        found.format_version,
        found.cluster_id
    );
    Ok(())
}

async fn export_model(
    session: &Session,
    sources: &[Endpoint],
    certificate: &Certificate,
    directory: &Path,
) -> anyhow::Result<()> {
    for (extension, blob) in [
        ("optimizer", certificate.state.optimizer_state),
        ("safetensors", certificate.state.model),
    ] {
        let path = directory.join(format!("{}.{extension}", certificate.round));
        if !read_bytes(&path).is_ok_and(|bytes| BlobRef::compute(&bytes) == blob) {
            write_file(&path, session.download(sources, blob).await?)?;
        }
    }
    Ok(())
}
