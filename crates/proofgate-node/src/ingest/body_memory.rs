//! Sets the limit of the bodies' memory, and maps that of a round before its burst.

use std::{convert::Infallible, sync::Arc};

use proofgate_core::{Body, Role};
use proofgate_dataplane::body::BLOCK_BYTES;
use proofgate_proto::MIB;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::time::sleep;

use super::{Ingest, disk_space::SAMPLE_INTERVAL};
use crate::{failpoint, leader_connection::ReceivedView, node::run_blocking};

/// The memory of the machine, or of the control group if that has less.
#[derive(Clone, Copy)]
struct MemorySample {
    total_bytes: usize,
    available_bytes: usize,
}

impl MemorySample {
    fn read() -> Option<Self> {
        let (mut system, pid) = (
            System::new().ok()?,
            sysinfo::Pid::from_u32(std::process::id()),
        );
        system.refresh_memory();
        let kind = ProcessRefreshKind::nothing().without_tasks();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, kind);
        let group = system.process(pid).and_then(|it| it.cgroup_limits());
        // The group's free memory omits the page cache, which the kernel reclaims.
        let (total_bytes, available_bytes) = group.map_or((u64::MAX, u64::MAX), |it| {
            (it.total_memory, it.total_memory.saturating_sub(it.rss))
        });
        Some(Self {
            total_bytes: system.total_memory().min(total_bytes) as usize,
            available_bytes: system.available_memory().min(available_bytes) as usize,
        })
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
    fn sample_has_some_available_memory() {
        let sample = MemorySample::read().unwrap();
        assert!((1..=sample.total_bytes).contains(&sample.available_bytes));
    }
}
