//! Confirms refusals. One coordinator may lie, so a bank believes a refusal only once two have signed
//! it, and keeps their signatures: they show who left the bank out, and why.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use proofgate_core::{
    BankSigned, Commitment, CommitteeChain, Header, Refusal, RefusalNotice, Signed, Statement,
    Violation,
};
use proofgate_proto::{FileError, bank::SignRefusal};
use proofgate_transport::{Code, Endpoint, Status, call_hedged};
use serde::{Deserialize, Serialize};

use crate::{Error, Session, run_blocking, storage};

const FORMAT_VERSION: u8 = 1;
const HEDGE_DELAY: Duration = Duration::from_millis(500);
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// The same refusal, signed by two coordinators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRefusal {
    format_version: u8,
    /// The signed notices.
    pub notices: [Signed<RefusalNotice>; 2],
}

/// Why a [`SignedRefusal`] proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RefusalError {
    /// A signature is not that of a coordinator of this cluster.
    #[error(transparent)]
    Signature(#[from] Violation),
    /// The notices differ, or their signers are not two members of one committee.
    #[error("expected the same refusal from two different coordinators of one committee")]
    Unconfirmed,
}

impl SignedRefusal {
    /// Checks both signatures, and returns what they cover.
    pub fn verify(&self, committees: &CommitteeChain) -> Result<&RefusalNotice, RefusalError> {
        let [first, second] = &self.notices;
        committees.verify_refusal(first)?;
        committees.verify_refusal(second)?;
        let is_independent = committees.share_committee([first.signer, second.signer]);
        if !is_independent || first.statement != second.statement {
            return Err(RefusalError::Unconfirmed);
        }
        Ok(&first.statement)
    }
}

/// Reads a file at [`Session::get_refusal_path`], without verifying it.
pub fn read_refusal(path: &Path) -> Result<SignedRefusal, FileError> {
    let bytes = std::fs::read(path).map_err(|error| FileError::new(path, error))?;
    let refusal: SignedRefusal =
        serde_json::from_slice(&bytes).map_err(|error| FileError::new(path, error))?;
    match refusal.format_version {
        FORMAT_VERSION => Ok(refusal),
        found => Err(FileError::new(
            path,
            format!("format_version is {found}; expected {FORMAT_VERSION}"),
        )),
    }
}

impl Session {
    /// Returns the path at which the signed refusal of `header` is saved.
    pub fn get_refusal_path(&self, header: &Header) -> PathBuf {
        let name = format!(
            "round-{}-{:.16}.json",
            header.round,
            header.compute_digest()
        );
        self.get_directory().join("refusals").join(name)
    }

    /// Returns the refusal of `header` that two coordinators sign, after one has answered `claimed`.
    /// With `None`, the submission should be sent again, and goes to the next coordinator.
    pub(crate) async fn confirm_refusal(
        &self,
        header: &Arc<BankSigned<Header>>,
        commitment: Option<&Arc<BankSigned<Commitment>>>,
        claimed: &Refusal,
    ) -> Result<Option<Refusal>, Error> {
        let request = SignRefusal {
            header: header.clone(),
            commitment: commitment.cloned(),
        };
        let coordinators = self.list_coordinators(None);
        let attempts: Vec<_> = (coordinators
            .iter()
            .map(|(_, endpoint)| self.request_notice(endpoint, &request)))
        .collect();
        let cause = match call_hedged(attempts, 2, HEDGE_DELAY)
            .await
            .map(<[_; 2]>::try_from)
        {
            Ok(Ok(notices)) if notices[0].statement == notices[1].statement => {
                let refusal = notices[0].statement.refusal.clone();
                let signed = SignedRefusal {
                    format_version: FORMAT_VERSION,
                    notices,
                };
                let path = self.get_refusal_path(&header.statement);
                if let Err(error) =
                    run_blocking(move || storage::replace_json(&path, &signed)).await
                {
                    tracing::warn!(%error, "cannot save the signed refusal");
                }
                return Ok(Some(refusal));
            }
            // A revoked key may ask only what became of its submission.
            Err(status)
                if status.code() == Code::PermissionDenied
                    && matches!(claimed, Refusal::RevokedBank { .. }) =>
            {
                return Err(self.convert_rejection(&status));
            }
            Err(status) => status.message().to_owned(),
            Ok(_) => "two coordinators name different reasons".to_owned(),
        };
        self.record_cause(format!("the refusal ({claimed}) is not confirmed: {cause}"));
        self.skip_preferred_coordinator();
        Ok(None)
    }

    /// Prefers the next coordinator, after an answer that no other has confirmed.
    pub(crate) fn skip_preferred_coordinator(&self) {
        self.0.preferred_index.fetch_add(1, Relaxed);
    }

    async fn request_notice(
        &self,
        endpoint: &Endpoint,
        request: &SignRefusal,
    ) -> Result<Signed<RefusalNotice>, Status> {
        let notice = self
            .0
            .client
            .call(endpoint, request.clone(), CALL_TIMEOUT)
            .await?;
        let notice = notice
            .ok_or_else(|| Status::not_found(format!("{} has no refusal", endpoint.principal)))?;
        let (header, statement) = (&request.header.statement, &notice.statement);
        let is_valid = notice.signer == endpoint.principal
            && (statement.round, statement.bank, statement.subject)
                == (header.round, header.bank, header.compute_digest())
            && self.get_committees().verify_refusal(&notice).is_ok();
        is_valid.then_some(notice).ok_or_else(|| {
            Status::data_loss(format!("{} sent an invalid refusal", endpoint.principal))
        })
    }
}
