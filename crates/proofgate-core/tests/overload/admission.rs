//! The admission of small bodies, and behind links between sites, neither of which the simulated machines model.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use proofgate_core::flow::*;

fn queue_uploads(upload_count: u64, body_length: usize) -> Admission {
    let mut admission = Admission::default();
    (0..upload_count).for_each(|key| admission.add_upload(key, false, body_length, Instant::now()));
    admission
}

#[test]
fn small_bodies_wait_for_slow_verifiers_or_coordinators_which_the_backlog_names() {
    let idle = NodeLoad {
        commit_time: Duration::from_millis(1),
        ..NodeLoad::default()
    };
    let delay = Duration::from_secs(1);
    let loads = [
        (
            NodeLoad {
                verifier_delay: delay,
                ..idle
            },
            Bottleneck::Verifiers,
        ),
        (
            NodeLoad {
                commit_time: delay,
                ..idle
            },
            Bottleneck::Coordinators,
        ),
    ];
    for (load, expected) in loads {
        let (mut admission, now) = (queue_uploads(1_000, EAGER_BYTES), Instant::now());
        assert_eq!(admission.grant_uploads(now), Vec::from_iter(0..128));
        admission.adjust_limit(idle);
        assert_eq!(admission.grant_uploads(now).len(), 128);
        admission.adjust_limit(load);
        (0..256).for_each(|key| admission.remove_upload(key));
        assert_eq!(admission.grant_uploads(now).len(), 192);
        assert_eq!(admission.get_backlog(), Some((expected, 552)));
    }
}

#[test]
fn commit_time_between_distant_sites_is_no_queue() {
    let (mut admission, now) = (queue_uploads(1_000, BLOCK_BYTES), Instant::now());
    assert_eq!(admission.grant_uploads(now).len(), 8);
    for (commit_ms, expected) in [(0, 8), (450, 16), (450, 32)] {
        admission.adjust_limit(NodeLoad {
            commit_time: Duration::from_millis(commit_ms),
            ..NodeLoad::default()
        });
        assert_eq!(admission.grant_uploads(now).len(), expected);
    }
}

#[test]
fn statuses_are_rare_only_after_a_long_wait_in_a_long_queue() {
    for (upload_count, waited_ms, expected_ms) in [
        (100, 60_000, 250),
        (10_000, 0, 250),
        (10_000, 1_000, 1_000),
        (1_000, 60_000, 2_000),
        (10_000, 60_000, 4_000),
    ] {
        let admission = queue_uploads(upload_count, EAGER_BYTES);
        let interval = admission.compute_status_interval(Duration::from_millis(waited_ms));
        assert_eq!(interval.as_millis(), expected_ms);
    }
}

/// Each body arrives within two steps, and the links to the other sites copy two per step.
#[test]
fn whole_bodies_keep_the_links_between_sites_busy_and_stay_bounded() {
    let (mut admission, now) = (queue_uploads(1_000, BLOCK_BYTES), Instant::now());
    let (mut arriving, mut whole) = (VecDeque::from([Vec::new()]), VecDeque::new());
    for step in 0..200 {
        arriving.push_back(admission.grant_uploads(now));
        for key in arriving.pop_front().unwrap() {
            admission.mark_received(key);
            whole.push_back(key);
        }
        let length = whole.len();
        assert!(
            step < 20 || (2..=24).contains(&length),
            "{length} bodies in step {step}"
        );
        (whole.drain(..length.min(2))).for_each(|key| admission.remove_upload(key));
        admission.adjust_limit(NodeLoad::default());
    }
    assert_eq!(admission.get_backlog().unwrap().0, Bottleneck::Network);
}
