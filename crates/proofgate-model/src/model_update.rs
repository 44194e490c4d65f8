//! The difference between a bank's trained tensors and the model.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::constant_inputs::find_constant_inputs;
use crate::layout::UpdateRule;
use crate::levels::compare_falls;
use crate::tensor::{round_to_dtype, saturate_to_f32};
use crate::{Dtype, Fall, Model, ModelError, Moments, Normalization, TensorView};

/// What a bank contributes to a round, before clipping and quantization.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ModelUpdate {
    /// The trained tensors minus the model, in canonical order.
    pub weights: Vec<f32>,
    /// The model's and the bank's statistics, in canonical order. Empty means no change.
    pub statistics: Vec<[Moments; 2]>,
    /// For each entry of `statistics`, whether the layer's input may have been constant. Empty means that none was.
    pub constant_inputs: Vec<InputEvidence>,
    /// The bank's values of the metrics that the operator declared, by name.
    pub metrics: BTreeMap<String, f64>,
    /// Groups of ranges of `weights` that are equal both in the model and after training. They are
    /// rounded alike, so tied tensors that a file stored as separate copies stay equal.
    pub equal_ranges: Vec<Vec<Range<usize>>>,
}

/// What a bank's statistics show about the input of one channel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct InputEvidence {
    /// Whether version 2 of the rules takes the input for constant.
    pub is_constant: bool,
    /// What version 3 sends instead.
    pub fall: Fall,
    /// Whether the input is a hidden unit, whose change has no sparse part.
    pub is_hidden: bool,
}

impl From<Vec<f32>> for ModelUpdate {
    fn from(weights: Vec<f32>) -> Self {
        Self {
            weights,
            ..Self::default()
        }
    }
}

impl ModelUpdate {
    pub(crate) fn get_evidence(&self, channel_index: usize) -> InputEvidence {
        let evidence = self.constant_inputs.get(channel_index);
        evidence.copied().unwrap_or_default()
    }

    /// Gives each group of `equal_ranges` the rounding with the smallest norm among `values`, which
    /// are the quantized `weights`. Both bounds then still hold.
    pub(crate) fn equalize_rounding(&self, values: &mut [i16]) {
        for ranges in &self.equal_ranges {
            let compute_squared_norm = |range: &&Range<usize>| -> i64 {
                let values = values.get((*range).clone()).unwrap_or_default();
                values.iter().map(|&value| i64::from(value).pow(2)).sum()
            };
            let Some(source) = ranges.iter().min_by_key(compute_squared_norm) else {
                continue;
            };
            let get_weights = |range: &Range<usize>| self.weights.get(range.clone());
            for range in ranges {
                // The caller may have changed `weights` since the ranges were found.
                if get_weights(range).is_some() && get_weights(range) == get_weights(source) {
                    values.copy_within(source.clone(), range.start);
                }
            }
        }
    }
}

/// For each entry of a layout, the submitted tensor.
type Matches<'a> = Vec<Option<&'a TensorView<'a>>>;

impl Model {
    /// Compares `trained` with the model. It can have any order, needs only one name of a tied
    /// tensor, and can omit statistics and excluded tensors. Excluded values are ignored.
    ///
    /// An `F16` or `BF16` tensor is compared with the master weights rounded to that dtype, which
    /// is where its training started. Otherwise every update would include the rounding error, and
    /// would revert all earlier updates that are smaller than one step of the dtype.
    pub fn compute_update(&self, trained: &[TensorView]) -> Result<ModelUpdate, ModelError> {
        let matches = self.match_tensors(trained)?;
        self.check_private_copies(trained, &BTreeSet::new())?;
        let mut update = ModelUpdate::from(Vec::with_capacity(self.get_dimension()));
        let mut ranges_by_content = BTreeMap::<_, Vec<_>>::new();
        for (entry, tensor) in self.layout.entries.iter().zip(&matches) {
            if entry.update_rule != UpdateRule::Trained {
                continue;
            }
            let tensor = tensor.ok_or_else(|| ModelError::MissingTensor {
                name: entry.name.clone(),
            })?;
            let weights = self.get_data(entry).as_chunks().0;
            let start = update.weights.len();
            ranges_by_content
                .entry((weights, tensor.dtype, tensor.data))
                .or_default()
                .push(start..start + weights.len());
            tensor.visit_floats(|index, value| {
                let baseline = round_to_dtype(f32::from_le_bytes(weights[index]), tensor.dtype);
                let difference = saturate_to_f32(value - f64::from(baseline));
                update.weights.push(difference);
            })?;
        }
        let groups = ranges_by_content.into_values();
        update.equal_ranges = groups.filter(|ranges| ranges.len() > 1).collect();
        let mut hidden_flags = self.list_hidden_flags().into_iter();
        for layer in &self.layout.annotations.statistics {
            let (pairs, dtype) = self.compare_layer(layer, &matches)?;
            let evidence = (find_constant_inputs(&pairs, dtype).into_iter())
                .zip(compare_falls(&pairs, dtype))
                .zip(&mut hidden_flags)
                .map(|((is_constant, fall), is_hidden)| InputEvidence {
                    is_constant,
                    fall,
                    is_hidden,
                });
            update.constant_inputs.extend(evidence);
            update.statistics.extend(pairs);
        }
        Ok(update)
    }

    /// Returns the model's and the bank's statistics, and the dtype of the bank's variances.
    fn compare_layer(
        &self,
        layer: &Normalization,
        matches: &Matches,
    ) -> Result<(Vec<[Moments; 2]>, Dtype), ModelError> {
        let mut pairs: Vec<_> = self.read_layer(layer).map(|moments| [moments; 2]).collect();
        let find_tensor = |name| matches[self.layout.get_index(name)];
        if let Some(tensor) = layer.mean.as_deref().and_then(find_tensor) {
            tensor.visit_floats(|index, value| {
                let mean = &mut pairs[index][1].mean;
                if value as f32 != round_to_dtype(*mean, tensor.dtype) {
                    *mean = value as f32;
                }
            })?;
        }
        let mut dtype = Dtype::F32;
        if let Some(spread) = &layer.spread
            && let Some(tensor) = find_tensor(spread.get_name())
        {
            dtype = tensor.dtype;
            tensor.visit_spreads(|index, value| {
                let variance = &mut pairs[index][1].variance;
                if value as f32 != round_to_dtype(spread.to_value(*variance), tensor.dtype) {
                    *variance = spread.to_variance(value as f32);
                }
            })?;
        }
        Ok((pairs, dtype))
    }

    /// Matches by name and checks the shapes. A tied copy stands in for its source.
    fn match_tensors<'a>(&self, tensors: &'a [TensorView]) -> Result<Matches<'a>, ModelError> {
        let mut matches: Matches = vec![None; self.layout.entries.len()];
        let mut unknown_tensors = Vec::new();
        for tensor in tensors {
            tensor.count_elements()?;
            let Ok(index) = self.layout.find_index(&tensor.name) else {
                unknown_tensors.push(tensor);
                continue;
            };
            let entry = &self.layout.entries[index];
            if matches[index].replace(tensor).is_some() {
                return Err(ModelError::DuplicateTensor {
                    name: entry.name.clone(),
                });
            }
            if !self.is_declared_local(&entry.name) {
                entry.check_shape(&tensor.shape)?;
            }
        }
        // A model can store a tied tensor under one name, while the framework exports it under all.
        for tensor in unknown_tensors {
            let mut known_tensors = matches.iter().flatten();
            if tensor.is_constant() || !known_tensors.any(|known| known.has_values_of(tensor)) {
                return Err(ModelError::UnknownTensor {
                    name: tensor.name.to_string(),
                });
            }
        }
        for (index, entry) in self.layout.entries.iter().enumerate() {
            if let UpdateRule::Tied { source_index } = entry.update_rule
                && let Some(copy) = matches[index]
            {
                copy.check_tie(matches[source_index].get_or_insert(copy))?;
            }
        }
        Ok(matches)
    }
}
