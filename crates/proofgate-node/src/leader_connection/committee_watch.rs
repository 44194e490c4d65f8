//! Follows the committee and the ends of rounds without trusting the leader, which would never report
//! its own eviction, and could have any body deleted.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
};

use futures::{StreamExt, stream::FuturesUnordered};
use proofgate_core::{
    CoordinatorId, Principal,
    retention::{REQUIRED_WITNESS_COUNT, Retention},
    timeouts::{COORDINATOR_POLL_INTERVAL, QUIET_COORDINATOR_POLL_INTERVAL},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{HEARTBEAT_TIMEOUT, LeaderConnection};
use crate::rpc::GetCommitteeChanges;

impl LeaderConnection {
    pub fn subscribe_to_retention(&self) -> watch::Receiver<Retention> {
        self.retention.subscribe()
    }

    pub(super) async fn watch_committee(&self) -> Infallible {
        let mut is_quiet = self.is_quiet.subscribe();
        loop {
            let start = Instant::now();
            self.poll_committee().await;
            // The polls also measure each coordinator's delay, which matters only under load.
            // One late answer must not count for a whole quiet interval.
            if !self.delays.has_late_answer() {
                let is_busy = is_quiet.wait_for(|is_quiet| !is_quiet);
                _ = timeout(QUIET_COORDINATOR_POLL_INTERVAL, is_busy).await;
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
            let call = self.node.client.call(endpoint, request, HEARTBEAT_TIMEOUT);
            let id = CoordinatorId(endpoint.principal.id);
            (id, self.delays.measure_call(id, call).await)
        });
        let mut responses: FuturesUnordered<_> = calls.collect();
        let mut witnesses = BTreeMap::<_, BTreeSet<_>>::new();
        let mut answers = BTreeMap::new();
        while let Some((witness, response)) = responses.next().await {
            let Ok(news) = response else { continue };
            for change in news.changes {
                if let Err(error) = self.committees.write().extend(change) {
                    tracing::warn!(%error, %witness, "a coordinator sent an invalid committee change");
                }
            }
            if self.committees.read().get_latest().version > committee.version {
                return true;
            }
            if committee.find_member(witness).is_none() {
                continue;
            }
            for revoked in news.revoked {
                let witnesses = witnesses.entry(revoked).or_default();
                witnesses.insert(witness);
                if witnesses.len() >= REQUIRED_WITNESS_COUNT {
                    self.ignore_coordinator(revoked.into());
                }
            }
            let retention = Retention {
                certified_count: news.certified_count,
                proof_rounds: news.proof_rounds,
            };
            // The view may list a coordinator under several addresses.
            answers.insert(witness, retention);
            let distinct = Vec::from_iter(answers.values().cloned());
            if let Some(retention) = Retention::combine_answers(&distinct) {
                self.retention.send_replace(retention);
            }
        }
        false
    }

    /// Stops taking `revoked` for the leader, and doubts what it has said.
    fn ignore_coordinator(&self, revoked: Principal) {
        if !self.ignored.write().insert(revoked) {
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
