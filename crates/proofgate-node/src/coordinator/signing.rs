//! Drives the signer: loads its keys, and syncs its record before any of its outputs is used.

use std::{
    convert::Infallible,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

use anyhow::{Context, ensure};
use ed25519_dalek::Signature;
use parking_lot::Mutex;
use proofgate_core::{
    Committee, CoordinatorId, Principal, PublicKey, Signed, TaskId,
    closing::RoundPacer,
    recovery::SealHistory,
    signer::{Denial, Record, RecordSummary, Signer, SignerKeys, SubsetKey, Unsynced},
    state::{CheckedFold, ClusterState, Subject},
    timeouts::RETRY_DELAY,
};
use proofgate_proof::{KeyError, SecretKey};
use proofgate_proto::bank::HasLeftUnsealed;
use proofgate_transport::{Peer, Router, Status};
use tokio::{sync::watch, time::sleep};
use zeroize::Zeroizing;

use super::{
    order_file::{ORDER_FILE_NAME, OrderFile, RECORD_FILE_NAME, get_record_path},
    task_records::create_task_records,
};
use crate::{
    failpoint,
    files::write_durably,
    node::{Node, run_blocking, to_retry},
    raft::{AppliedState, Replica},
    rpc::{GetWitnessedHead, RewriteOrderRecord, SignLogged},
};

const KEY_FILE_NAME: &str = "wrapping.key";
/// The key file's prefix tells a key that has no record yet from one whose record is lost.
const NEW_KEY_PREFIX: &str = "proofgate-wrapping-key-v1 ";
const RECORDED_KEY_PREFIX: &str = "proofgate-wrapping-key-v2 ";

/// Generates a coordinator's wrapping key unless it exists, and returns its public key.
pub fn create_wrapping_key(identity_directory: &Path) -> anyhow::Result<PublicKey> {
    let path = identity_directory.join(KEY_FILE_NAME);
    if !path.try_exists()? {
        write_key(&path, NEW_KEY_PREFIX, &SecretKey::generate())?;
    }
    Ok(PublicKey(read_key(&path)?.0.get_public_key()))
}

fn write_key(path: &Path, prefix: &str, key: &SecretKey) -> anyhow::Result<()> {
    let digits = Zeroizing::new(hex::encode(key.to_bytes()));
    write_durably(path, &[prefix.as_bytes(), digits.as_bytes(), b"\n"])
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Returns the key, and whether it has had a record.
fn read_key(path: &Path) -> anyhow::Result<(SecretKey, bool)> {
    let text = fs::read_to_string(path);
    let text = Zeroizing::new(text.with_context(|| format!("cannot read {}", path.display()))?);
    let mut bytes = Zeroizing::new([0; 32]);
    let decoded = [NEW_KEY_PREFIX, RECORDED_KEY_PREFIX]
        .iter()
        .find_map(|prefix| text.trim_end().strip_prefix(prefix))
        .and_then(|digits| hex::decode_to_slice(digits, &mut *bytes).ok());
    decoded.with_context(|| {
        format!(
            "{}: expected {NEW_KEY_PREFIX:?} or {RECORDED_KEY_PREFIX:?}, and 64 hexadecimal digits",
            path.display()
        )
    })?;
    let has_record = text.starts_with(RECORDED_KEY_PREFIX);
    Ok((SecretKey::from_bytes(&bytes), has_record))
}

/// A signer with its record's file, before the log is open.
pub(super) struct StoredSigner {
    signer: Mutex<Signer>,
    wrapping_key: PublicKey,
    file: File,
    /// All tasks share it.
    order_file: Arc<OrderFile>,
    /// The latest durable revision. What was read at the start may be only in the page cache.
    synced_revision: Mutex<Option<u64>>,
    /// Held until a write of the record has ended, so that a hung disk blocks one thread.
    write_turn: Arc<tokio::sync::Mutex<()>>,
    /// The number of certificates and committee changes whose log entries no crash can undo.
    synced_history_length: AtomicUsize,
    /// It changes only while `signer` is locked.
    seals: Mutex<SealHistory>,
    /// The durable [`Record::task_count`].
    task_count: AtomicU32,
    pacer: Mutex<RoundPacer>,
    /// The origin of the pacer's time.
    opened_at: Instant,
}

impl StoredSigner {
    /// Loads the keys and the record, which it creates at the first start with a key.
    pub fn open(node: &Node) -> anyhow::Result<Self> {
        Self::open_with(node, |is_new_key| {
            Ok(OrderFile::open(node, is_new_key)?.into())
        })
    }

    /// Does the same as [`Self::open`]. `open_orders` gets whether the key has never had a record.
    fn open_with(
        node: &Node,
        open_orders: impl FnOnce(bool) -> anyhow::Result<Arc<OrderFile>>,
    ) -> anyhow::Result<Self> {
        let directory = &node.config.identity_directory;
        let (key_path, path) = (
            directory.join(KEY_FILE_NAME),
            get_record_path(node, node.consortium.task),
        );
        let (wrapping_key, has_record) = read_key(&key_path)?;
        let advice = format!(
            "{} cannot sign without knowing what it has signed; \
             replace it with `proofgate operator replace-coordinator`",
            node.principal
        );
        if !path.try_exists()? {
            ensure!(!has_record, "{} is missing, and {advice}", path.display());
            write_durably(&path, &[&Record::default().encode()])
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        let order_file = open_orders(!has_record)?;
        if !has_record {
            write_key(&key_path, RECORDED_KEY_PREFIX, &wrapping_key)?;
        }
        let open = || io::Result::Ok((fs::read(&path)?, File::options().write(true).open(&path)?));
        let (bytes, file) = open().with_context(|| format!("cannot open {}", path.display()))?;
        let record = Record::decode(&bytes)
            .with_context(|| format!("{} is unreadable, and {advice}", path.display()))?;
        let keys = SignerKeys {
            id: CoordinatorId(node.principal.id),
            signing_key: node.identity.get_signing_key().clone(),
            wrapping_key,
        };
        let wrapping_key = PublicKey(keys.wrapping_key.get_public_key());
        let (stored_round, task_count) = (record.first_unsealed_round, record.task_count);
        let signer = Signer::new(keys, &node.consortium, record);
        let charter_round = node.consortium.get_charter().map(|it| it.first_round);
        let seals = SealHistory::new(stored_round, signer.get_seal_state(), charter_round);
        Ok(Self {
            wrapping_key,
            signer: Mutex::new(signer),
            seals: Mutex::new(seals),
            file,
            order_file,
            synced_revision: Mutex::new(None),
            write_turn: Arc::default(),
            synced_history_length: AtomicUsize::new(0),
            task_count: AtomicU32::new(task_count),
            pacer: Mutex::default(),
            opened_at: Instant::now(),
        })
    }

    pub fn get_wrapping_key(&self) -> PublicKey {
        self.wrapping_key
    }

    pub fn summarize_record(&self) -> RecordSummary {
        self.run_step(|signer| {
            signer.set_order_record(self.order_file.get_latest());
            signer.summarize_record()
        })
    }

    /// Runs `step`, and notes a seal that it has signed.
    fn run_step<T>(&self, step: impl FnOnce(&mut Signer) -> T) -> T {
        let mut signer = self.signer.lock();
        let output = step(&mut signer);
        self.seals.lock().record_step(signer.get_seal_state());
        output
    }

    /// Returns whether the signer has moved past `round`, and is certain that it has not sealed it.
    fn has_left_unsealed(&self, round: u64) -> bool {
        let signer = self.signer.lock();
        (self.seals.lock()).has_left_unsealed(round, signer.get_seal_state().0)
    }

    /// Creates the empty records of those of `tasks` that have never had any. The caller has the write turn of the default task.
    fn create_task_records(&self, node: &Node, tasks: &[TaskId]) -> io::Result<()> {
        let (orders, stored_count) = (self.order_file.get_stored(), self.task_count.load(Relaxed));
        let task_count = create_task_records(node, tasks, orders.as_deref(), stored_count)?;
        if task_count > stored_count {
            let bytes = fs::read(get_record_path(node, None))?;
            let mut record = Record::decode(&bytes).map_err(io::Error::other)?;
            record.task_count = task_count;
            self.write_record(&record)?;
            self.task_count.store(task_count, Relaxed);
        }
        Ok(())
    }

    fn write_record(&self, record: &Record) -> io::Result<()> {
        self.file.write_all_at(&record.encode(), 0)?;
        self.file.sync_data()
    }

    fn store_record(&self, revision: u64, record: &Record) -> io::Result<()> {
        let mut synced_revision = self.synced_revision.lock();
        if *synced_revision < Some(revision) {
            failpoint::check_disk_space("record_write")?;
            // `run_step` has noted every seal that `record` covers.
            let mut record = record.clone();
            record.first_unsealed_round = self.seals.lock().to_stored();
            record.task_count = self.task_count.load(Relaxed);
            self.write_record(&record)?;
            failpoint::trigger("record_synced");
            *synced_revision = Some(revision);
        }
        Ok(())
    }
}

/// This coordinator's signer, which reads the applied state.
#[derive(Clone)]
pub(super) struct LocalSigner {
    stored: Arc<StoredSigner>,
    /// The signer of the default task, under whose write turn the order record is stored.
    default: Arc<StoredSigner>,
    node: Arc<Node>,
    applied: Arc<AppliedState>,
    /// The log behind `applied`; `None` while the coordinator is suspended.
    replica: Option<Arc<Replica>>,
    /// The coordinator whose request is being served.
    requester: Principal,
    /// The latest checked fold on this coordinator's disk.
    pub synced_fold: watch::Sender<Option<CheckedFold>>,
}

impl LocalSigner {
    pub fn new(stored: StoredSigner, node: Arc<Node>, applied: Arc<AppliedState>) -> Self {
        let stored = Arc::new(stored);
        Self {
            default: stored.clone(),
            stored,
            requester: node.principal,
            node,
            applied,
            replica: None,
            synced_fold: watch::Sender::default(),
        }
    }

    /// Creates the signer that reads the state of `replica`.
    pub fn from_replica(stored: StoredSigner, node: Arc<Node>, replica: &Arc<Replica>) -> Self {
        Self {
            replica: Some(replica.clone()),
            ..Self::new(stored, node, replica.applied.clone())
        }
    }

    /// Returns this signer of a further task, which stores the orders through `default`.
    pub fn attach_to(self, default: &Self) -> Self {
        Self {
            default: default.stored.clone(),
            ..self
        }
    }

    /// Returns the same signer, whose denials and alarms name `requester`.
    pub fn attribute_to(&self, requester: Principal) -> Self {
        Self {
            requester,
            ..self.clone()
        }
    }

    pub fn get_wrapping_key(&self) -> PublicKey {
        self.stored.wrapping_key
    }

    pub fn get_node(&self) -> &Arc<Node> {
        &self.node
    }

    pub fn summarize_record(&self) -> RecordSummary {
        self.stored.summarize_record()
    }

    pub fn offer_subset_key(
        &self,
        committee: &Committee,
        round: u64,
        subset: u32,
        key: &SecretKey,
    ) -> Result<Signed<SubsetKey>, KeyError> {
        let signer = self.stored.signer.lock();
        signer.offer_subset_key(committee, round, subset, key)
    }

    /// Runs `step`. A denial asks the caller to retry, and raises an alarm if a node must have lied.
    pub fn run_step<T>(
        &self,
        step: impl FnOnce(&mut Signer, &ClusterState) -> Result<T, Denial>,
    ) -> Result<T, Status> {
        let output = self.stored.run_step(|signer| {
            let (cluster, order_file) = (self.applied.read_cluster(), &self.stored.order_file);
            // A suspended coordinator applies no order.
            if self.replica.is_some() {
                order_file.follow_orders(&cluster);
            }
            signer.set_order_record(order_file.get_latest());
            step(signer, self.applied.select_task(&cluster))
        });
        output.map_err(|denial| self.report_denial(denial))
    }

    /// Runs `step`, and returns its output once the record is durable.
    pub async fn commit_step<T: Send + 'static>(
        &self,
        step: impl FnOnce(&mut Signer, &ClusterState) -> Result<Unsynced<T>, Denial>,
    ) -> Result<T, Status> {
        let (unsynced, stored) = (self.run_step(step)?, self.stored.clone());
        self.sync_history().await?;
        self.sync_orders().await?;
        let revision = unsynced.get_revision();
        let turn = stored.write_turn.clone().lock_owned().await;
        let sync = move || {
            let _turn = turn;
            unsynced.sync(|record| stored.store_record(revision, record))
        };
        (run_blocking(sync).await).map_err(|error| self.report_write_error(RECORD_FILE_NAME, error))
    }

    /// Returns once every applied order is durable in the order record. Fails while the log lacks a recorded one.
    pub async fn record_orders(&self) -> Result<(), Status> {
        self.run_step(|signer, state| signer.follow_orders(state))?;
        self.sync_orders().await
    }

    /// Does the same, and fails unless an operator who knows the committee `known_version` may count this coordinator.
    pub async fn confirm_orders(&self, known_version: Option<u32>) -> Result<(), Status> {
        let confirm =
            |signer: &mut Signer, state: &ClusterState| signer.confirm_orders(state, known_version);
        if known_version == Some(0) {
            // Every eviction knows the founding committee, so it needs only the order record.
            _ = self.run_step(confirm)?;
            return self.sync_orders().await;
        }
        self.commit_step(confirm).await
    }

    /// Records each order as soon as it is applied, also if no operator asks this coordinator to confirm it.
    pub async fn follow_orders(self) -> Infallible {
        let mut recorded_head = None;
        loop {
            let find_new_head = |state: &ClusterState| {
                Some(state.operator_chain.get_head()).filter(|&head| Some(head) != recorded_head)
            };
            let head = self.applied.wait_for(find_new_head).await;
            match self.record_orders().await {
                Ok(()) => {
                    recorded_head = Some(head);
                    let order_file = self.stored.order_file.clone();
                    run_blocking(move || order_file.copy_to_data_directory()).await;
                }
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Durably notes whether the order record [may lack confirmed orders](RecordSummary::is_refilled).
    pub async fn set_refilled(&self, is_refilled: bool) -> Result<(), Status> {
        let epoch = is_refilled.then(|| self.summarize_record().frozen_epoch);
        self.stored.order_file.set_refill_epoch(epoch);
        self.sync_orders().await
    }

    async fn sync_orders(&self) -> Result<(), Status> {
        let stored = self.default.clone();
        if stored.order_file.find_unsynced().is_none() {
            return Ok(());
        }
        let turn = stored.write_turn.clone().lock_owned().await;
        let node = self.node.clone();
        let sync = move || {
            let (_turn, Some(record)) = (turn, stored.order_file.find_unsynced()) else {
                return Ok(());
            };
            stored.create_task_records(&node, &Vec::from_iter(record.list_tasks()))?;
            stored.order_file.store_record(record)
        };
        (run_blocking(sync).await).map_err(|error| self.report_write_error(ORDER_FILE_NAME, error))
    }

    /// Opens the signer of the further task of `node`, and first creates its records if the task is new here.
    pub async fn open_task(&self, node: Arc<Node>) -> anyhow::Result<StoredSigner> {
        let (stored, turn) = (
            self.stored.clone(),
            self.stored.write_turn.clone().lock_owned().await,
        );
        run_blocking(move || {
            let _turn = turn;
            (stored.create_task_records(&node, &[node.consortium.get_task_id()]))
                .context("cannot create the signer's records")?;
            StoredSigner::open_with(&node, |_| Ok(stored.order_file.clone()))
        })
        .await
    }

    async fn rewrite_order_record(
        self: Arc<Self>,
        _: Peer,
        _: RewriteOrderRecord,
    ) -> Result<(), Status> {
        let stored = self.default.clone();
        let turn = stored.write_turn.clone().lock_owned().await;
        let rewrite = move || {
            let _turn = turn;
            stored.order_file.rewrite_record()
        };
        (run_blocking(rewrite).await)
            .map_err(|error| self.report_write_error(ORDER_FILE_NAME, error))
    }

    fn report_write_error(&self, file_name: &str, error: io::Error) -> Status {
        let message = format!("cannot write {file_name}: {error}");
        self.node.monitor.report_record_error(message.clone());
        to_retry(message)
    }

    /// The record drops a certificate or a successor when it moves past it, so the log must keep that for good.
    async fn sync_history(&self) -> Result<(), Status> {
        let length = {
            let state = self.applied.read();
            state.certificates.len() + state.committees.get_latest().version as usize
        };
        let synced_length = &self.stored.synced_history_length;
        if let Some(replica) = &self.replica
            && synced_length.load(Relaxed) < length
        {
            replica.sync_applied().await?;
            synced_length.fetch_max(length, Relaxed);
        }
        Ok(())
    }

    pub fn add_routes(&self, router: Router) -> Router {
        router
            .route(&Arc::new(self.clone()), Self::rewrite_order_record)
            .route(
                &Arc::new(self.clone()),
                |signer: Arc<Self>, _, GetWitnessedHead| async move {
                    let head =
                        (signer.summarize_record()).find_witnessed_head(&signer.node.consortium);
                    Ok(head.filter(|_| !failpoint::trigger("get_witnessed_head")))
                },
            )
            .route(
                &Arc::new(self.clone()),
                |signer: Arc<Self>, peer: Peer, request| async move {
                    signer
                        .attribute_to(peer.principal)
                        .sign_logged(request)
                        .await
                },
            )
            .route(
                &self.stored,
                |stored: Arc<StoredSigner>, _, HasLeftUnsealed { round }| async move {
                    Ok(stored.has_left_unsealed(round))
                },
            )
    }

    pub async fn sign_logged(
        &self,
        SignLogged {
            min_log_index,
            subjects,
            successor_votes,
        }: SignLogged,
    ) -> Result<Vec<(Subject, Signature)>, Status> {
        self.applied.wait_for_index(min_log_index).await?;
        self.wait_for_sum(&subjects).await;
        let output = self
            .commit_step(|signer, state| {
                self.check_pace(state)?;
                let mut unsigned = state.list_unsigned(CoordinatorId(self.node.principal.id));
                unsigned.retain(|it| subjects.contains(it) && self.has_sum(state, it));
                signer.set_successor_votes(successor_votes);
                Ok(signer.sign_subjects(state, unsigned))
            })
            .await?;
        if let Some(denial) = output.denial {
            self.report_denial(denial);
        }
        for (subject, _) in &output.signatures {
            failpoint::wait_while_armed(get_failpoint_name(*subject)).await;
        }
        Ok(output.signatures)
    }

    /// Returns whether `subject` needs no sum, or this coordinator has synced one with its acceptances.
    fn has_sum(&self, state: &ClusterState, subject: &Subject) -> bool {
        let (&Subject::Batch(number, index), Some(round)) = (subject, &state.round) else {
            return true;
        };
        round.get_number() != number || round.may_sign_batch(index, *self.synced_fold.borrow())
    }

    /// Waits until one of `subjects` has its sum.
    async fn wait_for_sum(&self, subjects: &[Subject]) {
        let mut synced = self.synced_fold.subscribe();
        let is_ready = |state: &_| {
            (subjects.is_empty() || subjects.iter().any(|it| self.has_sum(state, it))).then_some(())
        };
        loop {
            tokio::select! {
                () = self.applied.wait_for_ledger(is_ready) => return,
                _ = synced.changed() => {}
            }
        }
    }

    /// No round ends without a signature on its announcement or on its abort, and each passes this check.
    fn check_pace(&self, state: &ClusterState) -> Result<(), Denial> {
        let Some(round) = state.round.as_ref().filter(|_| !state.is_paced_by_banks()) else {
            return Ok(());
        };
        let (announcement, now) = (
            &round.announcement.statement,
            self.stored.opened_at.elapsed(),
        );
        if self.stored.pacer.lock().admit_round(announcement, now) {
            return Ok(());
        }
        let message = format!(
            "the rounds before round {} have ended in under half of their duration; its announcement is delayed",
            announcement.round
        );
        self.node.monitor.raise_alarm("fast_rounds", message);
        Err(Denial::NotReady)
    }

    fn report_denial(&self, denial: Denial) -> Status {
        let message = format!(
            "the signer of {} refuses a request of {}: {denial}",
            self.node.principal, self.requester
        );
        if denial.is_evidence_of_lie() {
            self.node
                .monitor
                .raise_alarm("signer_refused", message.clone());
        }
        to_retry(message)
    }
}

fn get_failpoint_name(subject: Subject) -> &'static str {
    match subject {
        Subject::Announcement(_) => "sign_announcement",
        Subject::Batch(..) => "sign_receipts",
        Subject::AbortVote(..) | Subject::AbortStep(..) => "sign_abort_vote",
        Subject::Abort(_) => "sign_abort",
        Subject::Committee(_) => "sign_committee",
    }
}
