//! What a denial of access means. A node can deny a key at any moment, even after the key's update
//! was accepted, so a denial is never a refusal: only the log says what became of a submission.

use std::sync::Arc;

use futures::{StreamExt, stream::FuturesUnordered};
use proofgate_core::{BankId, BankSigned, Header, Outcome, Refusal};
use proofgate_proto::bank::{GetRevocation, Revocation};
use proofgate_transport::Code;

use crate::{Error, Session, failover::Schedule, refusal::CALL_TIMEOUT};

impl Session {
    /// Returns the outcome of `header`, whose sending has failed with `error`, if the log has one.
    pub(crate) async fn recover_outcome(
        &self,
        header: &Arc<BankSigned<Header>>,
        error: Error,
    ) -> Result<Outcome, Error> {
        if !is_denial(&error) {
            return Err(error);
        }
        let outcome = match self.get_revocation(Some(header)).await {
            Ok(Revocation::Revoked(Some(Outcome::Refused(_)))) => {
                self.confirm_outcome(header).await
            }
            Ok(Revocation::Revoked(outcome)) => outcome,
            _ => None,
        };
        outcome.ok_or_else(|| Error::OutcomeUnknown {
            round: header.statement.round,
            cause: Box::new(error),
        })
    }

    /// Asks every coordinator, and returns the first valid receipt or the first refusal on which two
    /// agree. A revoked key gets no signed refusal, and one coordinator may lie.
    async fn confirm_outcome(&self, header: &Arc<BankSigned<Header>>) -> Option<Outcome> {
        let (coordinators, mut refusals) = (self.list_coordinators(None), Vec::new());
        let mut answers = FuturesUnordered::from_iter(coordinators.iter().map(|(_, endpoint)| {
            let header = Some(header.clone());
            (self.0.client).call(endpoint, GetRevocation { header }, CALL_TIMEOUT)
        }));
        while let Some(answer) = answers.next().await {
            let Ok(Revocation::Revoked(Some(outcome))) = answer else {
                continue;
            };
            if matches!(outcome, Outcome::Refused(_)) && !refusals.contains(&outcome) {
                refusals.push(outcome);
            } else if (self.0.chain.lock())
                .check_outcome(&header.statement, &outcome)
                .is_ok()
            {
                return Some(outcome);
            }
        }
        None
    }

    /// Turns the `error` of a bank that has no submission into a refusal, if the log has revoked its key.
    pub(crate) async fn explain_denial(&self, error: Error) -> Error {
        if is_denial(&error)
            && matches!(self.get_revocation(None).await, Ok(Revocation::Revoked(_)))
        {
            let bank = BankId(self.get_identity().get_principal().id);
            return Refusal::RevokedBank { bank }.into();
        }
        error
    }

    async fn get_revocation(
        &self,
        header: Option<&Arc<BankSigned<Header>>>,
    ) -> Result<Revocation, Error> {
        let check = |revocation: &Revocation| match (header, revocation) {
            (Some(header), Revocation::Revoked(Some(outcome))) => self
                .0
                .chain
                .lock()
                .check_outcome(&header.statement, outcome),
            _ => Ok(()),
        };
        let request = GetRevocation {
            header: header.cloned(),
        };
        self.call_coordinators(request, Schedule::IMMEDIATE, check)
            .await
    }
}

fn is_denial(error: &Error) -> bool {
    matches!(error, Error::Rejected { code, .. } if *code == Code::PermissionDenied)
}
