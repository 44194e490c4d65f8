//! A committee signs its successor in two steps.
//!
//! A signature on a committee names no epoch, so it would outlive an eviction that drops its promise. The members
//! therefore vote first, for one epoch, and sign only what a majority has voted for. No eviction drops that.

use serde::{Deserialize, Serialize};

use super::{Attestation, Denial, Rule, Unsynced, signer_state::Signer};
use crate::{Committee, Digest, Signed, Statement, state::ClusterState};

/// A member promises to hand its round to this successor and to no other, unless an eviction ends the epoch first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SuccessorVote {
    /// The digest of the next committee.
    pub successor: Digest,
    /// The epoch of the voter's log.
    pub epoch: u32,
}

impl Statement for SuccessorVote {
    const DOMAIN: &'static str = "proofgate/successor-vote/v1";
}

impl SuccessorVote {
    /// Returns the statement that the committee change in `state` needs, if one is proposed.
    pub fn from_state(state: &ClusterState) -> Option<Self> {
        Some(Self {
            successor: state.next_committee.as_ref()?.statement.compute_digest(),
            epoch: state.get_epoch(),
        })
    }
}

impl Signer {
    /// Votes for the successor in `state`. The first vote needs the `attestations` of a majority of that successor.
    pub fn sign_successor_vote(
        &mut self,
        state: &ClusterState,
        attestations: &[Signed<Attestation>],
    ) -> Result<Unsynced<Signed<SuccessorVote>>, Denial> {
        let (next, vote) = self.check_successor(state)?;
        let is_attested = self.record.signed_state.successor == Some(vote.successor)
            || Attestation::from_state(state)
                .is_some_and(|it| has_majority(next, attestations, &it));
        if !is_attested {
            return Err(Denial::NotReady);
        }
        self.promise_successor(next);
        Ok(self.issue(self.sign(vote)))
    }

    /// Sets the votes that the next signature on a successor checks.
    pub fn set_successor_votes(&mut self, votes: Vec<Signed<SuccessorVote>>) {
        self.successor_votes = votes;
    }

    pub(super) fn approve_successor(&mut self, state: &ClusterState) -> Result<Digest, Denial> {
        let (next, vote) = self.check_successor(state)?;
        let is_elected = has_majority(self.get_committee(), &self.successor_votes, &vote);
        // An honest leader's votes may be those of an earlier proposal.
        (self.rules.check(Rule::SuccessorVotes, is_elected)).map_err(|_| Denial::NotReady)?;
        self.promise_successor(next);
        Ok(vote.successor)
    }

    /// Returns the successor in `state` and the vote for it, unless the record excludes it.
    fn check_successor<'a>(
        &mut self,
        state: &'a ClusterState,
    ) -> Result<(&'a Committee, SuccessorVote), Denial> {
        self.follow_certificates(state)?;
        let (committee, signed_state) = (self.get_committee(), &self.record.signed_state);
        let next = state.next_committee.as_ref().map(|next| &next.statement);
        let (next, vote) = next
            .filter(|next| next.cluster_id == committee.cluster_id)
            .filter(|next| next.version == committee.version + 1)
            .zip(SuccessorVote::from_state(state))
            .ok_or(Denial::NotReady)?;
        let is_between_rounds =
            next.first_round == signed_state.round && signed_state.announcement.is_none();
        self.rules
            .check(Rule::SuccessorBetweenRounds, is_between_rounds)?;
        let is_first = (signed_state.successor).is_none_or(|signed| signed == vote.successor);
        self.rules.check(Rule::OneSuccessor, is_first)?;
        Ok((next, vote))
    }

    fn promise_successor(&mut self, next: &Committee) {
        self.record.signed_state.successor = Some(next.compute_digest());
        self.record.successor = Some(next.clone());
    }
}

/// Returns whether a majority of `committee` has signed `expected`. Only a member's first entry in `signatures` counts.
fn has_majority<T: Statement + PartialEq>(
    committee: &Committee,
    signatures: &[Signed<T>],
    expected: &T,
) -> bool {
    let signers = committee.members.iter().filter(|member| {
        let signed = signatures.iter().find(|it| it.signer == member.id.into());
        signed.is_some_and(|it| it.statement == *expected && it.verify(member.signing_key).is_ok())
    });
    signers.count() >= committee.get_majority()
}
