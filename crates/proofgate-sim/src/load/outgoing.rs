//! A submission that a simulated bank is about to send.

use std::sync::Arc;

use proofgate_checker::{Advice, UpdateDescriptor};
use proofgate_client::{Bank, Error, PreparedSubmission, SendOptions};
use proofgate_core::{BankSigned, Header, Outcome, Submission};

/// A submission, and the layer of the client library that sends it.
#[derive(Clone)]
pub(super) enum Payload {
    Checked(PreparedSubmission),
    Unchecked(Submission),
}

/// A submission that is ready to be sent.
#[derive(Clone)]
pub(super) struct Outgoing {
    pub payload: Payload,
    /// The update, unless the proof is not this bank's for this round.
    pub update: Option<UpdateDescriptor>,
    /// The library's advice, if the bank followed it.
    pub advice: Option<Advice>,
}

impl Outgoing {
    pub fn get_header(&self) -> &Header {
        match &self.payload {
            Payload::Checked(prepared) => prepared.get_header(),
            Payload::Unchecked(submission) => &submission.header.statement,
        }
    }

    pub async fn load_submission(&self) -> Result<Submission, Error> {
        match &self.payload {
            Payload::Checked(prepared) => prepared.load_submission().await,
            Payload::Unchecked(submission) => Ok(submission.clone()),
        }
    }

    pub fn sign_header(&self, bank: &Bank) -> Arc<BankSigned<Header>> {
        Arc::new(BankSigned::sign(
            self.get_header().clone(),
            bank.get_session().get_identity().get_signing_key(),
        ))
    }

    pub async fn send(&self, bank: &Bank, options: SendOptions) -> Result<Outcome, Error> {
        let result = match &self.payload {
            Payload::Checked(prepared) => {
                let accepted = bank.send_with_options(prepared, options).await;
                accepted.map(|accepted| Outcome::Accepted(Box::new(accepted.receipt)))
            }
            Payload::Unchecked(submission) => bank.get_session().send(submission, options).await,
        };
        match result {
            Err(Error::Refused(refusal)) => Ok(Outcome::Refused(refusal)),
            result => result,
        }
    }
}
