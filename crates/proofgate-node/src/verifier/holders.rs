//! Polls the holders that this verifier serves. Each poll returns the verdicts on the previous one's proofs.

use std::{collections::HashMap, convert::Infallible, sync::Arc};

use proofgate_core::{
    Body,
    timeouts::{CALL_TIMEOUT, HEARTBEAT_INTERVAL, VERIFIER_POLL_TIMEOUT, count_batch_submissions},
};
use proofgate_transport::{Endpoint, Status};
use tokio::{task::JoinSet, time::sleep};

use super::{Verifier, fetch::check_projected};
use crate::{
    failpoint,
    rpc::{OfferedProofs, ProofVerdicts, TakeProofs},
    view::is_up,
};

impl Verifier {
    pub(super) async fn serve_holders(self: Arc<Self>) -> Infallible {
        let mut states = self.leader_connection.subscribe();
        let mut polls = HashMap::<Endpoint, JoinSet<Infallible>>::new();
        loop {
            let state = states.borrow_and_update().clone();
            let live = state.view.ingest.iter().filter(|it| is_up(it.silent_ms));
            let holders: Vec<_> = (live.map(|ingest| &ingest.endpoint))
                .filter(|holder| state.is_verifier_of(self.node.principal, holder.principal))
                .collect();
            polls.retain(|holder, _| holders.contains(&holder));
            for holder in holders {
                polls.entry(holder.clone()).or_insert_with(|| {
                    let poll = |_| self.clone().serve_holder(holder.clone());
                    // One more poll than there are threads hides the round trip.
                    (0..=self.thread_count).map(poll).collect()
                });
            }
            (states.changed().await).expect("the connection holds the sender");
        }
    }

    async fn serve_holder(self: Arc<Self>, holder: Endpoint) -> Infallible {
        let mut verdicts = None;
        loop {
            failpoint::wait_while_armed("lease").await;
            failpoint::wait_while_armed("take_proofs").await;
            match self.take_proofs(&holder, verdicts.take()).await {
                Ok(result) => verdicts = result,
                // The holder is down, or has another view than this node.
                Err(_) => sleep(HEARTBEAT_INTERVAL).await,
            }
        }
    }

    async fn take_proofs(
        &self,
        holder: &Endpoint,
        previous: Option<ProofVerdicts>,
    ) -> Result<Option<ProofVerdicts>, Status> {
        let (request, timeout) = (TakeProofs(previous), VERIFIER_POLL_TIMEOUT + CALL_TIMEOUT);
        let offered = self.node.client.call(holder, request, timeout).await?;
        let Some(OfferedProofs { round, proofs }) = offered else {
            return Ok(None);
        };
        let round = self.leader_connection.get_round(round).await?;
        check_proof_count(proofs.len(), Body::get_length(&round.context.parameters))?;
        let (ids, fetched): (Vec<_>, _) = (proofs.into_iter())
            .map(|(header, proof)| {
                let header = &header.statement;
                let fetched = check_projected(&round.context, header, holder.principal, proof);
                (header.compute_id(), fetched)
            })
            .unzip();
        let checked = Self::verify_fetched(&self.holder_pool, &round, fetched).await?;
        Ok(Some(
            self.sign_verdicts(&round, ids.into_iter().zip(checked)),
        ))
    }
}

/// The holder may be at another site, and a batch of any size would count as a hang.
fn check_proof_count(proof_count: usize, body_length: usize) -> Result<(), Status> {
    let limit = count_batch_submissions(body_length);
    (proof_count <= limit).then_some(()).ok_or_else(|| {
        Status::out_of_range(format!(
            "expected at most {limit} proofs, received {proof_count}"
        ))
    })
}

#[cfg(test)]
mod tests {
    use super::check_proof_count;

    #[test]
    fn holder_offers_one_batch_at_most() {
        for (limit, body_length) in [(64, 37_000), (9, 7_300_000), (1, 200_000_000)] {
            assert!(check_proof_count(limit, body_length).is_ok());
            assert!(check_proof_count(limit + 1, body_length).is_err());
        }
    }
}
