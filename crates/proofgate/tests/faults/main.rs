//! Faults at the worst instants, on real processes. `docs/guarantees.md` maps them to the promises.
//!
//! Round time is held at a failpoint until a test releases it, so no result depends on the speed of
//! the machine. Every published model is compared with one computed from the receipted plain updates.

/// Defines one test for each `name: future`.
macro_rules! define_tests {
    ($($name:ident: $test:expr;)*) => {$(
        #[tokio::test]
        async fn $name() {
            $test.await;
        }
    )*};
}

mod abort_votes;
mod bank_congestion;
mod bank_deadlines;
mod bank_networks;
mod bank_paths;
mod bank_ranks;
mod banks;
mod batches;
mod byzantine_evidence;
mod byzantine_proposals;
mod byzantine_raft;
mod byzantine_signers;
mod clocks;
mod closing;
mod cluster_restarts;
mod committee_changes;
mod confirmed_orders;
mod corruption;
mod crashes;
mod cut_links;
mod departures;
mod drains;
mod evicted_servers;
mod eviction;
mod eviction_under_load;
mod failing_disks;
mod false_backlogs;
mod folds;
mod forged_snapshots;
mod impaired_nodes;
mod leader_changes;
mod lost_bodies;
mod lost_disks;
mod power_losses;
mod receipts;
mod recorded_outcomes;
mod restored_machines;
mod sizes;
mod slow_delivery;
mod slow_nodes;
mod stall_reports;
mod support;
mod suspended_survivors;
mod unannounced_rounds;
mod unmasking;
mod uploads;
mod verifiers;
