//! Which commands another node may have the leader log, and how long a command may be.

use super::{ClusterState, Command, RoundCommand};
use crate::{Principal, Role, Violation, decision::MAX_DECISIONS_BYTES, encoding::count_bytes};

const KIB: usize = 1 << 10;
/// The limit on the message that carries a bank's commitment and its header.
pub const MAX_COMMITMENT_MESSAGE_BYTES: usize = 128 * KIB;
/// The limit on a node's signed statement.
pub const MAX_STATEMENT_BYTES: usize = 32 * KIB;
/// The limit on an operator's order, which can enroll every bank.
pub const MAX_ORDER_BYTES: usize = 64 << 20;
/// The limit on any other command. The leader's own can list every bank, or the evidence of many batches.
const MAX_COMMAND_BYTES: usize = 8 << 20;

/// Checks that the canonical encoding of `value` has at most `limit` bytes.
pub(crate) fn check_size(value: &impl serde::Serialize, limit: usize) -> Result<(), Violation> {
    let length = count_bytes(value);
    (length <= limit)
        .then_some(())
        .ok_or(Violation::TooLong { length, limit })
}

impl Command {
    pub(super) fn check_size(&self) -> Result<(), Violation> {
        let limit = match self {
            Self::Operate(_) => MAX_ORDER_BYTES,
            Self::Commit(_) | Self::Submit { .. } => MAX_COMMITMENT_MESSAGE_BYTES,
            Self::OfferSubsetKey(_) | Self::ReportBodies(_) | Self::ReportReady(_) => {
                MAX_STATEMENT_BYTES
            }
            _ => MAX_COMMAND_BYTES,
        };
        check_size(self, limit)
    }
}

impl ClusterState {
    /// Checks a `command` that `sender` asks the leader to log. Whatever no signature supports, such
    /// as round time or the end of a wait, comes from the leader's own process only.
    pub fn check_proposal(&self, sender: Principal, command: &Command) -> Result<(), Violation> {
        let is_coordinator = sender.role == Role::Coordinator;
        let is_permitted = match command {
            Command::ReportBodies(_) => true,
            Command::Round(_, RoundCommand::Decide(decisions)) => {
                check_size(decisions, MAX_DECISIONS_BYTES)?;
                decisions.unverifiable.is_empty()
            }
            // A signer that has objected to an abort for lost data supplies the sum.
            Command::Round(number, RoundCommand::Seal { .. }) => {
                let round = self.get_round(*number);
                is_coordinator && round.is_ok_and(|round| round.dismissed_abort_count > 0)
            }
            Command::Round(_, RoundCommand::Publish(_)) => is_coordinator,
            Command::Round(..) | Command::Endorse { .. } => false,
            _ => is_coordinator,
        };
        if !is_permitted {
            return Err(Violation::ReservedCommand);
        }
        self.check_command(command)
    }
}
