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
    certificate_files::CertificateFiles,
    log_record::Change,
    log_store::decode_record,
    record_file::scan_records,
    snapshot::{SnapshotStore, StoredState, decode_stored_snapshot},
    state_machine::StateMachine,
    types::Entry,
    verify_checksum,
};

/// How far a log reaches.
pub(crate) struct LogExtent {
    /// The epoch, and the index after the last intact entry.
    pub end: (u32, u64),
    /// Whether the snapshot is damaged, or an entry may be.
    pub is_damaged: bool,
}

/// The intact entries of several logs of one epoch, by index. A committed entry has the latest term at its index.
#[derive(Default)]
pub(crate) struct IntactEntries(BTreeMap<u64, Entry>);

impl IntactEntries {
    pub fn add_log(&mut self, log: &Bytes) {
        for (index, (entry, is_intact)) in read_entries(log).0 {
            if is_intact && self.0.get(&index).is_none_or(|it| it.log_id < entry.log_id) {
                self.0.insert(index, entry);
            }
        }
    }
}

/// Returns the statements in the contents of the files `log` and `snapshot` of `directory`. Either may be empty.
/// `repairs` replace the entries of `log`, as far as they have any.
pub(crate) async fn salvage_log(
    consortium: &Consortium,
    directory: &Path,
    log: Bytes,
    snapshot: Bytes,
    repairs: &IntactEntries,
) -> (Vec<Transcript>, LogExtent) {
    let payload = snapshot.slice(size_of::<Digest>().min(snapshot.len())..);
    let is_intact = verify_checksum(&snapshot).is_ok();
    let mut transcripts = Vec::new();
    let stored =
        match decode_stored_snapshot(&payload, is_intact, &mut CertificateFiles::new(directory)) {
            // No entry applies to a state with a gap in its certificates, but its statements verify by themselves.
            Ok((_, StoredState::Current(state), Err(error))) => {
                tracing::warn!("cannot read {error}");
                transcripts.push(state.to_cluster_transcript(false));
                None
            }
            decoded => decoded.ok().map(|(meta, state, _)| (meta, state)),
        };
    let is_snapshot_damaged = !snapshot.is_empty() && (stored.is_none() || !is_intact);
    if is_snapshot_damaged {
        tracing::warn!("the snapshot in {} is damaged", directory.display());
    }
    let mut state_machine = StateMachine::new(SnapshotStore::new(directory), consortium, stored);
    let applied = state_machine.applied.clone();
    transcripts.push(applied.read().to_cluster_transcript(false));
    let first_index = state_machine
        .get_meta()
        .last_log_id
        .map_or(0, |it| it.index + 1);
    let (entries, end_index, has_damaged_entry) = read_entries(&log);
    let mut entries = BTreeMap::from_iter(entries.into_iter().map(|(index, it)| (index, it.0)));
    let is_complete =
        !has_damaged_entry && entries.keys().next().is_none_or(|&it| it <= first_index);
    if !is_complete {
        tracing::warn!("the log in {} is damaged", directory.display());
    }

    entries.extend(repairs.0.clone());

    // The replay may stall at a damaged or missing entry, but certificates and orders verify by themselves.
    let mut unapplied = Transcript::default();
    for entry in entries.values() {
        let EntryPayload::Normal(CommandBatch::Current(commands) | CommandBatch::Task(_, commands)) =
            &entry.payload
        else {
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
    transcripts.extend([applied.read().to_cluster_transcript(false), unapplied]);
    let extent = LogExtent {
        end: (applied.read().get_epoch(), end_index.max(first_index)),
        is_damaged: is_snapshot_damaged || !is_complete,
    };
    (transcripts, extent)
}

/// Returns the entries of all records that decode, by index and with whether they are intact, the index after the last intact one, and whether the log
/// may have lost any. Damage before the first entry shows in that entry's index instead.
fn read_entries(log: &Bytes) -> (BTreeMap<u64, (Entry, bool)>, u64, bool) {
    let (mut entries, mut end_index) = (BTreeMap::new(), 0);
    // Every log is created with one record.
    let (mut has_damaged_entry, mut is_last_damaged) = (false, true);
    for (payload, is_intact) in scan_records(log) {
        let record = decode_record(&log.slice_ref(payload));
        is_last_damaged = !is_intact || record.is_err();
        for change in record.map_or(Vec::new(), |record| record.changes) {
            match change {
                Change::Append(added) | Change::Purge(_, added) => {
                    for entry in added {
                        if is_intact {
                            end_index = entry.log_id.index.saturating_add(1);
                        }
                        // A damaged index must not displace an intact entry.
                        if is_intact || !entries.contains_key(&entry.log_id.index) {
                            entries.insert(entry.log_id.index, (entry, is_intact));
                        }
                    }
                }
                Change::Truncate(first_index) if is_intact => drop(entries.split_off(&first_index)),
                Change::Truncate(_) | Change::SaveVote(_) => {}
            }
        }
        has_damaged_entry |= is_last_damaged && !entries.is_empty();
    }
    (entries, end_index, has_damaged_entry || is_last_damaged)
}
