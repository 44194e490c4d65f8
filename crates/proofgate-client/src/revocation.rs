//! What a denial of access means. A node can deny a key at any moment, even after the key's update
//! was accepted, so a denial is never a refusal: only the log says what became of a submission.

use std::sync::Arc;

use proofgate_core::{BankId, BankSigned, Header, Outcome, Refusal};
use proofgate_proto::bank::{GetRevocation, Revocation};
use proofgate_transport::Code;

use crate::{Error, Session, failover::Schedule};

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
        match self.get_revocation(Some(header)).await {
            Ok(Revocation::Revoked(Some(outcome))) => Ok(outcome),
            _ => Err(Error::OutcomeUnknown {
                round: header.statement.round,
                cause: Box::new(error),
            }),
        }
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
