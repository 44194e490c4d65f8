//! Finds a private tensor in a shared one by its values, where no memory shows that they are tied.

use std::collections::BTreeSet;

use crate::tensor::{read_f32_values, round_to_dtype};
use crate::{Model, ModelError, TensorRole, TensorView};

/// Fewer distinct values can be equal by chance, as after one step of Adam from equal values.
const MIN_DISTINCT_COUNT: usize = 4;

impl Model {
    /// Fails if a changed shared tensor of `trained` is a copy of a private one, also transposed or
    /// reshaped, or if one is a range of the other's rows or columns. The private tensors are those
    /// that are declared local, and `skipped_names`, which the model need not have.
    ///
    /// Vectors, and tensors that are constant in the model, are exempt: the biases of two branches that
    /// are added start equal and get equal gradients.
    pub fn check_private_copies(
        &self,
        trained: &[TensorView],
        skipped_names: &BTreeSet<String>,
    ) -> Result<(), ModelError> {
        let (private_tensors, other_tensors): (Vec<_>, Vec<_>) = (trained.iter())
            .partition(|it| self.is_declared_local(&it.name) || skipped_names.contains(&*it.name));
        for private in private_tensors {
            for shared in &other_tensors {
                if shared.shape.len() > 1
                    && is_copy(private, shared)?
                    && self.has_changed(shared)?
                    && !self.get_tensor(&shared.name)?.is_constant()
                {
                    return Err(ModelError::PrivateCopy {
                        name: shared.name.to_string(),
                        private_name: private.name.to_string(),
                    });
                }
            }
        }
        Ok(())
    }

    /// Returns whether [`Self::compute_update`] would take a change from `tensor`.
    pub fn has_changed(&self, tensor: &TensorView) -> Result<bool, ModelError> {
        let Ok(TensorRole::Trained | TensorRole::Statistic) = self.get_role(&tensor.name) else {
            return Ok(false);
        };
        let mut own_values = read_f32_values(self.get_tensor(&tensor.name)?.data);
        let mut has_changed = false;
        tensor.visit_floats(|_, value| {
            let start = (own_values.next()).map(|it| f64::from(round_to_dtype(it, tensor.dtype)));
            has_changed |= start != Some(value);
        })?;
        Ok(has_changed)
    }
}

fn is_copy(first: &TensorView, second: &TensorView) -> Result<bool, ModelError> {
    let (mut small, mut large) = (Matrix::new(first)?, Matrix::new(second)?);
    if small.data.len() > large.data.len() {
        (small, large) = (large, small);
    }
    let reshaped = (small.data.len() == large.data.len()).then_some(Matrix {
        data: small.data,
        ..large
    });
    let mut views = [small, small.to_transposed()].into_iter().chain(reshaped);
    Ok(first.dtype == second.dtype && views.any(|view| large.contains_range(view)))
}

/// A tensor whose axes after the first are flattened.
#[derive(Clone, Copy)]
struct Matrix<'a> {
    data: &'a [u8],
    element_size: usize,
    shape: [usize; 2],
    /// In elements.
    strides: [usize; 2],
}

impl<'a> Matrix<'a> {
    fn new(tensor: &TensorView<'a>) -> Result<Self, ModelError> {
        let (element_count, row_count) = (tensor.count_elements()?, tensor.shape.first());
        let row_count = row_count.copied().unwrap_or(1);
        let column_count = element_count.checked_div(row_count).unwrap_or(0);
        Ok(Self {
            data: tensor.data,
            element_size: tensor.dtype.bitsize() / 8,
            shape: [row_count, column_count],
            strides: [column_count, 1],
        })
    }

    fn to_transposed(mut self) -> Self {
        self.shape.reverse();
        self.strides.reverse();
        self
    }

    fn get_element(&self, [row, column]: [usize; 2]) -> &'a [u8] {
        let index = row * self.strides[0] + column * self.strides[1];
        &self.data[index * self.element_size..][..self.element_size]
    }

    fn iterate_indices(self) -> impl Iterator<Item = [usize; 2]> {
        let [row_count, column_count] = self.shape;
        (0..row_count).flat_map(move |row| (0..column_count).map(move |column| [row, column]))
    }

    /// Returns whether `part` equals consecutive rows or consecutive columns.
    fn contains_range(&self, part: Self) -> bool {
        let (offset_count, step) = match [0, 1].map(|it| self.shape[it].checked_sub(part.shape[it]))
        {
            [Some(excess), Some(0)] => (excess + 1, [1, 0]),
            [Some(0), Some(excess)] => (excess + 1, [0, 1]),
            _ => return false,
        };
        // Comparing these first rejects an offset early, even in a table whose rows are mostly 0.
        let mut values = BTreeSet::new();
        let distinct = (part.iterate_indices()).filter(|&it| values.insert(part.get_element(it)));
        let probes = Vec::from_iter(distinct.take(MIN_DISTINCT_COUNT));
        let is_at_offset = |offset| {
            let mut indices = probes.iter().copied().chain(part.iterate_indices());
            indices.all(|index| {
                let own_index = [0, 1].map(|axis| index[axis] + offset * step[axis]);
                self.get_element(own_index) == part.get_element(index)
            })
        };
        probes.len() == MIN_DISTINCT_COUNT && (0..offset_count).any(is_at_offset)
    }
}
