//! Answers a query from a CSV file.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, bail, ensure};
use clap::Args;
use proofgate_client::{Bank, QUERY_TASK_NAME, TREE_TASK_NAME};
use proofgate_core::BlobRef;
use proofgate_query::{Answer, Subject};

use crate::{
    client_options::ClientOptions,
    files::{check_writable, read_bytes},
    output::print_line,
    query_report::write_trees,
    records_file::RecordsFile,
};

#[derive(Args)]
pub struct AnswerOptions {
    /// A CSV file with a header and a row for each record. Cells are trimmed, and an empty one or NA is a missing value
    data: PathBuf,
    /// Answer an evaluation of this file from `model get --tag`, with the columns `label` and `score` [default: answer a query for statistics]
    #[arg(long, value_name = "FILE")]
    model: Option<PathBuf>,
    /// Answer every round of a training of trees, and write the XGBoost model to this JSON file. --task defaults to trees
    #[arg(long, value_name = "FILE", conflicts_with = "model")]
    trees: Option<PathBuf>,
    #[command(flatten)]
    client: ClientOptions,
}

/// The columns of an evaluation.
const SCORE_COLUMNS: [&str; 2] = ["label", "score"];

fn read_answer(file: &RecordsFile, subject: &Subject) -> anyhow::Result<Answer> {
    let Subject::Stats(stats) = subject else {
        let [labels, scores] = SCORE_COLUMNS.map(|name| file.read_numbers(name));
        let (labels, scores) = (labels?, scores?);
        return Ok(Answer::Evaluation { labels, scores });
    };
    let columns =
        (stats.0.iter()).map(|(name, spec)| Ok((name.clone(), file.read_column(name, spec)?)));
    Ok(Answer::Stats(columns.collect::<anyhow::Result<_>>()?))
}

impl AnswerOptions {
    pub async fn run(self) -> anyhow::Result<()> {
        let bytes = read_bytes(&self.data)?;
        let file = RecordsFile::new(&bytes);
        if let Some(path) = &self.trees {
            check_writable(path)?;
            print_line(
                "waiting for an open round of a training; the operator has the model of one that has ended",
            )?;
        }
        let model = self.model.as_deref().map(read_bytes).transpose()?;
        let model_hash = model.map(|bytes| BlobRef::compute(&bytes).hash.to_string());
        let bank = Bank::open(&self.client.apply_bank_default().load_config()?)?;
        let default_task = self
            .trees
            .as_ref()
            .map_or(QUERY_TASK_NAME, |_| TREE_TASK_NAME);
        let task = self.client.task.as_deref().unwrap_or(default_task);
        let describe_failure = || format!("cannot answer from {}", self.data.display());
        let (bank, mut min_round) = (bank.await_query_task(task).await?, 1);
        let asked = loop {
            let asked = bank.await_query(min_round).await?;
            let (query, round) = (asked.get_query(), asked.get_round().get_number());
            match (&query.subject, &model_hash) {
                (Subject::Trees(trees), _) if let Some(path) = &self.trees => {
                    let read = |name: &str| Ok((name.into(), file.read_numbers(name)?));
                    let columns = trees
                        .list_columns()
                        .map(read)
                        .collect::<anyhow::Result<_>>();
                    let columns: BTreeMap<_, _> = columns.with_context(describe_failure)?;
                    print_line(format_args!(
                        "answering from {} rows",
                        columns[&trees.label].len()
                    ))?;
                    return write_trees(path, &bank.train_trees(&asked, columns).await?);
                }
                (Subject::Stats(_), None) if self.trees.is_none() => break asked,
                (Subject::Evaluation(evaluation), Some(found)) => {
                    let expected = &evaluation.model_hash;
                    ensure!(
                        found == expected,
                        "round {round} evaluates model {expected}, but --model is {found}"
                    );
                    break asked;
                }
                (Subject::Evaluation(evaluation), None)
                    if self.trees.is_none() && file.has_columns(SCORE_COLUMNS) =>
                {
                    bail!(
                        "round {round} asks for an evaluation, which needs --model with the file of `proofgate model get --tag {:?} --task {:?}`",
                        evaluation.tag,
                        evaluation.task
                    )
                }
                (Subject::Trees(trees), None) if file.has_columns(trees.list_columns()) => {
                    bail!(
                        "round {round} trains trees, which needs --trees with a file for the model"
                    )
                }
                _ => {
                    tracing::warn!(round, kind = %query.get_kind(), "skipping a query of another kind; an evaluation needs --model, trees need --trees, and statistics neither")
                }
            }
            min_round = round + 1;
        };
        let answer =
            read_answer(&file, &asked.get_query().subject).with_context(describe_failure)?;
        print_line(format_args!("answering from {} rows", answer.count_rows()))?;
        let round = bank.answer_query(&asked, answer).await?.receipt.get_round();
        print_line(format_args!(
            "the answer is accepted in round {round}; its receipt is {}",
            bank.get_receipt_path(round).display()
        ))
    }
}
