//! Whose reports make a body count as stored, or refuse it.

use proofgate_core::{state::*, *};

use crate::{
    assert_matches,
    support::{cluster::*, *},
};

/// Starts a round with one pending submission. Ingest nodes 20 and 21 share a site.
fn start_with_shared_site() -> (Cluster, Submission) {
    let mut cluster = Cluster::start();
    let nodes = [20, 21].map(|id| create_registration(get_ingest(id), 500));
    cluster.state.registry = {
        let mut registry = NodeRegistry::clone(&cluster.state.registry);
        registry.extend(nodes);
        registry.into()
    };
    let submission = cluster.prepare_valid(0);
    cluster.submit(&submission);
    (cluster, submission)
}

fn list_holder_ids(cluster: &Cluster, submission: &Submission) -> Vec<u32> {
    let attempt = cluster.get_round().ledger.find_attempt(get_id(submission));
    (attempt.unwrap().holders.iter().map(|holder| holder.node.id)).collect()
}

#[test]
fn body_is_stored_only_with_copies_at_two_sites() {
    let (mut cluster, submission) = start_with_shared_site();
    for (node, report) in [
        (1, BodyReport::Stored),
        (1, BodyReport::Stored),
        (1, BodyReport::Lost),
        (20, BodyReport::Stored),
        (21, BodyReport::Stored),
    ] {
        cluster.report_body(node, &submission, report);
        assert_eq!(list_holder_ids(&cluster, &submission), [0; 0]);
        assert!(cluster.get_round().ledger.get_stored().is_empty());
    }
    cluster.report_body(2, &submission, BodyReport::Stored);
    assert_eq!(list_holder_ids(&cluster, &submission), [20, 21, 2]);
    assert_eq!(
        cluster.get_round().ledger.get_stored(),
        [get_id(&submission)]
    );
    cluster.report_body(1, &submission, BodyReport::Lost);
    cluster.report_body(21, &submission, BodyReport::Lost);
    assert_eq!(list_holder_ids(&cluster, &submission), [20, 2]);
}

#[test]
fn one_site_cannot_refuse_a_body() {
    let (mut cluster, submission) = start_with_shared_site();
    let refusal = Refusal::from_malformed("truncated");
    for (node, expected) in [(20, None), (21, None), (1, Some(refusal.clone()))] {
        cluster.report_body(
            node,
            &submission,
            BodyReport::Mismatch(refusal.clone().into()),
        );
        assert_eq!(cluster.get_refusal(&submission), expected);
    }
}

/// A log of release 0.2 holds the second variant.
const REPORT_COMMANDS: [fn(Signed<BodyReports>) -> Command; 2] = [
    |reports| {
        Command::Batch(decision::SubmissionBatch::from_reports(
            1,
            vec![reports.into()],
        ))
    },
    Command::ReportBodies,
];

#[test]
fn report_counts_only_with_its_signature_and_the_announcement_of_the_round() {
    for to_command in REPORT_COMMANDS {
        let (mut cluster, submission) = start_with_shared_site();
        cluster.report_body(1, &submission, BodyReport::Stored);
        let (id, node) = (get_id(&submission), get_ingest(2));
        let valid = sign_body_reports(cluster.get_round(), node, &[id], BodyReport::Stored);
        let mut forged = sign_as(get_ingest(1), valid.statement.clone());
        forged.signer = node;
        let changes = cluster.apply(to_command(forged.clone()));
        assert_matches!(
            &changes.violations[..],
            [Violation::InvalidSignature { .. }]
        );
        forged.statement.announcement = Digest::default();
        cluster.apply(to_command(sign_as(node, forged.statement)));
        assert_eq!(list_holder_ids(&cluster, &submission), [0; 0]);
        cluster.apply(to_command(Signed::clone(&valid)));
        assert_eq!(list_holder_ids(&cluster, &submission), [1, 2]);
    }
}

/// An honest leader of release 0.2 logged such a report, and the decisions that followed from it.
#[test]
fn padded_report_counts_only_in_the_command_of_release_0_2_which_nobody_can_propose() {
    for (to_command, expected) in REPORT_COMMANDS.into_iter().zip([&[][..], &[1, 2]]) {
        let (mut cluster, submission) = start_with_shared_site();
        cluster.report_body(1, &submission, BodyReport::Stored);
        let (ids, node) = (vec![get_id(&submission); 2_000], get_ingest(2));
        let padded = sign_body_reports(cluster.get_round(), node, &ids, BodyReport::Stored);
        let command = to_command(Signed::clone(&padded));
        for sender in [node, CoordinatorId(1).into()] {
            assert!(cluster.state.check_proposal(sender, &command).is_err());
        }
        cluster.apply(command);
        assert_eq!(list_holder_ids(&cluster, &submission), expected);
    }
}

#[test]
fn early_copy_of_a_revoked_node_does_not_count() {
    let (mut cluster, submission) = start_with_shared_site();
    cluster.report_body(1, &submission, BodyReport::Stored);
    cluster.operate(Operation::Revoke(get_ingest(1))).unwrap();
    for node in [1, 2] {
        cluster.report_body(node, &submission, BodyReport::Stored);
    }
    assert_eq!(list_holder_ids(&cluster, &submission), [0; 0]);
}
