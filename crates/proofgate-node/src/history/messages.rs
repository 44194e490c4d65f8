//! What coordinators exchange of their records.

use proofgate_core::history::{LedgerSummary, Observation};

/// Asks a coordinator for what the caller lacks of these rounds.
#[derive(Clone, Debug)]
pub struct SyncHistory(pub Vec<RecordVersion>);

/// What the caller of [`SyncHistory`] holds of one round.
#[derive(Clone, Copy, Debug)]
pub struct RecordVersion {
    /// The round.
    pub round: u64,
    /// The version of the callee's observation; 0 if the caller has none.
    pub observation_version: u64,
    /// Whether the round has ended, and the caller has no summary of it.
    pub needs_ledger: bool,
}

/// What the caller of [`SyncHistory`] lacks of one round.
#[derive(Clone, Debug)]
pub struct RecordUpdate {
    /// The round.
    pub round: u64,
    /// The callee's own observation, if it is newer.
    pub observation: Option<Observation>,
    /// The callee's summary, if it was asked for.
    pub ledger: Option<LedgerSummary>,
}
