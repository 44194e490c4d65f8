//! Copies the rounds that the other coordinators hold for the follower of an archive, so that they survive whatever the
//! retained ones do: lost disks, long absences and changes of the committee.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use proofgate_core::{Principal, retention::REQUIRED_WITNESS_COUNT, timeouts::PROBE_TIMEOUT};
use proofgate_transport::{Code, Status};
use tokio::{
    sync::Mutex,
    time::{Instant, timeout},
};

use super::{
    archive_holds::{ArchiveHolds, CHECK_INTERVAL},
    blobs::BlobStore,
    proof_copies::ProofCopier,
};
use crate::{
    node::{Node, to_retry},
    raft::Replica,
    rpc::{HeldRoundList, ListHeldRounds},
};

const LIST_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct HeldRoundCopier {
    pub node: Arc<Node>,
    pub replica: Arc<Replica>,
    pub holds: Arc<ArchiveHolds>,
    pub blobs: Arc<BlobStore>,
    pub proofs: Arc<ProofCopier>,
    /// The lock allows one pass at a time.
    pub progress: Mutex<CopyProgress>,
    /// Whether a pass has succeeded.
    pub has_copied: AtomicBool,
}

#[derive(Default)]
pub(super) struct CopyProgress {
    /// The peers whose held rounds are adopted.
    answered_peers: BTreeSet<Principal>,
    /// The held rounds whose blobs and proofs are all here.
    complete_rounds: BTreeSet<u64>,
}

impl HeldRoundCopier {
    pub async fn maintain_rounds(self: Arc<Self>) -> Infallible {
        loop {
            let start = Instant::now();
            if let Err(status) = self.copy_rounds().await {
                tracing::debug!(cause = status.message(), "cannot copy the held rounds");
            }
            // The search for lost data takes a tenth of the time at most.
            let pause = (10 * start.elapsed()).clamp(CHECK_INTERVAL, 10 * LIST_TIMEOUT);
            if (timeout(pause, self.holds.may_lack_rounds.notified()).await).is_ok() {
                self.progress.lock().await.answered_peers.clear();
            }
        }
    }

    /// Copies the held rounds that any coordinator can deliver, unless this process has. It fails if they cannot be stored.
    pub async fn restore_rounds(&self) -> Result<(), Status> {
        match self.has_copied.load(Relaxed) {
            true => Ok(()),
            false => self.copy_rounds().await,
        }
    }

    async fn copy_rounds(&self) -> Result<(), Status> {
        let has_copied = self.has_copied.load(Relaxed);
        // Only a current state can verify the peers' rounds.
        if !has_copied {
            self.replica.catch_up().await?;
        }
        let mut progress = self.progress.lock().await;
        // The vote of a new disk waits for the first pass, so a silent peer is left to a later one.
        let minority_timeout = if has_copied {
            LIST_TIMEOUT
        } else {
            PROBE_TIMEOUT
        };
        let asked = self
            .ask_peers(&mut progress.answered_peers, minority_timeout)
            .await;
        self.copy_data(&mut progress.complete_rounds).await?;
        asked.inspect(|()| self.has_copied.store(true, Relaxed))
    }

    /// Adopts the held rounds of the peers that are not `answered`. It fails unless two have answered, or all.
    async fn ask_peers(
        &self,
        answered: &mut BTreeSet<Principal>,
        minority_timeout: Duration,
    ) -> Result<(), Status> {
        let mut peers = self.blobs.list_holders();
        peers.retain(|peer| peer.principal != self.node.principal);
        let required_count = REQUIRED_WITNESS_COUNT.min(peers.len());
        let held = (self.node.held_rounds).get_rounds(self.node.consortium.get_task_id());
        let request = &ListHeldRounds {
            known_rounds: held.keys().copied().collect(),
        };
        let unanswered = peers.iter().filter(|it| !answered.contains(&it.principal));
        let mut calls = FuturesUnordered::from_iter(unanswered.map(async |peer| {
            let call = self.node.client.call(peer, request.clone(), LIST_TIMEOUT);
            (peer.principal, call.await)
        }));
        let (mut answers, mut sources) = (Vec::<HeldRoundList>::new(), answered.clone());
        loop {
            let has_enough = sources.len() >= required_count;
            let limit = if has_enough {
                minority_timeout
            } else {
                LIST_TIMEOUT
            };
            match timeout(limit, calls.next()).await {
                Ok(Some((peer, Ok(answer)))) => {
                    answers.push(answer);
                    sources.insert(peer);
                }
                // An earlier release holds no round.
                Ok(Some((peer, Err(status)))) if status.code() == Code::Unimplemented => {
                    sources.insert(peer);
                }
                Ok(Some(_)) => {}
                Ok(None) | Err(_) => break,
            }
        }
        if answers.iter().any(|it| !it.followers.is_empty()) {
            self.replica.catch_up().await?;
            self.holds.clone().adopt_rounds(answers).await?;
        }
        *answered = sources;
        (answered.len() >= required_count)
            .then_some(())
            .ok_or_else(|| to_retry("fewer than two members have listed their held rounds"))
    }

    /// Copies the blobs and the proofs of the held rounds that are neither `complete` nor retained, newest first.
    async fn copy_data(&self, complete: &mut BTreeSet<u64>) -> Result<(), Status> {
        let get_rounds = || (self.node.held_rounds).get_rounds(self.node.consortium.get_task_id());
        let (rounds, mut blob_failures, proof_failures) =
            (get_rounds(), BTreeSet::new(), Default::default());
        complete.retain(|number| rounds.contains_key(number));
        for (&number, round) in rounds.iter().rev() {
            // A round may have been released meanwhile, as for lack of space.
            if complete.contains(&number)
                || !get_rounds().contains_key(&number)
                || self.replica.applied.read().get_round(number).is_ok()
            {
                continue;
            }
            let mut is_complete = true;
            for &blob in &round.blobs {
                is_complete &= self.blobs.restore_blob(blob, &mut blob_failures).await?;
            }
            if round.has_proofs {
                let announcement = &round.announcement.statement;
                is_complete &= self
                    .proofs
                    .copy_round(announcement, &proof_failures)
                    .await?;
            }
            complete.extend(is_complete.then_some(number));
        }
        Ok(())
    }
}
