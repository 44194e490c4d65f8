//! Offers this coordinator's signatures on a round's seal and certificate. Each coordinator polls every
//! other one before the signature exists, so it has a majority one message after the signers do,
//! whichever minority is slow and whether or not there is a leader.

use std::sync::Arc;

use proofgate_core::{Certificate, Signed, signer::Seal, timeouts::POLL_DURATION};
use proofgate_transport::{Router, Status};
use tokio::{sync::watch, time::timeout};

use crate::{
    node::to_retry,
    rpc::{AwaitCertificateSignature, AwaitSealSignature, HasSignedModel},
};

/// The signatures of this coordinator on the latest seal and the latest model.
pub(super) struct OwnSignatures {
    /// No earlier process has signed a model of this round or of a later one.
    first_unsigned_round: u64,
    pub seal: SignatureSlot<Seal>,
    pub certificate: SignatureSlot<Certificate>,
}

impl OwnSignatures {
    pub fn new(first_unsigned_round: u64) -> Arc<Self> {
        Arc::new(Self {
            first_unsigned_round,
            seal: SignatureSlot::default(),
            certificate: SignatureSlot::default(),
        })
    }

    /// Returns whether a signature on a model of `round` may have left this coordinator.
    pub fn may_have_shared_model(&self, round: u64) -> bool {
        let latest = self.certificate.0.borrow();
        round < self.first_unsigned_round
            || latest.as_ref().is_some_and(|(number, _)| *number >= round)
    }

    pub fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        router
            .route(
                self,
                |own: Arc<Self>, _, HasSignedModel(round)| async move {
                    Ok(own.may_have_shared_model(round))
                },
            )
            .route(
                self,
                |own: Arc<Self>, _, AwaitSealSignature(round)| async move {
                    own.seal.answer_poll(round).await
                },
            )
            .route(
                self,
                |own: Arc<Self>, _, AwaitCertificateSignature(round)| async move {
                    own.certificate.answer_poll(round).await
                },
            )
    }
}

/// This coordinator's latest signature on one kind of statement, with its round.
pub(super) struct SignatureSlot<T>(watch::Sender<Option<(u64, Signed<T>)>>);

impl<T> Default for SignatureSlot<T> {
    fn default() -> Self {
        Self(watch::Sender::new(None))
    }
}

impl<T: Clone> SignatureSlot<T> {
    pub fn share(&self, round: u64, signed: Signed<T>) {
        self.0.send_replace(Some((round, signed)));
    }

    async fn answer_poll(&self, round: u64) -> Result<Signed<T>, Status> {
        let mut own = self.0.subscribe();
        let is_signed =
            own.wait_for(|own| own.as_ref().is_some_and(|(number, _)| *number >= round));
        _ = timeout(POLL_DURATION, is_signed).await;
        let latest = self.0.borrow().clone();
        let signed = latest.and_then(|(number, signed)| (number == round).then_some(signed));
        signed.ok_or_else(|| {
            to_retry(format!(
                "this coordinator has no signature for round {round}"
            ))
        })
    }
}
