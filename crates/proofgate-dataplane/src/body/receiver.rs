//! Receives one body. Each block is forwarded, hashed, projected and written when it is complete.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use proofgate_core::{Body, Header};
use proofgate_proto::upload::{Credit, EAGER_BYTES};
use proofgate_transport::{ChunkReader, Status};
use tokio::{
    sync::{OwnedMutexGuard, watch},
    time::{Instant, sleep, sleep_until},
};

use super::{
    BLOCK_BYTES, Digester, Mismatch, Record, RoundBodies, Transfer,
    blocks::{Block, BlockAssembler},
    budget::{BLOCK_TIMEOUT, MemoryRequest, PREEMPTION_INTERVAL, Reservation},
    layout::PREFIX_BYTES,
    partial::{Entry, Origin, Partial},
    round::CheckedBody,
};
use crate::{pages::PAGE_BYTES, run_blocking};

/// A bank's upload ends after this long without a byte. It can be resumed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The same while other transfers wait for its memory.
const CONTENDED_IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// A bank's upload is preempted by a copy of the same body after this long without a byte.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(1);
/// The most blocks in one write.
const MAX_WRITE_BLOCKS: usize = 8;

/// The message of the status that ends a transfer after `BLOCK_TIMEOUT`.
pub const SLOW_SENDER_MESSAGE: &str =
    "a block of 256 KiB took over 5 s while other uploads wait for memory";

/// Why a transfer did not yield the body.
#[derive(Debug)]
pub enum ReceiveError {
    /// The sender sent every byte itself, and they do not match the header.
    Mismatch(Mismatch),
    /// Nothing is known about the sender's bytes, and it may try again.
    Interrupted(Status),
}

impl From<Status> for ReceiveError {
    fn from(status: Status) -> Self {
        Self::Interrupted(status)
    }
}

/// A transfer that may write its body.
pub struct Receiver {
    record: Arc<Record>,
    origin: Origin,
    claim_number: u64,
    /// The time for which it has waited for the sender since the latest whole block.
    block_wait: Duration,
    entry: Arc<Entry>,
    claims: watch::Receiver<(u64, Option<Origin>)>,
    /// `None` if the body is durable already.
    writer: Option<Box<Writer>>,
}

/// The state that moves to a blocking thread with each write. It keeps the lock until that write has
/// ended, even if the transfer is cancelled.
struct Writer {
    bodies: Arc<RoundBodies>,
    record: Arc<Record>,
    digester: Digester,
    /// The bytes that share the pages of the prefix, and so are written last.
    payload_start: Bytes,
    partial: OwnedMutexGuard<Partial>,
    reservation: Reservation,
}

/// A whole body that matches its header.
pub struct Received(Option<PendingCommit>);

struct PendingCommit {
    bodies: Arc<RoundBodies>,
    body: CheckedBody,
    payload_start: Bytes,
    _locks: (OwnedMutexGuard<Partial>, Reservation),
}

impl Receiver {
    /// Takes the body of `header` over from any earlier transfer, and waits for memory. Unless `is_restart`
    /// is set, the blocks on disk are hashed again instead of being sent again.
    pub async fn open(
        bodies: &Arc<RoundBodies>,
        header: &Header,
        origin: Origin,
        is_restart: bool,
    ) -> Self {
        let id = header.compute_id();
        let entry = bodies.entries.lock().entry(id).or_default().clone();
        let mut claim_number = 0;
        entry.newest_claim.send_modify(|claim| {
            claim_number = claim.0 + 1;
            *claim = (claim_number, Some(origin));
        });
        let claims = entry.newest_claim.subscribe();
        entry.is_disrupted.fetch_or(is_restart, Relaxed);
        let create_receiver = |record, writer| Self {
            entry: entry.clone(),
            record,
            origin,
            claim_number,
            block_wait: Duration::ZERO,
            claims,
            writer,
        };
        let mut partial = entry.partial.clone().lock_owned().await;
        let owner = bodies.clone();
        if bodies.contains(id)
            && let Some(record) = run_blocking(move || owner.find_record(id)).await
        {
            return create_receiver(record, None);
        }
        if let Some(time) = partial.next_resumption {
            sleep_until(time).await;
        }
        let (parameters, segment) = (&bodies.context.parameters, &bodies.segment);
        let request = MemoryRequest {
            sender: (id.bank, origin),
            round: bodies.get_id(),
            proof_end: Body::get_proof_end(parameters),
            body_length: Body::get_length(parameters),
        };
        let reservation = bodies.resources.budget.reserve(request).await;
        let mut resumed = None;
        if let Some(record) = partial.record.clone().filter(|_| !is_restart) {
            let owner = bodies.clone();
            let resume = move || {
                partial.record_resumption(&record);
                (partial, resume_record(&owner, record))
            };
            (partial, resumed) = run_blocking(resume).await;
        }
        let (record, digester, payload_start) = resumed.unwrap_or_else(|| {
            let slot = *partial.slot.get_or_insert_with(|| segment.allocate_slot());
            let digester = Digester::new(bodies.context.clone(), header.clone());
            let record = Record::new(segment, header.clone(), slot);
            (record, digester, Bytes::new())
        });
        partial.record = Some(record.clone());
        let writer = Writer {
            bodies: bodies.clone(),
            record: record.clone(),
            digester,
            payload_start,
            partial,
            reservation,
        };
        create_receiver(record, Some(Box::new(writer)))
    }

    /// Returns the record that this transfer fills.
    pub fn get_record(&self) -> &Arc<Record> {
        &self.record
    }

    /// Returns whether the body is durable already.
    pub fn is_durable(&self) -> bool {
        self.writer.is_none()
    }

    /// Reads the remainder of the body from `chunks`, and grants the sender credit through `transfer`.
    pub async fn receive(
        mut self,
        chunks: &mut ChunkReader,
        transfer: &Transfer,
    ) -> Result<Received, ReceiveError> {
        transfer.set_entry(self.entry.clone());
        let written_bytes = self.record.count_written_bytes() as u64;
        let mut credit = Credit {
            start_offset: written_bytes,
            written_bytes,
            limit: written_bytes,
            ..Credit::default()
        };
        let Some(mut writer) = self.writer.take() else {
            transfer.set_credit(credit);
            return Ok(Received(None));
        };
        let bodies = writer.bodies.clone();
        let (layout, length) = (bodies.segment.layout, bodies.segment.layout.payload_length);
        // A small body is always sent whole.
        let retention = (self.origin == Origin::Bank && length > EAGER_BYTES)
            .then(|| (self.entry.clone(), bodies.resources.budget.clone()));
        let mut assembler = BlockAssembler::new(self.record.clone(), retention);
        let start_offset = assembler.start_offset as u64;
        credit.start_offset = start_offset;
        let map_error = |error| {
            if matches!(error, ReceiveError::Mismatch(_)) {
                transfer.mark_disrupted();
            }
            map_resumed_error(error, start_offset)
        };
        while !assembler.is_complete() {
            let block_count = self.record.count_written_blocks();
            let range = layout.get_payload_range(block_count);
            let credited_bytes = (credit.limit as usize).saturating_sub(range.end);
            let window = writer.reservation.resize_window(credited_bytes);
            self.block_wait = Duration::ZERO;
            let limit = length.min(range.end + window) as u64;
            let is_due = credit.limit < length.min(range.end + window / 2) as u64;
            credit.written_bytes = range.start as u64;
            credit.limit = if is_due { limit } else { credit.limit };
            transfer.set_credit(credit);
            if is_due && length > EAGER_BYTES {
                transfer.send_status();
            }
            // Group commit: the blocks that have arrived during one write share the next.
            let max_block_count = MAX_WRITE_BLOCKS.min(1 + window / BLOCK_BYTES);
            let mut blocks = Vec::new();
            while blocks.len() < max_block_count && !assembler.is_complete() {
                if let Some(block) = assembler.take_block() {
                    self.record.offer_block(&block, window);
                    blocks.push(block);
                    continue;
                }
                let piece = if blocks.is_empty() {
                    transfer.begin_read();
                    self.read_piece(&bodies, chunks, &mut writer.reservation)
                        .await?
                } else if let Some(Ok(Some(piece))) = chunks.read_piece().now_or_never() {
                    piece
                } else {
                    // The next read repeats any error, after these blocks are written.
                    break;
                };
                writer.reservation.add_received_bytes(piece.len());
                transfer.end_read(piece.len());
                assembler.add_piece(piece);
            }
            let result = if layout.count_blocks() == 1 {
                // Hashing one block costs less than two thread switches, and the commit writes it.
                writer.payload_start = blocks[0].payload.clone();
                writer.digest_block(&blocks[0].payload).map(|()| writer)
            } else {
                let write = move || writer.write_blocks(&blocks).map(|()| writer);
                bodies.resources.disk.run_write(write).await
            };
            writer = result.map_err(map_error)?;
        }
        if assembler.has_unread() {
            let message = format!("the body is longer than the announced {length} bytes");
            return Err(Status::out_of_range(message).into());
        }
        credit.written_bytes = self.record.count_written_bytes() as u64;
        transfer.set_credit(credit);
        writer.finish().map_err(map_error)
    }

    /// Waits for the sender's next bytes, unless a newer transfer takes over, the bank stays silent, or other
    /// transfers wait for the memory of a sender that is too slow.
    async fn read_piece(
        &mut self,
        bodies: &RoundBodies,
        chunks: &mut ChunkReader,
        reservation: &mut Reservation,
    ) -> Result<Bytes, Status> {
        let (start, budget) = (Instant::now(), &bodies.resources.budget);
        loop {
            let block_wait = self.block_wait + start.elapsed();
            let is_evicted = block_wait >= BLOCK_TIMEOUT
                && budget.has_waiters()
                && !reservation.keep_for_slow_sender();
            if is_evicted || (block_wait >= PREEMPTION_INTERVAL && reservation.is_preempted()) {
                return Err(Status::deadline_exceeded(SLOW_SENDER_MESSAGE));
            }
            tokio::select! {
                biased;
                piece = chunks.read_piece() => {
                    self.block_wait += start.elapsed();
                    return piece?.ok_or_else(|| Status::out_of_range("the body is shorter than announced"));
                }
                Ok(()) = self.claims.changed() => {}
                () = sleep(PREEMPTION_INTERVAL) => {}
            }
            let ((newest_number, newest_origin), silence) =
                (*self.claims.borrow(), start.elapsed());
            let has_precedence = self.origin == Origin::Bank
                && newest_origin == Some(Origin::Node)
                && silence < TAKEOVER_TIMEOUT;
            if newest_number != self.claim_number && !has_precedence {
                return Err(Status::aborted("a newer upload of this body took over"));
            }
            let idle_timeout = match budget.has_waiters() {
                true => CONTENDED_IDLE_TIMEOUT,
                false => IDLE_TIMEOUT,
            };
            // A copy is as slow as its bank, and ends with that bank's upload.
            if self.origin == Origin::Bank && silence >= idle_timeout {
                let message = format!("no byte of the body arrived for {idle_timeout:?}");
                return Err(Status::deadline_exceeded(message));
            }
        }
    }
}

impl Received {
    /// Makes the body durable. Do not cancel this.
    pub async fn commit(self) -> Result<(), Status> {
        match self.0 {
            Some(pending) => {
                (pending
                    .bodies
                    .commit_body(pending.body, pending.payload_start))
                .await
            }
            None => Ok(()),
        }
    }
}

impl Writer {
    fn digest_block(&mut self, payload: &[u8]) -> Result<(), ReceiveError> {
        self.digester.update(payload).map_err(|mismatch| {
            self.partial.record = None;
            ReceiveError::Mismatch(mismatch)
        })
    }

    /// Hashes and writes `blocks`, which are consecutive and not empty.
    fn write_blocks(&mut self, blocks: &[Block]) -> Result<(), ReceiveError> {
        (blocks.iter()).try_for_each(|block| self.digest_block(&block.payload))?;
        let (segment, record, first) = (&self.bodies.segment, &self.record, &blocks[0]);
        if first.index == 0 {
            self.payload_start = copy_payload_start(&first.payload);
            (self.bodies.admit_slot(record.slot))
                .map_err(|error| self.bodies.resources.report_disk_error(&error))?;
            segment.preallocate_slot(record.slot);
        }
        let parts = blocks.iter().map(|block| &block.pages[..]);
        (segment.write_pages(record.slot, first.index * BLOCK_BYTES, parts))
            .map_err(|error| self.bodies.resources.report_disk_error(&error))?;
        for block in blocks {
            record.add_written_block(&block.payload);
            self.bodies.resources.add_written_bytes(block.payload.len());
        }
        Ok(())
    }

    fn finish(mut self) -> Result<Received, ReceiveError> {
        // Whatever follows, no transfer continues this record.
        self.partial.record = None;
        let body = CheckedBody {
            record: self.record,
            projection: self.digester.finish().map_err(ReceiveError::Mismatch)?,
        };
        Ok(Received(Some(PendingCommit {
            bodies: self.bodies,
            body,
            payload_start: self.payload_start,
            _locks: (self.partial, self.reservation),
        })))
    }
}

/// Hashes the written blocks of `record`, and returns the state after them, unless they are unusable.
fn resume_record(
    bodies: &RoundBodies,
    record: Arc<Record>,
) -> Option<(Arc<Record>, Digester, Bytes)> {
    if record.failed_sync_count != bodies.segment.count_failed_syncs() {
        return None;
    }
    let mut digester = Digester::new(bodies.context.clone(), record.header.clone());
    let mut payload_start = Bytes::new();
    for index in 0..record.count_written_blocks() {
        let range = bodies.segment.layout.get_payload_range(index);
        let payload = record.read_range(range).ok()?;
        digester.update(&payload).ok()?;
        if index == 0 {
            payload_start = copy_payload_start(&payload);
        }
    }
    Some((record, digester, payload_start))
}

fn copy_payload_start(first_payload: &[u8]) -> Bytes {
    Bytes::copy_from_slice(&first_payload[..PAGE_BYTES - PREFIX_BYTES])
}

/// The bytes before `start_offset` may be another sender's, so a mismatch says nothing about this one.
fn map_resumed_error(error: ReceiveError, start_offset: u64) -> ReceiveError {
    match error {
        ReceiveError::Mismatch(_) if start_offset > 0 => Status::aborted(format!(
            "the body that was resumed at byte {start_offset} does not match its header, and was discarded"
        ))
        .into(),
        error => error,
    }
}
