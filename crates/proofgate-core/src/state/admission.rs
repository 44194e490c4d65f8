//! Which commitments and headers enter a round, and why the others are refused.

use std::sync::Arc;

use proofgate_proof::read_masked_update_digest;

use super::{Changes, ClusterState, Phase, Round};
use crate::{
    BankId, BankSigned, Commitment, Digest, Header, PublicKey, Refusal, submission::get_limits,
};

/// The number of different headers that a bank may send in one round.
pub const MAX_ATTEMPTS: u32 = 3;

impl ClusterState {
    /// Returns the current or retained round `number`, or the refusal of a submission for it.
    pub fn get_round(&self, number: u64) -> Result<&Round, Refusal> {
        self.list_rounds()
            .find(|round| round.get_number() == number)
            .ok_or_else(|| {
                let expected = self.certificates.len() as u64 + 1;
                if let Some(certificate) = self.get_certificate(number) {
                    let oldest_retained = self
                        .archive
                        .front()
                        .map_or(expected, |round| round.get_number());
                    // An eviction has aborted it before any log held its signed announcement.
                    let is_recent = number >= oldest_retained.min(expected - 1);
                    if is_recent && certificate.statement.get_publication().is_none() {
                        return Refusal::RoundAborted { round: number };
                    }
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

    /// Checks whether the log would record `header`, which it does not hold yet. A recorded header
    /// may still be refused; that refusal is then part of the log.
    pub fn check_header(&self, header: &BankSigned<Header>) -> Result<&Round, Refusal> {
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
        self.check_open(round)?;
        Ok(round)
    }

    /// Does the same as [`Self::check_header`] for a header that comes with a commitment or, unless
    /// `has_commitment`, alone. Without any commitment it is not recorded, since a coordinator may have
    /// dropped that.
    pub fn check_submit(
        &self,
        header: &BankSigned<Header>,
        has_commitment: bool,
    ) -> Result<&Round, Refusal> {
        let round = self.check_header(header)?;
        let Header {
            bank,
            commitment: received,
            ..
        } = header.statement;
        if !has_commitment && round.ledger.get_commitment_digest(bank).is_none() {
            return Err(Refusal::NoCommitment { received });
        }
        Ok(round)
    }

    /// Checks whether `commitment` is, or would become, the bank's commitment in its round.
    pub fn check_commitment(&self, commitment: &BankSigned<Commitment>) -> Result<&Round, Refusal> {
        let statement = &commitment.statement;
        let round = self.check_sender(
            statement.cluster_id,
            statement.round,
            statement.bank,
            commitment.key,
        )?;
        check_model(round, statement.model_hash)?;
        let (form, received) = (
            check_commitment_form(round, statement),
            Digest::compute(&statement.bytes),
        );
        // A replay from another committee also has the wrong length, which is what stored logs of earlier rules name.
        if (form.is_ok() || round.settings.training.get_version() > 2)
            && let Some(original) = self.find_replayed_header(commitment, received)
        {
            return Err(Refusal::Replayed {
                original_round: original.statement.round,
            });
        }
        form?;
        match round.ledger.get_commitment_digest(statement.bank) {
            Some(expected) if expected != received => {
                Err(Refusal::CommitmentConflict { expected, received })
            }
            Some(_) => Ok(round),
            None => self.check_open(round).map(|()| round),
        }
    }

    /// Returns the header of a retained round that names `commitment`, whose bytes have `digest`.
    ///
    /// Only this bank's own rounds are compared: otherwise a thief who sends a stolen commitment
    /// first would have its target refused. The header may have come in a snapshot, which is not checked
    /// for the signatures of past acceptances.
    fn find_replayed_header(
        &self,
        commitment: &BankSigned<Commitment>,
        digest: Digest,
    ) -> Option<&Arc<BankSigned<Header>>> {
        let bank = commitment.statement.bank;
        let ledgers = self.archive.iter().map(|round| &round.ledger);
        let attempts = ledgers
            .filter(|ledger| ledger.get_commitment_digest(bank) == Some(digest))
            .flat_map(|ledger| ledger.get_attempts(bank));
        (attempts.map(|attempt| &attempt.header))
            .find(|header| header.is_replayed_by(commitment, digest) && header.verify().is_ok())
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
        changes: &mut Changes,
    ) {
        let id = header.statement.compute_id();
        if !self
            .check_submit(&header, commitment.is_some())
            .is_ok_and(|round| round.ledger.find_attempt(id).is_none())
        {
            return;
        }
        let committed = (commitment.clone()).map_or(Ok(()), |sent| self.apply_commitment(sent));
        let refused = commitment.filter(|_| committed.is_err());
        let earlier_header = refused.as_ref().and_then(|refused| {
            let digest = Digest::compute(&refused.statement.bytes);
            self.find_replayed_header(refused, digest).cloned()
        });
        let Some(round) = &mut self.round else {
            return;
        };
        let checked = committed.and_then(|()| check_content(round, &header));
        round.ledger.record_header(id, header);
        changes.banks.push(id.bank);
        if let Err(refusal) = checked {
            (round.ledger).keep_header_evidence(id.bank, refused, earlier_header);
            round.ledger.refuse(id, refusal, changes);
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

    fn check_open(&self, round: &Round) -> Result<(), Refusal> {
        let number = round.get_number();
        match round.phase {
            // The bank may have been given another announcement, which a majority has signed.
            Phase::Open if !round.is_endorsed(&round.announcement) => Err(Refusal::WrongRound {
                expected: number,
                received: number,
            }),
            Phase::Open => Ok(()),
            Phase::Aborted if round.clock.get_remaining_ms() > 0 => {
                Err(Refusal::RoundAborted { round: number })
            }
            // An eviction keeps only receipts, so the header may have been on time, and refused for another reason.
            Phase::Published if self.is_restored(round) => {
                let complete = self.list_rounds().filter(|later| !self.is_restored(later));
                let oldest_retained = complete.map(Round::get_number).min();
                Err(Refusal::Expired {
                    oldest_retained: oldest_retained.unwrap_or(self.certificates.len() as u64 + 1),
                    received: number,
                })
            }
            _ => Err(Refusal::Late { round: number }),
        }
    }
}

/// Checks a commitment against the announcement of its round.
pub(super) fn check_commitment_form(round: &Round, statement: &Commitment) -> Result<(), Refusal> {
    check_model(round, statement.model_hash)?;
    let parameters = round.to_context().parameters;
    if statement.limits != get_limits(&parameters) {
        return Err(Refusal::from_malformed(format!(
            "expected (dimension, coordinate_bound, squared_norm_bound) = {:?}, received {:?}",
            get_limits(&parameters),
            statement.limits
        )));
    }
    Refusal::check_length(
        "commitment",
        parameters.get_commitment_len(),
        statement.bytes.len() as u64,
    )
}

pub(super) fn check_model(round: &Round, received: Digest) -> Result<(), Refusal> {
    let expected = round.announcement.statement.base.model.hash;
    if received == expected {
        Ok(())
    } else {
        Err(Refusal::ModelMismatch { expected, received })
    }
}

/// Checks an on-time header against the round and against its bank's commitment.
fn check_content(round: &Round, signed: &BankSigned<Header>) -> Result<(), Refusal> {
    let header = &signed.statement;
    check_model(round, header.model_hash)?;
    let received = header.commitment;
    let committed = round
        .ledger
        .get_commitment_digest(header.bank)
        .zip(round.ledger.get_commitment(header.bank));
    let (expected, commitment) = committed.ok_or(Refusal::NoCommitment { received })?;
    check_committed_header(round, signed, expected, commitment)?;
    match round.ledger.find_accepted(header.bank) {
        Some(accepted) => Err(Refusal::AlreadyAccepted {
            accepted: accepted.id.digest,
        }),
        None => Ok(()),
    }
}

/// Checks a header against its bank's `commitment`, whose bytes have the digest `expected`.
pub(super) fn check_committed_header(
    round: &Round,
    signed: &BankSigned<Header>,
    expected: Digest,
    commitment: &BankSigned<Commitment>,
) -> Result<(), Refusal> {
    let header = &signed.statement;
    let received = header.commitment;
    if received != expected {
        return Err(Refusal::CommitmentConflict { expected, received });
    }
    // A rotation can fall between the two, and an audit requires one key per participant.
    if signed.key != commitment.key {
        return Err(Refusal::from_malformed(format!(
            "expected a header with key {}, which signed the commitment; received one with key {}",
            commitment.key, signed.key
        )));
    }
    let committed_update =
        read_masked_update_digest(&round.to_context().parameters, &commitment.statement.bytes)
            .map_err(Refusal::from_malformed)?;
    Refusal::check_digest(
        "masked update",
        Digest(committed_update),
        header.masked_update,
    )
}

impl BankSigned<Header> {
    /// Returns whether the same key signed `commitment`, whose bytes have `digest`, for a later round.
    pub(super) fn is_replayed_by(
        &self,
        commitment: &BankSigned<Commitment>,
        digest: Digest,
    ) -> bool {
        let (header, later) = (&self.statement, &commitment.statement);
        (header.commitment, header.cluster_id, self.key)
            == (digest, later.cluster_id, commitment.key)
            && header.round < later.round
    }
}
