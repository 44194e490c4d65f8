//! The operators' hash chain. Each operation is an order that an operator has signed and that names
//! the last one that took effect, so no node can forge, reorder or repeat one, or omit one and go on.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{Approvals, Operation, chain_index::ChainIndex};
use crate::{
    Announcement, Charter, Consortium, Digest, Grant, Principal, PublicKey, RoundSettings, Signed,
    Statement, TaskId, Violation, encoding,
};

/// What an operator signs.
#[derive(Clone, Debug, PartialEq)]
pub struct Order {
    /// The cluster.
    pub cluster_id: Digest,
    /// A random id. Of the orders with one id, only the first in the log counts.
    pub id: Digest,
    /// The head of the chain. An order that names another is ignored, and may be signed again.
    pub previous: Digest,
    /// The operator's clock, in seconds since 1970. It is recorded, and compared with the expiry of `approvals`.
    pub unix_time_s: u64,
    /// What to do.
    pub operation: Operation,
    /// The admins' approvals of a proposal whose next step is `operation`, unless the signer alone may order it.
    pub approvals: Option<Approvals>,
    /// In a further task's [view](Signed::to_view), the signed operation if `operation` differs from it. Otherwise `None`.
    pub signed_operation: Option<Box<Operation>>,
}

impl Statement for Order {
    const DOMAIN: &'static str = "proofgate/order/v1";

    fn compute_digest(&self) -> Digest {
        let sealed =
            (self.get_signed_operation().seal()).map(|operation| self.with_operation(operation));
        Digest::compute(&encoding::encode(&(
            Self::DOMAIN,
            sealed.as_ref().unwrap_or(self),
        )))
    }
}

/// One entry of the record of operator actions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperationRecord {
    /// The id that the operator chose.
    pub id: Digest,
    /// Who did it.
    pub operator: Principal,
    /// When, in seconds since 1970, by the operator's clock.
    pub unix_time_s: u64,
    /// What was asked.
    pub description: String,
    /// Why it was refused, if it was.
    pub error: Option<String>,
    /// Whose signatures the order carries as approvals.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub approvers: Vec<Principal>,
    /// The name of the task that the order names, if any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub task: Option<String>,
}

impl OperationRecord {
    /// Describes `order`, which has taken effect unless there is an `error`.
    pub(super) fn new(order: &Signed<Order>, error: Option<String>) -> Self {
        Self {
            id: order.statement.id,
            operator: order.signer,
            unix_time_s: order.statement.unix_time_s,
            description: order.statement.operation.to_string(),
            task: (order.statement.operation.split_task().0).map(|task| task.name.clone()),
            error,
            approvers: Vec::from_iter(
                (order.statement.approvals.iter()).flat_map(|it| it.signatures.keys().copied()),
            ),
        }
    }
}

/// The operators' keys, and the orders that took effect. A refused order is not part of the chain.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct OperatorChain {
    /// The task whose [view](Signed::to_view) `orders` are in, unless that is the default one.
    pub(crate) task: Option<TaskId>,
    pub(crate) charter: Option<Charter>,
    /// The operators that orders have added to those of the charter.
    pub(crate) added_keys: BTreeMap<Principal, PublicKey>,
    pub(crate) orders: Vec<Arc<Signed<Order>>>,
    pub(crate) head: Digest,
    /// An operator without an entry is an admin without a site.
    pub(crate) grants: BTreeMap<Principal, Grant>,
    /// `None` until `consortium.toml` or an order sets it. One admin then suffices.
    pub(crate) approval_threshold: Option<u32>,
    /// Under a threshold above 1, the length of each operator's orders without approvals since its key was last pinned.
    pub(crate) unapproved_bytes: BTreeMap<Principal, u64>,
    pub(crate) index: ChainIndex,
}

impl OperatorChain {
    /// Starts the chain of a cluster. If that was founded in version 1, its first order must be [`Operation::Upgrade`].
    pub fn new(consortium: &Consortium) -> Self {
        let (charter, sites) = (consortium.get_founding_charter(), &consortium.admin_sites);
        let mut head = (charter.as_ref().map(Charter::compute_digest)).unwrap_or_default();
        // No order of the cluster then verifies under a file with another threshold or other sites.
        if let Some(threshold) = consortium.approval_threshold {
            let founding = ("proofgate/founding/v1", head, threshold, sites);
            head = Digest::compute(&encoding::encode(&founding));
        }
        let create_grant = |(&admin, &site)| (admin, Grant::create_admin(Some(site)));
        Self {
            task: consortium.task,
            charter,
            head,
            grants: sites.iter().map(create_grant).collect(),
            approval_threshold: consortium.approval_threshold,
            ..Self::default()
        }
    }

    /// Returns the chain of `orders` without checking them, for a reader that has had them verified.
    pub fn from_unverified(orders: Vec<Arc<Signed<Order>>>) -> Self {
        let mut chain = Self::default();
        orders.into_iter().for_each(|order| chain.push(order));
        chain
    }

    /// Returns the charter, unless the cluster is of version 1 and awaits its upgrade.
    pub fn get_charter(&self) -> Option<&Charter> {
        self.charter.as_ref()
    }

    /// Returns the digest that the next order must name.
    pub fn get_head(&self) -> Digest {
        self.head
    }

    /// Returns the orders that took effect, oldest first.
    pub fn get_orders(&self) -> &[Arc<Signed<Order>>] {
        &self.orders
    }

    /// Lists the orders with their digests, which it reads from their successors.
    pub(crate) fn list_orders_with_digests(
        &self,
    ) -> impl Iterator<Item = (&Arc<Signed<Order>>, Digest)> {
        let successors = self.orders.iter().skip(1);
        let digests = successors.map(|order| order.statement.previous);
        self.orders.iter().zip(digests.chain([self.head]))
    }

    /// Returns the model that round 1 trains, unless version 1 has loaded it.
    pub fn find_initial_model(&self) -> Option<crate::ModelState> {
        (self.orders.iter().rev()).find_map(|order| match order.statement.operation {
            Operation::LoadModel { state, .. } => Some(state),
            _ => None,
        })
    }

    /// Returns the settings of the latest order that sets them.
    pub fn find_settings(&self) -> Option<&RoundSettings> {
        self.orders
            .iter()
            .rev()
            .find_map(|order| get_settings(order))
    }

    /// Returns whether an order has set the settings.
    pub fn has_settings(&self) -> bool {
        self.find_settings().is_some()
    }

    /// Returns the settings of the round of `announcement`, and then all later ones. `None` means that
    /// it names no order of this chain, as a round of version 1 does.
    pub fn list_settings_since(&self, announcement: &Announcement) -> Option<Vec<RoundSettings>> {
        let head = announcement.operator_chain?;
        let order_count = match head == self.head {
            true => self.orders.len(),
            false => (self.orders.iter()).rposition(|order| order.statement.previous == head)?,
        };
        let (earlier, later) = self.orders.split_at(order_count);
        let own = earlier.iter().rev().find_map(|order| get_settings(order));
        let mut settings = vec![own.cloned().unwrap_or_else(RoundSettings::create_initial)];
        settings.extend(
            later
                .iter()
                .filter_map(|order| get_settings(order).cloned()),
        );
        Some(settings)
    }

    /// Returns the pinned key of `operator`, who may since have been revoked.
    pub fn get_key(&self, operator: Principal) -> Option<PublicKey> {
        let added_key = || self.added_keys.get(&operator).copied();
        self.charter.as_ref()?.find_key(operator).or_else(added_key)
    }

    /// Returns the grant of `operator`, who may since have been revoked. It names the tasks that this chain shows.
    pub fn get_grant(&self, operator: Principal) -> Option<Grant> {
        let grant = self.grants.get(&operator).cloned();
        let grant = grant.map(|it| it.resolve_aliases(self.list_tasks()));
        (self.get_key(operator)).map(|_| grant.unwrap_or(Grant::create_admin(None)))
    }

    /// Returns the number of sites whose admins must approve an order.
    pub fn get_approval_threshold(&self) -> u32 {
        self.approval_threshold.unwrap_or(1).max(1)
    }

    /// Returns whether the founders or an order have chosen the approval threshold.
    pub fn has_approval_threshold(&self) -> bool {
        self.approval_threshold.is_some()
    }

    /// Lists all operators with their pinned keys.
    pub fn list_operators(&self) -> impl Iterator<Item = (Principal, PublicKey)> {
        let founders = self.charter.iter().flat_map(|charter| &charter.operators);
        (founders.map(|operator| (operator.get_principal(), operator.key))).chain(
            self.added_keys
                .iter()
                .map(|(&operator, &key)| (operator, key)),
        )
    }

    /// Lists the pinned keys of all operators.
    pub(super) fn list_keys(&self) -> impl Iterator<Item = PublicKey> {
        self.list_operators().map(|(_, key)| key)
    }

    /// Checks that an operator signed `signed`. The caller checks its role, and that it is not revoked.
    pub fn verify<T: Statement>(&self, signed: &Signed<T>) -> Result<(), Violation> {
        let key = self.get_key(signed.signer);
        signed.verify(key.ok_or(Violation::UnknownSigner(signed.signer))?)
    }

    /// Checks the cluster and the signature of `order`. An upgrade brings the key that signs it.
    pub fn verify_order(
        &self,
        order: &Signed<Order>,
        committees: &crate::CommitteeChain,
    ) -> Result<(), Violation> {
        let (signer, domain) = (order.signer, Order::DOMAIN);
        if order.statement.cluster_id != committees.get_cluster_id() {
            return Err(Violation::WrongContext { signer, domain });
        }
        let Operation::Upgrade(upgrade) = &order.statement.operation else {
            return self.verify(order);
        };
        let is_endorsed = committees.verify_charter(&upgrade.charter).is_ok();
        let key = upgrade.charter.statement.find_key(signer);
        let key = key.filter(|_| is_endorsed);
        order.verify(key.ok_or(Violation::UnknownSigner(signer))?)
    }

    /// Appends `order`, which is verified, names the head and has taken effect.
    pub(crate) fn push(&mut self, order: Arc<Signed<Order>>) {
        let digest = order.statement.compute_digest();
        self.push_with_digest(order, digest);
    }

    /// Does the same as [`Self::push`], for an order whose `digest` is known.
    pub(super) fn push_with_digest(&mut self, order: Arc<Signed<Order>>, digest: Digest) {
        // A sealed order can be longer than the original, and no replay may count more than the cluster did.
        let is_sealed = matches!(order.statement.get_signed_operation(), Operation::Sealed(_));
        if order.statement.approvals.is_none() && self.get_approval_threshold() > 1 && !is_sealed {
            *self.unapproved_bytes.entry(order.signer).or_default() +=
                encoding::count_bytes(&order) as u64;
        }
        match &order.statement.operation {
            Operation::Upgrade(upgrade) if self.charter.is_none() => {
                self.charter = Some(upgrade.charter.statement.clone())
            }
            Operation::AddOperator(operator) => {
                let principal = operator.get_principal();
                self.added_keys.entry(principal).or_insert(operator.key);
            }
            Operation::SetOperator(operator, grant) => {
                let principal = operator.get_principal();
                if self.get_key(principal).is_none() {
                    self.added_keys.insert(principal, operator.key);
                }
                self.unapproved_bytes.remove(&principal);
                self.grants.insert(principal, grant.clone());
            }
            &Operation::SetApprovalThreshold(threshold) => {
                self.approval_threshold = Some(threshold)
            }
            _ => {}
        }
        let order = order.to_view(self.task);
        (self.index).add_operation(self.orders.len(), &order.statement.operation);
        self.head = digest;
        self.orders.push(order);
    }
}

fn get_settings(order: &Signed<Order>) -> Option<&RoundSettings> {
    order.statement.operation.find_settings()
}
