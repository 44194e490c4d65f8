//! Applies [`proofgate_core::raft_messages`] to openraft's types, before openraft sees a message.

use openraft::{EntryPayload, Membership, raft::AppendEntriesRequest};
pub(super) use proofgate_core::raft_messages::MessageError;
use proofgate_core::raft_messages::{self, EntryId, LeaderId};

use super::{CommandBatch, DiskOwner, LogId, RaftTypes, SnapshotMeta, Vote};
use crate::rpc::AppendResponse;

fn to_leader_id(vote: &Vote) -> LeaderId {
    let (term, raft_id) = (vote.leader_id.term, vote.leader_id.node_id);
    LeaderId { term, raft_id }
}

fn to_entry_id(LogId { leader_id, index }: LogId) -> EntryId {
    let (term, raft_id) = (leader_id.term, leader_id.node_id);
    EntryId {
        leader: LeaderId { term, raft_id },
        index,
    }
}

fn get_elected_leader(vote: &Vote) -> Result<LeaderId, MessageError> {
    (vote.is_committed().then(|| to_leader_id(vote))).ok_or(MessageError::UncommittedVote)
}

/// Checks that `vote` is that of the disk `sender`.
pub(super) fn check_vote(vote: &Vote, sender: u64) -> Result<(), MessageError> {
    to_leader_id(vote).check_sender(sender)
}

pub(super) fn check_term(vote: &Vote) -> Result<(), MessageError> {
    to_leader_id(vote).check_term()
}

/// Checks a follower's answer to the entries after `previous`, up to `last`. A request that `is_pipelined` follows one that
/// has matched `previous`, so its conflict shows only that it has overtaken that one. Raft would take it for a lost log.
pub(super) fn check_append_response(
    response: &AppendResponse,
    previous: Option<LogId>,
    last: Option<LogId>,
    is_pipelined: bool,
) -> Result<(), MessageError> {
    match *response {
        AppendResponse::Matched(matched) if matched == last => Ok(()),
        AppendResponse::Conflict(log_id) if Some(log_id) == previous && !is_pipelined => Ok(()),
        AppendResponse::HigherVote(vote) => check_term(&vote),
        _ => Err(MessageError::UnrelatedResponse),
    }
}

pub(super) fn check_append(
    request: &AppendEntriesRequest<RaftTypes>,
    committed: Option<LogId>,
) -> Result<(), MessageError> {
    let entries = request
        .entries
        .iter()
        .map(|entry| to_entry_id(entry.log_id));
    let [previous, commit, committed] =
        [request.prev_log_id, request.leader_commit, committed].map(|it| it.map(to_entry_id));
    get_elected_leader(&request.vote)?.check_append((previous, entries), commit, committed)?;
    request
        .entries
        .iter()
        .try_for_each(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => check_membership(membership),
            _ => Ok(()),
        })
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
    let leader = get_elected_leader(vote)?;
    (meta.last_log_id).map_or(Ok(()), |last| {
        leader.check_entry(to_entry_id(last), committed.map(to_entry_id))
    })
}

fn check_membership(membership: &Membership<u64, DiskOwner>) -> Result<(), MessageError> {
    raft_messages::check_membership(membership.get_joint_config(), |voter| {
        membership.get_node(voter).is_some()
    })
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
                Err(ContradictsCommitted(to_entry_id(log_id::<RaftTypes>(
                    4, 1, 9,
                )))),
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
                check_append_response(&response, Some(previous), Some(last), false),
                expected
            );
        }
        let conflict = AppendResponse::Conflict(previous);
        assert_eq!(
            check_append_response(&conflict, Some(previous), Some(last), true),
            Err(UnrelatedResponse)
        );
    }

    #[test]
    fn vote_belongs_to_its_sender_and_has_a_bounded_term() {
        assert_eq!(check_vote(&Vote::new(5, 1), 1), Ok(()));
        assert_eq!(check_vote(&Vote::new(5, 2), 1), Err(ForeignVote));
        assert_eq!(check_vote(&Vote::new(u64::MAX, 1), 1), Err(OutOfRange));
        assert_eq!(get_elected_leader(&Vote::new(5, 1)), Err(UncommittedVote));
    }
}
