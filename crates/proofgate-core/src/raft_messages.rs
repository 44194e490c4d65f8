//! Which Raft messages are valid.
//!
//! Raft never truncates committed entries, but it trusts a peer to send well-formed messages.
//! Entries out of order would overwrite committed ones, and a snapshot replaces the whole log.

use std::{collections::BTreeSet, fmt};

/// No honest cluster reaches this term or index, and no arithmetic on a lower one overflows.
const MAX_COUNTER: u64 = 1 << 62;

/// A term, and the disk that leads or stands in it. A greater one deposes a lesser one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LeaderId {
    /// The term.
    pub term: u64,
    /// The Raft id of the disk.
    pub raft_id: u64,
}

/// Names a log entry. The entries of one log are in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryId {
    /// The leader that created the entry.
    pub leader: LeaderId,
    /// Its index.
    pub index: u64,
}

impl fmt::Display for EntryId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of term {}", self.index, self.leader.term)
    }
}

/// Why a Raft message was refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum MessageError {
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
    ContradictsCommitted(EntryId),
    #[error("the log has over {0} bytes that it cannot compact")]
    LogFull(usize),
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
                | LogFull(_)
                | ContradictsCommitted(_)
        )
    }
}

impl LeaderId {
    /// Checks that the disk `sender` speaks for itself.
    pub fn check_sender(self, sender: u64) -> Result<(), MessageError> {
        if self.raft_id != sender {
            return Err(MessageError::ForeignVote);
        }
        self.check_term()
    }

    /// Checks that the term can be raised.
    pub fn check_term(self) -> Result<(), MessageError> {
        (self.term <= MAX_COUNTER)
            .then_some(())
            .ok_or(MessageError::OutOfRange)
    }

    /// Checks that this leader can hold `entry` in a log that includes `committed`.
    pub fn check_entry(
        self,
        entry: EntryId,
        committed: Option<EntryId>,
    ) -> Result<(), MessageError> {
        if entry.index > MAX_COUNTER {
            return Err(MessageError::OutOfRange);
        }
        if entry.leader > self {
            return Err(MessageError::Disordered);
        }
        committed.map_or(Ok(()), |committed| check_same_log(entry, committed))
    }

    /// Checks the `entries` that this leader sends after `previous`, and its `leader_commit`, at a follower that has `committed`.
    pub fn check_append(
        self,
        (mut previous, entries): (Option<EntryId>, impl IntoIterator<Item = EntryId>),
        leader_commit: Option<EntryId>,
        committed: Option<EntryId>,
    ) -> Result<(), MessageError> {
        previous.map_or(Ok(()), |entry| self.check_entry(entry, committed))?;
        for entry in entries {
            if entry.index != previous.map_or(0, |it| it.index + 1) || Some(entry) <= previous {
                return Err(MessageError::Disordered);
            }
            self.check_entry(entry, committed)?;
            previous = Some(entry);
        }
        (previous.zip(leader_commit)).map_or(Ok(()), |(last, commit)| check_same_log(last, commit))
    }
}

/// Checks that one log can hold both entries.
fn check_same_log(entry: EntryId, committed: EntryId) -> Result<(), MessageError> {
    (entry.cmp(&committed) == entry.index.cmp(&committed.index))
        .then_some(())
        .ok_or(MessageError::ContradictsCommitted(committed))
}

/// Checks the sets of voters that are in force. A membership decides who may stall the log, never what is
/// signed, so only its form is checked.
pub fn check_membership(
    configurations: &[BTreeSet<u64>],
    has_address: impl Fn(&u64) -> bool,
) -> Result<(), MessageError> {
    let is_valid = (1..=2).contains(&configurations.len())
        && (configurations.iter())
            .all(|voters| !voters.is_empty() && voters.iter().all(&has_address));
    is_valid
        .then_some(())
        .ok_or(MessageError::InvalidMembership)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_TERM: u64 = 3;
    const LEADER: LeaderId = LeaderId {
        term: MAX_TERM,
        raft_id: 1,
    };

    fn create_id((index, term): (u64, u64)) -> EntryId {
        EntryId {
            leader: LeaderId { term, ..LEADER },
            index,
        }
    }

    /// Lists every sequence of up to `length` of `items`.
    fn list_sequences<T: Clone>(items: &[T], length: usize) -> Vec<Vec<T>> {
        let shorter = length
            .checked_sub(1)
            .map_or(Vec::new(), |it| list_sequences(items, it));
        let prepend = |rest: Vec<T>| {
            items
                .iter()
                .map(move |item| [vec![item.clone()], rest.clone()].concat())
        };
        shorter
            .into_iter()
            .flat_map(prepend)
            .chain([Vec::new()])
            .collect()
    }

    /// Lists every log of up to four entries.
    fn list_logs() -> Vec<Vec<EntryId>> {
        let terms = list_sequences(&Vec::from_iter(1..=MAX_TERM), 4).into_iter();
        let to_log = |terms| (0..).zip(terms).map(create_id).collect();
        terms
            .filter(|terms| terms.is_sorted())
            .map(to_log)
            .collect()
    }

    #[test]
    fn every_message_of_an_honest_leader_passes() {
        for log in list_logs() {
            let prefix_ends = || [None].into_iter().chain(log.iter().copied().map(Some));
            for (start, previous) in prefix_ends().enumerate() {
                for end in start..=log.len() {
                    for (commit, committed) in
                        prefix_ends().flat_map(|it| prefix_ends().map(move |other| (it, other)))
                    {
                        let entries = log[start..end].iter().copied();
                        assert_eq!(
                            LEADER.check_append((previous, entries), commit, committed),
                            Ok(())
                        );
                    }
                }
            }
        }
    }

    /// The follower appends as Raft does without checks: each entry that differs truncates the log at its index.
    #[test]
    fn no_message_that_passes_replaces_the_last_committed_entry_or_disorders_the_log() {
        let ids = Vec::from_iter(
            (0..5).flat_map(|index| (1..=MAX_TERM + 1).map(move |term| create_id((index, term)))),
        );
        let (messages, mut passed_count) = (list_sequences(&ids, 3), 0);
        for log in list_logs() {
            for &committed in &log {
                for message in messages
                    .iter()
                    .filter(|it| it.first().is_some_and(|it| log.contains(it)))
                {
                    let entries = message[1..].iter().copied();
                    if LEADER
                        .check_append((Some(message[0]), entries.clone()), None, Some(committed))
                        .is_err()
                    {
                        continue;
                    }
                    let mut result = log.clone();
                    for entry in entries {
                        if result.get(entry.index as usize) != Some(&entry) {
                            result.truncate(entry.index as usize);
                            result.push(entry);
                        }
                    }
                    let last = *result.last().unwrap();
                    assert!(
                        result.is_sorted()
                            && last.index + 1 == result.len() as u64
                            && last.leader <= LEADER,
                        "{result:?}"
                    );
                    assert!(
                        result
                            .get(committed.index as usize)
                            .is_none_or(|it| *it == committed),
                        "{result:?}"
                    );
                    passed_count += 1;
                }
            }
        }
        assert!(passed_count > 1_000, "{passed_count}");
    }
}
