//! Collects the participants of a round in a file, in the order of their acceptance. A manifest then sorts them.

use std::{
    collections::BTreeMap,
    io::{self, BufWriter, Write},
    ops::Range,
    path::{Path, PathBuf},
};

use proofgate_core::{BankId, Digest, Participant, Participants, encoding};
use tempfile::NamedTempFile;

use super::model_parts::{Manifest, get_frozen_path};
use crate::files::{create_temporary_file, sync_parent, write_durably};

/// The bytes of one write.
pub(super) const BATCH_BYTES: usize = 1 << 20;

/// The frozen file of a list of participants, while it grows. Dropping it deletes it.
pub(super) struct ParticipantFile {
    file: NamedTempFile,
    hasher: blake3::Hasher,
    records: BTreeMap<BankId, (Participant, Range<u64>)>,
}

impl ParticipantFile {
    pub fn create(directory: &Path) -> io::Result<Self> {
        Ok(Self {
            file: create_temporary_file(directory)?,
            hasher: blake3::Hasher::new(),
            records: BTreeMap::new(),
        })
    }

    /// Appends and syncs those of `participants` whose bank has no record. After an error, the file is of no use.
    pub fn append_participants(&mut self, participants: &[Participant]) -> io::Result<()> {
        let mut writer = BufWriter::with_capacity(BATCH_BYTES, self.file.as_file());
        for participant in participants {
            let bank = participant.header.statement.bank;
            if !self.records.contains_key(&bank) {
                let (bytes, start) = (encoding::encode(participant), self.hasher.count());
                writer.write_all(&bytes)?;
                let end = self.hasher.update(&bytes).count();
                self.records.insert(bank, (participant.clone(), start..end));
            }
        }
        writer.into_inner()?.sync_data()
    }

    /// Returns whether `participants` has every record. A snapshot can replace acceptances that no majority has signed.
    pub fn is_subset(&self, participants: &Participants) -> bool {
        let is_recorded = |participant: &&Participant| {
            let record = self.records.get(&participant.header.statement.bank);
            record.is_some_and(|(recorded, _)| recorded == *participant)
        };
        participants.0.iter().filter(is_recorded).count() == self.records.len()
    }

    pub fn get_frozen_path(&self, trained_path: &Path) -> PathBuf {
        get_frozen_path(trained_path, Digest(self.hasher.finalize().into()))
    }

    /// Names this file, and writes the manifest of `participants`, which must be its records. Both are then durable.
    pub fn write_manifest(
        self,
        trained_path: &Path,
        participants: &Participants,
    ) -> io::Result<()> {
        let get_range = |it: &Participant| self.records[&it.header.statement.bank].1.clone();
        let prefix = participants.encode_prefix();
        let manifest = Manifest::Permuted {
            frozen_hash: self.hasher.finalize().into(),
            prefix_length: prefix.len() as u64,
            frozen_ranges: participants.0.iter().map(get_range).collect(),
        };
        let frozen_path = self.get_frozen_path(trained_path);
        self.file.persist(&frozen_path)?;
        // After a restart, the manifest can replace one that a signature relies on.
        sync_parent(&frozen_path)?;
        write_durably(trained_path, &[&encoding::encode(&manifest), &prefix])
    }
}
