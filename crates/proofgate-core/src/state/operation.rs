//! The operator's actions.

use std::{collections::BTreeSet, fmt};

use proofgate_model::{Model, ModelError, OptimizerState};
use serde::{Deserialize, Serialize};

use super::{
    AttachmentChange, CheckpointPolicy, PriorTraining, Promotion, SealedOperation, TaskOperation,
    Upgrade,
};
use crate::{
    BankId, BankSizes, CoordinatorId, Digest, Grant, Member, ModelState, OperatorKey, Principal,
    PublicKey, Registration, RoundSettings,
};

pub(super) const MAX_REASON_BYTES: usize = 1_000;

/// An operator's action. It takes effect whole or not at all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operation {
    /// Sets the initial model, before round 1. Its blobs are durable on a majority.
    LoadModel {
        /// The model and its optimizer state.
        state: ModelState,
        /// The number of trained coordinates.
        dimension: u64,
    },
    /// Replaces the settings, from the next round on.
    Configure(RoundSettings),
    /// Adds banks, from the next round on.
    Enroll(Vec<(BankId, PublicKey)>),
    /// Replaces a bank's key at once, and revokes the old one.
    RotateKey(BankId, PublicKey),
    /// Locks a bank's key, a node or an operator out, at once and for good.
    Revoke(Principal),
    /// Stops giving new work to a verifier or an ingest role.
    Drain(Principal),
    /// Ends a drain.
    Undrain(Principal),
    /// Replaces a coordinator between two rounds, once the new one has caught up.
    ReplaceCoordinator {
        /// The coordinator that leaves.
        old: CoordinatorId,
        /// The coordinator that joins, with an id that was never used.
        new: Member,
    },
    /// Opens no further round. The current one runs to its end.
    Pause,
    /// Opens rounds again.
    Resume {
        /// Pauses after opening this many rounds.
        round_limit: Option<u64>,
    },
    /// Aborts a round that is not yet published, sealed or not.
    Abort {
        /// The round.
        round: u64,
        /// The reason, which goes into the certificate.
        reason: String,
    },
    /// Pins the keys and the sites of nodes. An ingest node or a verifier gets no work before that.
    Register(Vec<(Principal, Registration)>),
    /// Pins the key of an admin without a site. Stored chains have it; new orders use [`Self::SetOperator`].
    AddOperator(OperatorKey),
    /// Pins the operators' keys, the sites and the floor of a cluster that was founded in version 1.
    Upgrade(Box<Upgrade>),
    /// Adds a coordinator, with an id that was never used, between two rounds once it has caught up.
    AddCoordinator(Member),
    /// Revokes a coordinator, and the other nodes and the operators of its site. It takes effect through a
    /// [`Restart`](super::Restart), never through the log.
    Evict(CoordinatorId),
    /// Replaces or removes the banks' sizes, from the next round on.
    SetSizes(Option<BankSizes>),
    /// Replaces the model in the round after the current one, which takes no update.
    ReplaceModel(ModelChange),
    /// Sets which models are kept beyond `retained_rounds`.
    SetCheckpoints(CheckpointPolicy),
    /// Revokes a coordinator that is in no committee, and cancels the change that would add it. It has no effect
    /// on one that the signers have admitted, even if a leader has withheld their signatures until after this order.
    RevokeNonMember(CoordinatorId),
    /// Records an order that coordinators have refused without logging it. It has the id of that order,
    /// which then can never take effect. It is refused too, so it is in no chain.
    RecordRefusal {
        /// What the order asked.
        description: String,
        /// Why it was refused.
        cause: String,
    },
    /// Signs the revocations of keys that version 1 has made, so that an eviction keeps them.
    RestateRevokedKeys(BTreeSet<PublicKey>),
    /// Pins the key of an operator with its grant, or changes the grant of a pinned key.
    SetOperator(OperatorKey, Grant),
    /// Sets the number of sites whose admins must approve an order.
    SetApprovalThreshold(u32),
    /// Voids the signer's approval of the proposal with this id.
    WithdrawApproval(Digest),
    /// Gives a coordinator another address, between two rounds.
    MoveCoordinator(CoordinatorId, String),
    /// Gives the loaded model the round count and the bounds that it had in another cluster, before round 1.
    ContinueTraining(PriorTraining),
    /// Gives a certified model a tag, and keeps it for the life of the cluster.
    Promote(Promotion),
    /// Revokes banks' keys that are not enrolled, such as those that the cluster before a restore had revoked.
    RevokeKeys(BTreeSet<PublicKey>),
    /// An operation on a task other than the default one.
    ForTask(Box<TaskOperation>),
    /// Stands for a [`Self::ForTask`] before a reader who is no member of its task. No log holds it.
    Sealed(SealedOperation),
    /// Creates the task of the enclosing [`Self::ForTask`], paused and without a model or banks.
    CreateTask,
    /// Pauses the task of the enclosing [`Self::ForTask`] for good. The current round runs to its end.
    FinishTask,
    /// Changes the settings and the files that the task's banks read, from the next round on.
    Attach(AttachmentChange),
    /// Does the same as [`Self::Attach`] and [`Self::Resume`] in one step, and only if the task is paused before
    /// `first_round`. Of several such orders for one round, one takes effect.
    OpenRounds {
        /// The number that the next round must have.
        first_round: u64,
        /// Pauses after opening this many rounds.
        round_count: u64,
        /// What to attach for them, which needs the admins.
        change: Option<AttachmentChange>,
    },
}

impl Operation {
    /// Returns the model and the optimizer state whose blobs this operation needs.
    pub fn find_model(&self) -> Option<ModelState> {
        match *self {
            Self::LoadModel { state, .. }
            | Self::ReplaceModel(ModelChange { state, .. })
            | Self::Promote(Promotion { state, .. }) => Some(state),
            Self::ForTask(ref scoped) => scoped.operation.find_model(),
            _ => None,
        }
    }

    /// Returns what this operation attaches.
    pub fn find_attachment_change(&self) -> Option<&AttachmentChange> {
        match self {
            Self::Attach(change) => Some(change),
            Self::OpenRounds { change, .. } => change.as_ref(),
            _ => None,
        }
    }

    /// Returns whether this operation lets rounds open.
    pub fn opens_rounds(&self) -> bool {
        matches!(self, Self::Resume { .. } | Self::OpenRounds { .. })
    }

    /// Returns the settings that this operation sets.
    pub(super) fn find_settings(&self) -> Option<&RoundSettings> {
        match self {
            Self::Configure(settings) => Some(settings),
            Self::Upgrade(upgrade) => Some(&upgrade.settings),
            _ => None,
        }
    }

    /// Creates the operation that loads `model` and `optimizer_state`.
    pub fn from_model(model: &Model, optimizer_state: &OptimizerState) -> Result<Self, ModelError> {
        Ok(Self::LoadModel {
            state: ModelState::from_model(model, optimizer_state)?,
            dimension: model.get_dimension() as u64,
        })
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::LoadModel { state, dimension } => write!(
                formatter,
                "load model {} of dimension {dimension}",
                state.model.hash
            ),
            Self::Configure(settings) => match toml::Value::try_from(settings) {
                Ok(table) => write!(formatter, "configure {table}"),
                Err(error) => write!(formatter, "configure: {error}"),
            },
            Self::Enroll(banks) => {
                let ids = itertools::join(banks.iter().map(|(bank, _)| bank), ", ");
                write!(formatter, "enroll {} banks: {ids}", banks.len())
            }
            Self::RotateKey(bank, key) => {
                write!(formatter, "rotate the key of bank {bank} to {key}")
            }
            Self::Revoke(principal) => write!(formatter, "revoke {principal}"),
            Self::RevokeNonMember(id) => write!(formatter, "revoke {}", Principal::from(*id)),
            Self::Drain(node) => write!(formatter, "drain {node}"),
            Self::Undrain(node) => write!(formatter, "undrain {node}"),
            Self::ReplaceCoordinator { old, new } => write!(
                formatter,
                "replace coordinator {old} with coordinator {} at {:?}",
                new.id, new.address
            ),
            Self::MoveCoordinator(id, address) => {
                write!(formatter, "move coordinator {id} to {address:?}")
            }
            Self::AddCoordinator(new) => {
                write!(formatter, "add coordinator {} at {:?}", new.id, new.address)
            }
            Self::Evict(evicted) => write!(formatter, "evict coordinator {evicted} and its site"),
            Self::SetSizes(None) => write!(formatter, "remove the sizes"),
            Self::SetSizes(Some(BankSizes { sizes, class_floor })) => write!(
                formatter,
                "set the sizes of {} banks, with class_floor {class_floor}",
                sizes.len()
            ),
            Self::ReplaceModel(change) => change.fmt(formatter),
            Self::ContinueTraining(prior) => prior.fmt(formatter),
            Self::Promote(promotion) => promotion.fmt(formatter),
            Self::RevokeKeys(keys) => write!(formatter, "revoke {} keys of banks", keys.len()),
            Self::SetCheckpoints(policy) => write!(formatter, "keep {policy}"),
            Self::RecordRefusal { description, .. } => formatter.write_str(description),
            Self::RestateRevokedKeys(keys) => {
                write!(formatter, "restate the revocation of {} keys", keys.len())
            }
            Self::ForTask(scoped) => write!(
                formatter,
                "task {}: {}",
                scoped.task.name.escape_debug(),
                scoped.operation
            ),
            Self::Sealed(_) => write!(formatter, "an operation on another task"),
            Self::CreateTask => write!(formatter, "create"),
            Self::FinishTask => write!(formatter, "finish"),
            Self::Attach(change) => write!(
                formatter,
                "attach {:.1000}",
                itertools::join(change.list_descriptions(), ", ")
            ),
            Self::OpenRounds {
                first_round,
                round_count,
                change,
            } => {
                write!(
                    formatter,
                    "resume for {round_count} rounds from round {first_round}"
                )?;
                (change.clone().map(Self::Attach))
                    .map_or(Ok(()), |it| write!(formatter, ", and {it}"))
            }
            Self::Pause => write!(formatter, "pause"),
            Self::Resume { round_limit: None } => write!(formatter, "resume"),
            Self::Resume {
                round_limit: Some(limit),
            } => write!(formatter, "resume for {limit} rounds"),
            Self::Abort { round, reason } => write!(formatter, "abort round {round}: {reason:?}"),
            Self::Register(nodes) => write!(formatter, "register {}", describe_nodes(nodes)),
            Self::AddOperator(operator) => write!(
                formatter,
                "add {} with key {}",
                operator.get_principal(),
                operator.key
            ),
            Self::SetOperator(operator, grant) => write!(
                formatter,
                "pin {} with key {} as {grant}",
                operator.get_principal(),
                operator.key
            ),
            Self::SetApprovalThreshold(threshold) => {
                write!(formatter, "set the approval threshold to {threshold}")
            }
            Self::WithdrawApproval(id) => write!(formatter, "withdraw the approval of {id:.32}"),
            Self::Upgrade(upgrade) => write!(
                formatter,
                "upgrade with participant_floor {} and the nodes [{}]",
                upgrade.charter.statement.participant_floor,
                describe_nodes(&upgrade.nodes)
            ),
        }
    }
}

fn describe_nodes(nodes: &[(Principal, Registration)]) -> String {
    let describe = |(node, entry): &(_, Registration)| format!("{node} at site {}", entry.site);
    itertools::join(nodes.iter().map(describe), ", ")
}

/// What an operator signs to replace the model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelChange {
    /// The new model and its optimizer state. Their blobs are durable on a majority.
    pub state: ModelState,
    /// The number of trained coordinates.
    pub dimension: u64,
    /// For a rollback, the round whose certificate names `state`; 0 is the initial model.
    pub source_round: Option<u64>,
    /// A round that has ended, or 0. Only a later round can carry out the order.
    pub ended_round: u64,
}

impl fmt::Display for ModelChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (hash, dimension) = (self.state.model.hash, self.dimension);
        match self.source_round {
            Some(round) => write!(formatter, "roll back to model {hash} of round {round}"),
            None => write!(
                formatter,
                "replace the model by {hash} of dimension {dimension}"
            ),
        }
    }
}
