//! Confirms refusals. One coordinator may lie, so a bank believes a refusal only once two have signed
//! it, and keeps their signatures: they show who left the bank out, and why.

use std::{
    collections::VecDeque,
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use proofgate_core::{
    BankId, BankSigned, Commitment, Committee, CommitteeChain, Digest, Endorsed, Header, Principal,
    Refusal, RefusalNotice, SignatureError, Signed, Statement, Violation,
};
use proofgate_proto::{
    FileError,
    bank::{RelayRefusal, SignRefusal, SignRevocation},
};
use proofgate_transport::{Code, Endpoint, Rpc, Status, run_hedged};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{Session, run_blocking, storage};

const FORMAT_VERSION: u8 = 1;
const REFUSAL_DIRECTORY: &str = "refusals";
const HEDGE_DELAY: Duration = Duration::from_millis(500);
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// The same refusal, signed by two coordinators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRefusal {
    format_version: u8,
    /// The signed notices.
    pub notices: [Signed<RefusalNotice>; 2],
    /// The signed changes that lead from the founding coordinators to the signers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    committee_changes: Vec<Endorsed<Committee>>,
    /// The name of the round's task, unless that is the default one. [`Self::verify`] checks it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub task: Option<String>,
}

/// Why a [`SignedRefusal`] proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RefusalError {
    /// A signature is not that of a coordinator of this cluster.
    #[error(transparent)]
    Signature(#[from] Violation),
    /// The notices are not of the task that the file names.
    #[error(transparent)]
    Task(#[from] SignatureError),
    /// The notices differ, or their signers are not two members of one committee.
    #[error("expected the same refusal from two different coordinators of one committee")]
    Unconfirmed,
}

impl SignedRefusal {
    /// Checks both signatures against `committees`, extended by the changes in the file, and returns what they cover.
    pub fn verify(&self, committees: &CommitteeChain) -> Result<&RefusalNotice, RefusalError> {
        let [first, second] = &self.notices;
        let committees =
            committees.select_task(self.task.as_deref(), first.statement.cluster_id)?;
        let committees = committees.with_changes(&self.committee_changes);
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
    decode_refusal(&bytes).map_err(|cause| FileError::new(path, cause))
}

fn decode_refusal(bytes: &[u8]) -> Result<SignedRefusal, String> {
    let refusal: SignedRefusal = serde_json::from_slice(bytes).map_err(|it| it.to_string())?;
    match refusal.format_version {
        FORMAT_VERSION => Ok(refusal),
        found => Err(format!(
            "format_version is {found}; expected {FORMAT_VERSION}"
        )),
    }
}

/// Returns the intact refusals of `round` in a session's `directory`, without verifying them.
pub(crate) fn list_refusals(directory: &Path, round: u64) -> Result<Vec<SignedRefusal>, FileError> {
    let (prefix, mut refusals) = (format!("round-{round}-"), Vec::new());
    for path in storage::list_paths(&directory.join(REFUSAL_DIRECTORY))? {
        if (path.file_name()).is_some_and(|name| name.to_string_lossy().starts_with(&prefix)) {
            let bytes = storage::read_optional(&path)?;
            refusals.extend(bytes.and_then(|bytes| decode_refusal(&bytes).ok()));
        }
    }
    Ok(refusals)
}

/// The round, the bank and the subject of a [`RefusalNotice`].
type NoticeScope = (u64, BankId, Digest);

impl Session {
    /// Returns the path at which the signed refusal of `header` is saved.
    pub fn get_refusal_path(&self, header: &Header) -> PathBuf {
        self.get_notice_path(get_header_scope(header))
    }

    fn get_notice_path(&self, (round, _, subject): NoticeScope) -> PathBuf {
        let name = format!("round-{round}-{subject:.16}.json");
        self.get_directory().join(REFUSAL_DIRECTORY).join(name)
    }

    /// Returns the refusal of `header` that two coordinators sign, after one has answered `claimed`.
    /// With `None`, the submission should be sent again, and goes to the next coordinator.
    pub(crate) async fn confirm_refusal(
        &self,
        header: &Arc<BankSigned<Header>>,
        commitment: Option<&Arc<BankSigned<Commitment>>>,
        claimed: &Refusal,
    ) -> Option<Refusal> {
        let request = SignRefusal {
            header: header.clone(),
            commitment: commitment.cloned(),
        };
        let scope = get_header_scope(&header.statement);
        if matches!(claimed, Refusal::Late { .. }) && self.has_saved_refusal(scope, claimed).await {
            return Some(claimed.clone());
        }
        // The coordinators that the bank knows may have been replaced, all but the one that has answered.
        let result = tokio::select! {
            result = Box::pin(self.obtain_signed_refusal(request, scope, Some(header))) => result,
            () = Box::pin(self.wait_for_committee_change()) => return None,
        };
        if result.is_err() {
            _ = timeout(CALL_TIMEOUT, Box::pin(self.get_round())).await;
        }
        if let Err(status) = &result {
            let cause = status.message();
            self.record_cause(format!("the refusal ({claimed}) is not confirmed: {cause}"));
            self.skip_preferred_coordinator();
        }
        result.ok()
    }

    /// Returns whether two coordinators have signed `refusal` before. Asking again takes two read barriers at each.
    async fn has_saved_refusal(&self, scope: NoticeScope, refusal: &Refusal) -> bool {
        let path = self.get_notice_path(scope);
        run_blocking(move || read_refusal(&path))
            .await
            .is_ok_and(|saved| {
                (saved.verify(&self.get_committees())).is_ok_and(|it| {
                    (it.round, it.bank, it.subject) == scope && it.refusal == *refusal
                })
            })
    }

    /// Returns the refusal of this session's key, if two coordinators sign that it is revoked.
    pub(crate) async fn confirm_revocation(&self) -> Option<Refusal> {
        let identity = self.get_identity();
        let expected = RefusalNotice::from_revocation(
            self.get_committees().get_latest().cluster_id,
            BankId(identity.get_principal().id),
            identity.get_public_key(),
        );
        let scope = (expected.round, expected.bank, expected.subject);
        self.obtain_signed_refusal(SignRevocation, scope, None)
            .await
            .ok()
    }

    /// Prefers the next coordinator, after an answer that no other has confirmed.
    pub(crate) fn skip_preferred_coordinator(&self) {
        self.0.preferred_index.fetch_add(1, Relaxed);
    }

    /// Saves the notices with which two coordinators answer `request`. If it is about `header`, a coordinator
    /// that cannot be reached is asked through the preferred one.
    async fn obtain_signed_refusal(
        &self,
        request: impl Rpc<Response = Option<Signed<RefusalNotice>>> + Clone,
        scope: NoticeScope,
        header: Option<&Arc<BankSigned<Header>>>,
    ) -> Result<Refusal, Status> {
        let coordinators = self.list_coordinators(None);
        let preferred = &coordinators[0].1.clone();
        // While a silent coordinator keeps this call open, those that have failed are asked again.
        let due = &Mutex::new(VecDeque::from_iter(
            coordinators.into_iter().map(|(_, it)| it),
        ));
        let failed = &Mutex::new(Vec::new());
        let attempts = std::iter::from_fn(move || {
            let (endpoint, request) = (due.lock().pop_front()?, request.clone());
            Some(async move {
                let signer = endpoint.principal;
                let mut result = self.request_notice(&endpoint, request, signer, scope).await;
                let is_unreachable = (result.as_ref()).is_err_and(|it| {
                    matches!(it.code(), Code::Unavailable | Code::DeadlineExceeded)
                });
                if let Some(header) = header.filter(|_| is_unreachable && endpoint != *preferred) {
                    let request = RelayRefusal {
                        header: header.clone(),
                        signer: signer.id,
                    };
                    let relayed = self.request_notice(preferred, request, signer, scope).await;
                    result = relayed.or(result);
                }
                result.inspect_err(|_| failed.lock().push(endpoint))
            })
        });
        let triggers =
            stream::iter(0..CALL_TIMEOUT.div_duration_f32(HEDGE_DELAY) as u32).then(|_| async {
                sleep(HEDGE_DELAY).await;
                due.lock().extend(failed.lock().drain(..));
            });
        let notices = run_hedged(attempts, 2, triggers).await?;
        let notices = (<[_; 2]>::try_from(notices).ok())
            .filter(|[first, second]| first.statement == second.statement)
            .ok_or_else(|| Status::unavailable("two coordinators name different reasons"))?;
        let (refusal, path) = (
            notices[0].statement.refusal.clone(),
            self.get_notice_path(scope),
        );
        let signed = SignedRefusal {
            format_version: FORMAT_VERSION,
            notices,
            committee_changes: self.get_committees().get_changes_after(0).to_vec(),
            task: self.get_task_name(),
        };
        let verified = signed.verify(&self.get_committees());
        verified.map_err(|error| Status::unavailable(error.to_string()))?;
        if let Err(error) = run_blocking(move || storage::replace_json(&path, &signed)).await {
            tracing::warn!(%error, "cannot save the signed refusal");
        }
        Ok(refusal)
    }

    async fn request_notice(
        &self,
        endpoint: &Endpoint,
        request: impl Rpc<Response = Option<Signed<RefusalNotice>>>,
        signer: Principal,
        scope: NoticeScope,
    ) -> Result<Signed<RefusalNotice>, Status> {
        let call = (self.0.client).call_monitored(endpoint, request, HEDGE_DELAY, CALL_TIMEOUT);
        let notice =
            (call.await?).ok_or_else(|| Status::not_found(format!("{signer} has no refusal")))?;
        let statement = &notice.statement;
        // The other signer may have left the committee before that round. An unenrolled key is denied this call.
        if !matches!(
            statement.refusal,
            Refusal::RevokedBank { .. } | Refusal::UnknownBank { .. }
        ) {
            self.fetch_round_info(endpoint).await;
        }
        let is_valid = notice.signer == signer
            && (statement.round, statement.bank, statement.subject) == scope
            && self.get_committees().verify_refusal(&notice).is_ok();
        is_valid.then_some(notice).ok_or_else(|| {
            Status::data_loss(format!("{} sent an invalid refusal", endpoint.principal))
        })
    }
}

fn get_header_scope(header: &Header) -> NoticeScope {
    (header.round, header.bank, header.compute_digest())
}
