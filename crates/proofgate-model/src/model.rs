//! A model: named tensors, each trained or excluded, backed by their canonical encoding.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;

use crate::exclusion::select_excluded_names;
use crate::hashed_bytes::HashedBytes;
use crate::layout::{Entry, Layout, read_excluded_names};
use crate::tensor::{parse_safetensors, read_f32_values, round_to_dtype, saturate_to_f32};
use crate::{Dtype, ModelError, TensorView};

/// An immutable model. Cloning copies no tensor data.
///
/// Trained tensors are finite `F32` master weights, whatever dtype they were imported from.
/// Excluded tensors keep their imported dtype and bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct Model {
    canonical: HashedBytes,
    layout: Arc<Layout>,
}

impl Model {
    /// Creates an initial model from any safetensors file, by the rules of [`Self::from_tensors`].
    /// A file that proofgate wrote also keeps its exclusions.
    pub fn import(safetensors: &[u8], excluded_patterns: &[String]) -> Result<Self, ModelError> {
        let (header, tensors) = parse_safetensors(safetensors)?;
        let mut excluded_names = select_excluded_names(&tensors, excluded_patterns)?;
        excluded_names.extend(read_excluded_names(&header)?.unwrap_or_default());
        Self::encode_tensors(&tensors, &excluded_names)
    }

    /// Creates an initial model from tensors in any order.
    ///
    /// Excludes integer and boolean tensors, running statistics, and each tensor whose whole name
    /// matches a pattern (`*`: any characters, `?`: one). A pattern without a match is an error.
    pub fn from_tensors(
        tensors: &[TensorView],
        excluded_patterns: &[String],
    ) -> Result<Self, ModelError> {
        Self::encode_tensors(tensors, &select_excluded_names(tensors, excluded_patterns)?)
    }

    /// Creates a model with one trained tensor called `weights`.
    pub fn from_flat(values: &[f32]) -> Result<Self, ModelError> {
        let data: Vec<u8> = values
            .iter()
            .flat_map(|value| value.to_le_bytes())
            .collect();
        Self::from_tensors(
            &[TensorView::new(
                "weights",
                Dtype::F32,
                vec![values.len()],
                &data,
            )],
            &[],
        )
    }

    fn encode_tensors(
        tensors: &[TensorView],
        excluded_names: &BTreeSet<String>,
    ) -> Result<Self, ModelError> {
        let layout = Layout::new(tensors, excluded_names)?;
        let mut file = layout.header.clone();
        file.resize(layout.file_length, 0);
        for tensor in tensors {
            let entry = &layout.entries[layout.find_index(&tensor.name)?];
            let data = &mut file[layout.get_file_range(entry)];
            if entry.is_trained {
                let weights = data.as_chunks_mut().0;
                tensor
                    .visit_floats(|index, value| weights[index] = (value as f32).to_le_bytes())?;
            } else {
                data.copy_from_slice(tensor.data);
            }
        }
        // Decoding applies the header size limit, so every model that exists can be decoded.
        Self::decode(file.into())
    }

    /// Decodes the output of [`Self::as_bytes`] without copying it. Refuses any other encoding,
    /// so that a model has exactly one hash.
    pub fn decode(canonical: Bytes) -> Result<Self, ModelError> {
        let (header, tensors) = parse_safetensors(&canonical)?;
        let excluded_names = read_excluded_names(&header)?.ok_or_else(|| {
            ModelError::NotCanonical("the header has no proofgate.version".into())
        })?;
        let layout = Layout::new(&tensors, &excluded_names)?;
        if !canonical.starts_with(&layout.header) {
            return Err(ModelError::NotCanonical(
                "the header differs from the canonical header of its tensors".into(),
            ));
        }
        for tensor in tensors
            .iter()
            .filter(|tensor| !excluded_names.contains(&*tensor.name))
        {
            tensor.visit_floats(|_, _| ())?;
        }
        Ok(Self {
            canonical: HashedBytes::new(canonical),
            layout: Arc::new(layout),
        })
    }

    /// Returns the canonical encoding, which is a valid safetensors file.
    pub fn as_bytes(&self) -> &Bytes {
        self.canonical.as_bytes()
    }

    /// Returns the SHA-256 digest of [`Self::as_bytes`], computed once.
    pub fn get_hash(&self) -> [u8; 32] {
        self.canonical.get_hash()
    }

    /// Returns the number of trained coordinates.
    pub fn get_dimension(&self) -> usize {
        self.layout.weights.len() / size_of::<f32>()
    }

    /// Returns all tensors, trained and excluded, sorted by name.
    pub fn get_tensors(&self) -> Vec<TensorView<'_>> {
        self.layout
            .entries
            .iter()
            .map(|entry| {
                TensorView::new(
                    &entry.name,
                    entry.dtype,
                    entry.shape.clone(),
                    self.get_data(entry),
                )
            })
            .collect()
    }

    /// Returns false for an excluded tensor and for an unknown name.
    pub fn is_trained(&self, name: &str) -> bool {
        self.layout
            .find_index(name)
            .is_ok_and(|index| self.layout.entries[index].is_trained)
    }

    /// Returns the trained coordinates in canonical order: tensors by name, elements row-major.
    pub fn to_flat(&self) -> Vec<f32> {
        read_f32_values(&self.as_bytes()[self.layout.weights.clone()]).collect()
    }

    /// Returns `trained - self` in canonical order. `trained` can have any order, and can omit
    /// excluded tensors, whose values are ignored.
    ///
    /// An `F16` or `BF16` tensor is compared with the master weights rounded to that dtype, which
    /// is where its training started. Otherwise every update would include the rounding error, and
    /// would revert all earlier updates that are smaller than one step of the dtype.
    pub fn compute_update(&self, trained: &[TensorView]) -> Result<Vec<f32>, ModelError> {
        let mut update = Vec::with_capacity(self.get_dimension());
        for (entry, tensor) in self.layout.entries.iter().zip(self.match_tensors(trained)?) {
            if !entry.is_trained {
                continue;
            }
            let tensor = tensor.ok_or_else(|| ModelError::MissingTensor {
                name: entry.name.clone(),
            })?;
            let weights = self.get_data(entry).as_chunks().0;
            tensor.visit_floats(|index, value| {
                let baseline = round_to_dtype(f32::from_le_bytes(weights[index]), tensor.dtype);
                update.push(saturate_to_f32(value - f64::from(baseline)));
            })?;
        }
        Ok(update)
    }

    /// Returns, for each entry of the layout, the tensor with the same name and shape.
    fn match_tensors<'a>(
        &self,
        tensors: &'a [TensorView],
    ) -> Result<Vec<Option<&'a TensorView<'a>>>, ModelError> {
        let mut matches = vec![None; self.layout.entries.len()];
        for tensor in tensors {
            let index = self.layout.find_index(&tensor.name)?;
            let Entry { name, shape, .. } = &self.layout.entries[index];
            if matches[index].replace(tensor).is_some() {
                return Err(ModelError::DuplicateTensor { name: name.clone() });
            }
            if tensor.shape != *shape {
                return Err(ModelError::ShapeMismatch {
                    name: name.clone(),
                    expected: shape.clone(),
                    actual: tensor.shape.clone(),
                });
            }
            tensor.count_elements()?;
        }
        Ok(matches)
    }

    fn get_data(&self, entry: &Entry) -> &[u8] {
        &self.as_bytes()[self.layout.get_file_range(entry)]
    }

    /// Returns a copy whose trained coordinates `modify` has changed. They must remain finite.
    pub(crate) fn modify_weights(&self, modify: impl FnOnce(&mut [[u8; 4]])) -> Self {
        let mut file = self.as_bytes().to_vec();
        modify(file[self.layout.weights.clone()].as_chunks_mut().0);
        Self {
            canonical: HashedBytes::new(file),
            layout: Arc::clone(&self.layout),
        }
    }
}

impl fmt::Debug for Model {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Model")
            .field("tensor_count", &self.layout.entries.len())
            .field("dimension", &self.get_dimension())
            .finish_non_exhaustive()
    }
}
