//! Copies every retained proof to this coordinator, from its acceptance on. Retained proofs then survive
//! whatever the other audit data does: lost disks, drains and changes of the committee.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use proofgate_core::{
    Announcement, Endorsed, Header, Participants, Principal,
    state::{ClusterState, Phase},
};
use proofgate_dataplane::body::ProofStore;
use proofgate_proof::Parameters;
use proofgate_proto::{bank::ReadProof, get_endpoint};
use proofgate_transport::{Code, Endpoint, Status};
use tokio::time::{Instant, sleep, timeout};

use super::blobs::BlobStore;
use crate::{
    leader_connection::LeaderConnection,
    node::{Node, to_retry},
    raft::AppliedState,
};

const CONCURRENT_READ_COUNT: usize = 4;
/// The proofs that share one sync.
const BATCH_LENGTH: usize = 32;
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// Acceptances that arrive within this time are copied together.
const PASS_INTERVAL: Duration = Duration::from_millis(50);
/// A round with a proof that no node has delivered is tried again after this time.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct ProofCopier {
    node: Arc<Node>,
    applied: Arc<AppliedState>,
    leader_connection: Arc<LeaderConnection>,
    blobs: Arc<BlobStore>,
    store: Arc<ProofStore>,
    /// The ended rounds whose proofs are all here. The lock allows one pass at a time.
    complete_rounds: tokio::sync::Mutex<BTreeSet<u64>>,
}

/// Lists the announcements of the rounds whose proofs are retained, newest first, unless they are `complete`.
fn list_proof_rounds(
    state: &ClusterState,
    complete: &mut BTreeSet<u64>,
) -> Vec<Arc<Endorsed<Announcement>>> {
    let with_ledger = (state.list_rounds())
        .filter(|round| round.settings.retain_proofs && round.phase != Phase::Aborted)
        .map(|round| &round.announcement);
    let unarchived = state.split_announcements().1.iter().rev().filter(|signed| {
        let find_settings = || state.operator_chain.list_settings_since(&signed.statement);
        complete.contains(&signed.statement.round)
            || find_settings().is_some_and(|settings| settings[0].retain_proofs)
    });
    let mut rounds = Vec::from_iter(with_ledger.chain(unarchived).cloned());
    *complete = &*complete & &rounds.iter().map(|signed| signed.statement.round).collect();
    rounds.retain(|signed| !complete.contains(&signed.statement.round));
    rounds
}

/// Returns what changes whenever there are new proofs to copy.
fn get_progress(state: &ClusterState) -> (usize, usize) {
    let round = state
        .round
        .as_ref()
        .filter(|round| round.settings.retain_proofs);
    let accepted_count = round.map_or(0, |round| round.ledger.get_accepted_count());
    (state.certificates.len(), accepted_count as usize)
}

impl ProofCopier {
    pub fn new(
        node: &Arc<Node>,
        applied: &Arc<AppliedState>,
        leader_connection: &Arc<LeaderConnection>,
        blobs: &Arc<BlobStore>,
        store: &Arc<ProofStore>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            applied: applied.clone(),
            leader_connection: leader_connection.clone(),
            blobs: blobs.clone(),
            store: store.clone(),
            complete_rounds: Default::default(),
        })
    }

    pub async fn maintain_proofs(self: Arc<Self>) -> Infallible {
        let mut retry_times = BTreeMap::new();
        loop {
            let progress = get_progress(&self.applied.read());
            if let Err(status) = self.copy_rounds(&mut retry_times).await {
                tracing::warn!(cause = status.message(), "cannot copy the retained proofs");
                sleep(RETRY_INTERVAL).await;
            }
            sleep(PASS_INTERVAL).await;
            let has_advanced =
                |state: &ClusterState| (get_progress(state) != progress).then_some(());
            _ = timeout(RETRY_INTERVAL, self.applied.wait_for_ledger(has_advanced)).await;
        }
    }

    /// Copies the retained proofs that any node can deliver. It fails if they cannot be stored.
    pub async fn restore_proofs(&self) -> Result<(), Status> {
        self.copy_rounds(&mut BTreeMap::new()).await
    }

    /// Skips the ended rounds whose time in `retry_times` has not come.
    async fn copy_rounds(&self, retry_times: &mut BTreeMap<u64, Instant>) -> Result<(), Status> {
        let mut complete = self.complete_rounds.lock().await;
        let rounds = list_proof_rounds(&self.applied.read(), &mut complete);
        retry_times.retain(|_, time| *time > Instant::now());
        let failed_sources = Mutex::default();
        for announcement in rounds.iter().map(|signed| &signed.statement) {
            let (round, start) = (announcement.round, Instant::now());
            if retry_times.contains_key(&round) {
                continue;
            }
            let has_ended = self.applied.read().get_certificate(round).is_some();
            match self.copy_round(announcement, &failed_sources).await? {
                true if has_ended => _ = complete.insert(round),
                // The search for lost proofs takes a tenth of the time at most.
                false if has_ended => {
                    let pause = RETRY_INTERVAL.max(10 * start.elapsed());
                    retry_times.insert(round, Instant::now() + pause);
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Returns whether every accepted proof of the round of `announcement` is here.
    pub async fn copy_round(
        &self,
        announcement: &Announcement,
        failed_sources: &Mutex<BTreeSet<Principal>>,
    ) -> Result<bool, Status> {
        let parameters = &announcement.to_context().map_err(to_retry)?.parameters;
        self.store
            .discard_corrupt_proofs(announcement.round, *parameters)
            .await;
        let Some(missing) = self.list_missing(announcement.round).await else {
            return Ok(false);
        };
        if missing.is_empty() {
            return Ok(true);
        }
        if self.store.is_disk_failing() {
            return Err(to_retry("the disk of the retained proofs is failing"));
        }
        let sources = &self.list_sources();
        let reads = stream::iter(missing).map(|(header, holders)| async move {
            let mut sources = sources.clone();
            sources.sort_by_key(|source| !holders.contains(&source.principal));
            let proof = self.read_proof(&header, parameters, &sources, failed_sources);
            proof.await.map(|proof| (header, proof))
        });
        let mut batches = reads
            .buffer_unordered(CONCURRENT_READ_COUNT)
            .chunks(BATCH_LENGTH)
            .boxed();
        let mut is_complete = true;
        while let Some(batch) = batches.next().await {
            is_complete &= batch.iter().all(Option::is_some);
            self.store
                .store_proofs(batch.into_iter().flatten().collect())
                .await?;
        }
        Ok(is_complete)
    }

    /// Lists the accepted submissions of `round` whose proofs are not here, each with its known holders.
    async fn list_missing(&self, round: u64) -> Option<Vec<(Header, Vec<Principal>)>> {
        let participants = {
            let state = self.applied.read();
            if let Ok(found) = state.get_round(round) {
                let accepted = found.ledger.list_accepted(0);
                let missing = accepted.filter(|attempt| !self.store.has_proof(round, attempt.id));
                return Some(Vec::from_iter(missing.map(|attempt| {
                    let holders = attempt.holders.iter().map(|holder| holder.node);
                    (attempt.header.statement.clone(), holders.collect())
                })));
            }
            state
                .get_certificate(round)?
                .statement
                .get_publication()?
                .participants
        };
        // The list of a checkpoint is deleted, and so are its proofs.
        self.blobs.has_blob(participants).then_some(())?;
        let participants =
            Participants::decode(&self.blobs.get_blob(participants).await.ok()?).ok()?;
        let headers = participants
            .0
            .iter()
            .map(|participant| &participant.header.statement);
        let missing = headers.filter(|header| !self.store.has_proof(round, header.compute_id()));
        Some(missing.map(|header| (header.clone(), Vec::new())).collect())
    }

    /// Lists the other coordinators and then the ingest nodes, those that are up first.
    fn list_sources(&self) -> Vec<Endpoint> {
        let view = &self.leader_connection.get_state().view;
        let mut sources = self.applied.list_peers(self.node.principal);
        sources.extend(self.applied.read().list_leavers().map(get_endpoint));
        for endpoint in view.ingest.iter().map(|ingest| &ingest.endpoint) {
            if endpoint.principal != self.node.principal && !sources.contains(endpoint) {
                sources.push(endpoint.clone());
            }
        }
        view.sort_live_first(&mut sources);
        sources
    }

    /// Asks `sources` in turn. One that fails otherwise than by lacking the proof is not asked again in this pass.
    /// The last source is a record that this coordinator has discarded.
    async fn read_proof(
        &self,
        header: &Header,
        parameters: &Parameters,
        sources: &[Endpoint],
        failed_sources: &Mutex<BTreeSet<Principal>>,
    ) -> Option<Bytes> {
        let request = ReadProof {
            round: header.get_round_id(),
            submission: header.compute_id(),
        };
        for source in sources {
            if failed_sources.lock().contains(&source.principal) {
                continue;
            }
            match self
                .node
                .client
                .call(source, request.clone(), READ_TIMEOUT)
                .await
            {
                Ok(proof) if header.open_proof(parameters, &proof).is_ok() => return Some(proof),
                Err(status) if status.code() != Code::NotFound => {
                    failed_sources.lock().insert(source.principal);
                }
                _ => {}
            }
        }
        self.store.recover_proof(header.clone(), *parameters).await
    }
}
