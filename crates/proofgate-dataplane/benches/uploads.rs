//! Measures the CPU time per body of a node that receives and copies uploads, and of its partner, on Linux loopback.
//!
//! Run `cargo bench -p proofgate-dataplane`. Each node is a process with four threads for banks, as in the service.

use std::{
    env, fs, io,
    path::Path,
    process::Stdio,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::future::join_all;
use proofgate_core::{BankId, Digest, Principal, Role, Submission, TaskId};
use proofgate_dataplane::body::*;
use proofgate_proof::{Parameters, RoundContext, SecretKey, prove};
use proofgate_proto::upload::{Upload, UploadStatus};
use proofgate_transport::{pki::Authority, *};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
    time::sleep_until,
};

const DIMENSION: usize = 2_000_000;
const BODY_COUNT: u32 = 160;
/// Each case has this many concurrent banks, which send this many bytes per second each.
const CASES: [(u32, f64); 4] = [(1, 1e12), (8, 1e12), (2, 125e6), (20, 12.5e6)];
const PIECE_BYTES: usize = 16 << 10;

fn create_context() -> Arc<RoundContext> {
    Arc::new(RoundContext {
        cluster_id: [1; 32],
        round: 1,
        model_hash: [2; 32],
        parameters: Parameters::new(DIMENSION, 699, 1_414, 1_600, 1).unwrap(),
        subset_keys: vec![SecretKey::from_bytes(&[3; 32]).get_public_key()],
    })
}

struct Observer;

impl StoreObserver for Observer {
    fn raise_alarm(&self, _: &'static str, message: String) {
        panic!("{message}");
    }

    fn inject_fault(&self, _: &'static str) -> io::Result<()> {
        Ok(())
    }

    fn get_reserved_bytes(&self) -> u64 {
        0
    }
}

struct Node {
    bodies: Arc<RoundBodies>,
    clients: BulkClients,
    partner: Option<Endpoint>,
}

async fn handle_upload(
    node: Arc<Node>,
    _: Peer,
    upload: Upload,
    mut chunks: ChunkReader,
) -> Result<UploadStatus, Status> {
    let transfer = Transfer::new(&chunks);
    let receiver =
        Receiver::open(&node.bodies, &upload.header.statement, Origin::Bank, false).await;
    let (record, client) = (receiver.get_record().clone(), node.clients.choose_client());
    let copy = join_all(
        (node.partner.iter())
            .map(|it| call_upload(&client, it, upload.clone(), record.clone(), |_| {})),
    );
    let (copies, received) = tokio::join!(copy, receiver.receive(&mut chunks, &transfer));
    assert!(copies.iter().all(Result::is_ok));
    received.unwrap().commit().await?;
    Ok(UploadStatus::Stored { log_index: 0 })
}

async fn run_node(directory: &Path) {
    let identity = Identity::load(directory).unwrap();
    let bodies_directory = directory.join("bodies");
    let store = BodyStore::open(
        &bodies_directory,
        TaskId([1; 32]),
        512 << 20,
        Arc::new(Observer),
    )
    .unwrap();
    let bodies = store
        .open_round(create_context(), Digest::default(), false)
        .unwrap();
    store.set_memory_limit(usize::MAX);
    while store.resize_spare_memory((BODY_COUNT as usize + 10) * bodies.get_body_length()) {}
    let node = Arc::new(Node {
        bodies,
        clients: BulkClients::new(&identity, None),
        partner: (env::var("PARTNER_ADDRESS").ok()).map(|address| Endpoint {
            principal: Principal::new(Role::Ingest, 0),
            address,
        }),
    });
    let listener = bind(([127, 0, 0, 1], 0).into()).unwrap();
    println!("{}", listener.local_addr().unwrap());
    let router = Router::new().route_upload(&node, handle_upload);
    serve(
        listener,
        identity,
        router,
        BankLimits::default(),
        Arc::new(|_, _| Ok(())),
    )
    .await;
}

async fn start_node(directory: &Path, id: u32, partner: Option<&Endpoint>) -> (Child, Endpoint) {
    let (principal, mut command) = (
        Principal::new(Role::Ingest, id),
        Command::new(env::current_exe().unwrap()),
    );
    command.env("NODE_DIRECTORY", directory.join(principal.to_string()));
    command.envs(partner.map(|it| ("PARTNER_ADDRESS", &it.address)));
    let mut child = command
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let address = lines.next_line().await.unwrap().unwrap();
    (child, Endpoint { principal, address })
}

fn read_cpu_ms(child: &Child) -> f64 {
    let threads = fs::read_dir(format!("/proc/{}/task", child.id().unwrap())).unwrap();
    let texts = threads.filter_map(|it| fs::read_to_string(it.ok()?.path().join("schedstat")).ok());
    texts
        .map(|text| text.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e6)
        .sum()
}

/// A body, the bytes per second at which it is sent, and the start of that.
struct PacedBody(Bytes, f64, Instant);

impl BodyReader for PacedBody {
    async fn read_from(&mut self, offset: usize) -> Option<Bytes> {
        let due_at = self.2 + Duration::from_secs_f64(offset as f64 / self.1);
        if due_at > Instant::now() {
            sleep_until(due_at.into()).await;
        }
        Some(self.0.slice(offset..self.0.len().min(offset + PIECE_BYTES)))
    }
}

async fn run_banks() {
    let (directory, context) = (tempfile::tempdir().unwrap(), create_context());
    let authority = Authority::create(&directory.path().join("ca")).unwrap();
    let issue_identity = |role, id| {
        let principal = Principal::new(role, id);
        let path = directory.path().join(principal.to_string());
        pki::issue_identity(&authority, &path, principal).unwrap();
        Identity::load(&path).unwrap()
    };
    _ = [0, 1].map(|id| issue_identity(Role::Ingest, id));
    // No node verifies the proof, so one serves all banks.
    let proven = prove(&context, 1, &vec![0; DIMENSION]).unwrap();
    let create_bank = |id| {
        let identity = issue_identity(Role::Bank, id);
        let submission =
            Submission::sign(&context, BankId(id), &proven, identity.get_signing_key());
        (identity, submission)
    };
    let banks = &Vec::from_iter((1..=BODY_COUNT).map(create_bank));
    println!("bodies of {} bytes", banks[0].1.body.len());
    for (bank_count, rate) in CASES {
        let (partner, partner_endpoint) = start_node(directory.path(), 0, None).await;
        let (node, endpoint) = start_node(directory.path(), 1, Some(&partner_endpoint)).await;
        let clients = &Vec::from_iter(banks.iter().map(|bank| Client::new(&bank.0, None)));
        for client in clients {
            client.connect(&endpoint, Duration::MAX).await.unwrap();
        }
        let (initial_ms, start) = ([&node, &partner].map(read_cpu_ms), Instant::now());
        let send_bodies = async |first: u32| {
            for index in (first as usize..banks.len()).step_by(bank_count as usize) {
                let Submission { header, body, .. } = banks[index].1.clone();
                let (request, body) = (
                    Upload::new(header, body.len() as u64),
                    PacedBody(body, rate, Instant::now()),
                );
                call_upload(&clients[index], &endpoint, request, body, |_| {})
                    .await
                    .unwrap();
            }
        };
        join_all((0..bank_count).map(send_bodies)).await;
        let count = f64::from(BODY_COUNT);
        println!(
            "mapping the memory took {:.1} ms per body",
            initial_ms[1] / count
        );
        println!(
            "{bank_count} banks: {:.0} bodies/s; CPU per body {:.1} ms at the node and {:.1} ms at its partner",
            count / start.elapsed().as_secs_f64(),
            (read_cpu_ms(&node) - initial_ms[0]) / count,
            (read_cpu_ms(&partner) - initial_ms[1]) / count,
        );
        for mut child in [node, partner] {
            child.kill().await.unwrap();
        }
    }
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main(worker_threads = 4)]
async fn main() {
    match env::var_os("NODE_DIRECTORY") {
        Some(directory) => run_node(directory.as_ref()).await,
        None => run_banks().await,
    }
}
