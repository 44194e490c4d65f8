//! The record of what each node answered.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use proofgate_core::{Digest, Outcome, Principal, Refusal};
use proofgate_proto::{bank::*, operator::*, upload::*};
use proofgate_transport::{Rpc, Status};

/// Receives every answer before it is verified. It must not block.
pub type Observer = Arc<dyn Fn(&Observation) + Send + Sync>;

/// One completed call. A call that is cancelled because another node answered first is not observed.
#[derive(Debug)]
pub struct Observation<'a> {
    /// The node that was called.
    pub node: Principal,
    /// The gRPC path of the call.
    pub path: &'static str,
    /// When the call started.
    pub started_at: Instant,
    /// What came back.
    pub answer: Answer<'a>,
}

/// A response with its request, or a failure.
#[derive(Debug)]
#[allow(missing_docs, reason = "each variant is named after its RPC")]
pub enum Answer<'a> {
    GetRound(&'a GetRound, &'a RoundInfo),
    Commit(&'a Commit, &'a Result<(), Refusal>),
    Submit(&'a Submit, &'a Progress),
    Upload(&'a Upload, &'a UploadStatus),
    GetOutcomes(
        &'a GetOutcomes,
        &'a Result<Vec<(Digest, Option<Outcome>)>, Refusal>,
    ),
    AwaitCertificate(&'a AwaitCertificate, &'a RoundEnd),
    /// The response to any other request.
    Other,
    /// The call failed.
    Failure(&'a Status),
}

impl Answer<'_> {
    /// Returns whether a long poll ended without the awaited event.
    pub(crate) fn is_pending(&self) -> bool {
        match self {
            Self::GetRound(request, info) => info
                .current
                .as_ref()
                .is_none_or(|current| current.announcement.statement.round < request.min_round),
            Self::Submit(_, Progress::Pending)
            | Self::AwaitCertificate(_, RoundEnd::Pending(_)) => true,
            _ => false,
        }
    }
}

/// A request that a [`Session`](crate::Session) sends.
pub(crate) trait Request: Rpc + Clone {
    fn to_answer<'a>(&'a self, _response: &'a Self::Response) -> Answer<'a> {
        Answer::Other
    }

    /// Sets the wait of a long poll. Other requests have none.
    fn set_wait_ms(&mut self, _wait_ms: u32) {}

    /// Corrects the times in the response to a call that took `_duration` for their age.
    fn subtract_age(&self, _response: &mut Self::Response, _duration: Duration) {}
}

impl Request for GetRound {
    fn to_answer<'a>(&'a self, response: &'a RoundInfo) -> Answer<'a> {
        Answer::GetRound(self, response)
    }

    fn set_wait_ms(&mut self, wait_ms: u32) {
        self.wait_ms = wait_ms;
    }

    /// Any part of the call in which the coordinator did not hold the request may have followed its answer.
    fn subtract_age(&self, response: &mut RoundInfo, duration: Duration) {
        if let Some(current) = &mut response.current {
            let waited_ms = current.waited_ms.unwrap_or(self.wait_ms.into());
            let age_ms = (duration.as_millis() as u64).saturating_sub(waited_ms);
            current.remaining_ms = current.remaining_ms.saturating_sub(age_ms);
        }
    }
}

macro_rules! implement_request {
    (observed: $($observed:ident $(.$wait_field:ident)?),+; other: $($other:ident),+) => {
        $(impl Request for $observed {
            fn to_answer<'a>(&'a self, response: &'a Self::Response) -> Answer<'a> {
                Answer::$observed(self, response)
            }

            $(fn set_wait_ms(&mut self, wait_ms: u32) {
                self.$wait_field = wait_ms;
            })?
        })+
        $(impl Request for $other {})+
    };
}

implement_request!(
    observed: Commit, Submit.wait_ms, Upload, GetOutcomes, AwaitCertificate.wait_ms;
    other: GetRevocation, ListCertificates, GetAnnouncement, GetChainHead, ListOrders, SignCharter, Operate, LoadModel, GetStatus, GetAdministration,
    GetRoundDetail, ListBankOutcomes, GetPromotion, ListTasks
);
