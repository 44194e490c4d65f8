//! A coordinator's part in [delivery](crate::delivery) toward the other nodes: it supplies them with
//! each result, and takes from them what it lacks itself.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use proofgate_core::{
    BlobRef, Certificate, Endorsed, ModelState, Principal, Role, state::Round,
    timeouts::CALL_TIMEOUT,
};
use proofgate_transport::{Endpoint, Peer, Status};
use tokio::{sync::watch, task::JoinHandle, time::sleep};

use super::blobs::BlobStore;
use crate::{
    delivery::{LatestCertificate, is_streamed, list_suppliers, wait_for_own_site},
    leader_connection::LeaderConnection,
    node::Node,
    raft::AppliedState,
    rpc::PushResult,
};

/// The longest that banks wait, after the certificate, for this coordinator to supply the other nodes.
/// Among the banks' streams, a node's copy would take as long as the whole delivery.
const MAX_DISTRIBUTION_DELAY: Duration = Duration::from_millis(200);

pub(super) struct ResultDistributor {
    node: Arc<Node>,
    applied: Arc<AppliedState>,
    leader_connection: Arc<LeaderConnection>,
    blobs: Arc<BlobStore>,
    /// The latest aggregate that this coordinator has audited.
    aggregate: watch::Sender<Option<BlobRef>>,
    is_distributing: watch::Sender<bool>,
    /// The latest certificate that banks may have. This coordinator's log gets it a commit later, or
    /// much later if its disk or its link is slow.
    pushed: LatestCertificate,
}

impl ResultDistributor {
    pub fn new(
        node: Arc<Node>,
        applied: Arc<AppliedState>,
        leader_connection: Arc<LeaderConnection>,
        blobs: Arc<BlobStore>,
    ) -> Arc<Self> {
        Arc::new(Self {
            pushed: LatestCertificate::new(&node),
            node,
            applied,
            leader_connection,
            blobs,
            aggregate: watch::Sender::default(),
            is_distributing: watch::Sender::default(),
        })
    }

    /// Returns whether ingest nodes may read `blob` although it is not certified.
    pub fn is_supplied(&self, blob: BlobRef) -> bool {
        *self.aggregate.borrow() == Some(blob)
    }

    /// Returns whether banks may read `blob`.
    pub fn is_public(&self, blob: BlobRef) -> bool {
        let is_ahead = |latest: &Endorsed<Certificate>| {
            latest.statement.round > self.applied.read().certificates.len() as u64
        };
        self.blobs.is_public(blob)
            || (self.pushed.is_result(blob)
                && self.pushed.get().is_some_and(|latest| is_ahead(&latest)))
    }

    /// Copies `blob` from another coordinator if it is among those that all banks need now. Maintenance copies the others.
    pub async fn load_current_blob(&self, blob: BlobRef) -> Result<(), Status> {
        let is_current = self.pushed.is_result(blob) || {
            let state = self.applied.read();
            let is_model =
                |(model, _): (ModelState, _)| model.list_blobs().into_iter().any(|it| it == blob);
            state.model.is_some_and(is_model)
        };
        if is_current {
            self.blobs.get_blob(blob).await?;
        }
        Ok(())
    }

    /// Returns the certificate of `round` that banks may have, in the log or not.
    pub fn find_certificate(&self, round: u64) -> Option<Arc<Endorsed<Certificate>>> {
        let logged = self.applied.read().get_certificate(round).cloned();
        logged.or(self
            .pushed
            .get()
            .filter(|latest| latest.statement.round == round))
    }

    /// Waits until [`Self::find_certificate`] knows whether `round` has a certificate.
    pub async fn wait_for_certificate(&self, round: u64) {
        let wait_for_push = async {
            if self.pushed.wait_for_round(round).await.statement.round > round {
                std::future::pending().await
            }
        };
        tokio::select! {
            _ = self.applied.wait_for_round_numbers(|numbers| numbers.certified >= round) => {}
            () = wait_for_push => {}
        }
    }

    /// Waits until the other nodes have the latest aggregate, or have had their time to fetch it.
    pub async fn wait_until_supplied(&self) {
        _ = self
            .is_distributing
            .subscribe()
            .wait_for(|is_distributing| !is_distributing)
            .await;
    }

    /// Makes the audited aggregate of `round` durable. Meanwhile, and while its certificate is being
    /// signed, the other nodes fetch it.
    pub async fn store_aggregate(
        self: &Arc<Self>,
        round: u64,
        bytes: Bytes,
    ) -> Result<BlobRef, Status> {
        let aggregate = self.blobs.cache_blob(bytes.clone()).await;
        if is_streamed(aggregate) {
            self.aggregate.send_replace(Some(aggregate));
            self.is_distributing.send_replace(true);
            let view = &self.leader_connection.get_state().view;
            let is_up = |node: &Endpoint| view.find_live_ingest(node.principal).is_some();
            // Banks wait only for the nodes that have no nearer supplier.
            let is_dependent = |node: Principal| {
                let first = list_suppliers(view, node).into_iter().next();
                node.role == Role::Ingest
                    && first.is_some_and(|it| it.principal == self.node.principal)
            };
            let pushes = self
                .send_push(is_up, &PushResult::Audited(aggregate))
                .into_iter();
            let pushes = Vec::from_iter(
                pushes.filter_map(|(node, push)| is_dependent(node).then_some(push)),
            );
            let distributor = self.clone();
            tokio::spawn(async move {
                let expire = async {
                    distributor.wait_for_certificate(round).await;
                    sleep(MAX_DISTRIBUTION_DELAY).await;
                };
                tokio::select! {
                    _ = join_all(pushes) => {}
                    () = expire => {}
                }
                distributor.is_distributing.send_replace(false);
            });
        }
        self.blobs
            .write_blob(aggregate, bytes)
            .await
            .map(|()| aggregate)
    }

    /// Takes a certificate, or fetches the aggregate that another coordinator has audited unless this
    /// one computes it in time.
    pub async fn handle_push(self: Arc<Self>, peer: Peer, push: PushResult) -> Result<(), Status> {
        match push {
            PushResult::Certified(committee_changes, certificate) => self
                .pushed
                .verify_and_set(committee_changes, certificate)
                .map(drop),
            PushResult::Audited(aggregate) => {
                let sources = self.blobs.list_sources(peer.principal);
                wait_for_own_site(&self.node.client, &sources, &self.aggregate, aggregate).await;
                self.blobs.get_blob_from(aggregate, sources).await.map(drop)
            }
        }
    }

    /// Starts the delivery of `certificate`, which a majority has signed, if its model is streamed. Any
    /// other one waits for the log, so that reads of its round need no [query](super::round_reads).
    pub fn share_unlogged(&self, certificate: Arc<Endorsed<Certificate>>) {
        let is_base_streamed = |round: &Round| is_streamed(round.announcement.statement.base.model);
        if self
            .applied
            .inspect_round(certificate.statement.round, is_base_streamed)
            == Some(true)
        {
            self.push_certificate(certificate);
        }
    }

    /// Sends each new certificate in the log to the other nodes.
    pub async fn push_certificates(self: Arc<Self>) -> Infallible {
        let mut round = 0;
        loop {
            let advanced = self
                .applied
                .wait_for_round_numbers(|numbers| numbers.certified > round);
            round = advanced.await.certified;
            let certificate = self.applied.read().get_certificate(round).cloned();
            if let Some(certificate) = certificate {
                self.push_certificate(certificate);
            }
        }
    }

    /// Only coordinators serve a model that is small enough to come with its certificate.
    fn push_certificate(&self, certificate: Arc<Endorsed<Certificate>>) {
        let committee_changes = self.applied.read().committees.get_changes_after(0).to_vec();
        _ = self
            .pushed
            .verify_and_set(committee_changes.clone(), certificate.clone());
        let is_for_all = is_streamed(certificate.statement.state.model);
        let push = PushResult::Certified(committee_changes, certificate);
        self.send_push(
            |node| is_for_all || node.principal.role == Role::Coordinator,
            &push,
        );
    }

    fn send_push(
        &self,
        is_receiver: impl Fn(&Endpoint) -> bool,
        push: &PushResult,
    ) -> Vec<(Principal, JoinHandle<()>)> {
        let view = &self.leader_connection.get_state().view;
        let nodes = view.list_registered_ingest().cloned();
        let send = |node: Endpoint| {
            let (client, push) = (self.node.client.clone(), push.clone());
            let receiver = node.principal;
            let call = tokio::spawn(async move {
                if let Err(status) = client.call(&node, push, CALL_TIMEOUT).await {
                    tracing::debug!(%node, cause = status.message(), "cannot push a result");
                }
            });
            (receiver, call)
        };
        let others = nodes.filter(|node| node.principal != self.node.principal);
        others.filter(is_receiver).map(send).collect()
    }
}
