//! The banks' sizes in the operators' chain. The replicated state holds no copy of them: the head that
//! an announcement names determines its weight classes, so no log or snapshot can alter those.

use std::{collections::BTreeSet, sync::Arc};

use proofgate_model::TrainingSettings;

use super::{
    ClusterState, Operation, OperationError, OperatorChain, Order, PriorTraining, Roster,
    replacement::{derive_model_round, find_prior_training, list_model_publications},
};
use crate::{
    Announcement, BankId, BankSizes, Certificate, Digest, Endorsed, MAX_BANK_COUNT, Role,
    RoundSettings, Signed, WeightClasses,
};

/// Returns the step gain for the plan of `round`: that of the latest published round of its model. It is
/// 1 in a round without weights.
pub(super) fn derive_step_gain(
    orders: &[Arc<Signed<Order>>],
    certificates: &[Arc<Endorsed<Certificate>>],
    round: u64,
    settings: &TrainingSettings,
    min_participants: u32,
    classes: &WeightClasses,
) -> f64 {
    if classes.get_class_floor().is_none() {
        return 1.0;
    }
    derive_weighted_gain(orders, certificates, round, settings, min_participants)
}

/// Returns what a new cluster needs to continue with `model`, from which `round` would start.
pub fn derive_prior_training(
    orders: &[Arc<Signed<Order>>],
    certificates: &[Arc<Endorsed<Certificate>>],
    (round, model): (u64, Digest),
    settings: &TrainingSettings,
    min_participants: u32,
) -> PriorTraining {
    let (weights, statistics) = match certificates.iter().rfind(|it| it.statement.round < round) {
        Some(signed) => {
            let profile = signed.statement.state.profile;
            (profile.weights, profile.statistics)
        }
        None => find_prior_training(orders, certificates, round)
            .map_or((None, None), |it| (it.weights, it.statistics)),
    };
    PriorTraining {
        model,
        round_count: derive_model_round(orders, certificates, round, settings) - 1,
        step_gain: derive_weighted_gain(orders, certificates, round, settings, min_participants),
        weights,
        statistics,
    }
}

fn derive_weighted_gain(
    orders: &[Arc<Signed<Order>>],
    certificates: &[Arc<Endorsed<Certificate>>],
    round: u64,
    settings: &TrainingSettings,
    min_participants: u32,
) -> f64 {
    let latest = if settings.get_version() > 2 {
        list_model_publications(certificates, round).next()
    } else {
        // Version 2 of the rules stops at a rollback too.
        (certificates.iter().rev().map(|signed| &signed.statement))
            .filter(|certificate| certificate.round < round)
            .find(|it| it.get_publication().is_some() || it.get_replacement().is_some())
    };
    if latest.is_none() {
        return find_prior_training(orders, certificates, round).map_or(1.0, |it| it.step_gain);
    }
    let rule = settings.resolve_gain_rule(min_participants);
    (latest.and_then(Certificate::get_report))
        .map_or(1.0, |report| rule.compute_gain(&report.norm_histogram))
}

impl OperatorChain {
    /// Returns the latest signed sizes, except for those of banks that have since been revoked.
    pub fn find_sizes(&self) -> Option<BankSizes> {
        Some(self.replay_sizes(self.orders.len())?.0)
    }

    /// Returns the weight classes of the round of `announcement`, or `None` if its head is not in this chain.
    pub fn derive_classes(&self, announcement: &Announcement) -> Option<WeightClasses> {
        let order_count = match announcement.operator_chain {
            None => 0,
            Some(head) if head == self.head => self.orders.len(),
            Some(head) => {
                (self.orders.iter()).rposition(|order| order.statement.previous == head)?
            }
        };
        let Some((sizes, bank_count)) = self.replay_sizes(order_count) else {
            return Some(WeightClasses::default());
        };
        let min_participants = announcement.min_participants;
        let classes = sizes.derive_classes(min_participants, &self.replay_training(order_count));
        Some(classes.with_quorum(min_participants, bank_count))
    }

    /// Returns the training settings after `order_count` orders.
    fn replay_training(&self, order_count: usize) -> TrainingSettings {
        let mut orders = self.orders.iter().take(order_count).rev();
        let settings = orders.find_map(|order| match &order.statement.operation {
            Operation::Configure(settings) => Some(settings),
            Operation::Upgrade(upgrade) => Some(&upgrade.settings),
            _ => None,
        });
        settings.map_or(TrainingSettings::UNVERSIONED, |settings| {
            settings.training.clone()
        })
    }

    /// Returns the sizes and the number of enrolled banks after `order_count` orders. The order that set
    /// the sizes had one for every bank of that time.
    fn replay_sizes(&self, order_count: usize) -> Option<(BankSizes, u32)> {
        let operations =
            (self.orders.iter().take(order_count)).map(|order| &order.statement.operation);
        let mut indexed = operations.clone().enumerate().rev();
        let (index, sizes) = indexed.find_map(|(index, operation)| match operation {
            Operation::SetSizes(sizes) => Some((index, sizes)),
            _ => None,
        })?;
        let mut sizes = sizes.clone()?;
        let mut banks = BTreeSet::from_iter(sizes.sizes.keys().copied());
        for operation in operations.skip(index) {
            match operation {
                Operation::Enroll(enrolled) => banks.extend(enrolled.iter().map(|&(bank, _)| bank)),
                Operation::Revoke(revoked) if revoked.role == Role::Bank => {
                    banks.remove(&BankId(revoked.id));
                    sizes.sizes.remove(&BankId(revoked.id));
                }
                _ => {}
            }
        }
        Some((sizes, banks.len() as u32))
    }
}

impl Roster {
    /// Returns the `bank_count` of an announcement with this roster and `sizes`, whose floor is scaled.
    pub fn compute_max_total_weight(&self, sizes: Option<&BankSizes>) -> u32 {
        WeightClasses::from_sizes(sizes).compute_max_total_weight(self.banks.keys().copied())
    }
}

impl ClusterState {
    /// Returns the sizes of the next round, with the class floor of that round.
    pub fn resolve_next_sizes(&self) -> Option<BankSizes> {
        let min_participants = self.resolve_min_participants(&self.settings, &self.roster);
        Some(
            (self.operator_chain.find_sizes()?)
                .scale_floor(min_participants, &self.settings.training),
        )
    }

    /// Returns [`derive_step_gain`] of the next round.
    pub(super) fn derive_next_step_gain(&self) -> f64 {
        let (round, training) = (self.get_next_round_number(), &self.settings.training);
        let min_participants = self.resolve_min_participants(&self.settings, &self.roster);
        self.operator_chain.find_sizes().map_or(1.0, |sizes| {
            let classes = sizes.derive_classes(min_participants, training);
            derive_step_gain(
                self.operator_chain.get_orders(),
                &self.certificates,
                round,
                training,
                min_participants,
                &classes,
            )
        })
    }

    /// Returns the `min_participants` of the next round if it has `settings` and `roster`.
    pub(super) fn resolve_min_participants(
        &self,
        settings: &RoundSettings,
        roster: &Roster,
    ) -> u32 {
        let floor = self.get_participant_floor(self.get_next_round_number());
        settings.resolve_min_participants(roster.banks.len() as u32, floor)
    }

    /// Returns the weight classes of the round in progress. Without one, all banks are in one class.
    pub fn derive_current_classes(&self) -> WeightClasses {
        let chain = &self.operator_chain;
        (self.round.as_ref())
            .and_then(|round| chain.derive_classes(&round.announcement.statement))
            .unwrap_or_default()
    }

    /// Checks that `sizes` has a positive size for exactly the enrolled banks.
    pub(super) fn check_sizes(&self, sizes: &BankSizes) -> Result<(), OperationError> {
        let BankSizes { sizes, class_floor } = sizes;
        if !(1..=MAX_BANK_COUNT).contains(class_floor) {
            return Err(crate::ConsortiumError::InvalidClassFloor(*class_floor).into());
        }
        for (&bank, &size) in sizes {
            if !self.roster.banks.contains_key(&bank) {
                return Err(OperationError::NotEnrolled(bank));
            }
            if size == 0 {
                return Err(OperationError::ZeroSize(bank));
            }
        }
        let mut missing = (self.roster.banks.keys()).filter(|bank| !sizes.contains_key(bank));
        missing.next().map_or(Ok(()), |&first| {
            let count = 1 + missing.count();
            Err(OperationError::MissingSizes { first, count })
        })
    }
}
