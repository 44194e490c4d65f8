//! The document that the admins sign, a bank's answer to it, and its result.

use std::collections::BTreeMap;

use dashu::integer::IBig;
use serde::{Deserialize, Serialize};

use crate::{
    Column, ColumnStats, Curves, DEFAULT_EPSILON, Evaluation, QueryError, QueryKind, Stats, Trees,
    compute_rho,
    error::ensure,
    layout::{Group, Layout},
};

/// Exact counts up to this have two digits.
pub(crate) const DEFAULT_MAX_RECORDS: u64 = 30_000_000;
/// The sums of the moments of this many records fit 128 bits.
const MAX_RECORDS: u64 = 1 << 40;

/// What the admins ask. A bank answers equal queries once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Query {
    /// Any text. A query that differs only in it is asked and paid for again.
    pub name: String,
    /// The cost to each bank's budget; see [`compute_rho`]. `None` asks for answers without noise.
    #[serde(deserialize_with = "Option::deserialize")]
    pub rho: Option<f64>,
    /// The most records that one bank may have. It sets the number of digits, and does not apply to a [`Vector`].
    pub max_records: u64,
    /// What is summed.
    pub subject: Subject,
}

/// The part of a [`Query`] that depends on its kind.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "each variant is named after its type")]
pub enum Subject {
    Stats(Stats),
    Evaluation(Evaluation),
    Vector(Vector),
    Trees(Trees),
}

/// Asks for integers that the bank's own code computes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Vector {
    /// The number of values.
    pub length: usize,
    /// The bound on the magnitude of each value of one bank.
    pub max_value: u64,
    /// The bound on the L2 norm of the change that adding or removing one record makes. The noise is proportional to it.
    pub sensitivity: f64,
    /// Tells the bank's code what to compute.
    pub parameters: serde_json::Value,
}

/// A bank's data for a [`Subject`].
pub enum Answer {
    /// The columns, by name. Further ones are ignored.
    Stats(BTreeMap<String, Column>),
    /// The label, 0 or 1, and the model's probability of 1 for each record.
    #[allow(missing_docs, reason = "the variant documents them")]
    Evaluation { labels: Vec<f64>, scores: Vec<f64> },
    /// The values, with the sensitivity that the bank's code guarantees. The query's own is only the admins' claim.
    #[allow(missing_docs, reason = "the variant documents them")]
    Vector { values: Vec<i64>, sensitivity: f64 },
}

impl Answer {
    /// Returns the number of records, or of the values of a vector.
    pub fn count_rows(&self) -> usize {
        match self {
            Self::Stats(columns) => columns.values().map(Column::count_rows).max().unwrap_or(0),
            Self::Evaluation { labels, .. } => labels.len(),
            Self::Vector { values, .. } => values.len(),
        }
    }
}

/// What the sum of the answers says.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct QueryResult {
    /// The query.
    pub query: Query,
    /// The round that has summed the answers.
    pub round: u64,
    /// The first round that has asked the query. Only [`Trees`] take several.
    #[serde(skip)]
    pub first_round: u64,
    /// The number of banks whose answers are in the sum.
    pub participant_count: u32,
    /// The pooled values.
    #[serde(flatten)]
    pub totals: Totals,
}

/// The pooled values for a [`Subject`].
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Totals {
    /// The statistics of each column, by name.
    Columns(BTreeMap<String, ColumnStats>),
    /// The curves of the scores.
    Curves(Curves),
    /// The sum of the vectors, or the histograms of one level of [`Trees`].
    Vector {
        /// They are exact without noise. With it, they are rounded.
        values: Vec<i128>,
        /// The standard deviation of the noise in each.
        deviation: f64,
    },
}

/// The file of `operator query stats`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StatsFile {
    #[serde(default)]
    name: String,
    epsilon: Option<f64>,
    #[serde(default)]
    exact: bool,
    max_records: Option<u64>,
    columns: Stats,
}

impl Query {
    /// Creates a query that costs `epsilon`, by default [`DEFAULT_EPSILON`], or that has no noise if `is_exact`.
    pub fn new(subject: Subject, epsilon: Option<f64>, is_exact: bool) -> Result<Self, QueryError> {
        ensure!(
            !is_exact || epsilon.is_none(),
            "epsilon does not apply to an exact query"
        );
        let rho = (!is_exact).then(|| compute_rho(epsilon.unwrap_or(DEFAULT_EPSILON)));
        let query = Self {
            name: String::new(),
            rho: rho.transpose()?,
            max_records: DEFAULT_MAX_RECORDS,
            subject,
        };
        query.count_coordinates().map(|_| query)
    }

    /// Parses the TOML specification of statistics.
    pub fn parse_stats(text: &str) -> Result<Self, QueryError> {
        let mut file: StatsFile =
            toml::from_str(text).map_err(|error| QueryError(error.to_string()))?;
        file.columns.resolve_categories()?;
        Self::new(Subject::Stats(file.columns), file.epsilon, file.exact)?
            .with_options(file.name, file.max_records)
    }

    pub(crate) fn with_options(
        mut self,
        name: String,
        max_records: Option<u64>,
    ) -> Result<Self, QueryError> {
        (self.name, self.max_records) = (name, max_records.unwrap_or(self.max_records));
        self.count_coordinates().map(|_| self)
    }

    /// Returns the canonical encoding, which equal queries share.
    pub fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("every key is a string")
    }

    /// Parses and validates the output of [`Self::to_json`].
    pub fn from_json(bytes: &[u8]) -> Result<Self, QueryError> {
        let query: Self = serde_json::from_slice(bytes)
            .map_err(|error| QueryError(format!("the query is malformed: {error}")))?;
        query.count_coordinates().map(|_| query)
    }

    /// Returns the kind, which a bank's policy must allow.
    pub fn get_kind(&self) -> QueryKind {
        match self.subject {
            Subject::Stats(_) => QueryKind::Stats,
            Subject::Evaluation(_) => QueryKind::Evaluation,
            Subject::Vector(_) => QueryKind::Vector,
            Subject::Trees(_) => QueryKind::Trees,
        }
    }

    /// Returns the number of rounds that must be published for its result.
    pub fn count_rounds(&self) -> u64 {
        match &self.subject {
            Subject::Trees(trees) => trees.count_levels() as u64,
            _ => 1,
        }
    }

    pub(crate) fn compute_round_rho(&self) -> Option<f64> {
        self.rho.map(|rho| rho / self.count_rounds() as f64)
    }

    pub(crate) fn check_record_count(&self, record_count: usize) -> Result<(), QueryError> {
        ensure!(
            record_count as u64 <= self.max_records || self.rho.is_some(),
            "the data has {record_count} records, but the query's max_records is {}",
            self.max_records
        );
        Ok(())
    }

    /// Validates the query, and returns the least dimension of a task that can ask it.
    pub fn count_coordinates(&self) -> Result<usize, QueryError> {
        Ok(self.create_layout()?.count_coordinates())
    }

    /// Checks that the query is valid, and fits a task with `dimension` coordinates.
    pub fn check_dimension(&self, dimension: usize) -> Result<(), QueryError> {
        self.create_layout()?.check_dimension(dimension)
    }

    fn create_layout(&self) -> Result<Layout, QueryError> {
        let (max_records, rho) = (self.max_records, self.rho.unwrap_or(1.0));
        ensure!(
            (1e-12..=1e3).contains(&rho),
            "rho is {rho}; expected 1e-12 to 1000"
        );
        ensure!(
            (1..=MAX_RECORDS).contains(&max_records),
            "max_records is {max_records}; expected 1 to {MAX_RECORDS}"
        );
        let groups = match &self.subject {
            Subject::Stats(stats) => stats.validate().map(|()| stats.list_groups(max_records))?,
            Subject::Evaluation(it) => it.validate().map(|()| it.list_groups(max_records))?,
            Subject::Trees(trees) => {
                trees.validate()?;
                vec![trees.create_group(trees.count_max_values(), max_records)]
            }
            &Subject::Vector(Vector {
                length,
                max_value,
                sensitivity,
                ..
            }) => {
                ensure!(
                    (1..=1 << 24).contains(&length),
                    "length is {length}; expected 1 to 16777216"
                );
                ensure!(
                    (1.0..=1e19).contains(&sensitivity),
                    "sensitivity is {sensitivity}; expected 1 to 1e19"
                );
                vec![Group {
                    length,
                    max_value: max_value as f64,
                    sensitivity,
                }]
            }
        };
        Ok(Layout::new(groups, self.compute_round_rho()))
    }

    /// Returns what a bank proves in a round with `min_participants` and `dimension` coordinates. Each call has new noise.
    pub fn encode(
        &self,
        answer: &Answer,
        min_participants: u32,
        dimension: usize,
    ) -> Result<Vec<i16>, QueryError> {
        let layout = self.create_layout()?;
        let (record_count, values) = match (&self.subject, answer) {
            (Subject::Stats(stats), Answer::Stats(columns)) => {
                let row_counts = stats.0.keys().filter_map(|name| columns.get(name));
                (
                    row_counts.map(Column::count_rows).max().unwrap_or(0),
                    stats.encode(columns)?,
                )
            }
            (Subject::Evaluation(evaluation), Answer::Evaluation { labels, scores }) => (
                labels.len(),
                evaluation.encode(labels, scores, self.rho.is_some())?,
            ),
            (
                Subject::Vector(vector),
                Answer::Vector {
                    values,
                    sensitivity,
                },
            ) => {
                ensure!(
                    self.rho.is_none() || (0.0..=vector.sensitivity).contains(sensitivity),
                    "the answer has the sensitivity {sensitivity}, but the query's noise covers only {}",
                    vector.sensitivity
                );
                (0, values.iter().copied().map(IBig::from).collect())
            }
            _ => {
                let kind = self.get_kind();
                return Err(QueryError(format!(
                    "the query is of the kind \"{kind}\", and the answer of another"
                )));
            }
        };
        self.check_record_count(record_count)?;
        layout.encode(values, min_participants, dimension)
    }

    /// Reads the `sum` of `participant_count` results of [`Self::encode`].
    pub fn decode(
        &self,
        sum: &[i32],
        min_participants: u32,
        participant_count: u32,
    ) -> Result<Totals, QueryError> {
        let sums = (self.create_layout()?).decode(sum, min_participants, participant_count)?;
        Ok(match &self.subject {
            Subject::Stats(stats) => Totals::Columns(stats.decode(&sums)),
            Subject::Evaluation(evaluation) => Totals::Curves(evaluation.decode(&sums[0])),
            Subject::Vector(_) | Subject::Trees(_) => {
                let scale = i128::from(sums[0].scale);
                let round = |value| {
                    let value = i128::try_from(value)
                        .map_err(|_| QueryError("a sum exceeds 128 bits".into()))?;
                    Ok((value + scale / 2).div_euclid(scale))
                };
                Totals::Vector {
                    values: sums[0]
                        .scaled_values
                        .iter()
                        .map(round)
                        .collect::<Result<_, _>>()?,
                    deviation: sums[0].deviation,
                }
            }
        })
    }
}
