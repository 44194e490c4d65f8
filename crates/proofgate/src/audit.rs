//! Fetches audit bundles, and verifies bundles and receipts offline.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::Subcommand;
use proofgate_client::{
    ReceiptFile, Session, TREE_TASK_NAME,
    audit::{self, AuditBundle, AuditReport},
    read_query_result, read_receipt, read_refusal,
};
use proofgate_core::{
    AbortReason, DEFAULT_TASK_NAME, RoundResult, history::BankSet, state::OrderedState,
};
use proofgate_proto::load_consortium;
use proofgate_query::QueryResult;

use crate::{
    archive::{self, read_archived_bundle},
    client_options::ClientOptions,
    export::{Scope, audit_with_earlier_floor, rebuild_trees, verify_export},
    files::{read_bytes, write_file},
    output::{print_json, print_line},
    query_report::{print_result, write_trees},
    report::format_report,
    salvage::SalvageOptions,
};

#[derive(Subcommand)]
pub enum AuditCommand {
    /// Download the public record of a retained or an archived round
    Fetch {
        /// The round [default: the latest ended one]
        #[arg(long)]
        round: Option<u64>,
        /// Include every participant's proof. The round must have run with retain_proofs = true
        #[arg(long)]
        proofs: bool,
        /// Read it from this location of `proofgate archive --to`, which needs consortium.toml and no identity
        #[arg(long, value_name = "URL")]
        archive: Option<String>,
        /// The file to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Verify a bundle, and the proofs in it, without a network or an identity
    Verify {
        /// A file from `audit fetch`
        bundle: PathBuf,
        /// Also check that the update of this receipt is included exactly once
        #[arg(long, value_name = "FILE")]
        receipt: Option<PathBuf>,
        /// The cluster's root of trust
        #[arg(long, value_name = "FILE", default_value = "consortium.toml")]
        consortium: PathBuf,
        /// Print the report as JSON
        #[arg(long)]
        json: bool,
    },
    /// Verify the certificates, models, bundles, settings and roster of an export, without a network or an identity
    VerifyExport {
        /// A directory from `operator export` or `audit salvage`
        directory: PathBuf,
        /// The cluster's root of trust
        #[arg(long, value_name = "FILE", default_value = "consortium.toml")]
        consortium: PathBuf,
        /// Accept an export without an operator's signature, as releases up to 0.3 wrote it. It may lack rounds and files
        #[arg(long)]
        allow_unsigned: bool,
    },
    /// Verify an export, and derive the XGBoost model of a training of trees from its sums, also of an unfinished one
    RebuildTrees {
        /// A directory from `operator export` or `audit salvage`
        directory: PathBuf,
        /// The task of the training
        #[arg(long, value_name = "NAME", default_value = TREE_TASK_NAME)]
        task: String,
        /// Any published round of the training [default: the latest]
        #[arg(long)]
        round: Option<u64>,
        /// The JSON file to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// The cluster's root of trust
        #[arg(long, value_name = "FILE", default_value = "consortium.toml")]
        consortium: PathBuf,
    },
    /// Audit every round of an archive, without an identity. A gap has exit status 1
    VerifyArchive(archive::VerifyOptions),
    /// Export whatever verifies in the directories of stopped nodes or in an archive, without changing them
    Salvage(SalvageOptions),
}

#[derive(Subcommand)]
pub enum ReceiptCommand {
    /// Verify a receipt without a network, against the coordinators that this bank or operator knows
    Verify {
        /// A receipt file
        receipt: PathBuf,
        /// Verify against this consortium.toml alone, which needs no identity
        #[arg(long, value_name = "FILE")]
        consortium: Option<PathBuf>,
        #[command(flatten)]
        client: ClientOptions,
    },
}

#[derive(Subcommand)]
pub enum RefusalCommand {
    /// Verify a saved refusal without a network, and print who signed it
    Verify {
        /// A file from refusals/ in a bank's state directory
        refusal: PathBuf,
        /// The cluster's root of trust
        #[arg(long, value_name = "FILE", default_value = "consortium.toml")]
        consortium: PathBuf,
    },
}

impl RefusalCommand {
    pub fn run(self) -> anyhow::Result<()> {
        let Self::Verify {
            refusal: path,
            consortium,
        } = self;
        let signed = read_refusal(&path)?;
        let notice = signed
            .verify(&load_consortium(&consortium)?.to_chain()?)
            .with_context(|| format!("{} is not a valid refusal", path.display()))?;
        let [first, second] = signed.notices.each_ref().map(|notice| notice.signer);
        let (subject, bank) = (notice.subject, notice.bank);
        let refused = match (notice.round, &notice.refusal) {
            (0, proofgate_core::Refusal::RevokedBank { .. }) => {
                format!("key {subject} of bank {bank}")
            }
            (round, _) => format!(
                "submission {subject} of bank {bank} in {}",
                format_round(round, &signed.task)
            ),
        };
        print_line(format_args!(
            "verified: {first} and {second} refused {refused}: {:?}",
            notice.refusal.to_string()
        ))
    }
}

impl AuditCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Fetch {
                round,
                proofs,
                archive,
                output,
                client,
            } => {
                let client = client.apply_bank_default();
                let bundle = match archive {
                    Some(location) => {
                        let consortium = load_consortium(&client.load_config()?.consortium)?;
                        read_archived_bundle(
                            consortium,
                            &location,
                            client.task.as_deref(),
                            round,
                            proofs,
                        )
                        .await?
                    }
                    None => {
                        (client
                            .open_task_session()
                            .await?
                            .fetch_audit_bundle(round, proofs))
                        .await?
                    }
                };
                write_file(&output, bundle.encode())?;
                print_line(format_args!(
                    "wrote the bundle of round {} to {}",
                    bundle.announcement.statement.round,
                    output.display()
                ))
            }
            Self::Verify {
                bundle,
                receipt,
                consortium,
                json,
            } => {
                let (report, result) = verify_bundle(&bundle, receipt.as_deref(), &consortium)?;
                if json {
                    return print_json(&ReportWithResult { report, result });
                }
                print_report(&report)?;
                result.map_or(Ok(()), |result| {
                    print_line(
                        "verified: the result of the round's query follows from the aggregate",
                    )?;
                    print_result(&result)
                })
            }
            Self::VerifyExport {
                directory,
                consortium,
                allow_unsigned,
            } => verify_export(
                &load_consortium(&consortium)?,
                &directory,
                Scope::Whole,
                allow_unsigned,
            )
            .with_context(|| format!("the export in {} is invalid", directory.display())),
            Self::RebuildTrees {
                directory,
                task,
                round,
                output,
                consortium,
            } => {
                let training =
                    rebuild_trees(&load_consortium(&consortium)?, &directory, &task, round)
                        .with_context(|| {
                            format!("cannot rebuild trees from {}", directory.display())
                        })?;
                write_trees(&output, &training)
            }
            Self::VerifyArchive(options) => options.run().await,
            Self::Salvage(options) => options.run().await,
        }
    }
}

#[derive(serde::Serialize)]
struct ReportWithResult {
    #[serde(flatten)]
    report: AuditReport,
    #[serde(rename = "query_result", skip_serializing_if = "Option::is_none")]
    result: Option<QueryResult>,
}

fn format_round(round: u64, task: &Option<String>) -> String {
    match task {
        Some(name) => format!("round {round} of the task {name:?}"),
        None => format!("round {round}"),
    }
}

fn verify_bundle(
    path: &Path,
    receipt: Option<&Path>,
    consortium: &Path,
) -> anyhow::Result<(AuditReport, Option<QueryResult>)> {
    let consortium = load_consortium(consortium)?;
    let receipt = receipt
        .map(read_receipt)
        .transpose()?
        .map(|accepted| accepted.receipt);
    let describe_failure = || format!("the audit of {} failed", path.display());
    let bundle = AuditBundle::decode(&read_bytes(path)?).with_context(describe_failure)?;
    let find_chain = || {
        let consortium = consortium.to_task(bundle.announcement.statement.get_round_id().task);
        let committees =
            audit::verify_certificates(&consortium, &bundle.committee_changes, &[]).ok()?;
        Some(
            OrderedState::replay(&consortium, &committees, &bundle.orders)
                .ok()?
                .chain,
        )
    };
    let run_audit = |it: &_| audit::verify(it, &bundle, receipt.as_ref());
    let (report, note) = audit_with_earlier_floor(&consortium, find_chain, run_audit)
        .with_context(describe_failure)?;
    if let Some(note) = note {
        tracing::warn!("{note}");
    }
    let result = read_query_result(&consortium, &bundle).unwrap_or_else(|error| {
        tracing::warn!(%error, "the round's query has no result");
        None
    });
    Ok((report, result))
}

fn print_report(report: &AuditReport) -> anyhow::Result<()> {
    let AuditReport {
        round, model_hash, ..
    } = report;
    print_line(format_args!(
        "verified: the certificate of {}, and the earlier ones on which it depends",
        format_round(*round, &report.task)
    ))?;
    match report.verified_order_count {
        0 => print_line(
            "not checked: the roster and the settings (the round precedes the cluster's upgrade)",
        ),
        count => print_line(format_args!(
            "verified: the roster and the settings follow from {count} signed orders of the operators"
        )),
    }?;
    let (participant_count, round_report) = match &report.result {
        RoundResult::Published(publication) => (publication.participant_count, &publication.report),
        RoundResult::Aborted(AbortReason::ModelReplaced(replacement)) => {
            return print_line(format_args!(
                "verified: model {model_hash} is the one in a signed order: {replacement}"
            ));
        }
        RoundResult::Aborted(reason) => {
            return print_line(format_args!(
                "verified: the round left model {model_hash} unchanged, because {reason}"
            ));
        }
    };
    print_line(format_args!(
        "verified: the commitments of {participant_count} banks open to the aggregate"
    ))?;
    print_line(format_args!(
        "verified: the participants are banks {}",
        BankSet::from_iter(report.participants.iter().copied())
    ))?;
    let mut banks_by_weight = BTreeMap::<_, Vec<_>>::new();
    for (weight, &bank) in report.weights.iter().flatten().zip(&report.participants) {
        banks_by_weight.entry(weight).or_default().push(bank);
    }
    for (weight, banks) in banks_by_weight.into_iter().rev() {
        let banks = BankSet::from_iter(banks);
        print_line(format_args!(
            "verified: the signed sizes give weight {weight} to banks {banks}"
        ))?;
    }
    print_line(format_args!(
        "verified: model {model_hash} follows from the aggregate"
    ))?;
    if let Some(round_report) = round_report {
        print_line(format_args!(
            "verified: the report follows from the aggregate: {}",
            format_report(round_report, participant_count)
        ))?;
    }
    match report.included_bank {
        Some(bank) => print_line(format_args!(
            "verified: the receipted update of bank {bank} is included exactly once"
        )),
        None => print_line("not checked: the inclusion of an update (no --receipt)"),
    }?;
    match report.verified_proof_count {
        0 => print_line("not checked: the proofs (the bundle was fetched without --proofs)"),
        count => print_line(format_args!("verified: the bounds in {count} proofs")),
    }
}

impl ReceiptCommand {
    pub fn run(self) -> anyhow::Result<()> {
        let Self::Verify {
            receipt: path,
            consortium,
            client,
        } = self;
        let file = ReceiptFile::read(&path)?;
        let committees = match consortium {
            Some(consortium) => load_consortium(&consortium)?.to_chain()?.into(),
            None => Session::open(&client.apply_bank_default().load_config()?)?.get_committees(),
        };
        let found = file.task.as_deref().unwrap_or(DEFAULT_TASK_NAME);
        ensure!(
            client
                .task
                .as_ref()
                .is_none_or(|expected| expected == found),
            "{} is a receipt of the task {found:?}; expected {:?}",
            path.display(),
            client.get_task_name()
        );
        file.verify(&committees)
            .with_context(|| format!("{} is not a valid receipt", path.display()))?;
        let receipt = file.accepted.receipt;
        let (round, acceptance) = (receipt.get_round(), receipt.acceptance);
        print_line(format_args!(
            "verified: a majority of coordinators accepted submission {} of bank {} in {}",
            acceptance.submission,
            acceptance.bank,
            format_round(round, &file.task)
        ))
    }
}
