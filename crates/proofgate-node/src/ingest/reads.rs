//! Serves proofs to verifiers and auditors, and models to banks.

use std::sync::Arc;

use bytes::Bytes;
use proofgate_core::{BlobRef, SubmissionId};
use proofgate_dataplane::body::RoundBodies;
use proofgate_proto::{
    bank::{ReadBlob, ReadProof},
    download_blob,
};
use proofgate_transport::{Peer, Status};

use super::Ingest;
use crate::{
    blob_cache::slice_range,
    failpoint,
    node::{relay_status, run_blocking, to_retry},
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

fn read_proof(bodies: &RoundBodies, id: SubmissionId) -> Option<FetchedProof> {
    let (bytes, projection) = bodies.read_proof(id)?;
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
    let store = ingest.store.clone();
    let proof = ingest
        .read_bodies(move || store.read_proof(round, submission))
        .await
        .map_err(to_retry)?;
    proof.ok_or_else(|| {
        Status::not_found(format!(
            "this node stores no proof of bank {} in round {round}",
            submission.bank
        ))
    })
}

pub(super) async fn handle_read_blob(
    ingest: Arc<Ingest>,
    _: Peer,
    ReadBlob { blob, offset }: ReadBlob,
) -> Result<Bytes, Status> {
    let is_public = ingest
        .link
        .wait_for_state(|state| state.view.public_blobs.contains(&blob))
        .await
        .is_some();
    if !is_public {
        return Err(Status::not_found(format!(
            "blob {} is not published or no longer retained",
            blob.hash
        )));
    }
    slice_range(&ingest.get_blob(blob).await?, offset)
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

    /// Returns `blob`. Its download goes on if the caller goes away, since other banks wait for it.
    async fn get_blob(self: Arc<Self>, blob: BlobRef) -> Result<Bytes, Status> {
        let load = tokio::spawn(async move {
            let download = async {
                let mut sources = self.link.get_state().view.coordinators.clone();
                let first_source = self.node.principal.id as usize % sources.len();
                sources.rotate_left(first_source);
                download_blob(&self.node.client, &sources, blob).await
            };
            self.blobs.get_or_load(blob, download).await
        });
        load.await.map_err(to_retry)?.map_err(relay_status)
    }
}
