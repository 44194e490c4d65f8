//! Receives one body. Each block is hashed and projected in place when it is complete, and can then be forwarded.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use proofgate_core::{Body, Header, Refusal, flow::BLOCK_BYTES};
use proofgate_proof::Projection;
use proofgate_proto::upload::{Credit, EAGER_BYTES};
use proofgate_transport::{ChunkReader, Status};
use tokio::{
    sync::{OwnedMutexGuard, watch},
    time::{Instant, sleep},
};

use super::{
    assembler::Assembler,
    budget::{BLOCK_TIMEOUT, MemoryRequest, PREEMPTION_INTERVAL, Reservation},
    digester::Mismatch,
    entry::{Entry, Origin},
    eviction::{Claim, create_full_error},
    record::{Location, Record},
    round::RoundBodies,
    transfer::Transfer,
};
use crate::run_blocking;

/// A bank's upload ends after this long without a byte. It can be resumed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The same while other transfers wait for its memory.
const CONTENDED_IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// A bank's upload is preempted by a copy of the same body after this long without a byte.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(1);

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
    /// `None` if the body is stored already.
    writer: Option<Writer>,
}

/// The right to add to a record. On drop, an incomplete body is left to the next transfer, and a whole one that is
/// not stored is discarded.
struct Writer {
    bodies: Arc<RoundBodies>,
    record: Arc<Record>,
    assembler: Option<Box<Assembler>>,
    reservation: Reservation,
    _lock: OwnedMutexGuard<()>,
}

/// A whole body that matches its header.
pub struct Received(Option<(Writer, Result<Projection, Refusal>)>);

impl Receiver {
    /// Takes the body of `header` over from any earlier transfer, and waits for memory. Unless `is_restart`
    /// is set, it continues after the bytes that this node has.
    pub async fn open(
        bodies: &Arc<RoundBodies>,
        header: &Header,
        origin: Origin,
        is_restart: bool,
    ) -> Self {
        let id = header.compute_id();
        let entry = bodies.open_entry(id);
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
        let lock = entry.write_lock.clone().lock_owned().await;
        let owner = bodies.clone();
        if bodies.contains(id)
            && let Some(record) = run_blocking(move || owner.find_stored(id)).await
        {
            return create_receiver(record, None);
        }
        let request = MemoryRequest {
            sender: (id.bank, origin),
            round: bodies.get_id(),
            proof_end: Body::get_proof_end(&bodies.context.parameters),
            body_length: bodies.get_body_length(),
        };
        let claim = Claim {
            origin,
            byte_count: Claim::count_bytes(&bodies.context),
        };
        let _turn = bodies.evictor.wait_for_space(claim).await;
        let reservation = bodies.budget.reserve(request).await;
        // A small body is always sent whole.
        let record =
            (entry.find_record()).filter(|_| !is_restart && request.body_length > EAGER_BYTES);
        let resumed =
            record.and_then(|record| Some((record.clone(), record.idle_assembler.lock().take()?)));
        let (record, assembler) = resumed.unwrap_or_else(|| {
            let assembler = Assembler::new(&bodies.resources.pool, &bodies.context, header);
            (bodies.create_record(&entry, header), Box::new(assembler))
        });
        *record.claim.lock() = Some(claim);
        let writer = Writer {
            bodies: bodies.clone(),
            record: record.clone(),
            assembler: Some(assembler),
            reservation,
            _lock: lock,
        };
        create_receiver(record, Some(writer))
    }

    /// Returns the record that this transfer fills.
    pub fn get_record(&self) -> &Arc<Record> {
        &self.record
    }

    /// Returns whether the body is stored already.
    pub fn is_stored(&self) -> bool {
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
        let (bodies, record) = (writer.bodies.clone(), self.record.clone());
        let (length, mut piece) = (bodies.get_body_length(), Bytes::new());
        if bodies.evictor.is_full(Claim::count_bytes(&bodies.context)) {
            return Err(create_full_error().into());
        }
        let assembler = writer.assembler.as_mut().expect("the body is incomplete");
        credit.start_offset = assembler.offset as u64;
        let projection = loop {
            credit.written_bytes = record.count_written_bytes() as u64;
            if record.is_discarded() {
                return Err(
                    Status::aborted("this node has discarded the start of the body").into(),
                );
            }
            bodies.evictor.wait_for_memory(&record).await?;
            if assembler.offset == length {
                transfer.set_credit(credit);
                break writer
                    .assembler
                    .take()
                    .expect("it was just used")
                    .digester
                    .finish();
            }
            let block_end = length.min(credit.written_bytes as usize + BLOCK_BYTES);
            let credited_bytes = (credit.limit as usize).saturating_sub(block_end);
            let window = writer.reservation.resize_window(credited_bytes);
            let is_due = credit.limit < length.min(block_end + window / 2) as u64;
            if is_due {
                credit.limit = length.min(block_end + window) as u64;
            }
            transfer.set_credit(credit);
            if is_due && length > EAGER_BYTES {
                transfer.send_status();
            }
            self.block_wait = Duration::ZERO;
            let block = loop {
                if piece.is_empty() {
                    transfer.begin_read();
                    piece = self
                        .read_piece(&bodies, chunks, &mut writer.reservation)
                        .await?;
                    writer.reservation.add_received_bytes(piece.len());
                    transfer.end_read(piece.len());
                }
                let block = assembler.fill_block(&mut piece).transpose();
                record.received_bytes.store(assembler.offset, Relaxed);
                if let Some(block) = block {
                    break block;
                }
            };
            match block {
                Ok(pages) => record.add_block(Location::Memory(pages)),
                Err(mismatch) => break Err(mismatch),
            }
            (bodies.resources).update_write_rate(block_end - credit.written_bytes as usize);
        };
        writer.assembler = None;
        match projection {
            Ok(_) if !piece.is_empty() => {
                let message = format!("the body is longer than the announced {length} bytes");
                Err(Status::out_of_range(message).into())
            }
            Ok(projection) => Ok(Received(Some((writer, projection)))),
            Err(mismatch) => {
                transfer.mark_disrupted();
                Err(describe_mismatch(mismatch, credit.start_offset))
            }
        }
    }

    /// Waits for the sender's next bytes, unless a newer transfer takes over, the bank stays silent, or other
    /// transfers wait for the memory of a sender that is too slow.
    async fn read_piece(
        &mut self,
        bodies: &RoundBodies,
        chunks: &mut ChunkReader,
        reservation: &mut Reservation,
    ) -> Result<Bytes, Status> {
        let (start, budget) = (Instant::now(), &bodies.budget);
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
            let idle_timeout = match budget.has_waiters() || bodies.evictor.has_waiters() {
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
    /// Makes the body readable, once its proof is durable if the round retains proofs.
    pub async fn commit(self) -> Result<(), Status> {
        let Some((writer, projection)) = self.0 else {
            return Ok(());
        };
        let (bodies, record) = (&writer.bodies, writer.record.clone());
        (bodies.resources.observer.inject_fault("body_write"))
            .map_err(|error| Status::unavailable(error.to_string()))?;
        if bodies.retains_proofs {
            let proof_end = Body::get_proof_end(&bodies.context.parameters);
            let read = move || Some((record.header.clone(), record.read_range(0..proof_end)?));
            let proof = run_blocking(read).await;
            let proof =
                proof.ok_or_else(|| Status::unavailable("this node has discarded the body"))?;
            (bodies
                .resources
                .measure_wait(bodies.proofs.store_proofs(vec![proof]))
                .await)?;
            (bodies.resources.synced_bytes).fetch_add(proof_end as u64, Relaxed);
        }
        writer.record.projection.get_or_init(|| projection);
        Ok(())
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        *self.record.claim.lock() = None;
        match self
            .assembler
            .take()
            .filter(|_| !self.record.is_discarded())
        {
            Some(assembler) => *self.record.idle_assembler.lock() = Some(assembler),
            None if self.record.is_stored() => {}
            None => self.record.discard(),
        }
    }
}

/// The bytes before `start_offset` may be another sender's, so a mismatch then says nothing about this one.
fn describe_mismatch(mismatch: Mismatch, start_offset: u64) -> ReceiveError {
    match start_offset {
        0 => ReceiveError::Mismatch(mismatch),
        _ => Status::aborted(format!(
            "the body that was resumed at byte {start_offset} does not match its header, and was discarded"
        ))
        .into(),
    }
}
