//! Collects a majority's signatures on batches of acceptances, and logs them in one entry.

use std::{convert::Infallible, sync::Arc, time::Duration};

use proofgate_core::{
    Committee, CoordinatorId,
    state::{ClusterState, Command},
};
use proofgate_proto::call_hedged;
use proofgate_transport::{Endpoint, Status};
use tokio::{task::JoinSet, time::sleep};

use super::{Leader, RETRY_DELAY};
use crate::rpc::SignReceipts;

const CONCURRENT_ATTEMPTS: usize = 3;
const SIGN_TIMEOUT: Duration = Duration::from_secs(3);
/// A signature costs little, so the next coordinator is asked early.
const HEDGE_DELAY: Duration = Duration::from_millis(3);

impl Leader {
    pub(super) async fn endorse_receipts(self: Arc<Self>) -> Infallible {
        let mut running = JoinSet::new();
        // The round and the index of the newest batch that a running attempt covers.
        let mut covered = None;
        loop {
            let find_uncovered = |state: &ClusterState| {
                let round = state.round.as_ref()?;
                let batch = &round.ledger.list_unsigned_batches().next_back()?.statement;
                let newest = Some((batch.round, batch.index));
                (newest > covered).then(|| (newest, round.committee.clone()))
            };
            let uncovered = self.coordinator.applied.wait_for_ledger(find_uncovered);
            tokio::select! {
                (newest, committee) = uncovered, if running.len() < CONCURRENT_ATTEMPTS => {
                    covered = newest;
                    running.spawn(self.clone().endorse_unsigned(committee));
                }
                Some(_) = running.join_next() => covered = covered.filter(|_| !running.is_empty()),
            }
        }
    }

    /// Makes one attempt to log a majority's signatures on every batch that lacks them now.
    async fn endorse_unsigned(self: Arc<Self>, committee: Arc<Committee>) {
        let coordinator = &self.coordinator;
        let request = SignReceipts {
            min_log_index: coordinator.applied.get_index(),
        };
        let signers = self.order_callees(&committee.members.iter().collect::<Vec<_>>());
        let attempts: Vec<_> = signers
            .iter()
            .map(|signer| self.ask_signer(signer, request))
            .collect();
        let endorse = async {
            let commands = call_hedged(attempts, committee.get_majority(), HEDGE_DELAY).await?;
            coordinator.replica.commit_as_leader(commands).await
        };
        if endorse.await.is_err() {
            sleep(RETRY_DELAY).await;
        }
    }

    async fn ask_signer(
        &self,
        signer: &Endpoint,
        request: SignReceipts,
    ) -> Result<Command, Status> {
        let coordinator = &self.coordinator;
        let signatures = if signer.principal == coordinator.node.principal {
            coordinator.sign_receipts(request).await?
        } else {
            coordinator
                .node
                .client
                .call(signer, request, SIGN_TIMEOUT)
                .await?
        };
        Ok(Command::Endorse {
            coordinator: CoordinatorId(signer.principal.id),
            signatures,
        })
    }
}
