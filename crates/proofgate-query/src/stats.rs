//! Counts, means, deviations, quantiles and category counts of columns.

use std::{collections::BTreeMap, fmt};

use dashu::{integer::IBig, rational::RBig};
use serde::{Deserialize, Serialize};

use crate::{
    Estimate, QueryError,
    error::ensure,
    estimate::INTERVAL_DEVIATIONS,
    layout::{Group, GroupSum},
    quantiles::Buckets,
};

/// A number becomes an integer of at most twice this many bits. Its square is summed in three parts of that size.
const LIMB_BITS: usize = 40;
/// The limit on the magnitude of a range, and the inverse of that on its width.
const MAX_MAGNITUDE: f64 = 1e18;
/// From this magnitude on, neighboring integers are equal as `f64`.
const MIN_INEXACT_INTEGER: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// What is asked about each column, by name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stats(pub BTreeMap<String, ColumnSpec>);

/// A column has either a `range` or `categories`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ColumnSpec {
    /// The minimum and the maximum of a numeric column. A value outside counts as the nearer one.
    pub range: Option<[f64; 2]>,
    /// The levels of its quantiles, from 0 to 1.
    pub quantiles: Vec<f64>,
    /// Smaller magnitudes count as 0 in quantiles. The default is 0.01, or a millionth of the range if that is less.
    pub resolution: Option<f64>,
    /// The values of a categorical column: all texts, or all numbers.
    pub categories: Vec<Category>,
}

/// A value of a categorical column.
#[derive(Clone, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
#[serde(untagged, expecting = "a category must be a text or a number")]
pub enum Category {
    /// An integer in a list with one that `f64` cannot hold. The column has the decimal digits of its values.
    Id(i64),
    /// Any other number.
    Number(f64),
    /// A text.
    Text(String),
}

impl fmt::Display for Category {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Id(id) => id.fmt(formatter),
            Self::Number(number) => number.fmt(formatter),
            Self::Text(text) => text.fmt(formatter),
        }
    }
}

/// One bank's values of a column.
pub enum Column {
    /// A missing value is NaN.
    Numbers(Vec<f64>),
    /// A missing value is `None`.
    Texts(Vec<Option<String>>),
}

impl Column {
    pub(crate) fn count_rows(&self) -> usize {
        match self {
            Self::Numbers(values) => values.len(),
            Self::Texts(values) => values.len(),
        }
    }
}

/// The pooled statistics of a column.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
#[allow(clippy::large_enum_variant, reason = "a result has few")]
pub enum ColumnStats {
    /// Those of a column with a `range`.
    Numeric {
        /// The number of values that are not missing, those outside the range included.
        count: Estimate,
        /// The number of missing values.
        missing: Estimate,
        /// The number of values below the range.
        below_range: Estimate,
        /// The number of values above the range.
        above_range: Estimate,
        /// It needs one value.
        mean: Option<Estimate>,
        /// The sample standard deviation, which needs two values.
        deviation: Option<Estimate>,
        /// Each quantile, by its level. It needs one value.
        quantiles: BTreeMap<String, Estimate>,
    },
    /// Those of a column with `categories`.
    Categorical {
        /// The count of each category.
        categories: BTreeMap<String, Estimate>,
        /// The number of values in no category.
        other: Estimate,
        /// The number of missing values.
        missing: Estimate,
    },
}

/// Maps a range to the integers from `-radius` to `radius`.
struct Grid {
    /// A power of two, so multiplying by it is exact.
    steps_per_unit: f64,
    center: i128,
    radius: f64,
}

impl Grid {
    fn new([minimum, maximum]: [f64; 2]) -> Self {
        let mut steps_per_unit = 1.0;
        while maximum.max(-minimum) * steps_per_unit < (1_u128 << (2 * LIMB_BITS - 1)) as f64 {
            steps_per_unit *= 2.0;
        }
        let [low, high] = [minimum, maximum].map(|end| (end * steps_per_unit) as i128);
        let center = (low + high) / 2;
        Self {
            steps_per_unit,
            center,
            radius: ((high - center).max(center - low) as f64).next_up(),
        }
    }

    /// Returns the sum of the steps from the center to each of `values`, and that of their squares.
    fn sum_moments(&self, values: impl Iterator<Item = f64>) -> [IBig; 2] {
        let (mut sum, mut parts) = (0, [0_i128; 3]);
        for value in values {
            let steps = (value * self.steps_per_unit) as i128 - self.center;
            let (high, low) = (steps >> LIMB_BITS, steps & ((1 << LIMB_BITS) - 1));
            sum += steps;
            parts = [
                parts[0] + high * high,
                parts[1] + 2 * high * low,
                parts[2] + low * low,
            ];
        }
        let squares = (parts.iter()).fold(IBig::ZERO, |total, &part| (total << LIMB_BITS) + part);
        [sum.into(), squares]
    }

    /// Returns the mean and the sample standard deviation. It subtracts exactly, since the two terms can be nearly equal.
    fn estimate_moments(
        &self,
        (count, count_deviation): (f64, f64),
        sums: [&GroupSum; 2],
    ) -> [Option<Estimate>; 2] {
        let Some(exact_count) = RBig::try_from(count).ok().filter(|_| count >= 1.0) else {
            return [None; 2];
        };
        let [first, second] = sums.map(|sum| {
            RBig::from_parts(sum.scaled_values[0].clone(), sum.scale.into()) / &exact_count
        });
        let mean = (&first + RBig::from(self.center)).to_f64().value();
        let variance = (&second - &first * &first).to_f64().value();
        let [first, second] = [first, second].map(|moment| moment.to_f64().value());
        // Fieller's interval has every mean that the noisy sum and count allow. If the count may be 0, that is any.
        let share = (INTERVAL_DEVIATIONS * count_deviation / count).powi(2);
        let sum_deviation =
            (sums[0].deviation * (1.0 - share).sqrt()).hypot(first * count_deviation);
        let [low, high] = [-1.0, 1.0].map(|sign| match share < 1.0 {
            true => {
                mean + (first * share + sign * INTERVAL_DEVIATIONS * sum_deviation / count)
                    / (1.0 - share)
            }
            false => sign * f64::INFINITY,
        });
        // This is the error of the linear terms in the three independent noises.
        let variance_error = (sums[1].deviation.hypot(2.0 * first * sums[0].deviation))
            .hypot((2.0 * first * first - second) * count_deviation)
            / count;
        let to_deviation = |variance: f64| {
            let variance = variance.clamp(0.0, self.radius * self.radius);
            (variance * count / (count - 1.0)).sqrt() / self.steps_per_unit
        };
        [
            Some(
                Estimate {
                    value: mean,
                    low,
                    high,
                }
                .map(|it| it / self.steps_per_unit),
            ),
            (count >= 2.0)
                .then(|| Estimate::from_deviation(variance, variance_error).map(to_deviation)),
        ]
    }
}

impl ColumnSpec {
    /// Returns whether the column's values are [`Column::Texts`].
    pub fn has_texts(&self) -> bool {
        matches!(
            self.categories.first(),
            Some(Category::Id(_) | Category::Text(_))
        )
    }

    /// Returns whether the categories are [`Category::Id`].
    pub fn has_ids(&self) -> bool {
        matches!(self.categories.first(), Some(Category::Id(_)))
    }

    /// Turns the parsed integers into [`Category::Number`], unless one of them needs [`Category::Id`].
    pub(crate) fn resolve_categories(&mut self) -> Result<(), QueryError> {
        let is_id = |it: &Category| matches!(it, Category::Id(_));
        let is_long = |it: &Category| matches!(*it, Category::Id(id) if (id as f64).abs() >= MIN_INEXACT_INTEGER);
        if !(self.categories.iter().all(is_id) && self.categories.iter().any(is_long)) {
            for category in &mut self.categories {
                if let Category::Id(id) = *category {
                    *category = Category::Number(id as f64);
                }
            }
        }
        self.check_exact_categories()
    }

    fn validate(&self) -> Result<(), QueryError> {
        ensure!(
            self.range.is_some() == self.categories.is_empty(),
            "expected either `range = [MINIMUM, MAXIMUM]` or a non-empty list `categories`"
        );
        let Some([minimum, maximum]) = self.range else {
            ensure!(
                self.quantiles.is_empty() && self.resolution.is_none(),
                "quantiles and resolution need a range, and do not apply to categories"
            );
            let mut names = std::collections::BTreeSet::new();
            for category in &self.categories {
                let name = match category {
                    Category::Number(number) if number.is_finite() && !self.has_texts() => {
                        (number + 0.0).to_string()
                    }
                    Category::Text(text) if self.has_texts() && !self.has_ids() => text.clone(),
                    Category::Id(id) if self.has_ids() => id.to_string(),
                    _ => {
                        return Err(QueryError(
                            "categories must be all texts or all finite numbers".into(),
                        ));
                    }
                };
                ensure!(names.insert(name), "categories has {category} twice");
            }
            return Ok(());
        };
        ensure!(
            maximum - minimum >= 1.0 / MAX_MAGNITUDE && maximum.max(-minimum) <= MAX_MAGNITUDE,
            "range is [{minimum}, {maximum}]; expected a minimum below the maximum, both from -1e18 to 1e18"
        );
        for level in &self.quantiles {
            ensure!(
                (0.0..=1.0).contains(level),
                "quantiles has {level}; expected 0 to 1"
            );
        }
        let resolution = self.resolution.unwrap_or(1.0);
        ensure!(
            (1.0 / MAX_MAGNITUDE..=MAX_MAGNITUDE).contains(&resolution),
            "resolution is {resolution}; expected 1e-18 to 1e18"
        );
        Ok(())
    }

    /// It is no part of [`Self::validate`], since the stored results of such queries must stay readable.
    fn check_exact_categories(&self) -> Result<(), QueryError> {
        for category in &self.categories {
            ensure!(
                !matches!(category, Category::Number(it) if it.abs() >= MIN_INEXACT_INTEGER),
                "categories has a number of about {category}, which cannot be told from its neighbors; from 2^53 on, expected a list of only 64-bit integers, or of texts"
            );
        }
        Ok(())
    }

    fn create_buckets(&self) -> Option<Buckets> {
        let range = self.range.filter(|_| !self.quantiles.is_empty())?;
        let resolution = (self.resolution).unwrap_or(((range[1] - range[0]) / 1e6).min(0.01));
        Some(Buckets::new(range, resolution))
    }

    /// The groups are the counts of missing, low, high and other values, the sum, the sum of squares and any histogram.
    /// Those of categories are the counts of missing values, of others and of each category.
    fn list_groups(&self, max_records: u64) -> Vec<Group> {
        let Some(range) = self.range else {
            return vec![Group::from_counts(2 + self.categories.len(), max_records)];
        };
        let radius = Grid::new(range).radius;
        let moments = [radius, (radius * radius).next_up()].map(|sensitivity| Group {
            length: 1,
            max_value: (sensitivity * max_records as f64).next_up(),
            sensitivity,
        });
        let histogram = self.create_buckets();
        let histogram = histogram.map(|it| Group::from_counts(it.count_buckets(), max_records));
        let counts = [Group::from_counts(4, max_records)];
        counts.into_iter().chain(moments).chain(histogram).collect()
    }

    fn encode(&self, column: &Column) -> Result<Vec<IBig>, QueryError> {
        self.check_exact_categories()?;
        let category_count = 2 + self.categories.len();
        let categories = self.categories.iter().zip(2..);
        match (column, self.range) {
            (Column::Numbers(values), Some(range @ [minimum, maximum])) => {
                let classify = |&value: &f64| {
                    let classes = [value.is_nan(), value < minimum, value > maximum];
                    classes.iter().position(|&holds| holds).unwrap_or(3)
                };
                let mut answer = count_indexes(4, values.iter().map(classify));
                let present = values.iter().filter(|value| !value.is_nan());
                let clamped = present.map(|value| value.clamp(minimum, maximum));
                answer.extend(Grid::new(range).sum_moments(clamped.clone()));
                if let Some(buckets) = self.create_buckets() {
                    let indexes = clamped.map(|value| buckets.find_bucket(value));
                    answer.extend(count_indexes(buckets.count_buckets(), indexes));
                }
                Ok(answer)
            }
            (Column::Numbers(values), None) if !self.has_texts() => {
                let get_key = |number: f64| (number + 0.0).to_bits();
                let indexes = BTreeMap::from_iter(categories.filter_map(|it| match it {
                    (Category::Number(number), index) => Some((get_key(*number), index)),
                    _ => None,
                }));
                let classify = |&value: &f64| {
                    (indexes.get(&get_key(value)).copied()).unwrap_or((!value.is_nan()).into())
                };
                Ok(count_indexes(category_count, values.iter().map(classify)))
            }
            (Column::Texts(values), None) if self.has_texts() => {
                let indexes = BTreeMap::from_iter(categories.map(|(it, at)| (it.to_string(), at)));
                let classify = |value: &Option<String>| {
                    (value.as_ref()).map_or(0, |text| indexes.get(text).copied().unwrap_or(1))
                };
                Ok(count_indexes(category_count, values.iter().map(classify)))
            }
            (Column::Numbers(_), _) => Err(QueryError("it has numbers; expected texts".into())),
            (Column::Texts(_), _) => Err(QueryError("it has texts; expected numbers".into())),
        }
    }

    fn decode<'a>(&self, sums: &mut impl Iterator<Item = &'a GroupSum>) -> ColumnStats {
        let mut take_sum = || {
            sums.next()
                .expect("the layout has the groups of each column")
        };
        let tally = take_sum();
        let counts = tally.to_floats();
        let estimate_count = |count, deviation| {
            Estimate::from_deviation(count, deviation).map(|it| it.max(0.0).round())
        };
        let get_count = |index: usize| estimate_count(counts[index], tally.deviation);
        let Some(range @ [minimum, maximum]) = self.range else {
            let categories = self.categories.iter().zip(2..);
            return ColumnStats::Categorical {
                categories: (categories.map(|(it, at)| (it.to_string(), get_count(at)))).collect(),
                other: get_count(1),
                missing: get_count(0),
            };
        };
        let count = (counts[1..].iter().sum(), tally.deviation * 3_f64.sqrt());
        let [mean, deviation] = Grid::new(range).estimate_moments(count, [take_sum(), take_sum()]);
        let mut quantiles = BTreeMap::new();
        if let Some(buckets) = self.create_buckets() {
            let histogram = take_sum();
            let counts = histogram.to_floats();
            for &level in self.quantiles.iter().filter(|_| mean.is_some()) {
                let quantile = buckets.estimate_quantile(&counts, histogram.deviation, level);
                quantiles.insert(level.to_string(), quantile);
            }
        }
        ColumnStats::Numeric {
            count: estimate_count(count.0, count.1),
            missing: get_count(0),
            below_range: get_count(1),
            above_range: get_count(2),
            mean: mean.map(|mean| mean.map(|it| it.clamp(minimum, maximum))),
            deviation,
            quantiles,
        }
    }
}

/// Returns how often each index below `length` is in `indexes`.
pub(crate) fn count_indexes(length: usize, indexes: impl Iterator<Item = usize>) -> Vec<IBig> {
    let mut counts = vec![0_u64; length];
    indexes.for_each(|index| counts[index] += 1);
    counts.into_iter().map(IBig::from).collect()
}

pub(crate) fn name_column(name: &str) -> impl Fn(QueryError) -> QueryError {
    move |error| QueryError(format!("column {name:?}: {error}"))
}

impl Stats {
    pub(crate) fn validate(&self) -> Result<(), QueryError> {
        ensure!(
            !self.0.is_empty(),
            "no column is named; expected tables such as [columns.amount]"
        );
        (self.0.iter()).try_for_each(|(name, spec)| spec.validate().map_err(name_column(name)))
    }

    pub(crate) fn resolve_categories(&mut self) -> Result<(), QueryError> {
        (self.0.iter_mut())
            .try_for_each(|(name, it)| it.resolve_categories().map_err(name_column(name)))
    }

    pub(crate) fn list_groups(&self, max_records: u64) -> Vec<Group> {
        (self
            .0
            .values()
            .flat_map(|spec| spec.list_groups(max_records)))
        .collect()
    }

    pub(crate) fn encode(
        &self,
        columns: &BTreeMap<String, Column>,
    ) -> Result<Vec<IBig>, QueryError> {
        let (mut values, mut first) = (Vec::new(), None);
        for (name, spec) in &self.0 {
            let column = columns.get(name);
            let column =
                column.ok_or_else(|| QueryError(format!("the data has no column {name:?}")))?;
            let (first_name, row_count) = *first.get_or_insert((name, column.count_rows()));
            ensure!(
                column.count_rows() == row_count,
                "column {name:?} has {} rows, but column {first_name:?} has {row_count}",
                column.count_rows()
            );
            values.extend(spec.encode(column).map_err(name_column(name))?);
        }
        Ok(values)
    }

    pub(crate) fn decode(&self, sums: &[GroupSum]) -> BTreeMap<String, ColumnStats> {
        let sums = &mut sums.iter();
        (self
            .0
            .iter()
            .map(|(name, spec)| (name.clone(), spec.decode(sums))))
        .collect()
    }
}
