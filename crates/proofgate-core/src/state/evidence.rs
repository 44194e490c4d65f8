//! Checks the signatures that a command carries. Raft orders commands, and vouches for none.

use super::{ClusterState, Command, Operation, RoundCommand};
use crate::{
    BankId, BankSigned, Commitment, Statement, Violation, decision::MAX_STATEMENT_BYTES,
    encoding::check_size,
};

impl ClusterState {
    /// Checks the evidence of `command`. A command that passes in one state passes in every later
    /// one, so a leader that checks before it logs is never blamed for a race.
    pub fn check_command(&self, command: &Command) -> Result<(), Violation> {
        command.check_size()?;
        match command {
            Command::Operate(order) | Command::OperateV2(order) | Command::OperateV3(order)
                if matches!(
                    order.statement.operation,
                    Operation::Evict(_) | Operation::Sealed(_)
                ) || !self.is_default_task() =>
            {
                let (signer, domain) = (order.signer, super::Order::DOMAIN);
                Err(Violation::WrongContext { signer, domain })
            }
            Command::Operate(order) | Command::OperateV2(order) | Command::OperateV3(order) => {
                self.operator_chain.verify_order(order, &self.committees)
            }
            Command::Commit(commitment) => verify_bank(commitment, commitment.statement.bank),
            Command::Submit { header, commitment } => {
                let bank = header.statement.bank;
                verify_bank(header, bank)?;
                commitment.iter().try_for_each(|commitment| {
                    // The refusal of any other commitment would be held against the header.
                    if !commitment.is_sent_with(header) {
                        let (signer, domain) =
                            (commitment.statement.bank.into(), Commitment::DOMAIN);
                        return Err(Violation::WrongContext { signer, domain });
                    }
                    verify_bank(commitment, bank)
                })
            }
            Command::Round(
                number,
                RoundCommand::Decide(decisions)
                | RoundCommand::Verify(decisions)
                | RoundCommand::Accept { decisions, .. },
            ) => self.check_decisions(*number, &decisions.submissions, &decisions.evidence),
            Command::Batch(batch) => {
                for reports in &batch.reports {
                    check_size(reports, MAX_STATEMENT_BYTES)?;
                    self.registry.verify(reports)?;
                }
                self.check_decisions(batch.round, &batch.submissions, &batch.evidence)
            }
            Command::OfferSubsetKey(offer) => {
                let committee = self.committees.get_latest();
                if offer.statement.committee_version == committee.version {
                    offer.verify_offer(committee)
                } else {
                    self.registry.verify(offer).map(drop)
                }
            }
            Command::Round(number, RoundCommand::Publish(certificate))
                if *number < self.get_next_round_number() =>
            {
                let verified = self.committees.verify_certificate(certificate);
                verified.map_err(|_| Violation::UnsignedCertificate(*number))
            }
            Command::ReportReady(_) | Command::WithdrawReadiness(_) if !self.is_default_task() => {
                Err(Violation::ReservedCommand)
            }
            Command::ReportReady(report) => self.registry.verify(report).map(drop),
            Command::ReportBodies(reports) => self.registry.verify(reports).map(drop),
            _ => Ok(()),
        }
    }
}

/// Checks the signature alone. Admission then compares its key with the roster.
pub(super) fn verify_bank<T: Statement>(
    signed: &BankSigned<T>,
    bank: BankId,
) -> Result<(), Violation> {
    signed.verify().map_err(|_| Violation::InvalidSignature {
        signer: bank.into(),
        domain: T::DOMAIN,
    })
}
