//! The newest certificate that coordinators have pushed to a node.

use std::sync::Arc;

use parking_lot::Mutex;
use proofgate_core::{BlobRef, Certificate, Committee, CommitteeChain, Endorsed};
use proofgate_transport::Status;
use tokio::sync::watch;

use crate::node::Node;

pub(crate) struct LatestCertificate {
    committees: Mutex<CommitteeChain>,
    certificate: watch::Sender<Option<Arc<Endorsed<Certificate>>>>,
}

impl LatestCertificate {
    pub fn new(node: &Node) -> Self {
        Self {
            committees: Mutex::new(CommitteeChain::new(&node.consortium)),
            certificate: watch::Sender::default(),
        }
    }

    pub fn get(&self) -> Option<Arc<Endorsed<Certificate>>> {
        self.certificate.borrow().clone()
    }

    /// Keeps `certificate` if it is valid after `committee_changes`, and returns whether it is the newest.
    pub fn verify_and_set(
        &self,
        committee_changes: Vec<Endorsed<Committee>>,
        certificate: Arc<Endorsed<Certificate>>,
    ) -> Result<bool, Status> {
        let mut committees = self.committees.lock();
        if self
            .get()
            .is_some_and(|latest| latest.statement.round >= certificate.statement.round)
        {
            return Ok(false);
        }
        (committee_changes
            .into_iter()
            .try_for_each(|change| committees.extend(change)))
        .and_then(|()| committees.verify_certificate(&certificate))
        .map_err(|error| Status::invalid_argument(format!("invalid certificate: {error}")))?;
        self.certificate.send_replace(Some(certificate));
        Ok(true)
    }

    /// Waits for the certificate of `round` or of a later one.
    pub async fn wait_for_round(&self, round: u64) -> Arc<Endorsed<Certificate>> {
        let mut certificates = self.certificate.subscribe();
        let has_ended = certificates.wait_for(|latest| {
            latest
                .as_ref()
                .is_some_and(|latest| latest.statement.round >= round)
        });
        let latest = has_ended.await.expect("self holds the sender").clone();
        latest.expect("the predicate saw a value")
    }

    /// Returns whether `blob` is the certificate's model, or the blob from which banks derive it.
    pub fn is_result(&self, blob: BlobRef) -> bool {
        self.get().is_some_and(|latest| {
            let publication = latest.statement.get_publication();
            let input = publication.map(|publication| publication.get_derivation_input());
            blob == latest.statement.state.model || Some(blob) == input
        })
    }
}
