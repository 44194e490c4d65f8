//! The history format. Events may come in any order and from several machines.
//!
//! All times are seconds on one time base, such as Unix time. All hashes are lowercase hexadecimal.

use serde::{Deserialize, Serialize};

use crate::{Bounds, InitialModel, ModelFileVersion, ServerStep, Update};

/// The version of the history format and of the update generator.
pub const HISTORY_VERSION: u32 = 1;

/// One line of a history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// When the recorder observed the event.
    pub time_s: f64,
    /// What it observed.
    #[serde(flatten)]
    pub kind: EventKind,
}

/// What a recorder observes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[allow(missing_docs, reason = "the payload types carry the documentation")]
pub enum EventKind {
    Run(Box<Run>),
    Announcement(Box<Announcement>),
    Submission(Submission),
    Answer(Answer),
    Certificate(Box<Certificate>),
    ModelRead(ModelRead),
    LatestRead(LatestRead),
    Extension(Extension),
    Fault(Fault),
    Recovery(Recovery),
    BankOutage(BankOutage),
    AbortOrder(AbortOrder),
    Failure(Failure),
    Scan(Scan),
    Resources(Resources),
    Traffic(Traffic),
    BodyBytes(BodyBytes),
    BodyExpiry(BodyExpiry),
    /// The recorder stopped waiting for answers.
    End,
}

/// The parameters of the run. A history has at least one, and all are equal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// [`HISTORY_VERSION`].
    pub version: u32,
    /// The number of coordinators.
    pub coordinator_count: u32,
    /// The number of banks. Turnaround waits for a [`ModelRead`] from 99% of them.
    pub bank_count: u32,
    /// The number of rounds that the workload lists.
    pub round_count: u64,
    /// The model that the history's first round announces.
    pub initial_model: InitialModel,
    /// The version of that model's file.
    #[serde(default)]
    pub model_file_version: ModelFileVersion,
    /// The banks' sizes; absent if every bank has weight 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sizes: Option<crate::Sizes>,
    /// The behaviors that the workload lists. Each must occur in a [`Submission`].
    pub planned_behaviors: Vec<Behavior>,
    /// The number of faults that the workload lists. Each index below it must occur in a [`Fault`].
    pub planned_fault_count: u32,
    /// Whether faults that the history does not list may have taken a majority down. If so, stalls are no violation.
    /// Unlisted faults of a minority need no flag.
    pub has_unlisted_outages: bool,
    /// The number of ended rounds whose outcomes the service keeps.
    #[serde(default = "get_default_retained_rounds")]
    pub retained_rounds: u64,
    /// The limits of what the history's times can prove.
    pub tolerances: Tolerances,
}

fn get_default_retained_rounds() -> u64 {
    12
}

/// The limits of what the history's times can prove.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tolerances {
    /// The largest difference between the clocks of two recorders.
    pub clock_skew_s: f64,
    /// A submission is on time if sending starts this long, plus `clock_skew_s`, before the deadline.
    pub transit_s: f64,
    /// The run is invalid if over 1% of a round's submissions start this long after their scheduled time.
    pub schedule_delay_s: f64,
    /// The time that a restarted node needs to serve again, or to rejoin after the loss of its disk.
    pub recovery_s: f64,
    /// The longest time without progress while a majority works, besides extensions and the transfer of a body.
    #[serde(default = "get_default_stall_s")]
    pub stall_s: f64,
}

fn get_default_stall_s() -> f64 {
    30.0
}

impl Default for Tolerances {
    fn default() -> Self {
        Self {
            clock_skew_s: 0.05,
            transit_s: 0.1,
            schedule_delay_s: 1.0,
            recovery_s: 10.0,
            stall_s: get_default_stall_s(),
        }
    }
}

/// A round's announcement. Record one for every round, empty ones included; several recorders may each record it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Announcement {
    /// The round number.
    pub round: u64,
    /// The scheduled deadline, without extensions. The earliest recorded value counts.
    pub deadline_s: f64,
    /// The announced parameters.
    pub parameters: RoundParameters,
    /// The coordinators whose signatures the recorder verified.
    pub signers: Vec<u32>,
}

/// The part of an announcement that is equal for all its readers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoundParameters {
    /// The hash of the model that the round starts from.
    pub model_hash: String,
    /// The number of coordinates of an update.
    pub dimension: usize,
    /// The limits of an update.
    pub bounds: Bounds,
    /// The real value of the integer 1.
    pub scale: f64,
    /// How the aggregate changes the model.
    pub server_step: ServerStep,
    /// The bits per coordinate of the block code, up to version 3 of the rules.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub step_bits: Option<u8>,
    /// Whether the sum may be rounded to the bins of the compact step.
    #[serde(default)]
    pub has_step_budget: bool,
    /// With fewer accepted updates, the round is aborted.
    pub min_participants: usize,
}

/// A bank starts to send a submission, at the event's time. Resends need no event.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Submission {
    /// The round that the submission names.
    pub round: u64,
    /// The sender.
    pub bank: u32,
    /// Distinguishes the submissions of one bank in one round: the digest, or any other label.
    pub id: String,
    /// When the bank was scheduled to start sending.
    pub scheduled_s: f64,
    /// What the bank did in this submission.
    pub behavior: Behavior,
    /// The plain update that was masked. Required unless the behavior must be refused.
    pub update: Option<Update>,
    /// What the bank's link adds, if it is slow or distant.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub link: Option<LinkTimes>,
    /// The library's advice, if the bank followed it instead of a schedule.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub advice: Option<Advice>,
    /// How much later the bank sent because it waited for the service.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub service_delay: Option<ServiceDelay>,
}

/// The share of the service in the time at which a bank sent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServiceDelay {
    /// The deadline from which the bank derived `scheduled_s`. It is late if the bank learned of the round late.
    pub known_deadline_s: f64,
    /// By how much the wait for the round and its model postponed the sending beyond `scheduled_s`.
    pub wait_s: f64,
}

/// The times of a bank that trains for as long as its library advises.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Advice {
    /// The announced duration of the round.
    pub round_duration_s: f64,
    /// When the library advised to stop training.
    pub training_deadline_s: f64,
    /// When the bank started to prove.
    pub proving_start_s: f64,
}

/// An outage of one bank has ended, at the event's time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BankOutage {
    /// The round in which it started.
    pub round: u64,
    /// The bank.
    pub bank: u32,
    /// What failed.
    pub kind: OutageKind,
    /// When it started.
    pub start_s: f64,
    /// Whether a coordinator is known to have answered the bank's header for `round` before `start_s`.
    pub is_header_logged: bool,
}

/// What fails in a [`BankOutage`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OutageKind {
    /// The link drops every packet, and closes no connection.
    PacketLoss,
    /// The bank's process is suspended.
    Pause,
    /// The bank's process is killed. A new one starts with the same state directory.
    Restart,
}

/// The effect of a bank's link on one submission.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkTimes {
    /// The header needs this time in addition to [`Tolerances::transit_s`].
    pub header_transit_s: f64,
    /// Whether the link cannot deliver the body within the body window.
    pub is_too_slow: bool,
}

/// What a bank does in one submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Behavior {
    /// Follows the protocol.
    Honest,
    /// Proves an update above the L2 bound.
    OverNorm,
    /// Proves an update above the coordinate bound.
    OverCoordinate,
    /// Proves against another model hash.
    StaleModel,
    /// Resends an earlier round's commitment and proof.
    Replay,
    /// Sends another bank's commitment and proof.
    StolenProof,
    /// Commits to one update and sends another.
    SwappedUpdate,
    /// Flips one bit of a valid proof, outside the tags of its mask claims.
    CorruptProof,
    /// Sends several valid updates, each recorded as its own submission.
    Equivocate,
    /// Sends a valid update after it has observed that the round is closed.
    Late,
    /// Commits and never submits. Needs no answer.
    CommitOnly,
    /// Honest, with a slow upload.
    SlowUpload,
    /// Honest; disconnects and then asks for the outcome.
    Disconnect,
    /// Honest, with a burst of extra requests.
    Flood,
    /// Commits with a blinder that does not follow from its seeds.
    WrongBlinder,
    /// Masks with values that do not follow from its seeds.
    WrongMask,
    /// Sends its header and a part of its body, and is then silent until the round has ended.
    AbandonUpload,
    /// Sends a valid update as late and as slowly as the service allows.
    TrickleUpload,
    /// Honest; loses its connections twice during the upload.
    InterruptedUpload,
    /// Honest; cannot upload again once it has its receipt.
    ExitAfterReceipt,
    /// Any other invalid submission. It must be refused, for any reason.
    OtherInvalid,
}

impl Behavior {
    /// Whether a bank with this behavior follows the protocol and does not delay the round on purpose.
    pub fn is_honest(self) -> bool {
        matches!(
            self,
            Self::Honest
                | Self::SlowUpload
                | Self::Disconnect
                | Self::Flood
                | Self::InterruptedUpload
                | Self::ExitAfterReceipt
        )
    }

    /// Whether the service must accept an on-time submission with this behavior.
    pub fn is_entitled(self) -> bool {
        self.is_honest() || self == Self::TrickleUpload
    }

    /// Whether the service may accept a submission with this behavior.
    pub fn is_acceptable(self) -> bool {
        self.is_honest() || matches!(self, Self::Equivocate | Self::TrickleUpload)
    }

    /// Whether a bank with this behavior may send its whole submission again.
    pub fn can_resend(self) -> bool {
        !matches!(
            self,
            Self::CommitOnly | Self::AbandonUpload | Self::TrickleUpload | Self::ExitAfterReceipt
        )
    }
}

/// A final answer to a submission or to a resend of it. "Retry" is no answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    /// The submission's round.
    pub round: u64,
    /// The submission's bank.
    pub bank: u32,
    /// The submission's id.
    pub id: String,
    /// The receipt or the refusal.
    pub outcome: Outcome,
}

/// The content of an [`Answer`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// A receipt for exactly this submission.
    Accepted {
        /// The coordinators whose signatures the bank verified.
        signers: Vec<u32>,
    },
    /// A refusal.
    Refused {
        /// The reason's name in `docs/architecture.md`, such as `invalid_proof`.
        reason: String,
    },
}

/// A round's certificate. Record it as soon as it is seen; it may be recorded again, with or without the optional fields.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Certificate {
    /// The round number.
    pub round: u64,
    /// The hash by which the next certificate names this one.
    pub hash: String,
    /// The hash of the previous certificate. Ignored in the history's first round.
    pub previous_hash: String,
    /// The hash of the model after the round.
    pub model_hash: String,
    /// Why the round was aborted; `None` if it was published.
    pub abort_reason: Option<AbortReason>,
    /// The number of updates in the aggregate, if the service states it.
    pub participant_count: Option<usize>,
    /// The banks in the aggregate, if the service lists them.
    pub participants: Option<Vec<u32>>,
    /// [`hash_aggregate`](crate::hash_aggregate) of the published integer sum, if the service discloses it.
    pub aggregate_hash: Option<String>,
    /// The coordinators whose signatures the recorder verified.
    pub signers: Vec<u32>,
}

/// Why a round was aborted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AbortReason {
    /// Fewer than `min_participants` updates were accepted.
    TooFewParticipants,
    /// An accepted update was lost beyond recovery.
    DataLost,
    /// The operator aborted the round.
    Operator,
}

/// An operator starts to order the abort of a round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AbortOrder {
    /// The round number.
    pub round: u64,
}

/// A program of the product has failed, although no fault was injected for that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    /// What failed.
    pub kind: FailureKind,
    /// The node or client, and the error.
    pub message: String,
}

/// What fails in a [`Failure`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    /// A node's process ended by itself.
    NodeExit,
    /// The library of a bank or an operator returned an error other than a refusal or a timeout.
    ClientError,
    /// A wait for the service timed out, such as for a model or for a coordinator to be ready. An outage excuses it.
    Timeout,
}

/// A bank holds the verified model that results from `round`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ModelRead {
    /// The round whose certificate names the model.
    pub round: u64,
    /// The reader.
    pub bank: u32,
    /// The SHA-256 of the bytes that the bank holds.
    pub model_hash: String,
}

/// The response, at the event's time, to the linearizable read "which round is the latest certified one".
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LatestRead {
    /// When the request started.
    pub started_s: f64,
    /// The latest certified round; 0 if there is none.
    pub round: u64,
}

/// The service reports that it has extended a round's deadline. The largest value counts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Extension {
    /// The round number.
    pub round: u64,
    /// The sum of the round's extensions so far.
    pub extension_s: f64,
}

/// A service node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Node {
    /// The coordinator with this id.
    Coordinator(u32),
    /// The dedicated ingest node with this id.
    Ingest(u32),
    /// The verifier with this id.
    Verifier(u32),
}

/// A fault has taken effect. It lasts until the [`Recovery`] with the same index, if there is one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// The fault's index in the workload, from 0. Other faults take any unused index.
    pub index: u32,
    /// What was done.
    pub action: FaultAction,
    /// The nodes that it was done to.
    pub nodes: Vec<Node>,
}

/// What a fault does to each of its nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    /// SIGKILL; the disk survives.
    Kill,
    /// SIGSTOP.
    Pause,
    /// The node reaches no other service node, not even those of the same fault.
    Partition,
    /// SIGKILL; the disk is emptied.
    Wipe,
    /// SIGKILL; the disk is replaced by an old copy.
    Rollback,
    /// Any fault under which the node may or may not work, such as a partial partition or a full disk.
    Degrade,
    /// SIGSTOP for a part of every period.
    Stutter,
    /// The node's traffic is limited to a rate.
    Throttle,
    /// The packets between the node and the banks are dropped. Other nodes still reach it.
    BankPartition,
    /// Each sync of the node's disk is delayed.
    SlowSync,
    /// The packets of the connections that the node opens to one other node are dropped.
    CutLink,
    /// The packets of every connection to the node are dropped, those of banks too. Its own connections work.
    InboundPartition,
    /// No sync of the node's disk returns.
    HungDisk,
    /// Each write that needs more space on the node's disk fails.
    FullDisk,
}

impl FaultAction {
    /// Whether the node may work despite the fault.
    pub fn is_degradation(self) -> bool {
        !matches!(
            self,
            Self::Kill | Self::Pause | Self::Partition | Self::Wipe | Self::Rollback
        )
    }

    /// Whether the node may be unable to do its part in a majority. A slow node is able to.
    pub fn can_disable_node(self) -> bool {
        !matches!(
            self,
            Self::Stutter | Self::Throttle | Self::SlowSync | Self::BankPartition
        )
    }

    /// Whether banks cannot reach the node, although it runs.
    pub fn is_blocking_banks(self) -> bool {
        matches!(self, Self::BankPartition | Self::InboundPartition)
    }
}

/// The recorder starts to restart, resume or reconnect the nodes of a fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recovery {
    /// The index of the [`Fault`].
    pub index: u32,
}

/// The result of [`Scanner::scan_paths`](crate::Scanner::scan_paths). A valid run has at least one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scan {
    /// The total size of the scanned files.
    pub byte_count: u64,
    /// The number of updates that were searched for.
    pub searched_update_count: usize,
    /// The number of updates that are too short or too regular to be distinguished from other data.
    pub skipped_update_count: usize,
    /// The plain updates that were found.
    pub leaks: Vec<Leak>,
}

/// A plain update in a file of the service.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Leak {
    /// The update's round.
    pub round: u64,
    /// The update's bank.
    pub bank: u32,
    /// The file.
    pub path: String,
    /// The byte offset of the match.
    pub offset: u64,
    /// The encoding in which the update was found.
    pub encoding: String,
}

/// The bytes that one bank's connections carried in a round, the download of its result included.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// The round number.
    pub round: u64,
    /// The bytes from the bank.
    pub sent_bytes: u64,
    /// The bytes to the bank.
    pub received_bytes: u64,
}

/// A bank has sent bytes of its body. Its last event after the deadline suffices.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BodyBytes {
    /// The round number.
    pub round: u64,
    /// The sender.
    pub bank: u32,
}

/// The service has stopped waiting for missing bodies.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BodyExpiry {
    /// The round number.
    pub round: u64,
}

/// What service processes consumed in a round. A round may have several, such as one per machine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resources {
    /// The round number.
    pub round: u64,
    /// User and system CPU time. The report has the sum.
    pub service_cpu_s: f64,
    /// Peak resident memory of the largest process. The report has the maximum.
    pub service_peak_rss_bytes: u64,
}
