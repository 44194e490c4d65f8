//! Learns of committee changes and of later rounds from a second coordinator. A client keeps to the
//! coordinator that answers it, and an evicted one can go on answering with valid statements of the past.

use std::sync::atomic::Ordering::Relaxed;

use proofgate_proto::{
    bank::{GetRound, ListTasks, RoundInfo},
    renewal::renew_certificate,
};
use proofgate_transport::Endpoint;
use tokio::sync::RwLock;

use crate::{Error, Session, refusal::CALL_TIMEOUT};

/// Each running renewal check of this process holds a read guard.
static RENEWAL_CHECKS: RwLock<()> = RwLock::const_new(());

/// Waits for the running checks for a renewed certificate, which the end of a short process would cancel.
pub async fn finish_renewal_checks() {
    drop(RENEWAL_CHECKS.write().await);
}

impl Session {
    /// Learns and saves the committee changes that either of two coordinators knows.
    pub async fn follow_committee(&self) -> Result<(), Error> {
        self.get_round().await?;
        let get_version = || self.get_committees().get_latest().version;
        let (version, first_index) = (get_version(), self.0.preferred_index.load(Relaxed));
        self.skip_preferred_coordinator();
        self.get_round().await?;
        if get_version() == version {
            self.0.preferred_index.store(first_index, Relaxed);
        }
        Ok(())
    }

    /// Has the session of the default task, which may be idle, learn a committee that this task has handed over to. All
    /// coordinators that it knows could otherwise leave.
    pub(crate) async fn update_cluster_committee(&self) {
        let get_version = |session: &Self| session.get_committees().get_latest().version;
        let (cluster, name) = (self.get_cluster(), self.get_task_name());
        if get_version(cluster) >= get_version(self) {
            return;
        }
        // It has just answered. After a failure, the next poll tries again.
        let (_, endpoint) = self.list_coordinators(None).swap_remove(0);
        let timeout = crate::failover::Schedule::BULK.hedge_delay;
        if let Ok(list) = (cluster
            .0
            .client
            .call(&endpoint, ListTasks { name }, timeout))
        .await
            && cluster.learn_committees(&list.committee_changes).is_ok()
        {
            cluster.save_chain_or_warn().await;
        }
    }

    /// Starts a check at once, the first time that it is called. A new session may have begun at an evicted coordinator.
    pub(crate) fn start_first_cross_check(&self) {
        self.0.cross_check.lock().expedite_once();
        self.cross_check_committee();
    }

    /// Asks the other coordinators in turn until one answers, in the background and about once per `timeouts.request`.
    pub(crate) fn cross_check_committee(&self) {
        if let Some(index) = self.0.cross_check.lock().leading_index.take() {
            self.0.preferred_index.store(index, Relaxed);
        }
        let interval = self.0.timeouts.request;
        if !self.0.cross_check.lock().take_if_due(interval) {
            return;
        }
        let session = self.clone();
        tokio::spawn(async move {
            for (index, endpoint) in session.list_coordinators(None).split_off(1) {
                let Some(info) = session.fetch_round_info(&endpoint).await else {
                    continue;
                };
                // An evicted coordinator keeps its seat until it is replaced.
                let ended_round = info.latest_certificate.map(|latest| latest.statement.round);
                if ended_round > Some(session.get_ended_round()) {
                    session.0.cross_check.lock().leading_index = Some(index);
                }
                break;
            }
        });
    }

    /// Fetches a renewed certificate in the background if one is due, from the coordinator that has just answered.
    pub(crate) fn start_renewal_check(&self, coordinator: &Endpoint) {
        if self.0.identity.take_renewal_check() {
            let (state, coordinators) = (self.0.clone(), [coordinator.clone()]);
            let guard = RENEWAL_CHECKS.try_read();
            tokio::spawn(async move {
                renew_certificate(&state.identity, &state.client, &coordinators).await;
                drop(guard);
            });
        }
    }

    /// Asks `endpoint` once, and learns the committee changes that it knows. Returns its answer if that is valid.
    pub(crate) async fn fetch_round_info(&self, endpoint: &Endpoint) -> Option<RoundInfo> {
        let request = GetRound {
            min_round: 0,
            wait_ms: 0,
            committee_version: self.get_committees().get_latest().version,
        };
        let info = self
            .0
            .client
            .call(endpoint, request, CALL_TIMEOUT)
            .await
            .ok()?;
        self.0.chain.lock().check_round_info(&info).ok()?;
        Some(info)
    }
}
