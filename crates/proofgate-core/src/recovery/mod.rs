//! What a coordinator may conclude from its own files, which a crash can leave behind its promises.

mod chain_copies;
mod log_selection;
mod salvage;
mod seal_history;
mod write_claims;

pub use log_selection::{LogChoice, LogDefect, LogSummary, select_log};
pub use salvage::{Gap, Salvage};
pub use seal_history::SealHistory;
pub use write_claims::{ClaimVerdict, RecordedClaims, WriteClaim};
