//! Downloads from scripted sources on loopback sockets.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use proofgate_core::{Principal, Role};
use proofgate_dataplane::blob::{BLOB_CHUNK_BYTES, BlobDownload, ChunkedBlob, download_blob};
use proofgate_proto::blob::ReadBlob;
use proofgate_transport::{
    BankLimits, Client, Code, Endpoint, Identity, Router, Status, pki, serve,
};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{Instant, sleep_until},
};

const CHUNK_COUNT: usize = 64;

#[derive(Clone, Copy, PartialEq)]
enum Behavior {
    Honest,
    Silent,
    NotFound,
    /// Declines this many probes.
    Busy(usize),
    /// Ends each stream after this many chunks.
    Truncating(usize),
    /// Serves a blob, with consistent chaining values, whose chunk at this index is altered.
    Byzantine(usize),
    /// Alters the chunk at this index only, and keeps the true chaining values.
    Corrupting(usize),
    /// Sends at this many bytes per second.
    Throttled(f64),
}

struct Source {
    behavior: Behavior,
    blob: ChunkedBlob,
    requests: Mutex<Vec<Range<usize>>>,
}

impl Source {
    async fn read_blob(
        self: Arc<Self>,
        request: ReadBlob,
    ) -> Result<((), std::vec::IntoIter<Bytes>), Status> {
        let (mut blob, mut chunks) = (self.blob.clone(), 0..0);
        if let ReadBlob::Chunks(_, indices)
        | ReadBlob::Probe {
            chunks: indices, ..
        } = &request
        {
            chunks = indices.clone();
            self.requests.lock().push(indices.clone());
        }
        match self.behavior {
            Behavior::Silent => std::future::pending().await,
            Behavior::Busy(count) if self.requests.lock().len() <= count => {
                return Err(Status::aborted("busy"));
            }
            Behavior::NotFound => return Err(Status::not_found("no such blob")),
            Behavior::Truncating(count) => {
                chunks.start = chunks.start.max(chunks.end.saturating_sub(count))
            }
            Behavior::Byzantine(index) => {
                blob = ChunkedBlob::compute(flip_bit(blob.as_bytes(), index * BLOB_CHUNK_BYTES))
            }
            _ => {}
        }
        if matches!(request, ReadBlob::ChainingValues(_)) {
            return Ok((
                (),
                blob.answer_read(request).collect::<Vec<_>>().into_iter(),
            ));
        }
        let list_pieces = |index| {
            let mut pieces: Vec<_> = blob.clone().list_chunks(index..index + 1).collect();
            if self.behavior == Behavior::Corrupting(index) {
                pieces[1] = flip_bit(&pieces[1], 0);
            }
            pieces
        };
        let mut indices: Vec<_> = chunks.collect();
        if !matches!(request, ReadBlob::Probe { .. }) {
            indices.reverse();
        }
        let pieces: Vec<_> = indices.into_iter().flat_map(list_pieces).collect();
        Ok(((), pieces.into_iter()))
    }
}

fn flip_bit(bytes: &[u8], offset: usize) -> Bytes {
    let mut bytes = bytes.to_vec();
    bytes[offset] ^= 1;
    bytes.into()
}

/// Forwards connections to `target`. Their responses share `rate` bytes per second with all users of `link`.
async fn throttle(listener: TcpListener, target: String, rate: f64, link: Arc<Mutex<Instant>>) {
    while let Ok((client, _)) = listener.accept().await {
        let (mut from_client, mut to_client) = client.into_split();
        let (mut from_server, mut to_server) =
            TcpStream::connect(&target).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_server).await });
        let link = link.clone();
        tokio::spawn(async move {
            let mut buffer = [0; 4_096];
            while let length @ 1.. = from_server.read(&mut buffer).await? {
                let sent_at = {
                    let mut free_at = link.lock();
                    *free_at = Instant::now().max(*free_at)
                        + Duration::from_secs_f64(length as f64 / rate);
                    *free_at
                };
                sleep_until(sent_at).await;
                to_client.write_all(&buffer[..length]).await?;
            }
            std::io::Result::Ok(())
        });
    }
}

struct Fixture {
    client: Client,
    blob: ChunkedBlob,
    endpoints: Vec<Endpoint>,
    sources: Vec<Arc<Source>>,
    _resources: (TempDir, JoinSet<()>),
}

impl Fixture {
    /// All throttled sources share one link.
    async fn start(length: usize, behaviors: &[Behavior]) -> Self {
        let directory = TempDir::new().unwrap();
        let authority = pki::Authority::create(&directory.path().join("authority")).unwrap();
        let issue_identity = |principal: Principal| {
            let path = directory.path().join(principal.to_string());
            pki::issue_identity(&authority, &path, principal).unwrap();
            Identity::load(&path).unwrap()
        };
        let blob = ChunkedBlob::compute((0..length).map(|_| rand::random::<u8>()).collect());
        let (mut endpoints, mut sources, mut tasks) = (Vec::new(), Vec::new(), JoinSet::new());
        let link = Arc::new(Mutex::new(Instant::now()));
        for (id, &behavior) in (1..).zip(behaviors) {
            let principal = Principal::new(Role::Ingest, id);
            let source = Arc::new(Source {
                behavior,
                blob: blob.clone(),
                requests: Mutex::default(),
            });
            let router = Router::new()
                .route_download(&source, |source, _, request| source.read_blob(request));
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let mut address = listener.local_addr().unwrap().to_string();
            let (identity, limits) = (issue_identity(principal), BankLimits::default());
            tasks.spawn(serve(
                listener,
                identity,
                router,
                limits,
                Arc::new(|_, _| Ok(())),
            ));
            if let Behavior::Throttled(rate) = behavior {
                let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
                let target =
                    std::mem::replace(&mut address, listener.local_addr().unwrap().to_string());
                tasks.spawn(throttle(listener, target, rate, link.clone()));
            }
            endpoints.push(Endpoint { principal, address });
            sources.push(source);
        }
        let client = Client::new(&issue_identity(Principal::new(Role::Bank, 1)), None);
        Self {
            client,
            blob,
            endpoints,
            sources,
            _resources: (directory, tasks),
        }
    }

    /// Downloads the blob, and returns the received bytes as a multiple of its length.
    async fn download(&self) -> f64 {
        let reference = self.blob.get_reference();
        let blob = download_blob(&self.client, &self.endpoints, reference)
            .await
            .unwrap();
        assert!(blob.as_bytes() == self.blob.as_bytes());
        // The copy can be served again.
        assert!(
            blob.list_chunks(0..usize::MAX)
                .eq(self.blob.clone().list_chunks(0..usize::MAX))
        );
        self.client.get_byte_counts().1 as f64 / reference.length as f64
    }

    fn list_requests(&self, index: usize) -> Vec<Range<usize>> {
        self.sources[index].requests.lock().clone()
    }
}

#[tokio::test]
async fn every_length_downloads() {
    for length in [
        0,
        1,
        55,
        56,
        BLOB_CHUNK_BYTES,
        BLOB_CHUNK_BYTES + 1,
        5 * BLOB_CHUNK_BYTES - 1,
    ] {
        Fixture::start(length, &[Behavior::Honest])
            .await
            .download()
            .await;
    }
}

#[tokio::test]
async fn a_download_resumes_at_the_first_wrong_or_missing_chunk() {
    for (behavior, expected_end) in [
        (Behavior::Truncating(10), CHUNK_COUNT - 10),
        (Behavior::Corrupting(20), 21),
        // An altered chunk changes every later chaining value, so the first chunk shows it.
        (Behavior::Byzantine(0), CHUNK_COUNT),
    ] {
        let fixture = Fixture::start(
            CHUNK_COUNT * BLOB_CHUNK_BYTES,
            &[behavior, Behavior::Honest],
        )
        .await;
        let download = BlobDownload::new(&fixture.client, fixture.blob.get_reference()).unwrap();
        let (faulty, honest) = fixture.endpoints.split_at(1);
        let error = download.fetch_chunks(faulty, None).await.unwrap_err();
        assert_eq!(
            (error.code(), download.count_remaining_chunks()),
            (Code::DataLoss, expected_end)
        );
        download.fetch_chunks(honest, None).await.unwrap();
        assert_eq!(
            fixture.list_requests(1).as_slice(),
            std::slice::from_ref(&(0..expected_end))
        );
        assert!(download.into_blob().as_bytes() == fixture.blob.as_bytes());
    }
}

#[tokio::test]
async fn one_good_source_suffices_in_any_position() {
    let faults = [
        Behavior::Silent,
        Behavior::Byzantine(0),
        Behavior::Corrupting(1),
        Behavior::NotFound,
        Behavior::Throttled(20e3),
    ];
    let downloads = faults.iter().flat_map(|&first| {
        faults.map(move |second| async move {
            let fixture =
                Fixture::start(16 * BLOB_CHUNK_BYTES, &[first, second, Behavior::Honest]).await;
            fixture.download().await;
            assert!(!fixture.list_requests(2).is_empty());
        })
    });
    join_all(downloads).await;
}

#[tokio::test]
async fn the_last_error_is_returned_when_every_source_fails() {
    let fixture = Fixture::start(
        1,
        &[
            Behavior::Byzantine(0),
            Behavior::NotFound,
            Behavior::NotFound,
        ],
    )
    .await;
    let result = download_blob(
        &fixture.client,
        &fixture.endpoints[1..],
        fixture.blob.get_reference(),
    )
    .await;
    assert_eq!(result.err().unwrap().code(), Code::NotFound);
}

#[tokio::test]
async fn a_throttled_source_is_replaced_once_another_has_capacity() {
    let fixture = Fixture::start(
        CHUNK_COUNT * BLOB_CHUNK_BYTES,
        &[Behavior::Throttled(60e3), Behavior::Busy(4)],
    )
    .await;
    fixture.download().await;
    assert!(
        fixture
            .list_requests(1)
            .iter()
            .any(|chunks| chunks.len() > CHUNK_COUNT / 2)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slow_link_carries_each_chunk_once() {
    let fixture = Fixture::start(32 * BLOB_CHUNK_BYTES, &[Behavior::Throttled(250e3); 4]).await;
    let received_ratio = fixture.download().await;
    assert!(received_ratio < 1.1, "{received_ratio}");
}

#[tokio::test]
async fn unchanged_chunks_are_reused_and_still_verified() {
    const CHANGED_CHUNKS: [usize; 3] = [5, 6, 40];
    for behavior in [Behavior::Honest, Behavior::Byzantine(5)] {
        let fixture = Fixture::start(
            CHUNK_COUNT * BLOB_CHUNK_BYTES - 1,
            &[behavior, Behavior::Honest],
        )
        .await;
        // The adversary's chaining values confirm the earlier version of chunk 5.
        let change_chunk = |bytes: Bytes, index| flip_bit(&bytes, index * BLOB_CHUNK_BYTES);
        let previous = CHANGED_CHUNKS
            .into_iter()
            .fold(fixture.blob.as_bytes().clone(), change_chunk);
        let mut download =
            BlobDownload::new(&fixture.client, fixture.blob.get_reference()).unwrap();
        let (first, second) = fixture.endpoints.split_at(1);
        assert!(download.reuse_chunks(first, previous.into()).await);
        download.fetch_chunks(second, None).await.unwrap();
        assert!(download.into_blob().as_bytes() == fixture.blob.as_bytes());
        if behavior == Behavior::Honest {
            assert_eq!(fixture.list_requests(1), [40..41, 5..7]);
        }
    }
}
