//! Honest and cheating banks, which poll random coordinators until they have an answer.

use proofgate_core::{state::*, *};
use rand::{RngExt, seq::IndexedRandom};

use crate::{
    support::{cluster::find_answer, proofs::*, *},
    world::*,
};

pub const BANK_COUNT: u32 = 7;
/// The banks below this id always follow the protocol, and are never revoked.
pub const HONEST_BANK_COUNT: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Behavior {
    Honest,
    /// Honest; sends the header once the commitment is in the log.
    CommitsFirst,
    /// Does not upload again after its receipt.
    Disconnects,
    Late,
    OverBound,
    WrongMask,
    Replays,
    /// Sends two valid updates.
    Equivocates,
    /// Sends a second header for the same commitment.
    SendsSecondHeader,
    /// Sends four headers for other models.
    Floods,
    FutureRound,
    SwapsUpdate,
    OmitsCommitment,
    OmitsBody,
    TruncatesBody,
    ExtendsBody,
    CrashesVerifiers,
}

impl Behavior {
    const DEVIATIONS: [Self; 15] = [
        Self::Disconnects,
        Self::Late,
        Self::OverBound,
        Self::WrongMask,
        Self::Replays,
        Self::Equivocates,
        Self::SendsSecondHeader,
        Self::Floods,
        Self::FutureRound,
        Self::SwapsUpdate,
        Self::OmitsCommitment,
        Self::OmitsBody,
        Self::TruncatesBody,
        Self::ExtendsBody,
        Self::CrashesVerifiers,
    ];

    pub fn is_honest(self) -> bool {
        matches!(self, Self::Honest | Self::CommitsFirst)
    }

    /// Lists the refusals that the behavior itself can cause.
    pub fn list_reasons(self) -> &'static [&'static str] {
        match self {
            Self::Honest | Self::CommitsFirst | Self::Late => &[],
            Self::Disconnects | Self::OmitsBody => &["body_missing"],
            Self::OverBound => &["invalid_proof"],
            Self::WrongMask => &["mask_mismatch"],
            Self::Replays => &["replayed", "invalid_proof"],
            Self::Equivocates => &["commitment_conflict"],
            Self::SendsSecondHeader => &["already_accepted", "update_mismatch"],
            Self::Floods => &["model_mismatch", "too_many_attempts"],
            Self::FutureRound => &["wrong_round"],
            Self::SwapsUpdate => &["update_mismatch"],
            Self::OmitsCommitment => &["no_commitment"],
            Self::TruncatesBody => &["malformed"],
            Self::ExtendsBody => &["too_large"],
            Self::CrashesVerifiers => &["unverifiable"],
        }
    }
}

/// One submission, as its bank sees it.
pub struct Request {
    pub id: SubmissionId,
    pub behavior: Behavior,
    pub proof: &'static Proof,
    pub submission: Submission,
    send_at_ms: u64,
    /// The first final answer.
    pub answer: Option<Outcome>,
}

impl World {
    pub fn run_banks(&mut self) {
        if let Some(round) = self.head.round.as_ref().filter(|round| {
            round.get_number() > self.requested_round && round.is_endorsed(&round.announcement)
        }) {
            let context = round.to_context();
            self.requested_round = context.round;
            (0..BANK_COUNT).for_each(|bank| self.create_requests(&context, BankId(bank)));
        }
        for index in 0..self.requests.len() {
            let request = &self.requests[index];
            let is_current = request.proof.context.round == self.requested_round;
            let awaits_certificate = is_current
                && request.behavior != Behavior::Disconnects
                && matches!(request.answer, Some(Outcome::Accepted(_)));
            // Answered submissions are sent again too, into later terms and rounds.
            let send_probability = if request.answer.is_none() || awaits_certificate {
                0.9
            } else {
                0.02
            };
            if self.now_ms >= request.send_at_ms && self.rng.random_bool(send_probability) {
                self.poll_coordinator(index);
            }
        }
    }

    fn create_requests(&mut self, context: &proofgate_proof::RoundContext, bank: BankId) {
        let behaviors = if bank.0 < HONEST_BANK_COUNT {
            &[Behavior::Honest, Behavior::CommitsFirst][..]
        } else {
            &Behavior::DEVIATIONS
        };
        let mut behavior = *behaviors.choose(&mut self.rng).unwrap();
        let original = self
            .requests
            .iter()
            .rfind(|request| request.id.bank == bank)
            .map(|request| request.proof)
            .filter(|proof| proof.is_valid);
        let kind = match (behavior, original) {
            (Behavior::Replays, Some(original)) => ProofKind::Replayed(original),
            (Behavior::Replays | Behavior::OverBound, _) => {
                behavior = Behavior::OverBound;
                ProofKind::OverBound
            }
            (Behavior::WrongMask, _) => ProofKind::WrongMask,
            _ => ProofKind::Valid(0),
        };
        let rotated_key = derive_key(bank, 1);
        let is_rotated = self
            .head
            .roster
            .find_bank(bank, get_public_key(&rotated_key))
            .is_some();
        let key = if is_rotated {
            rotated_key
        } else {
            derive_key(bank, 0)
        };
        let proof = get_proof(context, bank, kind);
        let signed = proof.sign(&key);
        let replace_body = |body: &[u8]| Submission {
            body: body.to_vec().into(),
            ..signed.clone()
        };
        let mut submissions = match behavior {
            Behavior::SendsSecondHeader => vec![
                alter_header(&signed, &key, |header| header.proof = Digest::default()),
                signed,
            ],
            Behavior::Floods => (0..4)
                .map(|byte| {
                    alter_header(&signed, &key, |header| {
                        header.model_hash = Digest([byte; 32])
                    })
                })
                .collect(),
            Behavior::FutureRound => {
                vec![alter_header(&signed, &key, |header| header.round += 1_000)]
            }
            Behavior::SwapsUpdate => vec![alter_header(&signed, &key, |header| {
                header.masked_update = Digest::default()
            })],
            Behavior::TruncatesBody => vec![replace_body(&signed.body[1..])],
            Behavior::ExtendsBody => vec![replace_body(&[&signed.body[..], &[0]].concat())],
            _ => vec![signed],
        }
        .into_iter()
        .map(|submission| (proof, submission))
        .collect::<Vec<_>>();
        if behavior == Behavior::Equivocates {
            let other = get_proof(context, bank, ProofKind::Valid(1));
            submissions.push((other, other.sign(&key)));
        }
        // A bank plans by the deadline, which the previous round's overrun may have moved forward.
        let elapsed_ms = self.head.round.as_ref().map_or(0, |round| {
            let duration_ms = round.announcement.statement.duration_ms;
            duration_ms.saturating_sub(round.clock.get_remaining_ms())
        });
        for (proof, submission) in submissions {
            let delay_ms = self.rng.random_range(if behavior == Behavior::Late {
                2_700..4_000
            } else {
                0..2_000
            });
            self.requests.push(Request {
                id: get_id(&submission),
                behavior,
                proof,
                submission,
                send_at_ms: (self.now_ms + delay_ms).saturating_sub(elapsed_ms),
                answer: None,
            });
        }
    }

    fn poll_coordinator(&mut self, index: usize) {
        let Some(replica) = self
            .replicas
            .choose(&mut self.rng)
            .filter(|replica| replica.restart_at_ms.is_none())
        else {
            return;
        };
        let Request {
            id,
            behavior,
            ref submission,
            ref answer,
            ..
        } = self.requests[index];
        let round = replica
            .state
            .get_round(submission.header.statement.round)
            .ok();
        let Some((round, attempt)) =
            round.and_then(|round| Some((round, round.ledger.find_attempt(id)?)))
        else {
            let is_committed =
                round.is_some_and(|round| round.ledger.get_commitment_digest(id.bank).is_some());
            let sends_commitment =
                !matches!(behavior, Behavior::CommitsFirst | Behavior::OmitsCommitment);
            let command = match behavior == Behavior::CommitsFirst && !is_committed {
                true => Command::Commit(submission.commitment.clone()),
                false => Command::Submit {
                    header: submission.header.clone(),
                    commitment: sends_commitment.then(|| submission.commitment.clone()),
                },
            };
            // A refusal that is not in the log needs a ReadIndex barrier, and so a leader.
            let has_commitment = behavior != Behavior::OmitsCommitment;
            let check =
                |state: &ClusterState| state.check_submit(&submission.header, has_commitment).err();
            let is_refused = check(&replica.state).is_some() && self.leader.is_some();
            let uncommitted =
                check(&self.head).filter(|refusal| refusal.get_reason() == "no_commitment");
            let find_outcome =
                || find_answer(&self.head, submission).or(uncommitted.map(Outcome::Refused));
            if let Some(outcome) = is_refused.then(find_outcome).flatten() {
                self.check_answer(index, outcome);
            }
            return self.send(Message::Propose(command));
        };
        let is_refused = matches!(attempt.status, AttemptStatus::Refused(_));
        let has_receipt = matches!(answer, Some(Outcome::Accepted(_)));
        let uploads =
            behavior != Behavior::OmitsBody && !(behavior == Behavior::Disconnects && has_receipt);
        let needs_upload =
            uploads && round.is_deciding() && attempt.holders.is_empty() && !is_refused;
        if let Some(outcome) = round.ledger.get_outcome(attempt) {
            self.check_answer(index, outcome);
        }
        if needs_upload {
            if has_receipt {
                self.count_event("body uploaded again");
            }
            self.upload_body(index);
        }
    }
}
