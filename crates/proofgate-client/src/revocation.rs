//! What a denial of access means. A node can deny a key at any moment, even after the key's update
//! was accepted, so a denial is never a refusal: only the log says what became of a submission.

use std::sync::Arc;

use proofgate_core::{BankSigned, Header, Outcome};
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
        // An unconfirmed refusal passes the question to the next coordinator, which may have a receipt.
        for _ in &self.get_committees().get_latest().members {
            match self.get_revocation(header).await {
                Ok(Revocation::Revoked(Some(Outcome::Refused(claimed)))) => {
                    if let Some(refusal) = self.confirm_refusal(header, None, &claimed).await {
                        return Ok(Outcome::Refused(refusal));
                    }
                }
                Ok(Revocation::Revoked(Some(accepted))) => return Ok(accepted),
                Ok(_) => self.skip_preferred_coordinator(),
                Err(_) => break,
            }
        }
        Err(Error::OutcomeUnknown {
            round: header.statement.round,
            cause: Box::new(error),
        })
    }

    /// Turns the `error` of a bank that has no undecided submission into a refusal, if two coordinators sign that
    /// its key is revoked.
    pub(crate) async fn explain_denial(&self, error: Error) -> Error {
        match is_denial(&error) {
            true => self
                .confirm_revocation()
                .await
                .map_or(error, Error::Refused),
            false => error,
        }
    }

    async fn get_revocation(&self, header: &Arc<BankSigned<Header>>) -> Result<Revocation, Error> {
        let check = |revocation: &Revocation| match revocation {
            Revocation::Revoked(Some(outcome)) => {
                (self.0.chain.lock()).check_outcome(&header.statement, outcome)
            }
            _ => Ok(()),
        };
        let header = Some(header.clone());
        self.call_coordinators(GetRevocation { header }, Schedule::IMMEDIATE, check)
            .await
    }
}

pub(crate) fn is_denial(error: &Error) -> bool {
    matches!(error, Error::Rejected { code, .. } if *code == Code::PermissionDenied)
}
