//! `proofgate._native`: blocking calls into `proofgate-client`. `_native.pyi` declares their types.

mod bank;
mod doctor;
mod errors;
mod identity;
mod logging;
mod model;
mod runtime;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        bank::{Bank, Round},
        doctor::diagnose_bank,
        identity::{create_signing_request, describe_identity, install_certificate},
        model::Model,
    };
}
