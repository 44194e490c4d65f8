//! Checks an upload against the log before the node stores it. A coordinator reads its own log, and a
//! dedicated node asks the leader.

use std::time::Duration;

use proofgate_core::{
    BankSigned, Header,
    state::{Attempt, AttemptStatus, ClusterState, Holder, MAX_ATTEMPTS, Round},
};
use proofgate_dataplane::body::RoundBodies;
use proofgate_proto::upload::EAGER_BYTES;
use proofgate_transport::Status;
use tokio::time::{Instant, sleep, timeout};

use super::Ingest;
use crate::{
    link::Link,
    raft::Replica,
    rpc::{Admission, AdmitUpload},
    view::View,
};

/// An upload waits this long for its header, which outlasts an election.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(5);
/// One check waits this long for the header.
const HEADER_WAIT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Returns whether the round needs the body of `attempt` from its bank: no node that is up stores it.
pub(crate) fn needs_upload(round: &Round, attempt: &Attempt, view: &View) -> bool {
    round.is_deciding()
        && !round.is_folded(attempt)
        && (attempt.holders.iter()).all(|holder| view.is_abandoned(holder.node))
}

/// Checks `request` against the log of `replica`, and waits briefly for a header that it lacks.
pub(crate) async fn check_admission(
    replica: &Replica,
    link: &Link,
    request: &AdmitUpload,
) -> Result<Admission, Status> {
    let check = |state: &ClusterState| decide_admission(state, &link.get_state().view, request);
    if check(&replica.applied.read()) == Admission::NotEnrolled {
        replica.catch_up().await?;
    }
    let find = |state: &ClusterState| Some(check(state)).filter(|it| *it != Admission::NotLogged);
    let admission = timeout(HEADER_WAIT, replica.applied.wait_for_ledger(find)).await;
    Ok(admission.unwrap_or(Admission::NotLogged))
}

fn decide_admission(state: &ClusterState, view: &View, request: &AdmitUpload) -> Admission {
    let (id, round) = (request.submission, state.get_round(request.round).ok());
    if (request.bank_key).is_some_and(|key| state.roster.find_bank(id.bank, key).is_none()) {
        return Admission::NotEnrolled;
    }
    let Some((round, attempt)) = round.zip(round.and_then(|round| round.ledger.find_attempt(id)))
    else {
        return Admission::NotLogged;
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
    /// Returns once the log shows that the node should store the body of `request`.
    pub(super) async fn admit_upload(&self, request: &AdmitUpload) -> Result<(), Status> {
        let (start, bank) = (Instant::now(), request.submission.bank);
        loop {
            let admission = match self.replica.get() {
                Some(replica) => check_admission(replica, &self.link, request).await,
                None => (self.link.call_leader(request.clone(), ADMISSION_TIMEOUT)).await,
            };
            let status = match admission {
                Ok(Admission::Admitted) => return Ok(()),
                Ok(Admission::NotEnrolled) => {
                    let message = format!("bank-{bank} is not enrolled with the caller's key");
                    return Err(Status::permission_denied(message));
                }
                Ok(Admission::NotNeeded) => {
                    let message = format!("round {} does not need this body", request.round);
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
            if start.elapsed() >= ADMISSION_TIMEOUT {
                return Err(status);
            }
        }
    }

    /// Returns whether a coordinator may write a small body while its header is still being logged, which takes
    /// one commit off the latency of its receipt. The body is reported only after [`Self::admit_upload`].
    pub(super) fn may_store_early(
        &self,
        bodies: &RoundBodies,
        header: &BankSigned<Header>,
        request: &AdmitUpload,
    ) -> bool {
        let is_header_due = |state: &ClusterState| {
            (state.check_header(header))
                .is_ok_and(|round| round.ledger.find_attempt(request.submission).is_none())
        };
        bodies.get_body_length() <= EAGER_BYTES
            && request.bank_key.is_none_or(|key| key == header.key)
            && bodies.count_entries(header.statement.bank) < MAX_ATTEMPTS as usize
            && (self.replica.get()).is_some_and(|replica| is_header_due(&replica.applied.read()))
            && header.verify().is_ok()
    }
}
