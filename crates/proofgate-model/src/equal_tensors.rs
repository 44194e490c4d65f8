//! Keeps trained tensors equal that the banks train alike, although a compact step rounds them in
//! different blocks.

use std::collections::BTreeMap;

use crate::compact_step::WeightCopy;
use crate::layout::UpdateRule;
use crate::{Model, ModelError, OptimizerState, StepResult};

impl StepResult {
    /// Gives trained tensors that are equal in `base`, in `state` and in `sum` the values and the remainders
    /// of the first. It changes only a compact step, and only from `rules_version` 3 on.
    pub fn equalize_tensors(
        self,
        rules_version: u32,
        base: &Model,
        state: &OptimizerState,
        sum: &[i32],
    ) -> Result<Self, ModelError> {
        let Some(step) = self.compact_step.as_ref().filter(|_| rules_version > 2) else {
            return Ok(self);
        };
        let remainders = self.optimizer_state.get_remainders();
        let (mut sources, mut copies, mut end) = (BTreeMap::new(), Vec::new(), 0);
        let entries = base.layout.entries.iter();
        for entry in entries.filter(|entry| entry.update_rule == UpdateRule::Trained) {
            let range = end..end + entry.range.len() / size_of::<f32>();
            end = range.end;
            let result = (self.model.get_data(entry), &remainders[range.clone()]);
            let vectors = state.list_vectors(base.get_dimension());
            let previous = Vec::from_iter(vectors.map(|vector| &vector[range.clone()]));
            let (source, source_result) = sources
                .entry((base.get_data(entry), &sum[range.clone()], previous))
                .or_insert((range.clone(), result));
            if *source_result != result {
                copies.push(WeightCopy {
                    source: source.clone(),
                    destination: range.start,
                });
            }
        }
        if copies.is_empty() {
            return Ok(self);
        }
        let step = step.append_copies(&copies);
        Ok(Self {
            model: step.apply_to(base)?,
            optimizer_state: self.optimizer_state.copy_remainders(&copies),
            compact_step: Some(step),
        })
    }
}
