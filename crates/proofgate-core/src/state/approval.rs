//! Proposals, and the admins' signatures on them.
//!
//! An approval does not name the head of the operators' chain, which any operator can move. It names the number of
//! approved orders, which no single key can change.

use std::{borrow::Cow, collections::BTreeMap, mem::discriminant, time::Duration};

use ed25519_dalek::Signature;
use serde::{Deserialize, Serialize};

use super::{Operation, OperatorChain, Order};
use crate::{Digest, Principal, Signed, Statement, encoding};

/// How long a new proposal can be applied.
pub const PROPOSAL_LIFETIME: Duration = Duration::from_secs(7 * 86_400);
/// The orders of a longer proposal do not all repeat its steps, since the chain would grow with their square.
const MAX_REPEATED_STEP_COUNT: usize = 128;

/// What admins sign to approve one or more operations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The cluster.
    pub cluster_id: Digest,
    /// A random value, so that the same operations can be proposed again.
    pub nonce: Digest,
    /// The number of approved orders in the chain when it was proposed. A later one that sets the same value
    /// supersedes the proposal.
    pub approved_order_count: u64,
    /// The last time at which it can be applied, in seconds since 1970.
    pub expiry_unix_s: u64,
    /// The digests of the operations. Each takes effect once, and in this order.
    pub steps: Vec<Digest>,
}

impl Proposal {
    /// Returns the form that the orders after the first step carry. That of a long proposal has no steps, and the id as its
    /// nonce. It is valid only after an order with the whole proposal.
    pub fn abbreviate(&self) -> Cow<'_, Self> {
        match self.steps.len() {
            ..=MAX_REPEATED_STEP_COUNT => Cow::Borrowed(self),
            _ => Cow::Owned(Self {
                nonce: self.compute_digest(),
                steps: Vec::new(),
                ..*self
            }),
        }
    }

    /// Returns the digest that admins sign, from either form.
    pub fn compute_id(&self) -> Digest {
        match self.steps.is_empty() {
            true => self.nonce,
            false => self.compute_digest(),
        }
    }
}

impl Statement for Proposal {
    const DOMAIN: &'static str = "proofgate/proposal/v1";
}

impl Statement for Operation {
    const DOMAIN: &'static str = "proofgate/operation/v1";

    fn compute_digest(&self) -> Digest {
        Digest::compute(&encoding::encode(&(
            Self::DOMAIN,
            self.seal().as_ref().unwrap_or(self),
        )))
    }
}

/// A proposal with the admins' signatures. The order of each of its steps carries it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approvals {
    /// The proposal.
    pub proposal: Proposal,
    /// The signatures over its digest.
    pub signatures: BTreeMap<Principal, Signature>,
}

/// A proposal with its operations, as admins exchange it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedProposal {
    /// The proposal and the signatures so far.
    pub approvals: Approvals,
    /// The operations whose digests the proposal lists.
    pub operations: Vec<Operation>,
}

impl SignedProposal {
    /// Creates a proposal of `operations` that follows `chain` and has no signature.
    pub fn new(
        cluster_id: Digest,
        chain: &OperatorChain,
        operations: Vec<Operation>,
        nonce: Digest,
        unix_time_s: u64,
    ) -> Self {
        let proposal = Proposal {
            cluster_id,
            nonce,
            approved_order_count: chain.list_approved_orders().count() as u64,
            expiry_unix_s: unix_time_s.saturating_add(PROPOSAL_LIFETIME.as_secs()),
            steps: operations.iter().map(Statement::compute_digest).collect(),
        };
        let signatures = BTreeMap::new();
        Self {
            approvals: Approvals {
                proposal,
                signatures,
            },
            operations,
        }
    }

    /// Returns the id, which is the digest that admins sign.
    pub fn compute_id(&self) -> Digest {
        self.approvals.proposal.compute_digest()
    }

    /// Returns whether there are operations, and they are those that the signatures cover.
    pub fn is_consistent(&self) -> bool {
        let digests = self.operations.iter().map(Statement::compute_digest);
        !self.operations.is_empty() && digests.eq(self.approvals.proposal.steps.iter().copied())
    }

    /// Adds the signature of `approval`, which is on this proposal.
    pub fn add_approval(&mut self, approval: Signed<Proposal>) {
        (self.approvals.signatures).insert(approval.signer, approval.signature);
    }

    /// Returns what the order of the step with `index` carries.
    pub fn to_approvals(&self, index: usize) -> Approvals {
        let mut approvals = self.approvals.clone();
        if index > 0 {
            approvals.proposal = self.approvals.proposal.abbreviate().into_owned();
        }
        approvals
    }

    /// Lists the operations that have not taken effect in `chain`.
    pub fn list_remaining(&self, chain: &OperatorChain) -> &[Operation] {
        let applied_count = chain.list_applied_steps(&self.approvals.proposal).count();
        self.operations.get(applied_count..).unwrap_or_default()
    }
}

impl Order {
    /// Returns whether this order is a step of `proposal`. A caller with many orders abbreviates that first.
    pub fn is_step_of(&self, proposal: &Proposal) -> bool {
        (self.approvals.as_ref())
            .is_some_and(|approvals| approvals.proposal.abbreviate() == proposal.abbreviate())
    }
}

impl OperatorChain {
    /// Lists the orders that carry approvals, oldest first.
    pub fn list_approved_orders(&self) -> impl Iterator<Item = &Order> {
        let orders = self.orders.iter().map(|order| &order.statement);
        orders.filter(|order| order.approvals.is_some())
    }

    /// Lists the orders that have applied a step of `proposal`.
    pub fn list_applied_steps(&self, proposal: &Proposal) -> impl Iterator<Item = &Order> {
        let proposal = proposal.abbreviate();
        (self.list_approved_orders()).filter(move |order| order.is_step_of(&proposal))
    }

    /// Returns whether `admin` has withdrawn its approval of the proposal with `id`.
    pub(super) fn has_withdrawn(&self, admin: Principal, id: Digest) -> bool {
        let withdrawal = Operation::WithdrawApproval(id);
        (self.orders.iter()).any(|it| it.signer == admin && it.statement.operation == withdrawal)
    }

    /// Returns whether the cluster has run since the eviction of `proposal`. Until then the eviction may need further
    /// attempts, each with an order of its own, and with a pause of each task if it may have lost orders.
    pub(super) fn has_completed_eviction(&self, proposal: &Proposal) -> bool {
        // A sealed order may be a pause, and every task's view must give the same result.
        let may_be_pause = |order: &Order| match order.get_signed_operation() {
            Operation::ForTask(_) | Operation::Sealed(_) => order.approvals.is_none(),
            operation => *operation == Operation::Pause,
        };
        let orders = self.orders.iter().map(|order| &order.statement);
        orders
            .skip_while(|it| {
                !(it.is_step_of(proposal) && matches!(it.operation, Operation::Evict(_)))
            })
            .any(|it| !it.is_step_of(proposal) && !may_be_pause(it))
    }
}

impl Operation {
    /// Returns whether this operation could undo `other`, of which its approvers did not know. Stored chains replay
    /// by this rule, so a stricter one belongs in `is_superseded_by`.
    pub(super) fn overwrites(&self, other: &Self) -> bool {
        use Operation::*;
        match (self, other) {
            (
                Enroll(_) | Revoke(_) | RevokeNonMember(_) | RevokeKeys(_) | Evict(_) | Sealed(_),
                _,
            ) => false,
            (Promote(promotion), Promote(other)) => promotion.tag == other.tag,
            (Attach(change), Attach(other)) => change.overlaps(other),
            (ForTask(own), ForTask(other)) => {
                own.task == other.task && own.operation.overwrites(&other.operation)
            }
            (RotateKey(bank, _), RotateKey(other, _)) => bank == other,
            (SetOperator(operator, _), SetOperator(other, _)) => operator.id == other.id,
            (Drain(node) | Undrain(node), Drain(other) | Undrain(other)) => node == other,
            (Register(nodes), Register(others)) => {
                (nodes.iter()).any(|(node, _)| others.iter().any(|(other, _)| node == other))
            }
            _ => discriminant(self) == discriminant(other),
        }
    }
}
