//! Gives each field of a snapshot each extreme value. A lying leader can send any of these snapshots, and a replica
//! that has stored one applies the later entries to it at every start.

use std::collections::BTreeSet;

use proofgate_core::{history::LedgerSummary, state::*, *};
use prost::Message as _;
use prost_reflect::{DynamicMessage, ReflectMessage, Value};

use crate::{
    samples::DESCRIPTORS,
    targets::{
        CLUSTER,
        support::{cluster::*, *},
    },
};

/// Lists the copies of `value` that differ from it in one field, each with a description of that change.
fn list_variants(value: &Value) -> Vec<(String, Value)> {
    let describe =
        |values: &[Value]| Vec::from_iter(values.iter().map(|it| (format!(" = {it}"), it.clone())));
    let mut variants = Vec::new();
    match value {
        Value::U32(_) => return describe(&[0, 1, u32::MAX].map(Value::U32)),
        Value::U64(_) => return describe(&[0, 1, u64::MAX].map(Value::U64)),
        Value::EnumNumber(_) => return describe(&[1, 2, 3, 4, 5].map(Value::EnumNumber)),
        Value::Bool(is_set) => return describe(&[Value::Bool(!is_set)]),
        Value::List(elements) => {
            for (index, element) in elements.iter().enumerate() {
                let altered = list_variants(element)
                    .into_iter()
                    .map(|(change, it)| (change, vec![it]));
                let repeated =
                    [0, 2].map(|count| (format!(" * {count}"), vec![element.clone(); count]));
                for (change, replacement) in altered.chain(repeated) {
                    let list = [&elements[..index], &replacement, &elements[index + 1..]].concat();
                    variants.push((format!("[]{change}"), Value::List(list)));
                }
            }
        }
        Value::Message(message) => {
            for field in message.descriptor().fields() {
                let mut copy = message.clone();
                copy.clear_field(&field);
                variants.push((
                    format!(".{} cleared", field.name()),
                    Value::Message(copy.clone()),
                ));
                for (change, value) in list_variants(&message.get_field(&field)) {
                    copy.set_field(&field, value);
                    variants.push((
                        format!(".{}{change}", field.name()),
                        Value::Message(copy.clone()),
                    ));
                }
            }
        }
        _ => {}
    }
    variants
}

/// Ends the round of `state` without opening another, and then logs a header for each retained round.
fn continue_from(state: ClusterState) {
    let log = CLUSTER.log.clone();
    let mut cluster = Cluster { state, log };
    cluster.operate(Operation::Pause).unwrap();
    cluster.state.begin_term();
    if cluster.state.round.is_some() {
        cluster.tick(200);
        cluster.lose_bodies();
        cluster.request_abort();
    }
    // `Cluster::advance` would not end if the snapshot had a subset key under a wrong index.
    (0..12).for_each(|index| cluster.endorse(1 + index % 3));
    for round in cluster.state.clone().list_rounds() {
        LedgerSummary::from_round(round, &cluster.state.roster);
        for command in &CLUSTER.log {
            if let Command::Submit {
                header,
                commitment: Some(commitment),
            } = command
            {
                let (mut header, mut commitment) =
                    (header.statement.clone(), commitment.statement.clone());
                let (number, key) = (round.get_number(), derive_key(header.bank, 0));
                (header.round, commitment.round, header.proof) =
                    (number, number, Digest::default());
                cluster.apply(Command::Submit {
                    header: BankSigned::sign(header, &key).into(),
                    commitment: Some(BankSigned::sign(commitment, &key).into()),
                });
            }
        }
    }
    // Other replicas must accept what this one sends as their leader.
    cluster
        .state
        .verify_evidence(&create_consortium(3))
        .unwrap();
}

#[test]
fn no_field_of_an_accepted_snapshot_crashes_a_replica() {
    let descriptor = DESCRIPTORS
        .get_message_by_name("proofgate.v2.ClusterState")
        .unwrap();
    let (mut cluster, consortium) = (Cluster::create_empty(), create_consortium(3));
    let (mut stages, mut accepted_count, mut failures) = (BTreeSet::new(), 0, BTreeSet::new());
    for command in &CLUSTER.log {
        cluster.apply(command.clone());
        let stage = (cluster.state.round.as_ref()).map(|round| {
            let ledger = &round.ledger;
            let counts = [ledger.get_pending_count(), ledger.get_accepted_count()];
            (
                round.get_number(),
                round.phase as u8,
                counts.map(|count| count > 0),
            )
        });
        if !stages.insert(stage) {
            continue;
        }
        let snapshot = DynamicMessage::decode(descriptor.clone(), &cluster.state.encode()[..]);
        for (change, variant) in list_variants(&Value::Message(snapshot.unwrap())) {
            let bytes = variant.as_message().unwrap().encode_to_vec();
            if let Ok(state) = ClusterState::decode(bytes.into())
                && state != cluster.state
                && state.verify_evidence(&consortium).is_ok()
            {
                accepted_count += 1;
                if std::panic::catch_unwind(|| continue_from(state)).is_err() {
                    failures.insert(change);
                }
            }
        }
    }
    assert_eq!(failures, BTreeSet::new());
    assert!(
        accepted_count > 100,
        "{accepted_count} snapshots are accepted"
    );
}
