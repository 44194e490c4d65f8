//! What the leader knows of the nodes from their heartbeats.

use std::{collections::BTreeSet, time::Duration};

use crate::{
    BankId, Principal, Role, SubmissionId,
    detector::{Capabilities, Cause, Health, is_node_unknown},
    timeouts::{NODE_DOWN_TIMEOUT, NODE_LOST_TIMEOUT, Timeouts},
};

/// The state of the ingest roles at one instant. Every coordinator has that role.
#[derive(Clone, Debug)]
pub struct ClusterHealth {
    /// The timeouts at the measured round trip.
    pub timeouts: Timeouts,
    /// The ingest roles that the leader has heard of.
    pub nodes: Vec<NodeHealth>,
    /// The silence of a node that is not in `nodes`: the time since the leader took over.
    pub unlisted_silence: Duration,
    /// The part of it in which the leader was itself late.
    pub unlisted_excused_time: Duration,
    /// Whether enough ingest roles, at two sites, are up to store a body.
    pub can_store_bodies: bool,
    /// The holders from which direct reads of the round's bodies have failed.
    pub unreadable_holders: BTreeSet<Principal>,
}

/// The latest heartbeat of one ingest role.
#[derive(Clone, Debug)]
pub struct NodeHealth {
    /// The node.
    pub node: Principal,
    /// Changes whenever the node starts.
    pub incarnation: u64,
    /// The time since the heartbeat.
    pub silence: Duration,
    /// The part of it in which the leader was itself late. That excuses banks, but is no evidence against the node.
    pub excused_time: Duration,
    /// Whether banks' connections or headers wait for the node.
    pub is_overloaded: bool,
    /// Whether it is a coordinator whose CPU has recently kept banks waiting.
    pub has_late_threads: bool,
    /// What the failure detector has concluded.
    pub capabilities: Capabilities,
    /// Whether uploads wait for the service.
    pub is_backlogged: bool,
    /// Whether placement sends it new bodies: it is not down, ejected or a spare coordinator.
    pub is_upload_target: bool,
    /// The uploads from banks that the node has open.
    pub uploads: Vec<UploadProgress>,
    /// The unfinished uploads whose connections have closed, each with the milliseconds since its last byte.
    pub closed_uploads: Vec<(SubmissionId, u32)>,
    /// The number of whole bodies that this incarnation has received. A bank counts once per round.
    pub completed_upload_count: u64,
    /// The latest poll that this coordinator has received for each missing body.
    pub bank_polls: Vec<BankPoll>,
    /// The banks that download a model of the round's task from the node, or a step toward one.
    pub downloading_banks: Vec<BankId>,
}

/// A bank's request to log its header, or for the outcome. It shows that the bank is up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BankPoll {
    /// The submission.
    pub submission: SubmissionId,
    /// The round trip that the bank has reported.
    pub round_trip_ms: Option<u32>,
    /// The time since the request.
    pub age_ms: u32,
}

/// One upload from a bank, from its first message until the body is logged as stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UploadProgress {
    /// The submission.
    pub submission: SubmissionId,
    /// The bytes of the body that the node has.
    pub received_bytes: u64,
    /// Whether the node, not the bank, is the slow side.
    pub is_blocked: bool,
    /// For how long the node has been waiting for the bank's next byte.
    pub idle_ms: u32,
}

impl NodeHealth {
    /// Returns whether banks may have to upload elsewhere. A slow upload does not cause that.
    pub(super) fn is_impaired(&self) -> bool {
        self.silence >= NODE_DOWN_TIMEOUT || !self.capabilities.storing.is_healthy()
    }

    /// Returns whether the node is known to refuse uploads, so that it cannot delay any.
    pub(super) fn refuses_uploads(&self) -> bool {
        matches!(self.capabilities.storing, Health::Down(cause) if cause != Cause::Silent)
    }
}

impl ClusterHealth {
    /// Returns the time since the latest heartbeat of `node`.
    pub fn get_silence(&self, node: Principal) -> Duration {
        let listed = self.nodes.iter().find(|health| health.node == node);
        listed.map_or(self.unlisted_silence, |health| health.silence)
    }

    /// Returns whether `node` has sent a heartbeat within [`NODE_DOWN_TIMEOUT`].
    pub fn is_up(&self, node: Principal) -> bool {
        self.get_silence(node) < NODE_DOWN_TIMEOUT
    }

    /// Returns the silence of `node` on the [`ObserverClock`](crate::detector::ObserverClock).
    pub fn get_observed_silence(&self, node: Principal) -> Duration {
        let listed = self.nodes.iter().find(|health| health.node == node);
        let excused_time = listed.map_or(self.unlisted_excused_time, |it| it.excused_time);
        self.get_silence(node).saturating_sub(excused_time)
    }

    /// Returns whether a timely leader has not heard `node` for [`NODE_DOWN_TIMEOUT`].
    pub fn is_known_down(&self, node: Principal) -> bool {
        self.get_observed_silence(node) >= NODE_DOWN_TIMEOUT
    }

    pub(super) fn is_lagging(&self, node: Principal) -> bool {
        (self.nodes.iter()).any(|health| health.node == node && health.capabilities.is_lagging())
    }

    /// Returns whether `node` has missed several heartbeats.
    pub fn is_suspect(&self, node: Principal) -> bool {
        self.get_silence(node) >= self.timeouts.node_suspect
    }

    /// Returns whether a timely leader has not heard `node` for [`NODE_LOST_TIMEOUT`].
    pub fn is_lost(&self, node: Principal) -> bool {
        self.get_observed_silence(node) >= NODE_LOST_TIMEOUT
    }

    pub(super) fn list_live_nodes(&self) -> impl Iterator<Item = &NodeHealth> {
        self.nodes
            .iter()
            .filter(|health| health.silence < NODE_DOWN_TIMEOUT)
    }

    /// Lists the nodes that are silent, overloaded or backlogged.
    pub(super) fn list_impaired_nodes(&self) -> impl Iterator<Item = Principal> {
        let is_impaired = |health: &&NodeHealth| {
            let is_silent = self.is_suspect(health.node)
                && !is_node_unknown(Some(health.silence), self.unlisted_silence);
            health.is_overloaded || health.is_backlogged || is_silent
        };
        self.nodes
            .iter()
            .filter(is_impaired)
            .map(|health| health.node)
    }

    /// Returns whether uploads wait at most of the nodes that take them.
    pub fn has_common_backlog(&self) -> bool {
        let targets = || self.list_live_nodes().filter(|it| it.is_upload_target);
        2 * targets().filter(|it| it.is_backlogged).count() > targets().count()
    }

    /// Returns whether banks' connections wait on most of the dedicated ingest nodes.
    pub(super) fn is_ingest_overloaded(&self) -> bool {
        let (overloaded, healthy): (Vec<_>, Vec<_>) = self
            .list_live_nodes()
            .filter(|health| health.node.role == Role::Ingest && !health.refuses_uploads())
            .partition(|health| health.is_overloaded);
        overloaded.len() > healthy.len()
    }

    /// Returns whether `node` has a backlog, or went silent so recently that banks may still wait for it. The uploads that
    /// wait for the threads of an overloaded target are in no backlog yet, and the other nodes tell their banks to stay.
    pub(super) fn may_delay_uploads(&self, node: &NodeHealth) -> bool {
        !node.refuses_uploads()
            && !self.is_lost(node.node)
            && (node.is_backlogged
                || (node.is_overloaded && node.is_upload_target)
                || self.is_suspect(node.node))
    }

    /// Returns whether a node may delay a body for which `is_missing` holds. A slow node outside the placement
    /// delays only the bodies that it lists: a hung disk keeps uploads blocked after their banks have moved on.
    pub(super) fn are_uploads_delayed(&self, is_missing: impl Fn(&SubmissionId) -> bool) -> bool {
        let is_needed = |node: &NodeHealth| {
            !matches!(node.capabilities.storing, Health::Degraded(_))
                || node.is_upload_target
                || node.uploads.iter().any(|it| is_missing(&it.submission))
        };
        (self.nodes.iter()).any(|node| is_needed(node) && self.may_delay_uploads(node))
    }
}
