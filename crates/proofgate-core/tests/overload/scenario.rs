//! The parameters of a simulated round, and what it measures.

use std::{collections::BTreeSet, time::Duration};

use crate::resources::Kind;

pub const SITE_COUNT: u32 = 4;
pub const LINK: &[Kind] = &[Kind::Inbound, Kind::Outbound];
/// In bytes per second.
pub const MBIT: f64 = 125_000.0;
pub const MIB: f64 = 1_048_576.0;

/// The burst of one round with default settings. Each site has one coordinator and one verifier.
#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub ingest_count: u32,
    /// Whether each coordinator runs on the machine of an ingest node.
    pub shares_machines: bool,
    /// The share of its machine's CPU that each coordinator takes for masks and for the log.
    pub coordinator_cpu_share: f64,
    /// The bytes per second of each machine's inbound link, outbound link, CPU and disk.
    pub rates: [f64; 4],
    /// The rates of the links of the last coordinators, if they differ from `rates`.
    pub coordinator_link_rates: Vec<f64>,
    /// The time that a verifier takes for one proof.
    pub verification_time: Duration,
    pub dimension: u64,
    pub bank_count: u32,
    /// The number of banks that die during their upload.
    pub dead_count: u32,
    /// The rate of each bank's link is drawn from these.
    pub bank_rates: Vec<f64>,
    /// The uploads start at random within this time, which ends 1 s before the deadline.
    pub burst: Duration,
    /// A delay that every node measures from the middle of the burst on, and that no upload causes.
    pub unrelated_delay: Duration,
    pub fault: Option<Fault>,
}

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    SiteLost,
    /// The same in the middle of the burst, which leaves bodies with one holder.
    SiteLostInBurst,
    /// These resources of one site's machines have this share of their rate.
    SlowSite(&'static [Kind], f64),
}

#[derive(Default, PartialEq)]
pub struct Latencies(pub Vec<Duration>);

impl Latencies {
    pub fn compute_percentile_s(&self, percent: usize) -> f64 {
        let mut sorted = self.0.clone();
        sorted.sort_unstable();
        (sorted.get(sorted.len() * percent / 100)).map_or(0.0, Duration::as_secs_f64)
    }
}

impl std::fmt::Debug for Latencies {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [p50, p90, p99] = [50, 90, 99].map(|percent| self.compute_percentile_s(percent));
        write!(formatter, "p50 {p50:.2} s, p90 {p90:.2} s, p99 {p99:.2} s")
    }
}

#[derive(Debug, Default, PartialEq)]
pub struct Report {
    pub is_sealed: bool,
    /// From the scheduled deadline to the seal.
    pub turnaround_s: f64,
    /// The time that the burst or the scarcest resource needs, divided by the time from the burst's start to the seal.
    pub efficiency: f64,
    /// The bytes that the live banks have sent, divided by those of their bodies.
    pub sent_ratio: f64,
    /// The time from the start of each accepted upload to its acceptance.
    pub receipt_latencies: Latencies,
    pub call_count: u32,
    /// The live banks that are not in the sum.
    pub false_refusal_count: usize,
    pub election_count: u32,
    /// The uploads that the service has requested after it had stored their bodies.
    pub repeated_upload_count: u32,
    /// The copies of bodies that the nodes have stored, divided by those that the live banks need.
    pub copy_ratio: f64,
    /// The bytes that all folds have moved between nodes, divided by those of the logged ones.
    pub fold_work_ratio: f64,
    /// The most further folds that have run on the base of another.
    pub max_rival_count: usize,
    /// The sums and bodies that folds have moved between sites, divided by the number of banks.
    pub fold_traffic_ratio: f64,
    /// The copies of bodies that coordinators have stored.
    pub coordinator_body_count: u32,
    pub alarms: BTreeSet<&'static str>,
}

impl Scenario {
    /// Returns a burst that the machines take with ease.
    pub fn create_light() -> Self {
        Self {
            seed: 0,
            ingest_count: 4,
            shares_machines: false,
            coordinator_cpu_share: 0.0,
            rates: [10_000.0 * MBIT, 10_000.0 * MBIT, 400.0 * MIB, 1_000.0 * MIB],
            coordinator_link_rates: Vec::new(),
            verification_time: Duration::from_millis(5),
            dimension: 500_000,
            bank_count: 120,
            dead_count: 0,
            bank_rates: vec![100.0 * MBIT],
            burst: Duration::from_secs(12),
            unrelated_delay: Duration::ZERO,
            fault: None,
        }
    }

    pub fn loses_site(&self) -> bool {
        matches!(self.fault, Some(Fault::SiteLost | Fault::SiteLostInBurst))
    }

    pub fn with_rate(mut self, kinds: &[Kind], rate: f64) -> Self {
        (kinds.iter()).for_each(|&kind| self.rates[kind as usize] = rate);
        self
    }

    /// Returns the time from the start of the simulation, by which a fault has been detected.
    pub fn get_deadline(&self) -> Duration {
        self.burst + Duration::from_secs(6)
    }
}
