//! Open bugs of the protocol. Each test asserts the right result, and is expected to fail on its own symptom only.

#[path = "../support/mod.rs"]
mod support;
mod upgrade;

use std::convert::Infallible;

use proofgate_core::{decision::*, signer::*, state::*, *};

use crate::support::{cluster::*, proofs::*, *};

const HACKED: CoordinatorId = CoordinatorId(1);

fn start_cluster(coordinator_count: u32) -> Cluster {
    let mut cluster = Cluster::configure(&create_consortium(coordinator_count));
    cluster.advance();
    cluster
}

fn fork_cluster(cluster: &Cluster) -> Cluster {
    Cluster {
        state: cluster.state.clone(),
        log: cluster.log.clone(),
    }
}

fn sync_output<T>(unsynced: Unsynced<T>) -> T {
    let Ok(output) = unsynced.sync(|_| Ok::<_, Infallible>(()));
    output
}

/// Logs what the real signer of the honest coordinator `id` signs in `cluster`.
fn log_signatures(cluster: &mut Cluster, id: u32, signer: &mut Signer) {
    let signatures = sync_output(signer.sign_logged(&cluster.state)).signatures;
    let coordinator = CoordinatorId(id);
    cluster.apply(Command::Endorse {
        coordinator,
        signatures,
    });
}

fn is_announced(cluster: &Cluster) -> bool {
    let announcement = &cluster.get_round().announcement;
    (cluster.state.committees.verify_announcement(announcement)).is_ok()
}

#[test]
#[should_panic(expected = "known issue: a wrong mask has a receipt")]
fn known_issue_one_false_match_gives_a_wrong_mask_a_receipt() {
    let mut cluster = start_cluster(4);
    let (proof, submission) = cluster.prepare(0, ProofKind::WrongMask);
    cluster.submit(&submission);
    cluster.store(&submission);
    let round = cluster.get_round().clone();
    let context = round.to_decision_context(&cluster.state.registry);
    let announcement = context.announcement;
    let agreement = create_agreement(&round, proof, get_id(&submission));
    let mut tally = ClaimTally::new(context.into(), vec![agreement]);
    for (holder, request) in tally.plan_requests(&[1, 2, 3, 4].map(CoordinatorId)) {
        let checks = match holder {
            HACKED => sign_as(
                holder,
                request
                    .check_claims(announcement, |_, _| Some(true))
                    .unwrap(),
            ),
            _ => check_claims(&round, holder, &request),
        };
        tally.record(holder, checks).unwrap();
    }
    cluster.apply_to_round(RoundCommand::Decide(
        tally.take_decisions(false).unwrap_or_default(),
    ));
    cluster.advance();
    let is_accepted = matches!(cluster.get_outcome(&submission), Some(Outcome::Accepted(_)));
    assert!(!is_accepted, "known issue: a wrong mask has a receipt");
}

#[test]
#[should_panic(expected = "known issue: a wrong mask is unverifiable")]
fn known_issue_wrong_mask_is_unverifiable_while_a_key_holder_is_down() {
    let mut cluster = start_cluster(4);
    let (proof, submission) = cluster.prepare(0, ProofKind::WrongMask);
    cluster.submit(&submission);
    cluster.store(&submission);
    let agreement = create_agreement(cluster.get_round(), proof, get_id(&submission));
    let decisions = decide_agreements(
        &cluster.state,
        vec![agreement],
        &[2, 3, 4].map(CoordinatorId),
    );
    cluster.apply_to_round(RoundCommand::Decide(decisions));
    let reason = cluster.get_refusal(&submission).unwrap().get_reason();
    assert_ne!(
        reason, "unverifiable",
        "known issue: a wrong mask is unverifiable"
    );
    assert_eq!(reason, "mask_mismatch");
}

/// The difference of the two sums is the update of bank 2, up to the randomness of two trainings.
#[test]
#[should_panic(expected = "known issue: two sets are sealed for one model")]
fn known_issue_round_after_an_aborted_seal_trains_the_same_model() {
    let mut cluster = start_cluster(4);
    let mut signer = create_signer(CoordinatorId(2), &create_consortium(4), Record::default());
    let mut seal_banks = |cluster: &mut Cluster, bank_count| {
        cluster.accept_banks(0..bank_count);
        cluster.close();
        cluster.seal(bank_count);
        let base = cluster.get_round().announcement.statement.base.model;
        (signer.sign_seal(&cluster.state).ok()).map(|_| base)
    };
    let first_base = seal_banks(&mut cluster, 3).unwrap();
    cluster.request_abort();
    cluster.advance();
    assert_eq!(cluster.get_round().get_number(), 2);
    let second_base = seal_banks(&mut cluster, 2);
    assert_ne!(
        second_base,
        Some(first_base),
        "known issue: two sets are sealed for one model"
    );
}

#[test]
#[should_panic(expected = "known issue: one round has two announcements")]
fn known_issue_one_site_forks_a_committee_of_odd_size() {
    let is_forked = |coordinator_count: u32| {
        let consortium = create_consortium(coordinator_count);
        let mut forks = [(); 2].map(|()| Cluster::configure(&consortium));
        forks[1]
            .operate(Operation::Revoke(BankId(3).into()))
            .unwrap();
        for fork in &mut forks {
            fork.offer_keys();
            fork.endorse(HACKED.0);
        }
        for id in 2..=coordinator_count {
            let mut signer = create_signer(CoordinatorId(id), &consortium, Record::default());
            for index in [id % 2, 1 - id % 2] {
                log_signatures(&mut forks[index as usize], id, &mut signer);
            }
        }
        forks.iter().all(is_announced)
    };
    assert!(![4, 6].into_iter().any(is_forked));
    assert!(
        ![3, 5, 7].into_iter().any(is_forked),
        "known issue: one round has two announcements"
    );
}

/// No signature covers the record of a refused order. Only the size of a snapshot limits it.
#[test]
#[should_panic(expected = "known issue: a snapshot pads the state")]
fn known_issue_leader_pads_the_state_with_a_snapshot() {
    let cluster = start_cluster(4);
    let mut padded = cluster.state.clone();
    let mut record = OperationRecord::clone(&padded.operations[0]);
    record.error = Some("x".repeat(1 << 20));
    (padded.operations).extend(std::iter::repeat_n(record.into(), 64));
    let is_installed = (padded.check_snapshot(&create_consortium(4), &cluster.state)).is_ok();
    assert!(!is_installed, "known issue: a snapshot pads the state");
}

/// The leader logs all ticks of a round of an hour at once.
#[test]
#[should_panic(expected = "known issue: an on-time header is late")]
fn known_issue_leader_closes_a_round_early() {
    let mut cluster = Cluster::configure(&create_consortium(4));
    let duration = std::time::Duration::from_secs(3_600);
    cluster
        .operate(Operation::Configure(RoundSettings {
            duration,
            ..create_settings()
        }))
        .unwrap();
    cluster.advance();
    cluster.accept_banks(0..2);
    let submission = cluster.prepare_valid(2);
    cluster.close();
    let is_late = cluster.submit(&submission) == Some(Refusal::Late { round: 1 });
    let mut signer = create_signer(CoordinatorId(2), &create_consortium(4), Record::default());
    let is_sealed = signer.sign_seal(&cluster.state).is_ok();
    assert!(
        !(is_late && is_sealed),
        "known issue: an on-time header is late"
    );
}

/// The leader forks the log before the refusal, and replays the signed order once it is valid.
#[test]
#[should_panic(expected = "known issue: a refused order takes effect")]
fn known_issue_leader_applies_an_order_after_its_refusal() {
    let mut cluster = Cluster::configure(&create_consortium(4));
    let abort = Operation::Abort {
        round: 1,
        reason: "test".into(),
    };
    let command = create_operate_command(&cluster.state, 1_000, abort);
    let mut refusing = fork_cluster(&cluster);
    refusing.apply(command.clone());
    assert!(refusing.state.operations.last().unwrap().error.is_some());
    cluster.offer_keys();
    cluster.apply(command);
    let is_applied = cluster.state.operator_chain != refusing.state.operator_chain;
    let is_installed = (cluster
        .state
        .check_snapshot(&create_consortium(4), &refusing.state))
    .is_ok();
    assert!(
        !(is_applied && is_installed),
        "known issue: a refused order takes effect"
    );
}

/// The coordinates are bytes of a hash, and the prover never has the model. Only a proof of training would show that.
#[test]
#[should_panic(expected = "known issue: an update that no training produced has a receipt")]
fn known_issue_update_that_was_not_computed_from_the_model_gets_a_receipt() {
    let mut cluster = start_cluster(4);
    let submission = cluster.process(0, ProofKind::Valid(0));
    cluster.advance();
    let outcome = cluster.get_outcome(&submission).unwrap();
    assert!(
        !matches!(outcome, Outcome::Accepted(_)),
        "known issue: an update that no training produced has a receipt"
    );
}
