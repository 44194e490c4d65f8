//! Which commands another node may have the leader log, and how long a command may be.

use itertools::Itertools;

use super::{AttemptStatus, ClusterState, Command, RoundCommand};
use crate::{
    Principal, Role, Violation,
    decision::{MAX_BATCH_BYTES, MAX_STATEMENT_BYTES, SubmissionBatch},
    encoding::check_size,
};

/// The limit on the message that carries a bank's commitment and its header.
pub const MAX_COMMITMENT_MESSAGE_BYTES: usize = 128 << 10;
/// The limit on an operator's order, which can enroll every bank.
pub const MAX_ORDER_BYTES: usize = 64 << 20;
/// The limit on any other command. The leader's own can list every bank, or the evidence of many batches,
/// and an honest leader of release 0.2 logged reports of up to 4 MiB.
const MAX_COMMAND_BYTES: usize = 8 << 20;

impl Command {
    pub(super) fn check_size(&self) -> Result<(), Violation> {
        let limit = match self {
            Self::Operate(_) | Self::OperateV2(_) | Self::OperateV3(_) => MAX_ORDER_BYTES,
            Self::Commit(_) | Self::Submit { .. } => MAX_COMMITMENT_MESSAGE_BYTES,
            Self::OfferSubsetKey(_) | Self::ReportReady(_) => MAX_STATEMENT_BYTES,
            // The tag of the variant takes one byte.
            Self::Batch(_) => MAX_BATCH_BYTES + 1,
            _ => MAX_COMMAND_BYTES,
        };
        check_size(self, limit)
    }
}

impl ClusterState {
    /// Returns whether `batch`, which is valid, would change this state. No other is worth a log entry.
    pub fn has_effect(&self, batch: &SubmissionBatch) -> bool {
        let Some(round) = (self.round.as_ref()).filter(|round| round.get_number() == batch.round)
        else {
            return false;
        };
        let decides_submission = || {
            let context = round.to_decision_context(&self.registry);
            let verified =
                context.verify_evidence(&batch.evidence, |node| self.roster.is_revoked(node));
            let mut attempts =
                (batch.submissions.iter().unique()).filter_map(|&id| round.ledger.find_attempt(id));
            verified.is_ok_and(|verified| {
                attempts.any(|attempt| {
                    attempt.status == AttemptStatus::Pending
                        && !attempt.holders.is_empty()
                        && verified.decide(attempt.id, context.site_count).is_some()
                })
            })
        };
        (batch.reports.iter()).any(|signed| self.has_new_report(signed))
            || (round.is_deciding() && decides_submission())
    }

    /// Checks a `command` that `sender` asks the leader to log. Whatever no signature supports, such
    /// as round time or the end of a wait, comes from the leader's own process only.
    pub fn check_proposal(&self, sender: Principal, command: &Command) -> Result<(), Violation> {
        let is_coordinator = sender.role == Role::Coordinator;
        let is_permitted = match command {
            Command::Batch(_) => true,
            Command::Round(_, RoundCommand::Publish(_)) => is_coordinator,
            Command::Round(..)
            | Command::Endorse { .. }
            | Command::ReportBodies(_)
            | Command::WithdrawReadiness(_) => false,
            _ => is_coordinator,
        };
        if !is_permitted {
            return Err(Violation::ReservedCommand);
        }
        self.check_command(command)
    }
}
