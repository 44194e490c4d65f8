//! Makes the folds of the current round durable on this coordinator, and deletes superseded ones.

use std::{convert::Infallible, io, sync::Arc};

use futures::future::OptionFuture;
use parking_lot::Mutex;
use proofgate_core::{
    BlobRef, CLASS_COUNT, Participants,
    closing::FoldError,
    recovery::{FoldRetention, StoredFold},
    state::{ClusterState, Fold, Round},
    timeouts::NODE_LOST_TIMEOUT,
};
use proofgate_proof::{Aggregate, Parameters};
use proofgate_transport::{Client, Peer, Status};
use tokio::sync::{Notify, watch};

use super::{blobs::BlobStore, fold_index};
use crate::{
    failpoint,
    leader_connection::LeaderConnection,
    node::{run_blocking, to_retry},
    raft::Replica,
    sums::{StoreFold, compute_fold},
    view::is_up,
};

pub(super) struct FoldStore {
    client: Client,
    replica: Arc<Replica>,
    leader_connection: Arc<LeaderConnection>,
    blobs: Arc<BlobStore>,
    /// The folds in the index on the disk.
    retention: Mutex<FoldRetention>,
    /// Keeps a sum from being written again while it is deleted as abandoned.
    deletion_lock: tokio::sync::Mutex<()>,
    /// Signals the end of a write, which can follow the end of its round.
    write_ended: Notify,
    /// The nonce of the latest request.
    requested: watch::Sender<u64>,
}

impl FoldStore {
    pub fn open(
        client: Client,
        replica: Arc<Replica>,
        leader_connection: Arc<LeaderConnection>,
        blobs: Arc<BlobStore>,
    ) -> io::Result<Arc<Self>> {
        let stored = fold_index::list_folds(blobs.get_directory())?;
        Ok(Arc::new(Self {
            client,
            replica,
            leader_connection,
            blobs,
            retention: Mutex::new(FoldRetention::new(stored)),
            deletion_lock: tokio::sync::Mutex::default(),
            write_ended: Notify::new(),
            requested: watch::Sender::default(),
        }))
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
        self.replica.applied.check_task(request.job.round.task)?;
        let round = self.leader_connection.get_round(request.job.round).await?;
        // A request cancels every earlier fold.
        let (_, leader) = self.replica.get_leadership();
        if leader.map(Into::into) != Some(peer.principal) {
            return Err(to_retry(format!("{} is not the leader", peer.principal)));
        }
        let bank_count = (self.replica.applied)
            .inspect_round(request.job.round.number, Round::get_bank_count)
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
        let fold = async {
            let encoded = compute_fold(&self.client, parameters, &request, load_base).await?;
            let permit = self.blobs.reserve_write(encoded.len() as u64).await;
            Ok((encoded, permit.map_err(|_| FoldError::NoMajority)?))
        };
        self.requested.send_replace(request.job.nonce);
        let mut requests = self.requested.subscribe();
        // Otherwise the folds that a slow coordinator has not finished would pile up on its link or its disk.
        let (encoded, permit) = tokio::select! {
            computed = fold => computed?,
            _ = requests.wait_for(|&latest| latest != request.job.nonce) => return Err(FoldError::NoMajority),
        };
        // A lying leader chooses these bytes. Deleting them must not delete a result of this round.
        if Participants::decode(&encoded).is_ok()
            || Aggregate::decode(&parameters, &encoded).is_ok()
        {
            return Err(FoldError::NoMajority);
        }
        let encoded = bytes::Bytes::from(encoded);
        let blob = self.blobs.cache_blob(encoded.clone()).await;
        let fold = Fold {
            participant_count: request.participant_count,
            masked_sum: blob,
        };
        let indexed = StoredFold {
            round: request.job.round.number,
            fold,
        };
        self.delete_abandoned(indexed, request.base).await?;
        failpoint::wait_while_armed("fold_write").await;
        let (written, listed) = tokio::join!(
            self.blobs.write_reserved(blob, encoded, permit),
            self.write_index(indexed)
        );
        // It is listed only now, so that no deletion precedes the write.
        self.retention.lock().record_write(indexed);
        self.write_ended.notify_one();
        if written.is_err() || listed.is_err() {
            return Err(FoldError::NoMajority);
        }
        failpoint::trigger("fold_stored");
        Ok(blob)
    }

    async fn write_index(&self, indexed: StoredFold) -> io::Result<()> {
        let blobs = self.blobs.clone();
        run_blocking(move || fold_index::write_entry(blobs.get_directory(), indexed)).await
    }

    /// Deletes the sums with fewer participants than the one in the log, and those of ended rounds.
    /// Two of them differ by few masked updates, and masked updates are never kept.
    pub async fn delete_superseded(self: Arc<Self>) -> Infallible {
        let mut known = None;
        loop {
            let get_logged = |state: &ClusterState| {
                let round = state.certificates.len() as u64 + 1;
                (round, state.round.as_ref().and_then(find_logged_fold))
            };
            let find_change = |state: &ClusterState| {
                Some(get_logged(state)).filter(|&logged| Some(logged) != known)
            };
            let (round, fold) = tokio::select! {
                logged = self.replica.applied.wait_for_ledger(find_change) => logged,
                () = self.write_ended.notified() => get_logged(&self.replica.applied.read()),
            };
            known = Some((round, fold));
            // This coordinator may copy a logged sum that it has not computed.
            let logged = fold.map(|fold| StoredFold { round, fold });
            if let Some(logged) = logged.filter(|&it| !self.retention.lock().has_fold(it)) {
                _ = self.write_index(logged).await;
                self.retention.lock().record_write(logged);
            }
            let superseded = self.retention.lock().take_superseded(round, fold);
            self.delete_folds(superseded).await;
        }
    }

    /// Deletes the sums that have not reached the log, before `next` is written on top of `base`. It fails if there
    /// may be any, and no majority confirms what the log holds.
    async fn delete_abandoned(
        &self,
        next: StoredFold,
        base: Option<BlobRef>,
    ) -> Result<(), FoldError> {
        let _guard = self.deletion_lock.lock().await;
        let find_logged = || (self.replica.applied).inspect_round(next.round, find_logged_fold);
        let logged = find_logged().flatten();
        let candidates = self.retention.lock().list_candidates(next, base, logged);
        if !candidates.is_empty() {
            (self.replica.catch_up().await).map_err(|_| FoldError::NoMajority)?;
        }
        let logged = find_logged().flatten();
        let abandoned = (self.retention.lock()).take_abandoned(next, &candidates, logged);
        self.delete_folds(abandoned).await;
        Ok(())
    }

    async fn delete_folds(&self, folds: Vec<StoredFold>) {
        for indexed in folds {
            // A forged fold can also equal a result of an earlier round.
            if !self.blobs.is_public(indexed.fold.masked_sum) {
                self.blobs.remove_blob(indexed.fold.masked_sum).await;
            }
            let blobs = self.blobs.clone();
            _ = run_blocking(move || fold_index::remove_entry(blobs.get_directory(), indexed))
                .await;
        }
    }
}

/// Returns the sealed sum of `round`, or else its latest fold in the log.
fn find_logged_fold(round: &Round) -> Option<Fold> {
    let sealed = round.masked_sum.map(|masked_sum| Fold {
        participant_count: round.ledger.get_accepted_count(),
        masked_sum,
    });
    sealed.or(round.fold)
}
