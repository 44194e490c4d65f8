//! Serves whole bodies to the verifiers that project them themselves.

use std::sync::Arc;

use bytes::Bytes;
use proofgate_transport::{Peer, Status};

use super::Ingest;
use crate::{node::run_blocking, rpc::ReadBody};

pub(super) async fn handle_read_body(
    ingest: Arc<Ingest>,
    _: Peer,
    request: ReadBody,
) -> Result<Bytes, Status> {
    let (bodies, id) = (ingest.open_round(request.round).await?, request.submission);
    let Some((_, body)) = run_blocking(move || bodies.read(id)).await else {
        ingest.report_lost(request.round, &[id]).await;
        return Err(Status::not_found(format!(
            "this node stores no body of bank {}",
            id.bank
        )));
    };
    let start = body.len().min(request.offset as usize);
    Ok(body.slice(start..body.len().min(start + ReadBody::RANGE_BYTES)))
}
