//! Sets the limit of the bodies' memory, and maps that of a round before its burst.

use std::{
    convert::Infallible,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use proofgate_core::{Body, Role};
use proofgate_dataplane::body::BLOCK_BYTES;
use proofgate_proto::MIB;
use sysinfo::System;
use tokio::time::sleep;

use super::{Ingest, disk_space::SAMPLE_INTERVAL};
use crate::{failpoint, leader_connection::ReceivedView, node::run_blocking};

/// The memory of the machine, or of the control group if that has less.
#[derive(Clone, Copy)]
struct MemorySample {
    total_bytes: usize,
    available_bytes: usize,
}

/// The mount point of each version of the control groups, with its controller, its files of limits, and the key of the memory
/// of a group and its descendants. That omits the page cache, which the kernel reclaims.
const GROUP_LAYOUTS: [(&str, &str, &[&str], &str); 2] = [
    ("sys/fs/cgroup", "", &["memory.max", "memory.high"], "anon "),
    (
        "sys/fs/cgroup/memory",
        "memory",
        &["memory.limit_in_bytes"],
        "total_rss ",
    ),
];

impl MemorySample {
    fn read() -> Option<Self> {
        let mut system = System::new().ok()?;
        system.refresh_memory();
        let machine = Self {
            total_bytes: system.total_memory() as usize,
            available_bytes: system.available_memory() as usize,
        };
        Some(machine.limit_by_groups(Path::new("/")))
    }

    /// Applies the limit of this process's control group and of each ancestor, against the usage of that same group.
    /// `sysinfo` reports an ancestor's limit with the usage of the process's own group.
    fn limit_by_groups(mut self, root: &Path) -> Self {
        let read_file = |path: PathBuf| fs::read_to_string(path).unwrap_or_default();
        let groups = read_file(root.join("proc/self/cgroup"));
        for (mount_path, controller, limit_files, usage_key) in GROUP_LAYOUTS {
            let own_group = groups.lines().find_map(|line| {
                let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
                (controllers.split(',').any(|it| it == controller)).then_some(Path::new(path))
            });
            for group in own_group.iter().flat_map(|it| it.ancestors()) {
                let read_file =
                    |name: &str| read_file(root.join(mount_path).join(group).join(name));
                let limits =
                    (limit_files.iter()).filter_map(|it| read_file(it).trim().parse().ok());
                let Some(limit_bytes) = limits.min().filter(|&it: &usize| it < usize::MAX / 4)
                else {
                    continue;
                };
                let statistics = read_file("memory.stat");
                let usage =
                    (statistics.lines()).find_map(|it| it.strip_prefix(usage_key)?.parse().ok());
                self.total_bytes = self.total_bytes.min(limit_bytes);
                self.available_bytes =
                    (self.available_bytes).min(limit_bytes.saturating_sub(usage.unwrap_or(0)));
            }
        }
        self
    }

    /// Returns half of the memory, or less if no quarter would stay available. So nodes can share a machine.
    fn compute_limit(self, own_bytes: usize) -> usize {
        let usable_bytes = (own_bytes + self.available_bytes).saturating_sub(self.total_bytes / 4);
        usable_bytes.min(self.total_bytes / 2)
    }
}

impl Ingest {
    pub(super) async fn manage_body_memory(self: Arc<Self>) -> Infallible {
        let mut expected_bytes = 0;
        loop {
            let state = self.leader_connection.get_state();
            // The memory of one round is kept for the next.
            if !state.rounds.is_empty() {
                expected_bytes = self.estimate_body_bytes(&state);
            }
            let ingest = self.clone();
            if !run_blocking(move || ingest.resize_memory(expected_bytes)).await {
                sleep(SAMPLE_INTERVAL).await;
            }
        }
    }

    /// Returns whether more memory should be mapped.
    fn resize_memory(&self, expected_bytes: usize) -> bool {
        let (config, store) = (&self.node.config, &self.store);
        let usage = store.get_usage();
        *self.node.monitor.body_store.lock() = Some(usage);
        let own_bytes = usage.used_bytes + usage.spare_bytes;
        let usable_bytes = MemorySample::read().map_or(0, |it| it.compute_limit(own_bytes));
        let limit_bytes = match config.body_memory_mib {
            _ if failpoint::trigger("body_memory") => 0,
            Some(limit_mib) => limit_mib as usize * MIB,
            None => usable_bytes.max(config.upload_memory_mib as usize * MIB),
        };
        store.set_memory_limit(limit_bytes);
        store.resize_spare_memory(expected_bytes.min(usable_bytes).min(limit_bytes))
    }

    /// Returns this node's share of the bodies of the rounds in progress, plus half: a site may be lost, and other machines busy.
    fn estimate_body_bytes(&self, state: &ReceivedView) -> usize {
        let view = &state.view;
        let dedicated = view
            .ingest
            .iter()
            .filter(|it| it.endpoint.principal.role == Role::Ingest);
        let dedicated_count = dedicated.count();
        // A coordinator that stands in for slow nodes does so briefly, and has no CPU time to spare.
        let stands_in = dedicated_count > view.get_copy_count() || !self.takes_bodies();
        if self.node.principal.role != Role::Ingest && stands_in {
            return 0;
        }
        let node_count = dedicated_count.max(view.placement.ring.len());
        let totals = state.rounds.iter().map(|(&task, round)| {
            // Only whole blocks are pooled.
            let length = Body::get_length(&round.context.parameters) / BLOCK_BYTES * BLOCK_BYTES;
            view.get_task(task).bank_count as usize * length
        });
        let total_bytes: usize = totals.sum();
        total_bytes.min(total_bytes * view.get_copy_count() / node_count.max(1) / 2 * 3)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_of_one_machine_take_half_each_and_leave_a_quarter_together() {
        for (node_count, expected_total) in [(1, 8_000), (2, 11_000), (8, 11_000)] {
            let mut own_bytes = vec![0; node_count];
            for step in 0..1_000 {
                let memory = MemorySample {
                    total_bytes: 16_000,
                    available_bytes: 15_000 - own_bytes.iter().sum::<usize>(),
                };
                let own = &mut own_bytes[step % node_count];
                *own = memory.compute_limit(*own).min(*own + 100);
            }
            assert_eq!(own_bytes.iter().sum::<usize>(), expected_total);
        }
    }

    #[test]
    fn limit_of_a_parent_group_counts_against_the_usage_of_that_group() {
        let layouts = [
            ("0::/site/node", "", "memory.max", "anon"),
            ("0::/site/node", "", "memory.high", "anon"),
            (
                "4:memory:/site/node\n0::/",
                "memory",
                "memory.limit_in_bytes",
                "total_rss",
            ),
        ];
        for (groups, mount_path, limit_file, usage_key) in layouts {
            let root = tempfile::tempdir().unwrap();
            let write_file = |path: PathBuf, text: &str| {
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, format!("{text}\n")).unwrap();
            };
            write_file(root.path().join("proc/self/cgroup"), groups);
            let parent = root
                .path()
                .join("sys/fs/cgroup")
                .join(mount_path)
                .join("site");
            for (group, limit, usage) in
                [(parent.join("node"), "max", 100), (parent, "8000", 5_000)]
            {
                write_file(group.join(limit_file), limit);
                write_file(
                    group.join("memory.stat"),
                    &format!("file 9\n{usage_key} {usage}"),
                );
            }
            let machine = MemorySample {
                total_bytes: 64_000,
                available_bytes: 50_000,
            };
            let sample = machine.limit_by_groups(root.path());
            assert_eq!((sample.total_bytes, sample.available_bytes), (8_000, 3_000));
        }
    }

    #[test]
    fn sample_has_some_available_memory() {
        let sample = MemorySample::read().unwrap();
        assert!((1..=sample.total_bytes).contains(&sample.available_bytes));
    }
}
