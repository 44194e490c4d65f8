//! Answers a query from a CSV file.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, ensure};
use clap::Args;
use csv::{ReaderBuilder, Trim};
use proofgate_client::{Bank, QUERY_TASK_NAME, TREE_TASK_NAME};
use proofgate_core::BlobRef;
use proofgate_query::{Answer, Column, Subject};

use crate::{
    client_options::ClientOptions,
    files::{check_writable, read_bytes},
    output::print_line,
    query_report::write_trees,
};

#[derive(Args)]
pub struct AnswerOptions {
    /// A CSV file with a header and a row for each record. Cells are trimmed, and an empty one is a missing value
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

/// Returns the result of `parse` for each cell of the column `name`.
fn read_column<T>(csv: &[u8], name: &str, parse: fn(&str) -> Option<T>) -> anyhow::Result<Vec<T>> {
    let mut reader = ReaderBuilder::new().trim(Trim::All).from_reader(csv);
    let headers = reader.headers()?.clone();
    let mut indexes = (0..headers.len()).filter(|&index| &headers[index] == name);
    let index = indexes.next().with_context(|| {
        let found = Vec::from_iter(headers.iter().take(20));
        format!("it has no column {name:?}; its first line, split at commas, begins with {found:?}")
    })?;
    ensure!(indexes.next().is_none(), "it has two columns {name:?}");
    let (mut values, mut record) = (Vec::new(), csv::StringRecord::new());
    while reader.read_record(&mut record)? {
        let (cell, row) = (&record[index], values.len() + 1);
        let describe = || format!("column {name:?} has {cell:?} in row {row}; expected a number");
        values.push(parse(cell).with_context(describe)?);
    }
    Ok(values)
}

fn parse_number(cell: &str) -> Option<f64> {
    match cell {
        "" => Some(f64::NAN),
        "true" | "True" | "TRUE" => Some(1.0),
        "false" | "False" | "FALSE" => Some(0.0),
        text => text.parse().ok(),
    }
}

fn read_answer(csv: &[u8], subject: &Subject) -> anyhow::Result<Answer> {
    let Subject::Stats(stats) = subject else {
        return Ok(Answer::Evaluation {
            labels: read_column(csv, "label", parse_number)?,
            scores: read_column(csv, "score", parse_number)?,
        });
    };
    let parse_text = |cell: &str| Some((!cell.is_empty()).then(|| cell.to_owned()));
    let mut columns = BTreeMap::new();
    for (name, spec) in &stats.0 {
        let column = match spec.has_texts() {
            true => Column::Texts(read_column(csv, name, parse_text)?),
            false => Column::Numbers(read_column(csv, name, parse_number)?),
        };
        columns.insert(name.clone(), column);
    }
    Ok(Answer::Stats(columns))
}

impl AnswerOptions {
    pub async fn run(self) -> anyhow::Result<()> {
        let csv = read_bytes(&self.data)?;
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
                    let read =
                        |name: &str| Ok((name.into(), read_column(&csv, name, parse_number)?));
                    let columns = trees
                        .list_columns()
                        .map(read)
                        .collect::<anyhow::Result<_>>();
                    let columns = columns.with_context(describe_failure)?;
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
                _ => {
                    tracing::warn!(round, kind = %query.get_kind(), "skipping a query of another kind; an evaluation needs --model, trees need --trees, and statistics neither")
                }
            }
            min_round = round + 1;
        };
        let answer =
            read_answer(&csv, &asked.get_query().subject).with_context(describe_failure)?;
        let round = bank.answer_query(&asked, answer).await?.receipt.get_round();
        print_line(format_args!(
            "the answer is accepted in round {round}; its receipt is {}",
            bank.get_receipt_path(round).display()
        ))
    }
}
