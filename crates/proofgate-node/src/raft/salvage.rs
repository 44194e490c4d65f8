//! Reads the signed statements in a log and its snapshot, whatever their age or damage. The caller verifies each, so
//! checksums, write counters and the commit index do not matter.

use std::{collections::BTreeMap, panic::AssertUnwindSafe, path::Path};

use bytes::Bytes;
use futures::{FutureExt, stream};
use openraft::{EntryPayload, storage::RaftStateMachine};
use proofgate_core::{
    Consortium, Digest,
    state::{Command, RoundCommand, Transcript},
};
use tracing::{instrument::WithSubscriber, subscriber::NoSubscriber};

use super::{
    CommandBatch,
    log_record::Change,
    log_store::decode_record,
    record_file::scan_records,
    snapshot::{SnapshotStore, decode_received_snapshot, decode_snapshot},
    state_machine::StateMachine,
    types::Entry,
    verify_checksum,
};

/// Returns the statements in the contents of the files `log` and `snapshot` of `directory`. Either may be empty.
pub(crate) async fn salvage_log(
    consortium: &Consortium,
    directory: &Path,
    log: Bytes,
    snapshot: Bytes,
) -> Vec<Transcript> {
    let payload = snapshot.slice(size_of::<Digest>().min(snapshot.len())..);
    let stored = match verify_checksum(&snapshot) {
        Ok(_) => decode_snapshot(&payload),
        Err(_) => decode_received_snapshot(&payload),
    };
    if !snapshot.is_empty() && (stored.is_err() || verify_checksum(&snapshot).is_err()) {
        tracing::warn!("the snapshot in {} is damaged", directory.display());
    }
    let mut state_machine =
        StateMachine::new(SnapshotStore::new(directory), consortium, stored.ok());
    let applied = state_machine.applied.clone();
    let mut transcripts = vec![applied.read().to_transcript(false)];
    let first_index = state_machine
        .get_meta()
        .last_log_id
        .map_or(0, |it| it.index + 1);
    let (mut entries, damaged_count) = read_entries(&log);
    if damaged_count > 0 {
        tracing::warn!(
            "the log in {} has {damaged_count} damaged records",
            directory.display()
        );
    }

    // The replay may stall at a damaged or missing entry, but certificates and orders verify by themselves.
    let is_complete =
        damaged_count == 0 && entries.keys().next().is_none_or(|&it| it <= first_index);
    let mut unapplied = Transcript::default();
    for entry in entries.values() {
        let EntryPayload::Normal(CommandBatch::Current(commands)) = &entry.payload else {
            continue;
        };
        for command in commands {
            match command {
                Command::Round(_, RoundCommand::Publish(certificate)) => {
                    unapplied.certificates.push(certificate.clone().into());
                }
                Command::Operate(order) | Command::OperateV2(order) | Command::OperateV3(order)
                    if !is_complete =>
                {
                    unapplied.orders.push(order.clone());
                }
                _ => {}
            }
        }
    }
    let later = entries.split_off(&first_index).into_values();
    let replay = state_machine.apply(stream::iter(later.map(|entry| Ok((entry, None)))));
    // The replay would log every phase of every round.
    let replay = replay.with_subscriber(NoSubscriber::new());
    // A damaged snapshot can break an invariant of the state, and a lying leader's entry may be what stopped the node.
    if !matches!(AssertUnwindSafe(replay).catch_unwind().await, Ok(Ok(()))) {
        tracing::warn!(
            "the log in {} cannot be replayed to its end",
            directory.display()
        );
    }
    transcripts.extend([applied.read().to_transcript(false), unapplied]);
    transcripts
}

/// Returns the entries of all records that decode, by index, and the number of damaged records.
fn read_entries(log: &Bytes) -> (BTreeMap<u64, Entry>, usize) {
    let (mut entries, mut damaged_count) = (BTreeMap::new(), 0);
    for (payload, is_intact) in scan_records(log) {
        let record = decode_record(&log.slice_ref(payload));
        damaged_count += usize::from(!is_intact || record.is_err());
        for change in record.map_or(Vec::new(), |record| record.changes) {
            match change {
                Change::Append(added) | Change::Purge(_, added) => {
                    for entry in added {
                        // A damaged index must not displace an intact entry.
                        if is_intact || !entries.contains_key(&entry.log_id.index) {
                            entries.insert(entry.log_id.index, entry);
                        }
                    }
                }
                Change::Truncate(first_index) if is_intact => drop(entries.split_off(&first_index)),
                Change::Truncate(_) | Change::SaveVote(_) => {}
            }
        }
    }
    (entries, damaged_count)
}
