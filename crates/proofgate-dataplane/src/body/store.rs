//! The bodies of the rounds in progress and the retained proofs, for all tasks on one node.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    fs::{self, File},
    io,
    path::Path,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use proofgate_core::{Body, Digest, RoundId, TaskId, retention::Retention};
use proofgate_proof::RoundContext;
use proofgate_transport::Status;

use super::{
    budget::Budget,
    eviction::{Claim, Evictor},
    proof_store::ProofStore,
    resources::{Resources, StoreObserver},
    round::RoundBodies,
};
use crate::{disk::sync_parent, run_blocking};

/// The bodies on one node. Its directory has the files of the default task, and a subdirectory for each other task.
pub struct BodyStore {
    root: Arc<ProofStore>,
    tasks: Mutex<BTreeMap<TaskId, TaskBodies>>,
    resources: Arc<Resources>,
    budget: Arc<Budget>,
    evictor: Arc<Evictor>,
    _lock: File,
}

struct TaskBodies {
    proofs: Arc<ProofStore>,
    /// The round in progress, and earlier ones whose end is not confirmed or whose proofs may be missing.
    rounds: BTreeMap<u64, Arc<RoundBodies>>,
    /// The rounds up to this one take no more bodies.
    certified_count: u64,
}

/// The memory of a [`BodyStore`], and its totals since the start.
#[derive(Clone, Copy, Debug)]
pub struct StoreUsage {
    /// The memory that bodies take.
    pub used_bytes: usize,
    /// The memory that is mapped for further bodies.
    pub spare_bytes: usize,
    /// The limit of `used_bytes`.
    pub limit_bytes: usize,
    /// The bytes that were written to spill files.
    pub spilled_bytes: u64,
    /// The settled bodies that were dropped because the disk did not keep up.
    pub dropped_count: u64,
    /// The bytes of retained proofs that were synced before their bodies counted as stored.
    pub synced_bytes: u64,
}

impl TaskBodies {
    fn new(proofs: Arc<ProofStore>) -> Self {
        Self {
            proofs,
            rounds: BTreeMap::new(),
            certified_count: 0,
        }
    }
}

impl BodyStore {
    /// Opens or creates `directory`. Transfers get `transfer_bytes` of working memory in total, which is also the first
    /// limit of the bodies' memory.
    pub fn open(
        directory: &Path,
        default_task: TaskId,
        transfer_bytes: usize,
        observer: Arc<dyn StoreObserver>,
    ) -> io::Result<Arc<Self>> {
        fs::create_dir_all(directory)?;
        sync_parent(directory)?;
        let lock = File::open(directory)?;
        (lock.try_lock()).map_err(|_| io::Error::other("another node uses it"))?;
        let resources = Resources::new(observer);
        resources.pool.set_limit(transfer_bytes);
        let root = ProofStore::new(directory.to_owned(), &resources);
        let mut tasks = BTreeMap::from([(default_task, TaskBodies::new(root.clone()))]);
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            if let Ok(task) = entry.file_name().to_string_lossy().parse() {
                tasks.insert(
                    task,
                    TaskBodies::new(ProofStore::new(entry.path(), &resources)),
                );
            }
        }
        tasks
            .values()
            .try_for_each(|task| task.proofs.open_files())?;
        Ok(Arc::new(Self {
            root,
            tasks: Mutex::new(tasks),
            budget: Budget::new(transfer_bytes),
            evictor: Evictor::new(&resources),
            resources,
            _lock: lock,
        }))
    }

    /// Spills bodies whenever their memory is near its limit.
    pub fn spill_bodies(&self) -> impl Future<Output = Infallible> + use<> {
        self.evictor.clone().spill_bodies()
    }

    /// Returns the retained proofs of `task`, which the caller knows to exist.
    pub fn open_proofs(&self, task: TaskId) -> Arc<ProofStore> {
        self.update_task(task, |task| task.proofs.clone())
    }

    /// Returns the retained proofs of `task`, if this node has opened them or has any.
    pub fn find_proofs(&self, task: TaskId) -> Option<Arc<ProofStore>> {
        Some(self.tasks.lock().get(&task)?.proofs.clone())
    }

    /// Returns the bodies of the round of `context`, whose `announcement` the caller has verified. It does not block.
    pub fn open_round(
        &self,
        context: Arc<RoundContext>,
        announcement: Digest,
        retains_proofs: bool,
    ) -> Result<Arc<RoundBodies>, Status> {
        let round = RoundId::from(&*context);
        self.update_task(round.task, |task| {
            let latest_number = task.rounds.keys().next_back().copied();
            if latest_number > Some(round.number) || round.number <= task.certified_count {
                return Err(Status::unavailable(format!("{round} has ended")));
            }
            let create_bodies = || RoundBodies {
                context,
                announcement,
                retains_proofs,
                proofs: task.proofs.clone(),
                resources: self.resources.clone(),
                budget: self.budget.clone(),
                evictor: self.evictor.clone(),
                spill_path: task
                    .proofs
                    .directory
                    .join(format!("{}.spill", round.number))
                    .into(),
                next_spill_offset: 0.into(),
                entries: Mutex::default(),
            };
            Ok((task.rounds.entry(round.number))
                .or_insert_with(|| create_bodies().into())
                .clone())
        })
    }

    /// Frees the bodies of the certified rounds of `task`, except for rounds whose proofs may have to be saved. It does
    /// not wait for the disk.
    pub fn free_ended(&self, task: TaskId, retention: &Retention) {
        let is_ended = |&number: &u64, bodies: &mut Arc<RoundBodies>| {
            bodies.retains_proofs || !retention.proof_rounds.contains(&number)
        };
        let ended = self.update_task(task, |task| {
            task.certified_count = task.certified_count.max(retention.certified_count);
            Vec::from_iter(
                task.rounds
                    .extract_if(..=retention.certified_count, is_ended),
            )
        });
        (ended.iter().flat_map(|(_, bodies)| bodies.list_records())).for_each(|it| it.discard());
    }

    /// Does the same as [`Self::free_ended`], and deletes the files that `retention` gives up. A later call repeats what
    /// has failed.
    pub async fn delete_ended(&self, task: TaskId, retention: &Retention) {
        self.free_ended(task, retention);
        let (proofs, rounds) = self.update_task(task, |it| (it.proofs.clone(), it.rounds.clone()));
        // The leader has said that these rounds retain no proofs, and two coordinators say that they do.
        for (number, bodies) in rounds.range(..=retention.certified_count) {
            let (records, proof_end) = (
                bodies.list_records(),
                Body::get_proof_end(&bodies.context.parameters),
            );
            let stored = records
                .clone()
                .into_iter()
                .filter(|record| record.is_stored());
            let unsaved = stored
                .filter_map(move |it| Some((it.header.clone(), it.read_range(0..proof_end)?)));
            if proofs
                .store_proofs(run_blocking(|| unsaved.collect()).await)
                .await
                .is_ok()
            {
                self.update_task(task, |task| task.rounds.remove(number));
                records.iter().for_each(|record| record.discard());
            }
        }
        proofs.delete_ended(retention.clone()).await;
    }

    /// Sets the limit of the bodies' memory.
    pub fn set_memory_limit(&self, limit_bytes: usize) {
        self.resources.pool.set_limit(limit_bytes);
        if self.evictor.is_spilling() {
            self.evictor.pressure.notify_one();
        }
    }

    /// Frees spare memory or maps some more, so that bodies of `total_bytes` cause no page faults. Returns whether a
    /// further call would map more. It blocks for a few milliseconds.
    pub fn resize_spare_memory(&self, total_bytes: usize) -> bool {
        self.resources.pool.resize_spare(total_bytes)
    }

    /// Returns the memory in use, and the totals since the start.
    pub fn get_usage(&self) -> StoreUsage {
        let [used_bytes, spare_bytes, limit_bytes] = self.resources.pool.get_usage();
        StoreUsage {
            used_bytes,
            spare_bytes,
            limit_bytes,
            spilled_bytes: self.evictor.spilled_bytes.load(Relaxed),
            dropped_count: self.evictor.dropped_count.load(Relaxed),
            synced_bytes: self.resources.synced_bytes.load(Relaxed),
        }
    }

    /// Returns whether the bodies' memory is near its limit or spills fail, so that it matters which bodies are settled.
    pub fn is_spilling(&self) -> bool {
        self.evictor.is_spilling()
    }

    /// Returns whether bodies that are still needed leave no memory for one of `context`, and spills fail or hang.
    pub fn is_full(&self, context: &RoundContext) -> bool {
        self.evictor.is_full(Claim::count_bytes(context))
    }

    /// Returns whether a write of a spill or of proofs hangs.
    pub fn is_disk_hung(&self) -> bool {
        self.evictor.health.is_hung()
            || self
                .tasks
                .lock()
                .values()
                .any(|it| it.proofs.health.is_hung())
    }

    /// Returns the longest wait of a transfer for a spill or for the sync of its proof, since the previous call.
    pub fn take_write_time(&self) -> Duration {
        std::mem::take(&mut self.resources.longest_wait.lock())
    }

    /// Returns the bytes of bodies that are currently received per second.
    pub fn get_write_rate(&self) -> u32 {
        self.resources.update_write_rate(0) as u32
    }

    /// Returns whether transfers wait for memory.
    pub fn is_memory_exhausted(&self) -> bool {
        self.budget.is_exhausted() || self.evictor.has_waiters()
    }

    fn update_task<T>(&self, task: TaskId, update: impl FnOnce(&mut TaskBodies) -> T) -> T {
        let create_task = || {
            let directory = self.root.directory.join(task.to_string());
            TaskBodies::new(ProofStore::new(directory, &self.resources))
        };
        update(self.tasks.lock().entry(task).or_insert_with(create_task))
    }
}
