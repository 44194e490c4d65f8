//! Stores the list of a round's participants. It has 8 kB or more per bank, and the certificate waits for it, so most
//! of it is written while the round runs.

use std::{convert::Infallible, sync::Arc};

use proofgate_core::{
    BlobRef, Participant, Participants,
    state::{Attempt, ClusterState, Round},
};
use proofgate_transport::Status;
use tokio::sync::Mutex;

use crate::{
    coordinator::{
        blobs::BlobStore,
        participant_file::{BATCH_BYTES, ParticipantFile},
    },
    node::run_blocking,
    raft::AppliedState,
};

pub(in crate::coordinator) struct ParticipantWriter {
    applied: Arc<AppliedState>,
    blobs: Arc<BlobStore>,
    /// Some participants of the current round, once it has a batch of them.
    file: Arc<Mutex<Option<ParticipantFile>>>,
}

impl ParticipantWriter {
    pub fn new(applied: Arc<AppliedState>, blobs: Arc<BlobStore>) -> Arc<Self> {
        let file = Arc::default();
        Arc::new(Self {
            applied,
            blobs,
            file,
        })
    }

    /// Appends the acceptances of each round to its file, in batches.
    pub async fn follow_log(self: Arc<Self>) -> Infallible {
        loop {
            let describe_round = |it: &Round| (it.get_number(), it.to_context().parameters);
            let find_round = |state: &ClusterState| state.round.as_ref().map(describe_round);
            let (number, parameters) = self.applied.wait_for(find_round).await;
            let batch_length = BATCH_BYTES.div_ceil(parameters.get_commitment_len());
            let mut written_count = 0;
            while let Some(batch) = self
                .wait_for_batch(number, written_count, batch_length)
                .await
            {
                written_count += batch.len();
                let (mut slot, blobs) = (self.file.clone().lock_owned().await, self.blobs.clone());
                // After an error, the final write has more to do, and raises the alarm if it fails too.
                let append = move || {
                    let create = || ParticipantFile::create(blobs.get_directory()).ok();
                    let file = slot.take().or_else(create);
                    *slot =
                        file.and_then(|mut it| it.append_participants(&batch).ok().map(|()| it));
                };
                run_blocking(append).await;
            }
            if let Some(file) = self.file.lock().await.take() {
                run_blocking(move || drop(file)).await;
            }
        }
    }

    /// Returns `min_count` or more acceptances from `first_index` on, or `None` once round `number` has ended.
    async fn wait_for_batch(
        &self,
        number: u64,
        first_index: usize,
        min_count: usize,
    ) -> Option<Vec<Participant>> {
        let find_batch = |state: &ClusterState| {
            let Some(round) = state.round.as_ref().filter(|it| it.get_number() == number) else {
                return Some(None);
            };
            let ledger = &round.ledger;
            let to_participant = |attempt: &Attempt| {
                Some(Participant {
                    commitment: ledger.get_commitment(attempt.id.bank)?.clone(),
                    header: attempt.header.clone(),
                })
            };
            (ledger.get_accepted_count() as usize >= first_index + min_count).then(|| {
                ledger
                    .list_accepted(first_index)
                    .map(to_participant)
                    .collect()
            })
        };
        self.applied.wait_for_ledger(find_batch).await
    }

    /// Makes the final list durable.
    pub async fn store_list(&self, participants: Arc<Participants>) -> Result<BlobRef, Status> {
        let (file, hashed) = (self.file.lock().await.take(), participants.clone());
        let hash = move || {
            Some((
                file.filter(|it| it.is_subset(&hashed))?,
                hashed.compute_blob(),
            ))
        };
        let Some((file, blob)) = run_blocking(hash).await else {
            let bytes = run_blocking(move || participants.encode()).await;
            return self.blobs.store_blob(bytes.into()).await;
        };
        let write = (self.blobs).run_write(blob, move |files| {
            files.write_participants(blob, &participants, file)
        });
        write.await.map(|()| blob)
    }
}
