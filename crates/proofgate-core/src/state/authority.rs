//! Who may order what. The state machine and every replay of the operators' chain run this one check, so it holds for
//! signers, snapshots, evictions, exports and audits alike. It reads only what earlier orders have set.

use std::collections::BTreeSet;

use super::{
    Approvals, ClusterState, Exclusions, Operation, OperatorChain, Order, Proposal, SignedProposal,
};
use crate::{
    CoordinatorId, Grant, NodeRegistry, OperatorRole, Principal, Role, Signed, SiteId, Statement,
    encoding::count_bytes, signed::verify_signature_once,
};

/// The most signatures on a proposal.
const MAX_SIGNATURE_COUNT: usize = 64;
/// Under an approval threshold above 1, the limit on an order without approvals.
const MAX_UNAPPROVED_ORDER_BYTES: usize = 64 << 10;
/// The limit on all such orders of one key since admins last pinned it: about 90,000 orders to resume. One key
/// must not grow the chain until it no longer fits a message, since an eviction sends it.
const MAX_UNAPPROVED_BYTES_PER_KEY: u64 = 16 << 20;

/// Why an order is not authorized.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AuthorityError {
    #[error("{0} is revoked")]
    Revoked(Principal),
    #[error("{0} cannot revoke itself")]
    SelfRevocation(Principal),
    #[error("the key of {0} is not pinned")]
    NotPinned(Principal),
    #[error("{operator} has the role {found}; this needs the role {required}")]
    InsufficientRole {
        operator: Principal,
        found: OperatorRole,
        required: OperatorRole,
    },
    #[error("{0} would lose its role by this order; another admin must sign it")]
    SelfDemotion(Principal),
    #[error(
        "this needs the approval of admins of {required} sites, and has that of {found}; an admin runs it as `proofgate operator propose ...`, and the others run `proofgate operator approve`"
    )]
    TooFewApprovals { required: u32, found: u32 },
    #[error("{0} has not approved the eviction, so it cannot run it")]
    NotAnApprover(Principal),
    #[error(
        "the proposal is for another cluster, lacks its operations, or has an invalid signature or over {MAX_SIGNATURE_COUNT}"
    )]
    InvalidProposal,
    #[error("the operation is not the next step of the proposal; each step takes effect once")]
    NotTheNextStep,
    #[error("the proposal follows an approved order that the chain lacks")]
    MissingApprovedOrder,
    #[error("a later approved order has set the same value; propose it again")]
    Superseded,
    #[error("the seat of {0} is vacant; repeat `add-coordinator`, which then fills it")]
    VacantSeat(Principal),
    #[error("the proposal has expired; propose it again")]
    Expired,
    #[error("an order without approvals has {0} bytes; the limit is {MAX_UNAPPROVED_ORDER_BYTES}")]
    TooLong(usize),
    #[error(
        "{0} has signed {MAX_UNAPPROVED_BYTES_PER_KEY} bytes of orders without approvals; admins reset that count by repeating its `add-operator`"
    )]
    QuotaExceeded(Principal),
}

/// Who may sign an operation without approvals.
enum Requirement {
    /// A key with the role `operator`. The operation changes neither who is trusted, nor what is learned or kept.
    Operator,
    /// A key with the role `operator` at this site. Any other needs what [`Self::Admins`] needs.
    SiteOperator(SiteId),
    /// Admins of as many sites as the approval threshold.
    Admins,
    /// A key of the charter that the operation carries, which a majority of coordinators has signed.
    Charter,
}

/// The result of a chain of orders, as far as it decides who may order what.
#[derive(Clone, Copy)]
pub struct Authority<'a> {
    pub(super) chain: &'a OperatorChain,
    pub(super) exclusions: &'a Exclusions,
    pub(super) registry: &'a NodeRegistry,
}

impl ClusterState {
    /// Returns who may order what in this state.
    pub fn get_authority(&self) -> Authority<'_> {
        Authority {
            chain: &self.operator_chain,
            exclusions: &self.roster.exclusions,
            registry: &self.registry,
        }
    }
}

impl<'a> Authority<'a> {
    /// Returns the same with `chain`, which continues the present one.
    pub(crate) fn with_chain(self, chain: &'a OperatorChain) -> Self {
        Self { chain, ..self }
    }

    /// The one classification of operations. It has no wildcard, so a new operation does not compile without a row.
    fn get_requirement(&self, operation: &Operation) -> Requirement {
        use Operation::*;
        let require_site =
            |site: Option<SiteId>| site.map_or(Requirement::Admins, Requirement::SiteOperator);
        match operation {
            Pause | Resume { .. } | Abort { .. } | RecordRefusal { .. } | WithdrawApproval(_) => {
                Requirement::Operator
            }
            OpenRounds { change: None, .. } => Requirement::Operator,
            Undrain(node) if self.is_drained_by_admins(*node) => Requirement::Admins,
            Drain(node) | Undrain(node) => require_site(self.find_fixed_site(*node)),
            Register(nodes) => {
                let site = nodes.first().map(|(_, entry)| entry.site);
                let is_new_at_site = nodes.iter().all(|&(node, entry)| {
                    let pinned = (self.registry.get_key(node)).zip(self.registry.get_site(node));
                    matches!(node.role, Role::Ingest | Role::Verifier)
                        && Some(entry.site) == site
                        && pinned.is_none_or(|pinned| pinned == (entry.key, entry.site))
                });
                require_site(site.filter(|_| is_new_at_site))
            }
            LoadModel { .. }
            | ContinueTraining(_)
            | ReplaceModel(_)
            | Promote(_)
            | Configure(_)
            | SetSizes(_)
            | SetCheckpoints(_)
            | Attach(_)
            | OpenRounds { .. }
            | Enroll(_)
            | RotateKey(..)
            | Revoke(_)
            | RevokeNonMember(_)
            | RestateRevokedKeys(_)
            | RevokeKeys(_)
            | AddCoordinator(_)
            | MoveCoordinator(..)
            | ReplaceCoordinator { .. }
            | Evict(_)
            | AddOperator(_)
            | SetOperator(..)
            | SetApprovalThreshold(_) => Requirement::Admins,
            CreateTask | FinishTask => Requirement::Admins,
            ForTask(scoped) if scoped.operation.is_for_one_task() => {
                self.get_requirement(&scoped.operation)
            }
            ForTask(_) => Requirement::Admins,
            // It has no effect on the reader's task. The members of its own task check the operation itself.
            Sealed(_) => Requirement::Operator,
            Upgrade(_) => Requirement::Charter,
        }
    }

    /// Returns whether the latest approved order on the drain of `node` has drained it.
    fn is_drained_by_admins(&self, node: Principal) -> bool {
        let orders = self.chain.list_approved_orders();
        orders.fold(false, |is_drained, order| match order.operation {
            Operation::Drain(drained) if drained == node => true,
            Operation::Undrain(undrained) if undrained == node => false,
            _ => is_drained,
        })
    }

    /// Returns the site of `node`, if every replay finds the same. In a cluster that was founded in version 1, that
    /// of a coordinator depends on later orders.
    fn find_fixed_site(&self, node: Principal) -> Option<SiteId> {
        let is_upgraded = (self.chain.get_charter()).is_none_or(|it| it.first_round > 0);
        (self.registry.get_site(node)).filter(|_| node.role != Role::Coordinator || !is_upgraded)
    }

    /// Returns the grant of `operator`, if it is pinned, is not revoked and has at least the `required` role.
    pub fn check_role(
        &self,
        operator: Principal,
        required: OperatorRole,
    ) -> Result<Grant, AuthorityError> {
        if self.exclusions.revoked_principals.contains(&operator) {
            return Err(AuthorityError::Revoked(operator));
        }
        let grant = (self.chain.get_grant(operator)).ok_or(AuthorityError::NotPinned(operator))?;
        if grant.role < required {
            let found = grant.role;
            return Err(AuthorityError::InsufficientRole {
                operator,
                found,
                required,
            });
        }
        Ok(grant)
    }

    /// Lists the sites that have an admin.
    pub fn list_admin_sites(&self) -> BTreeSet<SiteId> {
        self.list_sites(self.chain.list_operators().map(|(operator, _)| operator))
    }

    /// Lists the sites of the admins among `operators`.
    pub fn list_sites(&self, operators: impl IntoIterator<Item = Principal>) -> BTreeSet<SiteId> {
        let get_site = |admin| self.check_role(admin, OperatorRole::Admin).ok()?.site;
        operators.into_iter().filter_map(get_site).collect()
    }

    /// Checks that `order`, whose signature is valid, may follow the chain.
    pub fn check_order(&self, order: &Signed<Order>) -> Result<(), AuthorityError> {
        let (signer, statement) = (order.signer, &order.statement);
        self.check_operation(
            signer,
            statement.get_signed_operation(),
            statement.approvals.as_ref(),
        )?;
        match &statement.approvals {
            Some(approvals) => approvals.check_expiry(statement.unix_time_s),
            None if self.chain.get_approval_threshold() == 1 => Ok(()),
            None => match count_bytes(order) {
                length if length > MAX_UNAPPROVED_ORDER_BYTES => {
                    Err(AuthorityError::TooLong(length))
                }
                _ if self.chain.unapproved_bytes.get(&signer)
                    >= Some(&MAX_UNAPPROVED_BYTES_PER_KEY) =>
                {
                    Err(AuthorityError::QuotaExceeded(signer))
                }
                _ => Ok(()),
            },
        }
    }

    /// Checks that `signer` may order `operation` next, with `approvals` or alone.
    pub fn check_operation(
        &self,
        signer: Principal,
        operation: &Operation,
        approvals: Option<&Approvals>,
    ) -> Result<(), AuthorityError> {
        if self.exclusions.revoked_principals.contains(&signer) {
            return Err(AuthorityError::Revoked(signer));
        }
        if *operation == Operation::Revoke(signer) {
            return Err(AuthorityError::SelfRevocation(signer));
        }
        let get_grant = || self.check_role(signer, OperatorRole::Operator);
        match (approvals, self.get_requirement(operation)) {
            (Some(approvals), _) => {
                get_grant()?;
                self.check_step(operation, approvals)?;
                self.check_approvers(signer, operation, approvals)?;
                // The log names every signer, so no submitter may add a name.
                (self.list_signers(approvals).count() == approvals.signatures.len())
                    .then_some(())
                    .ok_or(AuthorityError::InvalidProposal)
            }
            (None, Requirement::Charter) => Ok(()),
            (None, Requirement::Operator) => get_grant().map(drop),
            (None, Requirement::SiteOperator(site)) if get_grant()?.site == Some(site) => Ok(()),
            (None, _) => self.check_sole_admin(signer, operation),
        }
    }

    /// Checks that the keys of this chain let `signer` evict `evicted`. The eviction may follow another fork.
    pub fn check_eviction(
        &self,
        signer: Principal,
        evicted: CoordinatorId,
        approvals: Option<&Approvals>,
    ) -> Result<(), AuthorityError> {
        let operation = Operation::Evict(evicted);
        let Some(approvals) = approvals else {
            return self.check_sole_admin(signer, &operation);
        };
        self.check_cluster(approvals)?;
        if approvals.proposal.steps.last() != Some(&operation.compute_digest())
            || self.chain.has_completed_eviction(&approvals.proposal)
        {
            return Err(AuthorityError::NotTheNextStep);
        }
        self.check_approvers(signer, &operation, approvals)
    }

    /// Checks that the next step of `proposal` can take effect at `unix_time_s`, and that no later one is superseded.
    /// [`AuthorityError::TooFewApprovals`] means that nothing else is wrong.
    pub fn check_proposal(
        &self,
        proposal: &SignedProposal,
        unix_time_s: u64,
    ) -> Result<(), AuthorityError> {
        let (approvals, remaining) = (&proposal.approvals, proposal.list_remaining(self.chain));
        let next = remaining.first().ok_or(AuthorityError::NotTheNextStep)?;
        approvals.check_expiry(unix_time_s)?;
        self.check_step(next, approvals)?;
        (remaining.iter()).try_for_each(|operation| self.check_fresh(operation, approvals))?;
        (remaining.iter()).try_for_each(|it| self.check_quorum(it, &self.list_approvers(approvals)))
    }

    /// Lists the admins whose signatures in `approvals` are valid and not withdrawn.
    pub fn list_approvers(&self, approvals: &Approvals) -> Vec<Principal> {
        let id = approvals.proposal.compute_id();
        let is_approver = |&admin: &Principal| {
            self.check_role(admin, OperatorRole::Admin).is_ok()
                && !self.chain.has_withdrawn(admin, id)
        };
        self.list_signers(approvals).filter(is_approver).collect()
    }

    /// Lists the pinned operators whose signatures in `approvals` are valid.
    fn list_signers(&self, approvals: &Approvals) -> impl Iterator<Item = Principal> {
        let id = approvals.proposal.compute_id();
        (approvals.signatures.iter()).filter_map(move |(&signer, signature)| {
            let key = self.chain.get_key(signer)?;
            verify_signature_once::<Proposal>(id, key, signature)
                .ok()
                .map(|()| signer)
        })
    }

    /// Returns the number of sites whose admins must approve `operation`. A higher threshold needs as many approvals
    /// as it will demand, which shows that those keys can sign.
    pub fn count_required_sites(&self, operation: &Operation) -> u32 {
        let threshold = self.chain.get_approval_threshold();
        match *operation {
            Operation::SetApprovalThreshold(next) => threshold.max(next),
            _ => threshold,
        }
    }

    /// Returns whether `operation` ends the right of `operator` to approve for its site. Its approval then does not
    /// count, so the approvers that remain are always enough for the next order.
    pub fn is_demoted_by(&self, operator: Principal, operation: &Operation) -> bool {
        let site = self.chain.get_grant(operator).and_then(|grant| grant.site);
        match operation {
            Operation::Revoke(principal) => *principal == operator,
            Operation::SetOperator(key, grant) if key.get_principal() == operator => {
                grant.role != OperatorRole::Admin
                    || (grant.site != site && self.chain.get_approval_threshold() > 1)
            }
            &Operation::Evict(evicted) => {
                site.is_some()
                    && site == self.registry.get_site(evicted.into())
                    && self.chain.list_evicted().all(|earlier| earlier != evicted)
            }
            _ => false,
        }
    }

    fn check_sole_admin(
        &self,
        signer: Principal,
        operation: &Operation,
    ) -> Result<(), AuthorityError> {
        self.check_role(signer, OperatorRole::Admin)?;
        if self.count_required_sites(operation) == 1 && self.is_demoted_by(signer, operation) {
            return Err(AuthorityError::SelfDemotion(signer));
        }
        self.check_quorum(operation, &[signer])
    }

    fn check_approvers(
        &self,
        signer: Principal,
        operation: &Operation,
        approvals: &Approvals,
    ) -> Result<(), AuthorityError> {
        let approvers = self.list_approvers(approvals);
        self.check_quorum(operation, &approvers)?;
        // Whoever runs an eviction chooses among the forks of the chain.
        let is_approver = approvers.contains(&signer) && !self.is_demoted_by(signer, operation);
        match operation {
            Operation::Evict(_) if !is_approver => Err(AuthorityError::NotAnApprover(signer)),
            _ => Ok(()),
        }
    }

    fn check_quorum(
        &self,
        operation: &Operation,
        approvers: &[Principal],
    ) -> Result<(), AuthorityError> {
        let counted = (approvers.iter().copied()).filter(|&it| !self.is_demoted_by(it, operation));
        let required = self.count_required_sites(operation);
        let found = match required {
            1 => counted.count(),
            _ => self.list_sites(counted).len(),
        } as u32;
        (found >= required)
            .then_some(())
            .ok_or(AuthorityError::TooFewApprovals { required, found })
    }

    fn check_cluster(&self, approvals: &Approvals) -> Result<(), AuthorityError> {
        let cluster_id = self.chain.get_charter().map(|charter| charter.cluster_id);
        let is_valid = cluster_id == Some(approvals.proposal.cluster_id)
            && approvals.signatures.len() <= MAX_SIGNATURE_COUNT;
        is_valid
            .then_some(())
            .ok_or(AuthorityError::InvalidProposal)
    }

    /// Checks that `operation` is the next step of the proposal, whoever has signed that.
    fn check_step(
        &self,
        operation: &Operation,
        approvals: &Approvals,
    ) -> Result<(), AuthorityError> {
        self.check_cluster(approvals)?;
        let proposal = &approvals.proposal;
        let mut applied = self.chain.list_applied_steps(proposal).peekable();
        // The order of the first step has the whole proposal.
        let first = applied.peek().and_then(|order| order.approvals.as_ref());
        let (steps, mut index) = (&first.unwrap_or(approvals).proposal.steps, applied.count());
        if matches!(operation, Operation::Evict(_)) && !self.chain.has_completed_eviction(proposal)
        {
            index = index.min(steps.len().saturating_sub(1));
        }
        if steps.get(index) != Some(&operation.compute_digest()) {
            return Err(AuthorityError::NotTheNextStep);
        }
        self.check_current(operation, approvals)
    }

    /// Checks that the chain has the approved orders that the approvers knew, and none that `operation` would undo.
    pub(crate) fn check_current(
        &self,
        operation: &Operation,
        approvals: &Approvals,
    ) -> Result<(), AuthorityError> {
        self.check_later_orders(approvals, |later| operation.overwrites(later))
    }

    /// Checks that the chain has the approved orders that the approvers knew, and no later one for which `supersedes` holds.
    pub(super) fn check_later_orders(
        &self,
        Approvals { proposal, .. }: &Approvals,
        supersedes: impl Fn(&Operation) -> bool,
    ) -> Result<(), AuthorityError> {
        let proposal = &*proposal.abbreviate();
        let approved = Vec::from_iter(self.chain.list_approved_orders());
        let later = (approved.get(proposal.approved_order_count as usize..))
            .ok_or(AuthorityError::MissingApprovedOrder)?;
        let is_overwritten = |order: &&Order| {
            !order.is_step_of(proposal) && supersedes(order.get_signed_operation())
        };
        match later.iter().any(is_overwritten) {
            true => Err(AuthorityError::Superseded),
            false => Ok(()),
        }
    }
}

impl Approvals {
    /// Checks that the proposal has not expired at `unix_time_s`.
    pub fn check_expiry(&self, unix_time_s: u64) -> Result<(), AuthorityError> {
        (unix_time_s <= self.proposal.expiry_unix_s)
            .then_some(())
            .ok_or(AuthorityError::Expired)
    }
}
