//! Submits trained weights from a safetensors file.

use std::path::PathBuf;

use anyhow::{Context, bail};
use clap::Args;
use proofgate_client::{Bank, Error};
use proofgate_core::RoundResult;
use proofgate_model::read_safetensors;
use serde_json::json;

use crate::{
    checkpoint::read_checkpoint,
    client_options::ClientOptions,
    files::{read_bytes, write_file},
    model::read_base_model,
    output::{print_json, print_line},
};

#[derive(Args)]
pub struct SubmitOptions {
    /// The trained weights, as a safetensors file
    trained: PathBuf,
    /// The file from `model get` with which training started. It must be the open round's model
    #[arg(long, value_name = "FILE")]
    base: PathBuf,
    /// This bank's value of a metric that the operator declared, such as auc=0.75; repeatable. Only the mean over the banks is published
    #[arg(long = "metric", value_name = "NAME=VALUE", value_parser = parse_metric)]
    metrics: Vec<(String, f64)>,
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
        let report = match result.as_ref().err().and_then(anyhow::Error::downcast_ref) {
            Some(Error::Refused(refusal)) => {
                json!({"outcome": "refused", "reason": refusal.get_reason(), "message": refusal.to_string()})
            }
            Some(error @ Error::OutcomeUnknown { round, .. }) => {
                json!({"outcome": "unknown", "round": round, "message": error.to_string()})
            }
            _ => return result,
        };
        if self.json {
            print_json(&report)?;
        }
        result
    }

    async fn submit_update(&self) -> anyhow::Result<()> {
        let base = read_base_model(&self.base)?;
        let trained = read_checkpoint(&self.trained, read_bytes)?;
        let mut update = read_safetensors(&trained)
            .and_then(|tensors| base.compute_update(&tensors))
            .with_context(|| self.trained.display().to_string())?;
        for (name, value) in &self.metrics {
            if update.metrics.insert(name.clone(), *value).is_some() {
                bail!("--metric {name:?} is given more than once");
            }
        }

        let bank = Bank::open(&self.client.load_config()?)?;
        tracing::info!("waiting for an open round");
        let round = match bank.await_round_for_model(base.into()).await {
            Err(Error::StaleModel {
                round,
                expected,
                actual,
            }) => bail!(
                "round {round} trains model {expected}, but --base is model {actual}; run `proofgate model get` and train again"
            ),
            round => round?,
        };
        let prepared = bank.prepare(&round, update).await?;
        let (accepted, holds_other_update) = match bank.send(&prepared).await {
            Err(Error::AlreadySubmitted(first)) => (*first, true),
            accepted => (accepted?, false),
        };
        let (number, stored_path) = (
            round.get_number(),
            bank.get_receipt_path(round.get_number()),
        );
        let submission = accepted.receipt.acceptance.submission;
        if holds_other_update {
            let receipt_path = stored_path.display().to_string();
            if self.json {
                print_json(&json!({
                    "outcome": "already_submitted",
                    "round": number,
                    "submission": submission,
                    "receipt_path": receipt_path,
                }))?;
            }
            bail!(
                "{} was not used: this bank has already submitted other weights in round {number}, which were accepted as submission {submission}; the receipt is {receipt_path}",
                self.trained.display()
            );
        }
        if let Some(path) = &self.receipt {
            write_file(path, read_bytes(&stored_path)?)?;
        }
        let receipt_path = self.receipt.as_ref().unwrap_or(&stored_path).display();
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
            if let Some(clipping) = accepted
                .clipping
                .filter(|clipping| clipping.are_weights_clipped())
            {
                print_line(format_args!(
                    "clipped: the L2 norm {:.6} was scaled by {:.6}, and {} coordinates exceeded the coordinate bound",
                    clipping.original_l2_norm,
                    clipping.l2_scale_factor,
                    clipping.clipped_coordinate_count
                ))?;
            }
            if accepted
                .clipping
                .is_some_and(|clipping| clipping.are_statistics_clipped)
            {
                print_line("clipped: the change of the running statistics exceeded its bounds")?;
            }
            if prepared.is_resumed {
                print_line(format_args!(
                    "this bank had already submitted these weights in round {number}"
                ))?;
            }
        }
        if self.wait
            && let RoundResult::Aborted(reason) =
                &bank.await_round_result(&round).await?.statement.result
        {
            bail!("round {number} was aborted, which voids its receipts: {reason}");
        }
        Ok(())
    }
}

fn parse_metric(text: &str) -> anyhow::Result<(String, f64)> {
    let (name, value) = text.split_once('=').context("expected NAME=VALUE")?;
    Ok((name.into(), value.parse()?))
}
