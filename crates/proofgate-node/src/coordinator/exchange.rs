//! The exchange of signatures on a round's seal and certificate. Each coordinator polls every other
//! one before the signature exists, so it has a majority one message after the signers do, whichever
//! minority is slow and whether or not there is a leader.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use proofgate_core::{
    BlobRef, Certificate, Committee, Endorsed, Member, Signed, Statement,
    signer::{Seal, Tally},
};
use proofgate_proto::get_endpoint;
use proofgate_transport::{Router, Rpc, Status};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::RETRY_DELAY;
use crate::{
    node::{Node, to_retry},
    rpc::{AwaitCertificateSignature, AwaitSealSignature},
};

const POLL_DURATION: Duration = Duration::from_secs(2);
const POLL_TIMEOUT: Duration = Duration::from_secs(4);

/// The signatures of this coordinator on the latest seal and the latest model.
#[derive(Default)]
pub(super) struct Results {
    pub seal: SignatureSlot<Seal>,
    pub certificate: SignatureSlot<Certificate>,
    /// The latest fold on this coordinator's disk, with its round and participant count.
    pub stored_sum: watch::Sender<Option<((u64, u32), BlobRef)>>,
}

impl Results {
    pub fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        router
            .route(
                self,
                |results: Arc<Self>, _, AwaitSealSignature(round)| async move {
                    results.seal.poll_own(round).await
                },
            )
            .route(
                self,
                |results: Arc<Self>, _, AwaitCertificateSignature(round)| async move {
                    results.certificate.poll_own(round).await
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

impl<T: Statement + Clone> SignatureSlot<T> {
    pub fn share_own(&self, round: u64, signed: Signed<T>) {
        self.0.send_replace(Some((round, signed)));
    }

    /// Returns the statement that this coordinator has signed in `round`.
    pub fn find_own(&self, round: u64) -> Option<Signed<T>> {
        let own = self.0.borrow().clone();
        own.and_then(|(number, signed)| (number == round).then_some(signed))
    }

    async fn poll_own(&self, round: u64) -> Result<Signed<T>, Status> {
        let mut own = self.0.subscribe();
        let is_signed =
            own.wait_for(|own| own.as_ref().is_some_and(|(number, _)| *number >= round));
        _ = timeout(POLL_DURATION, is_signed).await;
        self.find_own(round).ok_or_else(|| {
            to_retry(format!(
                "this coordinator has no signature for round {round}"
            ))
        })
    }

    /// Polls every member of `committee` with `request` until a majority has signed one statement.
    pub async fn collect_majority<R>(
        &self,
        node: &Node,
        committee: &Committee,
        round: u64,
        request: R,
    ) -> Endorsed<T>
    where
        R: Rpc<Response = Signed<T>> + Clone,
    {
        let poll_member = async |member: &Member| {
            let endpoint = get_endpoint(member);
            loop {
                let response = if endpoint.principal == node.principal {
                    self.poll_own(round).await
                } else {
                    node.client
                        .call(&endpoint, request.clone(), POLL_TIMEOUT)
                        .await
                };
                match response {
                    Ok(signed) => return (endpoint.principal, signed),
                    Err(_) => sleep(RETRY_DELAY).await,
                }
            }
        };
        let mut polls: FuturesUnordered<_> = committee.members.iter().map(poll_member).collect();
        let mut tally = Tally::default();
        while let Some((sender, signed)) = polls.next().await {
            match tally.add(committee, signed) {
                Ok(Some(endorsed)) => return endorsed,
                Ok(None) => {}
                Err(violation) => {
                    let message = format!("from {sender} in round {round}: {violation}");
                    node.monitor.raise_alarm("invalid_signature", message);
                }
            }
        }
        let message = format!(
            "no majority has signed the same {} in round {round}",
            T::DOMAIN
        );
        node.monitor.raise_alarm("result_mismatch", message);
        std::future::pending().await
    }
}
