//! The records in memory, and their files: `history/ROUND`, each a checksum and a versioned record.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::Path,
    time::Duration,
};

use anyhow::ensure;
use proofgate_core::{Digest, history::RoundRecord, protobuf::Message, schema::StoredRoundRecord};

use crate::{
    files::{list_file_names, prepare_directory, write_durably},
    raft::verify_checksum,
};

const FORMAT_VERSION: u8 = 1;
/// Five weeks of 10-minute rounds.
pub(super) const MAX_ROUND_COUNT: u64 = 5_040;
const MAX_STORED_BYTES: usize = 64 << 20;
pub(super) const SAVE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct RecordStore {
    /// Each record, with the length of its file.
    records: BTreeMap<u64, (RoundRecord, usize)>,
    pub(super) unsaved_rounds: tokio::sync::watch::Sender<BTreeSet<u64>>,
    /// The records of earlier rounds have been dropped, and are not fetched again.
    first_round: u64,
    /// The details of earlier rounds have been merged.
    first_detailed_round: u64,
    /// The number of edits.
    pub(super) revision: u64,
    /// The revision whose write has ended last.
    pub(super) saved_revision: u64,
    /// The coordinator is not ready before this revision is saved.
    required_revision: u64,
}

/// The new contents of the file of a round; `None` deletes it.
type FileChange = (u64, Option<Vec<u8>>);

impl RecordStore {
    pub fn get(&self, round: u64) -> Option<&RoundRecord> {
        self.records.get(&round).map(|(record, _)| record)
    }

    /// Returns the record of `round`, which is created if it is missing, without marking it for saving.
    pub fn get_or_create(&mut self, round: u64) -> &mut RoundRecord {
        &mut self.records.entry(round).or_default().0
    }

    /// Returns the record of `round`, which is created if it is missing, and will be saved.
    pub fn edit(&mut self, round: u64) -> &mut RoundRecord {
        (self.unsaved_rounds).send_if_modified(|rounds| rounds.insert(round));
        self.revision += 1;
        self.get_or_create(round)
    }

    /// Makes [`Self::awaits_save`] true until every edit so far is saved.
    pub(super) fn require_save(&mut self) {
        self.required_revision = self.revision;
    }

    pub(super) fn awaits_save(&self) -> bool {
        self.saved_revision < self.required_revision
    }

    /// Returns the oldest round that is kept while `latest_round` is the newest.
    pub fn get_first_round(&self, latest_round: u64) -> u64 {
        (latest_round.saturating_sub(MAX_ROUND_COUNT) + 1).max(self.first_round)
    }

    /// Encodes the unsaved records. Until both limits hold, it merges the details of the oldest ones, and then drops them.
    pub(super) fn take_changes(&mut self, cluster_id: Digest) -> Vec<FileChange> {
        let mut changes = Vec::new();
        let mut encode = |round, (record, file_bytes): &mut (RoundRecord, usize)| {
            let payload = StoredRoundRecord::encode_versioned(
                FORMAT_VERSION,
                &(cluster_id, round, record.clone()),
            );
            let bytes = [&Digest::compute(&payload).0[..], &payload].concat();
            *file_bytes = bytes.len();
            changes.push((round, Some(bytes)));
        };
        for round in self.unsaved_rounds.send_replace(BTreeSet::new()) {
            encode(round, self.records.entry(round).or_default());
        }
        let latest_round = self.records.keys().next_back().copied().unwrap_or(0);
        let first_round = self.get_first_round(latest_round);
        let mut stored_bytes: usize = self.records.values().map(|(_, bytes)| bytes).sum();
        for (&round, entry) in self.records.range_mut(self.first_detailed_round..) {
            if stored_bytes <= MAX_STORED_BYTES {
                break;
            }
            let Some(ledger) = &mut entry.0.ledger else {
                continue;
            };
            let group_count = ledger.groups.len();
            ledger.merge_details();
            if ledger.groups.len() < group_count {
                stored_bytes -= entry.1;
                encode(round, entry);
                stored_bytes += entry.1;
            }
            self.first_detailed_round = round + 1;
        }
        while let Some(oldest) = self.records.first_entry()
            && (*oldest.key() < first_round || stored_bytes > MAX_STORED_BYTES)
        {
            let (round, (_, file_bytes)) = oldest.remove_entry();
            stored_bytes -= file_bytes;
            self.first_round = self.first_round.max(round + 1);
            changes.push((round, None));
        }
        changes
    }

    /// Reads the files in `directory`. A damaged file, or one of another cluster, is deleted.
    pub(super) fn load(directory: &Path, cluster_id: Digest) -> io::Result<Self> {
        prepare_directory(directory)?;
        let mut store = Self::default();
        let names = list_file_names(directory)?;
        for round in names.iter().filter_map(|name| name.parse::<u64>().ok()) {
            let path = directory.join(round.to_string());
            let bytes = fs::read(&path)?;
            match decode_record(&bytes, cluster_id, round) {
                Ok(record) => _ = store.records.insert(round, (record, bytes.len())),
                Err(error) => {
                    tracing::warn!(path = %path.display(), %error, "deleting an unusable record");
                    fs::remove_file(path)?;
                }
            }
        }
        Ok(store)
    }
}

fn decode_record(bytes: &[u8], cluster_id: Digest, round: u64) -> anyhow::Result<RoundRecord> {
    let (found_id, found_round, record): (Digest, u64, _) = StoredRoundRecord::decode_versioned(
        FORMAT_VERSION,
        verify_checksum(bytes)?.to_vec().into(),
    )?;
    ensure!(
        (found_id, found_round) == (cluster_id, round),
        "it is of round {found_round} of cluster {found_id}"
    );
    Ok(record)
}

pub(super) fn write_changes(directory: &Path, changes: &[FileChange]) -> io::Result<()> {
    changes.iter().try_for_each(|(round, bytes)| {
        let path = directory.join(round.to_string());
        match bytes {
            Some(bytes) => write_durably(&path, &[bytes]),
            None if path.exists() => fs::remove_file(path),
            None => Ok(()),
        }
    })
}

#[cfg(test)]
mod tests {
    use proofgate_core::history::{BankGroup, BankSet, LedgerSummary};

    use super::*;

    const CLUSTER_ID: Digest = Digest([1; 32]);

    fn list_rounds(store: &RecordStore) -> Vec<u64> {
        store.records.keys().copied().collect()
    }

    #[test]
    fn the_oldest_records_are_dropped_at_either_limit() {
        let mut store = RecordStore::default();
        (1..=MAX_ROUND_COUNT + 2).for_each(|round| _ = store.edit(round));
        let changes = store.take_changes(CLUSTER_ID);
        assert_eq!(changes[changes.len() - 2..], [(1, None), (2, None)]);
        assert_eq!(list_rounds(&store), Vec::from_iter(3..=MAX_ROUND_COUNT + 2));

        let mut store = RecordStore::default();
        for round in 1..=4 {
            store.edit(round).ledger = Some(LedgerSummary {
                refusals: [("x".repeat(MAX_STORED_BYTES / 3), 1)].into(),
                ..LedgerSummary::default()
            });
        }
        store.take_changes(CLUSTER_ID);
        assert_eq!(list_rounds(&store), [3, 4]);
        assert_eq!(store.get_first_round(4), 3);
    }

    #[test]
    fn the_details_of_old_rounds_are_merged_before_a_round_is_dropped() {
        let groups = Vec::from_iter((0..60).map(|index| BankGroup {
            outcome: "invalid_proof".into(),
            detail: format!("{index:0300}"),
            banks: BankSet(vec![(2 * index, 2 * index)]),
        }));
        let mut store = RecordStore::default();
        for round in 1..=MAX_ROUND_COUNT {
            store.edit(round).ledger = Some(LedgerSummary {
                groups: groups.clone(),
                ..LedgerSummary::default()
            });
        }
        store.take_changes(CLUSTER_ID);
        assert_eq!(list_rounds(&store), Vec::from_iter(1..=MAX_ROUND_COUNT));
        let get_groups = |round| &store.get(round).unwrap().ledger.as_ref().unwrap().groups;
        assert_eq!(get_groups(1)[0].banks.count_banks(), 60);
        assert_eq!(*get_groups(MAX_ROUND_COUNT), groups);
    }

    #[test]
    fn only_intact_records_of_this_cluster_are_loaded() {
        let directory = tempfile::tempdir().unwrap();
        let (directory, mut store) = (directory.path(), RecordStore::default());
        for round in 1..=3 {
            store.edit(round).ledger = Some(LedgerSummary::default());
        }
        write_changes(directory, &store.take_changes(CLUSTER_ID)).unwrap();
        store.edit(4);
        write_changes(directory, &store.take_changes(Digest([2; 32]))).unwrap();
        let mut damaged = fs::read(directory.join("2")).unwrap();
        *damaged.last_mut().unwrap() ^= 1;
        fs::write(directory.join("2"), damaged).unwrap();
        fs::rename(directory.join("3"), directory.join("5")).unwrap();

        let loaded = RecordStore::load(directory, CLUSTER_ID).unwrap();
        assert_eq!(list_rounds(&loaded), [1]);
        assert_eq!(loaded.get(1), store.get(1));
        assert_eq!(list_file_names(directory).unwrap(), ["1"]);
    }
}
