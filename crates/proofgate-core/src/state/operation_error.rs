//! Why an operator's action was refused.

use proofgate_model::SettingsError;
use proofgate_proof::ParameterError;

use crate::{BankId, ConsortiumError, CoordinatorId, Principal, PublicKey, RangeError, SiteId};

/// Why an operation changed nothing.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum OperationError {
    #[error(transparent)]
    Unauthorized(#[from] super::AuthorityError),
    #[error("a model can be loaded only before round 1")]
    ModelAfterFirstRound,
    #[error(
        "the earlier rounds are not those of the loaded model, or have an invalid norm or step gain"
    )]
    InvalidPriorTraining,
    #[error("no model is loaded")]
    NoModel,
    #[error("no bank is enrolled")]
    NoBank,
    #[error(transparent)]
    InvalidSettings(#[from] RangeError),
    #[error(transparent)]
    InvalidTraining(#[from] SettingsError),
    #[error(transparent)]
    InvalidParameters(#[from] ParameterError),
    #[error("bank {0} is not enrolled")]
    NotEnrolled(BankId),
    #[error("the size of bank {0} is 0; expected a positive size")]
    ZeroSize(BankId),
    #[error(
        "every enrolled bank needs a size; {count} have none, the first of which is bank {first}"
    )]
    MissingSizes { first: BankId, count: usize },
    #[error(
        "the sizes would give the roster a total weight of {0}, whose sum can overflow the masking modulus; lower training.bits, or run `proofgate operator remove-sizes` first"
    )]
    TotalWeightOverflow(u32),
    #[error("bank {0} is enrolled with another key; rotate its key instead")]
    AlreadyEnrolled(BankId),
    #[error("key {key} of {owner} is not a valid Ed25519 key")]
    InvalidKey { owner: Principal, key: PublicKey },
    #[error("key {key} of {owner} is in use or revoked")]
    KeyInUse { owner: Principal, key: PublicKey },
    #[error("{0} is registered with another key; a new key needs a new id")]
    AlreadyRegistered(Principal),
    #[error("{node} is at site {site}; its site can change only while no round is in progress")]
    SiteInUse { node: Principal, site: SiteId },
    #[error("key {0} is not revoked")]
    KeyNotRevoked(PublicKey),
    #[error("{0}")]
    RecordedRefusal(String),
    #[error(
        "round {0} was not aborted: a coordinator has already signed its model, or its seal, after which an abort needs approvals"
    )]
    AbortDismissed(u64),
    #[error("{0} is not a node")]
    NotANode(Principal),
    #[error("the role {0} needs a site")]
    MissingSite(crate::OperatorRole),
    #[error("only a reader or an auditor has a list of tasks, and it names at least one")]
    InvalidTasks,
    #[error("revoking {0} would leave no majority of coordinators")]
    NoMajorityLeft(Principal),
    #[error(
        "another coordinator is being replaced or added; to cancel that, revoke the new coordinator"
    )]
    CommitteeChanging,
    #[error(
        "the change that adds coordinator {0} may be signed, and can no longer be cancelled; keep it running, and replace or revoke it once it is a member. If the change does not complete, evict the leader"
    )]
    AlreadyAdmitted(CoordinatorId),
    #[error("coordinator id {0} was already used; choose a new one")]
    CoordinatorIdUsed(CoordinatorId),
    #[error("coordinator {0} is not in the committee")]
    NotAMember(CoordinatorId),
    #[error(transparent)]
    InvalidConsortium(#[from] ConsortiumError),
    #[error("the reason has {length} bytes; the limit is {limit}")]
    ReasonTooLong { length: usize, limit: usize },
    #[error("round {0} has not ended")]
    NotEnded(u64),
    #[error("the promoted model is not the one that round {0} has certified")]
    UncertifiedModel(u64),
    #[error("the model of the rollback is not the one that round {0} has certified")]
    UncertifiedRollback(u64),
    #[error("the tag is {0:?}; expected 1 to 64 ASCII letters, digits, '-', '_' or '.'")]
    InvalidTag(String),
    #[error("one of the keys is that of the enrolled bank {0}; revoke that bank instead")]
    KeyEnrolled(BankId),
    #[error("round {0} is not in progress")]
    NotInProgress(u64),
    #[error("the operators' keys are pinned already; only a cluster of version 1 needs an upgrade")]
    AlreadyUpgraded,
    #[error(
        "a round has opened, or the roster or the settings have changed, since the upgrade was signed"
    )]
    StaleUpgrade,
    #[error(transparent)]
    InvalidTaskName(#[from] crate::InvalidTaskName),
    #[error("there is no task {0:?}")]
    UnknownTask(String),
    #[error("the task {0:?} exists already; the name of a finished task is not reused")]
    TaskExists(String),
    #[error("the task {0:?} is finished")]
    TaskFinished(String),
    #[error("the default task is neither created nor finished; pause it instead")]
    DefaultTask,
    #[error("the operation applies to the whole cluster, and names a task")]
    NotForOneTask,
    #[error(
        "the cluster has {} further tasks, which is the limit",
        crate::MAX_TASK_COUNT
    )]
    TooManyTasks,
    #[error(
        "a cluster that was founded by release 0.1 has only the default task; restore its export into a new cluster"
    )]
    NoTasksInVersion1,
    #[error("the committee has changed since the task was proposed; create it again")]
    StaleTask,
    #[error("the id of the task {0:?} is not derived from that name and this cluster")]
    InvalidTaskId(String),
    #[error(
        "the name {0:?} of an attachment is invalid; expected 1 to 128 ASCII letters, digits, `-`, `_` or `.`, not starting with `.`"
    )]
    InvalidAttachmentName(String),
    #[error("the attached setting {0:?} is not finite")]
    NonFiniteSetting(String),
    #[error("the task's attachments would have {length} bytes; the limit is {limit}")]
    AttachmentsTooLong { length: usize, limit: usize },
    #[error(
        "the cluster keeps every version of every attachment, and these would exceed its limit of {0} bytes"
    )]
    AttachmentQuotaExceeded(usize),
    #[error(
        "the task is no longer paused before round {0}, since another order came first; order or propose this again"
    )]
    RoundTaken(u64),
    #[error(
        "the task {0:?} still runs a round under the previous committee; wait for that round, or abort it, or finish the task"
    )]
    TaskBehindCommittee(String),
}
