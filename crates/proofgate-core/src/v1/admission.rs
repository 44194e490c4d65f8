//! Which commitments and headers entered a round.

use std::sync::Arc;

use super::{
    refusal::Refusal,
    round::{Phase, Round},
    state::ClusterState,
    statements::{Commitment, Header},
};
use crate::{BankId, BankSigned, Digest, PublicKey};

const MAX_ATTEMPTS: u32 = 3;

impl ClusterState {
    pub(super) fn get_round(&self, number: u64) -> Result<&Round, Refusal> {
        self.list_rounds()
            .find(|round| round.get_number() == number)
            .ok_or_else(|| {
                let expected = self.certificates.len() as u64 + 1;
                if (1..expected).contains(&number) {
                    let oldest_retained = self
                        .archive
                        .front()
                        .map_or(expected, |round| round.get_number());
                    Refusal::Expired {
                        oldest_retained,
                        received: number,
                    }
                } else {
                    Refusal::WrongRound {
                        expected,
                        received: number,
                    }
                }
            })
    }
    pub(super) fn check_header(&self, header: &BankSigned<Header>) -> Result<&Round, Refusal> {
        let round = self.check_sender(
            header.statement.cluster_id,
            header.statement.round,
            header.statement.bank,
            header.key,
        )?;
        if round.ledger.get_attempts(header.statement.bank).len() >= MAX_ATTEMPTS as usize {
            return Err(Refusal::TooManyAttempts {
                limit: MAX_ATTEMPTS,
            });
        }
        check_open(round)?;
        Ok(round)
    }
    pub(super) fn check_commitment(
        &self,
        commitment: &BankSigned<Commitment>,
    ) -> Result<&Round, Refusal> {
        let statement = &commitment.statement;
        let round = self.check_sender(
            statement.cluster_id,
            statement.round,
            statement.bank,
            commitment.key,
        )?;
        check_model(round, statement.model_hash)?;
        let plan = &round.announcement.statement.plan;
        let limits = (
            plan.dimension as u64,
            plan.coordinate_bound,
            plan.squared_norm_bound,
        );
        let parameters = round
            .announcement
            .statement
            .to_parameters()
            .expect("a round opens only with valid parameters");
        if statement.limits != limits {
            return Err(Refusal::from_malformed(format!(
                "expected (dimension, coordinate_bound, squared_norm_bound) = {:?}, received {:?}",
                limits, statement.limits
            )));
        }
        Refusal::check_length(
            "commitment",
            parameters.get_commitment_len(),
            statement.bytes.len() as u64,
        )?;
        let received = Digest::compute(&statement.bytes);
        // Only this bank's own rounds are compared: otherwise a thief who sends a stolen commitment
        // first would have its target refused.
        let is_original = |earlier: &&Arc<Round>| {
            earlier.get_number() < statement.round
                && earlier.ledger.get_commitment_digest(statement.bank) == Some(received)
        };
        if let Some(original) = self.archive.iter().find(is_original) {
            return Err(Refusal::Replayed {
                original_round: original.get_number(),
            });
        }
        match round.ledger.get_commitment_digest(statement.bank) {
            Some(expected) if expected != received => {
                Err(Refusal::CommitmentConflict { expected, received })
            }
            Some(_) => Ok(round),
            None => check_open(round).map(|()| round),
        }
    }

    pub(super) fn apply_commitment(
        &mut self,
        commitment: Arc<BankSigned<Commitment>>,
    ) -> Result<(), Refusal> {
        let is_open = self.check_commitment(&commitment)?.phase == Phase::Open;
        if let Some(round) = self.round.as_mut().filter(|_| is_open) {
            round.ledger.record_commitment(commitment);
        }
        Ok(())
    }

    pub(super) fn apply_header(
        &mut self,
        header: Arc<BankSigned<Header>>,
        commitment: Option<Arc<BankSigned<Commitment>>>,
    ) {
        let id = header.statement.compute_id();
        if !self
            .check_header(&header)
            .is_ok_and(|round| round.ledger.find_attempt(id).is_none())
        {
            return;
        }
        let committed = commitment.map_or(Ok(()), |commitment| self.apply_commitment(commitment));
        let round = self.round.as_mut().expect("only the current round is open");
        let checked = committed.and_then(|()| check_content(round, &header.statement));
        round.ledger.record_header(id, header);
        if let Err(refusal) = checked {
            round.ledger.refuse(id, refusal);
        }
    }

    fn check_sender(
        &self,
        cluster_id: Digest,
        round_number: u64,
        bank: BankId,
        key: PublicKey,
    ) -> Result<&Round, Refusal> {
        let expected = self.committees.get_latest().cluster_id;
        if cluster_id != expected {
            return Err(Refusal::from_malformed(format!(
                "expected cluster id {expected}, received {cluster_id}"
            )));
        }
        let round = self.get_round(round_number)?;
        if self.roster.exclusions.revoked_keys.contains(&key) {
            return Err(Refusal::RevokedBank { bank });
        }
        match self.roster.find_bank(bank, key) {
            Some(enrollment) if enrollment.first_round <= round_number => Ok(round),
            _ => Err(Refusal::UnknownBank {
                bank,
                round: round_number,
            }),
        }
    }
}

fn check_open(round: &Round) -> Result<(), Refusal> {
    let number = round.get_number();
    match round.phase {
        Phase::Open => Ok(()),
        Phase::Aborted if round.clock.get_remaining_ms() > 0 => {
            Err(Refusal::RoundAborted { round: number })
        }
        _ => Err(Refusal::Late { round: number }),
    }
}

fn check_model(round: &Round, received: Digest) -> Result<(), Refusal> {
    let expected = round.announcement.statement.base.model.hash;
    if received == expected {
        Ok(())
    } else {
        Err(Refusal::ModelMismatch { expected, received })
    }
}
fn check_content(round: &Round, header: &Header) -> Result<(), Refusal> {
    check_model(round, header.model_hash)?;
    let received = header.commitment;
    let committed = round
        .ledger
        .get_commitment_digest(header.bank)
        .zip(round.ledger.get_commitment(header.bank));
    let (expected, commitment) = committed.ok_or(Refusal::NoCommitment { received })?;
    if received != expected {
        return Err(Refusal::CommitmentConflict { expected, received });
    }
    let committed_update = *commitment
        .statement
        .bytes
        .last_chunk()
        .expect("a logged commitment ends with a digest");
    Refusal::check_digest(
        "masked update",
        Digest(committed_update),
        header.masked_update,
    )?;
    match round.ledger.find_accepted(header.bank) {
        Some(accepted) => Err(Refusal::AlreadyAccepted {
            accepted: accepted.id.digest,
        }),
        None => Ok(()),
    }
}
