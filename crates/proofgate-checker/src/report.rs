//! The checker's result. Times are seconds, and `None` (JSON `null`) means infinite or undefined.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The number of violations that a report lists per check. All are counted.
const MAX_LISTED_VIOLATIONS: usize = 50;

/// A named promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// No invalid, late or out-of-bounds submission is receipted or aggregated.
    OnlyProvenUpdates,
    /// A receipt is never withdrawn, and its update is in the round's aggregate.
    ReceiptsSurvive,
    /// The aggregate and the model follow from the receipted updates, each counted once.
    ExactlyOnce,
    /// An aborted round leaves the model unchanged.
    AbortsApplyNothing,
    /// A round is aborted if it has too few participants, and never for a false reason.
    AbortsJustified,
    /// Certificates form one chain without gaps, and each round starts from the previous result.
    StrictOrder,
    /// All readers of a round get the same announcement, certificate and model hash.
    OneHashPerRound,
    /// A refusal states a true reason, and no receipt follows it.
    RightRefusalReason,
    /// Every submission gets a receipt or a refusal, and its round ends.
    EverySubmissionAnswered,
    /// Nothing is announced, receipted or certified without a majority of coordinators.
    MajorityRequired,
    /// Every honest on-time bank is in the aggregate.
    HonestBanksIncluded,
    /// A bank has at most one acceptance per round.
    OneAcceptancePerBank,
    /// No disk or log of the service holds a plain update.
    NoPlainUpdateStored,
    /// Rounds go on, and nodes and clients are served, while a majority works.
    ProgressWithMajority,
    /// No node exits by itself, and no client's library fails.
    NoProgramFailure,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    /// The promise.
    pub check: Check,
    /// The round in which it was broken.
    pub round: u64,
    /// What was expected and what was recorded.
    pub message: String,
}

/// The result of [`check`](crate::check).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Whether the history is complete, every planned fault and behavior happened, and the banks kept their schedule.
    pub valid: bool,
    /// Why `valid` is false.
    pub invalid_reasons: Vec<String>,
    /// The first 50 violations of each check.
    pub violations: Vec<Violation>,
    /// The number of violations of each failed check.
    pub violation_counts: BTreeMap<Check, usize>,
    /// The rounds that have a submission or a certificate.
    pub rounds: Vec<RoundReport>,
}

impl Report {
    /// Whether the run was valid and broke no promise.
    pub fn is_success(&self) -> bool {
        self.valid && self.violations.is_empty()
    }

    /// Marks the run as invalid.
    pub fn invalidate(&mut self, reason: String) {
        self.valid = false;
        if self.invalid_reasons.len() < MAX_LISTED_VIOLATIONS {
            self.invalid_reasons.push(reason);
        }
    }

    pub(crate) fn add_violation(&mut self, check: Check, round: u64, message: String) {
        let count = self.violation_counts.entry(check).or_default();
        *count += 1;
        if *count <= MAX_LISTED_VIOLATIONS {
            self.violations.push(Violation {
                check,
                round,
                message,
            });
        }
    }
}

/// How a round ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RoundOutcome {
    /// Its aggregate was applied.
    Published,
    /// It was certified as aborted.
    Aborted,
    /// The history has no certificate for it.
    Stalled,
}

/// Nearest-rank percentiles.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Latency {
    /// The median.
    pub p50: Option<f64>,
    /// The 99th percentile.
    pub p99: Option<f64>,
    /// The maximum.
    pub max: Option<f64>,
}

/// The measurements of one round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoundReport {
    /// The round number.
    pub round: u64,
    /// How it ended.
    pub outcome: RoundOutcome,
    /// The certified model hash.
    pub model_hash: Option<String>,
    /// Honest banks that sent on time or were accepted.
    pub honest_on_time: usize,
    /// Honest banks that were not accepted, and whose links cannot finish within the body window.
    pub honest_too_slow: usize,
    /// Submissions of banks that followed the library's advice.
    #[serde(default)]
    pub advised_submissions: usize,
    /// Outages of banks between the opening and their first answer.
    #[serde(default)]
    pub bank_outages: usize,
    /// Honest banks in the published aggregate.
    pub honest_in_aggregate: usize,
    /// Submissions in the published aggregate that should have been refused.
    pub cheaters_in_aggregate: usize,
    /// The number of refused submissions, by their first reason.
    pub refusals: BTreeMap<String, usize>,
    /// Submissions without a receipt or a refusal.
    pub unanswered: usize,
    /// From the scheduled send time to the first answer. Infinite without an answer, or for a refused honest bank.
    pub receipt_latency_s: Latency,
    /// The sum of the deadline's extensions.
    pub extension_s: f64,
    /// From the scheduled deadline until the first recorder saw the certificate or held the model.
    pub deadline_to_publish_s: Option<f64>,
    /// From the scheduled deadline until 99% of the banks that were up held the verified model.
    pub turnaround_s: Option<f64>,
    /// The part of the turnaround after the last awaited byte and the expiry of the missing bodies.
    pub close_to_model_s: Option<f64>,
    /// The largest number of first receipts within one second.
    pub accepted_per_s_peak: f64,
    /// The sum of the round's [`Resources`](crate::Resources) events.
    pub service_cpu_s: f64,
    /// The maximum of the round's [`Resources`](crate::Resources) events.
    pub service_peak_rss_bytes: u64,
    /// The bytes that all banks sent.
    pub bank_bytes_sent: u64,
    /// The bytes that all banks received.
    pub bank_bytes_received: u64,
}
