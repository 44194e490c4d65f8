//! Checks Raft messages before openraft sees them.
//!
//! openraft never truncates committed entries, but it trusts a peer to send well-formed messages.
//! Entries out of order would overwrite committed ones, and a snapshot replaces the whole log.

use openraft::{EntryPayload, Membership, raft::AppendEntriesRequest};

use super::{
    CommandBatch, DiskOwner, LogId, RaftTypes, SnapshotMeta, Vote, log_limit::MAX_LOG_BYTES,
};
use crate::rpc::AppendResponse;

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
    #[error("its log ids are not consecutive, or are newer than its vote")]
    Disordered,
    #[error("its membership has no voters, or a voter without an address")]
    InvalidMembership,
    #[error("it does not answer the request")]
    UnrelatedResponse,
    #[error("its snapshot is invalid: {0}")]
    InvalidSnapshot(String),
    #[error("its snapshot cannot be decoded: {0}")]
    UnreadableSnapshot(String),
    #[error("its snapshot lacks {0} that this coordinator holds")]
    IncompleteSnapshot(&'static str),
    #[error("it has entries of version 1, which carry no evidence")]
    PredatesUpgrade,
    #[error("its sender's disk belongs to another coordinator")]
    ForeignDisk,
    #[error("a term or a log index exceeds {MAX_COUNTER}")]
    OutOfRange,
    #[error("it contradicts the committed entry {0}")]
    ContradictsCommitted(LogId),
    #[error("the log has over {MAX_LOG_BYTES} bytes that it cannot compact")]
    LogFull,
}

impl MessageError {
    /// Returns whether the sender runs modified code. An honest sender can cause the other errors
    /// with a later release, or after a third coordinator has forked the log or raised the term.
    pub fn is_evidence_of_lie(&self) -> bool {
        use MessageError::*;
        !matches!(
            self,
            UnreadableSnapshot(_)
                | IncompleteSnapshot(_)
                | PredatesUpgrade
                | ForeignDisk
                | OutOfRange
                | LogFull
                | ContradictsCommitted(_)
        )
    }
}

/// Checks that `vote` is that of the disk `sender`.
pub(super) fn check_vote(vote: &Vote, sender: u64) -> Result<(), MessageError> {
    if vote.leader_id().node_id != sender {
        return Err(MessageError::ForeignVote);
    }
    check_term(vote)
}

pub(super) fn check_term(vote: &Vote) -> Result<(), MessageError> {
    if vote.leader_id().term > MAX_COUNTER {
        return Err(MessageError::OutOfRange);
    }
    Ok(())
}

/// Checks a follower's answer to the entries after `previous`, up to `last`.
pub(super) fn check_append_response(
    response: &AppendResponse,
    previous: Option<LogId>,
    last: Option<LogId>,
) -> Result<(), MessageError> {
    match *response {
        AppendResponse::Matched(matched) if matched == last => Ok(()),
        AppendResponse::Conflict(log_id) if Some(log_id) == previous => Ok(()),
        AppendResponse::HigherVote(vote) => check_term(&vote),
        _ => Err(MessageError::UnrelatedResponse),
    }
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
        if let EntryPayload::Membership(membership) = &entry.payload {
            check_membership(membership)?;
        }
    }
    match (request.leader_commit, previous) {
        (Some(commit), Some(last)) if !is_ordered_by_index(commit, last) => {
            Err(MessageError::ContradictsCommitted(commit))
        }
        _ => Ok(()),
    }
}

/// Checks entries for a coordinator whose `consortium.toml` has the charter. An empty disk would apply
/// those of version 1 unchecked. It gets a snapshot instead, since each replica purges them after the upgrade.
pub(super) fn check_upgraded(
    request: &AppendEntriesRequest<RaftTypes>,
) -> Result<(), MessageError> {
    let mut payloads = request.entries.iter().map(|entry| &entry.payload);
    match payloads.any(|payload| matches!(payload, EntryPayload::Normal(CommandBatch::V1(_)))) {
        true => Err(MessageError::PredatesUpgrade),
        false => Ok(()),
    }
}

pub(super) fn check_snapshot_meta(
    meta: &SnapshotMeta,
    vote: &Vote,
    committed: Option<LogId>,
) -> Result<(), MessageError> {
    if *meta.last_membership.log_id() > meta.last_log_id {
        return Err(MessageError::Disordered);
    }
    check_membership(meta.last_membership.membership())?;
    check_log_id(meta.last_log_id, vote, committed)
}

/// A membership decides who may stall the log, never what is signed, so only its form is checked.
fn check_membership(membership: &Membership<u64, DiskOwner>) -> Result<(), MessageError> {
    let configurations = membership.get_joint_config();
    let is_valid = (1..=2).contains(&configurations.len())
        && configurations.iter().all(|voters| !voters.is_empty())
        && membership
            .voter_ids()
            .all(|voter| membership.get_node(&voter).is_some());
    is_valid
        .then_some(())
        .ok_or(MessageError::InvalidMembership)
}

/// Returns whether one log can hold both entries.
fn is_ordered_by_index(first: LogId, second: LogId) -> bool {
    first.cmp(&second) == first.index.cmp(&second.index)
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
        Some(committed) if !is_ordered_by_index(log_id, committed) => {
            Err(MessageError::ContradictsCommitted(committed))
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use openraft::{entry::RaftEntry, testing::log_id};

    use super::{super::types::Entry, MessageError::*, *};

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
    fn commit_index_and_membership_are_well_formed() {
        let create_request = |payload, (term, index)| AppendEntriesRequest {
            vote: Vote::new_committed(5, 1),
            prev_log_id: None,
            entries: vec![Entry {
                log_id: log_id::<RaftTypes>(5, 1, 0),
                payload,
            }],
            leader_commit: Some(log_id::<RaftTypes>(term, 1, index)),
        };
        for (payload, commit, expected) in [
            (EntryPayload::Blank, (5, 9), Ok(())),
            (
                EntryPayload::Blank,
                (4, 9),
                Err(ContradictsCommitted(log_id::<RaftTypes>(4, 1, 9))),
            ),
            (
                EntryPayload::Membership(Membership::default()),
                (5, 9),
                Err(InvalidMembership),
            ),
        ] {
            assert_eq!(
                check_append(&create_request(payload, commit), None),
                expected
            );
        }
    }

    #[test]
    fn response_names_the_entries_of_its_request() {
        let [previous, last, later] = [1, 2, 3].map(|index| log_id::<RaftTypes>(1, 1, index));
        for (response, expected) in [
            (AppendResponse::Matched(Some(last)), Ok(())),
            (AppendResponse::Conflict(previous), Ok(())),
            (AppendResponse::Matched(Some(later)), Err(UnrelatedResponse)),
            (AppendResponse::Conflict(later), Err(UnrelatedResponse)),
            (
                AppendResponse::HigherVote(Vote::new(u64::MAX, 2)),
                Err(OutOfRange),
            ),
        ] {
            assert_eq!(
                check_append_response(&response, Some(previous), Some(last)),
                expected
            );
        }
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
