//! What an upgrade makes of entries that a coordinator with modified code has logged under an earlier release.

use proofgate_core::{v1::Upgrade as _, *};

use crate::support::*;

/// Release 0.1 logs an operator's action without a signature, so the leader can invent one.
#[test]
#[should_panic(expected = "known issue: a forged enrollment survives the upgrade")]
fn known_issue_upgrade_keeps_an_action_that_a_leader_of_release_0_1_forged() {
    let mut state = v1::ClusterState::new(&create_consortium(3));
    state.apply(v1::Command::Operate {
        id: Digest::default(),
        operator: OPERATOR,
        unix_time_s: 0,
        operation: encoding::decode(&encoding::encode(&create_enrollment(0..1))).unwrap(),
    });
    assert!(
        state.upgrade().roster.banks.is_empty(),
        "known issue: a forged enrollment survives the upgrade"
    );
}
