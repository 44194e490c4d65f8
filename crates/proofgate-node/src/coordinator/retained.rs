//! Tells an operator what this coordinator retains. It needs no majority: what it says is either
//! signed, or about its own disk.

use std::{collections::BTreeSet, convert::Infallible, sync::Arc};

use proofgate_core::{
    BlobRef,
    state::{OperatorChain, Transcript},
};
use proofgate_proto::operator::{GetRetained, Retained};
use proofgate_transport::{Peer, Status};

use super::{operator_api::OperatorApi, signing::LocalSigner};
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
    peer: Peer,
    _: GetRetained,
) -> Result<Retained, Status> {
    let blobs = api.blobs.clone();
    let has_blob = move |blob| blobs.has_blob(blob);
    Ok(describe_retained(
        &api.node,
        &api.signers.default,
        &api.applied,
        &peer,
        has_blob,
    )
    .await)
}

/// Describes the retained and the held rounds of the task of `node`.
pub(super) async fn describe_retained(
    node: &Node,
    signer: &LocalSigner,
    applied: &AppliedState,
    peer: &Peer,
    has_blob: impl Fn(BlobRef) -> bool + Send + 'static,
) -> Retained {
    let order_record = signer.summarize_record().order_record;
    let (mut transcript, mut tasks, mut public_blobs, restorable) = {
        let state = applied.read();
        let mut transcript = state.to_transcript(false);
        if let Some(record) = order_record.filter(|it| !it.is_covered_by(&state.operator_chain)) {
            transcript.orders = record.get_orders().to_vec();
        }
        let task = applied.get_further_task();
        let chain = OperatorChain::from_unverified(transcript.orders);
        transcript.orders = chain.to_view(task).list_public_orders();
        let grant = (state.operator_chain.get_grant(peer.principal)).filter(|_| task.is_none());
        let tasks = (chain.list_tasks()).filter(|it| {
            grant
                .as_ref()
                .is_some_and(|grant| grant.covers_task(&it.name))
        });
        let find_state = |round| Some((round, state.get_certificate(round)?.statement.state));
        (
            transcript,
            Vec::from_iter(tasks.cloned()),
            Vec::from_iter(state.list_public_blobs()),
            Vec::from_iter(state.list_restorable_rounds().filter_map(find_state)),
        )
    };
    if crate::failpoint::trigger("list_retained_tasks") {
        tasks.clear();
    }
    if !crate::failpoint::trigger("list_held_rounds") {
        let held = node.held_rounds.get_rounds(node.consortium.get_task_id());
        let announcements = &mut transcript.announcements;
        let listed = BTreeSet::from_iter(announcements.iter().map(|it| it.statement.round));
        let expired = held.iter().filter(|(number, _)| !listed.contains(number));
        announcements.extend(expired.map(|(_, round)| round.announcement.clone()));
        public_blobs.extend(held.values().flat_map(|round| &round.blobs));
    }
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
        tasks,
        stored_rounds: stored_rounds.collect(),
        stored_blobs: stored.into_iter().collect(),
    }
}
