//! Signs the statements that this coordinator has applied. It proposes those signatures itself,
//! except on receipts, which are so frequent that the leader collects them into one entry.

use std::{convert::Infallible, sync::Arc};

use ed25519_dalek::{Signature, Signer};
use proofgate_core::{
    Digest, RoundResult,
    state::{ClusterState, Command, Subject},
};
use proofgate_transport::Status;
use tokio::time::sleep;

use super::{Coordinator, RETRY_DELAY};
use crate::{failpoint, rpc::SignReceipts};

impl Coordinator {
    pub(super) async fn endorse_statements(self: Arc<Self>) -> Infallible {
        let mut attestations = self.attestation.subscribe();
        loop {
            let signable = self.applied.wait_for(|state| {
                let unsigned = self.list_signable(state);
                (!unsigned.is_empty()).then_some(unsigned)
            });
            let unsigned = tokio::select! {
                unsigned = signable => unsigned,
                _ = attestations.changed() => continue,
            };
            let command = Command::Endorse {
                coordinator: self.id,
                signatures: self.sign_digests(unsigned),
            };
            if self.replica.propose([command]).await.is_err() {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    pub(super) async fn sign_receipts(
        &self,
        SignReceipts { min_log_index }: SignReceipts,
    ) -> Result<Vec<(Subject, Signature)>, Status> {
        self.applied.wait_for_index(min_log_index).await?;
        let mut unsigned = self.applied.read().list_unsigned(self.id);
        unsigned.retain(|(subject, _)| matches!(subject, Subject::Batch(..)));
        Ok(self.sign_digests(unsigned))
    }

    fn sign_digests(&self, digests: Vec<(Subject, Digest)>) -> Vec<(Subject, Signature)> {
        let signing_key = self.node.identity.get_signing_key();
        digests
            .into_iter()
            .inspect(|(subject, _)| _ = failpoint::trigger(get_failpoint_name(*subject)))
            .map(|(subject, digest)| (subject, signing_key.sign(&digest.0)))
            .collect()
    }

    /// A published model is signed only if this coordinator's own audit and server step gave the same result.
    /// Its attestation in the log is no evidence: the disk that stored that result may have been lost.
    fn list_signable(&self, state: &ClusterState) -> Vec<(Subject, Digest)> {
        let mut unsigned = state.list_unsigned(self.id);
        unsigned.retain(|(subject, _)| !matches!(subject, Subject::Batch(..)));
        if let Some(round) = &state.round
            && let Some(certificate) = round
                .certificate
                .as_ref()
                .map(|certificate| &certificate.statement)
            && let RoundResult::Published(publication) = certificate.result
        {
            let own = self
                .attestation
                .borrow()
                .filter(|(number, _)| *number == certificate.round)
                .map(|(_, attestation)| attestation);
            let is_confirmed = own.is_some_and(|own| {
                (own.state, own.publication) == (certificate.state, publication)
            });
            if own.is_some() && !is_confirmed {
                self.node.monitor.raise_alarm(
                    "result_mismatch",
                    format!(
                        "this coordinator computed another result for round {} than the majority",
                        certificate.round
                    ),
                );
            }
            unsigned
                .retain(|(subject, _)| is_confirmed || !matches!(subject, Subject::Certificate(_)));
        }
        unsigned
    }
}

fn get_failpoint_name(subject: Subject) -> &'static str {
    match subject {
        Subject::Announcement(_) => "sign_announcement",
        Subject::Batch(..) => "sign_receipts",
        Subject::Certificate(_) => "sign_certificate",
        Subject::Committee(_) => "sign_committee",
    }
}
