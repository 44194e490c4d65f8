//! The ranges of a workload's values.

use std::{fmt::Debug, ops::RangeInclusive};

use anyhow::{Context, ensure};
use proofgate_checker::{Behavior, FaultAction};
use proofgate_core::BankId;

use super::{Fault, FaultTarget, Topology, Workload, schedule::BankRole};

const MAX_ROUND_TRIP_MS: f64 = 10_000.0;
const RATES_MBIT_S: RangeInclusive<f64> = 0.001..=1e6;
const MAX_SECONDS: f64 = 7.0 * 86_400.0;

/// NaN is outside every range.
fn check_range<T: PartialOrd + Debug>(
    key: &str,
    value: T,
    range: RangeInclusive<T>,
) -> anyhow::Result<()> {
    ensure!(
        range.contains(&value),
        "{key} is {value:?}; expected {:?} to {:?}",
        range.start(),
        range.end()
    );
    Ok(())
}

fn check_fraction_sum(tables: &str, fractions: impl Iterator<Item = f64>) -> anyhow::Result<()> {
    let sum: f64 = fractions.sum();
    ensure!(
        sum <= 1.0 + 1e-9,
        "the fractions of the {tables} sum to {sum}; expected at most 1"
    );
    Ok(())
}

impl Topology {
    /// Returns the number of coordinators that can fail while a majority remains.
    pub fn count_tolerated_failures(&self) -> u32 {
        proofgate_core::Committee::compute_subset_size(self.coordinators as usize) as u32 - 1
    }

    /// Checks the numbers of nodes and threads.
    pub fn validate(&self) -> anyhow::Result<()> {
        ensure!(
            proofgate_core::Committee::SIZES.contains(&(self.coordinators as usize)),
            "coordinators is {}; expected 3 to 7",
            self.coordinators
        );
        let copy_count = proofgate_core::Committee::compute_subset_size(self.coordinators as usize);
        if self.sites > 0 {
            check_range("sites", self.sites, copy_count as u32..=256)?;
        }
        check_range("verifiers", self.verifiers, 0..=256)?;
        check_range("threads_per_verifier", self.threads_per_verifier, 1..=1_024)?;
        check_range("ingest_nodes", self.ingest_nodes, 0..=256)?;
        check_range(
            "site_round_trip_ms",
            self.site_round_trip_ms,
            0.0..=MAX_ROUND_TRIP_MS,
        )?;
        check_range(
            "body_memory_mib",
            self.body_memory_mib.unwrap_or(512),
            512..=1 << 20,
        )?;
        check_range("disk_mib_s", self.disk_mib_s.unwrap_or(1.0), 0.01..=1e6)
    }
}

impl Workload {
    /// Checks every value. The error names the key.
    pub fn validate(&self) -> anyhow::Result<()> {
        let Self {
            cluster,
            round,
            banks,
            arrival,
            retries,
            ..
        } = self;
        check_range("tasks.count", self.tasks.count, 1..=32)?;
        check_range("tasks.stagger_s", self.tasks.stagger_s, 0.0..=MAX_SECONDS)?;
        check_range("rounds", self.rounds, 1..=1_000_000)?;
        cluster.validate()?;
        check_range(
            "round.dimension",
            round.dimension,
            1..=proofgate_model::MAX_DIMENSION,
        )?;
        check_range("round.coordinate_bound", round.coordinate_bound, 1..=32_767)?;
        check_range("round.l2_bound", round.l2_bound, 1..=3_037_000_499)?;
        check_range("round.duration_s", round.duration_s, 0.1..=MAX_SECONDS)?;
        check_range(
            "round.min_participants",
            round.min_participants,
            1..=1_000_000,
        )?;
        if let Some(bits) = round.step_bits {
            check_range("round.step_bits", bits, proofgate_model::STEP_BITS)?;
        }
        check_range("banks.count", banks.count, 1..=1_000_000)?;
        check_range("banks.processes", banks.processes.unwrap_or(1), 1..=10_000)?;
        check_range(
            "banks.size_sigma",
            banks.size_sigma.unwrap_or(0.0),
            0.0..=4.0,
        )?;
        check_range("banks.participation", banks.participation, 0.0..=1.0)?;
        check_range("banks.advised_fraction", banks.advised_fraction, 0.0..=1.0)?;
        check_range("arrival.burst_fraction", arrival.burst_fraction, 0.0..=1.0)?;
        check_range(
            "arrival.burst_window_s",
            arrival.burst_window_s,
            0.0..=MAX_SECONDS,
        )?;
        check_range("arrival.margin_s", arrival.margin_s, 0.0..=MAX_SECONDS)?;
        ensure!(
            arrival.margin_s < round.duration_s,
            "arrival.margin_s is {}; expected less than round.duration_s, {}",
            arrival.margin_s,
            round.duration_s
        );
        check_range(
            "retries.extra_requests",
            retries.extra_requests,
            0..=10_000_000,
        )?;
        check_range("retries.zipf_exponent", retries.zipf_exponent, 0.0..=100.0)?;
        self.validate_links()?;
        self.validate_behaviors()?;
        self.validate_outages()?;
        for (index, fault) in self.faults.iter().enumerate() {
            self.validate_fault(fault)
                .with_context(|| format!("fault {}", index + 1))?;
        }
        Ok(self.to_settings().validate()?)
    }

    fn validate_links(&self) -> anyhow::Result<()> {
        for link in &self.links {
            check_range("link.fraction", link.fraction, 0.0..=1.0)?;
            check_range(
                "link.idle_timeout_s",
                link.idle_timeout_s.unwrap_or(1.0),
                0.1..=MAX_SECONDS,
            )?;
            check_range("link.mbit_s", link.mbit_s.unwrap_or(1.0), RATES_MBIT_S)?;
            check_range(
                "link.round_trip_ms",
                link.round_trip_ms,
                0.0..=MAX_ROUND_TRIP_MS,
            )?;
        }
        check_fraction_sum("links", self.links.iter().map(|link| link.fraction))
    }

    fn validate_outages(&self) -> anyhow::Result<()> {
        let (first_send_s, _) = self.get_send_window();
        for outage in &self.outages {
            check_range("outage.fraction", outage.fraction, 0.0..=1.0)?;
            check_range("outage.duration_s", outage.duration_s, 0.0..=MAX_SECONDS)?;
            let start_s = outage.end_s - outage.duration_s;
            let earliest_s = first_send_s - self.round.duration_s;
            ensure!(
                (earliest_s..=0.0).contains(&start_s),
                "outage.end_s - outage.duration_s is {start_s}; expected a start from the first send, at {earliest_s}, to the deadline, at 0"
            );
        }
        check_fraction_sum("outages", self.outages.iter().map(|outage| outage.fraction))
    }

    fn validate_behaviors(&self) -> anyhow::Result<()> {
        for share in &self.behaviors {
            check_range("behavior.fraction", share.fraction, 0.0..=1.0)?;
            ensure!(
                share.kind != Behavior::OtherInvalid,
                "behavior.kind other_invalid cannot be simulated"
            );
            self.describe_update(
                BankRole {
                    behavior: share.kind,
                    ..BankRole::new(BankId(1))
                },
                1,
                0,
            )
            .validate()?;
            if let Some(duration_s) = share.duration_s {
                ensure!(
                    share.kind == Behavior::SlowUpload,
                    "behavior.duration_s applies to kind slow_upload only"
                );
                check_range("behavior.duration_s", duration_s, 0.0..=MAX_SECONDS)?;
            }
        }
        let (covered_count, bank_count) = (
            self.behaviors
                .iter()
                .map(|share| share.count_banks(self.banks.count))
                .sum::<usize>(),
            self.banks.count,
        );
        ensure!(
            covered_count <= bank_count as usize,
            "the behaviors take {covered_count} banks, but banks.count is {bank_count}"
        );
        Ok(())
    }

    fn validate_fault(&self, fault: &Fault) -> anyhow::Result<()> {
        ensure!(
            fault.action != FaultAction::Degrade,
            "action degrade cannot be simulated"
        );
        check_range("round", fault.round, 1..=self.rounds)?;
        check_range("at_s", fault.at_s, -self.round.duration_s..=MAX_SECONDS)?;
        check_range(
            "duration_s",
            fault.duration_s.unwrap_or(0.0),
            0.0..=MAX_SECONDS,
        )?;
        ensure!(
            fault.action == FaultAction::Stutter || fault.pause_s.or(fault.period_s).is_none(),
            "pause_s and period_s apply to action stutter only"
        );
        ensure!(
            fault.action == FaultAction::Throttle || fault.mbit_s.is_none(),
            "mbit_s applies to action throttle only"
        );
        ensure!(
            fault.action == FaultAction::SlowSync || fault.delay_s.is_none(),
            "delay_s applies to action slow_sync only"
        );
        ensure!(
            fault.action == FaultAction::CutLink || fault.peer.is_none(),
            "peer applies to action cut_link only"
        );
        ensure!(
            match fault.get_peer() {
                FaultTarget::Leader => fault.target != FaultTarget::Leader,
                FaultTarget::Follower => true,
                FaultTarget::Ingest =>
                    self.cluster.ingest_nodes != 1 || fault.target != FaultTarget::Ingest,
                _ => false,
            },
            "peer must be leader, follower or ingest, and another node than target"
        );
        check_range("delay_s", fault.get_delay_s(), 0.0..=MAX_SECONDS)?;
        let (pause_s, period_s) = fault.get_stutter_s();
        check_range("period_s", period_s, 0.01..=MAX_SECONDS)?;
        check_range("pause_s", pause_s, 0.0..=period_s)?;
        check_range("mbit_s", fault.get_mbit_s(), RATES_MBIT_S)?;
        let (candidate_count, candidates) = match fault.target {
            FaultTarget::Follower => (self.cluster.coordinators - 1, "followers"),
            FaultTarget::Verifier => (self.cluster.verifiers, "verifiers"),
            FaultTarget::Ingest if self.cluster.ingest_nodes == 0 => {
                (self.cluster.coordinators, "ingest roles")
            }
            FaultTarget::Ingest => (self.cluster.ingest_nodes, "ingest nodes"),
            _ => {
                ensure!(
                    fault.count.is_none_or(|count| count == 1),
                    "count applies to the targets follower, verifier and ingest only"
                );
                return Ok(());
            }
        };
        let count = fault.count.unwrap_or(1);
        ensure!(
            (1..=candidate_count).contains(&count),
            "count is {count}; the cluster has {candidate_count} {candidates}"
        );
        Ok(())
    }
}
