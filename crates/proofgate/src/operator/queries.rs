//! The commands that ask queries.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, bail, ensure};
use clap::{Args, Subcommand};
use proofgate_client::{Operator, QUERY_TASK_NAME, QueryTask, QueryTaskOptions, TREE_TASK_NAME};
use proofgate_query::{
    CurvePoint, Evaluation, Query, QueryError, QueryKind, QueryResult, Subject, Totals,
    TreeTraining,
};

use super::{
    Plan,
    bank_list::BankList,
    model_sources::{ModelSources, find_query_model},
};
use crate::{
    files::{read_bytes, write_file},
    output::{print_json, print_line},
    query_report::{draw_curves, print_result, write_trees},
};

#[derive(Subcommand)]
pub enum QueryCommand {
    /// Ask for counts, means, deviations, quantiles and category counts
    Stats {
        /// A TOML file with a table for each column, such as [columns.amount] with range = [0, 1e6]
        #[arg(value_name = "SPEC")]
        specification: PathBuf,
        #[command(flatten)]
        options: QueryOptions,
    },
    /// Train gradient-boosted trees with all banks of the task, and write them as an XGBoost model
    Trees {
        /// A TOML file with a label and a list of features; see docs/trees.md
        #[arg(value_name = "SPEC")]
        specification: PathBuf,
        /// The JSON file to write
        #[arg(
            long,
            value_name = "FILE",
            default_value = "trees.json",
            conflicts_with = "json"
        )]
        output_model: PathBuf,
        #[command(flatten)]
        options: QueryOptions,
    },
}

#[derive(Args)]
pub struct EvaluateOptions {
    /// The tag of the promoted model, in the task that --task names
    #[arg(long)]
    tag: String,
    /// The cost to each bank's privacy budget. A higher one gives less noise [default: 1]
    #[arg(long)]
    epsilon: Option<f64>,
    /// Ask for answers without noise, which a bank gives only with allow_exact = true
    #[arg(long, conflicts_with = "epsilon")]
    exact: bool,
    /// The number of bins of the scores [default: 48, or 16000 with --exact]
    #[arg(long, value_name = "COUNT")]
    bins: Option<usize>,
    /// Print the threshold with the highest recall at this false-positive rate
    #[arg(long, value_name = "RATE", default_value_t = 0.01)]
    false_positive_rate: f64,
    /// Draw the ROC and the precision-recall curve in this SVG file
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
    #[command(flatten)]
    options: QueryOptions,
}

#[derive(Args)]
pub struct QueryOptions {
    /// Any text. Banks answer equal queries once, so asking again needs a new name
    #[arg(long)]
    name: Option<String>,
    /// Banks to enroll in the task for queries, such as 1-20,35, or all [default: all, at the first query]
    #[arg(long, value_name = "LIST")]
    banks: Option<BankList>,
    /// How long this and later queries wait for banks that do not answer [default: 10min, at the first query]
    #[arg(long, value_parser = proofgate_core::duration::parse_duration)]
    duration: Option<Duration>,
    /// The task for queries, which the first one creates [default: queries, or trees for trees]
    #[arg(long, value_name = "NAME")]
    query_task: Option<String>,
    /// The number of coordinates in the rounds of a new task for queries [default: 65536, or what the trees need]
    #[arg(long, value_name = "COUNT")]
    dimension: Option<usize>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// A valid query, and what to do with its result.
pub struct Request {
    query: Query,
    options: QueryOptions,
    false_positive_rate: f64,
    /// The plot of an evaluation, or the model of trees.
    output: Option<PathBuf>,
}

#[derive(serde::Serialize)]
struct JsonOutput<'a> {
    #[serde(flatten)]
    result: &'a QueryResult,
    #[serde(skip_serializing_if = "Option::is_none")]
    operating_point: Option<CurvePoint>,
}

impl QueryCommand {
    pub(super) fn read_request(self) -> anyhow::Result<Request> {
        type Parser = fn(&str) -> Result<Query, QueryError>;
        let (specification, options, output, parse): (_, _, _, Parser) = match self {
            Self::Stats {
                specification,
                options,
            } => (specification, options, None, Query::parse_stats),
            Self::Trees {
                specification,
                output_model,
                options,
            } => (
                specification,
                options,
                Some(output_model),
                Query::parse_trees,
            ),
        };
        let text = read_bytes(&specification)?;
        let parse = || anyhow::Ok(parse(str::from_utf8(&text)?)?);
        let query = parse().with_context(|| format!("{} is invalid", specification.display()))?;
        Ok(Request {
            output,
            ..Request::new(query, options)
        })
    }
}

impl EvaluateOptions {
    pub(super) async fn read_request(self, operator: &Operator) -> anyhow::Result<Request> {
        let rate = self.false_positive_rate;
        ensure!(
            (0.0..=1.0).contains(&rate),
            "--false-positive-rate is {rate}; expected 0 to 1"
        );
        let promoted = operator
            .get_session()
            .get_promoted_model(&self.tag)
            .await?
            .promotion;
        let evaluation = Evaluation {
            task: (promoted.task).unwrap_or(proofgate_core::DEFAULT_TASK_NAME.into()),
            tag: self.tag,
            model_hash: promoted
                .record
                .statement
                .promotion
                .state
                .model
                .hash
                .to_string(),
            bin_count: (self.bins).unwrap_or(Evaluation::get_default_bin_count(!self.exact)),
        };
        let query = Query::new(Subject::Evaluation(evaluation), self.epsilon, self.exact)?;
        Ok(Request {
            false_positive_rate: rate,
            output: self.plot,
            ..Request::new(query, self.options)
        })
    }
}

impl Request {
    fn new(mut query: Query, options: QueryOptions) -> Self {
        query.name = options.name.clone().unwrap_or(query.name);
        Self {
            query,
            options,
            false_positive_rate: 0.0,
            output: None,
        }
    }

    fn is_for_trees(&self) -> bool {
        self.query.get_kind() == QueryKind::Trees
    }

    fn get_task_name(&self) -> &str {
        let default = if self.is_for_trees() {
            TREE_TASK_NAME
        } else {
            QUERY_TASK_NAME
        };
        self.options.query_task.as_deref().unwrap_or(default)
    }

    async fn open_task(&self, operator: &Operator) -> anyhow::Result<QueryTask> {
        let QueryOptions {
            banks,
            duration,
            dimension,
            ..
        } = &self.options;
        let banks = match banks {
            Some(banks) => Some(banks.resolve_keys(operator).await?),
            None => None,
        };
        let options = QueryTaskOptions {
            banks,
            duration: *duration,
            dimension: *dimension,
            trees: self.is_for_trees().then(|| self.query.clone()),
        };
        Ok(operator
            .open_query_task(self.get_task_name(), options)
            .await?)
    }

    pub(super) async fn plan(self, operator: &Operator) -> anyhow::Result<Plan> {
        let task = self.open_task(operator).await?;
        if let Some(round) = task.find_round(&self.query).await? {
            bail!(
                "round {round} has asked this query. The command without `propose` prints its result, and --name asks it again"
            );
        }
        let (_, operations) = task.plan_query(&self.query).await?;
        let files = operations.iter().find_map(find_query_model);
        Ok(Plan {
            operations,
            models: ModelSources {
                files,
                export: None,
            },
            ..Plan::default()
        })
    }

    pub(super) async fn run(self, operator: &Operator) -> anyhow::Result<()> {
        let mut task = self.open_task(operator).await?;
        let (round, is_new) = task.ensure_asked(&self.query).await?;
        if !is_new {
            tracing::warn!(
                "round {round} has already asked this query, and this is its result; --name asks it again"
            );
        }
        if !self.options.json {
            print_line(format_args!(
                "waiting for round {round}; `proofgate status --task {}` shows the answers",
                self.get_task_name()
            ))?;
        }
        if let Some(path) = self.output.as_ref().filter(|_| self.is_for_trees()) {
            let is_json = self.options.json;
            let print_progress = |training: &TreeTraining| {
                let [count, total_count] = training.count_trees();
                if !is_json {
                    eprintln!("tree {count} of {total_count} is complete");
                }
            };
            let training = task.await_trees(&self.query, round, print_progress).await?;
            return match is_json {
                true => print_line(String::from_utf8(training.to_xgboost_json())?),
                false => write_trees(path, &training),
            };
        }
        let result = task.await_result(&self.query, round).await?;
        let mut operating_point = None;
        if let Totals::Curves(curves) = &result.totals {
            operating_point = curves.find_threshold(self.false_positive_rate);
            if let Some(path) = &self.output {
                write_file(path, draw_curves(curves))?;
            }
        }
        if self.options.json {
            return print_json(&JsonOutput {
                result: &result,
                operating_point,
            });
        }
        print_result(&result)?;
        match (operating_point, &result.totals) {
            (Some(it), _) => print_line(format_args!(
                "threshold {}: false-positive rate {}, recall {}, precision {}",
                it.threshold, it.false_positive_rate, it.recall, it.precision
            )),
            (None, Totals::Curves(_)) => print_line(format_args!(
                "no threshold has a false-positive rate of at most {}",
                self.false_positive_rate
            )),
            _ => Ok(()),
        }
    }
}
