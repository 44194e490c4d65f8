//! The adversary's random changes to snapshots and to proposals.

use std::sync::Arc;

use proofgate_core::{
    decision::Decisions,
    protobuf::{Convert, Message},
    state::*,
    *,
};
use rand::{RngExt, rngs::StdRng, seq::IndexedMutRandom};

use crate::support::*;

/// Returns `command` with a few bytes changed, if those decode.
pub fn mutate_command(rng: &mut StdRng, command: &Command) -> Option<Command> {
    let bytes = edit_bytes(rng, schema::Command::encode_value(command));
    schema::Command::decode_value(bytes.into()).ok()
}

/// Returns `state` with some bytes or one field changed, if that decodes.
pub fn mutate_snapshot(rng: &mut StdRng, state: &ClusterState) -> Option<ClusterState> {
    match rng.random_range(0..3) {
        0 => ClusterState::decode(edit_bytes(rng, state.encode()).into()).ok(),
        1 => mutate_ledger(rng, state),
        _ => Some(mutate_field(rng, state.clone())),
    }
}

fn edit_bytes(rng: &mut StdRng, mut bytes: Vec<u8>) -> Vec<u8> {
    for _ in 0..rng.random_range(1..3) {
        let byte = bytes.choose_mut(rng).unwrap();
        *byte = [*byte ^ 1, byte.wrapping_add(1), 0, rng.random()][rng.random_range(0..4)];
    }
    bytes
}

/// Repeats, drops or swaps elements of one list.
fn edit_list<T: Clone>(rng: &mut StdRng, list: &mut Vec<T>) {
    let index = rng.random_range(0..list.len().max(1));
    match (rng.random_range(0..4), list.get(index).cloned()) {
        (0, Some(element)) => list.extend(vec![element; rng.random_range(1..50)]),
        (1, Some(_)) => _ = list.remove(index),
        (2, Some(_)) => list.swap(0, index),
        _ => list.clear(),
    }
}

fn mutate_ledger(rng: &mut StdRng, state: &ClusterState) -> Option<ClusterState> {
    let mut message = schema::ClusterState::from_value(state);
    let mut rounds = Vec::from_iter(message.round.iter_mut().chain(&mut message.archive));
    let ledger = rounds.choose_mut(rng)?.ledger.as_mut()?;
    match rng.random_range(0..8) {
        0 => edit_list(rng, &mut ledger.banks),
        1 => edit_list(rng, &mut ledger.stored),
        2 => edit_list(rng, &mut ledger.batches),
        3 => edit_list(rng, &mut ledger.decisions),
        4 => (ledger.decisions).extend(vec![Convert::from_value(&Decisions::default()); 200]),
        5 => {
            let index = rng.random_range(0..ledger.batches.len().max(1));
            let endorsed = &mut ledger.batches.get_mut(index)?.endorsed;
            let signed: Endorsed<AcceptanceBatch> = endorsed.clone().into_value().ok()?;
            *endorsed = Convert::from_value(&Endorsed::new(signed.statement));
            ledger.unsigned_batches.push(index as u32);
        }
        6 => ledger.unsigned_batches.clear(),
        _ => *ledger = Default::default(),
    }
    message.into_value().ok()
}

fn mutate_field(rng: &mut StdRng, mut state: ClusterState) -> ClusterState {
    let roster = Arc::make_mut(&mut state.roster);
    match (rng.random_range(0..9), &mut state.round) {
        (0, _) => _ = roster.exclusions.drained_nodes.insert(get_verifier(1)),
        (1, _) => {
            _ = roster
                .exclusions
                .revoked_keys
                .insert(PublicKey(rng.random()))
        }
        (2, _) => (roster.banks.values_mut()).for_each(|enrollment| enrollment.first_round += 1),
        (3, _) => state.round_limit = Some(0),
        (4, _) if !state.operations.is_empty() => {
            let mut record = OperationRecord::clone(&state.operations[0]);
            record.error = Some("x".repeat(10_000));
            state.operations.push(record.into());
        }
        (5, _) => _ = state.archive.pop_front(),
        (6, Some(round)) => round.phase = [Phase::Open, Phase::Closed][rng.random_range(0..2)],
        (7, Some(round)) => (round.certificate, round.abort_request) = (None, None),
        _ => state.round = None,
    }
    state
}
