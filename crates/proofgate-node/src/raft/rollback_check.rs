//! Asks the other voters, at each start, whether they have seen this disk hold more writes.
//!
//! Until each has answered or is taken for down, the replica neither sends nor handles a Raft message. Otherwise a
//! restored machine could elect a leader without the receipts before a distant or starting peer has exposed it.

use std::{io, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use proofgate_core::timeouts::{COMMIT_TIMEOUT, PROBE_TIMEOUT, RETRY_DELAY};
use proofgate_transport::{Client, Endpoint};
use tokio::time::{Instant, sleep, timeout};

use super::{
    WriteClaim,
    disk::Disk,
    write_claims::{ClaimVerdict, WriteClaims},
};
use crate::{
    failpoint,
    node::{Node, run_blocking},
    rpc::GetWriteClaim,
};

/// A peer that refuses connections is called for this long, since its process may have been started with this one.
const STARTING_PEER_TIMEOUT: Duration = Duration::from_secs(1);

/// Opens the disk, and replaces it if a peer shows within [`PROBE_TIMEOUT`] that it has held more writes. Peers that
/// start at the same time answer only once this node does, so the check then goes on in the background.
pub(super) async fn open_checked_disk(
    node: &Arc<Node>,
    min_epoch: u32,
) -> anyhow::Result<(Disk, Arc<WriteClaims>)> {
    loop {
        let owner = node.clone();
        let disk = run_blocking(move || Disk::open(&owner, min_epoch)).await?;
        let claims = WriteClaims::new(node, disk.counter.clone(), disk.log.get_peer_claims());
        let peers = (disk.voters.iter()).filter(|peer| peer.principal != node.principal);
        let mut check = Box::pin(check_disk(
            node.client.clone(),
            peers.cloned().collect(),
            claims.clone(),
        ));
        match timeout(PROBE_TIMEOUT, &mut check).await {
            Ok(verdict) => {
                if verdict? == ClaimVerdict::RolledBack {
                    tracing::error!("a peer has seen newer writes than this disk holds");
                    continue;
                }
            }
            // A rollback then ends the replica, as when a Raft message exposes it.
            Err(_) => drop(tokio::spawn(check)),
        }
        return Ok((disk, claims));
    }
}

async fn check_disk(
    client: Client,
    peers: Vec<Endpoint>,
    claims: Arc<WriteClaims>,
) -> io::Result<ClaimVerdict> {
    let fetch = |peer| fetch_claim(&client, peer, claims.get_raft_id());
    let mut answers: FuturesUnordered<_> = peers.into_iter().map(fetch).collect();
    while let Some(answer) = answers.next().await {
        let verdict = answer.map(|claim| claims.check_claim(claim)).transpose()?;
        if verdict == Some(ClaimVerdict::RolledBack) {
            return Ok(ClaimVerdict::RolledBack);
        }
    }
    claims.mark_checked();
    Ok(ClaimVerdict::Consistent)
}

/// Returns the highest claim of the disk `raft_id` that `peer` has seen, or `None` if it has none or is down.
async fn fetch_claim(client: &Client, peer: Endpoint, raft_id: u64) -> Option<WriteClaim> {
    let started_at = Instant::now();
    loop {
        // A peer that needs longer, with the handshake, cannot take part in Raft either.
        let call = client.call(&peer, GetWriteClaim(raft_id), COMMIT_TIMEOUT);
        if let Ok(claim) = call.await {
            return claim;
        }
        if started_at.elapsed() >= STARTING_PEER_TIMEOUT && !failpoint::trigger("skip_silent_peer")
        {
            return None;
        }
        sleep(RETRY_DELAY).await;
    }
}
