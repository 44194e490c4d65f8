//! Checks mask claims with this coordinator's subset keys, and signs the result.

use std::{sync::Arc, time::Duration};

use proofgate_core::{Signed, decision::ClaimChecks};
use proofgate_transport::{Peer, Status};
use tokio::time::timeout;

use super::Coordinator;
use crate::{
    failpoint,
    node::{run_computation, to_retry},
    rpc::CheckMaskClaims,
};

/// A decapsulation takes about as long as processing this many bytes.
const DECAPSULATION_BYTES: usize = 48 << 10;
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);

/// A coordinator without a key asks for a retry; it never reports a mismatch.
pub(super) async fn check_claims(
    coordinator: &Coordinator,
    CheckMaskClaims { round, request }: CheckMaskClaims,
) -> Result<Signed<ClaimChecks>, Status> {
    let applied = &coordinator.applied;
    let is_announced =
        applied.wait_for_round_numbers(|round_numbers| round_numbers.announced >= round);
    _ = timeout(ROUND_TIMEOUT, is_announced).await;
    failpoint::trigger("claims_requested");
    let keys = coordinator.get_round_keys(round)?;
    let claim_bytes = DECAPSULATION_BYTES + keys.get_context().parameters.get_masked_update_len();
    let claim_count = request.submissions.len() * request.subsets.len();
    let checks = run_computation(claim_count * claim_bytes, move || {
        request.check_claims(keys.get_announcement(), |subset, claim| {
            keys.check_claim(subset, claim)
        })
    });
    let checks = checks
        .await
        .ok_or_else(|| to_retry("this coordinator lacks the key of a subset"))?;
    Ok(coordinator.node.sign(checks))
}

pub(super) async fn handle_claims(
    coordinator: Arc<Coordinator>,
    _: Peer,
    request: CheckMaskClaims,
) -> Result<Signed<ClaimChecks>, Status> {
    check_claims(&coordinator, request).await
}
