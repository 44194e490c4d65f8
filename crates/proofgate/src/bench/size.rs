//! Estimates what a round needs at four sites, one of which may be lost. `docs/sizing.md` has the measured costs.

use proofgate_core::{Body, RoundSettings, derive_parameters};
use proofgate_model::{CompactStep, PlanInputs};
use serde::Serialize;

const SITE_COUNT: f64 = 4.0;
const SUBSET_COUNT: usize = 6;
const COPY_COUNT: f64 = 2.0;
/// The share of the banks that send per second: four fifths in the last 30 s.
const PEAK_SHARE: f64 = 0.8 / 30.0;

/// The CPU seconds of one update, and of each of its parameters: on one coordinator, on all holders, on all verifiers.
const COORDINATOR_CPU: [f64; 2] = [9e-3, 1.9e-9];
const INGEST_CPU: [f64; 2] = [14e-3, 25e-9];
const VERIFIER_CPU: [f64; 2] = [10e-3, 2.3e-9];
/// The share of a machine's cores that the burst may take.
const MAX_UTILIZATION: f64 = 0.6;
/// The cores of an ingest machine, and the bytes of bodies that it receives per second.
const INGEST_CORES: f64 = 4.0;
const INGEST_RATE: f64 = 200e6;
/// A coordinator's memory: alone, per bank beside its commitment, and per parameter.
const COORDINATOR_BYTES: [f64; 3] = [200e6, 80e3, 45.0];

/// Ingest machines have 4 cores. The figures of one node hold with a site lost.
#[derive(Serialize)]
pub(super) struct Estimate {
    body_mb: f64,
    step_mb: f64,
    peak_updates_per_second: f64,
    banks_total_mbit_s: f64,
    ingest_machines: u32,
    ingest_inbound_mbit_s_each: f64,
    ingest_body_gb_each: f64,
    verifier_cores_per_site: u32,
    coordinator_cores_each: u32,
    coordinator_memory_gb_each: f64,
    coordinator_disk_gb_each: f64,
}

/// Assumes the default settings.
pub(super) fn estimate_round(bank_count: u32, dimension: usize) -> anyhow::Result<Estimate> {
    let (settings, inputs) = (RoundSettings::default(), PlanInputs::new(dimension));
    let plan = (settings.training).resolve_round(&PlanInputs {
        bank_count,
        ..inputs
    })?;
    let parameters = derive_parameters(&plan, bank_count, SUBSET_COUNT)?;
    let body = Body::get_length(&parameters) as f64;
    let step = (plan.step_bits).map_or(parameters.get_masked_update_len(), |bits| {
        CompactStep::compute_budget(bits, dimension)
    });
    let (banks, dimension) = (f64::from(bank_count), dimension as f64);
    let (rate, commitments) = (
        banks * PEAK_SHARE,
        banks * parameters.get_commitment_len() as f64,
    );
    let count_cores = |[fixed, per_parameter]: [f64; 2]| {
        rate * (fixed + per_parameter * dimension) / MAX_UTILIZATION
    };
    let (inbound, surviving_sites) = (COPY_COUNT * rate * body, SITE_COUNT - 1.0);
    let needed_machines = (count_cores(INGEST_CPU) / INGEST_CORES).max(inbound / INGEST_RATE);
    let machines_per_site = (needed_machines / surviving_sites).ceil();
    let surviving_machines = machines_per_site * surviving_sites;
    let [base_bytes, bank_bytes, parameter_bytes] = COORDINATOR_BYTES;
    let memory = base_bytes + banks * bank_bytes + commitments + dimension * parameter_bytes;
    // A model, its momentum, an aggregate, a step and the participants. The log and the folds take two more rounds' worth.
    let round_bytes = 2.0 * inputs.model_length as f64 + body + step as f64 + commitments;
    let disk = f64::from(settings.retained_rounds + 3) * round_bytes;
    let round_up = |value: f64| (value * 10.0).ceil() / 10.0;
    Ok(Estimate {
        body_mb: round_up(body / 1e6),
        step_mb: round_up(step as f64 / 1e6),
        peak_updates_per_second: round_up(rate),
        banks_total_mbit_s: round_up(rate * body * 8e-6),
        ingest_machines: (machines_per_site * SITE_COUNT) as u32,
        ingest_inbound_mbit_s_each: round_up(inbound * 8e-6 / surviving_machines),
        ingest_body_gb_each: round_up(COPY_COUNT * banks * body / surviving_machines / 1e9),
        verifier_cores_per_site: (count_cores(VERIFIER_CPU) / surviving_sites).ceil() as u32,
        coordinator_cores_each: count_cores(COORDINATOR_CPU).ceil() as u32,
        coordinator_memory_gb_each: round_up(memory / 1e9),
        coordinator_disk_gb_each: round_up(disk / 1e9),
    })
}
