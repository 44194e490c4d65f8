//! What applying commands has changed, so that a coordinator wakes only the affected waiters.

use crate::{BankId, Violation};

/// What applying commands changed, for those who wait.
#[derive(Debug, Default)]
pub struct Changes {
    /// The banks that have a new outcome, or whose body is needed again.
    pub banks: Vec<BankId>,
    /// Why commands were skipped that no honest leader logs.
    pub violations: Vec<Violation>,
}
