//! Finds the masked sum of the complete accepted set, before the log names it if possible.

use std::{convert::Infallible, future::pending, time::Duration};

use proofgate_core::{
    BlobRef,
    state::{ClusterState, Command, Round, RoundCommand},
};
use proofgate_transport::Status;
use tokio::time::{sleep, timeout};

use super::{Coordinator, Finalizer, RETRY_DELAY};

/// After a failed audit, the next one starts when the leader has replaced the sum, or after this long.
const AUDIT_RETRY_DELAY: Duration = Duration::from_secs(2);

/// The failed audits of the latest round that had one on this coordinator.
#[derive(Clone, Copy, Default)]
pub(in crate::coordinator) struct AuditFailures {
    pub round: u64,
    pub count: usize,
    /// The sum that failed last.
    pub masked_sum: Option<BlobRef>,
}

impl Coordinator {
    pub(super) fn count_audit_failures(&self, round: u64) -> usize {
        let failures = *self.audit_failures.borrow();
        if failures.round == round {
            failures.count
        } else {
            0
        }
    }
}

impl Finalizer<'_> {
    /// Waits for a sum other than `rejected` that is durable on a majority or on this coordinator. A
    /// majority of signatures on the seal then shows that it is durable on a majority.
    pub(super) async fn wait_for_masked_sum(&self, rejected: Option<BlobRef>) -> BlobRef {
        let mut stored = self.coordinator.results.stored_sum.subscribe();
        loop {
            let own = (*stored.borrow_and_update())
                .filter(|(position, _)| *position == (self.number, self.participant_count));
            let find_sum = |state: &ClusterState| {
                let round = self.find_round(state)?;
                let fold =
                    (round.fold).filter(|fold| fold.participant_count == self.participant_count);
                (round.masked_sum)
                    .or(fold.map(|fold| fold.masked_sum))
                    .or(own.map(|(_, sum)| sum))
                    .filter(|&sum| Some(sum) != rejected)
            };
            tokio::select! {
                sum = self.coordinator.applied.wait_for(find_sum) => return sum,
                _ = stored.changed() => {}
            }
        }
    }

    /// If the bodies are lost after only a minority has stored their sum, that minority has sealed and
    /// objects to the abort. It then copies the sum to a majority, as the leader would have.
    pub(super) async fn rescue_masked_sum(&self) -> Infallible {
        let coordinator = self.coordinator;
        let needs_sum = |state: &ClusterState| {
            let round = self.find_round(state)?;
            (round.dismissed_abort_count > 0 && round.masked_sum.is_none()).then_some(())
        };
        coordinator.applied.wait_for(needs_sum).await;
        let replicate_sum = async || {
            let bytes = coordinator
                .get_blob(self.wait_for_masked_sum(None).await)
                .await?;
            let seal = RoundCommand::Seal {
                participant_count: self.participant_count,
                masked_sum: coordinator.replicate_blob(bytes).await?,
            };
            coordinator
                .replica
                .propose([Command::Round(self.number, seal)])
                .await?;
            Ok::<_, Status>(())
        };
        while replicate_sum().await.is_err() {
            sleep(RETRY_DELAY).await;
        }
        pending().await
    }

    /// Has every sum computed again, since the audit cannot tell which one is wrong.
    pub(super) async fn reject_sums(&self, masked_sum: BlobRef, error: anyhow::Error) {
        let (coordinator, round) = (self.coordinator, self.number);
        let message = format!("round {round}: {error:#}");
        coordinator
            .node
            .monitor
            .raise_alarm("audit_failed", message);
        coordinator.audit_failures.send_replace(AuditFailures {
            round,
            count: coordinator.count_audit_failures(round) + 1,
            masked_sum: Some(masked_sum),
        });
        self.releases.clear_cache();
        coordinator.mask_sums.recount();
        _ = timeout(
            AUDIT_RETRY_DELAY,
            self.wait_for_masked_sum(Some(masked_sum)),
        )
        .await;
    }

    fn find_round<'a>(&self, state: &'a ClusterState) -> Option<&'a Round> {
        (state.round.as_ref()).filter(|round| round.get_number() == self.number)
    }
}
