//! Keeps the lists of a heartbeat within its size limit. A node whose heartbeat exceeds that counts as down.

use std::collections::HashMap;

use proofgate_core::BankId;

/// An upload and a poll take at most 120 bytes together, which leaves 88 KB for the other fields.
pub(super) const MAX_ENTRY_COUNT: usize = 8_000;

/// Keeps at most [`MAX_ENTRY_COUNT`] of `entries`. The first entry of each bank precedes the second of any.
pub(super) fn limit_entries<T>(mut entries: Vec<T>, get_bank: impl Fn(&T) -> BankId) -> Vec<T> {
    if entries.len() > MAX_ENTRY_COUNT {
        let mut entry_counts = HashMap::new();
        entries.sort_by_cached_key(|entry| {
            let count = entry_counts.entry(get_bank(entry)).or_insert(0_u32);
            *count += 1;
            *count
        });
        entries.truncate(MAX_ENTRY_COUNT);
    }
    entries
}

/// Keeps as many of the `closed` uploads as fit beside `open_count` open ones, whose entries are longer.
pub(super) fn limit_closed_uploads<T>(mut closed: Vec<T>, open_count: usize) -> Vec<T> {
    closed.truncate(MAX_ENTRY_COUNT.saturating_sub(open_count));
    closed
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use proofgate_core::{
        Digest, SubmissionId,
        closing::{BankPoll, UploadProgress},
        protobuf::Message,
        state::MAX_ATTEMPTS,
    };
    use proofgate_transport::Rpc;

    use super::*;
    use crate::rpc::{Heartbeat, IngestLoad};

    #[test]
    fn heartbeat_fits_its_limit_and_lists_every_bank_although_each_has_three_bodies() {
        for bank_count in [3_400, MAX_ENTRY_COUNT] {
            let ids = (0..bank_count as u32 * MAX_ATTEMPTS).map(|index| SubmissionId {
                bank: BankId(u32::MAX - index / MAX_ATTEMPTS),
                digest: Digest([1; 32]),
            });
            let uploads = ids.clone().map(|submission| UploadProgress {
                submission,
                received_bytes: u64::MAX,
                is_blocked: true,
                idle_ms: u32::MAX,
            });
            let polls = ids.map(|submission| BankPoll {
                submission,
                round_trip_ms: Some(u32::MAX),
                age_ms: u32::MAX,
            });
            let load = IngestLoad {
                uploads: limit_entries(uploads.collect(), |it| it.submission.bank),
                bank_polls: limit_entries(polls.collect(), |it| it.submission.bank),
                ..IngestLoad::default()
            };
            let banks: HashSet<_> = load.uploads.iter().map(|it| it.submission.bank).collect();
            assert_eq!(banks.len(), bank_count);
            let heartbeat = Heartbeat {
                ingest: Some(load),
                ..Heartbeat::default()
            };
            let length = <Heartbeat as Rpc>::RequestMessage::encode_value(&heartbeat).len();
            assert!(
                length + 88_000 < Heartbeat::MAX_REQUEST_BYTES,
                "{length} bytes"
            );
        }
    }
}
