//! The running statistics of normalization layers, and their names in the common frameworks.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::TensorView;

/// The running statistics of one channel of a normalization layer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Moments {
    /// Finite.
    pub mean: f32,
    /// Finite and at least 0.
    pub variance: f32,
}

impl Moments {
    /// Returns true if both values are finite and the variance is at least 0.
    pub(crate) fn is_valid(self) -> bool {
        self.mean.is_finite() && (0.0..=f32::MAX).contains(&self.variance)
    }
}

/// The names of one layer's statistics tensors, which have one shape.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Normalization {
    /// The running mean, or any other running average that can have either sign.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mean: Option<String>,
    /// The running spread.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spread: Option<Spread>,
}

/// The name of a tensor that holds a running spread, and its unit.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Spread {
    /// Variances.
    Variance(String),
    /// Standard deviations.
    Deviation(String),
}

impl Spread {
    pub(crate) fn get_name(&self) -> &str {
        let (Self::Variance(name) | Self::Deviation(name)) = self;
        name
    }

    pub(crate) fn to_variance(&self, value: f32) -> f32 {
        match self {
            Self::Variance(_) => value,
            Self::Deviation(_) => (value * value).min(f32::MAX),
        }
    }

    pub(crate) fn to_value(&self, variance: f32) -> f32 {
        match self {
            Self::Variance(_) => variance,
            Self::Deviation(_) => variance.sqrt(),
        }
    }
}

impl Normalization {
    pub(crate) fn list_names(&self) -> impl Iterator<Item = &str> {
        let spread = self.spread.as_ref().map(Spread::get_name);
        self.mean.as_deref().into_iter().chain(spread)
    }
}

/// Finds the normalization layers among floating-point `tensors`, by their names. Each of
/// `buffer_names` that belongs to no layer is averaged like a mean.
pub(crate) fn find_normalizations<'a>(
    tensors: impl IntoIterator<Item = &'a TensorView<'a>>,
    buffer_names: &BTreeSet<String>,
) -> BTreeSet<Normalization> {
    let mut unassigned: BTreeMap<&str, _> = tensors
        .into_iter()
        .map(|tensor| (&*tensor.name, tensor))
        .collect();
    let mut layers = BTreeSet::new();
    for mean in unassigned.clone().into_values() {
        let spread = list_partners(&mean.name).into_iter().find(|spread| {
            unassigned.get(spread.get_name()).is_some_and(|tensor| {
                tensor.shape == mean.shape && (is_running(&mean.name) || is_variance_like(tensor))
            })
        });
        if let Some(spread) = spread
            && unassigned.remove(&*mean.name).is_some()
        {
            unassigned.remove(spread.get_name());
            layers.insert(Normalization {
                mean: Some(mean.name.to_string()),
                spread: Some(spread),
            });
        }
    }
    unassigned.retain(|&name, _| is_running(name) || buffer_names.contains(name));
    for name in unassigned.into_keys() {
        let spread = match split_name(name).1.rsplit('_').next() {
            _ if !is_running(name) => None,
            Some("var" | "variance") => Some(Spread::Variance(name.into())),
            Some("std" | "stddev") => Some(Spread::Deviation(name.into())),
            _ => None,
        };
        let mean = spread.is_none().then(|| name.into());
        layers.insert(Normalization { mean, spread });
    }
    layers
}

/// Lists the tensors whose names pair them as a mean and a spread. `tensors` are sorted by name.
pub(crate) fn list_paired_names(tensors: &[TensorView]) -> impl Iterator<Item = String> {
    let has_tensor =
        |name: &str| (tensors.binary_search_by(|tensor| (*tensor.name).cmp(name))).is_ok();
    tensors.iter().flat_map(move |mean| {
        let spreads = list_partners(&mean.name).into_iter();
        spreads
            .filter(move |spread| has_tensor(spread.get_name()))
            .flat_map(|spread| [mean.name.to_string(), spread.get_name().to_owned()])
    })
}

/// Returns true if the name alone marks a running statistic, as in PyTorch, Keras and Flax Linen.
pub(crate) fn is_running(name: &str) -> bool {
    let (scope, variable, _) = split_name(name);
    ["running_", "moving_"]
        .iter()
        .any(|prefix| variable.starts_with(prefix))
        || scope.split(['.', '/']).any(|part| part == "batch_stats")
}

/// Returns true if `name` is in the excluded pair of a mean and a variance of a batch normalization of
/// Flax NNX or Haiku. Any other pair can be constant, as in an input scaler. `get_tensor` returns a
/// tensor, and whether it is excluded.
pub(crate) fn is_batch_statistic<'a>(
    name: &str,
    get_tensor: impl Fn(&str) -> Option<(TensorView<'a>, bool)>,
) -> bool {
    // Flax Linen lists what an optimizer changes under `params`.
    if split_name(name)
        .0
        .split(['.', '/'])
        .any(|part| part == "params")
    {
        return false;
    }
    let own_means = ["var", "variance"].into_iter().filter_map(|ending| {
        let (prefix, suffix) = name.rsplit_once(ending)?;
        Some(format!("{prefix}mean{suffix}"))
    });
    let is_in_batch_normalization = |mean: &TensorView| {
        let is_sibling_excluded = |variable: &str| {
            let (prefix, suffix) = mean.name.rsplit_once("mean")?;
            let (tensor, is_excluded) = get_tensor(&format!("{prefix}{variable}{suffix}"))?;
            (tensor.shape == mean.shape).then_some(is_excluded)
        };
        // A scaler of scikit-learn has a constant `scale` too, but no `bias`.
        mean.name.contains("mean_ema")
            || is_sibling_excluded("scale")
                .is_some_and(|is_excluded| !is_excluded || is_sibling_excluded("bias").is_some())
    };
    own_means.chain([name.to_owned()]).any(|mean_name| {
        list_partners(&mean_name).iter().any(|spread| {
            let names = [&mean_name, spread.get_name()];
            names.contains(&name)
                && matches!(names.map(&get_tensor), [Some((mean, true)), Some((variance, true))]
                    if mean.shape == variance.shape
                        && is_variance_like(&variance)
                        && is_in_batch_normalization(&mean))
        })
    })
}

/// Returns the names that the spread of the mean called `name` can have.
fn list_partners(name: &str) -> Vec<Spread> {
    // Haiku stores `mean_ema/average` and `var_ema/average`.
    if let Some((scope, variable)) = name.rsplit_once("mean_ema") {
        return vec![Spread::Variance(format!("{scope}var_ema{variable}"))];
    }
    let (scope, variable, suffix) = split_name(name);
    let Some(prefix) = variable.strip_suffix("mean") else {
        return Vec::new();
    };
    let rename = |ending| format!("{scope}{prefix}{ending}{suffix}");
    let mut partners = Vec::from(["var", "variance"].map(rename).map(Spread::Variance));
    // Elsewhere, `mean` and `std` are usually the parameters of a distribution.
    if is_running(name) {
        partners.extend(["std", "stddev"].map(rename).map(Spread::Deviation));
    }
    partners
}

/// Splits `name` into its scope, its variable, and the suffix that TensorFlow or Flax NNX appends.
pub(crate) fn split_name(name: &str) -> (&str, &str, &str) {
    let stem = [":0", ".value", "/value"]
        .iter()
        .find_map(|suffix| name.strip_suffix(suffix))
        .unwrap_or(name);
    let (scope, variable) = stem.split_at(stem.rfind(['.', '/']).map_or(0, |index| index + 1));
    (scope, variable, &name[stem.len()..])
}

/// Distinguishes a variance from a trained log variance, which starts at 0 or has negative values.
fn is_variance_like(tensor: &TensorView) -> bool {
    let (mut minimum, mut maximum) = (0.0f64, 0.0f64);
    let result = tensor.visit_floats(|_, value| {
        (minimum, maximum) = (minimum.min(value), maximum.max(value));
    });
    result.is_ok() && minimum == 0.0 && maximum > 0.0
}
