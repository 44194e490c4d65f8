//! Measures proving and verification on fresh random updates.

use std::iter::repeat_n;
use std::time::Instant;

use rand::RngExt;
use serde::Serialize;

use crate::{
    MaskClaim, ParameterError, Parameters, ProofInput, ProvenUpdate, RoundContext, SecretKey,
    SegmentBounds, prepare_prover, project, prove, verify_batch,
};

const BATCH_SIZE: usize = 64;
const SUBSET_COUNT: usize = 3;
const MAX_PARTICIPANTS: u32 = 3000;

/// Median times in seconds, for a round of 3,000 banks and 3 coordinators.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The number of coordinates.
    pub dimension: usize,
    /// The updates are uniform within this bound.
    pub coordinate_bound: u16,
    /// The number of coordinates of the report segment, or 0.
    pub report_dimension: usize,
    /// The prover's threads. Verification always uses one.
    pub threads: usize,
    /// The one-time construction of generators and tables.
    pub setup_s: f64,
    /// Masking, commitment and proof.
    pub prove_s: f64,
    /// Projection and verification of one proof alone.
    pub verify_s: f64,
    /// Projection and verification per proof, in a batch of `batch_size` proofs.
    pub verify_batched_s: f64,
    /// The number of proofs in a batch.
    pub batch_size: usize,
    /// The number of proofs made. A larger batch repeats them, and verifies each repetition in full.
    pub distinct_proof_count: usize,
    /// The projection alone.
    pub project_s: f64,
    /// The mask claims of all subsets.
    pub mask_claims_s: f64,
    /// Commitment, proof and masked update.
    pub upload_bytes: usize,
    /// The proof alone.
    pub proof_bytes: usize,
    /// The peak resident memory of the process after the first proof. `None` without `/proc`.
    pub prover_peak_rss_bytes: Option<u64>,
}

/// Runs the benchmark with `threads` prover threads, and with `report` as a second segment.
///
/// Panics if an honest proof is rejected.
pub fn run(
    dimension: usize,
    coordinate_bound: u16,
    report: Option<SegmentBounds>,
    threads: usize,
) -> Result<Report, ParameterError> {
    ParameterError::check_range("threads", threads as u64, 1..=1024)?;
    let squared_norm_bound = (dimension as u64).saturating_mul(u64::from(coordinate_bound).pow(2));
    let weights = SegmentBounds {
        dimension,
        coordinate_bound,
        squared_norm_bound,
    };
    let segments = Vec::from_iter([weights].into_iter().chain(report));
    let parameters = Parameters::from_segments(&segments, MAX_PARTICIPANTS, SUBSET_COUNT)?;
    let keys = [(); SUBSET_COUNT].map(|()| SecretKey::generate());
    let context = RoundContext {
        cluster_id: rand::random(),
        round: 1,
        model_hash: rand::random(),
        parameters,
        subset_keys: keys.iter().map(SecretKey::get_public_key).collect(),
    };
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(threads)
        .build()
        .expect("failed to start the prover threads");
    let distinct_proof_count = ((1 << 24) / dimension).clamp(4, BATCH_SIZE);
    let (setup_s, _) = measure_median([()], |()| prepare_prover(&parameters));

    let mut prover_peak_rss_bytes = None;
    let mut rng = rand::rng();
    let updates = (0..distinct_proof_count as u32).map(|bank| {
        if bank == 1 {
            prover_peak_rss_bytes = read_peak_rss();
        }
        (
            bank,
            (segments.iter())
                .flat_map(|segment| {
                    repeat_n(segment.coordinate_bound.cast_signed(), segment.dimension)
                })
                .map(|bound| rng.random_range(-bound..=bound))
                .collect::<Vec<_>>(),
        )
    });
    let (prove_s, submissions) = measure_median(updates, |(bank, update)| {
        (
            bank,
            pool.install(|| prove(&context, bank, &update))
                .expect("the update is within both bounds"),
        )
    });

    let (project_s, _) = measure_median(&submissions, |submission| {
        project_submission(&context, submission)
    });
    let (verify_s, _) = measure_median(&submissions, |single| {
        verify_submissions(&context, &[single])
    });
    let batch: Vec<_> = submissions.iter().cycle().take(BATCH_SIZE).collect();
    let (batch_s, claims) = measure_median(0..5, |_| verify_submissions(&context, &batch));
    let (mask_claims_s, _) = measure_median(&claims[0], |claims| {
        assert!(
            claims
                .iter()
                .zip(&keys)
                .all(|(claim, key)| claim.check(&context, key)),
            "an honest mask claim was rejected"
        );
    });
    Ok(Report {
        dimension,
        coordinate_bound,
        report_dimension: parameters.get_dimension() - dimension,
        threads,
        setup_s,
        prove_s,
        verify_s,
        verify_batched_s: batch_s / BATCH_SIZE as f64,
        batch_size: BATCH_SIZE,
        distinct_proof_count,
        project_s,
        mask_claims_s,
        upload_bytes: parameters.get_commitment_len()
            + parameters.get_proof_len()
            + parameters.get_masked_update_len(),
        proof_bytes: parameters.get_proof_len(),
        prover_peak_rss_bytes,
    })
}

fn project_submission(
    context: &RoundContext,
    (bank, update): &(u32, ProvenUpdate),
) -> crate::Projection {
    project(
        context,
        *bank,
        &update.commitment,
        &update.proof,
        &update.masked_update,
    )
    .expect("an honest masked update was rejected")
}

fn verify_submissions(
    context: &RoundContext,
    submissions: &[&(u32, ProvenUpdate)],
) -> Vec<Vec<MaskClaim>> {
    let projections: Vec<_> = submissions
        .iter()
        .map(|submission| project_submission(context, submission))
        .collect();
    let inputs: Vec<_> = (submissions.iter().zip(&projections))
        .map(|((bank, update), projection)| ProofInput {
            bank: *bank,
            commitment: &update.commitment,
            proof: &update.proof,
            projection,
        })
        .collect();
    let results = verify_batch(context, &inputs).into_iter();
    results
        .map(|result| {
            result
                .expect("an honest proof was rejected")
                .into_mask_claims()
        })
        .collect()
}

/// Returns the median time of `operation` over `inputs`, and its outputs.
fn measure_median<I, T>(
    inputs: impl IntoIterator<Item = I>,
    mut operation: impl FnMut(I) -> T,
) -> (f64, Vec<T>) {
    let measure = |input| {
        let start = Instant::now();
        let output = operation(input);
        (start.elapsed().as_secs_f64(), output)
    };
    let (mut times, outputs): (Vec<_>, _) = inputs.into_iter().map(measure).unzip();
    times.sort_by(f64::total_cmp);
    (times[times.len() / 2], outputs)
}

fn read_peak_rss() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(1024 * line.trim().strip_suffix(" kB")?.parse::<u64>().ok()?)
}
