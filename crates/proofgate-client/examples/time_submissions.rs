//! The Rust side of `examples/measure_overhead.py`.
//!
//! For each `bank.toml` on a line of stdin, it joins the open round, and prints the seconds from the
//! verified model to the receipt. The trained weights are the safetensors file in the first argument.

use std::{error::Error, time::Instant};

use proofgate_client::{Bank, BankConfig};
use proofgate_model::read_safetensors;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn Error>> {
    let file = std::fs::read(
        std::env::args()
            .nth(1)
            .ok_or("expected a safetensors file")?,
    )?;
    let trained = read_safetensors(&file)?;
    for config_path in std::io::stdin().lines() {
        let bank = Bank::open(&BankConfig::load(config_path?.as_ref())?)?;
        let round = bank.await_next_round().await?;
        let start = Instant::now();
        bank.submit(&round, round.model.compute_update(&trained)?)
            .await?;
        println!("{}", start.elapsed().as_secs_f64());
    }
    Ok(())
}
