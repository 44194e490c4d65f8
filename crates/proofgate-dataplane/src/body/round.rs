//! The bodies of one round, and how they are read.

use std::{
    collections::BTreeMap,
    io,
    ops::{Range, RangeInclusive},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::{
    BankId, Body, Digest, Header, Refusal, RoundId, SubmissionId, flow::BLOCK_BYTES,
};
use proofgate_proof::{Projection, RoundContext};

use super::{
    budget::Budget,
    digester::{Digester, Mismatch},
    entry::Entry,
    eviction::Evictor,
    proof_file::FileName,
    proof_store::ProofStore,
    record::{Location, Record},
    resources::Resources,
};

/// The bodies of one round on this node. The methods that read them block if they are spilled.
pub struct RoundBodies {
    /// The public inputs of the round.
    pub context: Arc<RoundContext>,
    /// The digest of the announcement that `context` comes from.
    pub announcement: Digest,
    /// Whether a body counts as stored only once its proof is durable.
    pub(super) retains_proofs: bool,
    pub(super) proofs: Arc<ProofStore>,
    pub(super) resources: Arc<Resources>,
    pub(super) budget: Arc<Budget>,
    pub(super) evictor: Arc<Evictor>,
    pub(super) spill_path: Arc<Path>,
    pub(super) next_spill_offset: AtomicU64,
    /// Every body that this process has begun to receive.
    pub(super) entries: Mutex<BTreeMap<SubmissionId, Arc<Entry>>>,
}

impl RoundBodies {
    /// Returns the round.
    pub fn get_id(&self) -> RoundId {
        RoundId::from(&*self.context)
    }

    /// Returns the length of each body.
    pub fn get_body_length(&self) -> usize {
        Body::get_length(&self.context.parameters)
    }

    /// Returns whether the whole body `id` is here, as far as no read has shown otherwise.
    pub fn contains(&self, id: SubmissionId) -> bool {
        match self.find_record(id) {
            Some(record) => record.is_stored() && !record.is_discarded(),
            None => self
                .proofs
                .find_synced_body(self.context.round, id)
                .is_some(),
        }
    }

    /// Returns the number of bytes of the body `id` that a new transfer would skip.
    pub fn count_held_bytes(&self, id: SubmissionId) -> u64 {
        if self.contains(id) {
            return self.get_body_length() as u64;
        }
        let record = self.find_record(id).filter(|it| !it.is_discarded());
        record.map_or(0, |it| it.received_bytes.load(Relaxed) as u64)
    }

    /// Returns the number of different bodies of `bank` that this process has begun to receive.
    pub fn count_entries(&self, bank: BankId) -> usize {
        self.entries.lock().range(get_id_range(bank)).count()
    }

    /// Counts the body `id` as begun, unless its bank has `limit` others. Returns whether it counts.
    pub fn try_add_entry(&self, id: SubmissionId, limit: usize) -> bool {
        let mut entries = self.entries.lock();
        if entries.range(get_id_range(id.bank)).count() < limit {
            entries.entry(id).or_default();
        }
        entries.contains_key(&id)
    }

    /// Notes that only a recount could read the body `id`, which is then the first to leave memory.
    pub fn mark_settled(&self, id: SubmissionId) {
        let record = self.find_record(id);
        if let Some(record) = record.filter(|it| it.is_stored()) {
            record.is_settled.store(true, Relaxed);
        }
    }

    /// Returns the commitment and the proof of the body `id`, and the projection of its masked update.
    pub fn read_proof(&self, id: SubmissionId) -> Option<(Bytes, Result<Projection, Refusal>)> {
        let record = self.find_stored(id)?;
        let proof = record.read_range(0..Body::get_proof_end(&self.context.parameters))?;
        Some((proof, record.projection.get()?.clone()))
    }

    /// Returns the part of `range` that the body `id` has. A corrupt body is discarded, and gives `None`.
    pub fn read_body(&self, id: SubmissionId, range: Range<usize>) -> Option<Bytes> {
        let record = self.find_stored(id)?;
        match range.start..range.end.min(self.get_body_length()) {
            range if range.is_empty() => Some(Bytes::new()),
            range => record.read_range(range),
        }
    }

    /// Returns `range` of the masked update, which contains it, in the pieces in which it is stored. Otherwise it is like [`Self::read_body`].
    pub fn read_masked_update(&self, id: SubmissionId, range: Range<usize>) -> Option<Vec<Bytes>> {
        let start = Body::get_proof_end(&self.context.parameters);
        (self.find_stored(id)?).read_pieces(start + range.start..start + range.end)
    }

    pub(super) fn open_entry(&self, id: SubmissionId) -> Arc<Entry> {
        self.entries.lock().entry(id).or_default().clone()
    }

    fn find_record(&self, id: SubmissionId) -> Option<Arc<Record>> {
        self.entries.lock().get(&id)?.find_record()
    }

    pub(super) fn list_records(&self) -> Vec<Arc<Record>> {
        Vec::from_iter(
            self.entries
                .lock()
                .values()
                .filter_map(|entry| entry.find_record()),
        )
    }

    /// Replaces the body of `entry` with an empty one.
    pub(super) fn create_record(&self, entry: &Entry, header: &Header) -> Arc<Record> {
        let length = self.get_body_length();
        let allocate = || {
            let offset = (self.next_spill_offset)
                .fetch_add(length.next_multiple_of(BLOCK_BYTES) as u64, Relaxed);
            if offset == 0 && !self.retains_proofs {
                tokio::spawn(self.proofs.clone().mark_round(FileName {
                    round: self.context.round,
                    proof_length: Body::get_proof_end(&self.context.parameters),
                    payload_length: length,
                }));
            }
            offset
        };
        let file = (
            self.spill_path.clone(),
            *entry.spill_offset.get_or_init(allocate),
        );
        let record = Record::new(&self.resources, header.clone(), length, file);
        self.evictor.add_record(&record);
        entry.replace_record(record.clone());
        record
    }

    /// Returns the whole body `id`. It blocks for one that release 0.4 has synced.
    pub(super) fn find_stored(&self, id: SubmissionId) -> Option<Arc<Record>> {
        let record = self.find_record(id);
        (record.or_else(|| self.load_synced_body(id)))
            .filter(|it| it.is_stored() && !it.is_discarded())
    }

    /// Checks a body that release 0.4 has synced against its header, and takes it for a spilled one.
    fn load_synced_body(&self, id: SubmissionId) -> Option<Arc<Record>> {
        let (header, file) = self.proofs.find_synced_body(self.context.round, id)?;
        let record = Record::new(&self.resources, header, self.get_body_length(), file);
        let describe = |mismatch: Mismatch| io::Error::other(mismatch.0.to_string());
        let digest = || {
            let mut digester = Digester::new(self.context.clone(), record.header.clone());
            let indices = 0..self.get_body_length().div_ceil(BLOCK_BYTES);
            let checksums = indices.map(|index| {
                let block = record.read_file(index)?;
                digester.update(&block).map_err(describe)?;
                Ok(crc32fast::hash(&block))
            });
            let checksums = checksums.collect::<io::Result<Vec<_>>>()?;
            Ok((checksums, digester.finish().map_err(describe)?))
        };
        if let Some((checksums, projection)) = record.repeat_read(digest) {
            (checksums.into_iter()).for_each(|it| record.add_block(Location::File(it)));
            record.projection.get_or_init(|| projection);
        }
        Some(
            self.open_entry(id)
                .record
                .lock()
                .get_or_insert(record)
                .clone(),
        )
    }
}

fn get_id_range(bank: BankId) -> RangeInclusive<SubmissionId> {
    let [first, last] = [0, 0xff].map(|byte| SubmissionId {
        bank,
        digest: Digest([byte; 32]),
    });
    first..=last
}
