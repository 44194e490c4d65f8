//! A query as a bank answers it, and the operator's sums of vectors.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    path::PathBuf,
    time::{Duration, Instant},
};

use proofgate_client::{ClientConfig, Error, Operator, QueryRound, QueryTaskOptions};
use proofgate_core::BankId;
use proofgate_query::{Answer, Column, QueryError, Subject, Totals, Vector};
use pyo3::{prelude::*, pybacked::PyBackedBytes};
use tokio::sync::Mutex;

use crate::{reader::PromotedModel, runtime::run_call};

/// The submission digest and the receipt file.
type Receipt = (String, OsString);

/// A column as native `float64` values, or as texts.
#[derive(FromPyObject)]
enum PythonColumn {
    Numbers(PyBackedBytes),
    Texts(Vec<Option<String>>),
}

fn read_array<T>(bytes: &[u8], read: impl Fn([u8; 8]) -> T) -> Vec<T> {
    bytes.as_chunks().0.iter().copied().map(read).collect()
}

#[pyclass(frozen, module = "proofgate._native")]
pub struct Query {
    pub bank: proofgate_client::Bank,
    pub asked: QueryRound,
}

impl Query {
    fn send_answer(&self, py: Python<'_>, answer: Answer) -> PyResult<Receipt> {
        let accepted = run_call(py, self.bank.answer_query(&self.asked, answer))?;
        Ok((
            accepted.receipt.acceptance.submission.to_string(),
            self.bank.get_receipt_path(self.get_number()).into(),
        ))
    }
}

#[pymethods]
impl Query {
    fn get_number(&self) -> u64 {
        self.asked.get_round().get_number()
    }

    fn get_remaining_seconds(&self) -> f64 {
        let deadline = self.asked.get_round().deadline;
        (deadline.saturating_duration_since(Instant::now())).as_secs_f64()
    }

    fn to_json(&self) -> Vec<u8> {
        self.asked.get_query().to_json()
    }

    fn fetch_model(&self, py: Python<'_>) -> PyResult<PromotedModel> {
        run_call(py, self.bank.fetch_evaluated_model(&self.asked)).map(PromotedModel)
    }

    fn answer_stats(
        &self,
        py: Python<'_>,
        columns: BTreeMap<String, PythonColumn>,
    ) -> PyResult<Receipt> {
        let convert = |(name, column)| match column {
            PythonColumn::Numbers(bytes) => (
                name,
                Column::Numbers(read_array(&bytes, f64::from_ne_bytes)),
            ),
            PythonColumn::Texts(texts) => (name, Column::Texts(texts)),
        };
        self.send_answer(
            py,
            Answer::Stats(columns.into_iter().map(convert).collect()),
        )
    }

    /// Returns the XGBoost model.
    fn train_trees(
        &self,
        py: Python<'_>,
        columns: BTreeMap<String, PyBackedBytes>,
    ) -> PyResult<Vec<u8>> {
        let convert =
            |(name, bytes): (_, PyBackedBytes)| (name, read_array(&bytes, f64::from_ne_bytes));
        let columns = columns.into_iter().map(convert).collect();
        Ok(run_call(py, self.bank.train_trees(&self.asked, columns))?.to_xgboost_json())
    }

    fn report_scores(&self, py: Python<'_>, labels: &[u8], scores: &[u8]) -> PyResult<Receipt> {
        let [labels, scores] = [labels, scores].map(|bytes| read_array(bytes, f64::from_ne_bytes));
        self.send_answer(py, Answer::Evaluation { labels, scores })
    }

    fn answer_vector(&self, py: Python<'_>, values: &[u8], sensitivity: f64) -> PyResult<Receipt> {
        let values = read_array(values, i64::from_ne_bytes);
        self.send_answer(
            py,
            Answer::Vector {
                values,
                sensitivity,
            },
        )
    }
}

/// Trains the trees of `specification`, which is TOML unless `is_json`, and returns the XGBoost model.
#[pyfunction]
#[allow(clippy::too_many_arguments, reason = "they are those of `trees.train`")]
pub fn train_trees(
    py: Python<'_>,
    config_path: PathBuf,
    specification: &str,
    is_json: bool,
    task_name: &str,
    bank_ids: Option<BTreeSet<u32>>,
    duration: Option<Duration>,
    dimension: Option<usize>,
) -> PyResult<Vec<u8>> {
    run_call(py, async {
        let query = match is_json {
            true => proofgate_query::Query::parse_trees_json(specification)?,
            false => proofgate_query::Query::parse_trees(specification)?,
        };
        let operator = Operator::open(&ClientConfig::load(&config_path)?)?;
        let mut options = QueryTaskOptions {
            duration,
            dimension,
            trees: Some(query.clone()),
            banks: None,
        };
        if let Some(ids) = bank_ids {
            let roster = operator.get_administration().await?.roster;
            let find_key = |id| match roster.banks.get(&BankId(id)) {
                Some(enrollment) => Ok((BankId(id), enrollment.key)),
                None => Err(QueryError(format!(
                    "banks names bank {id}, which is not enrolled in the cluster"
                ))),
            };
            options.banks = Some(ids.into_iter().map(find_key).collect::<Result<_, _>>()?);
        }
        let mut task = operator.open_query_task(task_name, options).await?;
        let (round, _) = task.ensure_asked(&query).await?;
        Ok(task
            .await_trees(&query, round, |_| ())
            .await?
            .to_xgboost_json())
    })
}

#[pyclass(frozen, module = "proofgate._native")]
pub struct QueryTask(Mutex<proofgate_client::QueryTask>);

#[pymethods]
impl QueryTask {
    #[new]
    fn new(
        py: Python<'_>,
        config_path: PathBuf,
        name: &str,
        duration: Option<Duration>,
        dimension: Option<usize>,
    ) -> PyResult<Self> {
        let options = QueryTaskOptions {
            duration,
            dimension,
            ..QueryTaskOptions::default()
        };
        run_call(py, async {
            let operator = Operator::open(&ClientConfig::load(&config_path)?)?;
            Ok(Self(operator.open_query_task(name, options).await?.into()))
        })
    }

    /// `vector` is the JSON of a [`Vector`]. Returns the sum, its deviation, the round and the participant count.
    fn sum_vectors(
        &self,
        py: Python<'_>,
        vector: &str,
        name: String,
        epsilon: Option<f64>,
        is_exact: bool,
    ) -> PyResult<(Vec<i128>, f64, u64, u32)> {
        run_call(py, async {
            let vector: Vector = serde_json::from_str(vector)
                .map_err(|it| Error::Query(QueryError(it.to_string())))?;
            let query = proofgate_query::Query::new(Subject::Vector(vector), epsilon, is_exact)?;
            let (query, mut task) = (
                proofgate_query::Query { name, ..query },
                self.0.lock().await,
            );
            let round = task.ask_or_propose(&query).await?;
            let result = task.await_result(&query, round).await?;
            let Totals::Vector { values, deviation } = result.totals else {
                unreachable!("the result is of this query")
            };
            Ok((values, deviation, round, result.participant_count))
        })
    }
}
