//! The retained proofs of one task, in one durable file per round.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::{Body, Header, SubmissionId, retention::Retention};
use proofgate_proof::Parameters;
use proofgate_transport::Status;
use tokio::sync::oneshot;

use super::{
    proof_file::{FileName, ProofFile},
    resources::Resources,
};
use crate::{
    disk::{WriteHealth, sync_parent},
    run_blocking,
};

type Append = (Vec<(Header, Bytes)>, oneshot::Sender<Result<(), Status>>);

/// The directory of one task on one node. It is created by the first write.
pub struct ProofStore {
    pub(super) directory: PathBuf,
    resources: Arc<Resources>,
    files: Mutex<BTreeMap<FileName, Arc<ProofFile>>>,
    /// The rounds that had a file at the start, until [`Self::discard_corrupt_proofs`] has read them.
    unverified_rounds: Mutex<BTreeSet<u64>>,
    /// Group commit: the proofs that arrive during one sync share the next.
    waiting: Mutex<Vec<Append>>,
    /// Held while a file is written or deleted.
    write_lock: Arc<tokio::sync::Mutex<()>>,
    /// The latest retention whose deletions have all succeeded.
    applied_retention: Mutex<Option<Retention>>,
    pub(super) health: WriteHealth,
}

impl ProofStore {
    pub(super) fn new(directory: PathBuf, resources: &Arc<Resources>) -> Arc<Self> {
        Arc::new(Self {
            directory,
            resources: resources.clone(),
            files: Mutex::default(),
            unverified_rounds: Mutex::default(),
            waiting: Mutex::default(),
            write_lock: Arc::default(),
            applied_retention: Mutex::default(),
            health: WriteHealth::default(),
        })
    }

    /// Opens the files that an earlier process has written.
    pub(super) fn open_files(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.directory)? {
            if let Some(name) = FileName::parse(&entry?.file_name().to_string_lossy()) {
                self.open_file(name)?;
                self.unverified_rounds.lock().insert(name.round);
            }
        }
        Ok(())
    }

    /// Reads the commitment and the proof of a submission. The caller checks them against the header that it holds.
    pub fn read_proof(&self, round: u64, id: SubmissionId) -> io::Result<Option<Bytes>> {
        (self
            .list_files(round)
            .iter()
            .find_map(|file| file.read_proof(id)))
        .transpose()
    }

    /// Reads a discarded record of `header` again, and returns its proof if that is intact after all.
    pub async fn recover_proof(&self, header: Header, parameters: Parameters) -> Option<Bytes> {
        let (files, id) = (self.list_files(header.round), header.compute_id());
        let read = move || {
            let mut proofs = files
                .iter()
                .filter_map(|file| file.read_discarded_proof(id)?.ok());
            proofs.find(|proof| header.open_proof(&parameters, proof).is_ok())
        };
        run_blocking(read).await
    }

    /// Returns whether the proof of a submission is durable here.
    pub fn has_proof(&self, round: u64, id: SubmissionId) -> bool {
        (self.list_files(round).iter()).any(|file| file.find_record(id).is_some())
    }

    /// Returns whether a write hangs or has failed recently.
    pub fn is_disk_failing(&self) -> bool {
        self.health.is_failing()
    }

    /// Returns the header, the file and the position of a whole body that release 0.4 has synced.
    pub(super) fn find_synced_body(
        &self,
        round: u64,
        id: SubmissionId,
    ) -> Option<(Header, (Arc<Path>, u64))> {
        let file = self
            .list_files(round)
            .pop()
            .filter(|it| it.name.has_masked_updates())?;
        let (header, position) = file.find_record(id)?;
        Some((header, (file.path.clone(), position)))
    }

    /// Checks the proofs of `round` against their headers, once, if an earlier process has stored any.
    pub async fn discard_corrupt_proofs(&self, round: u64, parameters: Parameters) {
        if !self.unverified_rounds.lock().contains(&round) {
            return;
        }
        let mut files = self.list_files(round);
        files.retain(|file| file.name.proof_length == Body::get_proof_end(&parameters));
        let discard = move || {
            let is_intact =
                |header: &Header, proof: &[u8]| header.open_proof(&parameters, proof).is_ok();
            (files
                .iter()
                .map(|file| file.discard_corrupt_records(is_intact)))
            .sum::<usize>()
        };
        let corrupt_count = run_blocking(discard).await;
        self.unverified_rounds.lock().remove(&round);
        if corrupt_count > 0 {
            let message = format!("{corrupt_count} stored proofs of round {round} are corrupt");
            self.resources.observer.raise_alarm("corrupt_body", message);
        }
    }

    /// Makes `proofs` durable, unless they would take reserved space. The caller has checked each against its header.
    pub async fn store_proofs(
        self: &Arc<Self>,
        proofs: Vec<(Header, Bytes)>,
    ) -> Result<(), Status> {
        let (responder, mut response) = oneshot::channel();
        self.waiting.lock().push((proofs, responder));
        let turn = tokio::select! {
            biased;
            Ok(result) = &mut response => return result,
            turn = self.write_lock.clone().lock_owned() => turn,
        };
        let store = self.clone();
        let append = move || {
            let _turn = turn;
            let waiting = std::mem::take(&mut *store.waiting.lock());
            let proofs = Vec::from_iter(waiting.iter().flat_map(|(proofs, _)| proofs));
            let result =
                (store.health.run_write(|| store.append_proofs(proofs))).map_err(|error| {
                    let message = format!("cannot store retained proofs: {error}");
                    store
                        .resources
                        .observer
                        .raise_alarm("disk_error", message.clone());
                    Status::unavailable(message)
                });
            (waiting.into_iter()).for_each(|(_, responder)| _ = responder.send(result.clone()));
        };
        run_blocking(append).await;
        response.await.expect("each waiting append is answered")
    }

    /// Creates the empty file `name`, from which a salvage learns that its round has opened. No upload waits for it.
    pub(super) async fn mark_round(self: Arc<Self>, name: FileName) {
        let turn = self.write_lock.clone().lock_owned().await;
        let retention = self.applied_retention.lock().clone();
        if retention.is_none_or(|it| it.certified_count < name.round) {
            run_blocking(move || {
                let (_turn, path) = (turn, name.to_path(&self.directory));
                _ = fs::create_dir_all(&self.directory).and_then(|()| File::create_new(path));
            })
            .await;
        }
    }

    /// Deletes the spill files of the certified rounds, and their proofs unless those are retained. A later call repeats
    /// what has failed.
    pub(super) async fn delete_ended(self: &Arc<Self>, retention: Retention) {
        if self.applied_retention.lock().as_ref() == Some(&retention) {
            return;
        }
        let (store, turn) = (self.clone(), self.write_lock.clone().lock_owned().await);
        run_blocking(move || {
            let _turn = turn;
            *store.applied_retention.lock() = store.delete_files(&retention).then_some(retention);
        })
        .await;
    }

    /// Returns whether every deletion has succeeded.
    fn delete_files(&self, retention: &Retention) -> bool {
        let has_ended = |round| round <= retention.certified_count;
        let is_expired = |round| has_ended(round) && !retention.proof_rounds.contains(&round);
        // Closing a deleted file frees its space, which can block.
        let files = self.files.lock().clone();
        self.files.lock().retain(|name, _| !is_expired(name.round));
        #[cfg(target_os = "linux")]
        for (name, file) in &files {
            if name.has_masked_updates() && has_ended(name.round) {
                // Not every file system can free a range.
                _ = file.erase_masked_updates();
            }
        }
        let mut is_complete = true;
        for entry in fs::read_dir(&self.directory)
            .into_iter()
            .flatten()
            .flatten()
        {
            let (path, name) = (
                entry.path(),
                entry.file_name().to_string_lossy().into_owned(),
            );
            let spilled_round = name.strip_suffix(".spill").and_then(|it| it.parse().ok());
            if (spilled_round.is_some_and(has_ended)
                || FileName::parse(&name).is_some_and(|name| is_expired(name.round)))
                && let Err(error) = fs::remove_file(&path)
            {
                let message = format!("cannot delete {}: {error}", path.display());
                self.resources.observer.raise_alarm("disk_error", message);
                is_complete = false;
            }
        }
        is_complete
    }

    /// Adds those of `proofs` of which there is no intact copy.
    fn append_proofs(&self, mut proofs: Vec<&(Header, Bytes)>) -> io::Result<()> {
        proofs.retain(|(header, proof)| {
            let stored = self.read_proof(header.round, header.compute_id());
            stored.ok().flatten().as_ref() != Some(proof)
        });
        for proofs in proofs.chunk_by(|first, second| first.0.round == second.0.round) {
            let (header, proof) = proofs[0];
            let file = self.open_file(FileName {
                round: header.round,
                proof_length: proof.len(),
                payload_length: proof.len(),
            })?;
            (self.resources).check_free_space(
                &self.directory,
                proofs.len() * file.name.get_record_length(),
            )?;
            file.append_proofs(proofs, &*self.resources.observer)?;
        }
        Ok(())
    }

    /// Lists the files of `round`, that of proofs first.
    fn list_files(&self, round: u64) -> Vec<Arc<ProofFile>> {
        let files = self.files.lock();
        Vec::from_iter(files.values().filter(|it| it.name.round == round).cloned())
    }

    fn open_file(&self, name: FileName) -> io::Result<Arc<ProofFile>> {
        if let Some(file) = self.files.lock().get(&name) {
            return Ok(file.clone());
        }
        fs::create_dir_all(&self.directory)?;
        sync_parent(&self.directory)?;
        let file = Arc::new(ProofFile::open(&self.directory, name)?);
        self.files.lock().insert(name, file.clone());
        Ok(file)
    }
}
