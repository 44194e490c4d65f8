//! The checks of `python -m proofgate doctor`.

use std::path::PathBuf;

use proofgate_client::doctor::{self, DEFAULT_STEP_TIMEOUT};
use proofgate_core::duration::parse_duration;
use pyo3::prelude::*;

use crate::{errors::ConfigurationError, runtime::run_call};

/// Returns the output, and whether no problem would cost a round.
#[pyfunction]
pub fn diagnose_bank(
    py: Python<'_>,
    config_path: Option<PathBuf>,
    timeout: Option<&str>,
    is_json: bool,
) -> PyResult<(String, bool)> {
    let timeout = timeout.map_or(Ok(DEFAULT_STEP_TIMEOUT), parse_duration);
    let timeout =
        timeout.map_err(|error| ConfigurationError::new_err(format!("--timeout: {error}")))?;
    let diagnosis = run_call(py, async {
        Ok(doctor::diagnose_bank(config_path.as_deref(), timeout).await)
    })?;
    Ok((diagnosis.format_output(is_json), diagnosis.is_ready()))
}
