//! Stores the model that an order names on a majority, and then logs the order.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use proofgate_core::{BlobRef, ModelState, state::Operation};
use proofgate_model::{Model, OptimizerState};
use proofgate_proto::{
    MAX_BLOB_BYTES,
    operator::{LoadModel, OrderOutcome},
};
use proofgate_transport::{ChunkReader, Peer, Status};
use tokio::time::{Instant, sleep};

use super::{
    blobs::compute_order_timeout,
    operator_api::{OperatorApi, log_order},
};
use crate::{
    failpoint,
    node::{run_blocking, to_retry},
};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// Sends interim responses until the order has an outcome. Their value means nothing, and every release can decode it.
pub(super) async fn load_model(
    api: Arc<OperatorApi>,
    _: Peer,
    request: LoadModel,
    chunks: ChunkReader,
) -> Result<OrderOutcome, Status> {
    let interim = chunks.get_interim_sender::<LoadModel>();
    let mut store = std::pin::pin!(store_model(api, request, chunks));
    loop {
        tokio::select! {
            outcome = &mut store => return outcome,
            () = sleep(PROGRESS_INTERVAL) => interim.send_response(&OrderOutcome::Superseded),
        }
    }
}

async fn store_model(
    api: Arc<OperatorApi>,
    LoadModel(order): LoadModel,
    mut chunks: ChunkReader,
) -> Result<OrderOutcome, Status> {
    let Some(state) = order.statement.operation.find_model() else {
        return Err(Status::invalid_argument(
            "expected an order that names a model",
        ));
    };
    api.replica.catch_up().await?;
    if api
        .applied
        .read_cluster()
        .find_operation(order.statement.id)
        .is_some()
    {
        return log_order(&api, order).await;
    }
    if let Some(refusal) = api.refuse_unauthorized(&order) {
        return Ok(refusal);
    }
    let (_, operation) = order.statement.operation.split_task();
    let checked = match operation {
        Operation::Promote(promotion) => api.applied.read().check_promotion(promotion),
        Operation::ReplaceModel(change) => api.applied.read().check_rollback(change),
        _ => Ok(()),
    };
    if let Err(error) = checked {
        return Ok(OrderOutcome::Refused(error.to_string()));
    }
    let [model_bytes, state_bytes] = match chunks.read_chunk().await? {
        Some(first_chunk) => [
            receive_blob(first_chunk, &mut chunks, state.model).await?,
            receive_blob(Bytes::new(), &mut chunks, state.optimizer_state).await?,
        ],
        None if state
            .list_blobs()
            .iter()
            .all(|&blob| api.blobs.has_blob(blob)) =>
        {
            [
                api.blobs.get_blob(state.model).await?,
                api.blobs.get_blob(state.optimizer_state).await?,
            ]
        }
        None => {
            return Err(Status::invalid_argument(format!(
                "expected the bytes of model {}, which this coordinator does not store",
                state.model.hash
            )));
        }
    };
    let (model, optimizer_state) = (model_bytes.clone(), state_bytes.clone());
    let decode = move || {
        let model = Model::decode(model)?;
        let state = ModelState::from_model(&model, &OptimizerState::decode(optimizer_state)?)?;
        Ok::<_, proofgate_model::ModelError>((state, model.get_dimension() as u64))
    };
    let (mut expected, expected_dimension) = match run_blocking(decode).await {
        Ok(decoded) => decoded,
        Err(error) => return Ok(OrderOutcome::Refused(error.to_string())),
    };
    // A rollback and a promotion have the profile that was certified with the model, which its bytes do not determine.
    let dimension = match *operation {
        Operation::LoadModel { dimension, .. } => dimension,
        Operation::ReplaceModel(change) => {
            if change.source_round.is_some() {
                expected.profile = state.profile;
            }
            change.dimension
        }
        _ => {
            expected.profile = state.profile;
            expected_dimension
        }
    };
    if (expected, expected_dimension) != (state, dimension) {
        let operation = Operation::LoadModel {
            state: expected,
            dimension: expected_dimension,
        };
        return Err(Status::invalid_argument(format!(
            "expected an order to {operation}"
        )));
    }
    // After slow copies, the earliest may have expired. The second pass pins them again.
    for _ in 0..2 {
        let start = Instant::now();
        tokio::try_join!(
            api.blobs.replicate_blob(model_bytes.clone()),
            api.blobs.replicate_blob(state_bytes.clone())
        )?;
        failpoint::wait_while_armed("model_order").await;
        api.replica.catch_up().await?;
        if start.elapsed() <= compute_order_timeout() {
            return log_order(&api, order).await;
        }
    }
    Err(to_retry("the copies of the model may have expired"))
}

/// Reads the chunks of `blob` that follow `start`, without checking their hash.
async fn receive_blob(
    start: Bytes,
    chunks: &mut ChunkReader,
    blob: BlobRef,
) -> Result<Bytes, Status> {
    let describe = |defect| {
        Status::invalid_argument(format!(
            "blob {} of {} bytes {defect}",
            blob.hash, blob.length
        ))
    };
    if blob.length > MAX_BLOB_BYTES as u64 {
        return Err(describe(format!(
            "exceeds the limit of {MAX_BLOB_BYTES} bytes"
        )));
    }
    let mut bytes = Vec::with_capacity(blob.length as usize);
    bytes.extend_from_slice(&start);
    while (bytes.len() as u64) < blob.length {
        let chunk = chunks.read_chunk().await?;
        bytes.extend_from_slice(
            &chunk.ok_or_else(|| describe(format!("ends after {}", bytes.len())))?,
        );
    }
    Ok(bytes.into())
}
