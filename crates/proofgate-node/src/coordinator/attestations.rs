//! Issues and collects the [`Attestation`]s that the signers need before they sign the next committee.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use proofgate_core::{
    Member, Signed,
    signer::Attestation,
    state::ClusterState,
    timeouts::{Backoff, RETRY_DELAY, compute_blob_store_timeout},
};
use proofgate_proto::get_endpoint;
use proofgate_transport::{Code, Peer, Status};
use tokio::time::sleep;

use super::{blobs::BlobStore, signing::LocalSigner};
use crate::{
    failpoint,
    node::{Node, to_retry},
    raft::AppliedState,
    rpc::AttestSuccessor,
};

pub(super) struct Attestor {
    pub node: Arc<Node>,
    pub applied: Arc<AppliedState>,
    pub blobs: Arc<BlobStore>,
    pub signer: LocalSigner,
}

impl Attestor {
    pub async fn handle_request(
        self: Arc<Self>,
        _: Peer,
        AttestSuccessor(min_log_index): AttestSuccessor,
    ) -> Result<Signed<Attestation>, Status> {
        self.applied.wait_for_index(min_log_index).await?;
        self.issue_attestation().await
    }

    async fn issue_attestation(&self) -> Result<Signed<Attestation>, Status> {
        let expected = Attestation::from_state(&self.applied.read());
        let expected = expected.ok_or_else(|| to_retry("no committee is proposed"))?;
        failpoint::wait_while_armed("attest_successor").await;
        // No round opens meanwhile, and every order repeats this, so it reads a file once at most and awaits no earlier model.
        let model = {
            let state = self.applied.read();
            // That order is how an operator recovers from a model that is lost everywhere.
            state
                .model
                .filter(|_| state.find_pending_replacement().is_none())
        };
        for blob in Vec::from_iter(model.iter().flat_map(|(state, _)| state.list_blobs())) {
            if !self.blobs.verify_blob_once(blob).await {
                let bytes = self.blobs.get_blob(blob).await?;
                self.blobs.write_blob(blob, bytes).await?;
            }
        }
        (self.signer)
            .commit_step(|signer, state| signer.sign_attestation(state, expected))
            .await
    }

    /// Returns the attestations of a majority of the proposed committee. Returns none if no committee is proposed, or
    /// once the statement has changed.
    pub async fn collect_attestations(&self) -> Vec<Signed<Attestation>> {
        let (expected, next) = {
            let state = self.applied.read();
            let next = (state.next_committee.as_ref()).map(|next| next.statement.clone());
            (Attestation::from_state(&state), next)
        };
        let Some((expected, next)) = expected.zip(next) else {
            return Vec::new();
        };
        let calls = (next.members.iter()).map(|member| self.await_attestation(member, expected));
        let calls = FuturesUnordered::from_iter(calls);
        let has_changed =
            |state: &ClusterState| (Attestation::from_state(state) != Some(expected)).then_some(());
        tokio::select! {
            attestations = calls.take(next.get_majority()).collect() => attestations,
            () = self.applied.wait_for_ledger(has_changed) => Vec::new(),
        }
    }

    /// Asks `member` until it has signed `expected`.
    async fn await_attestation(
        &self,
        member: &Member,
        expected: Attestation,
    ) -> Signed<Attestation> {
        let blobs_length = (self.applied.read().list_public_blobs())
            .map(|blob| blob.length)
            .sum();
        let timeouts = Backoff::new(compute_blob_store_timeout(blobs_length), Duration::MAX);
        let (endpoint, mut timeout_count) = (get_endpoint(member), 0);
        loop {
            let timeout = timeouts.compute_delay(timeout_count);
            let request = AttestSuccessor(self.applied.get_index());
            let response = match member.id == self.node.get_coordinator_id() {
                true => self.issue_attestation().await,
                false => self.node.client.call(&endpoint, request, timeout).await,
            };
            // A timeout cancels the member's download, which must not happen at every attempt.
            if (response.as_ref()).is_err_and(|status| status.code() == Code::DeadlineExceeded) {
                timeout_count += 1;
            }
            if let Ok(signed) = response
                && (signed.signer, signed.statement) == (endpoint.principal, expected)
                && signed.verify(member.signing_key).is_ok()
            {
                return signed;
            }
            sleep(RETRY_DELAY).await;
        }
    }
}
