//! What a finalizer asks of its coordinator, and what it gets back.

use crate::{BlobRef, Certificate, CoordinatorId, Endorsed, Signed, Violation, signer::Seal};

/// The total of some mask sums, from one holder of their keys.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Release {
    /// Names the accepted set, which may still grow.
    pub seal: Seal,
    /// The coordinator to ask.
    pub holder: CoordinatorId,
    /// The subsets, in ascending order.
    pub subsets: Vec<u32>,
}

/// Work that takes time. The coordinator keeps a task's output until the task is discarded.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Task {
    /// Waits for this member's signature on the seal.
    PollSeal(CoordinatorId),
    /// Waits for this member's signature on the certificate.
    PollCertificate(CoordinatorId),
    /// Has the signer sign the seal, and offers the signature to the others' polls.
    SignSeal,
    /// Fetches the encrypted mask sum.
    FetchCiphertext(Release),
    /// Waits for its key, which the holder sends once it has a majority's signatures on the seal.
    FetchKey(Release),
    /// Loads the masked sum.
    LoadMaskedSum(BlobRef),
    /// Loads the round's model and optimizer state.
    LoadBase,
    /// Unmasks, audits, takes the server step and stores the result. It consumes the outputs of the
    /// four tasks above.
    ComputeResult {
        /// The seal, which a majority has signed.
        seal: Seal,
        /// The masked sum.
        masked_sum: BlobRef,
        /// They cover each foreign subset once.
        releases: Vec<Release>,
    },
    /// Stores the list of the participants of this seal.
    StoreParticipants(Seal),
    /// Has the signer sign the outputs of those two, and offers the signature to the others' polls.
    SignCertificate,
    /// Logs the certificate if this coordinator is the leader.
    CommitCertificate,
    /// Asks the leader to log it.
    ProposeCertificate,
}

impl Task {
    pub(super) fn is_input_of_result(&self) -> bool {
        matches!(
            self,
            Self::FetchCiphertext(_) | Self::FetchKey(_) | Self::LoadMaskedSum(_) | Self::LoadBase
        )
    }
}

/// The progress or the end of a running [`Task`].
#[derive(Clone, Debug)]
pub enum TaskEvent {
    /// This many further bytes of a ciphertext have arrived. The task goes on.
    Received(usize),
    /// The task has succeeded.
    Completed,
    /// The task has succeeded, with a signature on a seal.
    SealSigned(Signed<Seal>),
    /// The task has succeeded, with a signature on a certificate.
    CertificateSigned(Box<Signed<Certificate>>),
    /// A blob, a peer or the disk is unavailable, or the signer is not ready.
    Failed,
    /// The masked sum is lost, it or a mask sum is wrong, or no model follows from them. It holds the cause.
    AuditFailed(String),
}

/// What the coordinator does after a step, in order.
#[derive(Clone, Debug)]
pub enum FinalizerAction {
    /// Starts the task.
    Start(Task),
    /// Cancels the task if it runs, and drops its output.
    Discard(Task),
    /// Answers the other coordinators' requests for keys with this seal.
    ShareSeal(Endorsed<Seal>),
    /// Has the serving nodes send this certificate to the banks. No later event can revoke it.
    ShareCertificate(Box<Endorsed<Certificate>>),
    /// Has every sum computed again, since an audit cannot tell which one is wrong.
    RejectSums {
        /// The masked sum of the failed audit.
        masked_sum: BlobRef,
        /// The number of failed audits in this round.
        failure_count: usize,
    },
    /// Raises an alarm.
    RaiseAlarm(FinalizerAlarm),
}

/// A fault that a finalizer has found.
#[derive(Clone, Debug, thiserror::Error)]
pub enum FinalizerAlarm {
    /// A member has sent an invalid signature.
    #[error("from coordinator-{0}: {1}")]
    InvalidSignature(CoordinatorId, Violation),
    /// Every member has answered, and no statement of this domain has a majority.
    #[error("no majority has signed the same {0}")]
    NoMajority(&'static str),
    /// The majority's certificate is not the one that this coordinator has signed.
    #[error("this coordinator computed another result than the majority")]
    OwnResultDiffers,
    /// An audit has failed with this cause.
    #[error("{0}")]
    AuditFailed(String),
}

impl FinalizerAlarm {
    /// Returns the alarm's name in `docs/monitoring.md`.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::InvalidSignature(..) => "invalid_signature",
            Self::NoMajority(_) | Self::OwnResultDiffers => "result_mismatch",
            Self::AuditFailed(_) => "audit_failed",
        }
    }
}
