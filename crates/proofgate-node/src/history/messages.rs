//! What coordinators exchange of their records.

use proofgate_core::{
    CoordinatorId,
    history::{LedgerSummary, Observation},
};

/// Asks a coordinator for what the caller lacks of these rounds.
#[derive(Clone, Debug)]
pub struct SyncHistory(pub Vec<RecordVersion>);

/// What the caller of [`SyncHistory`] holds of one round.
#[derive(Clone, Debug)]
pub struct RecordVersion {
    /// The round.
    pub round: u64,
    /// The observations that the caller holds.
    pub observations: Vec<ObservationVersion>,
    /// Whether the round has ended, and the caller has no summary of it.
    pub needs_ledger: bool,
}

/// How recent a copy of an observation is.
#[derive(Clone, Copy, Debug)]
pub struct ObservationVersion {
    /// The coordinator that has made the observation.
    pub observer: CoordinatorId,
    /// The version of the copy.
    pub version: u64,
    /// Its number of refusals. After the loss of the observer's disk, a later version can have fewer.
    pub refusal_count: u32,
}

/// What the caller of [`SyncHistory`] lacks of one round.
#[derive(Clone, Debug)]
pub struct RecordUpdate {
    /// The round.
    pub round: u64,
    /// The callee's own observation and its copies of the others, if they are newer.
    pub observations: Vec<(CoordinatorId, Observation)>,
    /// The callee's summary, if it was asked for.
    pub ledger: Option<LedgerSummary>,
}
