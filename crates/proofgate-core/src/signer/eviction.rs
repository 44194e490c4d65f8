//! Ends what an evicted coordinator may still complete, without the leader.
//!
//! The evicted coordinator holds every signature that it has ever been sent. Each remaining signer
//! therefore freezes and reports what it has signed. If those signatures and the evicted one make a
//! majority on a certificate or a successor, everyone signs it too. Otherwise nothing can be
//! completed, and everyone signs the operator's abort. That may be a signer's
//! second certificate for the round, which is safe if no remaining member lies.
//!
//! A majority of the committee must report. A member that does not is counted as a signer of every
//! statement. If two conflicting statements could then be complete, the eviction needs its report. A
//! member that was evicted earlier adds no further signature: no two sites lie together.

use std::sync::Arc;

use ed25519_dalek::{Signature, SigningKey};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{
    Denial, OrderRecord, Record, Rule, Unsynced,
    record::{Freeze, FrozenRecord, SignedResult},
    rule::Rules,
    signer_state::Signer,
};
use crate::{
    AbortReason, AcceptanceBatch, Announcement, Certificate, Committee, CommitteeChain, Consortium,
    CoordinatorId, Digest, Endorsed, ModelState, Principal, PublicKey, RoundResult, Signed,
    Statement, encoding,
    state::{ClusterState, Operation, OperatorChain, Order, OrderedState, has_sealed_order},
};

/// What an operator's order says. The caller verifies the order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Eviction {
    /// The coordinator that leaves.
    pub evicted: CoordinatorId,
    /// The head of the operators' chain.
    pub order: Digest,
    /// Tells two attempts with the same epoch apart, of which only one can freeze a majority.
    pub nonce: u64,
    /// The epoch of the restart. It is greater for each later attempt.
    pub epoch: u32,
    /// Goes into the certificate of a round that is aborted.
    pub reason: AbortReason,
}

impl Eviction {
    /// Returns what the signers of `task` freeze for, where `None` is the default task. No report on one task is then valid for another.
    pub fn to_task(&self, task: Option<crate::TaskId>) -> Self {
        let bind_order = |task| {
            Digest::compute(&encoding::encode(&(
                "proofgate/task-eviction/v1",
                self.order,
                task,
            )))
        };
        Self {
            order: task.map_or(self.order, bind_order),
            ..self.clone()
        }
    }
}

impl Statement for Eviction {
    const DOMAIN: &'static str = "proofgate/eviction/v1";
}

/// A signer's answer to an [`Eviction`], with the statements whose digests it names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// What the signer had signed.
    pub record: Signed<FrozenRecord>,
    /// The certificate, unless the signer has resolved the eviction and moved on.
    pub certificate: Option<Certificate>,
    /// The successor, likewise.
    pub successor: Option<Committee>,
    /// Whether the signer may have sealed the round, and has signed no abort that denies a seal.
    pub may_be_sealed: bool,
    /// The signer's signature on `may_be_sealed` and `record`, whose stored form has no such flag.
    pub seal_signature: Signature,
}

/// What [`Report::seal_signature`] covers.
#[derive(Serialize)]
struct SealReport {
    record: FrozenRecord,
    may_be_sealed: bool,
}

impl Statement for SealReport {
    const DOMAIN: &'static str = "proofgate/seal-report/v1";
}

impl Report {
    /// Returns the report on `record`, signed with its signer's `key`, without the statements that it names.
    pub fn sign(
        record: FrozenRecord,
        may_be_sealed: bool,
        signer: Principal,
        key: &SigningKey,
    ) -> Self {
        let seal = SealReport {
            record,
            may_be_sealed,
        };
        Self {
            record: Signed::sign(record, signer, key),
            certificate: None,
            successor: None,
            may_be_sealed,
            seal_signature: Signed::sign(seal, signer, key).signature,
        }
    }

    fn is_signed_by(&self, key: PublicKey) -> bool {
        let seal = Signed {
            statement: SealReport {
                record: self.record.statement,
                may_be_sealed: self.may_be_sealed,
            },
            signer: self.record.signer,
            signature: self.seal_signature,
        };
        self.record.verify(key).is_ok() && seal.verify(key).is_ok()
    }
}

/// The evidence from which every signer derives the same [`Settlement`].
#[derive(Clone, Debug, PartialEq)]
pub struct Resolution {
    /// The eviction.
    pub eviction: Eviction,
    /// The reports of a majority of the latest committee, or more.
    pub reports: Vec<Report>,
    /// Every committee change, oldest first.
    pub committee_changes: Vec<Endorsed<Committee>>,
    /// The certificate of the round before the latest reported one.
    pub previous: Option<Arc<Endorsed<Certificate>>>,
    /// Unused: the model follows from `announcements` or `orders`.
    pub initial_model: Option<ModelState>,
    /// The operators' chain.
    pub orders: Vec<Arc<Signed<Order>>>,
    /// The announcements of the latest reported round that the members hold.
    pub announcements: Vec<Arc<Endorsed<Announcement>>>,
}

/// The part of a signer's record that an eviction reads before the freeze.
#[derive(Clone, Debug)]
pub struct RecordSummary {
    /// The latest epoch for which the signer has frozen, or 0.
    pub frozen_epoch: u32,
    /// The announcement that it has accepted in its round.
    pub announcement: Option<Arc<Announcement>>,
    /// The certificate that it has signed in its round.
    pub certificate: Option<Certificate>,
    /// The certificate of the round before.
    pub predecessor: Option<Arc<Endorsed<Certificate>>>,
    /// The change that installed its committee.
    pub committee_change: Option<Endorsed<Committee>>,
    /// The orders that it has applied, unless it has never recorded them.
    pub order_record: Option<Arc<OrderRecord>>,
}

impl RecordSummary {
    /// Returns the orders of `chain`, or those of the order record if `chain` lacks one of them.
    pub fn select_orders<'a>(&'a self, chain: &'a OperatorChain) -> &'a [Arc<Signed<Order>>] {
        match &self.order_record {
            Some(record) if !record.is_covered_by(chain) => record.get_orders(),
            _ => chain.get_orders(),
        }
    }
}

/// How far a signer is from ending what it has sealed. Each field is a round number, or 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SealProgress {
    /// The signer's round, if it has signed the seal.
    pub sealed_round: u64,
    /// The latest round that is certified, or whose certificate the signer has signed.
    pub ended_round: u64,
    /// The latest round that it knows to be certified.
    pub certified_round: u64,
}

/// What the remaining members sign. `C` and `S` are the statements, signed or not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Settlement<C = Certificate, S = Committee> {
    /// No round needs an end, and no successor can be completed.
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

    /// Verifies the evidence, and returns what to sign.
    pub fn decide(&self, consortium: &Consortium) -> Result<Settlement, Denial> {
        self.decide_with_chain(consortium, &self.verify_orders(consortium)?)
    }

    /// Returns the verified chain of the orders. It has no sealed order, so it holds for every task.
    pub fn verify_orders(&self, consortium: &Consortium) -> Result<OperatorChain, Denial> {
        let committees = CommitteeChain::new(consortium).with_changes(&self.committee_changes);
        let replayed = OrderedState::replay(consortium, &committees, &self.orders).ok();
        let whole = replayed.filter(|_| !has_sealed_order(&self.orders));
        Ok(whole.ok_or(Rule::SignedPredecessor)?.chain)
    }

    /// Does the same as [`Self::decide`], with the verified `chain` in place of the orders.
    pub(crate) fn decide_with_chain(
        &self,
        consortium: &Consortium,
        chain: &OperatorChain,
    ) -> Result<Settlement, Denial> {
        let committees = CommitteeChain::new(consortium).with_changes(&self.committee_changes);
        self.decide_under(Rules::default(), consortium, &committees, chain)
    }

    fn list_records(&self) -> impl Iterator<Item = &FrozenRecord> {
        let reports = self.reports.iter();
        reports.map(|report| &report.record.statement)
    }

    fn find_announcement(&self, digest: Digest) -> Option<&Announcement> {
        let mut statements = self.announcements.iter().map(|signed| &signed.statement);
        statements.find(|statement| statement.compute_digest() == digest)
    }

    fn decide_under(
        &self,
        rules: Rules,
        consortium: &Consortium,
        committees: &CommitteeChain,
        chain: &OperatorChain,
    ) -> Result<Settlement, Denial> {
        let (committee, round) = (committees.get_latest(), self.get_round());
        let excluded = Vec::from_iter(chain.list_evicted().chain([self.eviction.evicted]));
        let absent_count = self.count_absent(committee, &excluded);
        rules.check(Rule::MajorityOfReports, absent_count.is_some())?;
        let absent_count = absent_count.unwrap_or_default();
        let previous = self.previous.as_ref().map(|previous| &previous.statement);
        let is_signed = |previous: &Arc<_>| committees.verify_certificate(previous).is_ok();
        let is_predecessor = previous.map_or(0, |previous| previous.round) == round - 1
            && self.previous.as_ref().is_none_or(is_signed);
        rules.check(Rule::SignedPredecessor, is_predecessor)?;

        // A coordinator that is no member may be at the site of an evicted one, and have its key.
        let has_evicted = (excluded.iter()).any(|&id| committee.find_member(id).is_some());
        let unknown_count = usize::from(has_evicted) + absent_count;
        let is_latest = |record: &FrozenRecord| {
            (record.round, record.committee_version) == (round, committee.version)
        };
        let is_completable = |count: usize| count + unknown_count >= committee.get_majority();
        let list_completable = |select: fn(&FrozenRecord) -> Option<Digest>| {
            let latest = self.list_records().filter(|record| is_latest(record));
            let counted = latest.filter_map(select).sorted().dedup_with_count();
            let completable = counted
                .sorted()
                .rev()
                .filter(|&(count, _)| is_completable(count));
            completable.map(|(_, digest)| digest).collect_vec()
        };
        let mut successors = Vec::new();
        for digest in list_completable(|record| record.successor) {
            let statements = self.reports.iter().map(|report| &report.successor);
            // A successor for an earlier round has lost to the certificate of that round.
            let successor = find_statement::<Committee>(statements, digest)?;
            successors.extend((successor.first_round == round).then_some(successor));
        }
        let certificates = list_completable(|record| record.certificate);
        let announcements = list_completable(|record| record.announcement);
        let announced_count = announcements.len();
        let is_unambiguous = successors.len() + announced_count.max(certificates.len()) <= 1;
        rules.check(Rule::ConclusiveReports, absent_count == 0 || is_unambiguous)?;
        if let Some(successor) = successors.into_iter().next() {
            return Ok(Settlement::Successor(successor));
        }
        if let Some(&digest) = certificates.first() {
            let statements = self.reports.iter().map(|report| &report.certificate);
            let certificate: Certificate = find_statement(statements, digest)?;
            let sealers = (self.reports.iter())
                .filter(|report| report.may_be_sealed && is_latest(&report.record.statement));
            let is_unambiguous = !certificate.denies_seal() || !is_completable(sealers.count());
            rules.check(Rule::ConclusiveReports, absent_count == 0 || is_unambiguous)?;
            return Ok(Settlement::Certificate(certificate));
        }
        // No bank has joined a round whose announcement cannot be complete, so it opens again.
        let Some(&announcement) = announcements.first() else {
            return Ok(Settlement::Nothing);
        };
        let announced = self.find_announcement(announcement);
        let find_loaded =
            || OrderedState::from_verified(consortium, committees, chain).initial_model;
        let base = (previous.map(|previous| previous.state))
            .or(announced.map(|statement| statement.base))
            .or_else(|| Some(find_loaded()?.0));
        Ok(Settlement::Certificate(Certificate {
            cluster_id: committee.cluster_id,
            round,
            previous_certificate: previous.map(Statement::compute_digest).unwrap_or_default(),
            announcement,
            state: base.ok_or(Denial::NotReady)?,
            result: RoundResult::Aborted(self.eviction.reason.clone()),
        }))
    }

    /// Counts the members that are not `excluded` and have no report. Returns `None` unless the reports are valid
    /// ones on this eviction, from a majority of `committee`.
    fn count_absent(&self, committee: &Committee, excluded: &[CoordinatorId]) -> Option<usize> {
        let eviction = self.eviction.compute_digest();
        let members = committee.members.iter();
        let remaining = members.filter(|member| !excluded.contains(&member.id));
        let has_reported = |member: &&crate::Member| {
            self.reports.iter().any(|report @ Report { record, .. }| {
                record.signer == Principal::from(member.id)
                    && record.statement.eviction == eviction
                    && record.statement.committee_version <= committee.version
                    && report.is_signed_by(member.signing_key)
            })
        };
        let (present, absent): (Vec<_>, Vec<_>) = remaining.partition(has_reported);
        (present.len() == self.reports.len() && present.len() >= committee.get_majority())
            .then_some(absent.len())
    }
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
    /// Returns what an eviction reads of the record.
    pub fn summarize_record(&self) -> RecordSummary {
        let record = &self.record;
        RecordSummary {
            frozen_epoch: record.signed_state.freeze.map_or(0, |freeze| freeze.epoch),
            announcement: record.announcement.clone(),
            certificate: record.certificate.clone(),
            predecessor: record.predecessor.clone(),
            committee_change: record.committee_change.as_deref().cloned(),
            order_record: self.order_record.clone(),
        }
    }

    /// Returns whether this signer is the last to have joined before the latest eviction, and has accepted an announcement of its first
    /// round that the eviction has dropped without asking it. An eviction that completes a successor asks only the
    /// previous committee. No other member drops a promise this way, so two majorities of 4 or 6 still share one that keeps its own.
    pub(super) fn has_unsettled_newcomer_promise(&self, state: &ClusterState) -> bool {
        let (record, id) = (&self.record, self.keys.id);
        let is_first_round = || {
            let previous_round = record.signed_state.round.saturating_sub(1);
            let find_newcomer = |order: &Arc<Signed<Order>>| match &order.statement.operation {
                Operation::AddCoordinator(new) | Operation::ReplaceCoordinator { new, .. } => {
                    Some(new.id)
                }
                _ => None,
            };
            let orders = state.operator_chain.get_orders().iter().rev();
            let mut before_eviction =
                orders.skip_while(|it| !matches!(it.statement.operation, Operation::Evict(_)));
            (self
                .committees
                .get_for_round(previous_round)
                .find_member(id))
            .is_none()
                && before_eviction.find_map(find_newcomer) == Some(id)
        };
        record.signed_state.freeze.is_none()
            && (record.announcement.as_ref()).is_some_and(|it| state.predates_eviction(it))
            && is_first_round()
    }

    /// Seals no round after `last_round` until the next call or a crash; `None` ends the limit.
    pub fn limit_seals(&mut self, last_round: Option<u64>) -> SealProgress {
        self.seal_limit = last_round;
        self.get_seal_progress()
    }

    /// Returns how far the rounds of this signer are.
    pub fn get_seal_progress(&self) -> SealProgress {
        let signed_state = &self.record.signed_state;
        let certified_round = signed_state.round.saturating_sub(1);
        SealProgress {
            sealed_round: signed_state.round * u64::from(signed_state.is_sealed),
            ended_round: certified_round + u64::from(signed_state.certificate.is_some()),
            certified_round,
        }
    }

    /// Signs [`Certificate::to_acceptance_batch`]. It promises nothing that the majority on `certificate`
    /// has not, so it needs no record.
    pub fn sign_receipts(
        &self,
        certificate: &Endorsed<Certificate>,
        committee_changes: &[Endorsed<Committee>],
    ) -> Result<Signed<AcceptanceBatch>, Denial> {
        let committees = self.committees.clone().with_changes(committee_changes);
        (committees.verify_certificate(certificate)).map_err(|_| Rule::SignedPredecessor)?;
        let batch = certificate.statement.to_acceptance_batch();
        let committee = committees.get_for_round(certificate.statement.round);
        Ok(self.sign_bound(committee, batch.ok_or(Denial::NotReady)?))
    }

    /// Signs the announcement that `certificate` names. A majority has ended the round with it, so this
    /// promises nothing new either, and needs no record.
    pub fn sign_ended_announcement(
        &self,
        announcement: Announcement,
        certificate: &Endorsed<Certificate>,
        committee_changes: &[Endorsed<Committee>],
    ) -> Result<Signed<Announcement>, Denial> {
        let committees = self.committees.clone().with_changes(committee_changes);
        (committees.verify_certificate(certificate)).map_err(|_| Rule::SignedPredecessor)?;
        if !certificate.statement.is_end_of(&announcement) {
            return Err(Rule::OneAnnouncement.into());
        }
        Ok(self.sign(announcement))
    }

    /// Stops signing and releasing until the log is of the epoch of `eviction`, and reports what was
    /// signed. Repeating it returns the same record.
    pub fn freeze(&mut self, eviction: &Eviction) -> Result<Unsynced<Report>, Denial> {
        let (digest, signed_state) = (eviction.compute_digest(), &mut self.record.signed_state);
        let freeze = match signed_state.freeze {
            Some(freeze) if freeze.record.eviction == digest => freeze,
            Some(later) if later.epoch >= eviction.epoch => {
                return Err(Denial::NotReady);
            }
            _ => Freeze {
                nonce: eviction.nonce,
                epoch: eviction.epoch,
                settlement: None,
                record: FrozenRecord {
                    eviction: digest,
                    committee_version: signed_state.committee_version,
                    successor: signed_state.successor,
                    round: signed_state.round,
                    announcement: signed_state.announcement,
                    certificate: signed_state.certificate.map(|signed| signed.digest),
                },
            },
        };
        signed_state.freeze = Some(freeze);
        let may_be_sealed = self.get_seal_state().1
            && !(self.record.certificate.as_ref()).is_some_and(Certificate::denies_seal);
        let (signer, key) = (self.keys.id.into(), &self.keys.signing_key);
        Ok(self.issue(Report {
            certificate: self.record.certificate.clone(),
            successor: self.record.successor.clone(),
            ..Report::sign(freeze.record, may_be_sealed, signer, key)
        }))
    }

    /// Signs the settlement of the eviction for which the signer froze.
    pub fn resolve(
        &mut self,
        resolution: &Resolution,
    ) -> Result<Unsynced<SignedSettlement>, Denial> {
        self.resolve_with_chain(resolution, &resolution.verify_orders(&self.consortium)?)
    }

    /// Does the same as [`Self::resolve`], with `chain` in place of the orders of `resolution`. It is the result of
    /// [`Resolution::verify_orders`] for any task.
    pub fn resolve_with_chain(
        &mut self,
        resolution: &Resolution,
        chain: &OperatorChain,
    ) -> Result<Unsynced<SignedSettlement>, Denial> {
        let eviction = resolution.eviction.compute_digest();
        // The settlement replaces the record, so it must follow from everything that this signer has signed.
        let is_reported = |own: &FrozenRecord| {
            own.eviction == eviction && resolution.list_records().contains(own)
        };
        let mut freeze = (self.record.signed_state.freeze)
            .filter(|freeze| is_reported(&freeze.record))
            .ok_or(Denial::NotReady)?;
        // Every signer decides under the committees of the resolution, whichever others it knows.
        let committees =
            CommitteeChain::new(&self.consortium).with_changes(&resolution.committee_changes);
        let settlement =
            resolution.decide_under(self.rules, &self.consortium, &committees, chain)?;
        let digest = Digest::compute(&encoding::encode(&settlement));
        if let Some(signed) = freeze.settlement {
            self.rules.check(Rule::OneCertificate, signed == digest)?;
        } else {
            self.settle_record(&committees, resolution, &settlement);
            freeze.settlement = Some(digest);
            self.record.signed_state.freeze = Some(freeze);
        }
        Ok(self.issue(match settlement {
            Settlement::Nothing => Settlement::Nothing,
            Settlement::Certificate(certificate) => {
                Settlement::Certificate(self.sign_bound(committees.get_latest(), certificate))
            }
            Settlement::Successor(successor) => Settlement::Successor(self.sign(successor)),
        }))
    }

    /// Replaces the promises of the round of `resolution` by `settlement`. Those that it drops cannot
    /// get a majority.
    fn settle_record(
        &mut self,
        committees: &CommitteeChain,
        resolution: &Resolution,
        settlement: &Settlement,
    ) {
        let mut record = Record {
            predecessor: resolution.previous.clone(),
            committee_change: committees.changes.last().cloned().map(Arc::new),
            ..Record::default()
        };
        let signed_state = &mut record.signed_state;
        signed_state.committee_version = committees.get_latest().version;
        signed_state.round = resolution.get_round();
        match settlement {
            Settlement::Nothing => {}
            Settlement::Certificate(certificate) => {
                signed_state.announcement = Some(certificate.announcement);
                signed_state.is_settled = true;
                signed_state.certificate = Some(SignedResult::from(certificate));
                record.certificate = Some(certificate.clone());
                let announcement = resolution.find_announcement(certificate.announcement);
                record.announcement = announcement.cloned().map(Arc::new);
            }
            Settlement::Successor(successor) => {
                signed_state.successor = Some(successor.compute_digest());
                record.successor = Some(successor.clone());
            }
        }
        (self.record, self.round) = (record, None);
    }
}
