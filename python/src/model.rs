//! Models, and tensors as they cross the language boundary.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::PathBuf,
    sync::Arc,
};

use proofgate_client::{LoadRecords, write_output_file};
use proofgate_core::Digest;
use proofgate_model::{
    Declaration, ImportOptions, Normalization, Spread, TensorRole, TensorView,
    with_default_float_environment,
};
use pyo3::{prelude::*, pybacked::PyBackedBytes, types::PyByteArray};
use serde::de::{DeserializeOwned, value::StrDeserializer};

use crate::errors::{InvalidTensorError, convert_error};

/// The name, the safetensors dtype, the shape and the row-major little-endian data.
pub type Tensor<Data> = (String, String, Vec<usize>, Data);

fn parse_variant<T: DeserializeOwned>(name: &str, text: &str) -> PyResult<T> {
    T::deserialize(StrDeserializer::<serde::de::value::Error>::new(text))
        .map_err(|error| InvalidTensorError::new_err(format!("tensor {name:?}: {error}")))
}

fn parse_roles(roles: Vec<(String, String)>) -> PyResult<Vec<(String, Declaration)>> {
    (roles.into_iter())
        .map(|(pattern, role)| Ok((pattern, role.parse().map_err(convert_error)?)))
        .collect()
}

pub fn view_tensors(tensors: &[Tensor<PyBackedBytes>]) -> PyResult<Vec<TensorView<'_>>> {
    let views = tensors.iter().map(|(name, dtype, shape, data)| {
        let dtype = parse_variant(name, dtype)?;
        Ok(TensorView::new(name, dtype, shape.clone(), data))
    });
    views.collect()
}

#[pyclass(frozen, module = "proofgate._native")]
pub struct Model(pub Arc<proofgate_model::Model>);

#[pymethods]
impl Model {
    /// `statistics` has the names of a mean and its variance. The rest is as in [`ImportOptions`].
    #[new]
    #[allow(clippy::too_many_arguments, reason = "Python passes them by keyword")]
    fn new(
        py: Python<'_>,
        tensors: Vec<Tensor<PyBackedBytes>>,
        excluded_patterns: Vec<String>,
        roles: Vec<(String, String)>,
        kinds: BTreeMap<String, String>,
        labels: BTreeMap<String, String>,
        base: BTreeMap<String, String>,
        excluded_names: BTreeSet<String>,
        parameter_names: BTreeSet<String>,
        buffer_names: BTreeSet<String>,
        statistics: Vec<(String, String)>,
        tied: BTreeMap<String, String>,
        is_ordered: bool,
    ) -> PyResult<Self> {
        let views = view_tensors(&tensors)?;
        let statistics = statistics
            .into_iter()
            .map(|(mean, variance)| Normalization {
                mean: Some(mean),
                spread: Some(Spread::Variance(variance)),
            });
        let kinds =
            (kinds.iter()).map(|(name, kind)| Ok((name.clone(), parse_variant(name, kind)?)));
        let options = ImportOptions {
            excluded_patterns,
            roles: parse_roles(roles)?,
            kinds: kinds.collect::<PyResult<_>>()?,
            labels,
            base,
            excluded_names,
            parameter_names,
            buffer_names,
            statistics: statistics.collect(),
            tied,
            is_ordered,
        };
        let model = py.detach(|| {
            with_default_float_environment(|| {
                proofgate_model::Model::from_tensors_with(&views, &options)
            })
        });
        Ok(Self(Arc::new(model.map_err(convert_error)?)))
    }

    /// Returns a model with the values of `tensors`, and this one's roles besides the declared ones.
    fn rewrite(
        &self,
        py: Python<'_>,
        tensors: Vec<Tensor<PyBackedBytes>>,
        excluded_patterns: Vec<String>,
        roles: Vec<(String, String)>,
    ) -> PyResult<Self> {
        let views = view_tensors(&tensors)?;
        let options = ImportOptions {
            excluded_patterns,
            roles: parse_roles(roles)?,
            ..ImportOptions::default()
        };
        let model =
            py.detach(|| with_default_float_environment(|| self.0.rewrite(views, &options)));
        Ok(Self(Arc::new(model.map_err(convert_error)?)))
    }

    /// As in [`proofgate_model::Model::check_private_copies`].
    fn check_private_copies(
        &self,
        py: Python<'_>,
        tensors: Vec<Tensor<PyBackedBytes>>,
        skipped_names: BTreeSet<String>,
    ) -> PyResult<()> {
        let views = view_tensors(&tensors)?;
        py.detach(|| self.0.check_private_copies(&views, &skipped_names))
            .map_err(convert_error)
    }

    fn save_load_record(
        &self,
        py: Python<'_>,
        directory: PathBuf,
        record: Option<&str>,
    ) -> PyResult<()> {
        py.detach(|| LoadRecords::new(&directory, Digest(self.0.get_hash())).save(record))
            .map_err(convert_error)
    }

    fn read_load_records(
        &self,
        py: Python<'_>,
        directory: PathBuf,
    ) -> PyResult<Option<Vec<String>>> {
        py.detach(|| LoadRecords::new(&directory, Digest(self.0.get_hash())).read())
            .map_err(convert_error)
    }

    fn compute_hash(&self, py: Python<'_>) -> String {
        py.detach(|| Digest(self.0.get_hash()).to_string())
    }

    fn to_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }

    /// Replaces the regular file at `path` atomically.
    fn write_file(&self, py: Python<'_>, path: PathBuf) -> io::Result<()> {
        py.detach(|| write_output_file(&path, self.0.as_bytes()))
            .map_err(|error| {
                let message = format!("cannot write {}: {error}", path.display());
                io::Error::new(error.kind(), message)
            })
    }

    fn list_names(&self) -> Vec<String> {
        let tensors = self.0.get_tensors().into_iter();
        tensors.map(|tensor| tensor.name.into_owned()).collect()
    }

    fn get_order(&self) -> Option<Vec<&str>> {
        self.0.get_order()
    }

    fn get_role(&self, name: &str) -> PyResult<&'static str> {
        Ok(match self.0.get_role(name).map_err(convert_error)? {
            TensorRole::Trained => "trained",
            TensorRole::Statistic => "statistic",
            TensorRole::Frozen => "frozen",
            TensorRole::Local => "local",
        })
    }

    fn is_declared_local(&self, name: &str) -> bool {
        self.0.is_declared_local(name)
    }

    fn get_base_fingerprints(&self) -> &BTreeMap<String, String> {
        self.0.get_base_fingerprints()
    }

    fn get_labels(&self) -> &BTreeMap<String, String> {
        self.0.get_labels()
    }

    fn get_imported_dtype(&self, name: &str) -> Option<String> {
        Some(self.0.get_imported_dtype(name)?.to_string())
    }

    fn list_spread_names(&self) -> Vec<&str> {
        self.0.list_spread_names().collect()
    }

    fn get_ties(&self) -> &BTreeMap<String, String> {
        self.0.get_ties()
    }

    fn get_shape(&self, name: &str) -> PyResult<Vec<usize>> {
        Ok(self.0.get_tensor(name).map_err(convert_error)?.shape)
    }

    fn copy_tensor<'py>(
        &self,
        py: Python<'py>,
        name: &str,
    ) -> PyResult<Tensor<Bound<'py, PyByteArray>>> {
        let tensor = self.0.get_tensor(name).map_err(convert_error)?;
        let data = PyByteArray::new(py, tensor.data);
        Ok((name.into(), tensor.dtype.to_string(), tensor.shape, data))
    }
}
