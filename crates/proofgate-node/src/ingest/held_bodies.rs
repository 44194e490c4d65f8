//! Compares the bodies that this node has with those that the log says it has.
//!
//! A node that has restarted thereby reports what it lost, and one that is short of memory learns what it may evict.

use std::{collections::HashSet, convert::Infallible, sync::Arc};

use proofgate_core::{RoundId, SubmissionId};
use proofgate_transport::{Peer, Status};

use super::Ingest;
use crate::{failpoint, node::to_retry, rpc::ListHeldBodies};

pub(super) async fn handle_list(
    ingest: Arc<Ingest>,
    peer: Peer,
    ListHeldBodies(round): ListHeldBodies,
) -> Result<Vec<(SubmissionId, bool)>, Status> {
    let replica = (ingest.replica.get()).ok_or_else(|| to_retry("this node has no log"))?;
    let replica = replica.get_task(round.task)?;
    replica.catch_up().await?;
    let state = replica.applied.read();
    let found = state.get_round(round.number);
    Ok(Vec::from_iter(
        found
            .iter()
            .flat_map(|it| it.list_held_bodies(peer.principal)),
    ))
}

impl Ingest {
    pub(super) async fn track_held_bodies(self: Arc<Self>) -> Infallible {
        let (mut states, mut compared) = (self.leader_connection.subscribe(), HashSet::new());
        loop {
            (states.changed().await).expect("the connection holds the sender");
            let state = states.borrow_and_update().clone();
            compared.retain(|&round| state.find_round(round).is_some());
            for round in state.rounds.values().map(|it| it.get_id()) {
                if (self.store.is_spilling() || !compared.contains(&round))
                    && self.compare_held_bodies(round).await.is_ok()
                {
                    compared.insert(round);
                }
            }
        }
    }

    async fn compare_held_bodies(&self, round: RoundId) -> Result<(), Status> {
        failpoint::wait_while_armed("compare_held_bodies").await;
        let bodies = self.open_round(round).await?;
        let held = (self.leader_connection)
            .call_leader(ListHeldBodies(round), self.get_leader_change_timeout());
        let mut lost = Vec::new();
        for (id, is_settled) in held.await? {
            if !bodies.contains(id) {
                lost.push(id);
            } else if is_settled {
                bodies.mark_settled(id);
            }
        }
        self.log_losses(&bodies, &lost).await
    }
}
