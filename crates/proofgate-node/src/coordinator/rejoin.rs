//! Gets a coordinator with a new disk its vote: first the log, then the model, then the promotion.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, bail};
use proofgate_core::{Committee, Endorsed};
use proofgate_transport::{Peer, Status};
use tokio::time::{sleep, timeout};

use super::{Coordinator, check_own_keys};
use crate::rpc::{GetCommitteeChanges, Join};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const JOIN_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) async fn handle_committee_changes(
    coordinator: Arc<Coordinator>,
    _: Peer,
    GetCommitteeChanges(version): GetCommitteeChanges,
) -> Result<Vec<Endorsed<Committee>>, Status> {
    let state = coordinator.applied.read();
    Ok(state.committees.get_changes_after(version).to_vec())
}

impl Coordinator {
    /// Joins whenever the leader does not count this disk as a voter. Returns once the coordinator must stop.
    pub(super) async fn maintain_vote(self: Arc<Self>) -> anyhow::Result<()> {
        let raft_id = self.replica.get_raft_id();
        loop {
            sleep(CHECK_INTERVAL).await;
            if self.applied.read().roster.is_revoked(self.node.principal) {
                self.replica.hand_over().await;
                bail!("coordinator {} was revoked or replaced", self.id);
            }
            let link_state = self.link.get_state();
            let is_member = link_state
                .view
                .coordinators
                .iter()
                .any(|member| member.principal == self.node.principal);
            if !link_state.is_fresh() || !is_member || link_state.view.voters.contains(&raft_id) {
                continue;
            }
            let has_log = self.applied.get_index() > 0
                && timeout(JOIN_TIMEOUT, self.replica.catch_up())
                    .await
                    .is_ok_and(|result| result.is_ok());
            if has_log
                && let Some(member) = self
                    .applied
                    .read()
                    .committees
                    .get_latest()
                    .find_member(self.id)
            {
                check_own_keys(&self.node, self.signer.get_wrapping_key(), member).with_context(
                    || {
                        format!(
                            "coordinator {} differs from its entry in the committee",
                            self.id
                        )
                    },
                )?;
            }
            let has_caught_up = has_log && self.restore_blobs().await.is_ok();
            let join = Join {
                raft_id,
                has_caught_up,
            };
            if let Err(status) = self.link.call_leader(join, JOIN_TIMEOUT).await {
                tracing::warn!(cause = status.message(), "cannot join yet");
            }
        }
    }
}
