//! Searches the service's files for plain updates, including files that it deletes at publication.

use std::{
    fs,
    io::ErrorKind,
    ops::RangeInclusive,
    os::unix::fs::DirEntryExt,
    path::{Path, PathBuf},
};

use anyhow::Context;
use proofgate_checker::{Behavior, Scan, ScanTarget, Scanner, Update};

use crate::workload::Workload;

/// Prepares a search for every update in the workload's rounds `round_indices`.
/// `first_round` is the cluster's number for the workload's first round.
pub fn build_scanner(
    workload: &Workload,
    first_round: u64,
    round_indices: RangeInclusive<u32>,
) -> anyhow::Result<Scanner> {
    let scale = workload
        .to_settings()
        .training
        .resolve(workload.round.dimension)?
        .scale;
    let (roles, mut targets) = (workload.assign_roles(), Vec::new());
    for index in round_indices {
        for (&role, _) in roles
            .iter()
            .zip(workload.schedule_round(&roles, index))
            .filter(|(_, turn)| turn.is_some())
        {
            targets.extend(
                (0..=u32::from(role.behavior == Behavior::Equivocate)).map(|variant| ScanTarget {
                    round: first_round + u64::from(index) - 1,
                    bank: role.bank.0,
                    update: Update::Generated(workload.describe_update(role, index, variant)),
                    scale,
                }),
            );
        }
    }
    Ok(Scanner::new(&targets)?)
}

/// Hard-links the files under `source` into `destination`, so that they outlive their deletion.
/// No data is read or written, which keeps the cost during the burst small.
pub(super) fn link_files(source: &Path, destination: &Path) -> anyhow::Result<()> {
    fs::create_dir_all(destination)?;
    // The service deletes files and directories meanwhile.
    for entry in fs::read_dir(source).into_iter().flatten().flatten() {
        let link = destination.join(format!("{}.{}", entry.file_name().display(), entry.ino()));
        if entry.file_type().is_ok_and(|file_type| file_type.is_dir()) {
            link_files(&entry.path(), &link)?;
        } else if !link.exists()
            && let Err(error) = fs::hard_link(entry.path(), &link)
            && error.kind() != ErrorKind::NotFound
        {
            return Err(error)
                .with_context(|| format!("cannot create the link {}", link.display()));
        }
    }
    Ok(())
}

/// Scans `paths` for the updates of `round_indices`, on threads with the lowest priority.
pub(super) async fn scan_in_background(
    workload: &Workload,
    round_indices: RangeInclusive<u32>,
    paths: Vec<PathBuf>,
) -> anyhow::Result<Scan> {
    let workload = workload.clone();
    let scan = move || {
        let pool = rayon::ThreadPoolBuilder::new()
            .start_handler(|_| lower_thread_priority())
            .build()?;
        pool.install(|| Ok(build_scanner(&workload, 1, round_indices)?.scan_paths(&paths)?))
    };
    tokio::task::spawn_blocking(scan).await?
}

/// Only Linux has a priority per thread.
fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), 19);
}
