//! The coordinators' replies to one plan, and what the leader concludes from them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use itertools::Itertools;

use crate::{
    Committee, CoordinatorId, Endorsed, NodeRegistry, Principal, Signed, state::CheckedFold,
};

/// A coordinator that receives fewer bytes per second gets only pings and hashes.
const MIN_LINK_RATE: f64 = 62_500.0;

/// Why a coordinator has not stored a fold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FoldError {
    /// This adder or source is late or unreachable, or lacks a body.
    Holder(Principal),
    /// These nodes of two sites have returned different sums of the same bodies.
    Mismatch(Principal, Principal),
    /// No coordinator that is up has the base.
    BaseMissing,
    /// The coordinator cannot write the sum, or its log has no use for it.
    NoMajority,
}

/// A coordinator's answer to a plan.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FoldReply {
    /// It has checked and synced this fold.
    Stored(Box<Signed<CheckedFold>>),
    /// It is still at work, and the leader asks again.
    Running {
        /// The result of [`select_late_nodes`].
        late_nodes: Vec<Principal>,
    },
    /// It has stopped.
    Failed(FoldError),
}

/// What a majority of the replies shows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FoldOutcome {
    /// A majority has signed this fold.
    Stored(Arc<Endorsed<CheckedFold>>),
    /// No majority can store it until late nodes answer. It holds the most frequent causes.
    Overdue(Vec<FoldError>),
    /// No majority can store it. It holds the most frequent errors.
    Failed(Vec<FoldError>),
}

/// Returns those of the nodes with an old unanswered call that another plan should replace. If calls to several
/// sites are late while bytes arrive, the coordinator's own link is the limit, and another plan would only add load.
pub fn select_late_nodes(
    unanswered: impl Iterator<Item = Principal>,
    (received_bytes, period): (u64, Duration),
    registry: &NodeRegistry,
) -> Vec<Principal> {
    let nodes = Vec::from_iter(unanswered.unique());
    let is_receiving = received_bytes as f64 > MIN_LINK_RATE * period.as_secs_f64();
    match is_receiving && registry.count_sites(nodes.iter().copied()) > 1 {
        true => Vec::new(),
        false => nodes,
    }
}

/// The latest reply of each member.
pub struct FoldTally {
    committee: Arc<Committee>,
    /// `None` stands for a member that the leader cannot reach.
    replies: BTreeMap<CoordinatorId, Option<FoldReply>>,
}

impl FoldTally {
    /// Starts without a reply.
    pub fn new(committee: Arc<Committee>) -> Self {
        Self {
            committee,
            replies: BTreeMap::new(),
        }
    }

    /// Records the `reply` of `member`, or that its call has failed. Returns the outcome, if there is one by now.
    pub fn record_reply(
        &mut self,
        member: CoordinatorId,
        mut reply: Option<FoldReply>,
    ) -> Option<FoldOutcome> {
        let key = self.committee.find_member(member)?.signing_key;
        if matches!(&reply, Some(FoldReply::Stored(signed)) if signed.verify(key).is_err()) {
            reply = Some(FoldReply::Failed(FoldError::NoMajority));
        }
        self.replies.insert(member, reply);
        let leading = self.find_leading_fold();
        let majority = self.committee.get_majority();
        if (leading.as_ref()).is_some_and(|it| it.signatures.len() >= majority) {
            return leading.map(Arc::new).map(FoldOutcome::Stored);
        }
        let (mut errors, mut stopped_count, mut late_count) = (Vec::new(), 0, 0);
        for reply in self.replies.values() {
            match reply {
                Some(FoldReply::Stored(signed))
                    if (leading.as_ref()).is_some_and(|it| it.statement == signed.statement) => {}
                Some(FoldReply::Running { late_nodes }) => {
                    errors.extend(late_nodes.iter().copied().unique().map(FoldError::Holder));
                    late_count += usize::from(!late_nodes.is_empty());
                }
                _ => {
                    errors.extend(reply.as_ref().map(|reply| match reply {
                        FoldReply::Failed(error) => *error,
                        _ => FoldError::NoMajority,
                    }));
                    stopped_count += 1;
                }
            }
        }
        // A slow reducer's site is named by all, and a lying coordinator's victim only by that one.
        let counted = errors.into_iter().sorted().dedup_with_count();
        let most_frequent = counted.max_set_by_key(|&(count, _)| count);
        let errors = Vec::from_iter(most_frequent.into_iter().map(|(_, error)| error));
        let spare_count = self.committee.members.len() - majority;
        match errors.is_empty() || stopped_count + late_count <= spare_count {
            true => None,
            false if stopped_count > spare_count => Some(FoldOutcome::Failed(errors)),
            false => Some(FoldOutcome::Overdue(errors)),
        }
    }

    /// Returns the fold with the most signatures.
    fn find_leading_fold(&self) -> Option<Endorsed<CheckedFold>> {
        let signed = (self.replies.iter()).filter_map(|(&member, reply)| match reply {
            Some(FoldReply::Stored(signed)) => Some((member, signed)),
            _ => None,
        });
        let collect_signatures = |statement| Endorsed {
            statement,
            signatures: (signed.clone().filter(|(_, it)| it.statement == statement))
                .map(|(member, it)| (member, it.signature))
                .collect(),
        };
        (signed.clone())
            .map(|(_, it)| collect_signatures(it.statement))
            .max_by_key(|endorsed| endorsed.signatures.len())
    }
}
