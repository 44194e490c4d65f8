//! Keeps reads of the latest round linearizable, although banks get a certificate before the log has it.

use std::{future::pending, sync::Arc};

use futures::{StreamExt, stream::FuturesUnordered};
use proofgate_core::{
    Committee, Member,
    state::{ClusterState, Round},
    timeouts::POLL_DURATION,
};
use proofgate_proto::get_endpoint;
use proofgate_transport::Status;
use tokio::time::timeout;

use super::exchange::OwnSignatures;
use crate::{
    delivery::is_streamed,
    node::{Node, to_retry},
    raft::Replica,
    rpc::HasSignedModel,
};

pub(super) struct RoundReads {
    pub node: Arc<Node>,
    pub replica: Arc<Replica>,
    pub signatures: Arc<OwnSignatures>,
}

/// Returns the round whose certificate a bank may hold, although the log lacks it.
fn find_uncertain_round(state: &ClusterState) -> Option<&Round> {
    let round = state.round.as_ref();
    round
        .filter(|round| round.is_complete() && is_streamed(round.announcement.statement.base.model))
}

impl RoundReads {
    /// Waits until the applied state has every entry that was committed, and every certificate that a
    /// bank has received, before the call.
    pub async fn catch_up(&self) -> Result<(), Status> {
        self.replica.catch_up().await?;
        let applied = &self.replica.applied;
        let describe = |round: &Round| (round.get_number(), round.committee.clone());
        let Some((number, committee)) = find_uncertain_round(&applied.read()).map(describe) else {
            return Ok(());
        };
        let has_ended = |state: &ClusterState| {
            (find_uncertain_round(state).map(Round::get_number) != Some(number)).then_some(())
        };
        let resolve = async {
            tokio::select! {
                () = applied.wait_for(has_ended) => {}
                () = self.exclude_certificate(number, &committee) => {}
            }
        };
        timeout(POLL_DURATION, resolve).await.map_err(|_| {
            to_retry(format!(
                "round {number} may have a certificate that is not in the log yet"
            ))
        })
    }

    /// Returns once so many members have not signed a model of `round` that the others are no majority.
    async fn exclude_certificate(&self, round: u64, committee: &Committee) {
        let may_have_signed = async |member: &Member| {
            let endpoint = get_endpoint(member);
            let answer = match endpoint.principal == self.node.principal {
                true => Ok(self.signatures.may_have_shared_model(round)),
                false => {
                    self.node
                        .client
                        .call(&endpoint, HasSignedModel(round), POLL_DURATION)
                        .await
                }
            };
            answer.unwrap_or(true)
        };
        let mut answers: FuturesUnordered<_> =
            committee.members.iter().map(may_have_signed).collect();
        let mut signer_count = committee.members.len();
        while signer_count >= committee.get_majority() {
            match answers.next().await {
                Some(may_have_signed) => signer_count -= usize::from(!may_have_signed),
                None => pending().await,
            }
        }
    }
}
