//! The replicated state, and the transitions between rounds.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::{
    command::{BodyReport, Command, RoundCommand, SubsetKey},
    committee::{Committee, CommitteeChain, Member},
    operation::OperationRecord,
    roster::Roster,
    round::Round,
    settings::RoundSettings,
    statements::{Announcement, Certificate, ModelState},
};
use crate::{Consortium, Digest, Endorsed, Statement};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterState {
    pub committees: CommitteeChain,
    pub next_members: Option<Vec<Member>>,
    pub next_committee: Option<Endorsed<Committee>>,
    pub roster: Arc<Roster>,
    pub settings: RoundSettings,
    pub round_limit: Option<u64>,
    pub model: Option<(ModelState, u64)>,
    pub next_subset_keys: BTreeMap<u32, SubsetKey>,
    pub round: Option<Round>,
    pub archive: VecDeque<Arc<Round>>,
    pub certificates: Vec<Arc<Endorsed<Certificate>>>,
    pub operations: Vec<Arc<OperationRecord>>,
}

impl ClusterState {
    pub fn new(consortium: &Consortium) -> Self {
        Self {
            committees: CommitteeChain::new(consortium),
            next_members: None,
            next_committee: None,
            roster: Arc::default(),
            settings: RoundSettings::default(),
            round_limit: Some(0),
            model: None,
            next_subset_keys: BTreeMap::new(),
            round: None,
            archive: VecDeque::new(),
            certificates: Vec::new(),
            operations: Vec::new(),
        }
    }
    pub fn apply(&mut self, command: Command) {
        match command {
            Command::Operate {
                id,
                operator,
                unix_time_s,
                operation,
            } => {
                if self.find_operation(id).is_none() {
                    let description = operation.to_string();
                    let error = self
                        .operate(operator, *operation)
                        .err()
                        .map(|error| error.to_string());
                    self.operations.push(Arc::new(OperationRecord {
                        id,
                        operator,
                        unix_time_s,
                        description,
                        error,
                    }));
                }
            }
            Command::OfferSubsetKey(key) => {
                let committee = self.committees.get_latest();
                let is_current = key.committee_version == committee.version
                    && key.round == self.get_next_round_number();
                if is_current && (key.subset as usize) < committee.count_subsets() {
                    self.next_subset_keys.entry(key.subset).or_insert(key);
                }
            }
            Command::Endorse {
                coordinator,
                signatures,
            } => {
                for (subject, signature) in signatures {
                    self.endorse(coordinator, subject, signature);
                }
            }
            // The proposer reads a refusal from the state, with `check_commitment`.
            Command::Commit(commitment) => _ = self.apply_commitment(commitment),
            Command::Submit { header, commitment } => self.apply_header(header, commitment),
            Command::Round(number, mut command) => {
                // A report may reach the log after the revocation of a node that it names.
                if let RoundCommand::Body {
                    report: BodyReport::Stored(holders),
                    ..
                } = &mut command
                {
                    let revoked = &self.roster.exclusions.revoked_principals;
                    holders.retain(|holder| !revoked.contains(&holder.node));
                }
                if let Some(round) = self
                    .round
                    .as_mut()
                    .filter(|round| round.get_number() == number)
                {
                    round.apply(command);
                }
            }
        }
        if let Some(round) = &mut self.round {
            round.enforce_min_participants();
        }
        self.archive_certified_round();
        if self.round.is_none() {
            self.change_committee();
            self.open_round();
        }
    }
    pub fn begin_term(&mut self) {
        if let Some(round) = &mut self.round {
            round.begin_term();
        }
    }
    pub(super) fn get_next_round_number(&self) -> u64 {
        self.certificates.len() as u64 + 1 + u64::from(self.round.is_some())
    }
    pub(super) fn list_rounds(&self) -> impl Iterator<Item = &Round> {
        self.round
            .iter()
            .chain(self.archive.iter().rev().map(Arc::as_ref))
    }
    pub(super) fn find_operation(&self, id: Digest) -> Option<&OperationRecord> {
        self.operations
            .iter()
            .rev()
            .find(|record| record.id == id)
            .map(Arc::as_ref)
    }

    fn archive_certified_round(&mut self) {
        let Some(mut round) = self.round.take_if(|round| round.is_certified()) else {
            return;
        };
        let certificate = round
            .certificate
            .clone()
            .expect("a certified round has a certificate");
        self.model = Some((
            certificate.statement.state,
            round.announcement.statement.plan.dimension as u64,
        ));
        self.certificates.push(Arc::new(certificate));
        round.subset_keys = Vec::new();
        round.ledger.compact();
        self.archive.push_back(Arc::new(round));
        while self.archive.len() > self.settings.retained_rounds as usize {
            self.archive.pop_front();
        }
    }

    fn change_committee(&mut self) {
        let latest = self.committees.get_latest().clone();
        if let Some(members) = self.next_members.take() {
            let first_round = self.get_next_round_number();
            self.next_committee = Some(Endorsed::new(Committee {
                version: latest.version + 1,
                first_round,
                members,
                ..latest
            }));
        }
        let Some(next) = self
            .next_committee
            .take_if(|next| next.signatures.len() >= latest.get_majority())
        else {
            return;
        };
        // Banks run the same check, so a change that fails it is dropped rather than served to them.
        if latest.verify_endorsement(&next) {
            self.committees.changes.push(next);
            let leavers = latest.members.iter().filter(|member| {
                self.committees
                    .get_latest()
                    .find_member(member.id)
                    .is_none()
            });
            Arc::make_mut(&mut self.roster)
                .exclusions
                .revoked_principals
                .extend(leavers.map(|member| crate::Principal::from(member.id)));
            self.next_subset_keys.clear();
        }
    }

    fn open_round(&mut self) {
        let committee = self.committees.get_latest();
        let is_ready = self.round_limit != Some(0)
            && self.next_committee.is_none()
            && self.next_subset_keys.len() == committee.count_subsets();
        let Some((base, dimension)) = self.model.filter(|_| is_ready) else {
            return;
        };
        // Every operation checks the plan and the parameters, so only an empty roster fails here.
        let Ok(plan) = self.settings.training.resolve(dimension as usize) else {
            return;
        };
        let announcement = Announcement {
            cluster_id: committee.cluster_id,
            round: self.get_next_round_number(),
            previous_certificate: self
                .certificates
                .last()
                .map(|certificate| certificate.statement.compute_digest())
                .unwrap_or_default(),
            base,
            plan,
            duration_ms: self.settings.duration.as_millis() as u64,
            bank_count: self.roster.banks.len() as u32,
            min_participants: self.settings.min_participants,
            subset_keys: self
                .next_subset_keys
                .values()
                .map(|key| key.public_key)
                .collect(),
        };
        let Ok(parameters) = announcement.to_parameters() else {
            return;
        };
        let subset_keys = std::mem::take(&mut self.next_subset_keys)
            .into_values()
            .collect();
        self.round = Some(Round::open(
            announcement,
            &parameters,
            committee.clone(),
            self.settings.clone(),
            subset_keys,
        ));
        self.round_limit = self.round_limit.map(|limit| limit - 1);
    }
}
