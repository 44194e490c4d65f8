//! The counters and histograms of one node's own work.

use std::time::Duration;

use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};
use proofgate_core::{Outcome, Refusal};
use proofgate_proto::bank::Progress;

pub(super) type Labels = Vec<(&'static str, String)>;

/// Clones share the values.
#[derive(Clone)]
pub(crate) struct Metrics {
    /// The label of a further task. The default task has none.
    task_labels: Labels,
    outcomes: Family<Labels, Counter>,
    header_seconds: Histogram,
    upload_bytes: Counter,
    store_seconds: Histogram,
    proofs: Counter,
    verification_seconds: Histogram,
}

impl Metrics {
    pub(super) fn new() -> Self {
        // From 1 ms to 65 s.
        let create_histogram = || Histogram::new(exponential_buckets(0.001, 2.0, 17));
        let metrics = Self {
            task_labels: Labels::new(),
            outcomes: Family::default(),
            header_seconds: create_histogram(),
            upload_bytes: Counter::default(),
            store_seconds: create_histogram(),
            proofs: Counter::default(),
            verification_seconds: create_histogram(),
        };
        metrics.create_outcomes()
    }

    /// Returns the same metrics, which count outcomes for the further task `name`.
    pub(super) fn to_task(&self, name: &str) -> Self {
        let task_labels = vec![("task", name.to_owned())];
        Self {
            task_labels,
            ..self.clone()
        }
        .create_outcomes()
    }

    /// `increase` sees no change in a series that starts at 1, so each starts at 0.
    fn create_outcomes(self) -> Self {
        (Refusal::REASONS.iter().chain(&["accepted"])).for_each(|it| self.count_outcome(it, 0));
        self
    }

    fn count_outcome(&self, outcome: &str, count: u64) {
        let labels = [&[("outcome", outcome.to_owned())], &self.task_labels[..]].concat();
        self.outcomes.get_or_create(&labels).inc_by(count);
    }

    pub(super) fn register(&self, registry: &mut Registry) {
        registry.register(
            "outcomes",
            "Final answers to submissions, resends included",
            self.outcomes.clone(),
        );
        registry.register(
            "header_seconds",
            "Time from the arrival of a header until it is logged",
            self.header_seconds.clone(),
        );
        registry.register(
            "upload_bytes",
            "Bytes of the whole bodies that banks uploaded to this node, without copies",
            self.upload_bytes.clone(),
        );
        registry.register(
            "store_seconds",
            "Time from the last byte of a bank's body until all of its holders are logged",
            self.store_seconds.clone(),
        );
        registry.register(
            "proofs",
            "Proofs that this node checked",
            self.proofs.clone(),
        );
        registry.register(
            "verification_seconds",
            "Time to check one batch of proofs",
            self.verification_seconds.clone(),
        );
    }

    pub fn record_refusal(&self, refusal: &Refusal) {
        self.count_outcome(refusal.get_reason(), 1);
    }

    pub fn record_progress(&self, progress: &Progress) {
        match progress {
            Progress::Decided(Outcome::Refused(refusal)) => self.record_refusal(refusal),
            Progress::Decided(Outcome::Accepted(_)) => self.count_outcome("accepted", 1),
            Progress::NeedsBody(_) | Progress::Pending => {}
        }
    }

    pub fn record_header(&self, duration: Duration) {
        self.header_seconds.observe(duration.as_secs_f64());
    }

    pub fn record_upload(&self, byte_count: usize) {
        self.upload_bytes.inc_by(byte_count as u64);
    }

    pub fn record_store(&self, duration: Duration) {
        self.store_seconds.observe(duration.as_secs_f64());
    }

    pub fn record_verification(&self, proof_count: usize, duration: Duration) {
        // An empty batch only prepares the round's generators.
        if proof_count > 0 {
            self.proofs.inc_by(proof_count as u64);
            self.verification_seconds.observe(duration.as_secs_f64());
        }
    }
}
