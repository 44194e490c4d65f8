//! The coordinators' replies to one plan, and what the leader concludes from them.
//!
//! A fold that is late is overdue only if another one could be faster: if one site keeps a majority waiting, or if
//! nothing has arrived for long. Any other delay is a full link or CPU, which a second fold would share.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use itertools::Itertools;

use crate::{
    Committee, CoordinatorId, Endorsed, NodeRegistry, Principal, Signed, state::CheckedFold,
    timeouts::AdaptiveTimeout,
};

/// A coordinator that receives fewer bytes per second gets only pings and hashes.
const MIN_LINK_RATE: f64 = 62_500.0;
/// A coordinator has stalled after this many hedge delays without progress.
const STALL_POLL_COUNT: u32 = AdaptiveTimeout::MAX_FACTOR;

/// Why a coordinator has not stored a fold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FoldError {
    /// This adder is unreachable or revoked, or lacks a body.
    Holder(Principal),
    /// These nodes of two sites have returned different sums of the same bodies.
    Mismatch(Principal, Principal),
    /// No coordinator that is up has the base.
    BaseMissing,
    /// The coordinator cannot write the sum, or its log has no use for it.
    NoMajority,
    /// An adder has failed to read a body from this source.
    Unreadable(Principal),
}

/// A coordinator's answer to a plan.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FoldReply {
    /// It has checked and synced this fold.
    Stored(Box<Signed<CheckedFold>>),
    /// It is still at work after the hedge delay, and the leader asks again.
    Running {
        /// The nodes with an old unanswered call.
        late_nodes: Vec<Principal>,
        /// Whether sums have arrived during that delay.
        is_receiving: bool,
    },
    /// It has stopped.
    Failed(FoldError),
}

/// What a majority of the replies shows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FoldOutcome {
    /// A majority has signed this fold.
    Stored(Arc<Endorsed<CheckedFold>>),
    /// No majority can store it until these nodes answer, and a fold without them could be faster.
    Overdue(BTreeSet<Principal>),
    /// No majority can store it. It holds the errors that several members report, or else all.
    Failed(Vec<FoldError>),
}

impl FoldReply {
    /// Returns the reply of a coordinator that has received `received_bytes` of sums within `period`.
    pub fn from_progress(
        late_nodes: impl IntoIterator<Item = Principal>,
        received_bytes: u64,
        period: Duration,
    ) -> Self {
        Self::Running {
            late_nodes: late_nodes.into_iter().unique().collect(),
            is_receiving: received_bytes as f64 > MIN_LINK_RATE * period.as_secs_f64(),
        }
    }
}

/// The latest reply of each member.
pub struct FoldTally {
    committee: Arc<Committee>,
    registry: Arc<NodeRegistry>,
    members: BTreeMap<CoordinatorId, MemberState>,
}

#[derive(Default)]
struct MemberState {
    /// It is `None` for a member that the leader cannot reach.
    reply: Option<FoldReply>,
    has_failed_poll: bool,
    /// The number of its latest replies that show no progress.
    idle_poll_count: u32,
}

impl MemberState {
    /// Lists the nodes without which this member would go on, unless it has stopped for another cause.
    fn list_awaited(&self) -> Option<&[Principal]> {
        match self.reply.as_ref()? {
            FoldReply::Stored(_) => Some(&[]),
            FoldReply::Running { late_nodes, .. } => Some(late_nodes),
            FoldReply::Failed(FoldError::Holder(node) | FoldError::Unreadable(node)) => {
                Some(std::slice::from_ref(node))
            }
            FoldReply::Failed(_) => None,
        }
    }

    fn is_receiving(&self) -> bool {
        matches!(self.reply, Some(FoldReply::Running { is_receiving, .. }) if is_receiving)
    }

    fn has_stalled(&self) -> bool {
        self.idle_poll_count >= STALL_POLL_COUNT
    }
}

impl FoldTally {
    /// Starts without a reply.
    pub fn new(committee: Arc<Committee>, registry: Arc<NodeRegistry>) -> Self {
        Self {
            committee,
            registry,
            members: BTreeMap::new(),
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
        let state = self.members.entry(member).or_default();
        // The job outlives a poll, so only a second failed one in a row shows that its coordinator is gone.
        if std::mem::replace(&mut state.has_failed_poll, reply.is_none()) || reply.is_some() {
            state.reply = reply;
            // A single site can send pings forever, so only bytes from several are progress.
            let awaited = state.list_awaited().unwrap_or_default();
            let site_count = self.registry.count_sites(awaited.iter().copied());
            let is_idle = site_count == 1 || (site_count > 1 && !state.is_receiving());
            state.idle_poll_count = (state.idle_poll_count + 1) * u32::from(is_idle);
        }
        let leading = self.find_leading_fold();
        let majority = self.committee.get_majority();
        if (leading.as_ref()).is_some_and(|it| it.signatures.len() >= majority) {
            return leading.map(Arc::new).map(FoldOutcome::Stored);
        }
        let leading = leading.map(|it| it.statement);
        let (mut errors, mut unreachable_count, mut late_count) = (Vec::new(), 0, 0);
        for state in self.members.values() {
            match &state.reply {
                Some(FoldReply::Stored(signed)) if Some(signed.statement) == leading => {}
                Some(FoldReply::Stored(_)) => errors.push(FoldError::NoMajority),
                Some(FoldReply::Running { late_nodes, .. }) => {
                    late_count += usize::from(!late_nodes.is_empty())
                }
                Some(FoldReply::Failed(error)) => errors.push(*error),
                None => unreachable_count += 1,
            }
        }
        let spare_count = self.committee.members.len() - majority;
        let stopped_count = errors.len() + unreachable_count;
        if stopped_count > spare_count && !errors.is_empty() {
            return Some(FoldOutcome::Failed(select_confirmed(errors).collect()));
        }
        let late_nodes = self.select_late_nodes();
        (stopped_count + late_count > spare_count && !late_nodes.is_empty())
            .then_some(FoldOutcome::Overdue(late_nodes))
    }

    /// Returns the nodes that another fold should do without.
    fn select_late_nodes(&self) -> BTreeSet<Principal> {
        let awaited = self.members.values().filter_map(MemberState::list_awaited);
        let sites = awaited.flatten().map(|&node| self.registry.get_site(node));
        // The members of a pair's sites take its sum from their own site, so one of them alone may name that for its own slow link.
        let find_delayed = |site| {
            let is_local = |&node: &Principal| self.registry.get_site(node) == site;
            let (delayed, timely): (Vec<_>, Vec<_>) = (self.members.values())
                .filter(|it| it.list_awaited().is_some_and(|it| it.iter().all(is_local)))
                .partition(|it| it.list_awaited() != Some(&[]));
            let is_confirmed = delayed.len() > 1 || delayed.iter().any(|it| !it.is_receiving());
            (is_confirmed && delayed.len() + timely.len() >= self.committee.get_majority())
                .then_some(delayed)
        };
        let delayed = sites.unique().filter_map(find_delayed).max_by_key(Vec::len);
        let has_stalled = self.members.values().any(MemberState::has_stalled);
        let witnesses = delayed.unwrap_or_else(|| {
            let is_witness = |it: &&MemberState| {
                it.has_stalled() || !it.is_receiving() || it.list_awaited() == Some(&[])
            };
            let witnesses = Vec::from_iter(self.members.values().filter(is_witness));
            // A lying member cannot make a fold overdue while the others make progress.
            match has_stalled && witnesses.len() >= self.committee.get_majority() {
                true => witnesses,
                false => Vec::new(),
            }
        });
        let awaited = witnesses.into_iter().filter_map(MemberState::list_awaited);
        select_confirmed(awaited.flat_map(|nodes| nodes.iter().copied().unique())).collect()
    }

    /// Returns the fold with the most signatures.
    fn find_leading_fold(&self) -> Option<Endorsed<CheckedFold>> {
        let signed = (self.members.iter()).filter_map(|(&member, state)| match &state.reply {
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

/// Lists the `votes` that occur several times, or all if none does. A lying coordinator's victim is named only by that one.
fn select_confirmed<T: Ord>(votes: impl IntoIterator<Item = T>) -> impl Iterator<Item = T> {
    let counted = votes.into_iter().sorted().dedup_with_count();
    let confirmed = counted.max_set_by_key(|&(count, _)| count > 1);
    confirmed.into_iter().map(|(_, vote)| vote)
}
