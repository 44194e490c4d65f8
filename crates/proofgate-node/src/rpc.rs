//! The RPCs between nodes.

use std::sync::Arc;

use bytes::Bytes;
use ed25519_dalek::Signature;
use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use proofgate_core::{
    Announcement, BankSigned, BlobRef, Certificate, Committee, Endorsed, Header, Principal,
    PublicKey, Refusal, RoundId, Signed, SubmissionId, TaskId,
    closing::{BankPoll, UploadProgress},
    decision::{ClaimChecks, ClaimRequest, MAX_STATEMENT_BYTES, Verdicts},
    folding::FoldReply,
    retention::{Retention, Retentions},
    signer::{Attestation, ReleaseKey, Seal, SuccessorVote},
    state::{Command, Exclusions, FollowerSummary, Restart, RestartOrder, Subject},
};
use proofgate_proof::{MaskClaim, Projection};
use proofgate_proto::{MIB, SMALL_MESSAGE_BYTES, define_rpcs, status::Alarm};

pub use crate::history::{ObservationVersion, RecordUpdate, RecordVersion, SyncHistory};
pub use crate::raft::{CommandBatch, DiskOwner, LogId, RaftTypes, SnapshotMeta, Vote, WriteClaim};
pub use crate::sums::{BodySource, ComputeFold, FoldJob, ReduceRange, SumRange};
pub use crate::view::{IngestView, TaskView, View};
use crate::{schema, sums::MAX_RANGE_BYTES};

/// The limit of a message that holds a batch of log entries.
const LARGE_MESSAGE_BYTES: usize = 128 * MIB;

define_rpcs! {
    Heartbeat -> HeartbeatResponse, [Coordinator, Ingest, Verifier], MIB, 64 * MIB;
    GetCommitteeChanges -> CommitteeNews, [Coordinator, Ingest, Verifier], SMALL_MESSAGE_BYTES, MIB;
    ListRenewedClients -> Vec<Principal>, [Coordinator, Ingest], MIB, MIB;
    AdmitUpload -> Admission, [Coordinator, Ingest], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    ListHeldBodies -> Vec<(SubmissionId, bool)>, [Coordinator, Ingest], SMALL_MESSAGE_BYTES, 16 * MIB;
    IsPublicBlob -> bool, [Ingest], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    GetBankSilence -> u64, [Coordinator, Ingest], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    ProposeBatches -> u64, [Coordinator, Ingest], 8 * MIB, SMALL_MESSAGE_BYTES;
    TakeProofs -> Option<OfferedProofs>, [Coordinator, Verifier], 16 * MIB, 64 * MIB;
    LeaseWork -> Option<Lease>, [Coordinator, Verifier], SMALL_MESSAGE_BYTES, MIB;
    ReportVerdicts -> (), [Coordinator, Verifier], 16 * MIB, SMALL_MESSAGE_BYTES;

    PushResult -> (), [Coordinator], MIB, SMALL_MESSAGE_BYTES;
    FetchProofs -> Vec<Option<FetchedProof>>, [Coordinator, Verifier], 16 * 1_024, 64 * MIB;
    ReadBody -> Bytes, [Coordinator, Ingest, Verifier], SMALL_MESSAGE_BYTES, ReadBody::RANGE_BYTES + SMALL_MESSAGE_BYTES;
    SumRange -> Result<Bytes, Principal>, [Coordinator, Ingest], 64 * MIB, MAX_RANGE_BYTES + SMALL_MESSAGE_BYTES;
    ReduceRange -> Result<Bytes, Principal>, [Coordinator], 64 * MIB, MAX_RANGE_BYTES + SMALL_MESSAGE_BYTES;
    ComputeFold -> FoldReply, [Coordinator], 64 * MIB, SMALL_MESSAGE_BYTES;

    Propose -> u64, [Coordinator], LARGE_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    GetReadIndex -> u64, [Coordinator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    FlushHeaders -> bool, [Coordinator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    CheckMaskClaims -> Signed<ClaimChecks>, [Coordinator, Ingest], 32 * MIB, MAX_STATEMENT_BYTES;
    SignLogged -> Vec<(Subject, Signature)>, [Coordinator], MIB, 64 * MIB;
    VoteForSuccessor -> Signed<SuccessorVote>, [Coordinator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    AttestSuccessor -> Signed<Attestation>, [Coordinator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    GetWitnessedHead -> Option<proofgate_core::Digest>, [Coordinator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    RewriteOrderRecord -> (), [Coordinator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    AwaitSealSignature -> Signed<Seal>, [Coordinator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    AwaitCertificateSignature -> Signed<Certificate>, [Coordinator], SMALL_MESSAGE_BYTES, MIB;
    HasSignedModel -> bool, [Coordinator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    EncryptMaskSum -> Bytes, [Coordinator], SMALL_MESSAGE_BYTES, 2 * MIB;
    ReleaseMaskSum -> ReleaseKey, [Coordinator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    StoreBlob -> (), [Coordinator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    GetRestartOrder -> Option<Signed<RestartOrder>>, [Coordinator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    GetRestart -> Option<Restart>, [Coordinator], SMALL_MESSAGE_BYTES, proofgate_proto::operator::MAX_STATE_BYTES;
    SyncHistory -> Vec<RecordUpdate>, [Coordinator], MIB, 64 * MIB;
    ListHeldRounds -> HeldRoundList, [Coordinator], MIB, 256 * MIB;
    Join -> (), [Coordinator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;

    GetWriteClaim -> Option<WriteClaim>, [Coordinator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    RaftAppend -> (AppendResponse, WriteClaim), [Coordinator], LARGE_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    RaftVote -> (VoteResponse<RaftTypes>, WriteClaim), [Coordinator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    RaftTransfer -> (TransferLeaderResponse<RaftTypes>, WriteClaim), [Coordinator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    RaftSnapshot -> (SnapshotResponse<RaftTypes>, WriteClaim), [Coordinator], 64 * 1_024, SMALL_MESSAGE_BYTES;
}

/// Tells the leader that a node is up. Any other coordinator answers `Unavailable`.
#[derive(Clone, Debug, Default)]
pub struct Heartbeat {
    /// The sender's incarnation.
    pub incarnation: u64,
    /// The sender's load, or `None` from a verifier.
    pub ingest: Option<IngestLoad>,
    /// Whether banks' connections or headers wait for the sender.
    pub is_overloaded: bool,
    /// The sender's minimum recent round trip to the leader.
    pub round_trip_ms: u32,
    /// Whether the sender's signer cannot write a record, and so signs nothing.
    pub is_record_failing: bool,
    /// The sender's alarms.
    pub alarms: Vec<Alarm>,
    /// The version of the exclusions that the sender holds.
    pub exclusions_version: u64,
    /// The [`View::task_revision`] that the sender holds.
    pub task_revision: u64,
    /// The milliseconds by which each coordinator has answered the sender later than usual.
    pub coordinator_delays: Vec<(proofgate_core::CoordinatorId, u32)>,
}

/// Asks any coordinator for the committee changes after this version.
#[derive(Clone, Debug)]
pub struct GetCommitteeChanges(pub u32);

/// What one coordinator knows of the committee, and of the rounds that have ended.
#[derive(Clone, Debug)]
pub struct CommitteeNews {
    /// The requested changes.
    pub changes: Vec<Endorsed<Committee>>,
    /// The revoked coordinators, evicted ones included.
    pub revoked: Vec<proofgate_core::CoordinatorId>,
    /// What an ingest role must keep.
    pub retentions: Retentions,
    /// The Raft id of the coordinator's disk.
    pub raft_id: Option<u64>,
    /// Whether no leader has recently answered the coordinator's heartbeats.
    pub lacks_leader: bool,
}

/// Asks a coordinator which of these banks and operators have connected with a renewed certificate, each within
/// its number of milliseconds.
#[derive(Clone, Debug)]
pub struct ListRenewedClients(pub Vec<(Principal, u64)>);

/// Asks a coordinator for the order of the restart that [`GetRestart`] would return.
#[derive(Clone, Debug)]
pub struct GetRestartOrder(pub u32);

/// Asks a coordinator for the restart of an eviction after this epoch.
#[derive(Clone, Debug)]
pub struct GetRestart(pub u32);

/// The load of an ingest role.
#[derive(Clone, Debug, Default)]
pub struct IngestLoad {
    /// The address at which others reach it. A coordinator's is in the committee.
    pub address: Option<String>,
    /// The Raft id of a coordinator's disk.
    pub raft_id: Option<u64>,
    /// The number of uploads and replica writes in progress.
    pub upload_count: u32,
    /// Whether uploads are waiting for the service.
    pub is_backlogged: bool,
    /// Whether they wait for their admission, because a resource is saturated. A node that is stuck is only backlogged.
    pub is_saturated: bool,
    /// Whether banks have recently waited for a coordinator's CPU. Unlike a slow header, a slow leader cannot cause that.
    pub has_late_threads: bool,
    /// The open uploads from banks.
    pub uploads: Vec<UploadProgress>,
    /// The unfinished uploads whose connections have closed, each with the milliseconds since its last byte.
    pub closed_uploads: Vec<(SubmissionId, u32)>,
    /// The number of bodies that banks have sent to this process in full.
    pub completed_upload_count: u64,
    /// The latest polls of the banks whose bodies are missing.
    pub bank_polls: Vec<BankPoll>,
    /// The banks that download a model of each task, or a step toward one.
    pub downloading_banks: std::collections::BTreeMap<TaskId, Vec<proofgate_core::BankId>>,
    /// Whether its storage keeps it from taking the bodies of every round in progress.
    pub is_disk_failing: bool,
    /// Otherwise, the tasks whose bodies it cannot take.
    pub blocked_tasks: Vec<TaskId>,
    /// The space that a coordinator keeps free.
    pub disk_reserve: Option<DiskReserve>,
    /// Whether its disk has stalled recently.
    pub is_disk_slow: bool,
    /// The milliseconds by which each node that it copies to would be late with a body.
    pub copy_delays: Vec<(Principal, u32)>,
    /// The bytes of bodies that it receives per second.
    pub write_rate: u32,
    /// The idle cores of its machine, in thousandths.
    pub idle_millicores: u32,
    /// The time that its latest verdict of a round in progress has taken, or 0.
    pub verdict_latency_ms: u32,
}

/// The space that a coordinator needs for its log and its results. Any node on the same file system leaves it free.
#[derive(Clone, Copy, Debug)]
pub struct DiskReserve {
    /// The id that `statvfs` returns for its data directory.
    pub file_system_id: u64,
    /// The size of the space.
    pub byte_count: u64,
}

/// The leader's answer to a [`Heartbeat`].
#[derive(Clone, Debug)]
pub struct HeartbeatResponse {
    /// The leader's view.
    pub view: View,
    /// The exclusions and their version, if the sender has another.
    pub exclusions: Option<(u64, Exclusions)>,
    /// With the exclusions, a dedicated ingest node gets the keys of the enrolled banks and of the operators.
    pub client_keys: Vec<(proofgate_core::Principal, proofgate_core::PublicKey)>,
    /// It then also gets those among them that may read each task.
    pub task_clients: std::collections::BTreeMap<TaskId, std::collections::BTreeSet<Principal>>,
}

/// Asks a coordinator for the bodies of a round that the log lists at the caller, each with whether it is folded or refused.
#[derive(Clone, Debug)]
pub struct ListHeldBodies(pub RoundId);

/// Asks a coordinator whether ingest nodes may serve a blob of a task.
#[derive(Clone, Debug)]
pub struct IsPublicBlob(pub TaskId, pub BlobRef);

/// Asks an ingest role for the milliseconds since a bank's latest handshake, or `u64::MAX`. It is 0 after a recent call.
#[derive(Clone, Debug)]
pub struct GetBankSilence(pub proofgate_core::BankId);

/// Asks any coordinator whether the caller should store a body. The answer waits briefly for the header.
#[derive(Clone, Debug)]
pub struct AdmitUpload {
    /// The header.
    pub header: Arc<BankSigned<Header>>,
    /// Whether the answer may be [`Admission::Provisional`]. The caller has then checked the signature.
    pub may_precede_header: bool,
    /// The key of the bank that sends the body, or `None` if a node sends it.
    pub bank_key: Option<PublicKey>,
}

/// The answer to [`AdmitUpload`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// The header is in the log, and the round needs the body.
    Admitted,
    /// The header is not in the log, which would take it now.
    Provisional,
    /// The bank is not enrolled with that key.
    NotEnrolled,
    /// The header is not in the log.
    NotLogged,
    /// The submission is refused, or the body is stored already.
    NotNeeded,
}

/// Asks the leader to log an ingest role's batches. The response is the log index.
#[derive(Clone, Debug)]
pub struct ProposeBatches {
    /// The task whose state the commands change.
    pub task: TaskId,
    /// The batches, after the headers that they need.
    pub commands: Vec<Command>,
}

/// Gives a holder the verdicts on the proofs of the previous call, and waits for further proofs.
#[derive(Clone, Debug)]
pub struct TakeProofs(pub Option<ProofVerdicts>);

/// The proofs of the bodies that a holder has just stored.
#[derive(Clone, Debug)]
pub struct OfferedProofs {
    /// Their round.
    pub round: RoundId,
    /// Each header, with its proof unless the body is corrupt.
    pub proofs: Vec<(Arc<BankSigned<Header>>, Option<FetchedProof>)>,
}

/// What a verifier has found about the proofs that it took together.
#[derive(Clone, Debug)]
pub struct ProofVerdicts {
    /// The verdicts.
    pub verdicts: Arc<Signed<Verdicts>>,
    /// The mask claims of each verdict, by subset; none for a refusal.
    pub claims: Vec<Vec<MaskClaim>>,
    /// The submissions whose bytes were not usable.
    pub released: Vec<SubmissionId>,
}

/// Waits briefly for submissions to verify.
#[derive(Clone, Debug)]
pub struct LeaseWork {
    /// The verifier's incarnation.
    pub incarnation: u64,
    /// Whether the verifier checks no proof of a holder until it has answered the lease. Such a call does not wait.
    pub is_drained: bool,
}

/// Submissions to verify. A lease without any asks the verifier to call again once it is drained.
#[derive(Clone, Debug)]
pub struct Lease {
    /// Their round.
    pub round: RoundId,
    /// The submissions.
    pub submissions: Vec<LeasedSubmission>,
}

/// One submission of a lease.
#[derive(Clone, Debug)]
pub struct LeasedSubmission {
    /// Its header.
    pub header: Arc<BankSigned<Header>>,
    /// The holder whose projection to use. With `None`, the verifier projects the whole body itself.
    pub source: Option<Principal>,
    /// The live holders of its body.
    pub holders: Vec<Principal>,
}

/// Returns the result of a lease of this round.
#[derive(Clone, Debug)]
pub struct ReportVerdicts(pub RoundId, pub ProofVerdicts);

/// Asks a holder for what a verifier needs of each body. A missing or corrupt body gives `None`.
#[derive(Clone, Debug)]
pub struct FetchProofs {
    /// The round.
    pub round: RoundId,
    /// The submissions.
    pub submissions: Vec<SubmissionId>,
}

/// Asks a holder for a range of a body, so that a verifier or an adder can check the bytes itself.
#[derive(Clone, Debug)]
pub struct ReadBody {
    /// The round.
    pub round: RoundId,
    /// The submission.
    pub submission: SubmissionId,
    /// The start of the range.
    pub offset: u64,
}

impl ReadBody {
    /// The length of the range, except at the end of the body.
    pub const RANGE_BYTES: usize = 4 * MIB;
}

/// What a verifier needs of one body.
#[derive(Clone, Debug)]
pub struct FetchedProof {
    /// The commitment and the proof.
    pub bytes: Bytes,
    /// The projection of the masked update, unless the body is malformed.
    pub projection: Result<Projection, Refusal>,
}

/// Tells a serving node of a round's result.
#[derive(Clone, Debug)]
pub enum PushResult {
    /// The caller has audited this aggregate. The node copies it, but serves none of it yet.
    Audited(BlobRef),
    /// Banks may get this certificate. The committee changes verify it.
    Certified(Vec<Endorsed<Committee>>, Arc<Endorsed<Certificate>>),
}

/// Asks the leader to commit commands. The response is the log index.
#[derive(Clone, Debug)]
pub struct Propose(pub Vec<Command>);

/// Asks the leader for the index that a linearizable read must wait for.
#[derive(Clone, Debug)]
pub struct GetReadIndex;

/// Waits until the headers that a coordinator has received are in the log. The response says
/// whether it is overloaded.
#[derive(Clone, Debug)]
pub struct FlushHeaders;

/// Asks a holder of subset keys to sign which claims hold.
#[derive(Clone, Debug)]
pub struct CheckMaskClaims {
    /// The round.
    pub round: RoundId,
    /// The claims.
    pub request: ClaimRequest,
}

/// Asks a coordinator to sign statements that lack a majority in its own log.
#[derive(Clone, Debug)]
pub struct SignLogged {
    /// The coordinator first applies the log up to this index.
    pub min_log_index: u64,
    /// The statements. Other calls in progress cover any others.
    pub subjects: Vec<Subject>,
    /// What a signature on the next committee needs.
    pub successor_votes: Vec<Signed<SuccessorVote>>,
}

/// Asks a member of the latest committee to vote for the proposed one.
#[derive(Clone, Debug)]
pub struct VoteForSuccessor {
    /// The coordinator first applies the log up to this index.
    pub min_log_index: u64,
    /// Those of a majority of the proposed committee.
    pub attestations: Vec<Signed<Attestation>>,
}

/// Asks a member of the proposed committee for its attestation, once it has applied the log up to this index.
#[derive(Clone, Copy, Debug)]
pub struct AttestSuccessor(pub u64);

/// Asks a coordinator what it keeps of the task for the followers of archives.
#[derive(Clone, Debug)]
pub struct ListHeldRounds {
    /// The rounds that the caller holds.
    pub known_rounds: Vec<u64>,
}

/// The answer to [`ListHeldRounds`].
#[derive(Clone, Debug)]
pub struct HeldRoundList {
    /// The active followers.
    pub followers: Vec<FollowerSummary>,
    /// Those of the held rounds that are not `known_rounds`.
    pub announcements: Vec<Arc<Endorsed<Announcement>>>,
}

/// Has a coordinator write its order record again, which shows that it can record a further order.
#[derive(Clone, Copy, Debug)]
pub struct RewriteOrderRecord;

/// Asks a coordinator for the head of its order record, unless that may lack an order that it has confirmed.
#[derive(Clone, Copy, Debug)]
pub struct GetWitnessedHead;

/// Waits briefly for a coordinator's signature on the seal of this round.
#[derive(Clone, Copy, Debug)]
pub struct AwaitSealSignature(pub u64);

/// Waits briefly for a coordinator's signature on the model of this round.
#[derive(Clone, Copy, Debug)]
pub struct AwaitCertificateSignature(pub u64);

/// Asks whether a coordinator's signature on a model of this round may have left it.
#[derive(Clone, Copy, Debug)]
pub struct HasSignedModel(pub u64);

/// Asks a holder of subset keys for one shard of the encrypted total of their masks.
#[derive(Clone, Debug)]
pub struct EncryptMaskSum {
    /// Names the accepted set of a closed round, which may still grow.
    pub seal: Seal,
    /// The subsets, in ascending order.
    pub subsets: Vec<u32>,
    /// The index of the shard.
    pub shard: u32,
}

/// Asks for the key of an [`EncryptMaskSum`] over the sealed set.
#[derive(Clone, Debug)]
pub struct ReleaseMaskSum {
    /// The seal of the current round, which a majority must have signed. If it has no signature, the
    /// holder waits briefly until it has collected them itself.
    pub seal: Endorsed<Seal>,
    /// The subsets.
    pub subsets: Vec<u32>,
}

/// Asks a coordinator to copy a blob from the caller and make it durable.
#[derive(Clone, Debug)]
pub struct StoreBlob(pub BlobRef);

/// Asks the leader to replicate the log to a new disk, and then to make it the caller's vote.
#[derive(Clone, Debug)]
pub struct Join {
    /// The Raft id of the disk.
    pub raft_id: u64,
    /// Whether the caller has the log and the model.
    pub has_caught_up: bool,
    /// The number of evictions in the disk's log, unless it is empty.
    pub epoch: Option<u32>,
}

/// Asks for the highest claim that a peer has seen from the caller's disk with this Raft id.
#[derive(Clone, Copy, Debug)]
pub struct GetWriteClaim(pub u64);

/// Binds a Raft message to two disks. Each response ends with the responder's claim.
#[derive(Clone, Copy, Debug)]
pub struct Envelope {
    /// The sender's Raft id and write count.
    pub sender: WriteClaim,
    /// The Raft id that the message is for.
    pub target: u64,
    /// The highest claim that the sender has seen from `target`.
    pub target_claim: Option<WriteClaim>,
}

/// Raft's AppendEntries, and whether the call with the preceding entries may still be on its way.
#[derive(Debug)]
pub struct RaftAppend(pub Envelope, pub AppendEntriesRequest<RaftTypes>, pub bool);

/// The answer to [`RaftAppend`].
#[derive(Debug)]
pub enum AppendResponse {
    /// The log matches up to this entry.
    Matched(Option<LogId>),
    /// The log does not hold this entry.
    Conflict(LogId),
    /// The responder has seen a higher vote.
    HigherVote(Vote),
}

/// Raft's RequestVote.
#[derive(Debug)]
pub struct RaftVote {
    /// The disks.
    pub envelope: Envelope,
    /// The request.
    pub request: VoteRequest<RaftTypes>,
    /// Whether it only asks if a vote would be granted.
    pub is_pre_vote: bool,
}

/// Hands over leadership.
#[derive(Debug)]
pub struct RaftTransfer(pub Envelope, pub TransferLeaderRequest<RaftTypes>);

/// Starts Raft's InstallSnapshot; the snapshot follows in chunks.
#[derive(Debug)]
pub struct RaftSnapshot(pub Envelope, pub Vote, pub SnapshotMeta);

proofgate_core::include_conversions!("node");
