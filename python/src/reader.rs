//! Reads promoted models.

use std::{ffi::OsString, path::PathBuf};

use proofgate_client::{ClientConfig, Session};
use pyo3::prelude::*;

use crate::{model::Model, runtime::run_call};

#[pyclass(frozen, module = "proofgate._native")]
pub struct Reader(Session);

#[pymethods]
impl Reader {
    #[new]
    fn new(py: Python<'_>, config_path: PathBuf, task: &str) -> PyResult<Self> {
        let open = async {
            let session = Session::open(&ClientConfig::load(&config_path)?)?;
            session.select_task(task).await
        };
        run_call(py, open).map(Self)
    }

    fn get_directory(&self) -> OsString {
        self.0.get_directory().into()
    }

    fn fetch_model(&self, py: Python<'_>, tag: &str) -> PyResult<PromotedModel> {
        run_call(py, self.0.get_promoted_model(tag)).map(PromotedModel)
    }

    fn await_model(&self, py: Python<'_>, tag: &str, known_count: u64) -> PyResult<PromotedModel> {
        run_call(py, self.0.await_promoted_model(tag, known_count)).map(PromotedModel)
    }
}

#[pyclass(frozen, module = "proofgate._native")]
pub struct PromotedModel(pub proofgate_client::PromotedModel);

#[pymethods]
impl PromotedModel {
    #[new]
    fn new(
        py: Python<'_>,
        path: PathBuf,
        task: &str,
        tag: &str,
        consortium_path: PathBuf,
    ) -> PyResult<Self> {
        let read =
            async { proofgate_client::PromotedModel::read(&path, task, tag, &consortium_path) };
        run_call(py, read).map(Self)
    }

    fn get_model(&self) -> Model {
        Model(self.0.model.clone().into())
    }

    /// Returns the tag, the number, the round, the time and the approvers.
    fn get_record(&self) -> (String, u64, u64, u64, Vec<String>) {
        let record = &self.0.promotion.record.statement;
        (
            record.promotion.tag.clone(),
            record.number,
            record.promotion.round,
            record.unix_time_s,
            record.approvers.iter().map(ToString::to_string).collect(),
        )
    }

    fn write_files(&self, py: Python<'_>, path: PathBuf) -> PyResult<()> {
        run_call(py, async { self.0.write(&path) })
    }
}
