//! Models that the admins have approved under a tag, such as `production`.
//!
//! A promotion is an order, and is read from the operators' chain. So whatever keeps that chain keeps the promotions,
//! and every coordinator keeps their blobs. A reader may not see the chain: a majority signs a [`PromotionRecord`] for it.

use std::{collections::BTreeSet, fmt, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{ClusterState, Operation, OperationError, OperatorChain, Order};
use crate::{
    Certificate, CommitteeChain, Digest, Endorsed, ModelState, Principal, SignatureError, Signed,
    Statement,
};

const MAX_TAG_BYTES: usize = 64;

/// What admins sign to give a model a tag.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promotion {
    /// The tag. It names the model of its latest promotion.
    pub tag: String,
    /// The cluster that has trained the model. After a restore, that is an earlier one.
    pub source_cluster: Digest,
    /// The round of that cluster whose certificate names `state`; 0 is its initial model.
    pub round: u64,
    /// The model and its optimizer state. Their blobs are durable on a majority.
    pub state: ModelState,
}

impl Promotion {
    /// Checks that `tag` has 1 to 64 ASCII letters, digits, `-`, `_` and `.`.
    pub fn check_tag(tag: &str) -> Result<(), OperationError> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        ((1..=MAX_TAG_BYTES).contains(&tag.len()) && tag.bytes().all(is_allowed))
            .then_some(())
            .ok_or_else(|| {
                OperationError::InvalidTag(tag.chars().take(MAX_TAG_BYTES + 1).collect())
            })
    }

    /// Checks the tag and, if the model is from the cluster `cluster_id`, that its round has certified it. Only the
    /// approvers vouch for the model of another cluster.
    fn check_source(
        &self,
        cluster_id: Digest,
        chain: &OperatorChain,
        certificates: &[Arc<Endorsed<Certificate>>],
    ) -> Result<(), OperationError> {
        Self::check_tag(&self.tag)?;
        if self.source_cluster != cluster_id {
            return Ok(());
        }
        let is_certified = match self.round.checked_sub(1) {
            None => chain.get_orders().iter().any(|order| {
                matches!(order.statement.operation, Operation::LoadModel { state, .. } if state == self.state)
            }),
            Some(index) => {
                let certificate = certificates.get(index as usize);
                let certificate = certificate.ok_or(OperationError::NotEnded(self.round))?;
                certificate.statement.state == self.state
            }
        };
        is_certified
            .then_some(())
            .ok_or(OperationError::UncertifiedModel(self.round))
    }
}

impl fmt::Display for Promotion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "promote model {} of round {} in cluster {:.16} to {:?}",
            self.state.model.hash, self.round, self.source_cluster, self.tag
        )
    }
}

/// What a coordinator signs for a reader: that a promotion has taken effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PromotionRecord {
    /// The cluster in which it was ordered.
    pub cluster_id: Digest,
    /// The version of the committee that signs.
    pub committee_version: u32,
    /// The promotion.
    pub promotion: Promotion,
    /// Its position among the promotions of its tag, from 1.
    pub number: u64,
    /// When it was ordered, in seconds since 1970, by the operator's clock.
    pub unix_time_s: u64,
    /// The admins that have approved it.
    pub approvers: BTreeSet<Principal>,
}

impl Statement for PromotionRecord {
    const DOMAIN: &'static str = "proofgate/promotion/v1";
}

impl CommitteeChain {
    /// Checks that a majority of the committee that `record` names has signed it, for this cluster.
    pub fn verify_promotion(
        &self,
        record: &Endorsed<PromotionRecord>,
    ) -> Result<(), SignatureError> {
        let version = record.statement.committee_version;
        self.check_cluster(record.statement.cluster_id)?;
        let committee = self.list_committees().nth(version as usize);
        record.verify(committee.ok_or(SignatureError::CommitteeOutOfOrder(version))?)
    }
}

impl OperatorChain {
    /// Lists the promotions, oldest first, each with its order and the index of that.
    pub fn list_promotions(
        &self,
    ) -> impl DoubleEndedIterator<Item = (usize, &Signed<Order>, &Promotion)> {
        let indexes = self.index.promotions.iter();
        let orders = indexes.filter_map(|&index| Some((index, self.orders.get(index)?)));
        orders.filter_map(|(index, order)| match &order.statement.operation {
            Operation::Promote(promotion) => Some((index, &**order, promotion)),
            _ => None,
        })
    }

    /// Checks each promotion against its round among the verified `certificates`, which may end before later orders.
    pub fn verify_promotions(
        &self,
        cluster_id: Digest,
        certificates: &[Arc<Endorsed<Certificate>>],
    ) -> Result<(), OperationError> {
        let promotions = self.list_promotions().map(|(.., promotion)| promotion);
        (promotions.filter(|it| it.round <= certificates.len() as u64))
            .try_for_each(|it| it.check_source(cluster_id, self, certificates))
    }

    /// Lists the records of the promotions to `tag`, oldest first, as the latest of `committees` signs them.
    pub fn list_promotion_records(
        &self,
        committees: &CommitteeChain,
        tag: &str,
    ) -> impl Iterator<Item = PromotionRecord> {
        let committee = committees.get_latest();
        let tagged = self.list_promotions().filter(move |(.., it)| it.tag == tag);
        (tagged.zip(1..)).map(|((_, order, promotion), number)| PromotionRecord {
            cluster_id: committee.cluster_id,
            committee_version: committee.version,
            promotion: promotion.clone(),
            number,
            unix_time_s: order.statement.unix_time_s,
            approvers: match &order.statement.approvals {
                Some(approvals) => approvals.signatures.keys().copied().collect(),
                None => [order.signer].into(),
            },
        })
    }
}

impl ClusterState {
    /// Returns the record of the latest promotion to `tag`.
    pub fn find_promotion(&self, tag: &str) -> Option<PromotionRecord> {
        let records = (self.operator_chain).list_promotion_records(&self.committees, tag);
        records.last()
    }

    /// Lists the promotions whose models are kept, oldest first.
    pub(super) fn list_promotions(&self) -> impl DoubleEndedIterator<Item = &Promotion> {
        (self.operator_chain.list_promotions()).map(|(.., promotion)| promotion)
    }

    /// Checks the tag of `promotion`, and that its round has certified its model. Only a restore names another cluster.
    pub fn check_promotion(&self, promotion: &Promotion) -> Result<(), OperationError> {
        let cluster_id = self.committees.get_latest().cluster_id;
        if promotion.source_cluster != cluster_id && self.get_next_round_number() > 1 {
            return Err(OperationError::ModelAfterFirstRound);
        }
        promotion.check_source(cluster_id, &self.operator_chain, &self.certificates)
    }
}
