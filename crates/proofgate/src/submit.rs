//! Submits trained weights from a safetensors file.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, bail};
use clap::Args;
use proofgate_client::{Accepted, Bank, Error, LoadRecords, Round, Update};
use proofgate_core::{Digest, RoundResult};
use proofgate_model::{Model, TensorView, read_safetensors};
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
        let describe_file = || self.trained.display().to_string();
        let tensors = read_safetensors(&trained).with_context(describe_file)?;
        let mut update = base.compute_update(&tensors).with_context(describe_file)?;
        for (name, value) in &self.metrics {
            if update.metrics.insert(name.clone(), *value).is_some() {
                bail!("--metric {name:?} is given more than once");
            }
        }

        let client = self.client.apply_bank_default();
        let delivery = client.load_config()?.model_delivery;
        let bank = Bank::from_session(client.open_task_session().await?, delivery)?;
        check_skipped_tensors(&bank, &base, &tensors).with_context(describe_file)?;
        let (base, update) = (Arc::new(base), Arc::new(Update::from(update)));
        let find_receipt = || bank.find_update_receipt(base.clone(), update.clone());
        let report_earlier = async |accepted| {
            self.report_receipt(&bank, &accepted, true)?;
            self.await_publication(&bank, &accepted, None).await
        };
        if let Some(accepted) = find_receipt().await? {
            return report_earlier(accepted).await;
        }
        let round = match await_round(&bank, base.clone()).await {
            Ok(round) => round,
            // Another process of this bank may have submitted these weights during the wait.
            Err(error) => match find_receipt().await {
                Ok(Some(accepted)) => return report_earlier(accepted).await,
                _ => return Err(error),
            },
        };
        let update = Arc::into_inner(update).expect("the search has released the update");
        let prepared = bank.prepare(&round, update).await?;
        let accepted = match bank.send(&prepared).await {
            Err(Error::AlreadySubmitted(first)) => return self.report_conflict(&bank, &first),
            accepted => accepted?,
        };
        self.report_receipt(&bank, &accepted, prepared.is_resumed)?;
        self.await_publication(&bank, &accepted, Some(&round)).await
    }

    /// Reports that the round has `accepted` for other weights of this bank, and fails.
    fn report_conflict(&self, bank: &Bank, accepted: &Accepted) -> anyhow::Result<()> {
        let number = accepted.receipt.get_round();
        let submission = accepted.receipt.acceptance.submission;
        let receipt_path = bank.get_receipt_path(number).display().to_string();
        if self.json {
            print_json(&json!({
                "outcome": "already_submitted",
                "round": number,
                "submission": submission,
                "receipt_path": receipt_path,
            }))?;
        }
        if accepted.clipping.is_none() {
            let error = Error::AlreadySubmitted(accepted.clone().into());
            bail!("{error}; the receipt is {receipt_path}");
        }
        bail!(
            "{} was not used: this bank has already submitted other weights in round {number}, which were accepted as submission {submission}; the receipt is {receipt_path}",
            self.trained.display()
        );
    }

    fn report_receipt(
        &self,
        bank: &Bank,
        accepted: &Accepted,
        is_resumed: bool,
    ) -> anyhow::Result<()> {
        let number = accepted.receipt.get_round();
        let submission = accepted.receipt.acceptance.submission;
        let stored_path = bank.get_receipt_path(number);
        let copy_result =
            (self.receipt.iter()).try_for_each(|path| write_file(path, read_bytes(&stored_path)?));
        let copy_path = self.receipt.as_ref().filter(|_| copy_result.is_ok());
        let receipt_path = copy_path.unwrap_or(&stored_path).display();
        if self.json {
            print_json(&json!({
                "outcome": "accepted",
                "round": number,
                "submission": submission,
                "is_resumed": is_resumed,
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
            if is_resumed {
                print_line(format_args!(
                    "this bank had already submitted these weights in round {number}"
                ))?;
            }
        }
        copy_result.with_context(|| {
            format!("the update is accepted, but its receipt is only at {receipt_path}")
        })
    }

    /// With `--wait`, fails if the round is aborted. `round` is `None` if an earlier call has submitted.
    async fn await_publication(
        &self,
        bank: &Bank,
        accepted: &Accepted,
        round: Option<&Round>,
    ) -> anyhow::Result<()> {
        if !self.wait {
            return Ok(());
        }
        let result = match round {
            Some(round) => bank.await_round_result(round).await,
            None => bank.await_receipt_result(accepted).await,
        };
        // A refusal of the bank's key must not be reported as that of its update.
        let certificate = result.map_err(|error| {
            anyhow::anyhow!(
                "the update has a receipt, but the end of its round is unknown: {error}"
            )
        })?;
        if let RoundResult::Aborted(reason) = &certificate.statement.result {
            let number = certificate.statement.round;
            bail!("round {number} was aborted, which voids its receipts: {reason}");
        }
        Ok(())
    }
}

/// Fails if `tensors` would publish what `load_into` of the Python package has skipped for `base`.
fn check_skipped_tensors(bank: &Bank, base: &Model, tensors: &[TensorView]) -> anyhow::Result<()> {
    let records = LoadRecords::new(bank.get_session().get_directory(), Digest(base.get_hash()));
    let skipped_names = records.list_skipped_names()?;
    for tensor in tensors {
        if skipped_names.contains(&*tensor.name) && base.has_changed(tensor)? {
            bail!(
                "tensor {:?} differs from --base, but load_into has skipped it for that model; give it the values of --base, or pass the module to submit in Python. A program that only scores needs a state_directory of its own",
                tensor.name
            );
        }
    }
    Ok(())
}

async fn await_round(bank: &Bank, base: Arc<Model>) -> anyhow::Result<Round> {
    tracing::info!("waiting for an open round");
    match bank.await_round_for_model(base).await {
        Err(Error::StaleModel {
            round,
            expected,
            actual,
        }) => bail!(
            "round {round} trains model {expected}, but --base is model {actual}; run `proofgate model get{}` and train again",
            proofgate_core::format_task_option(bank.get_session().get_task())
        ),
        round => Ok(round?),
    }
}

fn parse_metric(text: &str) -> anyhow::Result<(String, f64)> {
    let (name, value) = text.split_once('=').context("expected NAME=VALUE")?;
    Ok((name.into(), value.parse()?))
}
