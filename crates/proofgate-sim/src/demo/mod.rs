//! A consortium on one machine that trains a fraud classifier on synthetic transactions.

mod bank;
mod classifier;
mod transactions;

use std::{collections::BTreeMap, path::Path, process::Command, time::Duration};

use anyhow::{Context, ensure};
use futures::{StreamExt, stream};
use proofgate_client::Operator;
use proofgate_core::{
    BankId, Certificate, Digest, Principal, Role, RoundResult, RoundSettings, state::Operation,
};
use proofgate_model::Model;

pub use self::bank::{BankResult, DemoBank};
use self::{classifier::create_training_settings, transactions::Transaction};
use crate::{
    ClusterSpecification, LocalCluster,
    bank_process::{BankProcess, READY},
    workload::Topology,
};

const HELD_OUT_COUNT: usize = 20_000;
/// The time that banks get to report after a round has ended.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// The size of a demo.
#[derive(Clone, Copy, Debug)]
pub struct DemoOptions {
    /// The number of bank processes.
    pub bank_count: u32,
    /// The number of rounds.
    pub round_count: u32,
    /// The time from a round's opening to its deadline.
    pub round_duration: Duration,
}

/// Runs the demo with `binary` as every node and bank, and passes each line of its output to `print_line`.
pub async fn run_demo(
    binary: &Path,
    options: DemoOptions,
    print_line: impl Fn(String) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let DemoOptions {
        bank_count,
        round_count,
        round_duration,
    } = options;
    let (parameters, topology) = (
        classifier::create_parameters(),
        Topology {
            verifiers: 3,
            ..Topology::create_recommended()
        },
    );
    let cheater_count = (1..=bank_count).filter_map(bank::choose_cheat).count();
    print_line(format!(
        "{bank_count} banks train a fraud classifier with {} parameters on synthetic private transactions; {cheater_count} banks cheat.\n\
         Masks, proofs, replication and TLS are real. Unlike a deployment, this demo holds all secrets on one machine.\n\n\
         Starting {} coordinators and {} verifiers ...",
        parameters.len(),
        topology.coordinators,
        topology.verifiers,
    ))?;
    let settings = RoundSettings {
        duration: round_duration,
        min_participants: Some((bank_count / 2).clamp(1, 10)),
        training: create_training_settings(),
        ..RoundSettings::default()
    };
    let specification = ClusterSpecification {
        model: Model::from_flat(&parameters)?,
        ..ClusterSpecification::new(topology, bank_count, 1, settings)?
    };
    let cluster = LocalCluster::create_temporary(binary, &specification)?;
    let operator = cluster.start().await?;
    let monitor_address = cluster
        .get_directory()
        .get_node(Principal::new(Role::Coordinator, 1))
        .load_config()?
        .monitor_address;
    print_line(format!(
        "Monitor page: http://{}/\nStarting {bank_count} bank processes ...",
        monitor_address.context("monitor_address is not set")?
    ))?;
    let mut banks = Vec::new();
    for id in 1..=bank_count {
        let config_path = cluster.get_directory().get_bank_config_path(BankId(id));
        let mut command = Command::new(binary);
        command.arg("demo-bank").arg("--config").arg(&config_path);
        banks.push(BankProcess::spawn(
            command,
            bank_count,
            config_path.with_extension("log"),
        )?);
    }
    let held_out = transactions::generate_held_out(HELD_OUT_COUNT);
    for bank in &mut banks {
        bank.wait_for_line(READY).await?;
    }
    let read_result = async |mut bank: BankProcess| {
        let result = bank
            .read_line()
            .await
            .and_then(|line| Ok(serde_json::from_str::<BankResult>(&line)?));
        Some((result, bank))
    };
    let mut results = stream::select_all(
        banks
            .into_iter()
            .map(|bank| Box::pin(stream::unfold(bank, read_result))),
    );

    print_line(format!(
        "\nEach round lasts {round_duration:?}. PR-AUC is measured on held-out transactions; guessing scores {}.\n\
         \"reported\" is the certified mean of the banks' own PR-AUC for the previous model; no bank's value is revealed.\n\n\
         round  receipts  PR-AUC  reported  L2 bound  model hash        same hash  refusals\n    0         -   {:.3}         -         -  {:.16}",
        transactions::FRAUD_RATE,
        classifier::compute_pr_auc(&parameters, &held_out),
        Digest(specification.model.get_hash()),
    ))?;
    operator
        .operate(Operation::Resume {
            round_limit: Some(round_count.into()),
        })
        .await?;
    for round in 1..=u64::from(round_count) {
        let certificate = operator
            .get_session()
            .await_certificate(round, None, None)
            .await?
            .certificate;
        let (mut round_results, end) = (Vec::new(), tokio::time::Instant::now() + REPORT_TIMEOUT);
        while round_results.len() < bank_count as usize
            && let Ok(Some(result)) = tokio::time::timeout_at(end, results.next()).await
        {
            round_results.extend(Some(result?).filter(|result| result.round == round));
        }
        print_line(
            describe_round(&operator, &certificate.statement, &round_results, &held_out).await?,
        )?;
        if let RoundResult::Aborted(reason) = &certificate.statement.result {
            print_line(format!("       the round was aborted: {reason}"))?;
        }
    }
    print_line(
        "\nNo cheater got a receipt. `proofgate cluster up DIR` starts a cluster that stays up."
            .into(),
    )
}

/// Returns one row of the table. Fails if a cheater got a receipt or a bank holds another model.
async fn describe_round(
    operator: &Operator,
    certificate: &Certificate,
    results: &[BankResult],
    held_out: &[Transaction],
) -> anyhow::Result<String> {
    let round = certificate.round;
    let model = operator.get_session().get_model(Some(round)).await?;
    let (model_hash, mut refusals) = (Digest(model.get_hash()), BTreeMap::<_, usize>::new());
    for result in results {
        ensure!(
            result.model_hash == model_hash,
            "a bank holds model {} after round {round}; expected {model_hash}",
            result.model_hash
        );
        ensure!(
            !result.is_cheater || result.refusal.is_some(),
            "a cheater got a receipt in round {round}"
        );
        if let Some(reason) = &result.refusal {
            *refusals.entry(reason).or_default() += 1;
        }
    }
    let receipt_count = results.len() - refusals.values().sum::<usize>();
    let refusals: Vec<_> = refusals
        .iter()
        .map(|(reason, count)| format!("{count} {reason}"))
        .collect();
    let pr_auc = classifier::compute_pr_auc(&model.to_flat(), held_out);
    let report = certificate.get_report();
    let [reported, l2_bound] = [
        report.and_then(|report| report.metrics.first()?.mean),
        report.map(|report| report.l2_bound),
    ]
    .map(|value| value.map_or("-".into(), |value| format!("{value:.3}")));
    Ok(format!(
        "{round:5}  {receipt_count:8}   {pr_auc:.3}  {reported:>8}  {l2_bound:>8}  {model_hash:.16}  {:3} banks  {}",
        results.len(),
        refusals.join(", ")
    ))
}
