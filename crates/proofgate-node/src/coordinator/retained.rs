//! Tells an operator what this coordinator retains. It needs no majority: what it says is either
//! signed, or about its own disk.

use std::{collections::BTreeSet, convert::Infallible, sync::Arc};

use proofgate_core::{
    BlobRef,
    state::{OperatorChain, Transcript},
};
use proofgate_proto::operator::{GetRetained, Retained};
use proofgate_transport::{Peer, Status};

use super::{operator_api::OperatorApi, order_file::OrderFile};
use crate::{
    node::{Node, run_blocking},
    raft::{AppliedState, Replica},
};

/// Makes each certificate part of the state that a restart replays. Without a majority, nobody would tell
/// this coordinator again that its last entries are committed.
pub(super) async fn sync_certificates(replica: Arc<Replica>) -> Infallible {
    let mut synced_count = replica.applied.read().certificates.len() as u64;
    loop {
        let certified = (replica.applied).wait_for_round_numbers(|it| it.certified > synced_count);
        synced_count = certified.await.certified;
        // A failure of the log stops the coordinator by itself.
        _ = replica.sync_applied().await;
    }
}

pub(super) async fn get_retained(
    api: Arc<OperatorApi>,
    _: Peer,
    _: GetRetained,
) -> Result<Retained, Status> {
    let blobs = api.blobs.clone();
    Ok(describe_retained(&api.node, &api.applied, move |blob| blobs.has_blob(blob)).await)
}

pub(super) async fn describe_retained(
    node: &Arc<Node>,
    applied: &AppliedState,
    has_blob: impl Fn(BlobRef) -> bool + Send + 'static,
) -> Retained {
    let node = node.clone();
    let read_record = move || OrderFile::open(&node, false).ok()?.get_stored();
    let order_record = run_blocking(read_record).await;
    let (mut transcript, public_blobs, restorable) = {
        let state = applied.read();
        let mut transcript = state.to_transcript(false);
        if let Some(record) = order_record.filter(|it| !it.is_covered_by(&state.operator_chain)) {
            transcript.orders = record.get_orders().to_vec();
        }
        let task = applied.get_further_task();
        transcript.orders = OperatorChain::from_unverified(transcript.orders)
            .to_view(task)
            .list_public_orders();
        let find_state = |round| Some((round, state.get_certificate(round)?.statement.state));
        (
            transcript,
            Vec::from_iter(state.list_public_blobs()),
            Vec::from_iter(state.list_restorable_rounds().filter_map(find_state)),
        )
    };
    let list_stored = move || {
        let stored = public_blobs.into_iter().filter(|&blob| has_blob(blob));
        BTreeSet::from_iter(stored.map(|blob| blob.hash))
    };
    let stored = run_blocking(list_stored).await;
    let stored_rounds = restorable.into_iter().filter_map(|(round, state)| {
        (state
            .list_blobs()
            .iter()
            .all(|blob| stored.contains(&blob.hash)))
        .then_some(round)
    });
    Retained {
        transcript: Transcript {
            certificates: Vec::from_iter(transcript.certificates.pop()),
            ..transcript
        },
        stored_rounds: stored_rounds.collect(),
        stored_blobs: stored.into_iter().collect(),
    }
}
