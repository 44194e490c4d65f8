//! The merge of statements from directories that are old, incomplete or forked.

use std::sync::Arc;

use proofgate_core::{
    recovery::{Gap, Salvage},
    state::*,
    *,
};

use crate::support::{cluster::*, *};

fn merge_transcripts(transcripts: &[Transcript]) -> Salvage {
    Salvage::merge_transcripts(&create_consortium(3), transcripts)
}

/// Publishes one round with each of `bank_counts`.
fn publish_rounds(bank_counts: &[u32]) -> Transcript {
    let mut cluster = Cluster::start();
    for &bank_count in bank_counts {
        cluster.accept_banks(0..bank_count);
        cluster.publish();
    }
    cluster.state.to_transcript(false)
}

#[test]
fn statements_that_each_directory_has_only_in_part_are_joined() {
    let whole = publish_rounds(&[2, 2, 2]);
    let (mut first, mut second) = (whole.clone(), whole.clone());
    first.orders.truncate(2);
    second.orders.drain(..2);
    Arc::make_mut(&mut first.certificates[1]).signatures.clear();
    second.certificates = vec![whole.certificates[1].clone()];
    let salvage = merge_transcripts(&[first.clone(), second]);
    assert_eq!(salvage.gaps, []);
    assert_eq!(salvage.state.certificates, whole.certificates);
    assert_eq!(salvage.state.operator_chain.get_orders(), whole.orders);
    assert!(salvage.announcements.contains_key(&3));

    let salvage = merge_transcripts(&[first]);
    let missing = Gap::MissingCertificate { first: 2, last: 3 };
    assert_eq!(salvage.gaps, [missing, Gap::MissingOrder(2)]);
    assert_eq!(salvage.unlinked, [whole.certificates[2].statement.clone()]);
    assert!(salvage.announcements.is_empty());
}

#[test]
fn conflicting_certificates_end_the_chain_and_give_no_model() {
    let forks = [publish_rounds(&[2, 2, 2]), publish_rounds(&[2, 3])];
    let salvage = merge_transcripts(&forks);
    assert_eq!(salvage.gaps, [Gap::Fork { first: 2, last: 3 }]);
    assert_eq!(salvage.state.certificates.len(), 1);
    assert_eq!(salvage.unlinked, []);
}

#[test]
fn old_directories_do_not_outvote_the_orders_of_an_eviction() {
    let mut cluster = Cluster::start();
    let evicted = evict_in_chain(&cluster.state, CoordinatorId(1)).to_transcript(false);
    cluster.operate(Operation::Pause).unwrap();
    let old = cluster.state.to_transcript(false);
    let salvage = merge_transcripts(&[old.clone(), evicted.clone(), old]);
    assert_eq!(salvage.state.operator_chain.get_orders(), evicted.orders);
    assert_eq!(salvage.gaps, []);
}
