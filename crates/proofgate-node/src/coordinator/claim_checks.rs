//! Checks mask claims with this coordinator's subset keys, and signs the result.

use std::sync::{Arc, LazyLock};

use proofgate_core::{
    Principal, Signed,
    decision::{ClaimChecks, MAX_CLAIM_SUBMISSIONS},
    signer::{Denial, RoundKeys},
    timeouts::STATE_LAG_TIMEOUT,
};
use proofgate_transport::Status;
use tokio::{sync::Semaphore, time::timeout};

use super::signing::LocalSigner;
use crate::{
    failpoint,
    node::{Node, run_computation, to_retry},
    peer_limiter::PeerLimiter,
    raft::AppliedState,
    rpc::CheckMaskClaims,
};

/// A decapsulation takes about as long as processing this many bytes.
const DECAPSULATION_BYTES: usize = 48 << 10;

/// The requests that run at once, of all tasks. Each has a thread, and more of those would starve Raft, the headers and
/// the folds. One node gets half of these permits at most. A request that is cancelled while it waits costs nothing.
static THREAD_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(2 * count_cores()));

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub(super) struct KeyHolder {
    pub node: Arc<Node>,
    pub applied: Arc<AppliedState>,
    signer: LocalSigner,
    /// Gives each node one running request per core.
    requests: PeerLimiter,
}

impl KeyHolder {
    pub fn new(node: Arc<Node>, applied: Arc<AppliedState>, signer: LocalSigner) -> Arc<Self> {
        Arc::new(Self {
            node,
            applied,
            signer,
            requests: PeerLimiter::new(count_cores()),
        })
    }

    /// A coordinator without a key asks for a retry; it never reports a mismatch.
    pub async fn check_claims(
        self: Arc<Self>,
        sender: Principal,
        CheckMaskClaims { round, request }: CheckMaskClaims,
    ) -> Result<Signed<ClaimChecks>, Status> {
        self.applied.check_task(round.task)?;
        let round = round.number;
        let is_announced =
            (self.applied).wait_for_round_numbers(|round_numbers| round_numbers.announced >= round);
        _ = timeout(STATE_LAG_TIMEOUT, is_announced).await;
        failpoint::trigger("claims_requested");
        let keys = self.get_round_keys(round)?;
        let subset_count = self
            .applied
            .inspect_round(round, |it| it.committee.count_subsets());
        let subset_count =
            subset_count.ok_or_else(|| to_retry(format!("round {round} has ended")))?;
        if !request.is_well_formed(subset_count) {
            return Err(Status::invalid_argument(format!(
                "expected distinct subsets, and at most {MAX_CLAIM_SUBMISSIONS} submissions with {subset_count} claims each"
            )));
        }
        let permit = self.requests.acquire_permit(sender, 1).await?;
        let thread_permit = THREAD_PERMITS.acquire().await;
        let claim_bytes =
            DECAPSULATION_BYTES + keys.get_context().parameters.get_masked_update_len();
        let claim_count = request.submissions.len() * request.subsets.len();
        let checks = run_computation(claim_count * claim_bytes, move || {
            // The computation continues if the call is cancelled.
            let _permits = (permit, thread_permit);
            request.check_claims(keys.get_announcement(), |subset, claim| {
                Some(keys.check_claim(subset, claim)? || failpoint::trigger("false_mask_match"))
            })
        });
        let checks = checks
            .await
            .ok_or_else(|| to_retry("this coordinator lacks the key of a subset"))?;
        Ok(self.node.sign(checks))
    }

    /// Returns this coordinator's keys for round `number`, each checked against its public key.
    pub fn get_round_keys(&self, number: u64) -> Result<Arc<RoundKeys>, Status> {
        self.signer.run_step(|signer, state| {
            let keys = signer.get_round_keys(state)?;
            let is_current = keys.get_context().round == number;
            is_current.then_some(keys).ok_or(Denial::NotReady)
        })
    }
}
