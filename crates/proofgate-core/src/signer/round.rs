//! The signer's steps within one round: announcement, batches, seal, release and certificate.

use std::sync::Arc;

use super::{
    Additions, Audit, Denial, RoundKeys, Rule, RunningSums, Seal, SealedSums, Unsynced,
    chain::Chain, open_round::OpenRound, record::SignedResult, signer_state::Signer,
};
use crate::{
    AbortReason, Announcement, Certificate, Digest, Endorsed, ModelState, Replacement, RoundResult,
    Signed, Statement,
    state::{
        AbortStep, ClusterState, ModelChange, Operation, Phase, Round, RoundOrders, Subject, Vote,
    },
};

impl Signer {
    /// Returns the subset keys of the round in `state`.
    pub fn get_round_keys(&mut self, state: &ClusterState) -> Result<Arc<RoundKeys>, Denial> {
        Ok(self.enter_round(state)?.1.keys.clone())
    }

    /// Verifies the acceptances in `state`, and returns those that `sums` lacks.
    pub fn list_additions(
        &mut self,
        state: &ClusterState,
        sums: &RunningSums,
    ) -> Result<Additions, Denial> {
        let rules = self.rules;
        let (_, OpenRound { keys, chain, .. }) = self.follow_batches(state)?;
        Ok(Additions {
            announcement: keys.announcement,
            first_head: sums.to_seal().head,
            last_head: chain.get_head(),
            participants: chain.list_participants(sums.count_participants()).to_vec(),
            rules,
        })
    }

    /// Checks that the acceptances in `state` extend those that the signer has signed.
    pub fn check_batches(&mut self, state: &ClusterState) -> Result<(), Denial> {
        self.follow_batches(state).map(drop)
    }

    /// Signs the seal of the complete accepted set. The caller has seen that its sum is durable.
    pub fn sign_seal(&mut self, state: &ClusterState) -> Result<Unsynced<Signed<Seal>>, Denial> {
        let (round, open) = self.follow_batches(state)?;
        let (seal, required) = (open.to_seal(), open.announcement.min_participants);
        let class_floor = open.keys.classes.get_class_floor();
        if !round.is_complete() {
            return Err(Denial::NotReady);
        }
        // A round that a majority has announced has receipts, and ends under the floor of that time.
        let has_large_classes = self.admits_class_floor(class_floor)
            || round.announcement.verify(self.get_committee()).is_ok();
        self.rules
            .check(Rule::ParticipantFloor, has_large_classes)?;
        self.rules.check(
            Rule::MinParticipants,
            seal.head.participant_count >= required,
        )?;
        self.rules
            .check(Rule::NoSealAfterAbort, !self.has_signed_abort())?;
        if !self.record.signed_state.is_sealed {
            if self.seal_limit.is_some_and(|limit| seal.round > limit) {
                return Err(Denial::NotReady);
            }
            self.check_consent(round)?;
            self.record.signed_state.is_sealed = true;
        }
        Ok(self.issue(self.sign(seal)))
    }

    /// Makes `sums` readable if a majority has signed `seal` and they cover exactly its set. An abort
    /// ends the releases.
    pub fn open_sums(
        &mut self,
        state: &ClusterState,
        seal: &Endorsed<Seal>,
        sums: Arc<RunningSums>,
    ) -> Result<Unsynced<SealedSums>, Denial> {
        let (round, open) = self.enter_round(state)?;
        if round.phase == Phase::Aborted || sums.to_seal().announcement != open.keys.announcement {
            return Err(Denial::NotReady);
        }
        self.rules
            .check(Rule::SignedSeal, seal.verify(self.get_committee()).is_ok())?;
        self.rules
            .check(Rule::SumsMatchSeal, sums.to_seal() == seal.statement)?;
        Ok(self.issue(SealedSums(sums)))
    }

    /// Signs `certificate`, which the caller has derived from the aggregate that passed `audit`, and
    /// whose blobs it has stored.
    pub fn sign_publication(
        &mut self,
        state: &ClusterState,
        audit: Audit,
        certificate: Certificate,
    ) -> Result<Unsynced<Signed<Certificate>>, Denial> {
        let (round, open) = self.enter_round(state)?;
        if round.phase == Phase::Aborted || audit.0.announcement != open.keys.announcement {
            return Err(Denial::NotReady);
        }
        let publication = certificate.get_publication();
        let is_audited = certificate.is_end_of(&open.announcement)
            && publication.map(|publication| publication.participant_count)
                == Some(audit.0.head.participant_count);
        self.rules.check(Rule::OwnAudit, is_audited)?;
        if self.record.signed_state.certificate.is_none() {
            self.check_consent(round)?;
        }
        self.promise_certificate(&certificate)?;
        Ok(self.issue(self.sign_bound(self.get_committee(), certificate)))
    }

    /// Returns the round from which on the signer has signed no model.
    pub fn get_first_unsigned_round(&self) -> u64 {
        let signed_state = &self.record.signed_state;
        let has_signed = signed_state
            .certificate
            .is_some_and(|signed| !signed.is_abort);
        signed_state.round.saturating_add(has_signed.into())
    }

    /// Returns the digest of the announcement, unless its class floor is too low: the round then takes
    /// no update. Its abort needs the announcement signed, which is safe once no seal can follow.
    pub(super) fn approve_announcement(&mut self, state: &ClusterState) -> Result<Digest, Denial> {
        let keys = &self.enter_round(state)?.1.keys;
        let (digest, class_floor) = (keys.announcement, keys.classes.get_class_floor());
        let is_safe = self.admits_class_floor(class_floor) || self.has_signed_abort();
        self.rules.check(Rule::ParticipantFloor, is_safe)?;
        Ok(digest)
    }

    fn admits_class_floor(&self, class_floor: Option<u32>) -> bool {
        class_floor.is_none_or(|found| found >= self.consortium.get_class_floor())
    }

    /// Accepts the announcement in `state` as the only one of its round.
    pub(super) fn enter_round<'a>(
        &mut self,
        state: &'a ClusterState,
    ) -> Result<(&'a Round, &mut OpenRound), Denial> {
        self.follow_certificates(state)?;
        self.rules
            .check(Rule::Frozen, !self.record.signed_state.is_settled)?;
        let round = state.round.as_ref().ok_or(Denial::NotReady)?;
        let announcement = &round.announcement.statement;
        if self.round.as_ref().map(|open| &open.announcement) != Some(announcement) {
            let open = self.verify_announcement(state, round)?;
            self.record.signed_state.announcement = Some(open.keys.announcement);
            self.record.announcement = Some(announcement.clone().into());
            self.round = Some(open);
        }
        Ok((round, self.round.as_mut().expect("the round is open")))
    }

    fn verify_announcement(
        &self,
        state: &ClusterState,
        round: &Round,
    ) -> Result<OpenRound, Denial> {
        let (rules, signed_state, committee) =
            (self.rules, &self.record.signed_state, self.get_committee());
        let announcement = &round.announcement.statement;
        let digest = announcement.compute_digest();
        // The eviction has dropped the promises on this announcement, but their signatures stay valid.
        rules.check(Rule::Frozen, !state.is_restored(round))?;
        let is_first = signed_state
            .announcement
            .is_none_or(|known| known == digest);
        rules.check(Rule::OneAnnouncement, is_first)?;
        rules.check(
            Rule::SuccessorBetweenRounds,
            signed_state.successor.is_none(),
        )?;
        let predecessor = self.predecessor.as_ref().map(|last| &last.statement);
        let continues_model =
            announcement.cluster_id == committee.cluster_id && announcement.follows(predecessor);
        rules.check(Rule::ContinuesModel, continues_model)?;
        self.check_named_orders(state, announcement)?;
        let charter = self.consortium.get_charter();
        let floor = charter.map_or(1, |charter| charter.get_floor(announcement.round));
        // The announcement's digest thus determines the classes, and the seal the weights.
        let classes = state.operator_chain.derive_classes(announcement);
        let classes = classes.ok_or(Denial::NotReady)?;
        rules.check(
            Rule::ParticipantFloor,
            announcement.min_participants >= floor,
        )?;
        // Only the offers tie an announcement to its committee: a majority of the successor can also be one
        // of this committee. Version 1 did not sign them.
        let offered = round.subset_keys.iter().zip(0..).map(|(offer, subset)| {
            let key = &offer.statement;
            let is_valid = key.is_for(committee, announcement.round)
                && key.subset == subset
                && offer.verify_offer(committee).is_ok();
            is_valid.then_some(&key.public_key)
        });
        let is_offered = round.subset_keys.len() == committee.count_subsets()
            && offered.eq(announcement.subset_keys.iter().map(Some));
        let predates_offers = || {
            announcement.operator_chain.is_none() && round.announcement.verify(committee).is_ok()
        };
        rules.check(Rule::SubsetKeyOffers, is_offered || predates_offers())?;
        let context = announcement
            .to_context()
            .map_err(|_| Rule::ContinuesModel)?;
        let owner = (self.keys.id, &self.keys.wrapping_key);
        let keys = RoundKeys::unwrap(
            owner,
            committee,
            (digest, context, classes),
            &round.subset_keys,
        );
        Ok(OpenRound {
            announcement: announcement.clone(),
            keys: Arc::new(keys),
            chain: Chain::default(),
        })
    }

    /// Moves the head over the batches in `state`.
    fn follow_batches<'a>(
        &mut self,
        state: &'a ClusterState,
    ) -> Result<(&'a Round, &OpenRound), Denial> {
        let (round, _) = self.enter_round(state)?;
        let open = self.round.as_mut().expect("the round is open");
        let signed_state = &mut self.record.signed_state;
        let recorded = (signed_state.head, signed_state.is_sealed);
        open.chain
            .extend(&open.announcement, (state, round), recorded, self.rules)?;
        signed_state.head = open.chain.get_head();
        Ok((round, open))
    }

    pub(super) fn approve_batch(
        &mut self,
        state: &ClusterState,
        index: u32,
    ) -> Result<Digest, Denial> {
        let rules = self.rules;
        let (round, open) = self.follow_batches(state)?;
        let (batch, _) = round.ledger.get_batch(index).ok_or(Denial::NotReady)?;
        let digest = batch.statement.compute_digest();
        rules.check(
            Rule::ExtendsHead,
            open.chain.get_batch_digest(index) == Some(digest),
        )?;
        Ok(digest)
    }

    /// Returns what to sign for `step`. That is an objection in place of a consent if the signer has signed
    /// something that excludes the abort.
    pub(super) fn approve_abort_step(
        &mut self,
        state: &ClusterState,
        step: AbortStep,
    ) -> Result<(Subject, Digest), Denial> {
        let (round, _) = self.enter_round(state)?;
        let digest = round.find_abort_digest(step).ok_or(Denial::NotReady)?;
        let (number, count) = (round.get_number(), round.dismissed_abort_count);
        // A consent would cover the reason of a certificate, if there were one.
        let request = (round.abort_request.as_ref()).filter(|_| round.certificate.is_none());
        let is_ordered = request.map(|it| self.may_abort_sealed(state, round, &it.reason));
        let (rules, signed_state) = (self.rules, &mut self.record.signed_state);
        match step {
            AbortStep::Consent => {
                let is_ordered = is_ordered.ok_or(Denial::NotReady)?;
                let has_published = (signed_state.certificate).is_some_and(|it| !it.is_abort);
                if has_published || (signed_state.is_sealed && !is_ordered) {
                    let vote = Vote {
                        request_index: count,
                        is_consent: false,
                    };
                    return Ok((
                        Subject::AbortVote(number, vote),
                        round.compute_vote_digest(vote),
                    ));
                }
                signed_state.consent = signed_state.consent.max(Some(count));
            }
            AbortStep::Dismiss => {
                let decision = &mut signed_state.abort_decision;
                rules.check(Rule::KeepsConsent, !decision.is_upheld)?;
                decision.dismissed_count = decision.dismissed_count.max(count);
            }
            AbortStep::Uphold => {
                let decision = &mut signed_state.abort_decision;
                rules.check(Rule::KeepsConsent, decision.dismissed_count <= count)?;
                decision.is_upheld = true;
            }
        }
        Ok((Subject::AbortStep(number, count, step), digest))
    }

    pub(super) fn approve_abort(&mut self, state: &ClusterState) -> Result<Digest, Denial> {
        let rules = self.rules;
        let (round, open) = self.enter_round(state)?;
        let certificate = &round
            .certificate
            .as_ref()
            .ok_or(Denial::NotReady)?
            .statement;
        rules.check(Rule::OwnAudit, certificate.get_publication().is_none())?;
        if let RoundResult::Aborted(reason) = &certificate.result {
            let announcement = open.announcement.clone();
            let is_model_allowed = match certificate.get_replaced_model() {
                None => certificate.state == announcement.base,
                replaced => replaced == self.verify_replacement(state, &announcement),
            };
            let keeps_model = certificate.is_end_of(&announcement) && is_model_allowed;
            rules.check(Rule::AbortKeepsModel, keeps_model)?;
            let is_upheld = [AbortStep::Consent, AbortStep::Uphold]
                .into_iter()
                .all(|step| round.verify_abort_step(step, self.get_committee()));
            let is_allowed = is_upheld
                || !self.record.signed_state.is_sealed
                || self.may_abort_sealed(state, round, reason);
            rules.check(Rule::OperatorAbortsAfterSeal, is_allowed)?;
            // No majority can sign that model any more, so an eviction need not hear of it either.
            (self.record.signed_state.certificate).take_if(|signed| is_upheld && !signed.is_abort);
        }
        self.promise_certificate(certificate)
    }

    /// Returns whether `reason` can abort `round` after its seal. Coordinators may then know a sum that is never
    /// published, so one operator's order suffices only under an approval threshold of 1.
    fn may_abort_sealed(&self, state: &ClusterState, round: &Round, reason: &AbortReason) -> bool {
        let mut threshold = self.consortium.approval_threshold.unwrap_or(1);
        let mut orders = state.operator_chain.get_orders().iter();
        let is_approved = orders.any(|order| match order.statement.operation {
            Operation::SetApprovalThreshold(next) => {
                threshold = next;
                false
            }
            Operation::Abort { round: number, .. } if number == round.get_number() => {
                threshold == 1 || order.statement.approvals.is_some()
            }
            _ => false,
        });
        matches!(reason, AbortReason::Operator { .. }) && (is_approved || threshold == 1)
    }

    /// Returns the replacement that an operator has ordered for the round of `announcement`. It verifies
    /// the chain from this coordinator's own `consortium.toml`, and the certificates that could have
    /// carried out the order against the signed predecessor.
    fn verify_replacement(
        &self,
        state: &ClusterState,
        announcement: &Announcement,
    ) -> Option<(Replacement, ModelState)> {
        let all_orders = state.operator_chain.get_orders();
        let orders = RoundOrders::verify(
            &self.consortium,
            &self.committees,
            all_orders,
            &state.certificates,
            announcement,
        );
        let (replacement, model) = orders.ok()??.find_replacement(&state.certificates)?;
        let order = &all_orders[replacement.order_index as usize].statement;
        let Operation::ReplaceModel(ModelChange { ended_round, .. }) = order.operation else {
            return None;
        };
        let mut later = state.certificates[ended_round as usize..].iter().rev();
        let first_link = later.try_fold(announcement.previous_certificate, |digest, signed| {
            let certificate = &signed.statement;
            (certificate.compute_digest() == digest).then_some(certificate.previous_certificate)
        });
        let is_complete = state.certificates.len() as u64 + 1 == announcement.round;
        (first_link.is_some() && is_complete).then_some((replacement, model))
    }

    fn promise_certificate(&mut self, certificate: &Certificate) -> Result<Digest, Denial> {
        let result = SignedResult::from(certificate);
        let signed = &mut self.record.signed_state.certificate;
        let is_first = signed.is_none_or(|signed| signed == result);
        self.rules.check(Rule::OneCertificate, is_first)?;
        *signed = Some(result);
        self.record.certificate = Some(certificate.clone());
        Ok(result.digest)
    }

    fn has_signed_abort(&self) -> bool {
        let signed = self.record.signed_state.certificate;
        signed.is_some_and(|signed| signed.is_abort)
    }

    /// A consent binds until a majority has signed its dismissal. The log alone may be a lying leader's.
    fn check_consent(&self, round: &Round) -> Result<(), Rule> {
        let is_free = self.record.signed_state.consent.is_none_or(|index| {
            index < round.dismissed_abort_count
                && round.verify_abort_step(AbortStep::Dismiss, self.get_committee())
        });
        self.rules.check(Rule::KeepsConsent, is_free)
    }
}
