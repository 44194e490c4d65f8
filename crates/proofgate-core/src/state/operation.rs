//! The operator's actions.

use std::{collections::BTreeSet, fmt, sync::Arc};

use proofgate_model::{Model, ModelError, OptimizerState};
use serde::{Deserialize, Serialize};

use super::{
    Changes, CheckpointPolicy, ClusterState, Enrollment, Exclusions, ModelChange, OperationError,
    Roster, Upgrade, registration::check_new_key,
};
use crate::{
    AbortReason, BankId, BankSizes, CoordinatorId, Member, ModelState, OperatorKey, Principal,
    PublicKey, Refusal, Registration, Role, RoundSettings, statements::derive_parameters,
};

const MAX_REASON_BYTES: usize = 1_000;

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
    /// Pins the key of a further operator.
    AddOperator(OperatorKey),
    /// Pins the operators' keys, the sites and the floor of a cluster that was founded in version 1.
    Upgrade(Box<Upgrade>),
    /// Adds a coordinator, with an id that was never used, between two rounds once it has caught up.
    AddCoordinator(Member),
    /// Revokes a coordinator and the other nodes of its site. It takes effect through a
    /// [`Restart`](super::Restart), never through the log.
    Evict(CoordinatorId),
    /// Replaces or removes the banks' sizes, from the next round on.
    SetSizes(Option<BankSizes>),
    /// Replaces the model in the round after the current one, which takes no update.
    ReplaceModel(ModelChange),
    /// Sets which models are kept beyond `retained_rounds`.
    SetCheckpoints(CheckpointPolicy),
}

impl Operation {
    /// Returns whether a bank of release 0.2 can decode this operation.
    pub fn admits_unversioned_banks(&self) -> bool {
        use Operation::*;
        match self {
            Configure(settings) => settings.training.version.is_none(),
            Upgrade(upgrade) => upgrade.settings.training.version.is_none(),
            LoadModel { .. }
            | Enroll(_)
            | RotateKey(..)
            | Revoke(_)
            | Drain(_)
            | Undrain(_)
            | ReplaceCoordinator { .. }
            | Pause
            | Resume { .. }
            | Abort { .. }
            | Register(_)
            | AddOperator(_)
            | AddCoordinator(_)
            | Evict(_) => true,
            _ => false,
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
            Self::Drain(node) => write!(formatter, "drain {node}"),
            Self::Undrain(node) => write!(formatter, "undrain {node}"),
            Self::ReplaceCoordinator { old, new } => write!(
                formatter,
                "replace coordinator {old} with coordinator {} at {:?}",
                new.id, new.address
            ),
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
            Self::SetCheckpoints(policy) => write!(formatter, "keep {policy}"),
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

impl ClusterState {
    pub(super) fn operate(
        &mut self,
        operator: Principal,
        operation: Operation,
        changes: &mut Changes,
    ) -> Result<(), OperationError> {
        if self.roster.is_revoked(operator) {
            return Err(OperationError::Revoked(operator));
        }
        match operation {
            Operation::LoadModel { .. } if self.get_next_round_number() > 1 => {
                return Err(OperationError::ModelAfterFirstRound);
            }
            Operation::LoadModel { state, dimension } => {
                self.check_feasible(&self.settings, Some((state, dimension)), &self.roster)?;
                self.model = Some((state, dimension));
            }
            Operation::Configure(settings) => {
                let floor = self.get_participant_floor(u64::MAX);
                if let Some(found) = settings.min_participants.filter(|&found| found < floor) {
                    return Err(OperationError::BelowFloor { found, floor });
                }
                self.check_feasible(&settings, self.model, &self.roster)?;
                self.settings = settings;
            }
            Operation::Enroll(banks) => self.enroll(banks)?,
            Operation::RotateKey(bank, key) => self.rotate_key(bank, key)?,
            Operation::Revoke(principal) if principal == operator => {
                return Err(OperationError::SelfRevocation(operator));
            }
            Operation::Revoke(principal) => self.revoke(principal, changes)?,
            Operation::Drain(node) | Operation::Undrain(node)
                if matches!(node.role, Role::Bank | Role::Operator) =>
            {
                return Err(OperationError::NotANode(node));
            }
            Operation::Drain(node) => _ = self.get_exclusions_mut().drained_nodes.insert(node),
            Operation::Undrain(node) => _ = self.get_exclusions_mut().drained_nodes.remove(&node),
            Operation::ReplaceCoordinator { old, new } => self.order_succession(Some(old), new)?,
            Operation::AddCoordinator(new) => self.order_succession(None, new)?,
            Operation::Register(nodes) => self.register_nodes(nodes)?,
            Operation::AddOperator(operator) => self.check_new_operator(operator)?,
            Operation::Upgrade(upgrade) => self.upgrade_cluster(*upgrade)?,
            Operation::Evict(_) => unreachable!("check_command refuses an eviction"),
            Operation::SetSizes(sizes) => {
                sizes.iter().try_for_each(|sizes| self.check_sizes(sizes))?;
                self.check_capacity(&self.settings, self.model, &self.roster, sizes.as_ref())?;
            }
            Operation::ReplaceModel(change) => {
                if self.model.is_none() {
                    return Err(OperationError::NoModel);
                }
                if change.ended_round > self.certificates.len() as u64 {
                    return Err(OperationError::NotEnded(change.ended_round));
                }
                let model = Some((change.state, change.dimension));
                self.check_feasible(&self.settings, model, &self.roster)?;
            }
            Operation::SetCheckpoints(policy) => policy.validate()?,
            Operation::Pause => self.round_limit = Some(0),
            Operation::Resume { .. } if self.model.is_none() => {
                return Err(OperationError::NoModel);
            }
            Operation::Resume { .. } if self.roster.banks.is_empty() => {
                return Err(OperationError::NoBank);
            }
            Operation::Resume { round_limit } => self.round_limit = round_limit,
            Operation::Abort { reason, .. } if reason.len() > MAX_REASON_BYTES => {
                return Err(OperationError::ReasonTooLong {
                    length: reason.len(),
                    limit: MAX_REASON_BYTES,
                });
            }
            Operation::Abort {
                round: number,
                reason,
            } => {
                let round = self
                    .round
                    .as_mut()
                    .filter(|round| round.get_number() == number && round.certificate.is_none())
                    .ok_or(OperationError::NotInProgress(number))?;
                round.abort(AbortReason::Operator { operator, reason }, changes);
            }
        }
        Ok(())
    }

    fn get_exclusions_mut(&mut self) -> &mut Exclusions {
        &mut Arc::make_mut(&mut self.roster).exclusions
    }

    /// Checks that a round could open, which includes that the sum of all banks cannot overflow.
    fn check_feasible(
        &self,
        settings: &RoundSettings,
        model: Option<(ModelState, u64)>,
        roster: &Roster,
    ) -> Result<(), OperationError> {
        let sizes = self.operator_chain.find_sizes();
        self.check_capacity(settings, model, roster, sizes.as_ref())
    }

    /// Does the same as [`Self::check_feasible`], with `sizes` instead of those in force.
    fn check_capacity(
        &self,
        settings: &RoundSettings,
        model: Option<(ModelState, u64)>,
        roster: &Roster,
        sizes: Option<&BankSizes>,
    ) -> Result<(), OperationError> {
        settings.validate()?;
        // What is changed while a replacement is pending must suit both models.
        if let Some((replacement, state)) = self.find_pending_replacement()
            && let next = Some((state, replacement.dimension))
            && model == self.model
            && model != next
        {
            self.check_capacity(settings, next, roster, sizes)?;
        }
        let Some(model) = model else {
            return Ok(settings.training.resolve(1).map(drop)?);
        };
        let bank_count = roster.banks.len() as u32;
        // The step gain changes no integer bound.
        let plan = settings.resolve_plan(self.derive_next_model_round(), bank_count, 1.0, model)?;
        let min_participants = self.resolve_min_participants(settings, roster);
        let sizes = sizes.map(|sizes| sizes.clone().scale_floor(min_participants));
        let total_weight = roster.compute_max_total_weight(sizes.as_ref()).max(1);
        let subset_count = self.committees.get_latest().count_subsets();
        match derive_parameters(&plan, total_weight, subset_count) {
            Ok(_) => Ok(()),
            Err(_) if derive_parameters(&plan, bank_count, subset_count).is_ok() => {
                Err(OperationError::TotalWeightOverflow(total_weight))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Checks that a round could open without `bank`. The others' classes are derived again, so their
    /// total weight can grow, and a smaller roster can have a larger coordinate bound.
    fn check_capacity_without(&self, bank: BankId) -> Result<(), OperationError> {
        let Some(mut sizes) = self.operator_chain.find_sizes() else {
            return Ok(());
        };
        let mut roster = Roster::clone(&self.roster);
        roster.banks.remove(&bank);
        sizes.sizes.remove(&bank);
        self.check_capacity(&self.settings, self.model, &roster, Some(&sizes))
    }

    fn enroll(&mut self, banks: Vec<(BankId, PublicKey)>) -> Result<(), OperationError> {
        let mut roster = Roster::clone(&self.roster);
        let mut used_keys = list_used_keys(&roster);
        for (bank, key) in banks {
            match roster.banks.get(&bank) {
                Some(enrollment) if enrollment.key == key => continue,
                Some(_) => {
                    return Err(OperationError::AlreadyEnrolled(bank));
                }
                None => check_new_key(bank.into(), key, &mut used_keys)?,
            }
            roster.banks.insert(
                bank,
                Enrollment {
                    key,
                    first_round: self.get_next_round_number(),
                },
            );
        }
        self.check_feasible(&self.settings, self.model, &roster)?;
        self.roster = Arc::new(roster);
        Ok(())
    }

    fn rotate_key(&mut self, bank: BankId, key: PublicKey) -> Result<(), OperationError> {
        check_new_key(bank.into(), key, &mut list_used_keys(&self.roster))?;
        let roster = Arc::make_mut(&mut self.roster);
        let enrollment = roster
            .banks
            .get_mut(&bank)
            .ok_or(OperationError::NotEnrolled(bank))?;
        roster
            .exclusions
            .revoked_keys
            .insert(std::mem::replace(&mut enrollment.key, key));
        Ok(())
    }

    fn revoke(
        &mut self,
        principal: Principal,
        changes: &mut Changes,
    ) -> Result<(), OperationError> {
        if !self.cancel_succession(principal)
            && principal.role == Role::Coordinator
            && !self.has_majority_without(principal)
        {
            return Err(OperationError::NoMajorityLeft(principal));
        }
        if principal.role == Role::Bank {
            self.check_capacity_without(BankId(principal.id))?;
        }
        let roster = Arc::make_mut(&mut self.roster);
        if principal.role == Role::Bank {
            let bank = BankId(principal.id);
            let enrollment = roster
                .banks
                .remove(&bank)
                .ok_or(OperationError::NotEnrolled(bank))?;
            roster.exclusions.revoked_keys.insert(enrollment.key);
            if let Some(round) = &mut self.round {
                round
                    .ledger
                    .refuse_bank(bank, &Refusal::RevokedBank { bank }, changes);
            }
        } else {
            roster.exclusions.revoked_principals.insert(principal);
            if let Some(round) = &mut self.round {
                for submission in round.ledger.get_stored().to_vec() {
                    round.ledger.remove_holder(submission, principal, changes);
                }
            }
        }
        Ok(())
    }

    /// Returns whether the latest committee and any pending one keep a majority without `leaver`.
    pub(super) fn has_majority_without(&self, leaver: Principal) -> bool {
        let next_committee = self.next_committee.as_ref();
        let mut committees = [&self.committees.get_latest().members]
            .into_iter()
            .chain(&self.next_members)
            .chain(next_committee.map(|next| &next.statement.members));
        let is_remaining = |member: &&Member| {
            member.id.0 != leaver.id && !self.roster.is_revoked(member.id.into())
        };
        committees.all(|members| members.iter().filter(is_remaining).count() > members.len() / 2)
    }
}

fn list_used_keys(roster: &Roster) -> BTreeSet<PublicKey> {
    roster
        .banks
        .values()
        .map(|enrollment| enrollment.key)
        .chain(roster.exclusions.revoked_keys.iter().copied())
        .collect()
}
