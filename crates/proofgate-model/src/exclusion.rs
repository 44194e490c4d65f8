//! The rules that exclude a tensor from training.

use std::collections::BTreeSet;

use wildmatch::WildMatch;

use crate::{Dtype, ModelError, TensorView};

/// Returns the names of the tensors that are excluded by default or by one of `patterns`.
pub(crate) fn select_excluded_names(
    tensors: &[TensorView],
    patterns: &[String],
) -> Result<BTreeSet<String>, ModelError> {
    let mut excluded: Vec<_> = tensors
        .iter()
        .filter(|tensor| is_integer(tensor.dtype) || is_running_statistic(&tensor.name))
        .collect();
    for pattern in patterns {
        let matcher = WildMatch::new(pattern);
        let previous_count = excluded.len();
        excluded.extend(
            tensors
                .iter()
                .filter(|tensor| matcher.matches(&tensor.name)),
        );
        if excluded.len() == previous_count {
            return Err(ModelError::UnmatchedPattern {
                pattern: pattern.clone(),
            });
        }
    }
    Ok(excluded
        .iter()
        .map(|tensor| tensor.name.to_string())
        .collect())
}

fn is_integer(dtype: Dtype) -> bool {
    use Dtype::{BOOL, I8, I16, I32, I64, U8, U16, U32, U64};
    matches!(dtype, BOOL | I8 | I16 | I32 | I64 | U8 | U16 | U32 | U64)
}

/// Recognizes the normalization statistics of PyTorch, Keras and Flax.
fn is_running_statistic(name: &str) -> bool {
    let mut components = name.rsplit(['.', '/']);
    let last_component = components.next().unwrap_or_default();
    matches!(
        last_component,
        "running_mean" | "running_var" | "num_batches_tracked"
    ) || last_component.starts_with("moving_")
        || components.any(|component| component == "batch_stats")
}
