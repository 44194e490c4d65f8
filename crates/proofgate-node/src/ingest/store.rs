//! The bodies of the current round and the retained proofs, one segment each per round.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::{Body, Header, SubmissionId};
use proofgate_proof::RoundContext;
use proofgate_transport::Status;

use super::segment::Segment;
use crate::{
    batcher::Batcher,
    files::{list_file_names, prepare_directory},
    monitor::Monitor,
    node::{run_blocking, to_retry},
    recent_event::RecentEvent,
};

const MAX_WRITE_BATCH: usize = 256;
/// One batch is copied to the page cache while the previous one is synced.
const CONCURRENT_WRITES: usize = 2;
/// After a failed write, the node gets no new bodies for this long.
const DISK_ERROR_WINDOW: Duration = Duration::from_secs(5);

/// The bodies of one round.
pub(super) struct RoundBodies {
    pub context: Arc<RoundContext>,
    pub segment: Arc<Segment>,
    writer: Batcher<(Header, Bytes), ()>,
    monitor: Arc<Monitor>,
}

impl RoundBodies {
    /// Makes a checked body durable, unless an intact copy is.
    pub async fn store(self: &Arc<Self>, header: Header, body: Bytes) -> Result<(), Status> {
        let (id, bodies) = (header.compute_id(), self.clone());
        if self.segment.contains(id) && run_blocking(move || bodies.read(id).is_some()).await {
            return Ok(());
        }
        self.writer.submit((header, body)).await
    }

    /// Reads a body and checks it against its header. A corrupt body is discarded.
    pub fn read(&self, id: SubmissionId) -> Option<(Header, Bytes)> {
        let record = self
            .segment
            .read(id)
            .ok()
            .flatten()
            .filter(|(header, body)| header.open_body(&self.context.parameters, body).is_ok());
        if record.is_none() && self.segment.discard(id) {
            self.monitor.raise_alarm(
                "corrupt_body",
                format!(
                    "the stored body of bank {} in round {} is corrupt",
                    id.bank, self.context.round
                ),
            );
        }
        record
    }
}

/// The name of a segment: `<round>-<proof length>-<payload length>.<kind>`. A segment of proofs holds the start of each body.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SegmentName {
    round: u64,
    proof_length: usize,
    payload_length: usize,
}

impl SegmentName {
    fn parse(file_name: &str) -> Option<Self> {
        let mut fields = file_name.split_once('.')?.0.split('-');
        Some(Self {
            round: fields.next()?.parse().ok()?,
            proof_length: fields.next()?.parse().ok()?,
            payload_length: fields.next()?.parse().ok()?,
        })
    }

    fn has_masked_updates(self) -> bool {
        self.payload_length > self.proof_length
    }

    fn to_file_name(self) -> String {
        let kind = if self.has_masked_updates() {
            "bodies"
        } else {
            "proofs"
        };
        format!(
            "{}-{}-{}.{kind}",
            self.round, self.proof_length, self.payload_length
        )
    }
}

pub(super) struct BodyStore {
    directory: PathBuf,
    segments: Mutex<BTreeMap<SegmentName, Arc<Segment>>>,
    current: tokio::sync::Mutex<Option<Arc<RoundBodies>>>,
    monitor: Arc<Monitor>,
    last_disk_error: RecentEvent,
    _lock: File,
}

impl BodyStore {
    pub fn open(data_directory: &Path, monitor: Arc<Monitor>) -> anyhow::Result<Arc<Self>> {
        let directory = data_directory.join("bodies");
        let open = || {
            prepare_directory(data_directory)?;
            prepare_directory(&directory)?;
            let lock = File::open(&directory)?;
            lock.try_lock().context("another node uses it")?;
            let store = Self {
                directory: directory.clone(),
                segments: Mutex::default(),
                current: Default::default(),
                monitor,
                last_disk_error: RecentEvent::default(),
                _lock: lock,
            };
            for name in list_file_names(&directory)?
                .iter()
                .filter_map(|file_name| SegmentName::parse(file_name))
            {
                store.open_segment(name)?;
            }
            anyhow::Ok(Arc::new(store))
        };
        open().with_context(|| format!("cannot open {}", directory.display()))
    }

    /// Returns the bodies of the round of `context`.
    pub async fn open_round(
        self: &Arc<Self>,
        context: Arc<RoundContext>,
    ) -> Result<Arc<RoundBodies>, Status> {
        let mut current = self.current.lock().await;
        if let Some(bodies) = current
            .as_ref()
            .filter(|bodies| bodies.context.round == context.round)
        {
            return Ok(bodies.clone());
        }
        let parameters = &context.parameters;
        let name = SegmentName {
            round: context.round,
            proof_length: Body::get_proof_end(parameters),
            payload_length: Body::get_length(parameters),
        };
        let store = self.clone();
        let segment = run_blocking(move || store.open_segment(name))
            .await
            .map_err(|error| self.report_disk_error(&error))?;
        let (written, owner) = (segment.clone(), self.clone());
        let writer = Batcher::start(MAX_WRITE_BATCH, CONCURRENT_WRITES, move |records| {
            let (segment, store) = (written.clone(), owner.clone());
            run_blocking(move || {
                segment
                    .append(&records)
                    .map_err(|error| store.report_disk_error(&error))
            })
        });
        Ok(current
            .insert(Arc::new(RoundBodies {
                context,
                segment,
                writer,
                monitor: self.monitor.clone(),
            }))
            .clone())
    }

    /// Reads the commitment and the proof of a submission. The caller checks them against the header that it holds.
    pub fn read_proof(&self, round: u64, id: SubmissionId) -> io::Result<Option<Bytes>> {
        let segments: Vec<_> = self
            .segments
            .lock()
            .iter()
            .map(|(name, segment)| (*name, segment.clone()))
            .collect();
        for (name, segment) in segments.into_iter().filter(|(name, _)| name.round == round) {
            if let Some((_, payload)) = segment.read(id)? {
                return Ok(Some(payload.slice(..name.proof_length)));
            }
        }
        Ok(None)
    }

    /// Deletes the masked updates of the certified rounds, and their proofs unless the round is in `proof_rounds`.
    pub async fn delete_ended(self: &Arc<Self>, certified_count: u64, proof_rounds: &[u64]) {
        let is_obsolete = |name: &SegmentName| {
            name.round <= certified_count
                && (name.has_masked_updates() || !proof_rounds.contains(&name.round))
        };
        let obsolete: Vec<_> = self
            .segments
            .lock()
            .extract_if(.., |name, _| is_obsolete(name))
            .collect();
        self.current
            .lock()
            .await
            .take_if(|bodies| bodies.context.round <= certified_count);
        for (name, segment) in obsolete {
            let (store, retains_proofs) = (self.clone(), proof_rounds.contains(&name.round));
            let delete = move || {
                let copied = if retains_proofs {
                    store.copy_proofs(name, &segment)
                } else {
                    Ok(())
                };
                fs::remove_file(&segment.path).and(copied)
            };
            if let Err(error) = run_blocking(delete).await {
                self.report_disk_error(&error);
            }
        }
    }

    fn copy_proofs(&self, name: SegmentName, bodies: &Segment) -> io::Result<()> {
        let proofs = self.open_segment(SegmentName {
            payload_length: name.proof_length,
            ..name
        })?;
        for ids in bodies.list_ids().chunks(32) {
            let mut records = Vec::new();
            for &id in ids.iter().filter(|&&id| !proofs.contains(id)) {
                records.extend(bodies.read(id)?.map(|(header, body)| {
                    (header, Bytes::copy_from_slice(&body[..name.proof_length]))
                }));
            }
            proofs.append(&records)?;
        }
        Ok(())
    }

    fn open_segment(&self, name: SegmentName) -> io::Result<Arc<Segment>> {
        if let Some(segment) = self.segments.lock().get(&name) {
            return Ok(segment.clone());
        }
        let segment = Arc::new(Segment::open(
            &self.directory.join(name.to_file_name()),
            name.payload_length,
        )?);
        Ok(self.segments.lock().entry(name).or_insert(segment).clone())
    }

    /// Returns whether a write has failed recently, so that new bodies should go to other nodes.
    pub fn is_disk_failing(&self) -> bool {
        self.last_disk_error.is_within(DISK_ERROR_WINDOW)
    }

    fn report_disk_error(&self, error: &io::Error) -> Status {
        self.last_disk_error.record_occurrence();
        let message = format!("cannot write to the body store: {error}");
        self.monitor.raise_alarm("disk_error", message.clone());
        to_retry(message)
    }
}
