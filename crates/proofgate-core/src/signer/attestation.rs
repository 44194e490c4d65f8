//! A committee hands over only what a majority of its successor holds.
//!
//! A lying leader can keep rounds and orders from the newcomer and from one other member. Without the leaver, a single
//! honest copy would remain, which neither survives a lost disk nor is part of every majority.

use serde::{Deserialize, Serialize};

use super::{Denial, Unsynced, signer_state::Signer};
use crate::{Digest, Signed, Statement, state::ClusterState};

/// A member of the next committee states that it has durably stored every round before that committee's first, with
/// the latest model, and the operators' chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// The digest of the next committee.
    pub successor: Digest,
    /// The head of the operators' chain.
    pub operator_chain: Digest,
}

impl Statement for Attestation {
    const DOMAIN: &'static str = "proofgate/attestation/v1";
}

impl Attestation {
    /// Returns the statement that the committee change in `state` needs, if one is proposed.
    pub fn from_state(state: &ClusterState) -> Option<Self> {
        Some(Self {
            successor: state.next_committee.as_ref()?.statement.compute_digest(),
            operator_chain: state.operator_chain.get_head(),
        })
    }
}

impl Signer {
    /// Signs `expected` if it is the attestation for `state`. The caller has stored the model of that state.
    pub fn sign_attestation(
        &mut self,
        state: &ClusterState,
        expected: Attestation,
    ) -> Result<Unsynced<Signed<Attestation>>, Denial> {
        self.follow_certificates(state)?;
        let first_round = (state.next_committee.as_ref()).map(|next| next.statement.first_round);
        if Attestation::from_state(state) != Some(expected)
            || first_round != Some(self.record.signed_state.round)
        {
            return Err(Denial::NotReady);
        }
        Ok(self.issue(self.sign(expected)))
    }

    /// Records the orders of `state`, and checks that they may be confirmed to an operator who counts a majority of
    /// the committee `known_version`. An order after a vote for a successor is in no attestation, so only a majority of
    /// that successor can confirm it.
    pub fn confirm_orders(
        &mut self,
        state: &ClusterState,
        known_version: Option<u32>,
    ) -> Result<Unsynced<()>, Denial> {
        self.follow_certificates(state)?;
        let latest_version = self.committees.get_latest().version;
        // An eviction must learn of `known_version` from this record, or it asks the earlier committee.
        let recorded_version = self.record.signed_state.committee_version;
        let is_current = self.record.signed_state.successor.is_none()
            && known_version
                .is_none_or(|version| [latest_version, recorded_version] == [version; 2]);
        is_current.then(|| self.issue(())).ok_or(Denial::NotReady)
    }
}
