//! The deadline of a round of 20 s whose banks wait for the model. Banks 0 and 1 of its roster have headers.

use proofgate_core::{closing::RoundAlarm, state::Phase, *};

use crate::{
    closing::start_cluster,
    support::{driver::*, *},
};

const DURATION_MS: u64 = 20_000;

/// Returns the time of the deadline entry. Each of `downloads` is a bank and the ingest node that serves it until
/// `download_ms`. Those banks send their headers at `header_ms`.
fn close_round(
    downloads: &[(u32, u32)],
    download_ms: u64,
    header_ms: u64,
) -> (u64, Vec<RoundAlarm>) {
    let mut cluster = start_cluster(DURATION_MS);
    let (mut leader, mut has_headers) = (TestLeader::new(&cluster), false);
    for &(bank, node) in downloads {
        (leader.get_node(get_ingest(node)).downloading_banks).push(BankId(bank));
    }
    let closed_at_ms = leader.run_until(&mut cluster, |leader, cluster| {
        let now_ms = leader.now.as_millis() as u64;
        for node in leader.health.nodes.iter_mut() {
            node.downloading_banks.retain(|_| now_ms < download_ms);
        }
        if now_ms >= header_ms && !std::mem::replace(&mut has_headers, true) {
            for &(bank, _) in downloads {
                let submission = create_unproven_submission(cluster.get_round(), BankId(bank));
                assert_eq!(cluster.submit(&submission), None);
            }
        }
        cluster.get_round().phase != Phase::Open
    });
    (closed_at_ms, leader.alarms)
}

const SPREAD: [(u32, u32); 3] = [(2, 1), (3, 2), (4, 3)];

#[test]
fn saturated_delivery_leaves_half_of_the_duration() {
    let (closed_at_ms, alarms) = close_round(&SPREAD, 18_000, 19_000);
    assert!((27_000..=28_000).contains(&closed_at_ms), "{closed_at_ms}");
    assert!(matches!(alarms[..], [RoundAlarm::SlowDelivery { .. }]));
}

#[test]
fn bank_that_needs_its_whole_time_gets_its_wait_back() {
    let (closed_at_ms, _) = close_round(&SPREAD, 8_000, 26_500);
    assert_eq!(closed_at_ms, 27_000);
    let (closed_at_ms, _) = close_round(&SPREAD, 8_000, u64::MAX);
    assert_eq!(closed_at_ms, 28_000);
}

#[test]
fn delivery_costs_nothing_if_it_is_short_or_its_banks_are_on_time() {
    for (download_ms, header_ms) in [(2_000, u64::MAX), (8_000, 19_500)] {
        assert_eq!(
            close_round(&SPREAD, download_ms, header_ms),
            (DURATION_MS, vec![])
        );
    }
}

#[test]
fn endless_delivery_extends_the_deadline_by_one_duration() {
    assert_eq!(close_round(&SPREAD, u64::MAX, u64::MAX).0, 2 * DURATION_MS);
}

#[test]
fn two_slow_banks_or_one_node_extend_nothing() {
    let with_headers = [(0, 1), (1, 2), (2, 3), (3, 1)];
    for downloads in [&SPREAD[..2], &with_headers, &[(2, 1), (3, 1), (4, 1)]] {
        assert_eq!(close_round(downloads, u64::MAX, u64::MAX).0, DURATION_MS);
    }
}
