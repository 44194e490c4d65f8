//! Checks an upload against the log. A coordinator reads its own log, and a dedicated node asks a coordinator.
//!
//! A body counts only once its header is in the log. Its bytes may flow earlier, if the log would take that
//! header now, so that neither a commit nor an election delays them. A bank has `MAX_ATTEMPTS` such uploads.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use proofgate_core::{
    state::{Attempt, AttemptStatus, ClusterState, Holder, Round},
    timeouts::{RETRY_DELAY, STATE_LAG_TIMEOUT},
};
use proofgate_transport::{Status, run_hedged};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use super::Ingest;
use crate::{
    leader_connection::LeaderConnection,
    raft::Replica,
    rpc::{Admission, AdmitUpload},
    view::View,
};

/// Any coordinator can answer, and the others are asked when that of the same site takes this long.
const HEDGE_DELAY: Duration = Duration::from_millis(300);

/// Returns whether the round needs the body of `attempt` from its bank: no node that is up can serve it.
pub(crate) fn needs_upload(round: &Round, attempt: &Attempt, view: &View) -> bool {
    let unreadable_holders = &view.get_task(round.get_id().task).unreadable_holders;
    round.needs_upload(attempt, |node| view.get_silence(node), unreadable_holders)
}

/// Checks `request` against the log of `replica`, and waits briefly for a header that it lacks.
pub(crate) async fn check_admission(
    replica: &Arc<Replica>,
    leader_connection: &LeaderConnection,
    request: &AdmitUpload,
) -> Result<Admission, Status> {
    let replica = replica.get_task(request.header.statement.get_round_id().task)?;
    let check = |state: &ClusterState| {
        decide_admission(state, &leader_connection.get_state().view, request)
    };
    if check(&replica.applied.read()) == Admission::NotEnrolled {
        replica.catch_up().await?;
    }
    let wait_for_header = async {
        loop {
            let changed = replica.applied.watch_bank(request.header.statement.bank);
            let admission = check(&replica.applied.read());
            match admission {
                Admission::NotLogged => changed.await,
                admission => return admission,
            }
        }
    };
    if let Ok(admission) = timeout(
        STATE_LAG_TIMEOUT + replica.node.overload.get_hedge_delay(),
        wait_for_header,
    )
    .await
    {
        return Ok(admission);
    }
    // The sender takes `NotLogged` as final, so a coordinator whose log is stuck must fail instead.
    replica.catch_up().await?;
    Ok(check(&replica.applied.read()))
}

fn decide_admission(state: &ClusterState, view: &View, request: &AdmitUpload) -> Admission {
    let header = &request.header;
    let (id, round) = (
        header.statement.compute_id(),
        (state.get_round(header.statement.round).ok())
            .filter(|round| round.get_id() == header.statement.get_round_id()),
    );
    if (request.bank_key).is_some_and(|key| state.roster.find_bank(id.bank, key).is_none()) {
        return Admission::NotEnrolled;
    }
    let Some((round, attempt)) = round.zip(round.and_then(|round| round.ledger.find_attempt(id)))
    else {
        return match request.may_precede_header && state.check_header(header).is_ok() {
            true => Admission::Provisional,
            false => Admission::NotLogged,
        };
    };
    // A holder that has restarted may have lost its copy without knowing it yet.
    let has_restarted = |holder: &Holder| {
        (view.find_ingest(holder.node)).is_some_and(|it| it.incarnation != holder.incarnation)
    };
    let is_needed = !matches!(attempt.status, AttemptStatus::Refused(_))
        && (request.bank_key.is_none()
            || needs_upload(round, attempt, view)
            || attempt.holders.iter().all(has_restarted));
    match is_needed {
        true => Admission::Admitted,
        false => Admission::NotNeeded,
    }
}

impl Ingest {
    /// Returns once the node may receive the body of `request`, and whether its header is in the log.
    pub(super) async fn admit_upload(&self, request: &AdmitUpload) -> Result<bool, Status> {
        let (start, header) = (Instant::now(), &request.header.statement);
        let (bank, round) = (header.bank, header.round);
        loop {
            let admission = match self.replica.get() {
                Some(replica) => check_admission(replica, &self.leader_connection, request).await,
                None => self.ask_coordinators(request).await,
            };
            let status = match admission {
                Ok(Admission::Admitted) => return Ok(true),
                Ok(Admission::Provisional) => return Ok(false),
                Ok(Admission::NotEnrolled) => {
                    let message = format!("bank-{bank} is not enrolled with the caller's key");
                    return Err(Status::permission_denied(message));
                }
                Ok(Admission::NotNeeded) => {
                    let message = format!("round {round} does not need this body");
                    return Err(Status::failed_precondition(message));
                }
                Ok(Admission::NotLogged) => {
                    Status::failed_precondition("the header of the upload is not in the log")
                }
                Err(status) => {
                    sleep(RETRY_DELAY).await;
                    Status::unavailable(format!("cannot read the log: {}", status.message()))
                }
            };
            // The header may be queued at a coordinator, and the bank would send a small body again.
            if start.elapsed() >= self.get_leader_change_timeout()
                && !self.node.overload.is_present()
            {
                return Err(status);
            }
        }
    }

    async fn ask_coordinators(&self, request: &AdmitUpload) -> Result<Admission, Status> {
        let view = &self.leader_connection.get_state().view;
        let mut coordinators = view.coordinators.clone();
        coordinators.shuffle(&mut rand::rng());
        coordinators.sort_by_key(|coordinator| {
            let serving = view.get_capabilities(coordinator.principal).serving;
            let site_count = view
                .registry
                .count_sites([self.node.principal, coordinator.principal]);
            (!serving.is_healthy(), site_count)
        });
        let call = |endpoint| {
            (self.node.client).call(endpoint, request.clone(), self.get_leader_change_timeout())
        };
        let attempts: Vec<_> = coordinators.iter().map(call).collect();
        // An overloaded coordinator waits longer for the header, and then answers late.
        let wait_for_hedge = async |()| {
            sleep(HEDGE_DELAY).await;
            sleep(2 * self.node.overload.get_hedge_delay()).await;
        };
        Ok(
            run_hedged(attempts, 1, stream::repeat(()).then(wait_for_hedge))
                .await?
                .remove(0),
        )
    }
}
