//! Applies the operators' actions to the state.

use std::{collections::BTreeSet, sync::Arc};

use ed25519_dalek::VerifyingKey;

use super::{
    Rejection,
    command::{BodyReport, RoundCommand},
    committee::Member,
    operation::{MAX_REASON_BYTES, Operation},
    refusal::Refusal,
    roster::{Enrollment, Exclusions, Roster},
    settings::RoundSettings,
    state::ClusterState,
    statements::{AbortReason, derive_parameters},
};
use crate::{BankId, CoordinatorId, Principal, PublicKey, Role};

impl ClusterState {
    pub(super) fn operate(
        &mut self,
        operator: Principal,
        operation: Operation,
    ) -> Result<(), Rejection> {
        if self.roster.is_revoked(operator) {
            return Err(format!("{operator} is revoked").into());
        }
        match operation {
            Operation::LoadModel { .. } if self.get_next_round_number() > 1 => {
                return Err("a model can be loaded only before round 1".into());
            }
            Operation::LoadModel { state, dimension } => {
                self.check_feasible(&self.settings, Some(dimension), &self.roster)?;
                self.model = Some((state, dimension));
            }
            Operation::Configure(settings) => {
                self.check_feasible(&settings, self.get_dimension(), &self.roster)?;
                self.settings = settings;
            }
            Operation::Enroll(banks) => self.enroll(banks)?,
            Operation::RotateKey(bank, key) => self.rotate_key(bank, key)?,
            Operation::Revoke(principal) if principal == operator => {
                return Err(format!("{operator} cannot revoke itself").into());
            }
            Operation::Revoke(principal) => self.revoke(principal)?,
            Operation::Drain(node) | Operation::Undrain(node)
                if matches!(node.role, Role::Bank | Role::Operator) =>
            {
                return Err(format!("{node} is not a node").into());
            }
            Operation::Drain(node) => _ = self.get_exclusions_mut().drained_nodes.insert(node),
            Operation::Undrain(node) => _ = self.get_exclusions_mut().drained_nodes.remove(&node),
            Operation::ReplaceCoordinator { old, new } => self.replace_coordinator(old, new)?,
            Operation::Pause => self.round_limit = Some(0),
            Operation::Resume { .. } if self.model.is_none() => {
                return Err("no model is loaded".into());
            }
            Operation::Resume { .. } if self.roster.banks.is_empty() => {
                return Err("no bank is enrolled".into());
            }
            Operation::Resume { round_limit } => self.round_limit = round_limit,
            Operation::Abort { reason, .. } if reason.len() > MAX_REASON_BYTES => {
                return Err(format!(
                    "the reason has {} bytes; the limit is {MAX_REASON_BYTES}",
                    reason.len()
                )
                .into());
            }
            Operation::Abort {
                round: number,
                reason,
            } => {
                let round = self
                    .round
                    .as_mut()
                    .filter(|round| round.get_number() == number && round.certificate.is_none())
                    .ok_or(format!("round {number} is not in progress"))?;
                round.abort(AbortReason::Operator { operator, reason });
            }
        }
        Ok(())
    }

    fn get_exclusions_mut(&mut self) -> &mut Exclusions {
        &mut Arc::make_mut(&mut self.roster).exclusions
    }

    fn get_dimension(&self) -> Option<u64> {
        self.model.map(|(_, dimension)| dimension)
    }
    fn check_feasible(
        &self,
        settings: &RoundSettings,
        dimension: Option<u64>,
        roster: &Roster,
    ) -> Result<(), Rejection> {
        settings.validate()?;
        let plan = settings.training.resolve(dimension.unwrap_or(1) as usize)?;
        if dimension.is_some() {
            let subset_count = self.committees.get_latest().count_subsets();
            derive_parameters(&plan, roster.banks.len().max(1) as u32, subset_count)?;
        }
        Ok(())
    }

    fn enroll(&mut self, banks: Vec<(BankId, PublicKey)>) -> Result<(), Rejection> {
        let mut roster = Roster::clone(&self.roster);
        let mut used_keys = list_used_keys(&roster);
        for (bank, key) in banks {
            match roster.banks.get(&bank) {
                Some(enrollment) if enrollment.key == key => continue,
                Some(_) => {
                    return Err(format!(
                        "bank {bank} is enrolled with another key; rotate its key instead"
                    )
                    .into());
                }
                None => check_new_key(bank, key, &mut used_keys)?,
            }
            roster.banks.insert(
                bank,
                Enrollment {
                    key,
                    first_round: self.get_next_round_number(),
                },
            );
        }
        self.check_feasible(&self.settings, self.get_dimension(), &roster)?;
        self.roster = Arc::new(roster);
        Ok(())
    }

    fn rotate_key(&mut self, bank: BankId, key: PublicKey) -> Result<(), Rejection> {
        check_new_key(bank, key, &mut list_used_keys(&self.roster))?;
        let roster = Arc::make_mut(&mut self.roster);
        let enrollment = roster
            .banks
            .get_mut(&bank)
            .ok_or(format!("bank {bank} is not enrolled"))?;
        roster
            .exclusions
            .revoked_keys
            .insert(std::mem::replace(&mut enrollment.key, key));
        Ok(())
    }

    fn revoke(&mut self, principal: Principal) -> Result<(), Rejection> {
        if principal.role == Role::Coordinator && !self.has_majority_without(principal) {
            return Err(
                format!("revoking {principal} would leave no majority of coordinators").into(),
            );
        }
        let roster = Arc::make_mut(&mut self.roster);
        if principal.role == Role::Bank {
            let bank = BankId(principal.id);
            let enrollment = roster
                .banks
                .remove(&bank)
                .ok_or(format!("bank {bank} is not enrolled"))?;
            roster.exclusions.revoked_keys.insert(enrollment.key);
            if let Some(round) = &mut self.round {
                round
                    .ledger
                    .refuse_bank(bank, &Refusal::RevokedBank { bank });
            }
        } else {
            roster.exclusions.revoked_principals.insert(principal);
            if let Some(round) = &mut self.round {
                for submission in round.ledger.stored.clone() {
                    round.apply(RoundCommand::Body {
                        node: principal,
                        submission,
                        report: BodyReport::Lost,
                    });
                }
            }
        }
        Ok(())
    }
    fn has_majority_without(&self, leaver: Principal) -> bool {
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

    fn replace_coordinator(&mut self, old: CoordinatorId, new: Member) -> Result<(), Rejection> {
        if self.next_members.is_some() || self.next_committee.is_some() {
            return Err("another coordinator is being replaced".into());
        }
        let mut committee = self.committees.get_latest().clone();
        if committee.find_member(new.id).is_some() || self.roster.is_revoked(new.id.into()) {
            return Err(format!(
                "coordinator id {} was already used; choose a new one",
                new.id
            )
            .into());
        }
        let replaced = committee
            .members
            .iter_mut()
            .find(|member| member.id == old)
            .ok_or(format!("coordinator {old} is not in the committee"))?;
        *replaced = new;
        committee.validate()?;
        self.next_members = Some(committee.members);
        Ok(())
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

fn check_new_key(
    bank: BankId,
    key: PublicKey,
    used_keys: &mut BTreeSet<PublicKey>,
) -> Result<(), Rejection> {
    if VerifyingKey::from_bytes(&key.0).map_or(true, |verifying_key| verifying_key.is_weak()) {
        return Err(format!("key {key} of bank {bank} is not a valid Ed25519 key").into());
    }
    if used_keys.insert(key) {
        Ok(())
    } else {
        Err(format!("key {key} of bank {bank} is in use or revoked").into())
    }
}
