//! Serves proofs to verifiers and auditors.

use std::sync::Arc;

use bytes::Bytes;
use proofgate_core::SubmissionId;
use proofgate_dataplane::body::RoundBodies;
use proofgate_proto::bank::ReadProof;
use proofgate_transport::{Peer, Status};

use super::Ingest;
use crate::{
    failpoint,
    node::{run_blocking, to_retry},
    rpc::{FetchProofs, FetchedProof, ReadBody},
};

pub(super) async fn handle_fetch(
    ingest: Arc<Ingest>,
    _: Peer,
    fetch: FetchProofs,
) -> Result<Vec<Option<FetchedProof>>, Status> {
    let bodies = ingest.open_round(fetch.round).await?;
    failpoint::trigger("proofs_requested");
    let ids = fetch.submissions.clone();
    let proofs: Vec<_> = ingest
        .read_bodies(move || ids.into_iter().map(|id| read_proof(&bodies, id)).collect())
        .await;
    let missing: Vec<_> = fetch
        .submissions
        .iter()
        .zip(&proofs)
        .filter(|(_, proof)| proof.is_none())
        .map(|(&id, _)| id)
        .collect();
    ingest.report_lost(fetch.round, &missing).await;
    Ok(proofs)
}

pub(super) fn read_proof(bodies: &RoundBodies, id: SubmissionId) -> Option<FetchedProof> {
    let (bytes, projection) = bodies.read_proof(id)?;
    let projection = projection.map(|projection| failpoint::falsify("projection", projection));
    Some(FetchedProof { bytes, projection })
}

pub(super) async fn handle_read_body(
    ingest: Arc<Ingest>,
    _: Peer,
    request: ReadBody,
) -> Result<Bytes, Status> {
    let (bodies, id) = (ingest.open_round(request.round).await?, request.submission);
    let start = bodies.get_body_length().min(request.offset as usize);
    let read = move || bodies.read_body(id, start..start + ReadBody::RANGE_BYTES);
    let Some(bytes) = ingest.read_bodies(read).await else {
        ingest.report_lost(request.round, &[id]).await;
        let message = format!("this node stores no body of bank {}", id.bank);
        return Err(Status::not_found(message));
    };
    Ok(bytes)
}

pub(super) async fn handle_read_proof(
    ingest: Arc<Ingest>,
    _: Peer,
    ReadProof { round, submission }: ReadProof,
) -> Result<Bytes, Status> {
    let store = ingest.store.find_proofs(round.task);
    let proof = ingest
        .read_bodies(move || store.map_or(Ok(None), |it| it.read_proof(round.number, submission)))
        .await
        .map_err(to_retry)?;
    proof.ok_or_else(|| {
        Status::not_found(format!(
            "this node stores no proof of bank {} in {round}",
            submission.bank
        ))
    })
}

impl Ingest {
    /// Runs `read` once a core is free.
    async fn read_bodies<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> T {
        let permit = self.readers.clone().acquire_owned().await;
        run_blocking(move || {
            let _permit = permit;
            read()
        })
        .await
    }
}
