//! Searches the service's files for plain updates, including files that it deletes at publication.

use std::{
    fs,
    io::ErrorKind,
    ops::RangeInclusive,
    os::unix::fs::DirEntryExt,
    path::{Path, PathBuf},
};

use anyhow::Context;
use proofgate_checker::{Behavior, EventKind, Scan, ScanTarget, Scanner, Update};
use tokio::time::sleep_until;

use super::Simulation;
use crate::workload::Workload;

const LINKS_PER_ROUND: u32 = 16;

impl Simulation<'_> {
    fn get_link_directory(&self, round_index: u32) -> PathBuf {
        self.run_directory
            .join(format!("links/round-{round_index}"))
    }

    /// Links the nodes' files at intervals, the last time between the last send and the deadline.
    pub(super) async fn link_files(&self) -> anyhow::Result<()> {
        let nodes = self.cluster.get_directory().list_nodes()?;
        let last_time_s = self.workload.round.duration_s - self.workload.arrival.margin_s / 2.0;
        for index in 1..=self.workload.rounds {
            let opened = self.driver.get_follower().wait_for_opening(index).await;
            let link_count = LINKS_PER_ROUND.min(last_time_s.ceil() as u32);
            for step in 1..=link_count {
                sleep_until(
                    opened
                        .to_instant(last_time_s * f64::from(step) / f64::from(link_count))
                        .into(),
                )
                .await;
                let (nodes, destination) = (nodes.clone(), self.get_link_directory(index));
                let link = move || {
                    nodes.iter().try_for_each(|node| {
                        link_directory(
                            &node.get_data_path(),
                            &destination.join(node.node.to_string()),
                        )
                    })
                };
                tokio::task::spawn_blocking(link).await??;
            }
        }
        Ok(())
    }

    /// Scans and deletes the links of each round but the last, early in the next round.
    pub(super) async fn scan_linked_files(&self) -> anyhow::Result<()> {
        for index in 1..self.workload.rounds {
            self.driver.wait_until_settled(index).await;
            let directory = self.get_link_directory(index);
            let scan =
                scan_in_background(self.workload, index..=index, vec![directory.clone()]).await?;
            self.recorder.record_event(EventKind::Scan(scan));
            // Links that remain are scanned again at the end.
            _ = tokio::fs::remove_dir_all(directory).await;
        }
        Ok(())
    }

    /// Scans the links that remain, and every node's directory with its log.
    pub(super) async fn scan_remaining_files(&self) -> anyhow::Result<()> {
        let (workload, links) = (self.workload.clone(), self.run_directory.join("links"));
        let paths = [
            links.clone(),
            self.cluster.get_directory().get_path().join("nodes"),
        ];
        let scan = move || {
            anyhow::Ok(build_scanner(&workload, 1, 1..=workload.rounds)?.scan_paths(&paths)?)
        };
        self.recorder
            .record_event(EventKind::Scan(tokio::task::spawn_blocking(scan).await??));
        _ = fs::remove_dir_all(links);
        Ok(())
    }
}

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
            .filter(|(_, bank_schedule)| bank_schedule.is_some())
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
fn link_directory(source: &Path, destination: &Path) -> anyhow::Result<()> {
    fs::create_dir_all(destination)?;
    // The service deletes files and directories meanwhile.
    for entry in fs::read_dir(source).into_iter().flatten().flatten() {
        let link = destination.join(format!("{}.{}", entry.file_name().display(), entry.ino()));
        if entry.file_type().is_ok_and(|file_type| file_type.is_dir()) {
            link_directory(&entry.path(), &link)?;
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
async fn scan_in_background(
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
