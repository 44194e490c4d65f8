//! What a signer must remember across a crash.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Head;
use crate::{
    Announcement, Certificate, Committee, Digest, Endorsed, Statement, encoding,
    encoding::DecodeError, state::Transcript,
};

const FORMAT_VERSION: u8 = 1;
/// A disk writes this many aligned bytes atomically.
const SECTOR_BYTES: usize = 512;
/// The part of the first sector between the checksum and `first_unsealed_round`.
const PROMISE_BYTES: usize = SECTOR_BYTES - size_of::<Digest>() - size_of::<u64>();

/// What the signer has promised in its latest round. Its size does not grow with the round.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Record {
    pub(super) signed_state: SignedState,
    /// The statements that `signed_state` names, for the report of an eviction.
    pub(super) certificate: Option<Certificate>,
    pub(super) successor: Option<Committee>,
    pub(super) announcement: Option<Arc<Announcement>>,
    /// The statements that moved the signer to its round and its committee. If the data directory is
    /// lost, no other coordinator may hold their signatures.
    pub(super) predecessor: Option<Arc<Endorsed<Certificate>>>,
    pub(super) committee_change: Option<Arc<Endorsed<Committee>>>,
    /// The signer has sealed neither this round nor a later one. The node sets it when it stores the record.
    /// It is 0 if that is unknown, as in a record of release 0.3.
    pub first_unsealed_round: u64,
    /// In the default task's record, the number of further tasks that have had a record here. The node sets it.
    /// It is 0 in a record of release 0.5.
    pub task_count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SignedState {
    pub committee_version: u32,
    /// The successor of `committee_version` for which the signer has voted, or which it has signed.
    pub successor: Option<Digest>,
    pub round: u64,
    pub announcement: Option<Digest>,
    /// Covers every signed batch.
    pub head: Head,
    /// Whether the seal of `announcement` and `head` is signed.
    pub is_sealed: bool,
    /// The index of the latest abort request that the signer has consented to.
    pub consent: Option<u32>,
    pub certificate: Option<SignedResult>,
    /// Whether an eviction has ended the round, which then takes no other signature and no release.
    pub is_settled: bool,
    /// The latest eviction.
    pub freeze: Option<Freeze>,
    /// It is stored after the other fields, where a record of release 0.4 has zeros.
    #[serde(skip)]
    pub abort_decision: AbortDecision,
}

/// What the signer has signed about the results of the round's abort requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct AbortDecision {
    /// It has dismissed the requests with a lower index.
    pub dismissed_count: u32,
    /// It has upheld a later one.
    pub is_upheld: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Freeze {
    pub nonce: u64,
    pub epoch: u32,
    pub record: FrozenRecord,
    /// The digest of the signed settlement. It is zero if the others have completed the eviction without
    /// this signer, whose report is then out of date.
    pub settlement: Option<Digest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SignedResult {
    pub digest: Digest,
    pub is_abort: bool,
}

impl From<&Certificate> for SignedResult {
    fn from(certificate: &Certificate) -> Self {
        Self {
            digest: certificate.compute_digest(),
            is_abort: certificate.get_publication().is_none(),
        }
    }
}

/// Stored bytes that are not a record.
#[derive(Debug, thiserror::Error)]
pub enum RecordError {
    /// The first sector is truncated or corrupt.
    #[error("the checksum of the first {SECTOR_BYTES} bytes does not match")]
    Checksum,
    /// Another release wrote the record.
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

impl Record {
    /// Returns the bytes to write over the start of the record's file.
    ///
    /// The promises and their checksum fill the first sector, so a crash leaves either the old or
    /// the new ones. The statements that follow are authenticated by their digests in the promises,
    /// or by their own signatures.
    pub fn encode(&self) -> Vec<u8> {
        let versioned = encoding::encode_versioned(FORMAT_VERSION, &self.signed_state);
        let abort_decision = self.signed_state.abort_decision;
        let mut payload = encoding::encode(&(versioned, abort_decision, self.task_count));
        assert!(payload.len() <= PROMISE_BYTES);
        payload.resize(PROMISE_BYTES, 0);
        payload.extend(self.first_unsealed_round.to_le_bytes());
        let statements = encoding::encode(&(
            (&self.certificate, &self.successor),
            (&self.predecessor, &self.committee_change),
            &self.announcement,
        ));
        [&Digest::compute(&payload).0[..], &payload, &statements].concat()
    }

    /// Returns the statements in the record that a majority has signed.
    pub fn to_transcript(&self) -> Transcript {
        Transcript {
            committee_changes: Vec::from_iter(self.committee_change.as_deref().cloned()),
            certificates: Vec::from_iter(self.predecessor.clone()),
            ..Transcript::default()
        }
    }

    /// Decodes the output of [`Self::encode`], which the rest of a longer record may follow.
    pub fn decode(bytes: &[u8]) -> Result<Self, RecordError> {
        let (sector, statements) = bytes
            .split_at_checked(SECTOR_BYTES)
            .ok_or(RecordError::Checksum)?;
        let (checksum, payload) = sector.split_at(size_of::<Digest>());
        if checksum != Digest::compute(payload).0 {
            return Err(RecordError::Checksum);
        }
        let (versioned, abort_decision, task_count) =
            postcard::from_bytes(payload).map_err(DecodeError::from)?;
        let signed_state = SignedState {
            abort_decision,
            ..encoding::decode_versioned(FORMAT_VERSION, versioned)?
        };
        let ((certificate, successor), rest): ((Option<Certificate>, Option<Committee>), _) =
            postcard::take_from_bytes(statements).unwrap_or_default();
        let ((predecessor, committee_change), rest) =
            postcard::take_from_bytes(rest).unwrap_or_default();
        // A record of release 0.3 ends before it.
        let announcement: Option<Arc<Announcement>> =
            postcard::from_bytes(rest).unwrap_or_default();
        Ok(Self {
            certificate: certificate.filter(|found| Some(found.into()) == signed_state.certificate),
            successor: successor
                .filter(|found| Some(found.compute_digest()) == signed_state.successor),
            announcement: announcement
                .filter(|found| Some(found.compute_digest()) == signed_state.announcement),
            signed_state,
            predecessor,
            committee_change,
            task_count,
            first_unsealed_round: u64::from_le_bytes(*payload.last_chunk().expect("a sector")),
        })
    }
}

/// An output of the signer, which is available only once its record is durable.
#[must_use]
pub struct Unsynced<T> {
    pub(super) revision: u64,
    pub(super) record: Record,
    pub(super) output: T,
}

impl<T> Unsynced<T> {
    /// Returns the number of times that the record has changed since the signer was created. A
    /// record covers every output of the same or a lower revision.
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    /// Returns the output if `store` succeeds. `store` must make this record or a later one durable.
    pub fn sync<E>(self, store: impl FnOnce(&Record) -> Result<(), E>) -> Result<T, E> {
        store(&self.record).map(|()| self.output)
    }
}

/// What a signer had signed when it froze. It has one such statement per eviction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrozenRecord {
    /// The digest of the [`Eviction`].
    pub eviction: Digest,
    /// The signer's latest committee.
    pub committee_version: u32,
    /// The digest of that committee's successor.
    pub successor: Option<Digest>,
    /// The signer's latest round. The round before it is certified.
    pub round: u64,
    /// The digest of that round's announcement.
    pub announcement: Option<Digest>,
    /// The digest of that round's certificate.
    pub certificate: Option<Digest>,
}

impl Statement for FrozenRecord {
    const DOMAIN: &'static str = "proofgate/frozen-record/v1";
}
