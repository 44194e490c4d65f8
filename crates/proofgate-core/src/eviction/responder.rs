//! A remaining coordinator's decisions in an eviction.

use std::sync::Arc;

use super::MemberState;
use crate::{
    BlobRef, Consortium, CoordinatorId, Endorsed, OperatorRole, Participants, Principal, PublicKey,
    Role, Signed, Statement, Violation,
    signer::{Eviction, RecordSummary},
    state::{
        Approvals, ClusterState, Operation, OperatorChain, Order, OrderedState, ReceiptBatch,
        Restart, RestartOrder, StateError, Transcript,
    },
};

/// One coordinator, as it is between two restarts of its process.
pub struct Responder<'a> {
    /// Its `consortium.toml`.
    pub consortium: &'a Consortium,
    /// Its applied state or, while it is suspended, the state that it has saved.
    pub state: &'a ClusterState,
    /// What its signer's record holds.
    pub record: &'a RecordSummary,
    /// The epoch of its stored restart, or 0.
    pub restart_epoch: u32,
    /// Whether it has left Raft.
    pub is_suspended: bool,
}

impl Responder<'_> {
    /// Returns the latest epoch that the coordinator has entered.
    pub fn get_epoch(&self) -> u32 {
        self.restart_epoch.max(self.state.get_epoch())
    }

    /// Returns whether a coordinator that starts with this saved state still awaits its restart.
    pub fn stays_suspended(&self) -> bool {
        self.restart_epoch <= self.state.get_epoch()
            || self.restart_epoch < self.record.frozen_epoch
    }

    /// Returns the chain of the log, or that of the order record if the log lacks one of its orders.
    pub fn get_orders(&self) -> &[Arc<Signed<Order>>] {
        self.record.select_orders(&self.state.operator_chain)
    }

    /// Returns whether [`Self::get_orders`] make `operator` an admin with `key`. Until the upgrade from version 1,
    /// every operator is one.
    pub fn is_admin(&self, operator: Principal, key: PublicKey) -> bool {
        let mut chain = OperatorChain::new(self.consortium);
        (self.get_orders().iter()).for_each(|order| chain.push(order.clone()));
        let role = chain.get_grant(operator).map(|grant| grant.role);
        chain.get_charter().is_none()
            || (chain.get_key(operator), role) == (Some(key), Some(OperatorRole::Admin))
    }

    /// Returns the answer to `ReadTranscript`. `read_participants` reads a blob from the local disk: the
    /// signers of a certificate hold its acceptances there, whatever the leader has done to their ledgers.
    pub fn describe_state(
        &self,
        with_receipts: bool,
        read_participants: impl Fn(BlobRef) -> Option<Participants>,
    ) -> MemberState {
        let (mut transcript, record) = (self.state.to_transcript(with_receipts), self.record);
        transcript.orders = self.get_orders().to_vec();
        let announcement = record.announcement.as_deref().cloned();
        (transcript.announcements).extend(announcement.map(|it| Arc::new(Endorsed::new(it))));
        transcript.certificates.extend(record.predecessor.clone());
        (transcript.committee_changes).extend(record.committee_change.clone());
        let predecessor = record.predecessor.iter().map(|signed| &signed.statement);
        let certificates = predecessor
            .chain(&record.certificate)
            .filter(|_| with_receipts);
        transcript
            .batches
            .extend(certificates.filter_map(|certificate| {
                let participants = read_participants(certificate.get_publication()?.participants)?;
                ReceiptBatch::from_participants(certificate, participants)
            }));
        MemberState {
            transcript,
            log_epoch: self.state.get_epoch(),
            frozen_epoch: record.frozen_epoch,
            is_suspended: self.is_suspended,
            has_order_record: record.order_record.is_some(),
            is_refilled: record.is_refilled(),
        }
    }

    /// Checks that an admin of the chain in `transcript` has signed `eviction`, with the `approvals` that it needs.
    /// Returns whether it is for a later epoch. If so, the signer freezes and the coordinator suspends itself before it
    /// answers.
    pub fn check_freeze(
        &self,
        eviction: &Signed<Eviction>,
        transcript: &Transcript,
        approvals: Option<&Approvals>,
    ) -> Result<bool, Violation> {
        let ordered = ClusterState::restore_view(self.consortium, &[transcript]);
        ordered.operator_chain.verify(eviction)?;
        let (signer, domain) = (eviction.signer, Eviction::DOMAIN);
        if self.is_revoked(signer) || ordered.operator_chain.get_head() != eviction.statement.order
        {
            return Err(Violation::WrongContext { signer, domain });
        }
        let (authority, evicted) = (ordered.get_authority(), eviction.statement.evicted);
        (authority.check_eviction(signer, evicted, approvals))
            .and_then(|()| {
                let operation = Operation::Evict(evicted);
                approvals.map_or(Ok(()), |it| authority.check_current(&operation, it))
            })
            .map_err(|cause| Violation::Unauthorized(signer, cause))?;
        self.check_dropped_orders(&ordered, signer, evicted, approvals)?;
        Ok(eviction.statement.epoch > self.get_epoch())
    }

    /// An eviction may drop orders of this coordinator, since a lying leader can fork the chain. But `signer` must not
    /// gain its authority that way, as by a chain that ends before the threshold was raised. So if the chain of `next`
    /// drops an order that bears on the eviction, or if its approvals were used before, this coordinator's own chain must authorize it too.
    fn check_dropped_orders(
        &self,
        next: &ClusterState,
        signer: Principal,
        evicted: CoordinatorId,
        approvals: Option<&Approvals>,
    ) -> Result<(), Violation> {
        let own = self.get_orders();
        let pairs = own.iter().zip(next.operator_chain.get_orders());
        let kept_count = (pairs.take_while(|(own, next)| own.signature == next.signature)).count();
        let is_relevant = |order: &Arc<Signed<Order>>| match order.statement.operation {
            Operation::SetApprovalThreshold(_)
            | Operation::SetOperator(..)
            | Operation::Evict(_) => true,
            Operation::Revoke(principal) => principal.role == Role::Operator,
            // The evicted site could otherwise make a lagging member refuse the eviction this way.
            Operation::WithdrawApproval(_) => {
                approvals.is_some_and(|it| it.signatures.contains_key(&order.signer))
                    && !next.roster.is_revoked(order.signer)
                    && !(next.get_authority())
                        .is_demoted_by(order.signer, &Operation::Evict(evicted))
            }
            _ => false,
        };
        // Only the own chain shows that the cluster has gone on since these approvals were used.
        let is_used = approvals.is_some_and(|it| {
            own.iter()
                .any(|order| order.statement.is_step_of(&it.proposal))
        });
        if !is_used && !own.iter().skip(kept_count).any(is_relevant) {
            return Ok(());
        }
        (OrderedState::replay(self.consortium, &next.committees, own)?.get_authority())
            .check_eviction(signer, evicted, approvals)
            .map_err(|cause| Violation::Unauthorized(signer, cause))
    }

    /// Returns whether the restart of `order`, which a peer has sent, is worth downloading and verifying. The
    /// evicted coordinator must not cause such work. An operator whom this coordinator does not know yet
    /// needs a second peer: `other_orders` are those that other peers have sent.
    pub fn needs_restart(
        &self,
        order: &Signed<RestartOrder>,
        other_orders: &[Signed<RestartOrder>],
    ) -> bool {
        let is_signed = self.state.operator_chain.verify(order).is_ok()
            && (self
                .state
                .get_authority()
                .check_role(order.signer, OperatorRole::Admin))
            .is_ok()
            && !self.is_restart_revoked(order);
        self.is_due(order.statement.epoch) && (is_signed || other_orders.contains(order))
    }

    /// Verifies `restart`, and returns whether the coordinator must store it and restart its process.
    pub fn check_restart(&self, restart: &Restart) -> Result<bool, StateError> {
        if !self.is_due(restart.order.statement.epoch) {
            return Ok(false);
        }
        if self.is_restart_revoked(&restart.order) {
            return Err(StateError::Unsupported("restart order"));
        }
        let next = restart.verify(self.consortium, self.state)?;
        // A new disk needs the restart of an eviction that its order record has, whatever has followed it.
        if let Some((evicted, order)) = next.operator_chain.find_last_eviction()
            && self
                .get_orders()
                .iter()
                .all(|own| own.signature != order.signature)
        {
            let approvals = order.statement.approvals.as_ref();
            self.check_dropped_orders(&next, order.signer, evicted, approvals)?;
        }
        Ok(true)
    }

    /// Checks that the approvals of `restart` have not expired at `unix_time_s`, since its signer chooses the time in its
    /// orders. A restart that this coordinator has recorded does not expire, and neither does one that two peers offer,
    /// for which the caller skips this check: an honest coordinator has installed it in time.
    pub fn check_restart_expiry(
        &self,
        restart: &Restart,
        unix_time_s: u64,
    ) -> Result<(), StateError> {
        let chain = ClusterState::decode(restart.state.clone())?.operator_chain;
        if let Some((_, order)) = chain.find_last_eviction()
            && let Some(approvals) = &order.statement.approvals
            && self
                .get_orders()
                .iter()
                .all(|own| own.signature != order.signature)
        {
            (approvals.check_expiry(unix_time_s))
                .map_err(|cause| Violation::Unauthorized(order.signer, cause))?;
        }
        Ok(())
    }

    /// Returns whether the signer of `order` is revoked. A new disk still needs the restart of an eviction that its
    /// order record has from before that revocation.
    fn is_restart_revoked(&self, order: &Signed<RestartOrder>) -> bool {
        let orders = self.get_orders().iter();
        let evictions = orders.filter(|it| matches!(it.statement.operation, Operation::Evict(_)));
        let is_recorded = (evictions.zip(1..))
            .any(|(it, epoch)| (it.signer, epoch) == (order.signer, order.statement.epoch));
        self.state.roster.is_revoked(order.signer)
            || (!is_recorded && self.is_revoked(order.signer))
    }

    /// Returns whether the log or the order record has revoked `operator`.
    fn is_revoked(&self, operator: Principal) -> bool {
        let revocation = Operation::Revoke(operator);
        self.state.roster.is_revoked(operator)
            || (self.get_orders().iter()).any(|order| order.statement.operation == revocation)
    }

    /// A coordinator that has frozen for a later attempt awaits that attempt's restart.
    fn is_due(&self, epoch: u32) -> bool {
        epoch > self.get_epoch() && epoch >= self.record.frozen_epoch
    }
}
