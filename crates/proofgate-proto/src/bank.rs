//! The RPCs of a bank.
//!
//! A submission is one loop: call [`Submit`] until it returns an outcome, and [`Upload`] the body
//! at the start and whenever it returns [`Progress::NeedsBody`]. Any coordinator serves any call.

use std::sync::Arc;

use bytes::Bytes;
use proofgate_core::{
    Announcement, BankSigned, Certificate, Commitment, Committee, Digest, Endorsed, Header,
    Outcome, Refusal, RefusalNotice, RoundId, Signed, SubmissionId,
    decision::MAX_STATEMENT_BYTES,
    state::MAX_COMMITMENT_MESSAGE_BYTES,
    state::{Order, Phase, PromotionRecord},
};
pub use proofgate_model::MAX_INLINE_MODEL_BYTES;
use proofgate_transport::Endpoint;

use crate::{
    MIB, SMALL_MESSAGE_BYTES,
    blob::{ReadBlob, SubscribeToResult},
    define_rpcs,
    link_probe::{
        GetRoundRequirements, NodeClock, ProbeDownload, ProbeUpload, RoundRequirements, UploadRate,
    },
    renewal::GetRenewals,
    schema,
    upload::{Upload, UploadStatus},
};

/// The longest that a call waits for a change; a larger `wait_ms` is reduced to it.
pub const MAX_WAIT_MS: u32 = 30_000;
/// The most certificates that [`ListCertificates`] returns. One with a full report takes under 8 KiB.
pub const MAX_CERTIFICATE_COUNT: usize = 500;

define_rpcs! {
    GetRound -> RoundInfo, [Bank, Operator], SMALL_MESSAGE_BYTES, MIB;
    Commit -> Result<(), Refusal>, [Bank], MAX_COMMITMENT_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    Submit -> Progress, [Bank], MAX_COMMITMENT_MESSAGE_BYTES, MIB;
    SignRefusal -> Option<Signed<RefusalNotice>>, [Bank], MAX_COMMITMENT_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    RelayRefusal -> Option<Signed<RefusalNotice>>, [Bank, Coordinator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    HasLeftUnsealed -> bool, [Bank], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    GetOutcomes -> Result<Vec<(Digest, Option<Outcome>)>, Refusal>, [Bank], SMALL_MESSAGE_BYTES, MIB;
    GetRevocation -> Revocation, [Bank], SMALL_MESSAGE_BYTES, MIB;
    SignRevocation -> Option<Signed<RefusalNotice>>, [Bank], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    ListTasks -> TaskList, [Bank, Operator], SMALL_MESSAGE_BYTES, 16 * MIB;
    GetRoundRequirements -> RoundRequirements, [Bank], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    ProbeDownload -> NodeClock, [Bank], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    ProbeUpload -> UploadRate, [Bank, Coordinator, Ingest], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    AwaitCertificate -> RoundEnd, [Bank, Operator], SMALL_MESSAGE_BYTES, MIB;
    ListCertificates -> Vec<Arc<Endorsed<Certificate>>>, [Bank, Operator], SMALL_MESSAGE_BYTES, 4 * MIB;
    ListOrders -> Vec<Arc<Signed<Order>>>, [Bank, Operator], SMALL_MESSAGE_BYTES, 128 * MIB;
    GetAnnouncement -> Result<Arc<Endorsed<Announcement>>, Refusal>, [Bank, Operator], SMALL_MESSAGE_BYTES, MIB;
    GetPromotion -> PromotionAnswer, [Bank, Operator], SMALL_MESSAGE_BYTES, MIB;
    GetRenewals -> Vec<String>, [Bank, Operator, Ingest, Verifier, Coordinator], 8 * SMALL_MESSAGE_BYTES, MIB;
    Upload -> UploadStatus, [Bank, Ingest, Coordinator], SMALL_MESSAGE_BYTES, 2 * MAX_STATEMENT_BYTES;
    ReadBlob -> (), [Bank, Operator, Ingest, Coordinator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    SubscribeToResult -> Arc<Endorsed<Certificate>>, [Bank], SMALL_MESSAGE_BYTES, MIB;
    ReadProof -> Bytes, [Bank, Operator, Coordinator], SMALL_MESSAGE_BYTES, 16 * MIB;
}

pub use crate::tasks::{ListTasks, TaskList, TaskPhase, TaskSummary};

/// Asks a coordinator for the current round. This is a linearizable read.
#[derive(Clone, Debug)]
pub struct GetRound {
    /// Waits until a round with at least this number is announced.
    pub min_round: u64,
    /// Answers after this time in any case.
    pub wait_ms: u32,
    /// The version of the latest committee that the caller knows.
    pub committee_version: u32,
}

/// The state of the cluster, as a bank needs it.
#[derive(Clone, Debug)]
pub struct RoundInfo {
    /// Whether the task is finished, and its last round has ended. Nobody has signed this.
    pub is_task_finished: bool,
    /// The committee changes that the caller does not know yet.
    pub committee_changes: Vec<Endorsed<Committee>>,
    /// The round that is announced and not yet certified.
    pub current: Option<CurrentRound>,
    /// The certificate of the latest ended round.
    pub latest_certificate: Option<Arc<Endorsed<Certificate>>>,
    /// Every node that serves [`ReadBlob`], best first. The ingest roles among them serve [`ReadProof`].
    pub sources: Vec<Endpoint>,
    /// The nodes to which the calling bank should [`Upload`] its next body, best first.
    pub upload_targets: Vec<Endpoint>,
}

/// A round in progress.
#[derive(Clone, Debug)]
pub struct CurrentRound {
    /// The announcement.
    pub announcement: Arc<Endorsed<Announcement>>,
    /// The phase.
    pub phase: Phase,
    /// The time until the deadline. The deadline can move later, never earlier.
    pub remaining_ms: u64,
    /// The part of `remaining_ms` and of the elapsed time that extensions added.
    pub extension_ms: u64,
    /// Whether the calling bank is on the round's roster. A bank enrolled during a round joins the next.
    pub is_on_roster: bool,
    /// The round's setting of that name, in bytes per second.
    pub min_upload_rate: u32,
    /// The least time for which a silent bank is awaited after the deadline.
    pub silence_timeout_ms: u64,
    /// The time after the deadline by which an upload that outlasts the body window must be able to finish.
    pub upload_limit_ms: u64,
    /// The time from the arrival of the request until `remaining_ms` was read. Release 0.3 leaves it out.
    pub waited_ms: Option<u64>,
}

/// Asks a coordinator to sign the latest promotion to a tag. This is a linearizable read.
#[derive(Clone, Debug)]
pub struct GetPromotion {
    /// The tag.
    pub tag: String,
    /// Waits until the tag has had this many promotions.
    pub min_number: u64,
    /// Answers after this time in any case.
    pub wait_ms: u32,
    /// The version of the latest committee that the caller knows.
    pub committee_version: u32,
}

/// The answer to [`GetPromotion`].
#[derive(Clone, Debug)]
pub struct PromotionAnswer {
    /// The committee changes that the caller does not know yet.
    pub committee_changes: Vec<Endorsed<Committee>>,
    /// The latest promotion, if the tag has one.
    pub record: Option<Signed<PromotionRecord>>,
    /// Every node that serves [`ReadBlob`], best first.
    pub sources: Vec<Endpoint>,
}

/// Logs a commitment ahead of its header.
#[derive(Clone, Debug)]
pub struct Commit(pub Arc<BankSigned<Commitment>>);

/// Logs a header unless it is known, and returns the progress of its submission.
#[derive(Clone, Debug)]
pub struct Submit {
    /// The header.
    pub header: Arc<BankSigned<Header>>,
    /// The commitment. It may be left out once a call has confirmed that it is in the log.
    pub commitment: Option<Arc<BankSigned<Commitment>>>,
    /// The log index of the latest upload, or 0.
    pub min_log_index: u64,
    /// The longest to wait before answering [`Progress::Pending`].
    pub wait_ms: u32,
    /// Whether an [`Upload`] is in progress, so that the answer should not be [`Progress::NeedsBody`].
    pub is_uploading: bool,
    /// The bank's round-trip time, which lengthens the wait for it after the deadline. Without one,
    /// it counts as distant.
    pub round_trip_ms: Option<u32>,
}

/// The progress of a submission. Unless it is refused, its header is in the log and on time.
#[derive(Clone, Debug)]
pub enum Progress {
    /// No reachable node stores the body. Upload it to one of these, best first.
    NeedsBody(Vec<Endpoint>),
    /// The body is being uploaded, or awaits a decision.
    Pending,
    /// The final answer.
    Decided(Outcome),
}

/// Asks a coordinator to sign its own refusal of a header; `None` if it has none. This is a linearizable read.
#[derive(Clone, Debug)]
pub struct SignRefusal {
    /// The header.
    pub header: Arc<BankSigned<Header>>,
    /// The commitment that was sent with it.
    pub commitment: Option<Arc<BankSigned<Commitment>>>,
}

/// Asks a coordinator for the refusal of a header by another one, which the bank cannot reach; `None` if that one
/// has none.
#[derive(Clone, Debug)]
pub struct RelayRefusal {
    /// The header.
    pub header: Arc<BankSigned<Header>>,
    /// The id of the coordinator that signs.
    pub signer: u32,
}

/// Asks whether a coordinator has moved past a round, and is certain that it has not sealed it.
#[derive(Clone, Copy, Debug)]
pub struct HasLeftUnsealed {
    /// The round.
    pub round: u64,
}

/// Asks for the operators' chain, oldest order first. This is a linearizable read.
#[derive(Clone, Debug, Default)]
pub struct ListOrders {
    /// The number of first orders to leave out, which the caller has.
    pub skipped_count: u64,
}

/// Asks for the digest and, if decided, the outcome of each of the caller's headers in a round.
/// This is a linearizable read.
#[derive(Clone, Debug)]
pub struct GetOutcomes {
    /// The round.
    pub round: u64,
}

/// Asks whether the caller's key is revoked. This is a linearizable read. A revoked key may make only
/// this call, [`SignRefusal`] and [`SignRevocation`].
#[derive(Clone, Debug)]
pub struct GetRevocation {
    /// A header that the caller may have sent, signed with the caller's key.
    pub header: Option<Arc<BankSigned<Header>>>,
}

/// The answer to [`GetRevocation`].
#[derive(Clone, Debug)]
pub enum Revocation {
    /// The log has no revocation of the key.
    NotRevoked,
    /// The key is revoked. The outcome of the header is absent while it is undecided, and once its
    /// round is no longer retained.
    Revoked(Option<Outcome>),
}

/// Asks a coordinator to sign [`RefusalNotice::from_revocation`] of the caller's key; `None` if the key is
/// not revoked. This is a linearizable read.
#[derive(Clone, Debug)]
pub struct SignRevocation;

/// Waits for the certificate of a round.
#[derive(Clone, Debug)]
pub struct AwaitCertificate {
    /// The round.
    pub round: u64,
    /// The longest to wait before answering [`RoundEnd::Pending`].
    pub wait_ms: u32,
    /// The log index of the latest upload, or 0.
    pub min_log_index: u64,
    /// The version of the latest committee that the caller knows.
    pub committee_version: u32,
}

/// The answer to [`AwaitCertificate`].
#[derive(Clone, Debug)]
pub enum RoundEnd {
    /// The round has not ended. These nodes serve [`ReadBlob`] and are up, best first.
    Pending(Vec<Endpoint>),
    /// No reachable node stores the caller's accepted body. Upload it again to one of these.
    NeedsBody(Vec<Endpoint>),
    /// The round has ended.
    Certified {
        /// The committee changes that the caller does not know yet.
        committee_changes: Vec<Endorsed<Committee>>,
        /// The certificate.
        certificate: Arc<Endorsed<Certificate>>,
        /// The certified model, if it has at most [`MAX_INLINE_MODEL_BYTES`].
        model: Option<Bytes>,
        /// The nodes that serve [`ReadBlob`] and are up, best first.
        sources: Vec<Endpoint>,
    },
}

/// Asks for up to [`MAX_CERTIFICATE_COUNT`] consecutive certificates. This is a linearizable read.
#[derive(Clone, Debug)]
pub struct ListCertificates {
    /// The round of the first one.
    pub first_round: u64,
}

/// Asks for the announcement of the current or a retained round.
#[derive(Clone, Debug)]
pub struct GetAnnouncement {
    /// The round.
    pub round: u64,
}

/// Reads the commitment and the proof of a submission in a round with `retain_proofs`.
/// A node that does not store it answers `NotFound`.
#[derive(Clone, Debug)]
pub struct ReadProof {
    /// The round.
    pub round: RoundId,
    /// The submission.
    pub submission: SubmissionId,
}

proofgate_core::include_conversions!("bank");
