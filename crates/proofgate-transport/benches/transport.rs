//! Measures throughput, and the CPU time and memory of a server process, on Linux loopback.
//!
//! The client and the server each run on one thread. Run `cargo bench -p proofgate-transport`.

use std::{
    env, fs,
    path::Path,
    process::Stdio,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use proofgate_core::{Principal, Role, protobuf::Canonical, schema};
use proofgate_transport::{pki::Authority, *};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpStream, tcp},
    process::{Child, Command},
    sync::mpsc,
    time::sleep,
};

const SERVER: Principal = Principal::new(Role::Ingest, 0);
const TIMEOUT: Duration = Duration::from_secs(120);
const DURATION: Duration = Duration::from_secs(3);
const BODY_BYTES: usize = 8_000_000;
const BANK_COUNT: usize = 3000;

#[derive(Serialize, Deserialize)]
enum Count {
    /// Returns the length of the field plus the length of the chunks.
    Bytes(Bytes),
    /// Never reads the chunks and never responds.
    Nothing,
}

impl Canonical for Count {}

impl Rpc for Count {
    const PATH: &'static str = "/bench/Count";
    const ROLES: &'static [Role] = &Role::ALL;
    const MAX_REQUEST_BYTES: usize = 2 * BODY_BYTES;
    const MAX_RESPONSE_BYTES: usize = 16;
    type Response = usize;
    type RequestMessage = schema::BytesValue;
    type ResponseMessage = schema::LogIndex;
}

async fn run_server(directory: &Path) {
    let count_bytes = async |_, _, request, mut chunks: ChunkReader| {
        let Count::Bytes(bytes) = request else {
            return std::future::pending().await;
        };
        let mut length = bytes.len();
        while let Some(chunk) = chunks.read_chunk().await? {
            length += chunk.len();
        }
        Ok(length)
    };
    let router = Router::new().route_upload(&Arc::new(()), count_bytes);
    let listener = bind(([127, 0, 0, 1], 0).into()).unwrap();
    println!("{}", listener.local_addr().unwrap());
    let identity = Identity::load(directory).unwrap();
    let authorizer: Authorizer = Arc::new(|_, _| Ok(()));
    serve(
        listener,
        identity,
        router,
        BankLimits::default(),
        authorizer,
    )
    .await;
}

struct ServerProcess {
    child: Child,
    endpoint: Endpoint,
}

impl ServerProcess {
    async fn start(directory: &Path) -> Self {
        let mut command = Command::new(env::current_exe().unwrap());
        command.env("SERVER_DIRECTORY", directory.join(SERVER.to_string()));
        let mut child = command
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let address = lines.next_line().await.unwrap().unwrap();
        let endpoint = Endpoint {
            principal: SERVER,
            address,
        };
        Self { child, endpoint }
    }

    fn read_statistic(&self, file: &str, index: usize) -> f64 {
        let text = fs::read_to_string(format!("/proc/{}/{file}", self.child.id().unwrap()));
        text.unwrap()
            .split(' ')
            .nth(index)
            .unwrap()
            .parse()
            .unwrap()
    }

    fn read_cpu_seconds(&self) -> f64 {
        (self.read_statistic("stat", 13) + self.read_statistic("stat", 14)) / 100.0
    }

    fn read_resident_kib(&self) -> f64 {
        self.read_statistic("statm", 1) * 4.0
    }

    /// Repeats `operation` in `concurrency` loops, and prints its rate multiplied by `scale`.
    async fn measure_rate(
        &self,
        name: &str,
        concurrency: usize,
        scale: f64,
        operation: impl AsyncFn(usize),
    ) {
        let (start, initial_cpu_seconds) = (Instant::now(), self.read_cpu_seconds());
        let repeat = async |index| {
            let mut count = 0.0;
            while start.elapsed() < DURATION {
                operation(index).await;
                count += scale;
            }
            count
        };
        let count: f64 = join_all((0..concurrency).map(repeat)).await.iter().sum();
        let seconds = start.elapsed().as_secs_f64();
        let cpu_seconds = self.read_cpu_seconds() - initial_cpu_seconds;
        let (rate, cpu_rate, load) = (count / seconds, count / cpu_seconds, cpu_seconds / seconds);
        println!(
            "{name}: {rate:.0}/s, {cpu_rate:.0} per server CPU second, {load:.2} server cores"
        );
    }
}

/// Forwards bytes 40 ms late, with no bandwidth limit.
async fn forward_with_delay(mut source: tcp::OwnedReadHalf, mut sink: tcp::OwnedWriteHalf) {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut buffer = vec![0; 1 << 18];
        while let Ok(length @ 1..) = source.read(&mut buffer).await {
            let _ = sender.send((sleep(Duration::from_millis(40)), buffer[..length].to_vec()));
        }
    });
    while let Some((delay, bytes)) = receiver.recv().await {
        delay.await;
        let _ = sink.write_all(&bytes).await;
    }
}

fn add_latency(endpoint: &Endpoint) -> Endpoint {
    let listener = bind(([127, 0, 0, 1], 0).into()).unwrap();
    let (address, target) = (
        listener.local_addr().unwrap().to_string(),
        endpoint.address.clone(),
    );
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let sockets = [client, TcpStream::connect(&target).await.unwrap()];
            let [client, server] = sockets.map(|socket| {
                socket.set_nodelay(true).unwrap();
                socket.into_split()
            });
            tokio::spawn(forward_with_delay(client.0, server.1));
            tokio::spawn(forward_with_delay(server.0, client.1));
        }
    });
    Endpoint {
        address,
        ..*endpoint
    }
}

async fn measure_rates(server: ServerProcess, node: &Client, banks: &[Client]) {
    let (body, endpoint) = (Bytes::from(vec![1; BODY_BYTES]), &server.endpoint);
    let megabytes = BODY_BYTES as f64 / 1e6;
    let call = async |client: &Client, length| {
        let result = client
            .call(endpoint, Count::Bytes(body.slice(..length)), TIMEOUT)
            .await;
        result.map(|response| assert_eq!(response, length))
    };
    let upload = async |client: &Client, endpoint| {
        let (request, chunks) = (Count::Bytes(Bytes::new()), split_into_chunks(body.clone()));
        let response = client.upload(endpoint, request, chunks, TIMEOUT).await;
        assert_eq!(response.unwrap(), BODY_BYTES);
    };
    for concurrency in [1, 256] {
        let name = format!("calls of 100 bytes, {concurrency} concurrent");
        server
            .measure_rate(&name, concurrency, 1.0, async |_| {
                call(node, 100).await.unwrap()
            })
            .await;
    }
    let call_large = async |_| call(node, BODY_BYTES).await.unwrap();
    server
        .measure_rate("MB in calls", 4, megabytes, call_large)
        .await;
    let distant_endpoint = add_latency(endpoint);
    // One bank would exceed its request rate, so each loop has its own.
    for (role, clients) in [
        ("node", [node; 4]),
        ("banks", std::array::from_fn(|index| &banks[index])),
    ] {
        for (endpoint, concurrency, path) in
            [(endpoint, 4, "loopback"), (&distant_endpoint, 1, "80 ms")]
        {
            let name = format!("MB in uploads, {role}, {path}");
            clients[0].connect(endpoint, TIMEOUT).await.unwrap();
            server
                .measure_rate(&name, concurrency, megabytes, async |index| {
                    upload(clients[index], endpoint).await
                })
                .await;
        }
    }
    let resend = async |index: usize| drop(call(&banks[4], index).await);
    server
        .measure_rate("calls of a bank that never pauses", 64, 1.0, resend)
        .await;
    let reconnect = async |index: usize| {
        banks[index].disconnect();
        banks[index].connect(endpoint, TIMEOUT).await.unwrap();
    };
    server.measure_rate("handshakes", 16, 1.0, reconnect).await;
}

async fn measure_memory(server: ServerProcess, banks: &[Client]) {
    let mut resident_kib = server.read_resident_kib();
    let mut report_growth = |name| {
        let previous_kib = std::mem::replace(&mut resident_kib, server.read_resident_kib());
        println!(
            "{name}: {:.0} KiB",
            (resident_kib - previous_kib) / BANK_COUNT as f64
        );
    };
    let (body, endpoint) = (Bytes::from(vec![1; BODY_BYTES]), &server.endpoint);
    let call = async |bank: &Client| {
        bank.call(endpoint, Count::Bytes(Bytes::new()), TIMEOUT)
            .await
            .unwrap();
    };
    stream::iter(banks).for_each_concurrent(16, call).await;
    report_growth("idle connection");
    let upload = |bank| {
        Client::upload(
            bank,
            endpoint,
            Count::Nothing,
            split_into_chunks(body.clone()),
            TIMEOUT,
        )
    };
    tokio::select! {
        _ = futures::future::try_join_all(banks.iter().map(upload)) => panic!("an upload ended"),
        () = sleep(2 * DURATION) => report_growth("unread upload"),
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    raise_open_file_limit();
    if let Some(directory) = env::var_os("SERVER_DIRECTORY") {
        return run_server(directory.as_ref()).await;
    }
    let root = tempfile::tempdir().unwrap();
    let authority = Authority::create(root.path()).unwrap();
    let create_client = |principal: Principal| {
        let directory = root.path().join(principal.to_string());
        pki::issue_identity(&authority, &directory, principal).unwrap();
        Client::new(&Identity::load(&directory).unwrap(), None)
    };
    let (node, start) = (create_client(SERVER), Instant::now());
    let principals = (0..BANK_COUNT as u32).map(|id| Principal::new(Role::Bank, id));
    let banks: Vec<_> = principals.map(create_client).collect();
    let rate = BANK_COUNT as f64 / start.elapsed().as_secs_f64();
    println!("identities issued and loaded: {rate:.0}/s");
    measure_rates(ServerProcess::start(root.path()).await, &node, &banks).await;
    measure_memory(ServerProcess::start(root.path()).await, &banks).await;
}
