//! Submits trained weights from a safetensors file.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use clap::Args;
use proofgate_client::{Bank, Error, Round};
use proofgate_core::Digest;
use proofgate_model::{Model, read_safetensors};
use serde_json::json;

use crate::{
    client_options::ClientOptions,
    files::{read_bytes, write_file},
    output::{print_json, print_line},
};

#[derive(Args)]
pub struct SubmitOptions {
    /// The trained weights, as a safetensors file
    trained: PathBuf,
    /// The file from `model get` with which training started. It must be the open round's model
    #[arg(long, value_name = "FILE")]
    base: PathBuf,
    /// Copy the receipt to this file. It is stored in the state directory in any case
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Wait until the round ends, upload again if the service asks, and fail if the round is aborted
    #[arg(long)]
    wait: bool,
    /// Print the receipt or the refusal as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientOptions,
}

impl SubmitOptions {
    pub async fn run(self) -> anyhow::Result<()> {
        let result = self.submit_update().await;
        if self.json
            && let Err(error) = &result
            && let Some(Error::Refused(refusal)) = error.downcast_ref()
        {
            print_json(
                &json!({"outcome": "refused", "reason": refusal.get_reason(), "message": refusal.to_string()}),
            )?;
        }
        result
    }

    async fn submit_update(&self) -> anyhow::Result<()> {
        let base = Model::decode(read_bytes(&self.base)?.into()).with_context(|| {
            format!(
                "--base {} is not a file from `proofgate model get`",
                self.base.display()
            )
        })?;
        let trained = read_bytes(&self.trained)?;
        let update = read_safetensors(&trained)
            .and_then(|tensors| base.compute_update(&tensors))
            .with_context(|| self.trained.display().to_string())?;

        let bank = Bank::open(&self.client.load_config()?)?;
        let round = join_round(&bank, Digest(base.get_hash())).await?;
        let prepared = bank.prepare(&round, update).await?;
        let accepted = bank.send(&prepared).await?;
        let (number, stored_path) = (
            round.get_number(),
            bank.get_receipt_path(round.get_number()),
        );
        if let Some(path) = &self.receipt {
            write_file(path, read_bytes(&stored_path)?)?;
        }
        let receipt_path = self.receipt.as_ref().unwrap_or(&stored_path).display();
        let submission = accepted.receipt.acceptance.submission;
        if self.json {
            print_json(&json!({
                "outcome": "accepted",
                "round": number,
                "submission": submission,
                "is_resumed": prepared.is_resumed,
                "clipping": accepted.clipping,
                "receipt_path": receipt_path.to_string(),
            }))?;
        } else {
            print_line(format_args!(
                "accepted in round {number}: submission {submission}\nreceipt: {receipt_path}"
            ))?;
            if let Some(clipping) = accepted.clipping.filter(|clipping| clipping.is_clipped()) {
                print_line(format_args!(
                    "clipped: the L2 norm {:.6} was scaled by {:.6}, and {} coordinates exceeded the coordinate bound",
                    clipping.original_l2_norm,
                    clipping.l2_scale_factor,
                    clipping.clipped_coordinate_count
                ))?;
            }
            if prepared.is_resumed {
                print_line(format_args!(
                    "this bank had already submitted in round {number}; {} was not used",
                    self.trained.display()
                ))?;
            }
        }
        if self.wait
            && let Some(reason) = bank.await_round_end(&round).await?.get_abort_reason()
        {
            bail!("round {number} was aborted, which voids its receipts: {reason}");
        }
        Ok(())
    }
}

/// Waits for a round that is open to `bank`. An update of another model than `base_hash` would
/// pass every proof and still damage the model, so it is refused here.
async fn join_round(bank: &Bank, base_hash: Digest) -> anyhow::Result<Round> {
    let session = bank.get_session();
    if session.get_round().await?.current.is_none() {
        tracing::info!("waiting for a round to open");
    }
    let round = bank.await_round(session.get_ended_round() + 1).await?;
    let expected = round.announcement.statement.base.model.hash;
    ensure!(
        expected == base_hash,
        "round {} trains model {expected}, but --base is model {base_hash}; run `proofgate model get` and train again",
        round.get_number()
    );
    Ok(round)
}
