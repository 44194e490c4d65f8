//! Learns of committee changes and of later rounds from a second coordinator. A client keeps to the
//! coordinator that answers it, and an evicted one can go on answering with valid statements of the past.

use std::sync::atomic::Ordering::Relaxed;

use proofgate_proto::bank::GetRound;

use crate::{Error, Session, refusal::CALL_TIMEOUT};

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

    /// Starts a check at once, the first time that it is called. A new session may have begun at an evicted coordinator.
    pub(crate) fn start_first_cross_check(&self) {
        self.0.cross_check.lock().expedite_once();
        self.cross_check_committee();
    }

    /// Asks a coordinator other than the preferred one in the background, about once per `timeouts.request`.
    pub(crate) fn cross_check_committee(&self) {
        if let Some(index) = self.0.cross_check.lock().leading_index.take() {
            self.0.preferred_index.store(index, Relaxed);
        }
        let interval = self.0.timeouts.request;
        let Some(failure_count) = self.0.cross_check.lock().take_if_due(interval) else {
            return;
        };
        let mut others = self.list_coordinators(None).split_off(1);
        let (index, endpoint) = others.swap_remove(failure_count % others.len());
        let request = GetRound {
            min_round: 0,
            wait_ms: 0,
            committee_version: self.get_committees().get_latest().version,
        };
        let state = self.0.clone();
        tokio::spawn(async move {
            let answer = state.client.call(&endpoint, request, CALL_TIMEOUT).await;
            let mut chain = state.chain.lock();
            let Some(info) = answer
                .ok()
                .filter(|info| chain.check_round_info(info).is_ok())
            else {
                return state.cross_check.lock().failure_count += 1;
            };
            // An evicted coordinator keeps its seat until it is replaced.
            let ended_round = info.latest_certificate.map(|latest| latest.statement.round);
            if ended_round > Some(chain.get_ended_round()) {
                state.cross_check.lock().leading_index = Some(index);
            }
        });
    }
}
