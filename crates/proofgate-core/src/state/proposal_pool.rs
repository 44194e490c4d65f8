//! The proposals that one coordinator keeps for the admins. They are outside the log, so that admins can approve an
//! eviction without a leader. Nothing depends on them but convenience: an order carries its own approvals.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Authority, AuthorityError, Operation, SignedProposal};
use crate::{Digest, Principal, PublicKey};

/// The limit on the encoding of a proposal in a pool. It can enroll 100,000 banks.
pub const MAX_PROPOSAL_BYTES: usize = 4 << 20;
/// The most open proposals that one key may have added. No key can thus fill the pool.
const MAX_PROPOSALS_PER_KEY: usize = 16;

/// Why a pool does not take a proposal.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum PoolError {
    #[error("the operations are not those that the proposal lists")]
    Inconsistent,
    #[error("the proposal has no valid approval of {0}")]
    NotApproved(Principal),
    #[error(
        "{0} has {MAX_PROPOSALS_PER_KEY} open proposals; `proofgate operator withdraw` closes one"
    )]
    TooManyProposals(Principal),
    #[error(transparent)]
    Closed(#[from] AuthorityError),
}

/// Open proposals by id, each with the key that added it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProposalPool(BTreeMap<Digest, (Principal, SignedProposal)>);

impl ProposalPool {
    /// Adds `proposal`, or its valid signatures to the copy that the pool has. A new proposal needs the approval of
    /// `sender`, or all that it takes.
    pub fn add_proposal(
        &mut self,
        authority: Authority,
        sender: Principal,
        mut proposal: SignedProposal,
        unix_time_s: u64,
    ) -> Result<(), PoolError> {
        if !proposal.is_consistent() {
            return Err(PoolError::Inconsistent);
        }
        self.remove_closed(authority, unix_time_s);
        let approvers = authority.list_approvers(&proposal.approvals);
        (proposal.approvals.signatures).retain(|admin, _| approvers.contains(admin));
        let id = proposal.compute_id();
        if let Some((_, held)) = self.0.get_mut(&id) {
            (held.approvals.signatures).extend(proposal.approvals.signatures);
            return Ok(());
        }
        let own = self.0.values().filter(|(owner, _)| *owner == sender);
        match authority.check_proposal(&proposal, unix_time_s) {
            Err(error) if !is_temporary(&error) => return Err(error.into()),
            Err(_) if !approvers.contains(&sender) => return Err(PoolError::NotApproved(sender)),
            Err(_) if own.count() >= MAX_PROPOSALS_PER_KEY => {
                return Err(PoolError::TooManyProposals(sender));
            }
            _ => self.0.insert(id, (sender, proposal)),
        };
        Ok(())
    }

    /// Removes the proposals that are applied, expired or superseded, and those without a valid approval.
    pub fn remove_closed(&mut self, authority: Authority, unix_time_s: u64) {
        (self.0).retain(|_, (_, proposal)| is_open(authority, proposal, unix_time_s));
    }

    /// Lists the proposals.
    pub fn list_proposals(&self) -> impl Iterator<Item = &SignedProposal> {
        self.0.values().map(|(_, proposal)| proposal)
    }

    /// Returns the id of an open proposal that would fail after `operation`, because that registers the id of one of its
    /// nodes with another key, or its key under another id. The coordinator logs no such order without approvals.
    pub fn find_preempted_proposal(
        &self,
        authority: Authority,
        operation: &Operation,
        unix_time_s: u64,
    ) -> Option<Digest> {
        let Operation::Register(nodes) = operation else {
            return None;
        };
        let keys = BTreeMap::from_iter(nodes.iter().map(|(node, entry)| (*node, entry.key)));
        let owners = BTreeMap::from_iter(nodes.iter().map(|(node, entry)| (entry.key, *node)));
        let is_taken = |node: Principal, key: PublicKey| {
            keys.get(&node).is_some_and(|&taken| taken != key)
                || owners.get(&key).is_some_and(|&owner| owner != node)
        };
        let is_preempted = |proposed: &Operation| match proposed {
            Operation::Register(nodes) => (nodes.iter()).any(|(node, it)| is_taken(*node, it.key)),
            Operation::AddCoordinator(new) | Operation::ReplaceCoordinator { new, .. } => {
                is_taken(new.id.into(), new.signing_key)
            }
            _ => false,
        };
        let preempted = self.0.iter().find(|(_, (_, proposal))| {
            (proposal.list_remaining(authority.chain).iter()).any(is_preempted)
                && is_open(authority, proposal, unix_time_s)
        });
        preempted.map(|(&id, _)| id)
    }

    /// Returns the id of a fully approved proposal that revokes or demotes `operator`, or an operator of its site. The
    /// coordinator then logs no order that `operator` signs alone, since each would move the head under that proposal.
    pub fn find_blocking_proposal(
        &self,
        authority: Authority,
        operator: Principal,
        unix_time_s: u64,
    ) -> Option<Digest> {
        let get_site = |operator| authority.chain.get_grant(operator)?.site;
        let site = get_site(operator);
        let others = (authority.chain.list_operators().map(|(other, _)| other))
            .filter(|&other| other == operator || (site.is_some() && get_site(other) == site));
        let others = Vec::from_iter(others);
        let blocking = self.0.iter().find(|(_, (_, proposal))| {
            let mut operations = proposal.list_remaining(authority.chain).iter();
            operations.any(|it| {
                others
                    .iter()
                    .any(|&other| authority.is_demoted_by(other, it))
            }) && authority.check_proposal(proposal, unix_time_s).is_ok()
        });
        blocking.map(|(&id, _)| id)
    }
}

fn is_open(authority: Authority, proposal: &SignedProposal, unix_time_s: u64) -> bool {
    let error = authority.check_proposal(proposal, unix_time_s).err();
    error.as_ref().is_none_or(is_temporary)
        && !authority.list_approvers(&proposal.approvals).is_empty()
}

/// Returns whether further approvals, or a coordinator that catches up, can end `error`.
fn is_temporary(error: &AuthorityError) -> bool {
    use AuthorityError::*;
    matches!(error, TooFewApprovals { .. } | MissingApprovedOrder)
}
