//! Receives bodies from banks and from other ingest roles.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use proofgate_core::{
    Body, Header, Principal, Refusal,
    state::{BodyReport, Holder, MAX_ATTEMPTS},
};
use proofgate_proto::bank::{Upload, Uploaded};
use proofgate_transport::{ChunkReader, Peer, Status};
use tokio::{sync::oneshot, time::timeout};

use super::{Ingest, store::RoundBodies};
use crate::{
    failpoint,
    node::{run_computation, to_retry},
    rpc::StoreReplica,
    stage::trace_stage,
};

/// Storing a received body for longer than this counts as a backlog, which pauses the body window.
const SLOW_STORE: Duration = Duration::from_millis(500);

/// The uploads of one bank to this node.
#[derive(Default)]
pub(super) struct BankUploads {
    latest: Option<oneshot::Sender<Infallible>>,
    /// Held until a body is stored, so that a bank occupies the memory of one body at most.
    slot: Arc<tokio::sync::Mutex<()>>,
}

/// A node that is cut off cannot copy or report a body, so it sends the bank to another node.
pub(super) async fn handle_upload(
    ingest: Arc<Ingest>,
    peer: Peer,
    upload: Upload,
    chunks: ChunkReader,
) -> Result<Uploaded, Status> {
    tokio::select! {
        biased;
        () = ingest.link.wait_until_cut_off() => Err(to_retry("this node does not reach the leader")),
        result = receive_upload(ingest.clone(), peer, upload, chunks) => result,
    }
}

async fn receive_upload(
    ingest: Arc<Ingest>,
    peer: Peer,
    upload: Upload,
    chunks: ChunkReader,
) -> Result<Uploaded, Status> {
    let header = upload.header;
    if Principal::from(header.bank) != peer.principal {
        return Err(Status::permission_denied(format!(
            "the header is of bank {}; the caller is {}",
            header.bank, peer.principal
        )));
    }
    let bodies = ingest.open_round_for(&header).await?;
    let length = Body::get_length(&bodies.context.parameters);
    if let Err(refusal) = Refusal::check_length("body", length, upload.length) {
        return Err(ingest.report_mismatch(&header, refusal).await);
    }
    // Replacing the bank's sender drops the previous one, which ends the previous upload.
    let (sender, superseded) = oneshot::channel();
    let slot = {
        let mut uploads = ingest.bank_uploads.lock();
        let upload = uploads.entry(header.bank).or_default();
        upload.latest = Some(sender);
        upload.slot.clone()
    };
    let progress = ingest.upload_budget.track_upload(header.compute_id());
    let report_progress = |received_bytes: usize| {
        let mut progress = progress.lock();
        progress.received_bytes = received_bytes as u64;
        progress.is_blocked = false;
    };
    let receive = async {
        (
            slot.lock_owned().await,
            ingest
                .upload_budget
                .receive(chunks, length, report_progress)
                .await,
        )
    };
    let (slot, (body, reservation)) = tokio::select! {
        (slot, received) = receive => (slot, received?),
        _ = superseded => return Err(Status::aborted("a newer upload of this bank replaced this one")),
    };
    // A received body is stored even if the bank disconnects.
    let monitored = ingest.clone();
    let store = async move {
        progress.lock().is_blocked = true;
        let holders = match ingest.store_body(&bodies, &header, body).await? {
            Ok(holders) => holders,
            Err(refusal) => return Err(ingest.report_mismatch(&header, refusal).await),
        };
        drop((reservation, slot));
        let log_index = ingest
            .report_body(
                header.round,
                header.compute_id(),
                BodyReport::Stored(holders),
            )
            .await?;
        failpoint::trigger("body_logged");
        Ok(Uploaded { log_index })
    };
    let storing = tokio::spawn(async move {
        let mut store = std::pin::pin!(store);
        loop {
            match timeout(SLOW_STORE, &mut store).await {
                Ok(result) => return result,
                Err(_elapsed) => monitored.upload_budget.record_delay(),
            }
        }
    });
    storing.await.map_err(to_retry)?
}

pub(super) async fn handle_replica(
    ingest: Arc<Ingest>,
    _: Peer,
    StoreReplica(header): StoreReplica,
    chunks: ChunkReader,
) -> Result<Holder, Status> {
    let bodies = ingest.open_round_for(&header).await?;
    let (body, _reservation) = ingest
        .replica_budget
        .receive(chunks, Body::get_length(&bodies.context.parameters), drop)
        .await?;
    check_body(&bodies, &header, &body)
        .await
        .map_err(|refusal| Status::data_loss(refusal.to_string()))?;
    bodies.store(header, body).await?;
    failpoint::trigger("replica_stored");
    Ok(ingest.get_holder())
}

async fn check_body(bodies: &RoundBodies, header: &Header, body: &Bytes) -> Result<(), Refusal> {
    let (parameters, header, body) = (bodies.context.parameters, header.clone(), body.clone());
    run_computation(body.len(), move || {
        header.open_body(&parameters, &body).map(drop)
    })
    .await
}

impl Ingest {
    /// Makes the body that came with `header` durable, and returns its holders for the caller to log.
    pub async fn store_attached_body(&self, header: &Header, body: Bytes) -> Option<Vec<Holder>> {
        let bodies = self.open_round_for(header).await.ok()?;
        self.store_body(&bodies, header, body).await.ok()?.ok()
    }

    /// Returns the holders of the durable body, or how it differs from `header`.
    async fn store_body(
        &self,
        bodies: &Arc<RoundBodies>,
        header: &Header,
        body: Bytes,
    ) -> Result<Result<Vec<Holder>, Refusal>, Status> {
        let _timer = self.node.monitor.metrics.time_store(body.len());
        if let Err(refusal) = check_body(bodies, header, &body).await {
            return Ok(Err(refusal));
        }
        failpoint::wait_while_armed("body_received").await;
        let holders = self.store_copies(bodies, header, body, &[]).await?;
        trace_stage("stored", header.round, [header.bank]);
        failpoint::trigger("body_stored");
        Ok(Ok(holders))
    }

    /// Opens the round of `header`. A bank can fill no more of the disk than its attempts allow.
    async fn open_round_for(&self, header: &Header) -> Result<Arc<RoundBodies>, Status> {
        let bodies = self.open_round(header.round).await?;
        if bodies.segment.count_records(header.bank) >= MAX_ATTEMPTS as usize
            && !bodies.segment.contains(header.compute_id())
        {
            return Err(Status::resource_exhausted(format!(
                "a node stores {MAX_ATTEMPTS} bodies per bank and round at most"
            )));
        }
        Ok(bodies)
    }

    async fn report_mismatch(&self, header: &Header, refusal: Refusal) -> Status {
        let message = refusal.to_string();
        let report = BodyReport::Mismatch(Box::new(refusal));
        match self
            .report_body(header.round, header.compute_id(), report)
            .await
        {
            Ok(_) => Status::invalid_argument(message),
            Err(status) => status,
        }
    }
}
