//! Exports what a consortium keeps beyond the cluster's retention, and needs to start a new cluster.

mod layout;
mod read;
mod rounds;
mod verify;

use std::{collections::BTreeSet, path::Path, sync::Arc};

use anyhow::{bail, ensure};
use proofgate_client::{Operator, RetainedData, Session, audit};
use proofgate_core::{
    Consortium, Digest, Principal, Signed, encoding,
    state::{OperationRecord, Order, Roster},
};
pub use read::{read_exported_model, read_restore_point};
pub use verify::verify_export;

use self::{layout::*, rounds::RoundFiles};
use crate::{output::print_line, sizes_file::format_sizes};

/// Writes the export to `path`. `docs/operator-guide.md` lists its files. If anything is missing, it
/// writes all the rest and then fails. Until it has all files, the previous export is untouched.
pub async fn export_cluster(
    operator: &Operator,
    consortium: &Consortium,
    path: &Path,
) -> anyhow::Result<()> {
    let (session, directory) = (operator.get_session(), ExportDirectory(path));
    let _lock = directory.lock_directory()?;
    directory.check_version()?;
    directory.move_committed_files()?;
    let orders = directory.read_orders().unwrap_or_default();
    let previous = read_previous_index(session, consortium, directory, &orders)?;
    let known = (previous.as_ref()).map_or_else(Vec::new, |index| index.certificates.clone());
    let mut retained = operator.read_retained(known, &orders).await?;
    let mut files = RoundFiles::new(session, consortium, directory, previous.as_ref());
    let mut omissions = files.export_rounds(&retained).await?;
    if !omissions.is_empty() && retained.quorum_error.is_none() && !files.has_timed_out {
        // A round may have expired during its download.
        let orders = retained.chain.get_orders().to_vec();
        retained = (operator.read_retained(retained.certificates, &orders)).await?;
        let earlier = std::mem::replace(&mut omissions, files.export_rounds(&retained).await?);
        for (round, omission) in earlier {
            if !retained.announcements.contains_key(&round) {
                tracing::warn!(
                    "round {round} has expired during the export, which lacks {omission}"
                );
            }
        }
    }
    let mut omissions = Vec::from_iter(omissions.into_iter().map(|(_, omission)| omission));
    if let Some(error) = &retained.quorum_error {
        omissions.push(format!(
            "any round after round {}, and any later order: no majority of coordinators has confirmed that there is none ({error})",
            retained.certificates.len()
        ));
        complete_administration(&mut retained, consortium, directory);
    }

    let (model_rounds, audit_rounds, mut hashes) = files.finish_rounds(&retained)?;
    hashes.extend(stage_administration(&retained, directory)?);
    let mut index = Index {
        format_version: 1,
        cluster_id: consortium.cluster_id,
        committee_changes: retained.committees.get_changes_after(0).to_vec(),
        certificates: retained.certificates,
        model_rounds,
        audit_rounds,
        manifest: None,
    };
    let identity = session.get_identity();
    if retained.chain.get_key(identity.get_principal()) == Some(identity.get_public_key()) {
        let manifest = Manifest {
            index: index.compute_digest(),
            files: hashes,
            omissions: omissions.clone(),
        };
        let signed = operator.sign_statement(manifest)?;
        (index.format_version, index.manifest) = (FORMAT_VERSION, Some(signed));
    }
    directory.commit_index(&index)?;
    print_line(format_args!(
        "exported the certificates up to round {} to {}, which holds {} models and {} audit bundles",
        index.certificates.len(),
        path.display(),
        index.model_rounds.len(),
        index.audit_rounds.len()
    ))?;
    if !omissions.is_empty() {
        bail!(
            "the export is usable, but incomplete; the next one adds what has become available. It lacks:\n- {}",
            omissions.join("\n- ")
        );
    }
    Ok(())
}

/// Returns the index of the export with `orders` that `directory` holds, unless it is damaged.
fn read_previous_index(
    session: &Session,
    consortium: &Consortium,
    directory: ExportDirectory,
    orders: &[Arc<Signed<Order>>],
) -> anyhow::Result<Option<Index>> {
    let index = directory.read_json::<Index>(INDEX_FILE).ok();
    // Round numbers repeat across clusters, so a second cluster would overwrite the models of the first.
    let found = (index.as_ref().map(|index| index.cluster_id))
        .or(orders.first().map(|order| order.statement.cluster_id));
    let expected = consortium.cluster_id;
    ensure!(
        found.is_none_or(|found| found == expected),
        "{} is an export of cluster {}; export cluster {expected} to another directory",
        directory.get_path(INDEX_FILE).display(),
        found.unwrap_or_default()
    );
    let is_intact = |index: &Index| {
        let is_own = (index.manifest.as_ref()).is_some_and(|manifest| {
            manifest
                .verify(session.get_identity().get_public_key())
                .is_ok()
                && manifest.statement.index == index.compute_digest()
        });
        let (changes, certificates) = (&index.committee_changes, &index.certificates);
        is_own || audit::verify_certificates(consortium, changes, certificates).is_ok()
    };
    let index = index.filter(is_intact);
    if let Some(index) = &index {
        session.learn_committees(&index.committee_changes)?;
    }
    Ok(index)
}

/// Adds what no order states to an administration that is derived from orders alone: the replaced
/// coordinators, and the refused actions and unsigned revocations in the previous export.
fn complete_administration(
    retained: &mut RetainedData,
    consortium: &Consortium,
    directory: ExportDirectory,
) {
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
