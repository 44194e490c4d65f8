//! Verifies a bundle offline.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use proofgate_core::{
    Announcement, BankId, BlobRef, Certificate, Committee, CommitteeChain, Consortium, Digest,
    Endorsed, Participant, Participants, Publication, Receipt, RoundResult, Signed, Statement,
    WeightClasses,
    state::{
        MissingCertificate, Order, RoundOrders, derive_model_round, find_certificate,
        find_replacement_after, select_excerpt,
    },
};
use proofgate_model::{Model, OptimizerState, TrainingSettings};
use proofgate_proof::{Aggregate, CommitmentSum, Multiplier, RoundContext, verify_bounds};
use rayon::prelude::*;
use serde::Serialize;

use super::{
    AuditError,
    bundle::{AuditBundle, PublishedData, to_view},
};
use crate::{chain::is_successor, delivery::derive_state};

/// What a successful audit has established.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AuditReport {
    /// The name of the round's task, unless that is the default one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub task: Option<String>,
    /// The audited round.
    pub round: u64,
    /// Whether the round was published, and with how many participants, or aborted.
    pub result: RoundResult,
    /// The hash of the model after the round.
    pub model_hash: Digest,
    /// The banks whose updates are in the model, in ascending order; none if the round was aborted.
    pub participants: Vec<BankId>,
    /// The weight of each of `participants`; `None` in a round without weights.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub weights: Option<Vec<u32>>,
    /// The bank whose receipted update is included exactly once, if a receipt was given.
    pub included_bank: Option<BankId>,
    /// The number of proofs whose bounds were verified; 0 if the bundle has none.
    pub verified_proof_count: usize,
    /// The number of operators' orders from which the roster and the settings were verified to follow;
    /// 0 for a round that opened before its cluster's upgrade from version 1.
    pub verified_order_count: usize,
}

/// Checks `bundle` against the keys in `consortium`, and that it includes the update of `receipt`.
pub fn verify(
    consortium: &Consortium,
    bundle: &AuditBundle,
    receipt: Option<&Receipt>,
) -> Result<AuditReport, AuditError> {
    verify_with_certificates(consortium, bundle, receipt, &[])
}

/// Does the same as [`verify`], but does not check the signatures of the `verified` certificates again.
pub fn verify_with_certificates(
    consortium: &Consortium,
    bundle: &AuditBundle,
    receipt: Option<&Receipt>,
    verified: &[Arc<Endorsed<Certificate>>],
) -> Result<AuditReport, AuditError> {
    let task = bundle.find_task(consortium.cluster_id);
    let consortium = &task.map_or_else(|| consortium.clone(), |task| consortium.to_task(task.id));
    let visible_orders = &to_view(&bundle.orders, consortium.task);
    let (changes, certificates) = (&bundle.committee_changes, &bundle.certificates);
    let committees = verify_excerpt(consortium, changes, certificates, verified)?;
    let last_round = certificates.last().map_or(0, |last| last.statement.round);
    select_excerpt(visible_orders, certificates, last_round)
        .map_err(|missing| describe_gap(certificates, missing))?;
    let certificate = verify_announcement(&committees, bundle)?;
    let (round, announcement) = (certificate.round, &bundle.announcement.statement);
    if let Some(receipt) = receipt {
        receipt
            .verify(&committees)
            .map_err(AuditError::InvalidReceipt)?;
        check_condition(
            receipt.get_round() == round,
            AuditError::ReceiptOfOtherRound {
                expected: round,
                found: receipt.get_round(),
            },
        )?;
    }
    let mut participants = Participants(Vec::new());
    let verified_proof_count = match &certificate.result {
        RoundResult::Aborted(reason) => {
            check_condition(
                certificate.state == announcement.base || reason.get_replacement().is_some(),
                AuditError::AbortChangedModel { round },
            )?;
            check_condition(
                receipt.is_none(),
                AuditError::VoidReceipt {
                    round,
                    reason: reason.clone(),
                },
            )?;
            0
        }
        RoundResult::Published(publication) => {
            let data = bundle
                .publication
                .as_ref()
                .ok_or(AuditError::MissingPart("published data"))?;
            participants = verify_parts(announcement, publication, data, receipt)?;
            data.proofs.as_ref().map_or(0, Vec::len)
        }
    };
    let orders = RoundOrders::verify(
        consortium,
        &committees,
        &bundle.orders,
        &bundle.certificates,
        announcement,
    )?;
    let classes =
        (orders.as_ref()).map_or_else(WeightClasses::default, |orders| orders.classes.clone());
    if let Some((publication, data)) = certificate
        .get_publication()
        .zip(bundle.publication.as_ref())
    {
        let required = consortium.get_class_floor();
        if let Some(found) = classes.get_class_floor().filter(|&found| found < required) {
            return Err(AuditError::ClassFloor { found, required });
        }
        let settings = (orders.as_ref()).map_or(TrainingSettings::UNVERSIONED, |orders| {
            orders.ordered_state.settings.training.clone()
        });
        verify_result(
            announcement,
            (
                &settings,
                derive_model_round(visible_orders, &bundle.certificates, round, &settings),
            ),
            (certificate, publication),
            data,
            (&participants, &classes),
        )?;
    }
    verify_replacements(visible_orders, &bundle.certificates)?;
    if let Some(orders) = &orders {
        verify_authorization(orders, certificate, &participants)?;
        // An eviction may abort the round of a replacement, which the next round then carries out.
        let due = orders.find_replacement(&bundle.certificates[..bundle.certificates.len() - 1]);
        check_condition(
            due.is_none() || certificate.get_publication().is_none(),
            AuditError::SkippedReplacement { round },
        )?;
    }
    let banks = Vec::from_iter(participants.0.iter().map(|one| one.header.statement.bank));
    let weights = classes.assign_weights(banks.iter().copied());
    let get_weight = |&bank: &BankId| weights.get_weight(classes.get_class(bank));
    Ok(AuditReport {
        task: task.map(|task| task.name.clone()),
        round,
        result: certificate.result.clone(),
        model_hash: certificate.state.model.hash,
        weights: (weights.get_total_weight()).map(|_| banks.iter().map(get_weight).collect()),
        participants: banks,
        included_bank: receipt.map(|receipt| receipt.acceptance.bank),
        verified_proof_count,
        verified_order_count: orders.map_or(0, |orders| orders.count_orders()),
    })
}

/// Checks that each replacement of the model in the verified `certificates` carries out one of the verified
/// `orders` for the first time, and that a rollback restores the model of the round that it names.
pub fn verify_replacements(
    orders: &[Arc<Signed<Order>>],
    certificates: &[Arc<Endorsed<Certificate>>],
) -> Result<(), AuditError> {
    for (index, signed) in certificates.iter().enumerate() {
        let Some((replacement, state)) = signed.statement.get_replaced_model() else {
            continue;
        };
        let (earlier, round) = (&certificates[..index], signed.statement.round);
        let ordered = (orders.get(..=replacement.order_index as usize))
            .and_then(|orders| find_replacement_after(orders, earlier, round.saturating_sub(1)));
        // No certificate names the initial model.
        let is_restored =
            (replacement.source_round.filter(|&round| round > 0)).is_none_or(|round| {
                find_certificate(earlier, round)
                    .is_some_and(|source| source.statement.state == state)
            });
        check_condition(
            ordered == Some((replacement, state)) && is_restored,
            AuditError::UnorderedReplacement { round },
        )?;
    }
    Ok(())
}

/// Checks that operators enrolled the participants, and ordered an abort that is in their name.
fn verify_authorization(
    orders: &RoundOrders,
    certificate: &Certificate,
    participants: &Participants,
) -> Result<(), AuditError> {
    if let RoundResult::Aborted(reason) = &certificate.result {
        let round = certificate.round;
        check_condition(
            orders.is_abort_ordered(round, reason),
            AuditError::UnorderedAbort { round },
        )?;
    }
    participants
        .0
        .iter()
        .try_for_each(|Participant { header, .. }| {
            let bank = header.statement.bank;
            check_condition(
                orders.is_enrolled(bank, header.key),
                AuditError::NotEnrolled { bank },
            )
        })
}

fn check_condition(condition: bool, error: AuditError) -> Result<(), AuditError> {
    if condition { Ok(()) } else { Err(error) }
}

/// Verifies that `certificates` are a chain from round 1 on, and returns the committees that signed them.
pub fn verify_certificates(
    consortium: &Consortium,
    committee_changes: &[Endorsed<Committee>],
    certificates: &[Arc<Endorsed<Certificate>>],
) -> Result<CommitteeChain, AuditError> {
    let committees = verify_excerpt(consortium, committee_changes, certificates, &[])?;
    match (1..)
        .zip(certificates)
        .find(|(round, signed)| signed.statement.round != *round)
    {
        Some((round, _)) => Err(describe_gap(certificates, MissingCertificate(round))),
        None => Ok(committees),
    }
}

/// Names the neighbors of a gap that a later one of `certificates` follows.
fn describe_gap(
    certificates: &[Arc<Endorsed<Certificate>>],
    MissingCertificate(missing): MissingCertificate,
) -> AuditError {
    let mut rounds = certificates.iter().map(|signed| signed.statement.round);
    AuditError::BrokenChain {
        previous_round: rounds.clone().rfind(|&round| round < missing).unwrap_or(0),
        round: rounds.find(|&round| round > missing).unwrap_or(missing),
    }
}

/// Does the same as [`verify_certificates`], but allows gaps.
fn verify_excerpt(
    consortium: &Consortium,
    committee_changes: &[Endorsed<Committee>],
    certificates: &[Arc<Endorsed<Certificate>>],
    verified: &[Arc<Endorsed<Certificate>>],
) -> Result<CommitteeChain, AuditError> {
    let mut committees = CommitteeChain::new(consortium);
    // A further task inherits only the cluster's changes before its creation.
    let inherited_count = (consortium.task).map_or(u32::MAX, |task| task.get_committee_version());
    let inherited = consortium
        .committee_changes
        .iter()
        .take(inherited_count as usize);
    for change in inherited.chain(committee_changes) {
        let version = change.statement.version;
        committees
            .extend(change.clone())
            .map_err(|cause| AuditError::InvalidCommitteeChange { version, cause })?;
    }
    // The last one is always checked, since its committee must be among those of the caller.
    let is_known = |signed: &Arc<Endorsed<Certificate>>| {
        find_certificate(verified, signed.statement.round) == Some(signed)
            && Some(signed) != certificates.last()
    };
    let failure = certificates.par_iter().find_map_first(|signed| {
        let cause = (!is_known(signed))
            .then(|| committees.verify_certificate(signed))?
            .err()?;
        let round = signed.statement.round;
        Some(AuditError::InvalidCertificate { round, cause })
    });
    failure.map_or(Ok(()), Err)?;
    let mut last: Option<&Certificate> = None;
    for certificate in certificates.iter().map(|signed| &signed.statement) {
        let (round, previous_round) = (certificate.round, last.map_or(0, |last| last.round));
        check_condition(
            round.saturating_sub(previous_round) > 1
                || is_successor(round, certificate.previous_certificate, last),
            AuditError::BrokenChain {
                round,
                previous_round,
            },
        )?;
        last = Some(certificate);
    }
    Ok(committees)
}

/// Verifies the announcement against the verified certificates, and returns the last of them.
fn verify_announcement<'a>(
    committees: &CommitteeChain,
    bundle: &'a AuditBundle,
) -> Result<&'a Certificate, AuditError> {
    let mut certificates = bundle.certificates.iter().map(|signed| &signed.statement);
    let certificate = (certificates.next_back()).ok_or(AuditError::MissingPart("certificate"))?;
    let previous = certificates.next_back();
    committees
        .verify_announcement(&bundle.announcement)
        .map_err(AuditError::InvalidAnnouncement)?;
    let (round, announcement) = (certificate.round, &bundle.announcement.statement);
    check_condition(
        announcement.compute_digest() == certificate.announcement,
        AuditError::WrongAnnouncement { round },
    )?;
    check_condition(
        announcement.follows(previous),
        AuditError::WrongBase { round },
    )?;
    Ok(certificate)
}

/// Checks the parts of `data` against their hashes, and returns the verified participants.
fn verify_parts(
    announcement: &Announcement,
    publication: &Publication,
    data: &PublishedData,
    receipt: Option<&Receipt>,
) -> Result<Participants, AuditError> {
    for (part, bytes, expected) in [
        (
            "participant list",
            &data.participants,
            publication.participants,
        ),
        ("aggregate", &data.aggregate, publication.aggregate),
        ("base model", &data.base_model, announcement.base.model),
        (
            "base optimizer state",
            &data.base_optimizer_state,
            announcement.base.optimizer_state,
        ),
    ] {
        let found = BlobRef::compute(bytes);
        check_condition(
            found == expected,
            AuditError::AlteredPart {
                part,
                expected: expected.hash,
                found: found.hash,
            },
        )?;
    }
    let participants = Participants::decode(&data.participants)
        .map_err(|error| AuditError::from_malformed("participant list", error))?;
    verify_participants(announcement, publication, &participants)?;
    if let Some(Receipt { acceptance, .. }) = receipt {
        let bank = acceptance.bank;
        let listed = participants
            .0
            .iter()
            .map(Participant::to_acceptance)
            .find(|listed| listed.bank == bank);
        check_condition(
            listed.ok_or(AuditError::UpdateOmitted { bank })? == *acceptance,
            AuditError::UpdateReplaced { bank },
        )?;
    }
    Ok(participants)
}

/// Checks that the aggregate is the weighted sum of `participants`, and gives the certified result.
fn verify_result(
    announcement: &Announcement,
    (settings, model_round): (&TrainingSettings, u64),
    (certificate, publication): (&Certificate, &Publication),
    data: &PublishedData,
    (participants, classes): (&Participants, &WeightClasses),
) -> Result<(), AuditError> {
    let context = announcement
        .to_context()
        .map_err(|error| AuditError::from_malformed("announcement", error))?;
    let aggregate = Aggregate::decode(&context.parameters, &data.aggregate)
        .map_err(|error| AuditError::from_malformed("aggregate", error))?;
    let weights =
        classes.assign_weights(participants.0.iter().map(|one| one.header.statement.bank));
    check_condition(
        aggregate.get_total_weight() == weights.get_total_weight(),
        AuditError::TotalWeightMismatch,
    )?;
    let get_multiplier = |bank| weights.get_multiplier(classes.get_class(bank));
    let commitments = sum_commitments(&context, participants, get_multiplier)?;
    proofgate_proof::audit(&context.parameters, &commitments, &aggregate)
        .map_err(|_| AuditError::AggregateMismatch)?;

    let model = Model::decode(data.base_model.clone())
        .map_err(|error| AuditError::from_malformed("base model", error))?;
    let state = OptimizerState::decode(data.base_optimizer_state.clone())
        .map_err(|error| AuditError::from_malformed("base optimizer state", error))?;
    derive_state(
        (announcement, settings.get_version()),
        &model,
        &state,
        &aggregate,
        publication,
        certificate.state,
    )
    .map_err(|error| AuditError::ModelMismatch(error.to_string()))?;
    let evaluation = announcement
        .evaluate_sum(
            settings,
            model_round,
            &model,
            &aggregate,
            publication.participant_count,
        )
        .map_err(|error| AuditError::from_malformed("aggregate", error))?;
    check_condition(
        evaluation.report.as_ref() == certificate.get_report(),
        AuditError::ReportMismatch,
    )?;
    check_condition(
        evaluation.profile == certificate.state.profile,
        AuditError::ProfileMismatch,
    )?;
    data.proofs.as_ref().map_or(Ok(()), |proofs| {
        verify_proofs(&context, participants, proofs)
    })
}

fn verify_participants(
    announcement: &Announcement,
    publication: &Publication,
    participants: &Participants,
) -> Result<(), AuditError> {
    let plan = &announcement.plan;
    let round_binding = (
        announcement.cluster_id,
        announcement.round,
        announcement.base.model.hash,
    );
    let (mut previous_bank, mut keys) = (None, BTreeSet::new());
    for Participant { commitment, header } in &participants.0 {
        let bank = header.statement.bank;
        check_condition(
            previous_bank.replace(bank) < Some(bank) && keys.insert(header.key),
            AuditError::DuplicateParticipant { bank },
        )?;
        let is_signed =
            commitment.key == header.key && commitment.verify().is_ok() && header.verify().is_ok();
        check_condition(is_signed, AuditError::InvalidParticipantSignature { bank })?;
        let (commitment, header) = (&commitment.statement, &header.statement);
        let is_bound = (
            commitment.cluster_id,
            commitment.round,
            commitment.model_hash,
        ) == round_binding
            && (header.cluster_id, header.round, header.model_hash) == round_binding
            && commitment.limits
                == (
                    plan.dimension as u64,
                    plan.coordinate_bound,
                    plan.squared_norm_bound,
                )
            && (commitment.bank, Digest::compute(&commitment.bytes)) == (bank, header.commitment);
        check_condition(is_bound, AuditError::ForeignParticipant { bank })?;
    }
    let (listed, certified, required) = (
        participants.0.len(),
        publication.participant_count,
        announcement.min_participants,
    );
    check_condition(
        listed == certified as usize,
        AuditError::ParticipantCountMismatch { listed, certified },
    )?;
    check_condition(
        certified >= required,
        AuditError::TooFewParticipants {
            found: certified,
            required,
        },
    )?;
    check_condition(
        participants.compute_root() == publication.accepted_root,
        AuditError::AcceptedRootMismatch,
    )
}

fn sum_commitments(
    context: &RoundContext,
    participants: &Participants,
    get_multiplier: impl Fn(BankId) -> Multiplier + Sync,
) -> Result<CommitmentSum, AuditError> {
    let create_sum = || CommitmentSum::new(&context.parameters);
    let partial_sums = participants
        .0
        .par_iter()
        .try_fold(create_sum, |mut sum, participant| {
            let multiplier = get_multiplier(participant.header.statement.bank);
            sum.add_multiple(&participant.commitment.statement.bytes, multiplier)
                .map_err(|error| AuditError::from_malformed("commitment", error))?;
            Ok(sum)
        });
    partial_sums.try_reduce(create_sum, |mut sum, other| {
        sum.merge(&other);
        Ok(sum)
    })
}

fn verify_proofs(
    context: &RoundContext,
    participants: &Participants,
    proofs: &[Bytes],
) -> Result<(), AuditError> {
    let (expected, found) = (participants.0.len(), proofs.len());
    check_condition(
        expected == found,
        AuditError::ProofCountMismatch { expected, found },
    )?;
    let verify_proof = |participant: &Participant, bytes: &[u8]| {
        let (header, bank) = (
            &participant.header.statement,
            participant.header.statement.bank,
        );
        let (commitment, proof) = header
            .open_proof(&context.parameters, bytes)
            .map_err(|_| AuditError::AlteredProof { bank })?;
        verify_bounds(context, bank.0, commitment, proof)
            .map_err(|cause| AuditError::InvalidProof { bank, cause })
    };
    let first_error = participants
        .0
        .par_iter()
        .zip(proofs)
        .find_map_first(|(participant, bytes)| verify_proof(participant, bytes).err());
    first_error.map_or(Ok(()), Err)
}
