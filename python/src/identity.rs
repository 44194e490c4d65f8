//! A bank's key and certificate, for `python -m proofgate identity`.

use std::path::PathBuf;

use proofgate_core::Principal;
use proofgate_transport::{Identity, pki};
use pyo3::prelude::*;

use crate::errors::{ConfigurationError, convert_error};

/// Generates a key in `directory`, unless one exists, and returns a signing request as PEM.
#[pyfunction]
pub fn create_signing_request(
    directory: PathBuf,
    principal: &str,
    names: Vec<String>,
) -> PyResult<String> {
    let principal = principal.parse::<Principal>();
    let principal = principal.map_err(|error| ConfigurationError::new_err(error.to_string()))?;
    pki::create_request(&directory, principal, &names).map_err(convert_error)
}

/// Checks and installs a certificate, and returns its description.
#[pyfunction]
pub fn install_certificate(
    directory: PathBuf,
    certificate: PathBuf,
    ca_certificate: Option<PathBuf>,
) -> PyResult<String> {
    let identity = Identity::install(&directory, &certificate, ca_certificate.as_deref());
    Ok(identity.map_err(convert_error)?.describe_certificate())
}

/// Returns the description of the installed certificate.
#[pyfunction]
pub fn describe_identity(directory: PathBuf) -> PyResult<String> {
    let identity = Identity::load(&directory).map_err(convert_error)?;
    Ok(identity.describe_certificate())
}
