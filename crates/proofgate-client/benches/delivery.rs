//! The CPU time of delivering one round's result: in the serving node, and in each step of the bank.

use std::{process::Command, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use proofgate_core::{Principal, Role};
use proofgate_dataplane::blob::{ChunkedBlob, download_blob};
use proofgate_model::{Model, OptimizerState, TrainingSettings, take_server_step};
use proofgate_proto::blob::ReadBlob;
use proofgate_transport::{BankLimits, Client, Endpoint, Identity, Router, pki, serve};
use rustix::time::{ClockId, clock_gettime};

const DIMENSION: usize = 2_000_000;
const AGGREGATE_BYTES: usize = 5_050_000;
const BANK_COUNT: u32 = 40;
const REPEAT_COUNT: u32 = 10;
const SERVER: Principal = Principal::new(Role::Ingest, 1);

/// The allocator of the `proofgate` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

async fn print_cpu_time(name: &str, work: impl Future) {
    let start = read_cpu_time();
    work.await;
    println!(
        "{name}: {:.2?} per bank",
        (read_cpu_time() - start) / (BANK_COUNT * REPEAT_COUNT)
    );
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let blob = ChunkedBlob::compute(Bytes::from(vec![1; AGGREGATE_BYTES]));
    match &std::env::args().collect::<Vec<_>>()[1..] {
        [directory, address] if directory != "--bench" => run_banks(directory, address, blob).await,
        _ => run_server(blob).await,
    }
}

async fn run_server(blob: ChunkedBlob) {
    let directory = tempfile::tempdir().unwrap();
    let authority = pki::Authority::create(&directory.path().join("authority")).unwrap();
    for principal in (0..BANK_COUNT)
        .map(|id| Principal::new(Role::Bank, id))
        .chain([SERVER])
    {
        pki::issue_identity(
            &authority,
            &directory.path().join(principal.to_string()),
            principal,
        )
        .unwrap();
    }
    let identity = Identity::load(&directory.path().join(SERVER.to_string())).unwrap();
    let listener = proofgate_transport::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let mut banks = Command::new(std::env::current_exe().unwrap());
    banks
        .arg(directory.path())
        .arg(listener.local_addr().unwrap().to_string());
    let router = Router::new().route_download(
        &Arc::new(blob),
        async |blob: Arc<ChunkedBlob>, _, request: ReadBlob| {
            Ok(((), ChunkedBlob::clone(&blob).answer_read(request)))
        },
    );
    tokio::spawn(serve(
        listener,
        identity,
        router,
        BankLimits::default(),
        Arc::new(|_, _| Ok(())),
    ));
    print_cpu_time("serve", async {
        assert!(banks.status().unwrap().success())
    })
    .await;
}

async fn run_banks(directory: &str, address: &str, blob: ChunkedBlob) {
    let downloads = (0..BANK_COUNT).map(|id| {
        let identity = Identity::load(format!("{directory}/bank-{id}").as_ref()).unwrap();
        let (client, reference) = (Client::new(&identity, None), blob.get_reference());
        let sources = [Endpoint {
            principal: SERVER,
            address: address.to_owned(),
        }];
        async move {
            for _ in 0..REPEAT_COUNT {
                download_blob(&client, &sources, reference).await.unwrap();
            }
        }
    });
    let downloads: Vec<_> = downloads.collect();
    print_cpu_time("download and verify", async {
        join_all(downloads.into_iter().map(tokio::spawn)).await
    })
    .await;

    let (model, state) = (
        Model::from_flat(&vec![0.5; DIMENSION]).unwrap(),
        OptimizerState::default(),
    );
    let plan = TrainingSettings::default().resolve(DIMENSION).unwrap();
    let sum = vec![0; plan.list_segments().map(|segment| segment.dimension).sum()];
    let take_step = || {
        take_server_step(&model, &state, &plan, &sum, BANK_COUNT)
            .unwrap()
            .model
    };
    let repeat = async |work: &dyn Fn()| (0..BANK_COUNT * REPEAT_COUNT).for_each(|_| work());
    print_cpu_time("step", repeat(&|| drop(take_step()))).await;
    print_cpu_time("step and hash", repeat(&|| _ = take_step().get_hash())).await;
}
