//! Verifies what the leader leases: the submissions that their batches have left undecided.

use std::{convert::Infallible, sync::Arc};

use proofgate_core::{
    RoundId,
    timeouts::{CALL_TIMEOUT, RETRY_DELAY, VERIFIER_POLL_TIMEOUT},
};
use proofgate_transport::Status;
use tokio::time::sleep;

use super::{Checked, Verifier, fetch::Fetcher};
use crate::{
    failpoint,
    rpc::{Lease, LeaseWork, LeasedSubmission, ReportVerdicts},
};

impl Verifier {
    pub(super) async fn serve_leases(self: Arc<Self>) -> Infallible {
        loop {
            failpoint::wait_while_armed("lease").await;
            if self.serve_lease().await.is_err() {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    async fn request_lease(&self, is_drained: bool) -> Result<Option<Lease>, Status> {
        let request = LeaseWork {
            incarnation: self.incarnation,
            is_drained,
        };
        (self
            .leader_connection
            .call_leader(request, VERIFIER_POLL_TIMEOUT + CALL_TIMEOUT))
        .await
    }

    async fn serve_lease(&self) -> Result<(), Status> {
        let (leader, mut _pause) = (&self.leader_connection, None);
        let mut lease = self.request_lease(false).await?;
        if (lease.as_ref()).is_some_and(|lease| lease.submissions.is_empty()) {
            // A crash during the next lease counts against its proof, so no holder's proof may be running.
            _pause = Some(self.holder_pool.pause_batches().await);
            lease = self.request_lease(true).await?;
        }
        let Some(Lease {
            round: round_id,
            mut submissions,
        }) = lease
        else {
            return Ok(());
        };
        let round = leader.get_round(round_id).await?;
        while !submissions.is_empty() {
            let (checked, mut results) = (
                self.verify_leased(round_id, &submissions).await?,
                Vec::new(),
            );
            for (mut leased, checked) in std::mem::take(&mut submissions).into_iter().zip(checked) {
                // If the source was of no use, the verifier projects the whole body itself.
                match checked.is_none() && leased.source.take().is_some() {
                    true => submissions.push(leased),
                    false => results.push((leased.header.statement.compute_id(), checked)),
                }
            }
            let report = ReportVerdicts(round_id, self.sign_verdicts(&round, results));
            // If the report is lost, the lease expires.
            leader.call_leader(report, CALL_TIMEOUT).await?;
        }
        Ok(())
    }

    /// Fetches and verifies `submissions` of `round_id`, and returns one result for each.
    pub async fn verify_leased(
        &self,
        round_id: RoundId,
        submissions: &[LeasedSubmission],
    ) -> Result<Vec<Checked>, Status> {
        let round = self.leader_connection.get_round(round_id).await?;
        let fetcher = Fetcher {
            node: &self.node,
            state: &self.fetch_state,
            view: &self.leader_connection.get_state().view,
            context: &round.context,
        };
        let fetched = fetcher.fetch_proofs(submissions).await;
        Self::verify_fetched(&self.lease_pool, &round, fetched).await
    }
}
