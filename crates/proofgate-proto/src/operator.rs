//! The RPCs of an operator. Any coordinator serves them.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use proofgate_core::{
    AcceptanceBatch, Announcement, BankId, Certificate, Charter, Committee, CoordinatorId, Digest,
    Endorsed, NamedTask, NodeRegistry, RoundSettings, Signed, TaskId,
    eviction::MemberState,
    signer::{Eviction, Report, Resolution, SealProgress, SignedSettlement},
    state::{
        Approvals, ClusterState, OperationRecord, Order, Restart, Roster, SignedProposal,
        Transcript,
    },
};

use crate::{
    MIB, SMALL_MESSAGE_BYTES, define_rpcs,
    renewal::{IdentityList, ListIdentities, PublishRenewals},
    schema,
    status::{BankOutcome, ClusterStatus, RoundDetail},
};

/// The limit of a message that holds the whole replicated state.
pub const MAX_STATE_BYTES: usize = 1_024 * MIB;
/// What a suspended coordinator answers to a call that needs the log.
pub const SUSPENSION_CAUSE: &str =
    "an eviction is in progress; if `proofgate operator evict` has failed, run it again";

define_rpcs! {
    GetChainHead -> Option<Digest>, [Operator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    FindOrder -> bool, [Operator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    Operate -> OrderOutcome, [Operator], proofgate_core::state::MAX_ORDER_BYTES, SMALL_MESSAGE_BYTES;
    LoadModel -> OrderOutcome, [Operator], proofgate_core::state::MAX_PROPOSAL_BYTES, SMALL_MESSAGE_BYTES;
    SignCharter -> Signed<Charter>, [Operator], SMALL_MESSAGE_BYTES, 2 * SMALL_MESSAGE_BYTES;
    ListRevokedCoordinators -> Vec<CoordinatorId>, [Operator], SMALL_MESSAGE_BYTES, MIB;
    GetStatus -> ClusterStatus, [Operator], SMALL_MESSAGE_BYTES, 16 * MIB;
    GetRoundDetail -> Option<RoundDetail>, [Operator], SMALL_MESSAGE_BYTES, 64 * MIB;
    ListBankOutcomes -> Vec<BankOutcome>, [Operator], SMALL_MESSAGE_BYTES, MIB;
    GetAdministration -> Administration, [Operator], SMALL_MESSAGE_BYTES, 64 * MIB;
    GetRetained -> Retained, [Operator], SMALL_MESSAGE_BYTES, 256 * MIB;
    ReportArchived -> (), [Operator], SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    AddProposal -> (), [Operator], proofgate_core::state::MAX_PROPOSAL_BYTES, SMALL_MESSAGE_BYTES;
    PublishRenewals -> (), [Operator], 64 * MIB, SMALL_MESSAGE_BYTES;
    ListIdentities -> IdentityList, [Operator], SMALL_MESSAGE_BYTES, 256 * MIB;
    ListProposals -> ProposalList, [Operator], SMALL_MESSAGE_BYTES, MAX_STATE_BYTES;

    ReadState -> Bytes, [Operator], SMALL_MESSAGE_BYTES, MAX_STATE_BYTES;
    ReadTranscript -> MemberState, [Operator], SMALL_MESSAGE_BYTES, MAX_STATE_BYTES;
    LimitSeals -> SealProgress, [Operator], 4 * SMALL_MESSAGE_BYTES, SMALL_MESSAGE_BYTES;
    Freeze -> Report, [Operator], MAX_STATE_BYTES, MIB;
    Resolve -> SignedSettlement, [Operator], MAX_STATE_BYTES, MIB;
    SignReceipts -> Signed<AcceptanceBatch>, [Operator], 16 * MIB, SMALL_MESSAGE_BYTES;
    SignAnnouncement -> Signed<Announcement>, [Operator], 16 * MIB, MIB;
    InstallRestart -> (), [Operator], MAX_STATE_BYTES, SMALL_MESSAGE_BYTES;
}

/// Asks for the head of the operators' chain; `None` if the cluster awaits its upgrade from version 1.
#[derive(Clone, Debug)]
pub struct GetChainHead;

/// Logs and applies an order. A retry with the same id is applied once. An order that loads a model
/// needs [`LoadModel`].
#[derive(Clone, Debug)]
pub struct Operate(pub Arc<Signed<Order>>);

/// Asks whether the order with this id has taken effect. This is a linearizable read. The number is the version of the
/// committee whose majority the operator counts; a coordinator that knows a later one asks it to retry.
#[derive(Clone, Debug)]
pub struct FindOrder(pub Digest, pub Option<u32>);

/// What became of an order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OrderOutcome {
    /// It took effect.
    Applied,
    /// It changed nothing, for this reason.
    Refused(String),
    /// Another order came first. It may be signed again for the new head.
    Superseded,
}

/// Asks a coordinator of a cluster that awaits its upgrade to endorse a charter that lists the caller.
#[derive(Clone, Debug)]
pub struct SignCharter(pub Charter);

/// Stores the initial model on a majority of coordinators, then logs the order that names it. The
/// model and the optimizer state follow as chunks, in their canonical encodings. Without any chunk, the
/// coordinator takes the stored blobs, and answers `InvalidArgument` if there are none.
#[derive(Clone, Debug)]
pub struct LoadModel(pub Arc<Signed<Order>>);

/// Asks which coordinators are revoked. This is a linearizable read.
#[derive(Clone, Debug)]
pub struct ListRevokedCoordinators;

/// Asks one coordinator for its own view of the cluster. It answers without a majority too.
#[derive(Clone, Debug)]
pub struct GetStatus;

/// Asks one coordinator for its record of this round. It answers without a majority too.
#[derive(Clone, Debug)]
pub struct GetRoundDetail(pub u64);

/// Asks one coordinator what became of a bank, newest round first. It answers without a majority too.
#[derive(Clone, Debug)]
pub struct ListBankOutcomes {
    /// The bank.
    pub bank: BankId,
    /// The round; `None` asks for the latest rounds.
    pub round: Option<u64>,
}

/// Asks for the settings, the roster and the record of operator actions. This is a linearizable read.
#[derive(Clone, Debug)]
pub struct GetAdministration;

/// What operators have set up.
#[derive(Clone, Debug, PartialEq)]
pub struct Administration {
    /// The settings of the next round.
    pub settings: RoundSettings,
    /// The banks and the exclusions.
    pub roster: Arc<Roster>,
    /// The banks' sizes, if an operator has signed them, with the class floor of the next round.
    pub sizes: Option<proofgate_core::BankSizes>,
    /// The key and the site of every node.
    pub registry: Arc<NodeRegistry>,
    /// Every operator action, oldest first.
    pub operations: Vec<Arc<OperationRecord>>,
    /// Whether no order has set the settings. The first one then selects the current default optimizer.
    pub lacks_ordered_settings: bool,
    /// The number of rounds that may still open; `None` is unlimited.
    pub round_limit: Option<u64>,
}

impl From<&ClusterState> for Administration {
    fn from(state: &ClusterState) -> Self {
        let chain = &state.operator_chain;
        Self {
            // Until round 1, the order to resume will select the default optimizer.
            settings: match state.get_next_round_number() {
                1 => state.get_operator_settings(),
                _ => state.settings.clone(),
            },
            roster: state.roster.clone(),
            sizes: state.resolve_next_sizes(),
            registry: state.registry.clone(),
            operations: state.list_operation_records(),
            lacks_ordered_settings: chain.get_charter().is_some() && !chain.has_settings(),
            round_limit: state.round_limit,
        }
    }
}

/// Asks one coordinator what it retains. It answers without a majority too.
#[derive(Clone, Debug)]
pub struct GetRetained;

/// What one coordinator retains.
#[derive(Clone, Debug)]
pub struct Retained {
    /// Its signed statements, without receipts, and with only the latest certificate.
    pub transcript: Transcript,
    /// The hashes of the public blobs that it stores.
    pub stored_blobs: Vec<Digest>,
    /// The restorable rounds whose model and optimizer state it stores.
    pub stored_rounds: Vec<u64>,
    /// In the default task: the further ones that the caller may read.
    pub tasks: Vec<NamedTask>,
}

/// Tells one coordinator how far a follower has archived the task, so that it keeps the rest. It needs no leader.
#[derive(Clone, Debug)]
pub struct ReportArchived {
    /// Distinguishes the archives that one key writes.
    pub archive: Digest,
    /// The follower needs every round after this one.
    pub archived_round: u64,
    /// The first and the last round of each earlier range that it still needs.
    pub pending_ranges: BTreeMap<u64, u64>,
    /// Whether it follows every task that its key may read.
    pub follows_all_tasks: bool,
}

/// Gives one coordinator a proposal, or further signatures on it. It needs no leader.
#[derive(Clone, Debug)]
pub struct AddProposal(pub SignedProposal);

/// Asks one coordinator for the open proposals. It needs no leader.
#[derive(Clone, Debug)]
pub struct ListProposals;

/// The answer to [`ListProposals`].
#[derive(Clone, Debug)]
pub struct ProposalList {
    /// The committee changes and the operators' chain.
    pub transcript: Transcript,
    /// The open proposals.
    pub proposals: Vec<SignedProposal>,
}

/// Asks one coordinator for the encoding of its own applied state. It needs no leader.
#[derive(Clone, Debug)]
pub struct ReadState;

/// Asks one coordinator for its signed statements. It needs no leader.
#[derive(Clone, Debug)]
pub struct ReadTranscript {
    /// Whether to include the batches of acceptances.
    pub with_receipts: bool,
}

/// Lets one coordinator seal no round after this one, while an eviction waits for that round to finish. It has
/// no effect unless the caller may evict that coordinator, with these approvals. As in [`Freeze`] and [`Resolve`], the
/// task selects the signer of a further task.
#[derive(Clone, Debug)]
pub struct LimitSeals(
    pub u64,
    pub Option<TaskId>,
    pub CoordinatorId,
    pub Option<Approvals>,
);

/// Starts an eviction on one coordinator: it stops signing and leaves Raft, and reports what it has signed.
/// The transcript has the committees and the operators' chain. The approvals are absent if one admin suffices.
#[derive(Clone, Debug)]
pub struct Freeze(
    pub Signed<Eviction>,
    pub Transcript,
    pub Option<Approvals>,
    pub Option<TaskId>,
);

/// Asks for a signature on all acceptances of a published round, with every committee change.
#[derive(Clone, Debug)]
pub struct SignReceipts(pub Arc<Endorsed<Certificate>>, pub Vec<Endorsed<Committee>>);

/// Asks for a signature on the announcement that the certificate names. The changes are those of every committee.
#[derive(Clone, Debug)]
pub struct SignAnnouncement(
    pub Announcement,
    pub Arc<Endorsed<Certificate>>,
    pub Vec<Endorsed<Committee>>,
);

/// Asks a frozen coordinator to sign what follows from the reports of all. With the head of the orders of an earlier
/// resolution, this one has no orders, and fails with `FailedPrecondition` if the coordinator no longer has those.
#[derive(Clone, Debug)]
pub struct Resolve(pub Resolution, pub Option<TaskId>, pub Option<Digest>);

/// Ends an eviction on one coordinator: it founds a new Raft group on this state.
#[derive(Clone, Debug)]
pub struct InstallRestart(pub Restart);

proofgate_core::include_conversions!("operator");
