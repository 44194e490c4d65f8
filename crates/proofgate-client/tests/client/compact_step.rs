//! Which blobs a bank reads when rounds take compact steps.

use std::{cell::RefCell, collections::BTreeSet};

use proofgate_client::Bank;
use proofgate_core::{BlobRef, Certificate};
use proofgate_model::OptimizerKind;

use crate::mock_cluster::{Cluster, wait_until};

/// The model is too large to be inline.
const DIMENSION: usize = 20_000;

/// Starts a cluster whose rounds from 2 on have a compact step and an optimizer state.
async fn start_cluster() -> (Cluster, Bank) {
    let cluster = Cluster::start(DIMENSION).await;
    cluster.lock_service().optimizer = OptimizerKind::FedAdam;
    cluster.lock_service().training.step_bits = Some(proofgate_model::StepBits::Compact(4));
    let bank = cluster.open_bank(0);
    run_round(&cluster, &bank).await;
    (cluster, bank)
}

/// Returns the certificate of the open round, whose model `bank` has not obtained yet.
async fn run_round(cluster: &Cluster, bank: &Bank) -> Certificate {
    let round = bank.await_round(0).await.unwrap();
    assert_eq!(*round.model, cluster.lock_service().model);
    let offset = round.get_number() as usize;
    let update = Vec::from_iter((0..DIMENSION).map(|index| ((index + offset) % 11) as i16 - 5));
    bank.submit(&round, update).await.unwrap();
    cluster.advance_round();
    let service = cluster.lock_service();
    service.certificates.last().unwrap().statement.clone()
}

/// Returns the blobs that `bank` reads to join the open round.
async fn join_round(cluster: &Cluster, bank: &Bank) -> BTreeSet<BlobRef> {
    cluster.take_blob_reads();
    let round = bank.await_round(0).await.unwrap();
    assert_eq!(*round.model, cluster.lock_service().model);
    BTreeSet::from_iter(cluster.take_blob_reads())
}

/// Does the same for a bank that reads the model, and then `optimizer_state` in the background.
async fn join_round_until_read(
    cluster: &Cluster,
    bank: &Bank,
    optimizer_state: BlobRef,
) -> BTreeSet<BlobRef> {
    let reads = RefCell::new(join_round(cluster, bank).await);
    wait_until(|| {
        reads.borrow_mut().extend(cluster.take_blob_reads());
        reads.borrow().contains(&optimizer_state)
    })
    .await;
    reads.take()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bank_that_follows_the_rounds_reads_only_their_steps() {
    let (cluster, founder) = start_cluster().await;
    for _ in 0..3 {
        let step = run_round(&cluster, &founder).await.get_compact_step();
        assert_eq!(join_round(&cluster, &founder).await, [step.unwrap()].into());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn update_model_reads_the_optimizer_state_only_if_the_state_directory_lacks_it() {
    let (cluster, founder) = start_cluster().await;
    let mut previous = run_round(&cluster, &founder).await;
    let session = cluster.open_bank(1).get_session().clone();
    let mut model = session.get_model(None).await.unwrap();
    let path = cluster
        .open_bank(1)
        .get_receipt_path(1)
        .ancestors()
        .nth(2)
        .unwrap()
        .join("optimizer-state.bin");
    let mut first_state = None;
    for (is_state_stale, is_state_read) in [(false, true), (false, false), (true, true)] {
        if is_state_stale {
            std::fs::write(&path, first_state.as_ref().unwrap()).unwrap();
        }
        let certificate = run_round(&cluster, &founder).await;
        cluster.take_blob_reads();
        model = session.update_model(model, None).await.unwrap();
        assert_eq!(model, cluster.lock_service().model);
        let mut expected = BTreeSet::from_iter(certificate.get_compact_step());
        expected.extend(is_state_read.then_some(previous.state.optimizer_state));
        assert_eq!(BTreeSet::from_iter(cluster.take_blob_reads()), expected);
        first_state.get_or_insert(std::fs::read(&path).unwrap());
        previous = certificate;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bank_reads_the_model_after_a_step_in_the_block_code() {
    let (cluster, founder) = start_cluster().await;
    cluster.lock_service().training.version = Some(3);
    run_round(&cluster, &founder).await;
    let state = run_round(&cluster, &founder).await.state;
    let reads = join_round(&cluster, &founder).await;
    assert!(reads.contains(&state.model) && !reads.contains(&state.optimizer_state));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bank_that_missed_rounds_reads_their_steps_or_else_the_model() {
    let (cluster, founder) = start_cluster().await;
    let absent = cluster.open_bank(1);
    join_round(&cluster, &absent).await;
    for (missed_count, is_derived) in [(3, true), (7, true), (8, false)] {
        let mut certificates = Vec::new();
        for _ in 0..missed_count {
            certificates.push(run_round(&cluster, &founder).await);
        }
        if is_derived {
            let steps = certificates.iter().flat_map(Certificate::get_compact_step);
            assert_eq!(join_round(&cluster, &absent).await, steps.collect());
        } else {
            let state = certificates.pop().unwrap().state;
            let reads = join_round_until_read(&cluster, &absent, state.optimizer_state).await;
            assert_eq!(reads, [state.model, state.optimizer_state].into());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exact_step_among_the_missed_ones_needs_the_model_and_an_abort_does_not() {
    let (cluster, founder) = start_cluster().await;
    let session = cluster.open_bank(1).get_session().clone();
    let initial = session.get_model(Some(0)).await.unwrap();
    let first = session.get_model(Some(1)).await.unwrap();
    cluster.lock_service().abort_round();
    cluster.lock_service().open_round();
    let certificate = run_round(&cluster, &founder).await;
    for (base, expected) in [
        (initial, certificate.state.model),
        (first, certificate.get_compact_step().unwrap()),
    ] {
        cluster.take_blob_reads();
        let model = session.update_model(base, None).await.unwrap();
        assert_eq!(model, cluster.lock_service().model);
        assert_eq!(cluster.take_blob_reads(), [expected]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certified_step_that_does_not_give_the_certified_model_is_not_used() {
    let (cluster, founder) = start_cluster().await;
    let earlier = run_round(&cluster, &founder).await;
    let round = founder.await_next_round().await.unwrap();
    founder
        .submit(&round, vec![1_i16; DIMENSION])
        .await
        .unwrap();
    let state = {
        let mut service = cluster.lock_service();
        service.publish_round();
        let mut certificate = service.certificates.pop().unwrap().statement.clone();
        if let proofgate_core::RoundResult::Published(publication) = &mut certificate.result {
            publication.compact_step = earlier.get_compact_step();
        }
        let endorsed = service.endorse(certificate.clone());
        service.certificates.push(endorsed.into());
        service.open_round();
        certificate.state
    };
    let reads = join_round_until_read(&cluster, &founder, state.optimizer_state).await;
    let step = earlier.get_compact_step().unwrap();
    assert_eq!(reads, [step, state.model, state.optimizer_state].into());
}
