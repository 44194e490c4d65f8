//! Downloads: a response followed by raw chunks.

use std::sync::Arc;

use bytes::Bytes;
use tonic::Status;

use crate::{
    Endpoint, Rpc,
    client::{check_status, name_endpoint},
    connector::Connection,
    keepalive::ActiveCall,
    upload::get_chunk_limit,
    wire::{self, MessageLimit, MessageReader},
};

/// The chunks that follow the response of [`Client::download`](crate::Client::download).
/// Dropping the value cancels the call.
pub struct Download {
    reader: MessageReader,
    limit: MessageLimit,
    endpoint: Endpoint,
    _guards: (Arc<Connection>, ActiveCall),
}

impl Download {
    /// Reads the response at the start of `reader`.
    pub(crate) async fn start<R: Rpc>(
        connection: Arc<Connection>,
        endpoint: &Endpoint,
        mut reader: MessageReader,
    ) -> Result<(R::Response, Self), Status> {
        let name_endpoint = |status| name_endpoint(endpoint, status);
        let limit = MessageLimit::for_response::<R>();
        let payload = reader.read_payload(limit).await.map_err(name_endpoint)?;
        let response = wire::decode_response::<R>(payload).map_err(name_endpoint)?;
        let call = connection.activity.start_call();
        let download = Self {
            reader,
            limit: get_chunk_limit(R::PATH),
            endpoint: endpoint.clone(),
            _guards: (connection, call),
        };
        Ok((response, download))
    }

    /// Returns the next bytes as they arrive, without a copy and without the boundaries of their
    /// chunks, or `None` after the last. Cancellation safe.
    pub async fn read_piece(&mut self) -> Result<Option<Bytes>, Status> {
        let name_endpoint = |status| name_endpoint(&self.endpoint, status);
        let piece = (self.reader.read_piece(self.limit).await).map_err(name_endpoint)?;
        if piece.is_none() {
            let trailers = self.reader.read_trailers().await.map_err(name_endpoint)?;
            check_status(&trailers.unwrap_or_default())?;
        }
        Ok(piece)
    }
}
