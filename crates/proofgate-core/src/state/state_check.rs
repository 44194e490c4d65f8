//! Checks a snapshot: a whole state that another node has sent.
//!
//! Such a state skips the checks that each command passes, so it is believed only as far as signed
//! statements support it. What no signature covers, such as round time and the holders of bodies, is
//! what a lying leader controls through ordinary commands too.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

use itertools::Itertools;
use rayon::prelude::*;

use super::{
    Attempt, AttemptStatus, Operation, OperatorChain, OrderedState, OrdersError, Phase, Round,
    RoundOrders,
    cluster_state::ClusterState,
    has_sealed_order,
    ledger_check::{LedgerCheck, RoundTerms},
    state_error::{StateError, require_kept, require_support},
};
use crate::{
    AbortReason, CommitteeChain, Consortium, CoordinatorId, Digest, Member, NodeRegistry,
    Principal, Role, RoundId, RoundResult, Statement, Violation,
};

impl ClusterState {
    /// Checks that this state, a snapshot from the leader, may replace `own`.
    pub fn check_snapshot(&self, consortium: &Consortium, own: &Self) -> Result<(), StateError> {
        self.check_snapshot_after(consortium, own, None)
    }

    /// Does the same as [`Self::check_snapshot`] on a coordinator that holds the state of a verified `restart`.
    ///
    /// An eviction can drop retained rounds. A snapshot of a later epoch than `own` may lack only those that the restart
    /// of its epoch lacks.
    pub fn check_snapshot_after(
        &self,
        consortium: &Consortium,
        own: &Self,
        restart: Option<&Self>,
    ) -> Result<(), StateError> {
        let missing_rounds = self.verify_evidence_beyond(consortium, Some(own))?;
        let restart = restart.filter(|it| it.get_epoch() == self.get_epoch());
        let is_dropped = |round: &RoundId| {
            (restart.and_then(|it| it.find_task(round.task))).is_some_and(|task| {
                task.get_certificate(round.number).is_some()
                    && task.get_round(round.number).is_err()
            })
        };
        require_kept(
            "retained rounds",
            self.get_epoch() <= own.get_epoch() || missing_rounds.iter().all(is_dropped),
        )?;
        let (orders, own_orders) = (&self.operator_chain.orders, &own.operator_chain.orders);
        self.check_keeps_certified(own)?;
        require_kept("operators' orders", orders.starts_with(own_orders))?;
        self.check_keeps_task(consortium, own)?;
        self.tasks.iter().try_for_each(|(&id, task)| {
            let own_task =
                (own.tasks.get(&id)).map_or_else(|| Cow::Owned(own.create_task(id)), Cow::Borrowed);
            task.check_keeps_certified(&own_task)?;
            task.check_keeps_task(&consortium.to_task(id), &own_task)
        })
    }

    /// Checks that the task of this state drops nothing of `own` that follows from its orders and its rounds.
    fn check_keeps_task(&self, consortium: &Consortium, own: &Self) -> Result<(), StateError> {
        self.check_exclusions(consortium, own)?;
        let own_orders = own.operator_chain.get_orders();
        // Only the round that `own` has opened can have the roster and the settings of an earlier order.
        let get_opening = |state: &Self| {
            let announcement = &state.round.as_ref()?.announcement.statement;
            Some((announcement.round, announcement.operator_chain?))
        };
        let opening = get_opening(self).filter(|&opening| Some(opening) != get_opening(own));
        let head = opening.map(|(_, head)| head);
        let mut superseded = own_orders.iter().map(|order| order.statement.previous);
        require_kept(
            "the effect of orders",
            !superseded.any(|previous| head == Some(previous)),
        )?;
        let is_cancelled = |new: &Member| {
            own.roster.is_revoked(new.id.into())
                && own.list_newcomers().all(|member| member.id != new.id)
        };
        require_kept(
            "the cancellation of a committee change",
            !self.list_newcomers().any(is_cancelled),
        )?;
        self.check_keeps_retained(own)?;
        self.check_keeps_round_limit(own)?;
        let is_signed = |round: &&Round| round.is_endorsed(&round.announcement);
        for own_round in own.list_rounds().filter(is_signed) {
            let number = own_round.get_number();
            match self
                .list_rounds()
                .find(|round| round.get_number() == number)
            {
                Some(round) => require_kept("receipts", round.keeps_receipts(own_round))?,
                None => require_kept(
                    "a signed announcement",
                    self.get_certificate(number).is_some(),
                )?,
            }
        }
        Ok(())
    }

    /// Checks that orders account for every drained node and every revoked key. Version 1 has made some
    /// without an order, which only a coordinator that has the upgrade can know.
    fn check_exclusions(&self, consortium: &Consortium, own: &Self) -> Result<(), StateError> {
        let ordered =
            OrderedState::from_verified(consortium, &self.committees, &self.operator_chain)
                .roster
                .exclusions;
        let (found, known) = (&self.roster.exclusions, &own.roster.exclusions);
        let mut undrained = BTreeSet::new();
        for operation in self.list_later_operations(own) {
            match operation {
                Operation::Drain(node) => _ = undrained.remove(node),
                Operation::Undrain(node) => _ = undrained.insert(node),
                _ => {}
            }
        }
        let mut nodes = found.drained_nodes.difference(&ordered.drained_nodes);
        let mut keys = found.revoked_keys.difference(&ordered.revoked_keys);
        let are_known = nodes
            .all(|node| known.drained_nodes.contains(node) && !undrained.contains(node))
            && keys.all(|key| known.revoked_keys.contains(key));
        let awaits_upgrade = own.operator_chain.get_charter().is_none();
        require_support(
            "drained nodes and revoked keys",
            found.drained_nodes.is_superset(&ordered.drained_nodes)
                && (are_known || awaits_upgrade),
        )
    }

    /// Lists the operations in the chain of this state that follow those of `own`.
    fn list_later_operations(&self, own: &Self) -> impl Iterator<Item = &Operation> {
        let (orders, own_orders) = (&self.operator_chain.orders, &own.operator_chain.orders);
        (orders.iter().skip(own_orders.len())).map(|order| &order.statement.operation)
    }

    /// Checks that this state lets no round open that `own` does not, unless an order has allowed it.
    fn check_keeps_round_limit(&self, own: &Self) -> Result<(), StateError> {
        let get_first_excluded = |state: &Self| {
            let limit = state.round_limit.unwrap_or(u64::MAX);
            // A round that replaces the model does not count toward the limit.
            let replacement_count = state.list_replacements().count() as u64;
            limit.saturating_add(state.get_next_round_number() - replacement_count)
        };
        let is_raised = self.list_later_operations(own).any(|operation| {
            operation.opens_rounds()
                || matches!(operation, Operation::Evict(_) | Operation::Upgrade(_))
        });
        let awaits_upgrade = self.operator_chain.get_charter().is_none();
        require_kept(
            "the round limit",
            get_first_excluded(self) <= get_first_excluded(own) || is_raised || awaits_upgrade,
        )
    }

    /// Checks that this state drops no round of `own`, and no later one, that the settings since then
    /// retain. Its blobs and its proofs would be deleted.
    fn check_keeps_retained(&self, own: &Self) -> Result<(), StateError> {
        let operations = self.list_later_operations(own);
        let limits = operations.filter_map(|operation| match operation {
            Operation::Configure(settings) => Some(settings.retained_rounds),
            // Version 1 may have had any settings before.
            Operation::Upgrade(_) => Some(0),
            _ => None,
        });
        let limit = limits.fold(own.settings.retained_rounds, u32::min);
        let last_dropped = (self.certificates.len() as u64).saturating_sub(limit.into());
        let numbers = own.archive.iter().map(|round| round.get_number());
        let later = self.certificates.iter().skip(own.certificates.len());
        // Only a later eviction can have published a round without its ledger.
        let later = later
            .filter(|_| self.get_epoch() == own.get_epoch())
            .map(|certificate| certificate.statement.round);
        let is_kept = (numbers.filter(|&number| number > last_dropped))
            .all(|number| self.get_round(number).is_ok())
            && (later.filter(|&number| number > last_dropped))
                .all(|number| self.get_round(number).is_ok_and(Round::is_certified));
        let awaits_upgrade = self.operator_chain.get_charter().is_none();
        require_kept("retained rounds", is_kept || awaits_upgrade)
    }

    /// Checks that every certificate and committee of `own` is in this state too.
    pub(super) fn check_keeps_certified(&self, own: &Self) -> Result<(), StateError> {
        let is_kept = own.certificates.last().is_none_or(|last| {
            let kept = self.get_certificate(last.statement.round);
            kept.is_some_and(|kept| kept.statement == last.statement)
        });
        require_kept("certificates", is_kept)?;
        let mut committees = self.committees.list_committees();
        let is_kept = own
            .committees
            .list_committees()
            .all(|own| committees.next() == Some(own));
        require_kept("committees", is_kept)?;
        own.tasks
            .iter()
            .try_for_each(|(id, own_task)| match self.tasks.get(id) {
                Some(task) => task.check_keeps_certified(own_task),
                // An eviction may drop an order that no majority has confirmed, and on which no round has built.
                None => require_kept("a task", own_task.certificates.is_empty()),
            })
    }

    /// Checks this state against the signatures that it holds, starting from `consortium`.
    pub fn verify_evidence(&self, consortium: &Consortium) -> Result<(), StateError> {
        self.verify_evidence_beyond(consortium, None).map(drop)
    }

    /// Does the same as [`Self::verify_evidence`], but trusts the signatures of the older certificates of `own`.
    /// Returns the retained rounds that this state lacks.
    fn verify_evidence_beyond(
        &self,
        consortium: &Consortium,
        own: Option<&Self>,
    ) -> Result<Vec<RoundId>, StateError> {
        let mut missing_rounds = self.verify_task(consortium, own, None)?;
        let created = BTreeSet::from_iter(self.operator_chain.list_tasks().map(|task| &task.id));
        let is_whole = !has_sealed_order(self.operator_chain.get_orders());
        require_support("tasks", is_whole && self.tasks.keys().eq(created))?;
        self.tasks.iter().try_for_each(|(&id, task)| {
            missing_rounds.extend(task.verify_task(
                &consortium.to_task(id),
                own.and_then(|own| own.tasks.get(&id)),
                Some(&self.operator_chain),
            )?);
            // Signers sign `next_committee`, so it must have the members that the cluster has moved to.
            let successors = self
                .committees
                .get_changes_after(task.committees.get_latest().version);
            let mut proposed = (task.next_members.iter()).chain(
                task.next_committee
                    .iter()
                    .map(|next| &next.statement.members),
            );
            let expected = successors.first().map(|next| &next.statement.members);
            require_support(
                "next committee",
                proposed.all(|members| Some(members) == expected),
            )
        })?;
        Ok(missing_rounds)
    }

    /// For a further task, `verified_chain` is that of the cluster. No encoding holds the task's own view of it.
    fn verify_task(
        &self,
        consortium: &Consortium,
        own: Option<&Self>,
        verified_chain: Option<&OperatorChain>,
    ) -> Result<Vec<RoundId>, StateError> {
        let mut committees = CommitteeChain::new(consortium);
        for change in self.committees.get_changes_after(0) {
            committees.extend(change.clone())?;
        }
        require_support(
            "committees",
            committees == self.committees && !committees.lacks_inherited_change(),
        )?;
        self.verify_certificates(own)?;
        require_support("retained announcements", self.has_valid_announcements())?;
        let (ordered_state, terms) = self.replay_orders(consortium, verified_chain.is_some())?;
        let is_replayed = match verified_chain {
            Some(chain) => chain.get_head() == self.operator_chain.get_head(),
            None => ordered_state.chain == self.operator_chain,
        };
        require_support("operators' keys", is_replayed)?;
        require_support(
            "acceptances",
            self.list_rounds().all(Round::has_consistent_batches),
        )?;
        require_support(
            "counts",
            self.list_rounds().all(Round::has_consistent_counts),
        )?;
        // Until the upgrade, no operation of a version-1 cluster is signed.
        let Some(charter) = ordered_state.chain.get_charter() else {
            self.list_rounds().try_for_each(Round::check_progress)?;
            require_kept("the charter", consortium.get_charter().is_none())?;
            return Ok(Vec::new());
        };
        self.verify_administration(&ordered_state)?;
        if self.is_default_task() {
            self.verify_succession(&ordered_state)?;
        }
        self.verify_archive()?;
        // Coordinators delete the blobs of a round that is not archived. An eviction may publish a round
        // whose ledger the evicted leader has replaced everywhere. After lost disks, the signers' records
        // can also be the only source of the round before it.
        let missing = self.list_missing_rounds(charter.first_round, &terms);
        let is_complete = missing.len() <= 2 * self.get_epoch() as usize;
        require_support("choice of retained rounds", is_complete)?;
        self.round
            .iter()
            .try_for_each(|round| self.verify_round(round, consortium, &ordered_state))?;
        self.list_rounds().try_for_each(Round::check_progress)?;
        self.list_rounds().try_for_each(Round::verify_receipts)?;
        // Version 1 logged no evidence.
        for round in (self.list_rounds()).filter(|round| round.get_number() >= charter.first_round)
        {
            let number = round.get_number();
            let terms = terms.get(&number).ok_or(OrdersError::UnknownHead)?;
            require_support("round settings", terms.settings == round.settings)?;
            let check = LedgerCheck {
                round,
                terms,
                bank_keys: &ordered_state.issued_keys,
                revoked_keys: &ordered_state.roster.exclusions.revoked_keys,
                is_archived: self.get_certificate(number).is_some(),
            };
            check.verify_ledger()?;
            // The receiver will archive the round, and send the result to others as its own snapshot.
            let mut archived = round.clone();
            archived.ledger.compact();
            match check.is_archived {
                true => require_support("archived ledger", archived.ledger == round.ledger)?,
                false => LedgerCheck {
                    round: &archived,
                    is_archived: true,
                    ..check
                }
                .verify_ledger()?,
            }
        }
        Ok(Vec::from_iter(
            missing.into_iter().map(|it| self.get_task().to_round(it)),
        ))
    }

    /// Verifies the operators' chain unless it `is_verified`, and returns its result and the terms of each round, by number.
    fn replay_orders(
        &self,
        consortium: &Consortium,
        is_verified: bool,
    ) -> Result<(OrderedState, BTreeMap<u64, RoundTerms>), Violation> {
        let numbers_by_head = (self.list_rounds())
            .map(|round| {
                (
                    round.announcement.statement.operator_chain,
                    round.get_number(),
                )
            })
            .into_group_map();
        let (mut terms, mut registry) = (BTreeMap::<_, RoundTerms>::new(), NodeRegistry::default());
        let record_terms = |ordered_state: &OrderedState| {
            // A node may be registered during a round, but its site changes only between rounds.
            if ordered_state.registry != registry {
                registry = ordered_state.registry.clone();
                for RoundTerms { registry: own, .. } in terms.values_mut() {
                    *own = registry.list_nodes().chain(own.list_nodes()).collect();
                }
            }
            // The latest round ends under these settings, or under those before or after them.
            if let Some(RoundTerms {
                min_retained_rounds: minimum,
                ..
            }) = terms.values_mut().next_back()
            {
                *minimum = ordered_state.settings.retained_rounds.min(*minimum);
            }
            let numbers = numbers_by_head.get(&Some(ordered_state.chain.get_head()));
            for &number in numbers.into_iter().flatten() {
                let round_terms = RoundTerms {
                    settings: ordered_state.settings.clone(),
                    min_retained_rounds: ordered_state.settings.retained_rounds,
                    registry: registry.clone(),
                    revoked_nodes: ordered_state.roster.exclusions.revoked_principals.clone(),
                };
                terms.insert(number, round_terms);
            }
        };
        let (chain, committees) = (&self.operator_chain, &self.committees);
        let ordered_state = match is_verified {
            true => OrderedState::replay_verified(
                consortium,
                committees,
                (chain, usize::MAX),
                record_terms,
            ),
            false => {
                OrderedState::replay_each(consortium, committees, chain.get_orders(), record_terms)?
            }
        };
        Ok((ordered_state, terms))
    }

    fn verify_certificates(&self, own: Option<&Self>) -> Result<(), StateError> {
        // The last one of `own` is checked again, since a later committee could claim its round.
        let known = own.and_then(|own| own.certificates.split_last());
        let known = known.map_or(&[][..], |(_, older)| older);
        let failure = (self.certificates.par_iter().enumerate())
            .filter(|&(index, certificate)| known.get(index) != Some(certificate))
            .find_map_first(|(_, certificate)| {
                self.committees.verify_certificate(certificate).err()
            });
        failure.map_or(Ok(()), Err)?;
        let mut previous = Digest::default();
        for (certificate, round) in self.certificates.iter().zip(1..) {
            let statement = &certificate.statement;
            let is_next = (statement.round, statement.previous_certificate) == (round, previous);
            require_support("order of certificates", is_next)?;
            previous = statement.compute_digest();
        }
        let model = self.model.map(|(model, _)| model);
        let last = self.certificates.last();
        require_support(
            "model",
            last.is_none_or(|last| model == Some(last.statement.state)),
        )
    }

    fn verify_administration(&self, ordered_state: &OrderedState) -> Result<(), StateError> {
        let banks = ordered_state.roster.list_keys();
        let mut first_rounds = self.roster.banks.values().map(|entry| entry.first_round);
        // An eviction may have dropped the round that was in progress at an enrollment.
        let is_due = first_rounds.all(|round| round <= self.certificates.len() as u64 + 2);
        require_support("roster", is_due && self.roster.list_keys().eq(banks))?;
        require_support("settings", ordered_state.settings == self.settings)?;
        // Version 1 wrote the records before the first order.
        let applied = (self.operations.iter().rev()).filter(|record| record.error.is_none());
        let orders = ordered_state.chain.get_orders();
        // The wording of a description may differ between releases.
        let recorded = applied.map(|record| (record.id, record.operator, record.unix_time_s));
        let ordered = (orders.iter().rev()).map(|order| {
            (
                order.statement.id,
                order.signer,
                order.statement.unix_time_s,
            )
        });
        require_support(
            "record of operations",
            !self.is_default_task() || recorded.take(orders.len()).eq(ordered),
        )?;
        require_support("nodes", ordered_state.registry == *self.registry)?;
        let certificates = self.certificates.iter().map(|signed| &signed.statement);
        let expected = certificates.fold(ordered_state.initial_model, |model, certificate| {
            let dimension = certificate.get_replacement().map(|it| it.dimension);
            Some((certificate.state, dimension.or(model.map(|(_, it)| it))?))
        });
        let is_loaded = expected.is_none() || self.model == expected;
        require_support("model", is_loaded)?;
        let get_limit = |limit: Option<u64>| limit.unwrap_or(u64::MAX);
        require_support(
            "round limit",
            get_limit(self.round_limit) <= get_limit(ordered_state.round_limit),
        )?;

        let (found, ordered) = (&self.roster.exclusions, &ordered_state.roster.exclusions);
        let has_left = |principal: &Principal| {
            let id = CoordinatorId(principal.id);
            principal.role == Role::Coordinator
                && self.committees.has_member(id)
                && self.committees.get_latest().find_member(id).is_none()
        };
        // Version 1 has revoked keys without an order. A revoked key is denied whatever its role.
        let node_keys = ordered_state
            .registry
            .list_nodes()
            .map(|(_, entry)| entry.key);
        let used_keys: BTreeSet<_> = (ordered_state.roster.list_keys().map(|(_, key)| key))
            .chain(node_keys)
            .chain(ordered_state.chain.list_keys())
            .collect();
        let is_unused = |key| !used_keys.contains(key);
        let is_ordered = found
            .revoked_principals
            .is_superset(&ordered.revoked_principals)
            && found
                .revoked_principals
                .difference(&ordered.revoked_principals)
                .all(|it| has_left(it) || !self.is_default_task())
            && found.revoked_keys.is_superset(&ordered.revoked_keys)
            && (found.revoked_keys.difference(&ordered.revoked_keys)).all(is_unused);
        require_support("revocations", is_ordered)
    }

    /// Signers sign `next_committee`, so it must be exactly what the operator has ordered.
    fn verify_succession(&self, ordered_state: &OrderedState) -> Result<(), StateError> {
        let (leaver, newcomer) = &ordered_state.succession;
        let latest = self.committees.get_latest();
        let mut expected = latest.members.clone();
        let leaver_index = (expected.iter()).position(|member| Some(member.id) == *leaver);
        match (leaver_index, newcomer.clone()) {
            (Some(index), Some(new)) => _ = expected.splice(index..=index, [new]),
            (Some(index), None) => _ = expected.remove(index),
            (None, new) => expected.extend(new),
        }
        let is_open = newcomer.as_ref().map_or(leaver_index.is_some(), |new| {
            if Some(new.id) == *leaver {
                return latest
                    .find_member(new.id)
                    .is_some_and(|member| member != new);
            }
            let is_cancelled =
                self.next_committee.is_none() && self.roster.is_revoked(new.id.into());
            !is_cancelled && !self.committees.has_member(new.id)
        });
        let is_ordered = |members: &Vec<Member>| is_open && *members == expected;
        let is_valid = self.next_members.iter().all(is_ordered)
            && self.next_committee.iter().all(|next| {
                next.statement.validate().is_ok() && is_ordered(&next.statement.members)
            });
        require_support("next committee", is_valid)
    }

    fn verify_archive(&self) -> Result<(), StateError> {
        let numbers = self.archive.iter().map(|round| round.get_number());
        require_support("order of rounds", numbers.is_sorted_by(|a, b| a < b))?;
        for round in &self.archive {
            let certificate = self.get_certificate(round.get_number());
            let certificate = certificate.ok_or(StateError::Unsupported("archived round"))?;
            let statement = &certificate.statement;
            let is_certified = round.certificate.as_ref() == Some(certificate)
                && *round.committee == *self.committees.get_for_round(statement.round)
                && statement.announcement == round.announcement.statement.compute_digest()
                && (round.phase == Phase::Published) == statement.get_publication().is_some()
                && matches!(round.phase, Phase::Published | Phase::Aborted)
                && round
                    .announcement
                    .verify_signatures(&round.committee)
                    .is_ok()
                && (round.is_endorsed(&round.announcement) || round.phase == Phase::Aborted)
                && round.matches_result(statement);
            require_support("archived round", is_certified)?;
        }
        Ok(())
    }

    /// Lists the published rounds that the archive lacks, although no setting has let it drop them.
    fn list_missing_rounds(&self, first_round: u64, terms: &BTreeMap<u64, RoundTerms>) -> Vec<u64> {
        let numbers = self.archive.iter().map(|round| round.get_number());
        let dropped = numbers.filter_map(|number| {
            number.checked_sub(terms.get(&number)?.min_retained_rounds.into())
        });
        let retained = (self.certificates.iter()).skip(dropped.max().unwrap_or(0) as usize);
        let published = retained.filter(|signed| signed.statement.get_publication().is_some());
        // Version 1 may have retained fewer rounds than any signed settings say.
        (published.map(|signed| signed.statement.round))
            .filter(|&number| number >= first_round && self.get_round(number).is_err())
            .collect()
    }

    fn verify_round(
        &self,
        round: &Round,
        consortium: &Consortium,
        ordered_state: &OrderedState,
    ) -> Result<(), StateError> {
        let (announcement, number) = (&round.announcement.statement, round.get_number());
        let is_next = number == self.certificates.len() as u64 + 1
            && announcement.get_round_id().task == consortium.get_task_id()
            && *round.committee == *self.committees.get_for_round(number);
        require_support("round", is_next)?;
        // A false signature would count toward the majority that honest signers complete.
        round.announcement.verify_signatures(&round.committee)?;
        let mut folds = round.checked_fold.iter();
        require_support("fold", folds.all(|signed| round.verify_fold(signed)))?;
        let Some(orders) = RoundOrders::from_verified(
            consortium,
            &self.committees,
            &ordered_state.chain,
            &self.certificates,
            announcement,
        )?
        else {
            return require_support("announcement", round.is_endorsed(&round.announcement));
        };
        require_support(
            "round settings",
            orders.ordered_state.settings == round.settings,
        )?;
        let has_model = orders.ordered_state.initial_model.is_some()
            || consortium.get_founding_charter().is_none();
        let replacement = orders.find_replacement(&self.certificates);
        let certified =
            (round.certificate.as_ref()).and_then(|it| it.statement.get_replaced_model());
        require_support("replacement of the model", certified == replacement)?;
        let may_open =
            has_model && (orders.ordered_state.round_limit != Some(0) || certified.is_some());
        require_support("opening of a round", may_open)?;
        let model = (announcement.base, announcement.plan.dimension as u64);
        require_support("announcement", self.model == Some(model))?;
        let mut attempts = round
            .ledger
            .banks
            .values()
            .flat_map(|record| &record.attempts);
        let is_announced = round.is_endorsed(&round.announcement);
        let is_admitted = |attempt: &Attempt| {
            is_announced && orders.is_enrolled(attempt.id.bank, attempt.header.key)
        };
        require_support("participants", attempts.all(is_admitted))?;
        let is_listed = self.roster.banks.iter().all(|(bank, enrollment)| {
            enrollment.first_round > number || orders.ordered_state.roster.banks.contains_key(bank)
        });
        require_support("roster", is_listed)?;
        if let Some(certificate) = &round.certificate {
            certificate.verify_signatures(&round.committee)?;
            // Signers sign an operator's abort even after the seal.
            let is_ordered = match &certificate.statement.result {
                RoundResult::Aborted(reason) => is_abort_supported(reason, number, ordered_state),
                RoundResult::Published(_) => {
                    round.is_endorsed(certificate) && round.matches_result(&certificate.statement)
                }
            };
            require_support(
                "result",
                is_ordered && certificate.statement.is_end_of(announcement),
            )?;
        }
        let mut signers = round.abort_signatures.keys();
        let are_members = signers.all(|&(_, id)| round.committee.find_member(id).is_some());
        let mut requests = round.abort_request.iter();
        require_support(
            "abort",
            are_members
                && requests
                    .all(|request| is_abort_supported(&request.reason, number, ordered_state)),
        )
    }
}

fn is_abort_supported(reason: &AbortReason, number: u64, ordered_state: &OrderedState) -> bool {
    let AbortReason::Operator { operator, reason } = reason.clone() else {
        return true;
    };
    let expected = Operation::Abort {
        round: number,
        reason,
    };
    let mut orders = ordered_state.chain.get_orders().iter();
    orders.any(|order| order.signer == operator && order.statement.operation == expected)
}

impl Round {
    /// Checks the parameters, the clock and the phase, on which the transitions of a round rely.
    fn check_progress(&self) -> Result<(), StateError> {
        require_support("round", self.announcement.statement.to_context().is_ok())?;
        require_support("round time", self.clock.is_consistent())?;
        let result = (self.certificate.as_ref()).map(|signed| &signed.statement.result);
        let is_consistent = match self.phase {
            Phase::Open | Phase::Closed => result.is_none(),
            Phase::Sealed => result.is_none() && self.masked_sum.is_some(),
            Phase::Published => matches!(result, Some(RoundResult::Published(_))),
            Phase::Aborted => matches!(result, Some(RoundResult::Aborted(_))),
        };
        require_support("phase", is_consistent)
    }

    /// Returns whether this has the announcement of `own`, and every receipt that `own` can give.
    fn keeps_receipts(&self, own: &Self) -> bool {
        let (ledger, own_ledger) = (&self.ledger, &own.ledger);
        let is_kept = |attempt: &Attempt| match attempt.status {
            AttemptStatus::Accepted { batch_index, .. }
                if !own_ledger.unsigned_batches.contains(&batch_index) =>
            {
                let index = batch_index as usize;
                ledger
                    .find_attempt(attempt.id)
                    .is_some_and(|kept| kept.status == attempt.status)
                    && ledger.batches.get(index) == own_ledger.batches.get(index)
                    && !ledger.unsigned_batches.contains(&batch_index)
            }
            _ => true,
        };
        self.announcement == own.announcement
            && own_ledger.list_accepted(0).all(is_kept)
            && self.keeps_checked_fold(own)
    }
}
