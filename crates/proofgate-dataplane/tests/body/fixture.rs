//! Nodes that admit every upload, and a bank whose sending a test controls.

use std::{
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::{
    BankId, Digest, Principal, Role, Submission, SubmissionId, TaskId, retention::Retention,
};
use proofgate_dataplane::body::*;
use proofgate_proof::{Parameters, ProvenUpdate, RoundContext, SecretKey, prove};
use proofgate_proto::upload::{STATUS_INTERVAL, Upload, UploadStatus};
use proofgate_transport::{pki::Authority, *};
use tempfile::TempDir;
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep},
};

/// A body of this dimension has several blocks.
pub const LARGE_DIMENSION: usize = 400_000;
pub const AMPLE_MEMORY_BYTES: usize = 64 << 20;
pub const TASK: TaskId = TaskId([1; 32]);
const BANK: Principal = Principal::new(Role::Bank, 1);

pub struct Fixture {
    pub context: Arc<RoundContext>,
    pub retains_proofs: bool,
    directory: TempDir,
    authority: Authority,
    bank: Identity,
    client: Client,
    servers: Mutex<JoinSet<()>>,
}

#[derive(Default)]
pub struct Faults {
    pub reserved_bytes: std::sync::atomic::AtomicU64,
    /// The step that fails.
    pub failing_step: Mutex<&'static str>,
    /// Spills hang while this is locked.
    pub spill_lock: tokio::sync::Mutex<()>,
    /// This many of the next reads fail.
    pub read_error_count: std::sync::atomic::AtomicU64,
    pub alarms: Mutex<Vec<&'static str>>,
}

pub struct Node {
    pub endpoint: Endpoint,
    pub directory: PathBuf,
    pub store: Arc<BodyStore>,
    pub bodies: Arc<RoundBodies>,
    pub faults: Arc<Faults>,
    pub is_silent: AtomicBool,
    pub call_count: AtomicUsize,
    /// The record of the latest transfer.
    pub record: Mutex<Option<Arc<Record>>>,
    /// The latest transfer from the bank.
    transfer: Mutex<Option<Arc<Transfer>>>,
    partner: Option<Endpoint>,
    client: Client,
}

/// Sends one body to the first of `targets` that takes it.
pub struct Plan<F> {
    upload: Upload,
    targets: Vec<Endpoint>,
    open_reader: F,
}

/// A body of which the bytes before `limit` may be sent.
#[derive(Clone)]
pub struct GatedBody {
    body: Bytes,
    pub limit: watch::Sender<usize>,
    pub sent_count: Arc<AtomicUsize>,
}

impl Fixture {
    pub fn new(dimension: usize) -> Self {
        let directory = TempDir::new().unwrap();
        let authority = Authority::create(&directory.path().join("ca")).unwrap();
        let bank = issue_identity(&authority, &directory, BANK);
        let context = RoundContext {
            cluster_id: TASK.0,
            round: 1,
            model_hash: [2; 32],
            parameters: Parameters::new(dimension, 1_000, 1_000_000, 100, 1).unwrap(),
            subset_keys: vec![SecretKey::generate().get_public_key()],
        };
        Self {
            context: Arc::new(context),
            retains_proofs: false,
            client: Client::new(&bank, None),
            directory,
            authority,
            bank,
            servers: Mutex::default(),
        }
    }

    pub fn prove_submission(&self) -> (ProvenUpdate, Submission) {
        let update = vec![1; self.context.parameters.get_dimension()];
        let proven = prove(&self.context, BANK.id, &update).unwrap();
        let submission = self.sign_update(&proven);
        (proven, submission)
    }

    /// Returns a submission of random bytes, which match their header.
    pub fn create_submission(&self) -> Submission {
        let parameters = &self.context.parameters;
        let generate = |length| rand::random_iter().take(length).collect();
        self.sign_update(&ProvenUpdate {
            commitment: generate(parameters.get_commitment_len()),
            proof: generate(parameters.get_proof_len()),
            masked_update: generate(parameters.get_masked_update_len()),
        })
    }

    fn sign_update(&self, update: &ProvenUpdate) -> Submission {
        Submission::sign(
            &self.context,
            BankId(BANK.id),
            update,
            self.bank.get_signing_key(),
        )
    }

    pub fn open_store(
        &self,
        directory: &std::path::Path,
        memory_bytes: usize,
        faults: &Arc<Faults>,
    ) -> (Arc<BodyStore>, Arc<RoundBodies>) {
        let store = BodyStore::open(directory, TASK, memory_bytes, faults.clone()).unwrap();
        store.set_memory_limit(AMPLE_MEMORY_BYTES);
        let bodies = store.open_round(self.context.clone(), Digest::default(), self.retains_proofs);
        (store, bodies.unwrap())
    }

    /// Starts a node that copies the bodies of banks to `partner`.
    pub async fn start_node(&self, memory_bytes: usize, partner: Option<&Node>) -> Arc<Node> {
        let principal = Principal::new(Role::Ingest, self.servers.lock().len() as u32);
        let identity = issue_identity(&self.authority, &self.directory, principal);
        let listener = bind(([127, 0, 0, 1], 0).into()).unwrap();
        let directory = self
            .directory
            .path()
            .join(format!("bodies-{}", principal.id));
        let faults = Arc::default();
        let (store, bodies) = self.open_store(&directory, memory_bytes, &faults);
        let spill = store.spill_bodies();
        let address = listener.local_addr().unwrap().to_string();
        let node = Arc::new(Node {
            endpoint: Endpoint { principal, address },
            directory,
            store,
            bodies,
            faults,
            is_silent: false.into(),
            call_count: 0.into(),
            record: Mutex::default(),
            transfer: Mutex::default(),
            partner: partner.map(|partner| partner.endpoint.clone()),
            client: Client::new(&identity, None),
        });
        let router = Router::new().route_upload(&node, handle_upload);
        let server = serve(
            listener,
            identity,
            router,
            BankLimits::default(),
            Arc::new(|_, _| Ok(())),
        );
        self.servers.lock().spawn(async {
            tokio::join!(server, spill);
        });
        node
    }

    pub async fn upload(&self, submission: &Submission, targets: &[&Node]) -> Result<(), Status> {
        let body = GatedBody::new(&submission.body, usize::MAX);
        self.upload_gated(submission, &body, targets).await
    }

    pub async fn upload_gated(
        &self,
        submission: &Submission,
        body: &GatedBody,
        targets: &[&Node],
    ) -> Result<(), Status> {
        let plan = Plan {
            upload: Upload::new(submission.header.clone(), submission.body.len() as u64),
            targets: targets.iter().map(|node| node.endpoint.clone()).collect(),
            open_reader: || body.clone(),
        };
        send_body(&self.client, &plan, 1).await.map(drop)
    }

    /// Makes one call to `node`.
    pub async fn call_node(
        &self,
        submission: &Submission,
        body: &GatedBody,
        node: &Node,
    ) -> Result<UploadStatus, Status> {
        let request = Upload::new(submission.header.clone(), submission.body.len() as u64);
        call_upload(&self.client, &node.endpoint, request, body.clone(), |_| {}).await
    }

    /// Uploads the first `byte_count` bytes of `body` to `node`, and disconnects.
    pub async fn upload_prefix(
        &self,
        submission: &Submission,
        body: &Bytes,
        node: &Node,
        byte_count: usize,
    ) {
        let body = GatedBody::new(body, byte_count);
        let has_bytes = || {
            (node.transfer.lock().as_ref())
                .is_some_and(|it| it.count_received_bytes() == byte_count as u64)
        };
        let has_blocks = || {
            (node.record.lock().as_ref())
                .is_some_and(|it| it.count_written_bytes() + BLOCK_BYTES > byte_count)
        };
        tokio::select! {
            result = self.call_node(submission, &body, node) => panic!("{result:?}"),
            () = wait_until(|| has_bytes() && has_blocks()) => {}
        }
    }

    /// Uploads the start of `body` to `node`, and disconnects once each of `holders` has written two blocks.
    pub async fn upload_start(&self, submission: &Submission, body: &Bytes, holders: &[&Node]) {
        let body = GatedBody::new(body, 2 * BLOCK_BYTES);
        tokio::select! {
            result = self.upload_gated(submission, &body, &holders[..1]) => panic!("{result:?}"),
            () = wait_until(|| holders.iter().all(|node| node.has_two_blocks())) => {}
        }
    }
}

fn issue_identity(authority: &Authority, directory: &TempDir, principal: Principal) -> Identity {
    let path = directory.path().join(principal.to_string());
    pki::issue_identity(authority, &path, principal).unwrap();
    Identity::load(&path).unwrap()
}

impl Node {
    /// Lists the files but for the empty one that marks a round.
    pub fn list_files(&self) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(&self.directory).unwrap();
        let paths = entries.map(|entry| entry.unwrap().path());
        Vec::from_iter(paths.filter(|path| path.extension().unwrap() != "bodies"))
    }

    pub fn has_two_blocks(&self) -> bool {
        (self.record.lock().as_ref())
            .is_some_and(|record| record.count_written_bytes() > BLOCK_BYTES)
    }

    pub fn read_whole(&self, submission: &Submission) -> Option<Bytes> {
        self.bodies.read_body(get_id(submission), 0..usize::MAX)
    }
}

async fn handle_upload(
    node: Arc<Node>,
    peer: Peer,
    upload: Upload,
    mut chunks: ChunkReader,
) -> Result<UploadStatus, Status> {
    node.call_count.fetch_add(1, SeqCst);
    let transfer = Arc::new(Transfer::new(&chunks));
    let origin = if peer.principal == BANK {
        *node.transfer.lock() = Some(transfer.clone());
        Origin::Bank
    } else {
        Origin::Node
    };
    let receive = async {
        let receiver = Receiver::open(&node.bodies, &upload.header.statement, origin, false).await;
        let record = node
            .record
            .lock()
            .insert(receiver.get_record().clone())
            .clone();
        let plan = Plan {
            upload: upload.clone(),
            targets: (node.partner.iter().filter(|_| origin == Origin::Bank))
                .cloned()
                .collect(),
            open_reader: || record.clone(),
        };
        let store = async {
            match receiver.receive(&mut chunks, &transfer).await {
                Ok(received) => received.commit().await,
                Err(ReceiveError::Interrupted(status)) => Err(status),
                Err(ReceiveError::Mismatch(it)) => Err(Status::invalid_argument(it.0.to_string())),
            }
        };
        tokio::try_join!(send_body(&node.client, &plan, plan.targets.len()), store)
    };
    let send_statuses = async {
        while !node.is_silent.load(SeqCst) {
            sleep(STATUS_INTERVAL).await;
            transfer.send_status();
        }
    };
    tokio::select! {
        biased;
        () = send_statuses => {}
        result = receive => return result.map(|_| UploadStatus::Stored { log_index: 0 }),
    }
    std::future::pending().await
}

impl StoreObserver for Faults {
    fn raise_alarm(&self, kind: &'static str, _: String) {
        self.alarms.lock().push(kind);
    }

    fn get_reserved_bytes(&self) -> u64 {
        self.reserved_bytes.load(SeqCst)
    }

    fn inject_fault(&self, step: &'static str) -> io::Result<()> {
        let take_error = || {
            self.read_error_count
                .fetch_update(SeqCst, SeqCst, |it| it.checked_sub(1))
        };
        if step == "spill_write" {
            drop(self.spill_lock.blocking_lock());
        }
        match step == *self.failing_step.lock() || (step == "spill_read" && take_error().is_ok()) {
            true => Err(io::Error::other("injected")),
            false => Ok(()),
        }
    }
}

impl<R: BodyReader, F: Fn() -> R + Sync> UploadPlan for Plan<F> {
    type Output = ();

    fn check_result(&self, _: Principal, status: UploadStatus) -> Option<()> {
        matches!(status, UploadStatus::Stored { .. }).then_some(())
    }

    fn choose_target(&self, _: &[Principal], tried: &[Principal]) -> Option<Endpoint> {
        self.targets.get(tried.len()).cloned()
    }

    fn start_call(&self) -> (Upload, impl BodyReader) {
        (self.upload.clone(), (self.open_reader)())
    }

    fn get_first_status_timeout(&self, _: Principal) -> Duration {
        Duration::from_secs(3)
    }

    fn observe_call(&self, _: &Endpoint, _: Instant, _: Result<&UploadStatus, &Status>) -> bool {
        false
    }
}

impl GatedBody {
    pub fn new(body: &Bytes, limit: usize) -> Self {
        Self {
            body: body.clone(),
            limit: watch::Sender::new(limit),
            sent_count: Arc::default(),
        }
    }
}

impl BodyReader for GatedBody {
    async fn read_from(&mut self, offset: usize) -> Option<Bytes> {
        // An odd length keeps the chunks from lining up with anything.
        const CHUNK_BYTES: usize = 10_007;
        let limit = *self
            .limit
            .subscribe()
            .wait_for(|&limit| limit > offset)
            .await
            .ok()?;
        let end = self.body.len().min(limit).min(offset + CHUNK_BYTES);
        self.sent_count.fetch_add(end - offset, SeqCst);
        Some(self.body.slice(offset..end))
    }
}

pub fn get_id(submission: &Submission) -> SubmissionId {
    submission.header.statement.compute_id()
}

pub fn create_retention(certified_count: u64, proof_rounds: &[u64]) -> Retention {
    Retention {
        certified_count,
        proof_rounds: proof_rounds.to_vec(),
    }
}

pub fn flip_bit(body: &Bytes, offset: usize) -> Bytes {
    let mut bytes = body.to_vec();
    bytes[offset] ^= 1;
    bytes.into()
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(60), "timed out");
        sleep(Duration::from_millis(5)).await;
    }
}
