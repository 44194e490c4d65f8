//! What the admins sign for a training of trees, and the file from which it is read.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Query, QueryError, Subject, error::ensure, layout::Group, stats::name_column};

/// A sum of gradients is sent as a multiple of the inverse of this.
pub(super) const GRADIENT_SCALE: f64 = 1024.0;
/// A hessian is `|g| * (1 - |g|)` for the gradient `g`. With this factor, the pair still has an L2 norm of at most 1.
pub(super) const HESSIAN_FACTOR: f64 = 3.0;
/// The index of a bin fits a byte.
const MAX_CUT_COUNT: usize = 254;
const DEFAULT_BIN_COUNT: usize = 16;

/// Asks for a model of gradient-boosted trees with the logistic loss. The last three fields are XGBoost's parameters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trees {
    /// The column of the labels, which are 0 or 1.
    pub label: String,
    /// The model's inputs, in its order.
    pub features: Vec<Feature>,
    /// The number of trees.
    pub tree_count: usize,
    /// The number of levels of splits in a tree.
    pub max_depth: usize,
    /// The factor of every leaf's weight.
    pub learning_rate: f64,
    /// The L2 penalty on a leaf's weight.
    pub reg_lambda: f64,
    /// The least sum of hessians in a leaf.
    pub min_child_weight: f64,
}

/// A numeric column. Its bins are the intervals that `cuts` bound, and a last one for missing values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Feature {
    /// The column.
    pub name: String,
    /// The ascending thresholds at which a tree may split. A smaller value goes to the left.
    pub cuts: Vec<f32>,
}

/// The file of `operator query trees`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TreesFile {
    #[serde(default)]
    name: String,
    epsilon: Option<f64>,
    #[serde(default)]
    exact: bool,
    max_records: Option<u64>,
    label: String,
    features: Vec<FeatureEntry>,
    tree_count: Option<usize>,
    max_depth: Option<usize>,
    learning_rate: Option<f64>,
    reg_lambda: Option<f64>,
    min_child_weight: Option<f64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FeatureEntry {
    name: String,
    cuts: Option<Vec<f32>>,
    range: Option<[f64; 2]>,
    bin_count: Option<usize>,
    #[serde(default)]
    logarithmic: bool,
}

impl FeatureEntry {
    fn resolve_cuts(&self) -> Result<Vec<f32>, QueryError> {
        let Some([minimum, maximum]) = self.range.filter(|_| self.cuts.is_none()) else {
            ensure!(
                self.cuts.is_some() && self.range.is_none(),
                "expected either `range = [MINIMUM, MAXIMUM]` or a list `cuts`"
            );
            ensure!(
                self.bin_count.is_none() && !self.logarithmic,
                "bin_count and logarithmic need a range, and do not apply to cuts"
            );
            return Ok(self.cuts.clone().unwrap_or_default());
        };
        ensure!(
            minimum < maximum && (minimum > 0.0 || !self.logarithmic),
            "range is [{minimum}, {maximum}]; expected a minimum below the maximum, and above 0 with logarithmic"
        );
        let bin_count = self.bin_count.unwrap_or(DEFAULT_BIN_COUNT);
        ensure!(
            (2..=MAX_CUT_COUNT + 1).contains(&bin_count),
            "bin_count is {bin_count}; expected 2 to {}",
            MAX_CUT_COUNT + 1
        );
        let interpolate = |index| {
            let fraction = index as f64 / bin_count as f64;
            match self.logarithmic {
                true => (minimum * (maximum / minimum).powf(fraction)) as f32,
                false => (minimum + (maximum - minimum) * fraction) as f32,
            }
        };
        Ok((1..bin_count).map(interpolate).collect())
    }
}

impl Query {
    /// Parses the TOML specification of trees.
    pub fn parse_trees(text: &str) -> Result<Self, QueryError> {
        Self::from_trees_file(toml::from_str(text).map_err(|it| QueryError(it.to_string()))?)
    }

    /// Does the same as [`Self::parse_trees`] for JSON with the same keys.
    pub fn parse_trees_json(text: &str) -> Result<Self, QueryError> {
        let parse = || toml::Value::deserialize(&mut serde_json::Deserializer::from_str(text));
        let value = parse().map_err(|it| QueryError(it.to_string()))?;
        // Only the errors of TOML name the key.
        Self::from_trees_file(value.try_into().map_err(|it| QueryError(it.to_string()))?)
    }

    fn from_trees_file(file: TreesFile) -> Result<Self, QueryError> {
        let resolve = |entry: FeatureEntry| {
            Ok(Feature {
                cuts: entry.resolve_cuts().map_err(name_column(&entry.name))?,
                name: entry.name,
            })
        };
        let trees = Trees {
            label: file.label,
            features: (file.features.into_iter().map(resolve)).collect::<Result<_, _>>()?,
            tree_count: file.tree_count.unwrap_or(10),
            max_depth: file.max_depth.unwrap_or(3),
            learning_rate: file.learning_rate.unwrap_or(0.3),
            reg_lambda: file.reg_lambda.unwrap_or(1.0),
            min_child_weight: file.min_child_weight.unwrap_or(1.0),
        };
        Self::new(Subject::Trees(trees), file.epsilon, file.exact)?
            .with_options(file.name, file.max_records)
    }
}

impl Feature {
    pub(super) fn count_bins(&self) -> usize {
        self.cuts.len() + 2
    }

    fn validate(&self) -> Result<(), QueryError> {
        let cuts = &self.cuts;
        ensure!(
            !self.name.contains(['[', ']', '<']) && !self.name.contains(char::is_control),
            "XGBoost allows no [, ], < or control character in a name"
        );
        ensure!(
            (1..=MAX_CUT_COUNT).contains(&cuts.len())
                && cuts.iter().all(|cut| cut.is_finite())
                && cuts.is_sorted_by(|first, second| first < second),
            "its cuts are {cuts:?}; expected 1 to {MAX_CUT_COUNT} finite numbers that ascend strictly as 32-bit floats"
        );
        Ok(())
    }
}

impl Trees {
    /// A training is read from the sums of all its rounds, and a task retains at most this many.
    pub const MAX_ROUND_COUNT: u32 = 1_000;

    /// Returns the number of sums: one of the labels, and one for each level of each tree.
    pub fn count_levels(&self) -> usize {
        (self.tree_count.saturating_mul(self.max_depth)).saturating_add(1)
    }

    /// Lists the columns that a bank needs.
    pub fn list_columns(&self) -> impl Iterator<Item = &str> {
        (self.features.iter().map(|it| &it.name[..])).chain([&self.label[..]])
    }

    /// Returns the number of bins in the histogram of one node.
    pub(super) fn count_bins(&self) -> usize {
        self.features.iter().map(Feature::count_bins).sum()
    }

    /// Returns the number of values of the deepest level, where one child of each node above is summed.
    pub(crate) fn count_max_values(&self) -> usize {
        (2 * self.count_bins()) << self.max_depth.saturating_sub(2)
    }

    /// A record is in one node of a level, and in one bin of each feature. Rounding adds less than 1 to either of its two values.
    pub(crate) fn create_group(&self, length: usize, max_records: u64) -> Group {
        Group {
            length,
            max_value: GRADIENT_SCALE * max_records as f64,
            sensitivity: (GRADIENT_SCALE + 2.0) * (self.features.len() as f64).sqrt(),
        }
    }

    pub(crate) fn validate(&self) -> Result<(), QueryError> {
        for (name, value, minimum, maximum) in [
            (
                "the number of features",
                self.features.len() as f64,
                1.0,
                1e4,
            ),
            ("tree_count", self.tree_count as f64, 1.0, 999.0),
            ("max_depth", self.max_depth as f64, 1.0, 10.0),
            ("learning_rate", self.learning_rate, 1e-6, 1.0),
            ("reg_lambda", self.reg_lambda, 1e-3, 1e12),
            ("min_child_weight", self.min_child_weight, 1e-3, 1e12),
        ] {
            ensure!(
                (minimum..=maximum).contains(&value),
                "{name} is {value}; expected {minimum} to {maximum}"
            );
        }
        ensure!(
            self.count_levels() <= Self::MAX_ROUND_COUNT as usize,
            "tree_count times max_depth is {}; expected less than {}",
            self.count_levels() - 1,
            Self::MAX_ROUND_COUNT
        );
        let mut names = BTreeSet::new();
        for name in self.list_columns() {
            ensure!(
                names.insert(name),
                "column {name:?} is named twice among the features and the label"
            );
        }
        (self.features.iter()).try_for_each(|it| it.validate().map_err(name_column(&it.name)))
    }
}
