//! Reads the records of version 2 of the log, whose entries hold version-1 commands.

use openraft::{EntryPayload, Membership};
use proofgate_core::{Digest, encoding, encoding::DecodeError, v1};
use serde::Deserialize;

use super::{
    CommandBatch, DiskOwner, LogId, Vote, log_record, types::Entry, write_counter::DiskPosition,
};

pub(super) const FORMAT_VERSION: u8 = 2;

#[derive(Deserialize)]
struct Record {
    cluster_id: Digest,
    #[serde(with = "postcard::fixint::le")]
    raft_id: u64,
    #[serde(with = "postcard::fixint::le")]
    write_count: u64,
    vote: Option<Vote>,
    committed: Option<LogId>,
    last_purged: Option<LogId>,
    changes: Vec<Change>,
}

#[derive(Deserialize)]
enum Change {
    Append(Vec<(LogId, Payload)>),
    SaveVote(Vote),
    Truncate(u64),
    Purge(LogId, Vec<(LogId, Payload)>),
}

#[derive(Deserialize)]
enum Payload {
    Blank,
    Normal(Vec<v1::Command>),
    Membership(Membership<u64, DiskOwner>),
}

pub(super) fn decode_record(bytes: &[u8]) -> Result<log_record::Record, DecodeError> {
    let record: Record = encoding::decode_versioned(FORMAT_VERSION, bytes)?;
    let changes = record.changes.into_iter().map(|change| match change {
        Change::Append(entries) => log_record::Change::Append(upgrade_entries(entries)),
        Change::SaveVote(vote) => log_record::Change::SaveVote(vote),
        Change::Truncate(first_index) => log_record::Change::Truncate(first_index),
        Change::Purge(log_id, entries) => {
            log_record::Change::Purge(log_id, upgrade_entries(entries))
        }
    });
    Ok(log_record::Record {
        peer_claims: Vec::new(),
        metadata: log_record::Metadata {
            cluster_id: record.cluster_id,
            position: DiskPosition {
                raft_id: record.raft_id,
                write_count: record.write_count,
            },
            vote: record.vote,
            committed: record.committed,
            last_purged: record.last_purged,
        },
        changes: changes.collect(),
    })
}

fn upgrade_entries(entries: Vec<(LogId, Payload)>) -> Vec<Entry> {
    let upgrade_entry = |(log_id, payload)| Entry {
        log_id,
        payload: match payload {
            Payload::Blank => EntryPayload::Blank,
            Payload::Normal(commands) => EntryPayload::Normal(CommandBatch::V1(commands)),
            Payload::Membership(membership) => EntryPayload::Membership(membership),
        },
    };
    entries.into_iter().map(upgrade_entry).collect()
}
