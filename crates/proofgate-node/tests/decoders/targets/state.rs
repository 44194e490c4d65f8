//! Log entries, snapshots and models.

use std::sync::LazyLock;

use proofgate_core::{protobuf::Message, state::*, *};
use proofgate_model::{Model, OptimizerKind, OptimizerState, TrainingSettings, take_server_step};

use super::{
    apply_edits,
    support::{cluster::*, proofs::ProofKind, *},
    transcode_message,
};

/// A cluster whose log holds every kind of command.
pub static CLUSTER: LazyLock<Cluster> = LazyLock::new(|| {
    let mut cluster = Cluster::start();
    let submission = cluster.prepare_valid(2);
    cluster.apply(Command::Commit(submission.commitment.clone()));
    cluster.submit(&submission);
    cluster.accept_banks(0..2);
    cluster.report_body(1, &submission, BodyReport::Lost);
    for node in [1, 2] {
        cluster.report_body(
            node,
            &submission,
            BodyReport::Mismatch(Refusal::from_malformed("short").into()),
        );
    }
    for operation in [
        Operation::ReplaceCoordinator {
            old: CoordinatorId(1),
            new: create_member(4),
        },
        Operation::RotateKey(BankId(2), get_public_key(&derive_key(BankId(2), 1))),
        Operation::Revoke(get_ingest(1)),
        Operation::Drain(get_ingest(2)),
        Operation::Undrain(get_ingest(2)),
    ] {
        cluster.operate(operation).unwrap();
    }
    cluster.publish();
    cluster
        .operate(Operation::Abort {
            round: 2,
            reason: "test".into(),
        })
        .unwrap();
    cluster.advance();
    cluster.accept_banks(0..1);
    cluster.process(3, ProofKind::WrongMask);
    cluster.operate(Operation::Pause).unwrap();
    cluster
});

/// Applies the log of `CLUSTER` with insertions. Each 6 bytes of `input` hold the number of
/// commands to apply first, the distance to the command to copy, and one edit to the copy.
pub fn check_commands(input: &[u8]) -> bool {
    let log = &CLUSTER.log;
    let (mut cluster, mut next_index, mut has_decoded) = (Cluster::create_empty(), 0, false);
    for [step_count, distance, edit @ ..] in input.as_chunks::<6>().0 {
        let end_index = log.len().min(next_index + usize::from(step_count % 32));
        log[next_index..end_index]
            .iter()
            .for_each(|command| _ = cluster.apply(command.clone()));
        next_index = end_index;
        let original =
            schema::Command::encode_value(&log[(next_index + usize::from(*distance)) % log.len()]);
        let bytes = apply_edits(&original, edit);
        if transcode_message::<schema::Command, Command>(&bytes).is_ok()
            && let Ok(command) = schema::Command::decode_value(bytes.clone().into())
        {
            has_decoded |= bytes != original;
            cluster.apply(command);
        }
    }
    log[next_index..]
        .iter()
        .for_each(|command| _ = cluster.apply(command.clone()));
    assert_eq!(
        ClusterState::decode(cluster.state.encode().into()).unwrap(),
        cluster.state
    );
    for round in cluster.state.list_rounds() {
        let attempts = (0..BANK_COUNT).flat_map(|bank| round.ledger.get_attempts(BankId(bank)));
        let receipts = attempts.filter(|attempt| {
            matches!(
                round.ledger.get_outcome(attempt),
                Some(Outcome::Accepted(_))
            )
        });
        assert!(receipts.count() <= round.ledger.get_accepted_count() as usize);
    }
    check_eviction(cluster.state);
    has_decoded
}

/// A lying leader can send any snapshot. One that passes the check must crash no replica.
pub fn check_snapshot(edits: &[u8]) -> bool {
    static SNAPSHOT: LazyLock<Vec<u8>> = LazyLock::new(|| CLUSTER.state.encode());
    let bytes = apply_edits(&SNAPSHOT, edits);
    if transcode_message::<schema::ClusterState, ClusterState>(&bytes).is_err() {
        return false;
    }
    if let Ok(state) = ClusterState::decode(bytes.clone().into())
        && state.verify_evidence(&create_consortium(3)).is_ok()
    {
        let log = CLUSTER.log.clone();
        let mut cluster = Cluster { state, log };
        cluster.state.begin_term();
        if cluster.state.round.is_some() {
            cluster.tick(200);
            cluster.request_abort();
        }
        cluster.advance();
        check_eviction(cluster.state);
    }
    bytes != *SNAPSHOT
}

/// Whatever a leader has logged, the state must pass the check of a snapshot and of a restart.
fn check_eviction(state: ClusterState) {
    let consortium = create_consortium(3);
    state.verify_evidence(&consortium).unwrap();
    let restored = ClusterState::restore(&consortium, &[&state.to_transcript(true)]);
    restored.verify_evidence(&consortium).unwrap();
}

/// Edits a model or an optimizer state, as the first byte of `input` selects, and takes a server step.
pub fn check_model(input: &[u8]) -> bool {
    let Some((selector, edits)) = input.split_first() else {
        return false;
    };
    let plan = TrainingSettings {
        optimizer: OptimizerKind::FedAdam,
        ..TrainingSettings::from_integer_bounds(100, 1_000)
    }
    .resolve(4)
    .unwrap();
    let take_step = |model: &Model, state: &OptimizerState| {
        take_server_step(model, state, &plan, &[1, -2, 3, 0], 2)
            .map(|result| (result.model, result.optimizer_state))
    };
    let (model, state) = take_step(
        &Model::from_flat(&[0.5, -1.0, 0.0, 3.0]).unwrap(),
        &OptimizerState::default(),
    )
    .unwrap();
    let stepped = if selector % 2 == 0 {
        let bytes = apply_edits(model.as_bytes(), edits);
        let imported = Model::import(&bytes, &[]);
        if let Ok(decoded) = Model::decode(bytes.into()) {
            assert_eq!(
                imported.as_ref().unwrap().get_hash(),
                decoded.get_hash(),
                "a model has one canonical encoding"
            );
        }
        imported.and_then(|model| take_step(&model, &state))
    } else {
        OptimizerState::decode(apply_edits(state.as_bytes(), edits).into())
            .and_then(|state| take_step(&model, &state))
    };
    stepped.is_ok_and(|(model, state)| {
        assert!(
            Model::decode(model.as_bytes().clone())
                .unwrap()
                .to_flat()
                .iter()
                .all(|weight| weight.is_finite())
        );
        OptimizerState::decode(state.as_bytes().clone()).unwrap();
        edits.len() >= 4
    })
}
