//! Checks and times one proof system.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use crate::system::{Statement, System};

/// A fast operation repeats for this long in each run, so that it is timed with warm caches.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(200);
/// Time limit for creating the distinct proofs of a batch; the remainder are repeats.
const BATCH_PROVING_TIMEOUT: Duration = Duration::from_secs(20);

/// Median seconds per proof over all runs.
#[derive(Serialize)]
pub struct Report {
    pub system: &'static str,
    pub prove_s: f64,
    pub verify_s: f64,
    /// Equal to `verify_s` for a system without a batch verifier.
    pub verify_batched_s: f64,
    pub proof_bytes: usize,
}

pub struct Measurement {
    name: &'static str,
    system: Box<dyn System>,
    statement: Statement,
    batch_size: usize,
    proofs: Vec<Vec<u8>>,
    /// Prove, verify and batched verify seconds of each run.
    runs: Vec<[f64; 3]>,
}

impl Measurement {
    /// Creates the proofs for the batch and checks that `system` rejects a tampered one.
    pub fn new(
        name: &'static str,
        system: Box<dyn System>,
        statement: Statement,
        batch_size: usize,
    ) -> Result<Self> {
        let start = Instant::now();
        let mut proofs = vec![system.prove(&statement.sample_witness())?];
        check_verifier(&*system, &proofs[0])?;
        // Proofs must differ: halo2 merges equal points of a batch into one term.
        while system.has_batch_verifier() && proofs.len() < batch_size {
            if start.elapsed() > BATCH_PROVING_TIMEOUT {
                let count = proofs.len();
                eprintln!("{name}: the batch of {batch_size} repeats {count} distinct proofs");
                break;
            }
            proofs.push(system.prove(&statement.sample_witness())?);
        }
        Ok(Self {
            name,
            system,
            statement,
            batch_size,
            proofs,
            runs: Vec::new(),
        })
    }

    /// Times each operation on a new witness, and prints the figures to stderr.
    pub fn record_run(&mut self) -> Result<()> {
        let witness = self.statement.sample_witness();
        let (prove_s, proof) = time_operation(|| self.system.prove(&witness))?;
        let (verify_s, ()) = time_operation(|| self.system.verify(&proof))?;
        let mut batched_s = verify_s;
        if self.system.has_batch_verifier() {
            let proofs = self.proofs.iter().map(Vec::as_slice);
            let batch: Vec<_> = proofs.cycle().take(self.batch_size).collect();
            batched_s = time_operation(|| self.system.verify_batch(&batch))?.0 / batch.len() as f64;
        }
        self.runs.push([prove_s, verify_s, batched_s]);
        eprintln!(
            "{}: prove {prove_s:.6} s, verify {verify_s:.6} s, batched {batched_s:.6} s",
            self.name
        );
        Ok(())
    }

    pub fn build_report(&self) -> Report {
        let [prove_s, verify_s, verify_batched_s] = std::array::from_fn(|index| {
            compute_median(self.runs.iter().map(|run| run[index]).collect())
        });
        Report {
            system: self.name,
            prove_s,
            verify_s,
            verify_batched_s,
            proof_bytes: self.proofs[0].len() - self.system.get_payload_len(),
        }
    }
}

/// Checks that `proof` verifies, and fails after a bit flip, both alone and in a batch.
pub fn check_verifier(system: &dyn System, proof: &[u8]) -> Result<()> {
    system.verify(proof).context("a valid proof was rejected")?;
    let index = (proof.len() - system.get_payload_len()) / 2;
    let mut tampered = proof.to_vec();
    tampered[index] ^= 1;
    ensure!(
        system.verify(&tampered).is_err() && system.verify_batch(&[proof, &tampered]).is_err(),
        "a proof with a bit flipped at byte {index} was accepted"
    );
    Ok(())
}

/// Returns the median seconds per call of `operation`, and its last output.
fn time_operation<T>(operation: impl Fn() -> Result<T>) -> Result<(f64, T)> {
    let sample_start = Instant::now();
    let mut durations = Vec::new();
    loop {
        let start = Instant::now();
        let output = operation()?;
        durations.push(start.elapsed().as_secs_f64());
        if sample_start.elapsed() >= MIN_SAMPLE_DURATION {
            return Ok((compute_median(durations), output));
        }
    }
}

fn compute_median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2].midpoint(values[(values.len() - 1) / 2])
}
