//! A coordinator that sends false Raft messages, with its real certificate.

use std::time::Duration;

use openraft::{
    EntryPayload, Membership, StoredMembership,
    raft::{AppendEntriesRequest, VoteRequest},
    testing::log_id,
    type_config::alias::EntryOf,
};
use proofgate_core::{
    BankId, CoordinatorId, Digest, Principal, SubmissionId,
    decision::Decisions,
    protobuf::Message,
    state::{ClusterState, Command, Operation, RoundCommand},
};
use proofgate_node::rpc::{
    AppendResponse, CommandBatch, DiskOwner, Envelope, LogId, RaftAppend, RaftSnapshot, RaftTypes,
    RaftVote, SnapshotMeta, Vote, WriteClaim,
};
use proofgate_proto::operator::ReadState;
use proofgate_transport::{Client, Status, split_into_chunks};
use tokio::time::timeout;

use crate::support::{Cluster, Setup, wait_until};

const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Higher than the term of any honest leader in these tests.
const FORGED_TERM: u64 = 1_000_000;

/// A follower whose process is stopped, and whose key the test uses.
pub struct Adversary<'a> {
    cluster: &'a Cluster,
    client: Client,
    pub principal: Principal,
    pub targets: Vec<Principal>,
    member: proofgate_core::Member,
}

impl<'a> Adversary<'a> {
    pub async fn take_over_follower(cluster: &'a Cluster) -> Self {
        let mut targets = cluster.list_leader_first().await;
        let principal = targets.pop().unwrap();
        for &target in &targets {
            cluster.wait_until_caught_up(target).await;
        }
        cluster.nodes.kill_node(principal);
        let committees = cluster.operator.get_session().get_committees();
        let member = (committees.get_latest()).find_member(CoordinatorId(principal.id));
        Self::new(cluster, member.unwrap().clone(), targets)
    }

    /// Uses the key of `member`, whose process does not run.
    pub fn new(
        cluster: &'a Cluster,
        member: proofgate_core::Member,
        targets: Vec<Principal>,
    ) -> Self {
        let principal = member.id.into();
        Self {
            cluster,
            client: cluster.open_node_client(principal),
            principal,
            targets,
            member,
        }
    }

    /// Founding voters use their coordinator ids as Raft ids.
    fn create_envelope(&self, target: Principal) -> Envelope {
        Envelope {
            sender: forge_claim(self.principal, 0),
            target: target.id.into(),
            target_claim: None,
        }
    }

    fn create_vote(&self) -> Vote {
        Vote::new_committed(FORGED_TERM, self.principal.id.into())
    }

    fn create_log_id(&self, index: u64) -> LogId {
        log_id::<RaftTypes>(FORGED_TERM, self.principal.id.into(), index)
    }

    async fn send_entries(
        &self,
        target: Principal,
        prev_log_id: Option<LogId>,
        entries: Vec<EntryOf<RaftTypes>>,
    ) -> Result<AppendResponse, Status> {
        let request = AppendEntriesRequest {
            vote: self.create_vote(),
            prev_log_id,
            leader_commit: entries.last().map(|entry| entry.log_id),
            entries,
        };
        self.send_append(target, request).await
    }

    async fn send_append(
        &self,
        target: Principal,
        request: AppendEntriesRequest<RaftTypes>,
    ) -> Result<AppendResponse, Status> {
        let request = RaftAppend(self.create_envelope(target), request, false);
        let endpoint = self.cluster.get_endpoint(target);
        self.client
            .call(&endpoint, request, CALL_TIMEOUT)
            .await
            .map(|(response, _)| response)
    }

    fn create_membership(&self) -> Membership<u64, DiskOwner> {
        let raft_id = u64::from(self.principal.id);
        let disks = std::collections::BTreeMap::from([(raft_id, DiskOwner::new(&self.member))]);
        Membership::new(vec![[raft_id].into()], disks).unwrap()
    }

    /// Gives each target a committed log of another length, in which only the adversary votes.
    pub async fn make_itself_the_only_voter(&self) {
        self.take_over_raft().await.unwrap();
    }

    /// Does the same, and returns the first response that is no match, as after an election between two messages.
    pub async fn take_over_raft(&self) -> Result<(), Result<AppendResponse, Status>> {
        let mut responses = (self.commit_membership(self.create_membership()).await).into_iter();
        let mismatch = responses.find(|it| !matches!(it, Ok(AppendResponse::Matched(_))));
        mismatch.map_or(Ok(()), Err)
    }

    /// Gives each target an entry that triggers the failpoint `apply_joint_voters`.
    pub async fn commit_joint_membership(&self) {
        let single = self.create_membership();
        let voters = vec![single.voter_ids().collect(); 2];
        let disks = single.nodes().map(|(&id, disk)| (id, disk.clone()));
        let disks: std::collections::BTreeMap<_, _> = disks.collect();
        self.commit_membership(Membership::new(voters, disks).unwrap())
            .await;
    }

    async fn commit_membership(
        &self,
        membership: Membership<u64, DiskOwner>,
    ) -> Vec<Result<AppendResponse, Status>> {
        let mut responses = Vec::new();
        let leader = self
            .cluster
            .nodes
            .get_status(self.targets[0])
            .await
            .unwrap();
        // The first message deposes the honest leader, whose log then stands still.
        for &target in &self.targets {
            self.send_entries(target, None, Vec::new()).await.unwrap();
        }
        for (&target, blank_count) in self.targets.iter().zip(0..) {
            let index = self
                .cluster
                .nodes
                .get_status(target)
                .await
                .unwrap()
                .applied_index;
            let previous = log_id::<RaftTypes>(leader.term, leader.leader.unwrap().0.into(), index);
            let payloads = std::iter::repeat_n(EntryPayload::Blank, blank_count)
                .chain([EntryPayload::Membership(membership.clone())]);
            let entries = payloads
                .zip(index + 1..)
                .map(|(payload, index)| EntryOf::<RaftTypes> {
                    log_id: self.create_log_id(index),
                    payload,
                });
            let response = self
                .send_entries(target, Some(previous), entries.collect())
                .await;
            responses.push(response);
        }
        responses
    }

    pub async fn read_state(&self, target: Principal) -> ClusterState {
        let (client, endpoint) = (
            self.cluster.operator.get_session().get_client(),
            self.cluster.get_endpoint(target),
        );
        ClusterState::decode(
            client
                .call(&endpoint, ReadState, CALL_TIMEOUT)
                .await
                .unwrap(),
        )
        .unwrap()
    }

    pub async fn send_snapshot(
        &self,
        target: Principal,
        state: &ClusterState,
    ) -> Result<(), Status> {
        const FORMAT_VERSION: u8 = 2;
        let last_log_id = Some(self.create_log_id(1_000_000));
        let meta = SnapshotMeta {
            last_log_id,
            last_membership: StoredMembership::new(last_log_id, self.create_membership()),
        };
        let chunks = split_into_chunks(
            proofgate_node::schema::Snapshot::encode_versioned(
                FORMAT_VERSION,
                &(meta.clone(), state.clone()),
            )
            .into(),
        );
        let request = RaftSnapshot(self.create_envelope(target), self.create_vote(), meta);
        let endpoint = self.cluster.get_endpoint(target);
        self.client
            .upload(&endpoint, request, chunks, CALL_TIMEOUT)
            .await
            .map(drop)
    }

    pub async fn wait_for_alarms(&self) {
        for &target in &self.targets {
            let names_adversary = |alarm: &proofgate_proto::status::Alarm| {
                (alarm.kind.as_str(), alarm.node) == ("invalid_raft_message", target)
                    && alarm.message.contains(&self.principal.to_string())
            };
            let description = "an alarm that names the adversary";
            self.cluster
                .wait_for_status(target, description, |status| {
                    status.alarms.iter().any(names_adversary)
                })
                .await;
        }
    }

    /// Makes the targets read their disks, and checks that they are still a majority.
    async fn restart_targets(&self) {
        self.cluster.assert_no_exits();
        self.cluster.kill_nodes(&self.targets);
        self.cluster.start_nodes(&self.targets);
        self.cluster.wait_for_leader().await;
    }
}

fn forge_claim(coordinator: Principal, write_count: u64) -> WriteClaim {
    WriteClaim {
        raft_id: coordinator.id.into(),
        write_count,
        tag: Digest::default(),
    }
}

#[tokio::test]
async fn false_write_count_discards_no_log() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let adversary = Adversary::take_over_follower(&cluster).await;
    for &target in &adversary.targets {
        let send_vote = async |envelope| {
            let request = RaftVote {
                envelope,
                request: VoteRequest::new(Vote::new(1, adversary.principal.id.into()), None),
                is_pre_vote: true,
            };
            let endpoint = cluster.get_endpoint(target);
            adversary
                .client
                .call(&endpoint, request, CALL_TIMEOUT)
                .await
        };
        let honest_envelope = adversary.create_envelope(target);
        let (_, issued) = send_vote(honest_envelope).await.unwrap();
        let raised = WriteClaim {
            write_count: u64::MAX,
            ..issued
        };
        let about_target = Envelope {
            target_claim: Some(raised),
            ..honest_envelope
        };
        let status = send_vote(about_target).await.unwrap_err();
        assert!(status.message().contains("never issued"), "{status}");
        // The target must not pass a false count on to a third coordinator either.
        for &third in &adversary.targets {
            let about_third = Envelope {
                sender: forge_claim(third, u64::MAX),
                ..honest_envelope
            };
            send_vote(about_third).await.unwrap_err();
        }
    }
    adversary.wait_for_alarms().await;
    adversary.restart_targets().await;
    round.finish().await;
}

#[tokio::test]
async fn false_entries_overwrite_no_committed_entry() {
    let cluster = Cluster::start(Setup::default()).await;
    cluster.run_round().await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let adversary = Adversary::take_over_follower(&cluster).await;
    let create_entry = |index| EntryOf::<RaftTypes> {
        log_id: adversary.create_log_id(index),
        payload: EntryPayload::Blank,
    };
    for &target in &adversary.targets {
        let index = cluster
            .nodes
            .get_status(target)
            .await
            .unwrap()
            .applied_index;
        let from_start = (0..index + 10).map(create_entry).collect();
        let backwards = (1..index + 2).rev().map(create_entry).collect();
        for entries in [from_start, backwards] {
            adversary
                .send_entries(target, None, entries)
                .await
                .unwrap_err();
        }
    }
    adversary.wait_for_alarms().await;
    adversary.restart_targets().await;
    round.finish().await;
}

/// A coordinator with an empty disk would apply them without any evidence.
#[tokio::test]
async fn entries_of_version_1_are_refused_once_the_charter_is_known() {
    let cluster = Cluster::start(Setup::default()).await;
    let adversary = Adversary::take_over_follower(&cluster).await;
    let entry = EntryOf::<RaftTypes> {
        log_id: adversary.create_log_id(1_000_001),
        payload: EntryPayload::Normal(CommandBatch::V1(Vec::new())),
    };
    let previous = Some(adversary.create_log_id(1_000_000));
    let answer = adversary
        .send_entries(adversary.targets[0], previous, vec![entry])
        .await;
    let status = answer.unwrap_err();
    assert!(status.message().contains("version 1"), "{status}");
}

#[tokio::test]
async fn false_snapshots_replace_no_state() {
    let cluster = Cluster::start(Setup::default()).await;
    let honest = cluster.run_round().await;
    let round = cluster.open_round().await;
    let adversary = Adversary::take_over_follower(&cluster).await;
    let without_receipts = adversary.read_state(adversary.targets[0]).await;
    round
        .expect_receipts(&round.prove_honest()[..honest.len() / 2])
        .await;
    for &target in &adversary.targets {
        let read_index = async |node| cluster.nodes.get_status(node).await.unwrap().applied_index;
        let index = read_index(cluster.wait_for_leader().await).await;
        cluster
            .wait_for_status(target, "the receipts", |status| {
                status.applied_index >= index
            })
            .await;
        let state = adversary.read_state(target).await;
        let forge = |change: &dyn Fn(&mut ClusterState)| {
            let mut forged = state.clone();
            change(&mut forged);
            forged
        };
        let consortium =
            proofgate_proto::load_consortium(&cluster.nodes.get_directory().get_consortium_path());
        for (forged, expected) in [
            (
                ClusterState::new(&consortium.unwrap()),
                "lacks certificates",
            ),
            (without_receipts.clone(), "lacks receipts"),
            (
                forge(&|state| state.round = None),
                "lacks a signed announcement",
            ),
            (forge(&|state| state.archive.clear()), "retained rounds"),
            (
                forge(&|state| state.settings.retained_rounds = 1),
                "its settings",
            ),
        ] {
            let status = adversary.send_snapshot(target, &forged).await.unwrap_err();
            assert!(status.message().contains(expected), "{status}");
        }
    }
    adversary.wait_for_alarms().await;
    adversary.restart_targets().await;
    round.finish().await;
}

/// The snapshot is genuine, but lacks whatever its receiver commits between its check and its installation.
#[tokio::test]
async fn snapshot_undoes_no_order_that_is_confirmed_during_its_check() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let adversary = Adversary::take_over_follower(&cluster).await;
    let leader = cluster.wait_for_leader().await;
    let state = adversary.read_state(leader).await;
    cluster.arm_failpoint(leader, "snapshot_checked", "fail");
    let revoke_bank = async {
        cluster.wait_for_failpoint(leader, "snapshot_checked").await;
        let order = cluster.operate(Operation::Revoke(BankId(1).into()));
        // The order succeeds only if the same coordinator leads.
        let is_confirmed = timeout(Duration::from_secs(4), order).await.is_ok();
        cluster.disarm_failpoint(leader, "snapshot_checked");
        is_confirmed
    };
    let (result, is_confirmed) = tokio::join!(adversary.send_snapshot(leader, &state), revoke_bank);
    result.unwrap();
    let roster = adversary.read_state(leader).await.roster;
    assert!(!(is_confirmed && roster.banks.contains_key(&BankId(1))));
}

/// A lying leader can replace any entry that a restarted coordinator does not know to be committed.
#[tokio::test]
async fn confirmed_order_is_applied_after_a_crash_without_a_leader() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let adversary = Adversary::take_over_follower(&cluster).await;
    cluster.operate(Operation::Revoke(BankId(1).into())).await;
    cluster.kill_nodes(&adversary.targets);
    for &target in &adversary.targets {
        cluster.start_nodes(&[target]);
        cluster.wait_for_status(target, "the start", |_| true).await;
        let roster = adversary.read_state(target).await.roster;
        assert!(!roster.banks.contains_key(&BankId(1)), "{target}");
        cluster.kill_nodes(&[target]);
    }
}

/// Each entry has 6.6 MB, and changes nothing.
#[tokio::test]
async fn log_is_compacted_if_entries_are_committed_and_takes_no_more_otherwise() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    cluster.open_round().await;
    let adversary = Adversary::take_over_follower(&cluster).await;
    adversary.make_itself_the_only_voter().await;
    let target = adversary.targets[0];
    let is_changed = |status: &proofgate_proto::status::ClusterStatus| status.voters.len() == 1;
    cluster
        .wait_for_status(target, "the forged voters", is_changed)
        .await;
    let first_index = cluster
        .nodes
        .get_status(target)
        .await
        .unwrap()
        .applied_index
        + 1;
    let id = SubmissionId {
        bank: BankId(u32::MAX),
        digest: Digest::default(),
    };
    let decisions = Decisions {
        unverifiable: vec![id; 180_000],
        ..Decisions::default()
    };
    let command = Command::Round(1, RoundCommand::Decide(decisions));
    let send_entry = async |index, committed_index| {
        let request = AppendEntriesRequest {
            vote: adversary.create_vote(),
            prev_log_id: Some(adversary.create_log_id(index - 1)),
            entries: vec![EntryOf::<RaftTypes> {
                log_id: adversary.create_log_id(index),
                payload: EntryPayload::Normal(CommandBatch::Current(vec![command.clone()])),
            }],
            leader_commit: Some(adversary.create_log_id(committed_index)),
        };
        let response = adversary.send_append(target, request).await?;
        assert!(matches!(response, AppendResponse::Matched(_)));
        Ok::<_, Status>(())
    };
    let committed_index = first_index + 25;
    for index in first_index..=committed_index {
        send_entry(index, index).await.unwrap();
    }
    let path = cluster.get_data_path(target).join("raft/log");
    let is_compacted = async || std::fs::metadata(&path).unwrap().len() < 150 << 20;
    wait_until("the compaction", is_compacted).await;

    for index in committed_index + 1..committed_index + 90 {
        if let Err(status) = send_entry(index, committed_index).await {
            return assert!(status.message().contains("cannot compact"), "{status}");
        }
    }
    panic!("{target} has stored 580 MB of uncommitted entries");
}
