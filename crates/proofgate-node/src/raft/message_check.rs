//! Checks the Raft messages that can change stored data, before openraft sees them.
//!
//! openraft never truncates committed entries, but it trusts a peer to send well-formed messages.
//! Entries out of order would overwrite committed ones, and a snapshot replaces the whole log.

use openraft::raft::AppendEntriesRequest;

use super::{LogId, RaftTypes, SnapshotMeta, Vote};

/// No honest cluster reaches this term or index, and no arithmetic on a lower one overflows.
const MAX_COUNTER: u64 = 1 << 62;

/// Why a Raft message was refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum MessageError {
    #[error("it has a write count that this coordinator never issued")]
    ForgedWriteCount,
    #[error("its vote belongs to another disk than its sender's")]
    ForeignVote,
    #[error("its sender is not an elected leader")]
    UncommittedVote,
    #[error("a term or a log index exceeds {MAX_COUNTER}")]
    OutOfRange,
    #[error("its log ids are not consecutive, or are newer than its vote")]
    Disordered,
    #[error("its snapshot is invalid: {0}")]
    InvalidSnapshot(String),
    /// A leader that was deposed a moment ago can cause this too.
    #[error("it contradicts the committed entry {0}")]
    ContradictsCommitted(LogId),
}

/// Checks that `vote` is that of the disk `sender`.
pub(super) fn check_vote(vote: &Vote, sender: u64) -> Result<(), MessageError> {
    if vote.leader_id().node_id != sender {
        return Err(MessageError::ForeignVote);
    }
    if vote.leader_id().term > MAX_COUNTER {
        return Err(MessageError::OutOfRange);
    }
    Ok(())
}

pub(super) fn check_append(
    request: &AppendEntriesRequest<RaftTypes>,
    committed: Option<LogId>,
) -> Result<(), MessageError> {
    let mut previous = request.prev_log_id;
    check_log_id(previous, &request.vote, committed)?;
    for entry in &request.entries {
        let expected_index = previous.map_or(0, |log_id| log_id.index + 1);
        if entry.log_id.index != expected_index || Some(entry.log_id) <= previous {
            return Err(MessageError::Disordered);
        }
        previous = Some(entry.log_id);
        check_log_id(previous, &request.vote, committed)?;
    }
    Ok(())
}

pub(super) fn check_snapshot_meta(
    meta: &SnapshotMeta,
    vote: &Vote,
    committed: Option<LogId>,
) -> Result<(), MessageError> {
    if *meta.last_membership.log_id() > meta.last_log_id {
        return Err(MessageError::Disordered);
    }
    check_log_id(meta.last_log_id, vote, committed)
}

/// Checks that the leader with `vote` can hold `log_id` in a log that includes `committed`.
fn check_log_id(
    log_id: Option<LogId>,
    vote: &Vote,
    committed: Option<LogId>,
) -> Result<(), MessageError> {
    if !vote.is_committed() {
        return Err(MessageError::UncommittedVote);
    }
    let Some(log_id) = log_id else {
        return Ok(());
    };
    if log_id.index > MAX_COUNTER {
        return Err(MessageError::OutOfRange);
    }
    if log_id.leader_id > *vote.leader_id() {
        return Err(MessageError::Disordered);
    }
    match committed {
        Some(committed) if log_id.cmp(&committed) != log_id.index.cmp(&committed.index) => {
            Err(MessageError::ContradictsCommitted(committed))
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use openraft::{entry::RaftEntry, testing::log_id};

    use super::{super::Entry, MessageError::*, *};

    /// Checks entries from the leader of term 5, at a follower that has committed index 10 of term 3.
    fn check_entries(log_ids: &[(u64, u64)]) -> Result<(), MessageError> {
        let mut log_ids = log_ids
            .iter()
            .map(|&(term, index)| log_id::<RaftTypes>(term, 1, index));
        let request = AppendEntriesRequest {
            vote: Vote::new_committed(5, 1),
            prev_log_id: log_ids.next(),
            entries: log_ids.map(Entry::new_blank).collect(),
            leader_commit: None,
        };
        check_append(&request, Some(log_id::<RaftTypes>(3, 1, 10)))
    }

    #[test]
    fn only_entries_that_extend_the_committed_log_pass() {
        assert_eq!(check_entries(&[]), Ok(()));
        assert_eq!(check_entries(&[(2, 9), (3, 10), (3, 11), (5, 12)]), Ok(()));
        for disordered in [
            &[(3, 10), (5, 11), (5, 4)][..],
            &[(3, 10), (5, 12)],
            &[(5, 11), (4, 12)],
            &[(3, 10), (6, 11)],
        ] {
            assert_eq!(check_entries(disordered), Err(Disordered));
        }
        for forked in [&[(2, 8), (5, 9)][..], &[(2, 10)], &[(2, 11)]] {
            assert!(matches!(
                check_entries(forked),
                Err(ContradictsCommitted(_))
            ));
        }
        assert_eq!(check_entries(&[(5, u64::MAX)]), Err(OutOfRange));
    }

    #[test]
    fn vote_belongs_to_its_sender_and_has_a_bounded_term() {
        assert_eq!(check_vote(&Vote::new(5, 1), 1), Ok(()));
        assert_eq!(check_vote(&Vote::new(5, 2), 1), Err(ForeignVote));
        assert_eq!(check_vote(&Vote::new(u64::MAX, 1), 1), Err(OutOfRange));
        assert_eq!(
            check_log_id(None, &Vote::new(5, 1), None),
            Err(UncommittedVote)
        );
    }
}
