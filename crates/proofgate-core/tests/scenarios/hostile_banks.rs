//! The leader's driver: neither one bank nor a node that takes no uploads can fake a failure of the service.

use proofgate_core::{closing::*, *};

use crate::{
    closing::start_cluster,
    support::{driver::*, *},
};

const DEADLINE_MS: u64 = 20_000;

fn create_upload(submission: &Submission, received_bytes: u64, idle_ms: u64) -> UploadProgress {
    UploadProgress {
        submission: submission.header.statement.compute_id(),
        received_bytes,
        is_blocked: false,
        idle_ms: idle_ms as u32,
    }
}

#[test]
fn three_silent_uploads_of_one_bank_are_no_shared_outage() {
    let mut cluster = start_cluster(DEADLINE_MS);
    let mut leader = TestLeader::new(&cluster);
    let first = cluster.prepare_valid(2);
    let submissions = [1, 2, 3].map(|byte| {
        let submission = alter_header(&first, &derive_key(BankId(2), 0), |header| {
            header.proof = Digest([byte; 32])
        });
        assert_eq!(cluster.submit(&submission), None);
        submission
    });
    leader.run_until(&mut cluster, |leader, cluster| {
        let idle_ms = (leader.now.as_millis() as u64).saturating_sub(10_000);
        let uploads = submissions.iter().map(|it| create_upload(it, 1, idle_ms));
        leader.get_node(get_ingest(1)).uploads = uploads.collect();
        cluster.get_outcome(&submissions[0]).is_some()
    });
    assert_eq!(leader.alarms, []);
}

#[test]
fn drained_node_does_not_pause_the_body_window() {
    let mut cluster = start_cluster(DEADLINE_MS);
    let mut leader = TestLeader::new(&cluster);
    let submission = cluster.prepare_valid(2);
    cluster.submit(&submission);
    for id in 2..=3 {
        let node = leader.get_node(get_ingest(id));
        (node.is_backlogged, node.is_overloaded) = (true, true);
        node.capabilities = create_capabilities(detector::Cause::Drained, true);
    }
    let window_ms = cluster.get_round().clock.get_body_window_ms();
    let refused_at_ms = leader.run_until(&mut cluster, |leader, cluster| {
        let received_bytes = leader.now.as_millis() as u64 / 200;
        leader.get_node(get_ingest(1)).uploads =
            vec![create_upload(&submission, received_bytes, 0)];
        cluster.get_outcome(&submission).is_some()
    });
    assert!(
        refused_at_ms < DEADLINE_MS + window_ms + 500,
        "refused at {refused_at_ms} ms"
    );
}
