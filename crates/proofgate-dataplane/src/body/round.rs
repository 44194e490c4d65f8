//! The bodies of one round: which are durable, and how they are read.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    io,
    ops::{Range, RangeInclusive},
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::{BankId, Body, Digest, Refusal, RoundId, SubmissionId};
use proofgate_proof::{Projection, RoundContext};
use proofgate_transport::Status;
use tokio::sync::{mpsc, oneshot};

use super::{
    Digester, Record,
    partial::Entry,
    resources::Resources,
    segment::{Commit, Segment},
};
use crate::run_blocking;

const MAX_COMMIT_BATCH: usize = 256;

/// The bodies of one round on this node. The methods that read them block.
pub struct RoundBodies {
    /// The public inputs of the round.
    pub context: Arc<RoundContext>,
    /// The digest of the announcement that `context` comes from.
    pub announcement: Digest,
    pub(super) segment: Arc<Segment>,
    pub(super) resources: Arc<Resources>,
    /// Every body that this process has begun to receive.
    pub(super) entries: Mutex<BTreeMap<SubmissionId, Arc<Entry>>>,
    /// The durable bodies that this process has hashed.
    checked: Mutex<HashMap<SubmissionId, Arc<CheckedBody>>>,
    /// The slots that have been checked against the reserved space.
    admitted_slots: Mutex<HashSet<u64>>,
    /// Each commit holds a reservation, which bounds the queue.
    commits: mpsc::UnboundedSender<(Commit, oneshot::Sender<Result<(), Status>>)>,
}

/// A body that matches its header.
pub(super) struct CheckedBody {
    pub record: Arc<Record>,
    pub projection: Result<Projection, Refusal>,
}

impl RoundBodies {
    /// Returns the round.
    pub fn get_id(&self) -> RoundId {
        RoundId::from(&*self.context)
    }

    pub(super) fn start(
        context: Arc<RoundContext>,
        announcement: Digest,
        segment: Arc<Segment>,
        resources: Arc<Resources>,
    ) -> Arc<Self> {
        let (commits, queue) = mpsc::unbounded_channel();
        let bodies = Arc::new(Self {
            context,
            announcement,
            segment,
            resources,
            entries: Mutex::default(),
            checked: Mutex::default(),
            admitted_slots: Mutex::default(),
            commits,
        });
        tokio::spawn(commit_in_batches(Arc::downgrade(&bodies), queue));
        bodies
    }

    /// Returns the length of each body.
    pub fn get_body_length(&self) -> usize {
        self.segment.layout.payload_length
    }

    /// Returns whether the body `id` is durable here, as far as no read has shown otherwise.
    pub fn contains(&self, id: SubmissionId) -> bool {
        self.segment.find_slot(id).is_some()
    }

    /// Returns the offset at which a new transfer of the body `id` would probably resume.
    pub fn count_held_bytes(&self, id: SubmissionId) -> u64 {
        (self.entries.lock().get(&id)).map_or(0, |entry| entry.held_bytes.load(Relaxed))
    }

    /// Returns the number of different bodies of `bank` that this process has begun to receive.
    pub fn count_entries(&self, bank: BankId) -> usize {
        self.entries.lock().range(get_id_range(bank)).count()
    }

    /// Counts the body `id` as begun, unless its bank has `limit` others. Returns whether it counts.
    pub fn try_add_entry(&self, id: SubmissionId, limit: usize) -> bool {
        let mut entries = self.entries.lock();
        if entries.range(get_id_range(id.bank)).count() < limit {
            entries.entry(id).or_default();
        }
        entries.contains_key(&id)
    }

    /// Returns the record of the durable body `id`.
    pub fn find_record(&self, id: SubmissionId) -> Option<Arc<Record>> {
        Some(self.find_checked(id)?.record.clone())
    }

    /// Returns the commitment and the proof of the body `id`, and the projection of its masked update.
    pub fn read_proof(&self, id: SubmissionId) -> Option<(Bytes, Result<Projection, Refusal>)> {
        let body = self.find_checked(id)?;
        let proof_end = Body::get_proof_end(&self.context.parameters);
        let proof = self.read_record(&body.record, 0..proof_end)?;
        Some((proof, body.projection.clone()))
    }

    /// Returns the part of `range` that the body `id` has. A corrupt body is discarded, and gives `None`.
    pub fn read_body(&self, id: SubmissionId, range: Range<usize>) -> Option<Bytes> {
        let record = self.find_record(id)?;
        match range.start..range.end.min(self.segment.layout.payload_length) {
            range if range.is_empty() => Some(Bytes::new()),
            range => self.read_record(&record, range),
        }
    }

    /// Does the same as [`Self::read_body`] for a `range` of the masked update.
    pub fn read_masked_update(&self, id: SubmissionId, range: Range<usize>) -> Option<Bytes> {
        let start = Body::get_proof_end(&self.context.parameters);
        self.read_body(id, start + range.start..start + range.end)
    }

    pub(super) fn read_record(&self, record: &Arc<Record>, range: Range<usize>) -> Option<Bytes> {
        let error = match self
            .segment
            .repeat_read(|| record.read_range(range.clone()))
        {
            Ok(bytes) => return Some(bytes),
            Err(error) => error,
        };
        let id = record.header.compute_id();
        let mut checked = self.checked.lock();
        // A newer copy may have replaced the record.
        if (checked.get(&id)).is_some_and(|body| Arc::ptr_eq(&body.record, record)) {
            checked.remove(&id);
            self.discard_body(id, &error);
        }
        None
    }

    /// Allocates the record in `slot`, or fails if that would take reserved space. It blocks.
    pub(super) fn admit_slot(&self, slot: u64) -> io::Result<()> {
        let (segment, reserved_bytes) =
            (&self.segment, self.resources.observer.get_reserved_bytes());
        let mut admitted_slots = self.admitted_slots.lock();
        if reserved_bytes == 0 || admitted_slots.contains(&slot) {
            return Ok(());
        }
        let disk =
            rustix::fs::statvfs(segment.path.parent().expect("a segment is in a directory"))?;
        let free_bytes = disk.f_bavail * disk.f_frsize;
        if free_bytes < reserved_bytes.saturating_add(segment.layout.get_record_length() as u64) {
            let message = format!("{free_bytes} bytes are free, and {reserved_bytes} are reserved");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        segment.preallocate_slot(slot);
        admitted_slots.insert(slot);
        Ok(())
    }

    /// Makes `body` durable. The caller has written all of it but `payload_start`.
    pub(super) async fn commit_body(
        &self,
        body: CheckedBody,
        payload_start: Bytes,
    ) -> Result<(), Status> {
        let (record, (responder, response)) = (body.record.clone(), oneshot::channel());
        let commit = Commit {
            header: record.header.clone(),
            slot: record.slot,
            payload_start: payload_start.clone(),
            failed_sync_count: record.failed_sync_count,
        };
        let _operation = self.resources.disk.begin_operation();
        _ = self.commits.send((commit, responder));
        let shutdown = |_| Status::unavailable("the node is shutting down");
        response.await.map_err(shutdown)??;
        if record.count_written_blocks() == 0 {
            record.add_written_block(&payload_start);
        }
        let id = record.header.compute_id();
        self.checked.lock().insert(id, Arc::new(body));
        Ok(())
    }

    /// Returns the durable body `id`. One that an earlier process stored is hashed first.
    fn find_checked(&self, id: SubmissionId) -> Option<Arc<CheckedBody>> {
        if let Some(body) = self.checked.lock().get(&id) {
            return Some(body.clone());
        }
        let slot = self.segment.find_slot(id)?;
        let body = self.segment.repeat_read(|| self.check_slot(id, slot));
        let body = body.inspect_err(|error| self.discard_body(id, error));
        let body = Arc::new(body.ok()?);
        Some(self.checked.lock().entry(id).or_insert(body).clone())
    }

    fn check_slot(&self, id: SubmissionId, slot: u64) -> io::Result<CheckedBody> {
        let header = (self.segment.read_header(slot)?)
            .filter(|header| header.compute_id() == id)
            .ok_or_else(|| io::Error::other("its header has changed"))?;
        let describe = |mismatch: super::Mismatch| io::Error::other(mismatch.0.to_string());
        let mut digester = Digester::new(self.context.clone(), header.clone());
        let (record, layout) = (
            Record::new(&self.segment, header, slot),
            self.segment.layout,
        );
        for index in 0..layout.count_blocks() {
            let payload = (self.segment).read_payload(slot, layout.get_payload_range(index))?;
            digester.update(&payload).map_err(describe)?;
            record.add_written_block(&payload);
        }
        let projection = digester.finish().map_err(describe)?;
        Ok(CheckedBody { record, projection })
    }

    fn discard_body(&self, id: SubmissionId, cause: &io::Error) {
        if self.segment.discard(id) {
            let (bank, round) = (id.bank, self.context.round);
            self.resources.record_disk_failure();
            self.resources.observer.raise_alarm(
                "corrupt_body",
                format!("the stored body of bank {bank} in round {round} is corrupt: {cause}"),
            );
        }
    }
}

fn get_id_range(bank: BankId) -> RangeInclusive<SubmissionId> {
    let [first, last] = [0, 0xff].map(|byte| SubmissionId {
        bank,
        digest: Digest([byte; 32]),
    });
    first..=last
}

/// Group commit: the bodies that arrive during one sync share the next.
async fn commit_in_batches(
    bodies: Weak<RoundBodies>,
    mut queue: mpsc::UnboundedReceiver<(Commit, oneshot::Sender<Result<(), Status>>)>,
) {
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, MAX_COMMIT_BATCH).await > 0
        && let Some(bodies) = bodies.upgrade()
    {
        let (commits, responders): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        run_blocking(move || {
            // A body of one block is written only now.
            let results = (commits.iter().try_for_each(|it| bodies.admit_slot(it.slot)))
                .and_then(|()| bodies.segment.commit_records(&commits))
                .map_err(|error| bodies.resources.report_disk_error(&error));
            for (index, responder) in responders.into_iter().enumerate() {
                _ = responder.send(match &results {
                    Ok(are_durable) if are_durable[index] => Ok(()),
                    Ok(_) => Err(Status::unavailable(
                        "a sync of the body store failed while this body was being written",
                    )),
                    Err(status) => Err(status.clone()),
                });
            }
        })
        .await;
    }
}
