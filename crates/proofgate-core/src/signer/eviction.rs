//! Ends what an evicted coordinator may still complete, without the leader.
//!
//! The evicted coordinator holds every signature that it has ever been sent. Each remaining signer
//! therefore freezes and reports what it has signed. If those signatures and the evicted one make a
//! majority on a certificate or a successor, everyone signs it too. Otherwise nothing can be
//! completed, and everyone signs the operator's abort. This is the only time that a signer signs a
//! second certificate for a round. It is safe if no remaining member lies.

use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{
    Denial, Record, Rule, Signer, Unsynced,
    record::{Freeze, SignedResult},
    rule::Rules,
};
use crate::{
    AbortReason, Certificate, Committee, CommitteeChain, CoordinatorId, Digest, Endorsed,
    ModelState, Principal, RoundResult, Signed, Statement, encoding,
};

/// What an operator's order says. The caller verifies the order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Eviction {
    /// The coordinator that leaves.
    pub evicted: CoordinatorId,
    /// The digest of the order.
    pub order: Digest,
    /// Is greater for each later order, so that a replayed order replaces no later one.
    pub sequence_number: u64,
    /// Goes into the certificate of a round that is aborted.
    pub reason: AbortReason,
}

impl Statement for Eviction {
    const DOMAIN: &'static str = "proofgate/eviction/v1";
}

/// What a signer had signed when it froze. It has one such statement per eviction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrozenRecord {
    /// The digest of the [`Eviction`].
    pub eviction: Digest,
    /// The signer's latest committee.
    pub committee_version: u32,
    /// The digest of that committee's successor.
    pub successor: Option<Digest>,
    /// The signer's latest round. The round before it is certified.
    pub round: u64,
    /// The digest of that round's announcement.
    pub announcement: Option<Digest>,
    /// The digest of that round's certificate.
    pub certificate: Option<Digest>,
}

impl Statement for FrozenRecord {
    const DOMAIN: &'static str = "proofgate/frozen-record/v1";
}

/// A signer's answer to an [`Eviction`], with the statements whose digests it names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// What the signer had signed.
    pub record: Signed<FrozenRecord>,
    /// The certificate, unless the signer has resolved the eviction and moved on.
    pub certificate: Option<Certificate>,
    /// The successor, likewise.
    pub successor: Option<Committee>,
}

/// The evidence from which every signer derives the same [`Settlement`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resolution {
    /// The eviction.
    pub eviction: Eviction,
    /// A report of every other member of the latest committee.
    pub reports: Vec<Report>,
    /// Every committee change, oldest first.
    pub committee_changes: Vec<Endorsed<Committee>>,
    /// The certificate of the round before the latest reported one.
    pub previous: Option<Arc<Endorsed<Certificate>>>,
    /// The model that the operator loaded, which an abort of round 1 names.
    pub initial_model: Option<ModelState>,
}

/// What the remaining members sign. `C` and `S` are the statements, signed or not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Settlement<C = Certificate, S = Committee> {
    /// No round was announced, and no successor can be completed.
    Nothing,
    /// Ends the latest round.
    Certificate(C),
    /// Completes a committee change.
    Successor(S),
}

/// A [`Settlement`] with one signer's signature.
pub type SignedSettlement = Settlement<Signed<Certificate>, Signed<Committee>>;

impl Resolution {
    /// Returns the latest reported round.
    pub fn get_round(&self) -> u64 {
        let rounds = self.list_records().map(|record| record.round);
        rounds.max().unwrap_or_default().max(1)
    }

    /// Verifies the evidence, extends `committees` by it, and returns what to sign.
    pub fn decide(&self, committees: &mut CommitteeChain) -> Result<Settlement, Denial> {
        self.decide_under(Rules::default(), committees)
    }

    fn list_records(&self) -> impl Iterator<Item = &FrozenRecord> {
        let reports = self.reports.iter();
        reports.map(|report| &report.record.statement)
    }

    fn decide_under(
        &self,
        rules: Rules,
        committees: &mut CommitteeChain,
    ) -> Result<Settlement, Denial> {
        for change in &self.committee_changes {
            let extended = committees.extend(change.clone());
            extended.map_err(|_| Rule::SignedPredecessor)?;
        }
        let (committee, round) = (committees.get_latest(), self.get_round());
        rules.check(Rule::CompleteReports, self.has_all_reports(committee))?;
        let previous = self.previous.as_ref().map(|previous| &previous.statement);
        let is_signed = |previous: &Arc<_>| committees.verify_certificate(previous).is_ok();
        let is_predecessor = previous.map_or(0, |previous| previous.round) == round - 1
            && self.previous.as_ref().is_none_or(is_signed);
        rules.check(Rule::SignedPredecessor, is_predecessor)?;

        let has_evicted = committee.find_member(self.eviction.evicted).is_some();
        let threshold = committee.get_majority() - usize::from(has_evicted);
        let of_version = |record: &&FrozenRecord| record.committee_version == committee.version;
        let successors = self.list_records().filter(of_version);
        if let Some(digest) = find_most_common(successors.map(|record| record.successor), threshold)
        {
            let statements = self.reports.iter().map(|report| &report.successor);
            return find_statement(statements, digest).map(Settlement::Successor);
        }
        let list_latest = || self.list_records().filter(|record| record.round == round);
        let certificates = list_latest().map(|record| record.certificate);
        if let Some(digest) = find_most_common(certificates, threshold) {
            let statements = self.reports.iter().map(|report| &report.certificate);
            return find_statement(statements, digest).map(Settlement::Certificate);
        }
        let announcements = list_latest().map(|record| record.announcement);
        let Some(announcement) = find_most_common(announcements, 1) else {
            return Ok(Settlement::Nothing);
        };
        let base = previous.map(|previous| previous.state);
        Ok(Settlement::Certificate(Certificate {
            cluster_id: committee.cluster_id,
            round,
            previous_certificate: previous.map(Statement::compute_digest).unwrap_or_default(),
            announcement,
            state: base.or(self.initial_model).ok_or(Denial::NotReady)?,
            result: RoundResult::Aborted(self.eviction.reason.clone()),
        }))
    }

    /// Returns whether the reports are exactly those of the remaining members, on this eviction.
    fn has_all_reports(&self, committee: &Committee) -> bool {
        let eviction = self.eviction.compute_digest();
        let members = committee.members.iter();
        let remaining: Vec<_> = members
            .filter(|member| member.id != self.eviction.evicted)
            .collect();
        let has_reported = |member: &&crate::Member| {
            self.reports.iter().any(|Report { record, .. }| {
                record.signer == Principal::from(member.id)
                    && record.statement.eviction == eviction
                    && record.statement.committee_version <= committee.version
                    && record.verify(member.signing_key).is_ok()
            })
        };
        self.reports.len() == remaining.len() && remaining.iter().all(has_reported)
    }
}

/// Returns the most common of `digests` if it occurs at least `threshold` times.
fn find_most_common(
    digests: impl Iterator<Item = Option<Digest>>,
    threshold: usize,
) -> Option<Digest> {
    let (count, digest) = digests.flatten().sorted().dedup_with_count().max()?;
    (count >= threshold).then_some(digest)
}

fn find_statement<'a, T: Statement + Clone + 'a>(
    statements: impl Iterator<Item = &'a Option<T>>,
    digest: Digest,
) -> Result<T, Denial> {
    let mut statements = statements.flatten();
    let statement = statements.find(|statement| statement.compute_digest() == digest);
    statement.cloned().ok_or(Denial::NotReady)
}

impl Signer {
    /// Stops signing and releasing until `eviction` or a later one is resolved, and reports what was
    /// signed. Repeating it returns the same record, and does not freeze a resolved signer again.
    pub fn freeze(&mut self, eviction: &Eviction) -> Result<Unsynced<Report>, Denial> {
        let (digest, promises) = (eviction.compute_digest(), &mut self.record.promises);
        let freeze = match promises.freeze {
            Some(freeze) if freeze.record.eviction == digest => freeze,
            Some(later) if later.sequence_number >= eviction.sequence_number => {
                return Err(Denial::NotReady);
            }
            _ => Freeze {
                sequence_number: eviction.sequence_number,
                settlement: None,
                record: FrozenRecord {
                    eviction: digest,
                    committee_version: promises.committee_version,
                    successor: promises.successor,
                    round: promises.round,
                    announcement: promises.announcement,
                    certificate: promises.certificate.map(|signed| signed.digest),
                },
            },
        };
        promises.freeze = Some(freeze);
        Ok(self.issue(Report {
            record: self.sign(freeze.record),
            certificate: self.record.certificate.clone(),
            successor: self.record.successor.clone(),
        }))
    }

    /// Signs the settlement of the eviction for which the signer froze, and resumes signing.
    /// `loaded_model` is the initial model in this coordinator's own log.
    pub fn resolve(
        &mut self,
        resolution: &Resolution,
        loaded_model: Option<ModelState>,
    ) -> Result<Unsynced<SignedSettlement>, Denial> {
        let eviction = resolution.eviction.compute_digest();
        let freeze = self.record.promises.freeze;
        let mut freeze = freeze
            .filter(|freeze| freeze.record.eviction == eviction)
            .ok_or(Denial::NotReady)?;
        // Every signer decides under the committees of the resolution, whichever others it knows.
        let mut committees = self.founding_committees.clone();
        let settlement = resolution.decide_under(self.rules, &mut committees)?;
        let digest = Digest::compute(&encoding::encode(&settlement));
        if let Some(signed) = freeze.settlement {
            self.rules.check(Rule::OneCertificate, signed == digest)?;
        } else {
            let is_loaded = resolution.get_round() > 1 || resolution.initial_model == loaded_model;
            self.rules.check(Rule::AbortKeepsModel, is_loaded)?;
            let version = committees.get_latest().version;
            self.settle_record(version, resolution.get_round(), &settlement);
            freeze.settlement = Some(digest);
            self.record.promises.freeze = Some(freeze);
        }
        Ok(self.issue(match settlement {
            Settlement::Nothing => Settlement::Nothing,
            Settlement::Certificate(certificate) => Settlement::Certificate(self.sign(certificate)),
            Settlement::Successor(successor) => Settlement::Successor(self.sign(successor)),
        }))
    }

    /// Replaces the promises of `round` by `settlement`. Those that it drops cannot get a majority.
    fn settle_record(&mut self, committee_version: u32, round: u64, settlement: &Settlement) {
        let mut record = Record::default();
        let promises = &mut record.promises;
        (promises.committee_version, promises.round) = (committee_version, round);
        match settlement {
            Settlement::Nothing => {}
            Settlement::Certificate(certificate) => {
                promises.announcement = Some(certificate.announcement);
                promises.is_settled = true;
                promises.certificate = Some(SignedResult::from(certificate));
                record.certificate = Some(certificate.clone());
            }
            Settlement::Successor(successor) => {
                promises.successor = Some(successor.compute_digest());
                record.successor = Some(successor.clone());
            }
        }
        (self.record, self.round) = (record, None);
    }
}
