//! A coordinator's part in [delivery](crate::delivery) toward the banks: it serves its share of them.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use proofgate_core::{BankId, Certificate, Endorsed, Role, state::Roster};
use proofgate_proto::blob::{ReadBlob, SubscribeToResult};
use proofgate_transport::{Peer, Status};

use super::Coordinator;
use crate::{delivery::stream_result, node::check_not_revoked};

pub(super) async fn handle_read(
    coordinator: Arc<Coordinator>,
    peer: Peer,
    request: ReadBlob,
) -> Result<((), impl Iterator<Item = Bytes> + Send + use<>), Status> {
    coordinator.blobs.load.admit_read(&request)?;
    let blob = request.get_blob();
    let not_found = || {
        Status::not_found(format!(
            "coordinator {} does not serve blob {}",
            coordinator.id, blob.hash
        ))
    };
    let (role, blobs) = (peer.principal.role, &coordinator.blobs);
    let is_supplied = role == Role::Ingest && coordinator.distributor.is_supplied(blob);
    let stored = if role == Role::Coordinator || is_supplied {
        // A peer gets only what is here, or two coordinators could wait for each other.
        blobs.find_local_blob(blob).await.ok_or_else(not_found)?
    } else {
        coordinator.check_member(&peer).await?;
        if !coordinator.distributor.is_public(blob) {
            coordinator.round_reads.catch_up().await?;
        }
        if coordinator.distributor.is_public(blob) {
            coordinator.blobs.get_chunked_blob(blob).await?
        } else {
            return Err(not_found());
        }
    };
    Ok(((), blobs.load.track_stream(stored.answer_read(request))))
}

pub(super) async fn handle_subscription(
    coordinator: Arc<Coordinator>,
    peer: Peer,
    request: SubscribeToResult,
) -> Result<
    (
        Arc<Endorsed<Certificate>>,
        impl Iterator<Item = Bytes> + Send + use<>,
    ),
    Status,
> {
    let applied = &coordinator.applied;
    coordinator.check_member(&peer).await?;
    coordinator
        .distributor
        .wait_for_certificate(request.round)
        .await;
    coordinator.distributor.wait_until_supplied().await;
    // The caller may have been revoked while it waited.
    check_not_revoked(&applied.read().roster.exclusions, &peer)?;
    let not_found = || {
        Status::not_found(format!(
            "the result of round {} is not retained",
            request.round
        ))
    };
    let certificate = coordinator
        .distributor
        .find_certificate(request.round)
        .ok_or_else(not_found)?;
    let blob = match request.select_blob(&certificate.statement) {
        Some(blob) if !coordinator.distributor.is_public(blob) => return Err(not_found()),
        Some(blob) => Some(coordinator.blobs.get_chunked_blob(blob).await?),
        None => None,
    };
    Ok((
        certificate,
        coordinator.blobs.load.track_stream(stream_result(blob)),
    ))
}

/// Returns the number of enrolled banks whose id is lower than that of `peer`.
pub(super) fn get_roster_rank(coordinator: &Coordinator, peer: &Peer) -> usize {
    let roster = coordinator.applied.read().roster.clone();
    (coordinator.roster_index.lock()).find_rank(&roster, BankId(peer.principal.id))
}

/// The sorted ids of the latest roster. Counting them for each bank would take quadratic time per round.
#[derive(Default)]
pub(super) struct RosterIndex {
    /// While this reference exists, a changed roster has another address.
    roster: Weak<Roster>,
    banks: Vec<BankId>,
}

impl RosterIndex {
    fn find_rank(&mut self, roster: &Arc<Roster>, bank: BankId) -> usize {
        if self.roster.as_ptr() != Arc::as_ptr(roster) {
            self.roster = Arc::downgrade(roster);
            self.banks = roster.banks.keys().copied().collect();
        }
        self.banks.partition_point(|&other| other < bank)
    }
}

#[cfg(test)]
mod tests {
    use proofgate_core::{PublicKey, state::Enrollment};

    use super::*;

    #[test]
    fn rank_follows_each_change_of_the_roster() {
        let (mut index, mut roster) = (RosterIndex::default(), Arc::new(Roster::default()));
        let enrollment = Enrollment {
            key: PublicKey([0; 32]),
            first_round: 0,
        };
        for (id, expected_rank) in [(50, 0), (7, 1), (90, 1), (8, 2)] {
            (Arc::make_mut(&mut roster).banks).insert(BankId(id), enrollment);
            assert_eq!(index.find_rank(&roster, BankId(50)), expected_rank);
        }
    }
}
