//! Issues and collects the [`Attestation`]s and the [`SuccessorVote`]s that the signers need before they sign the next committee.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use proofgate_core::{
    Committee, Principal, Signed, Statement,
    signer::{Attestation, SuccessorVote},
    state::ClusterState,
    timeouts::{Backoff, RETRY_DELAY, compute_blob_store_timeout},
};
use proofgate_proto::get_endpoint;
use proofgate_transport::{Code, Peer, Rpc, Status};
use tokio::time::sleep;

use super::{blobs::BlobStore, signing::LocalSigner};
use crate::{
    failpoint,
    node::{Node, to_retry},
    raft::AppliedState,
    rpc::{AttestSuccessor, VoteForSuccessor},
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

    pub async fn issue_vote(
        &self,
        requester: Principal,
        request: VoteForSuccessor,
    ) -> Result<Signed<SuccessorVote>, Status> {
        self.applied.wait_for_index(request.min_log_index).await?;
        (self.signer.attribute_to(requester))
            .commit_step(|signer, state| signer.sign_successor_vote(state, &request.attestations))
            .await
    }

    /// Returns the votes of a majority for the proposed committee. Returns none if no committee is proposed, or once
    /// the statement to attest has changed.
    pub async fn collect_votes(&self) -> Vec<Signed<SuccessorVote>> {
        let read_proposal = |state: &ClusterState| {
            let next = state.next_committee.as_ref()?.statement.clone();
            let latest = state.committees.get_latest().clone();
            let statements = (
                Attestation::from_state(state)?,
                SuccessorVote::from_state(state)?,
            );
            Some((latest, next, statements))
        };
        let Some((latest, next, (attestation, vote))) = read_proposal(&self.applied.read()) else {
            return Vec::new();
        };
        let collect = async {
            let issue_own = |_| self.issue_attestation();
            let attestations =
                (self.collect_majority(&next, attestation, AttestSuccessor, issue_own)).await;
            let create_request = |min_log_index| VoteForSuccessor {
                min_log_index,
                attestations: attestations.clone(),
            };
            let issue_own = |request| self.issue_vote(self.node.principal, request);
            (self.collect_majority(&latest, vote, create_request, issue_own)).await
        };
        let has_changed = |state: &ClusterState| {
            (Attestation::from_state(state) != Some(attestation)).then_some(())
        };
        tokio::select! {
            votes = collect => votes,
            () = self.applied.wait_for_ledger(has_changed) => Vec::new(),
        }
    }

    /// Asks each member of `committee` until a majority has signed `expected`. `create_request` takes the applied
    /// index, and `issue_own` answers for this coordinator.
    async fn collect_majority<T, R, F>(
        &self,
        committee: &Committee,
        expected: T,
        create_request: impl Fn(u64) -> R,
        issue_own: impl Fn(R) -> F,
    ) -> Vec<Signed<T>>
    where
        T: Statement + Copy + PartialEq,
        R: Rpc<Response = Signed<T>>,
        F: Future<Output = Result<Signed<T>, Status>>,
    {
        let blobs_length = (self.applied.read().list_public_blobs())
            .map(|blob| blob.length)
            .sum();
        let timeouts = Backoff::new(compute_blob_store_timeout(blobs_length), Duration::MAX);
        let (timeouts, create_request, issue_own) = (&timeouts, &create_request, &issue_own);
        let calls = FuturesUnordered::new();
        for member in &committee.members {
            calls.push(async move {
                let (endpoint, mut timeout_count) = (get_endpoint(member), 0);
                loop {
                    let timeout = timeouts.compute_delay(timeout_count);
                    let request = create_request(self.applied.get_index());
                    let response = match member.id == self.node.get_coordinator_id() {
                        true => issue_own(request).await,
                        false => self.node.client.call(&endpoint, request, timeout).await,
                    };
                    // A timeout cancels the member's download, which must not happen at every attempt.
                    if (response.as_ref()).is_err_and(|it| it.code() == Code::DeadlineExceeded) {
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
            });
        }
        calls.take(committee.get_majority()).collect().await
    }
}
