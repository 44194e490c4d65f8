//! Makes the folds of the current round durable on this coordinator, and deletes superseded ones.

use std::{convert::Infallible, sync::Arc};

use futures::future::OptionFuture;
use parking_lot::Mutex;
use proofgate_core::{
    BlobRef, CLASS_COUNT, Participants,
    closing::FoldError,
    state::{ClusterState, Fold, Round},
    timeouts::NODE_LOST_TIMEOUT,
};
use proofgate_proof::{Aggregate, Parameters};
use proofgate_transport::{Client, Peer, Status};
use tokio::sync::watch;

use super::blobs::BlobStore;
use crate::{
    failpoint,
    leader_connection::LeaderConnection,
    node::to_retry,
    raft::Replica,
    sums::{StoreFold, compute_fold},
    view::is_up,
};

pub(super) struct FoldStore {
    client: Client,
    replica: Arc<Replica>,
    leader_connection: Arc<LeaderConnection>,
    blobs: Arc<BlobStore>,
    /// The latest fold on this coordinator's disk, with its round.
    latest: watch::Sender<Option<(u64, Fold)>>,
    /// The sums that this process has stored and not yet deleted, each with its round and participant count.
    stored: Mutex<Vec<((u64, u32), BlobRef)>>,
    /// The round and the participant count of the latest request.
    requested: watch::Sender<(u64, u32)>,
}

impl FoldStore {
    pub fn new(
        client: Client,
        replica: Arc<Replica>,
        leader_connection: Arc<LeaderConnection>,
        blobs: Arc<BlobStore>,
    ) -> Arc<Self> {
        Arc::new(Self {
            client,
            replica,
            leader_connection,
            blobs,
            latest: watch::Sender::default(),
            stored: Mutex::default(),
            requested: watch::Sender::default(),
        })
    }

    pub fn subscribe(&self) -> watch::Receiver<Option<(u64, Fold)>> {
        self.latest.subscribe()
    }

    /// Connects to every holder that is up, so that no handshake delays the last fold.
    pub fn connect_to_holders(&self) {
        let view = &self.leader_connection.get_state().view;
        for holder in view.ingest.iter().filter(|holder| is_up(holder.silent_ms)) {
            let (client, endpoint) = (self.client.clone(), holder.endpoint.clone());
            tokio::spawn(async move { client.connect(&endpoint, NODE_LOST_TIMEOUT).await });
        }
    }

    pub async fn handle_store(
        self: Arc<Self>,
        peer: Peer,
        request: StoreFold,
    ) -> Result<Result<BlobRef, FoldError>, Status> {
        if request.job.shares.is_empty() {
            return Err(Status::invalid_argument("a fold needs a share"));
        }
        if request.class_sums.len().max(request.corrections.len()) > CLASS_COUNT {
            let message = format!("a fold has at most {CLASS_COUNT} class sums and corrections");
            return Err(Status::invalid_argument(message));
        }
        let round = self.leader_connection.get_round(request.job.round).await?;
        // A request cancels every fold with fewer participants.
        let (_, leader) = self.replica.get_leadership();
        if leader.map(Into::into) != Some(peer.principal) {
            return Err(to_retry(format!("{} is not the leader", peer.principal)));
        }
        let bank_count = (self.replica.applied)
            .inspect_round(request.job.round, Round::get_bank_count)
            .unwrap_or(round.announcement.statement.bank_count);
        if request.participant_count > bank_count {
            return Err(Status::invalid_argument(format!(
                "participant_count = {} exceeds the {bank_count} banks of the round",
                request.participant_count
            )));
        }
        // It completes even after the leader has its majority, since this coordinator needs the sum too.
        let store =
            tokio::spawn(async move { self.store_fold(round.context.parameters, request).await });
        store.await.map_err(to_retry)
    }

    async fn store_fold(
        &self,
        parameters: Parameters,
        request: StoreFold,
    ) -> Result<BlobRef, FoldError> {
        let load_base = async {
            let bytes =
                OptionFuture::from(request.base.map(|base| self.blobs.get_blob(base))).await;
            (bytes.transpose().map(Option::unwrap_or_default)).map_err(|_| FoldError::BaseMissing)
        };
        let fold = compute_fold(&self.client, parameters, &request, load_base);
        let position = (request.job.round, request.participant_count);
        self.requested.send_replace(position);
        let mut requests = self.requested.subscribe();
        // Otherwise the folds that a slow coordinator has not finished would pile up on its link.
        let encoded = tokio::select! {
            encoded = fold => encoded?,
            _ = requests.wait_for(|&latest| latest > position) => return Err(FoldError::NoMajority),
        };
        // A lying leader chooses these bytes. Deleting them must not delete a result of this round.
        if Participants::decode(&encoded).is_ok()
            || Aggregate::decode(&parameters, &encoded).is_ok()
        {
            return Err(FoldError::NoMajority);
        }
        let stored = self.blobs.store_blob(encoded.into()).await;
        let blob = stored.map_err(|_| FoldError::NoMajority)?;
        self.stored.lock().push((position, blob));
        let fold = Fold {
            participant_count: request.participant_count,
            masked_sum: blob,
        };
        self.latest.send_modify(|latest| {
            if latest.is_none_or(|(round, known)| (round, known.participant_count) <= position) {
                *latest = Some((request.job.round, fold));
            }
        });
        failpoint::trigger("fold_stored");
        Ok(blob)
    }

    /// Deletes the sums with fewer participants than the one in the log, and those of ended rounds.
    /// Two of them differ by few masked updates, and masked updates are never kept.
    pub async fn delete_superseded(self: Arc<Self>) -> Infallible {
        let count_summed = |round: &Round| match round.masked_sum {
            Some(_) => round.ledger.get_accepted_count(),
            None => round.get_folded_count(),
        };
        let mut latest = (0, 0);
        loop {
            let find_later = |state: &ClusterState| {
                let number = state.certificates.len() as u64 + 1;
                let position = (number, state.round.as_ref().map_or(0, count_summed));
                (position > latest).then_some(position)
            };
            latest = self.replica.applied.wait_for_ledger(find_later).await;
            let superseded: Vec<_> = (self.stored.lock())
                .extract_if(.., |(position, _)| *position < latest)
                .collect();
            // A forged fold can also equal a result of an earlier round.
            for (_, blob) in superseded {
                if !self.blobs.is_public(blob) {
                    self.blobs.remove_blob(blob).await;
                }
            }
        }
    }
}
