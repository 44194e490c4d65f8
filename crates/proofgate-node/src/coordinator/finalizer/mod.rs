//! Turns a complete accepted set into a certificate, with no log entry in between. Every coordinator
//! does this by itself: it signs the seal, collects a majority's signatures and the mask sums that it
//! lacks, unmasks, audits, takes the server step, stores the result and signs it.

mod masked_sum;
mod releases;
mod result;

use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};

use futures::FutureExt;
pub(super) use masked_sum::AuditFailures;
use proofgate_core::{
    Announcement, BlobRef, Committee, Endorsed,
    state::{ClusterState, Command, Round, RoundCommand},
};
use proofgate_model::TrainingSettings;
use proofgate_proof::Parameters;
use proofgate_transport::Status;
use tokio::time::sleep;

use self::releases::Releases;
use super::{Coordinator, RETRY_DELAY};
use crate::{
    failpoint,
    rpc::{AwaitCertificateSignature, AwaitSealSignature},
};

/// The leader logs the certificate. A follower proposes it if the log still lacks it after this long.
const PROPOSAL_DELAY: Duration = Duration::from_millis(100);

enum Failure {
    /// A blob or a peer is not reachable yet.
    Unavailable(Status),
    /// This masked sum or the mask sums are wrong, or no model follows from them.
    Audit(BlobRef, anyhow::Error),
}

impl From<Status> for Failure {
    fn from(status: Status) -> Self {
        Self::Unavailable(status)
    }
}

pub(super) async fn finalize_rounds(coordinator: Arc<Coordinator>) -> Infallible {
    let releases = Releases::new(&coordinator);
    tokio::select! {
        never = releases.prefetch_ciphertexts() => never,
        never = run_finalizers(&coordinator, &releases) => never,
    }
}

async fn run_finalizers(coordinator: &Coordinator, releases: &Releases<'_>) -> Infallible {
    fn find_complete(state: &ClusterState) -> Option<&Round> {
        state.round.as_ref().filter(|round| round.is_complete())
    }
    let applied = &coordinator.applied;
    loop {
        let create_finalizer = |state: &ClusterState| {
            find_complete(state).map(|round| Finalizer {
                coordinator,
                releases,
                number: round.get_number(),
                participant_count: round.ledger.get_accepted_count(),
                announcement: round.announcement.clone(),
                settings: round.settings.training.clone(),
                committee: round.committee.clone(),
                parameters: round.to_context().parameters,
            })
        };
        let finalizer = applied.wait_for(create_finalizer).await;
        let has_ended = |state: &ClusterState| {
            (find_complete(state).map(Round::get_number) != Some(finalizer.number)).then_some(())
        };
        // Once the log has the certificate, a coordinator without the result downloads its blobs.
        tokio::select! {
            biased;
            () = applied.wait_for(has_ended) => {}
            never = finalizer.sign_seal() => match never {},
            never = finalizer.rescue_masked_sum() => match never {},
            never = finalizer.sign_result() => match never {},
            never = finalizer.publish_certificate() => match never {},
        }
        releases.clear_cache();
    }
}

struct Finalizer<'a> {
    coordinator: &'a Coordinator,
    releases: &'a Releases<'a>,
    number: u64,
    participant_count: u32,
    announcement: Arc<Endorsed<Announcement>>,
    settings: TrainingSettings,
    committee: Arc<Committee>,
    parameters: Parameters,
}

impl Finalizer<'_> {
    /// Signs the seal once this coordinator can release its mask sums, so that the signers of a
    /// seal are the holders to ask.
    async fn sign_seal(&self) -> Infallible {
        let coordinator = self.coordinator;
        self.wait_for_masked_sum(None).await;
        failpoint::wait_while_armed("seal").await;
        failpoint::trigger("seal_applied");
        coordinator.mask_sums.wait_for_complete(self.number).await;
        let signed = loop {
            let sign = coordinator
                .signer
                .commit_step(|signer, state| signer.sign_seal(state));
            match sign.await {
                Ok(signed) => break signed,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        };
        failpoint::trigger("sign_seal");
        coordinator
            .results
            .seal
            .share_own(signed.statement.round, signed);
        pending().await
    }

    async fn sign_result(&self) -> Infallible {
        let (coordinator, number) = (self.coordinator, self.number);
        let (slot, request) = (&coordinator.results.seal, AwaitSealSignature(number));
        let seal = slot
            .collect_majority(&coordinator.node, &self.committee, number, request)
            .shared();
        let (audit, certificate) = loop {
            match self.compute_result(seal.clone()).await {
                Ok(result) => break result,
                Err(Failure::Unavailable(status)) => {
                    let cause = status.message();
                    tracing::warn!(round = number, cause, "cannot finalize the round yet");
                    sleep(RETRY_DELAY).await;
                }
                Err(Failure::Audit(masked_sum, error)) => self.reject_sums(masked_sum, error).await,
            }
        };
        failpoint::wait_while_armed("result_stored").await;
        let signed = loop {
            let sign = coordinator.signer.commit_step(|signer, state| {
                signer.sign_publication(state, audit, certificate.clone())
            });
            match sign.await {
                Ok(signed) => break signed,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        };
        failpoint::wait_while_armed("sign_certificate").await;
        coordinator.results.certificate.share_own(number, signed);
        pending().await
    }

    async fn publish_certificate(&self) -> Infallible {
        let (coordinator, number) = (self.coordinator, self.number);
        let (results, request) = (&coordinator.results, AwaitCertificateSignature(number));
        let certificate = results
            .certificate
            .collect_majority(&coordinator.node, &self.committee, number, request)
            .await;
        tracing::debug!(round = number, "a majority has signed the certificate");
        let own = results.certificate.find_own(number);
        if own.is_some_and(|own| own.statement != certificate.statement) {
            coordinator.node.monitor.raise_alarm(
                "result_mismatch",
                format!(
                    "this coordinator computed another result for round {number} than the majority"
                ),
            );
        }
        failpoint::wait_while_armed("certificate_collected").await;
        let commands = vec![Command::Round(
            number,
            RoundCommand::Publish(Box::new(certificate)),
        )];
        let mut result = coordinator.replica.commit_as_leader(commands.clone()).await;
        while result.is_err() {
            sleep(PROPOSAL_DELAY).await;
            result = coordinator.replica.propose(commands.clone()).await;
        }
        pending().await
    }
}
