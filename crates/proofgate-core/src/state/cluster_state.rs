//! The data that every coordinator replicates. The other modules of `state` add its transitions and queries.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use super::{
    order::{OperationRecord, OperatorChain},
    roster::Roster,
    round::Round,
};
use crate::{
    Announcement, Certificate, Committee, CommitteeChain, CoordinatorId, Endorsed, Member,
    ModelState, NodeRegistry, RoundSettings, Signed, TaskId, signer::SubsetKey,
};

/// The whole replicated state, which is also that of the default task. Only log entries change it.
///
/// Each further task is another value of this type, in `tasks`. It has the cluster's nodes and orders, and no
/// `operations` or `tasks` of its own.
#[derive(Clone, Debug, PartialEq)]
pub struct ClusterState {
    /// The committees, past and present.
    pub committees: CommitteeChain,
    /// The members that take over between two rounds, once no newcomer is awaited.
    pub next_members: Option<Vec<Member>>,
    /// The one of `next_members` that has not reported yet that it holds the log and the model.
    pub awaited_newcomer: Option<CoordinatorId>,
    /// The committee that awaits the signatures of the latest one. No round opens meanwhile.
    pub next_committee: Option<Endorsed<Committee>>,
    /// The banks and the exclusions.
    pub roster: Arc<Roster>,
    /// The key and the site of every node.
    pub registry: Arc<NodeRegistry>,
    /// The operators' keys and their orders.
    pub operator_chain: OperatorChain,
    /// The settings of the next round.
    pub settings: RoundSettings,
    /// The number of rounds that may still open; `None` is unlimited and 0 is paused.
    pub round_limit: Option<u64>,
    /// The latest certified model, with its dimension.
    pub model: Option<(ModelState, u64)>,
    /// The subset keys of the next round, by index.
    pub next_subset_keys: BTreeMap<u32, Signed<SubsetKey>>,
    /// The round that is not yet certified.
    pub round: Option<Round>,
    /// The retained certified rounds, oldest first.
    pub archive: VecDeque<Arc<Round>>,
    /// The announcements of the published rounds that have left the archive and are still retained, oldest first.
    pub retained_announcements: Vec<Arc<Endorsed<Announcement>>>,
    /// The certificate of every round; that of round `n` is at index `n - 1`.
    pub certificates: Vec<Arc<Endorsed<Certificate>>>,
    /// Every operator action.
    pub operations: Vec<Arc<OperationRecord>>,
    /// The further tasks.
    pub tasks: BTreeMap<TaskId, ClusterState>,
}
