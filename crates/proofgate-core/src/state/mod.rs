//! The replicated state machine. It is pure and deterministic: the same commands in the same order
//! give the same state on every coordinator.

// A panic here would recur on every coordinator at every start. Each exception states why it is unreachable.
#![cfg_attr(
    not(test),
    deny(
        clippy::expect_used,
        clippy::indexing_slicing,
        clippy::panic,
        clippy::string_slice,
        clippy::unreachable,
        clippy::unwrap_used
    )
)]

mod admission;
mod approval;
mod attachments;
mod authority;
mod bodies;
mod body_reports;
mod certification;
mod chain_index;
mod changes;
mod checked_fold;
mod checkpoint_policy;
mod clock;
mod cluster_state;
mod command;
mod endorsement;
mod evidence;
mod excerpt;
#[cfg(feature = "dishonest")]
#[allow(
    clippy::expect_used,
    clippy::indexing_slicing,
    reason = "only tests call it"
)]
mod forgery;
mod held_rounds;
mod holders;
mod ledger;
mod ledger_check;
mod matches;
mod operate;
mod operation;
mod operation_error;
mod order;
mod order_effects;
mod order_encoding;
mod ordered_state;
mod prior_training;
mod promotion;
mod proposal;
mod proposal_pool;
mod proposed_headers;
mod registration;
mod replacement;
mod restart;
mod retained;
mod roster;
mod round;
mod round_orders;
mod sizes;
mod staleness;
mod state_check;
mod state_error;
mod subject;
mod succession;
mod task_orders;
mod tasks;
mod transcript;
mod upgrade;
mod verdicts;
pub mod voters;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

pub use admission::MAX_ATTEMPTS;
pub use approval::{Approvals, PROPOSAL_LIFETIME, Proposal, SignedProposal};
pub use attachments::{AttachmentChange, Attachments, SettingValue};
pub use authority::{Authority, AuthorityError};
pub use body_reports::{BodyReport, BodyReports, Holder};
use bytes::Bytes;
pub use changes::Changes;
pub use checked_fold::CheckedFold;
pub use checkpoint_policy::CheckpointPolicy;
pub use clock::{ExtensionCause, RoundClock, Tick};
pub use cluster_state::ClusterState;
pub use command::{Command, ExpiredBodies, Fold, Readiness, RoundCommand};
pub use excerpt::{MissingCertificate, RECENT_CERTIFICATE_COUNT, find_certificate, select_excerpt};
pub use held_rounds::{
    ArchiveProgress, FollowerSummary, Followers, HeldRound, HeldRounds, limit_held_rounds,
};
pub use ledger::{Attempt, AttemptStatus, BankRecord, Batch, Ledger};
pub use matches::MatchedClaims;
use operate::OrderRules;
pub use operation::{ModelChange, Operation};
pub use operation_error::OperationError;
pub use order::{OperationRecord, OperatorChain, Order};
pub use ordered_state::OrderedState;
pub use prior_training::PriorTraining;
pub use promotion::{Promotion, PromotionRecord};
use proofgate_model::TrainingPlan;
pub use proposal::{MAX_COMMITMENT_MESSAGE_BYTES, MAX_ORDER_BYTES};
pub use proposal_pool::{MAX_PROPOSAL_BYTES, PoolError, ProposalPool};
pub use proposed_headers::{FilteredProposal, ProposedHeaders};
pub use replacement::{derive_model_round, find_due_replacement, find_replacement_after};
pub use restart::{Restart, RestartOrder};
pub use roster::{Enrollment, Exclusions, Roster};
pub use round::{AbortRequest, Phase, Round};
pub use round_orders::{OrdersError, RoundOrders};
pub use sizes::derive_prior_training;
pub use state_error::StateError;
pub use subject::{AbortStep, Subject, Vote};
pub(crate) use task_orders::has_sealed_order;
pub use task_orders::{SealedOperation, TaskOperation};
pub use transcript::{ReceiptBatch, Transcript};
pub use upgrade::Upgrade;

use crate::{
    Announcement, Certificate, CommitteeChain, Consortium, Endorsed, RoundSettings, Statement,
    TaskId,
    protobuf::{DecodeError, Message},
    schema,
};

impl ClusterState {
    /// Creates the paused, empty state of a new cluster.
    pub fn new(consortium: &Consortium) -> Self {
        Self {
            committees: CommitteeChain::new(consortium),
            next_members: None,
            awaited_newcomer: None,
            next_committee: None,
            roster: Arc::default(),
            registry: Arc::new(consortium.coordinators.iter().collect()),
            operator_chain: OperatorChain::new(consortium),
            settings: RoundSettings::create_initial(),
            round_limit: Some(0),
            model: None,
            next_subset_keys: BTreeMap::new(),
            round: None,
            archive: VecDeque::new(),
            retained_announcements: Vec::new(),
            certificates: Vec::new(),
            operations: Vec::new(),
            tasks: BTreeMap::new(),
        }
    }

    /// Returns the protobuf encoding.
    pub fn encode(&self) -> Vec<u8> {
        schema::ClusterState::encode_value(self)
    }

    /// Decodes the output of [`Self::encode`]. A field of a later release is an error.
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        schema::ClusterState::decode_value(bytes)
    }

    /// Applies one committed command, and every transition that follows from it.
    pub fn apply(&mut self, command: Command, changes: &mut Changes) {
        if let Err(violation) = self.check_command(&command) {
            return changes.violations.push(violation);
        }
        let position = self.get_shared_position();
        match command {
            Command::Operate(order) => self.apply_order(order, OrderRules::V1, changes),
            Command::OperateV2(order) => self.apply_order(order, OrderRules::V2, changes),
            Command::OperateV3(order) => self.apply_order(order, OrderRules::V3, changes),
            Command::ReportReady(report) => self.record_readiness(&report),
            Command::WithdrawReadiness(newcomer) => self.withdraw_readiness(newcomer),
            Command::OfferSubsetKey(offer) => {
                let (key, committee) = (&offer.statement, self.committees.get_latest());
                if key.is_for(committee, self.get_next_round_number()) {
                    self.next_subset_keys.entry(key.subset).or_insert(offer);
                }
            }
            Command::Endorse {
                coordinator,
                signatures,
            } => {
                for signed in signatures {
                    self.endorse(coordinator, signed, changes);
                }
            }
            // The proposer reads a refusal from the state, with `check_commitment`.
            Command::Commit(commitment) => _ = self.apply_commitment(commitment),
            Command::Submit { header, commitment } => {
                self.apply_header(header, commitment, changes)
            }
            Command::Round(number, RoundCommand::Decide(decisions)) => {
                self.apply_decisions(number, decisions, changes)
            }
            Command::Round(number, RoundCommand::Accept { decisions, fold }) => {
                self.accept_folded(number, decisions, fold, changes)
            }
            Command::ReportBodies(reports) => self.apply_body_reports(&reports, changes),
            Command::Batch(batch) => self.apply_batch(batch, changes),
            Command::Round(number, command) => {
                if let Some(round) = self
                    .round
                    .as_mut()
                    .filter(|round| round.get_number() == number)
                {
                    round.apply(command, changes);
                }
            }
        }
        self.advance(changes);
        if self.get_shared_position() != position {
            self.advance_tasks(changes);
        }
    }

    /// Makes the transitions that need no command.
    fn advance(&mut self, changes: &mut Changes) {
        if let Some(round) = &mut self.round {
            round.close_early(&self.roster);
            round.enforce_min_participants(changes);
        }
        self.archive_certified_round();
        if self.round.is_none() {
            self.change_committee();
            self.open_round();
        }
    }

    /// Applies the first entry of a new leader's term.
    pub fn begin_term(&mut self) {
        if let Some(round) = &mut self.round {
            round.begin_term();
        }
        self.tasks.values_mut().for_each(Self::begin_term);
    }

    /// Returns the task whose rounds this state holds.
    pub fn get_task(&self) -> TaskId {
        self.committees.get_task()
    }

    /// Returns the number of the next round to open.
    pub fn get_next_round_number(&self) -> u64 {
        self.certificates.len() as u64 + 1 + u64::from(self.round.is_some())
    }

    /// Returns whether the banks have set the pace of the latest ended round: it had `early_close`, and was published.
    pub fn is_paced_by_banks(&self) -> bool {
        (self.archive.back())
            .is_some_and(|it| it.settings.early_close && it.phase == Phase::Published)
    }

    /// Returns the plan of the round in progress, or else of the next one, if a model is loaded.
    pub fn resolve_current_plan(&self) -> Option<TrainingPlan> {
        if let Some(round) = &self.round {
            return Some(round.announcement.statement.plan.clone());
        }
        self.resolve_next_plan()
    }

    fn resolve_next_plan(&self) -> Option<TrainingPlan> {
        let (model_round, bank_count) = (
            self.derive_next_model_round(),
            self.roster.banks.len() as u32,
        );
        let gain = self.derive_next_step_gain();
        (self
            .settings
            .resolve_plan(model_round, bank_count, gain, self.model?))
        .ok()
    }

    /// Returns the settings as the operator reads and changes them. If no order has set any, the
    /// optimizer is the current default, which the order that sets their version then applies.
    pub fn get_operator_settings(&self) -> RoundSettings {
        let mut settings = self.settings.clone();
        let is_configured = self.operator_chain.get_orders().iter().any(|order| {
            matches!(
                order.statement.operation,
                Operation::Configure(_) | Operation::Upgrade(_)
            )
        });
        if !is_configured && self.operator_chain.get_charter().is_some() {
            settings.training.optimizer = RoundSettings::default().training.optimizer;
        }
        settings
    }

    /// Lists the current round and the retained ones, newest first.
    pub fn list_rounds(&self) -> impl Iterator<Item = &Round> {
        self.round
            .iter()
            .chain(self.archive.iter().rev().map(Arc::as_ref))
    }

    /// Returns the certificate of `round`, once a majority has signed it.
    pub fn get_certificate(&self, round: u64) -> Option<&Arc<Endorsed<Certificate>>> {
        self.certificates
            .get(usize::try_from(round.checked_sub(1)?).ok()?)
    }

    fn archive_certified_round(&mut self) {
        if let Some(round) = self.round.take_if(|round| round.is_certified())
            && let Some(certificate) = round.certificate.clone()
        {
            self.archive_round(round, certificate);
        }
    }

    fn archive_round(&mut self, mut round: Round, certificate: Endorsed<Certificate>) {
        let trained_dimension = round.announcement.statement.plan.dimension as u64;
        self.model = Some(certificate.statement.to_model(trained_dimension));
        self.certificates.push(Arc::new(certificate));
        round.subset_keys = Vec::new();
        round.ledger.compact();
        if self.round_limit == Some(0) {
            round.clock.clear_overrun();
        }
        self.archive.push_back(Arc::new(round));
        self.expire_rounds();
    }

    fn open_round(&mut self) {
        let committee = self.committees.get_latest();
        let replacement = self.find_pending_replacement();
        let is_ready = (self.round_limit != Some(0) || replacement.is_some())
            && self.next_committee.is_none()
            && self.next_subset_keys.len() == committee.count_subsets();
        let Some((base, _)) = self.model.filter(|_| is_ready) else {
            return;
        };
        // Every operation checks the plan and the parameters, so only an empty roster fails here.
        let Some(plan) = self.resolve_next_plan() else {
            return;
        };
        let (number, bank_count) = (self.get_next_round_number(), self.roster.banks.len() as u32);
        let announcement = Announcement {
            cluster_id: committee.cluster_id,
            round: number,
            previous_certificate: self
                .certificates
                .last()
                .map(|certificate| certificate.statement.compute_digest())
                .unwrap_or_default(),
            base,
            plan,
            operator_chain: (self.operator_chain.get_charter())
                .map(|_| self.operator_chain.get_head()),
            duration_ms: self.settings.duration.as_millis() as u64,
            bank_count: (self.roster).compute_max_total_weight(self.resolve_next_sizes().as_ref()),
            min_participants: self.resolve_min_participants(&self.settings, &self.roster),
            subset_keys: self
                .next_subset_keys
                .values()
                .map(|offer| offer.statement.public_key)
                .collect(),
        };
        let Ok(context) = announcement.to_context() else {
            return;
        };
        let subset_keys = std::mem::take(&mut self.next_subset_keys)
            .into_values()
            .collect();
        let mut round = Round::open(
            announcement,
            &context.parameters,
            committee.clone(),
            self.settings.clone(),
            subset_keys,
        );
        round.bank_count = Some(bank_count).filter(|&count| count != round.get_bank_count());
        if let Some(previous) = self.archive.back() {
            round.clock.keep_cadence(&previous.clock);
        }
        match replacement {
            Some((replacement, state)) => round.replace_model(replacement, state),
            None => self.round_limit = self.round_limit.map(|limit| limit - 1),
        }
        self.round = Some(round);
    }
}
