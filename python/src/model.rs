//! Models, and tensors as they cross the language boundary.

use std::sync::Arc;

use proofgate_core::Digest;
use proofgate_model::{Dtype, TensorView};
use pyo3::{prelude::*, pybacked::PyBackedBytes, types::PyByteArray};
use serde::{Deserialize, de::value::StrDeserializer};

use crate::errors::{InvalidTensorError, convert_error};

/// The name, the safetensors dtype, the shape and the row-major little-endian data.
pub type Tensor<Data> = (String, String, Vec<usize>, Data);

pub fn view_tensors(tensors: &[Tensor<PyBackedBytes>]) -> PyResult<Vec<TensorView<'_>>> {
    let views = tensors.iter().map(|(name, dtype, shape, data)| {
        let dtype = Dtype::deserialize(StrDeserializer::<serde::de::value::Error>::new(dtype));
        let dtype = dtype
            .map_err(|error| InvalidTensorError::new_err(format!("tensor {name:?}: {error}")))?;
        Ok(TensorView::new(name, dtype, shape.clone(), data))
    });
    views.collect()
}

#[pyclass(frozen, module = "proofgate._native")]
pub struct Model(pub Arc<proofgate_model::Model>);

#[pymethods]
impl Model {
    #[new]
    fn new(
        py: Python<'_>,
        tensors: Vec<Tensor<PyBackedBytes>>,
        excluded_patterns: Vec<String>,
    ) -> PyResult<Self> {
        let views = view_tensors(&tensors)?;
        let model = py.detach(|| proofgate_model::Model::from_tensors(&views, &excluded_patterns));
        Ok(Self(Arc::new(model.map_err(convert_error)?)))
    }

    fn compute_hash(&self, py: Python<'_>) -> String {
        py.detach(|| Digest(self.0.get_hash()).to_string())
    }

    fn to_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }

    fn is_trained(&self, name: &str) -> bool {
        self.0.is_trained(name)
    }

    fn copy_tensors<'py>(&self, py: Python<'py>) -> Vec<Tensor<Bound<'py, PyByteArray>>> {
        let copy = |tensor: TensorView| {
            (
                tensor.name.into_owned(),
                tensor.dtype.to_string(),
                tensor.shape,
                PyByteArray::new(py, tensor.data),
            )
        };
        self.0.get_tensors().into_iter().map(copy).collect()
    }
}
