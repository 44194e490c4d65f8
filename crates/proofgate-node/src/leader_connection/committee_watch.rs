//! Follows the committee and the ends of rounds without trusting the leader, which would never report
//! its own eviction, and could have any body deleted.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use proofgate_core::{
    Committee, CoordinatorId, Principal,
    retention::{REQUIRED_WITNESS_COUNT, Retention, Retentions},
    timeouts::{
        COORDINATOR_POLL_INTERVAL, HEARTBEAT_TIMEOUT, NODE_LOST_TIMEOUT, PROBE_TIMEOUT, RETRY_DELAY,
    },
};
use proofgate_proto::get_endpoint;
use proofgate_transport::Status;
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::LeaderConnection;
use crate::rpc::{CommitteeNews, GetCommitteeChanges};

/// For each coordinator, the members that have said that it is revoked.
type Witnesses = BTreeMap<CoordinatorId, BTreeSet<CoordinatorId>>;

impl LeaderConnection {
    pub fn subscribe_to_retention(&self) -> watch::Receiver<Retentions> {
        self.retention.subscribe()
    }

    /// Returns the Raft id of the disk on which `member` has last answered this node's polls.
    pub fn find_raft_id(&self, member: CoordinatorId) -> Option<u64> {
        self.raft_ids.lock().get(&member).copied()
    }

    /// Learns which rounds have ended while the start of a coordinator is delayed. Its new log may be waiting for
    /// the space of their bodies.
    pub async fn watch_retention_during_start(&self) -> Infallible {
        sleep(NODE_LOST_TIMEOUT).await;
        self.watch_committee().await
    }

    pub(super) async fn watch_committee(&self) -> Infallible {
        loop {
            let start = Instant::now();
            self.node.relays.set_coordinators(self.list_coordinators());
            self.poll_committee().await;
            // The polls also measure each coordinator's delay, which matters only under load.
            // One late answer must not count for a whole quiet interval.
            if !self.delays.has_late_answer() {
                self.sleep_while_quiet().await;
            }
            sleep_until(start + COORDINATOR_POLL_INTERVAL).await;
        }
    }

    /// Returns once a known coordinator has shown a newer committee, which may hold the leader.
    pub(super) async fn wait_for_committee_change(&self) {
        sleep(self.get_search_delay()).await;
        if !self.poll_committee().await {
            std::future::pending().await
        }
    }

    /// Asks every known coordinator for changes and revocations. Returns whether the committee has changed.
    pub(super) async fn poll_committee(&self) -> bool {
        let committee = self.committees.read().get_latest().clone();
        let coordinators = self.list_coordinators();
        let calls = coordinators.iter().map(async |endpoint| {
            let request = GetCommitteeChanges(committee.version);
            let call_timeout = self.get_state().view.get_heartbeat_timeout();
            let call = self.node.client.call(endpoint, request, call_timeout);
            let id = CoordinatorId(endpoint.principal.id);
            (id, self.delays.measure_call(id, call).await)
        });
        let mut responses: FuturesUnordered<_> = calls.collect();
        let mut witnesses = Witnesses::new();
        let (mut answers, mut leaderless) = (BTreeMap::new(), BTreeSet::new());
        while let Some((witness, response)) = responses.next().await {
            let Ok(news) = response else { continue };
            (self.raft_ids.lock()).extend(news.raft_id.map(|raft_id| (witness, raft_id)));
            if self.record_news(&committee, witness, &news, &mut witnesses) {
                return true;
            }
            if committee.find_member(witness).is_none() {
                continue;
            }
            // The others are too few for a majority, so no leader works.
            leaderless.extend(news.lacks_leader.then_some(witness));
            if news.lacks_leader && leaderless.len() >= committee.get_subset_size() {
                self.last_shared_outage.record_occurrence();
            }
            // The view may list a coordinator under several addresses.
            answers.insert(witness, news.retentions);
            if answers.len() >= REQUIRED_WITNESS_COUNT {
                let retentions = Retention::combine_tasks(answers.values());
                (self.retention).send_replace(self.node.held_rounds.extend_retentions(retentions));
            }
        }
        false
    }

    /// Asks the members until a majority of the latest committee has answered. An evicted coordinator keeps its
    /// seat and would answer the first heartbeat, with a view that the next leader inherits. If the others stay
    /// silent, two members that name no unconfirmed revocation are enough: the leader and one that vouches for it.
    pub(super) async fn learn_revocations(&self, record_error: impl Fn(Status)) {
        'committees: loop {
            let committee = self.committees.read().get_latest().clone();
            let calls = committee.members.iter().map(async |member| {
                let (client, endpoint) = (&self.node.client, get_endpoint(member));
                loop {
                    let request = GetCommitteeChanges(committee.version);
                    match client.call(&endpoint, request, HEARTBEAT_TIMEOUT).await {
                        Ok(news) => return (member.id, news),
                        Err(status) => record_error(status),
                    }
                    sleep(RETRY_DELAY).await;
                }
            });
            let mut responses = FuturesUnordered::from_iter(calls).take(committee.get_majority());
            let mut witnesses = Witnesses::new();
            let (mut answer_count, mut answer_timeout) = (0, Duration::MAX);
            while let Ok(Some((witness, news))) = timeout(answer_timeout, responses.next()).await {
                if self.record_news(&committee, witness, &news, &mut witnesses) {
                    continue 'committees;
                }
                answer_count += 1;
                let mut counts = witnesses.values().map(BTreeSet::len).chain([answer_count]);
                answer_timeout = match counts.all(|count| count >= REQUIRED_WITNESS_COUNT) {
                    true => PROBE_TIMEOUT,
                    false => Duration::MAX,
                };
            }
            return;
        }
    }

    /// Applies the changes and the revocations that `witness` has sent. Returns whether `committee` is out of date.
    fn record_news(
        &self,
        committee: &Committee,
        witness: CoordinatorId,
        news: &CommitteeNews,
        witnesses: &mut Witnesses,
    ) -> bool {
        for change in &news.changes {
            if let Err(error) = self.committees.write().extend(change.clone()) {
                tracing::warn!(%error, %witness, "a coordinator sent an invalid committee change");
            }
        }
        if self.committees.read().get_latest().version > committee.version {
            (self.node.identity.get_peers()).follow_committees(&self.committees.read());
            return true;
        }
        let is_member = committee.find_member(witness).is_some();
        for &revoked in news.revoked.iter().filter(|_| is_member) {
            let witnesses = witnesses.entry(revoked).or_default();
            witnesses.insert(witness);
            if witnesses.len() >= REQUIRED_WITNESS_COUNT {
                self.ignore_coordinator(revoked.into());
            }
        }
        false
    }

    /// Stops calling `revoked`, and doubts what it has said.
    fn ignore_coordinator(&self, revoked: Principal) {
        if !self.node.revoked_coordinators.insert(revoked) {
            return;
        }
        tracing::info!("{revoked} is revoked, and is no longer asked to lead");
        self.leader.send_if_modified(|leader| {
            leader
                .take_if(|leader| leader.principal == revoked)
                .is_some()
        });
        // The next leader sends its own exclusions, whatever version the revoked one has claimed.
        if let Some((version, _)) = &mut *self.exclusions.write() {
            *version = 0;
        }
    }
}
