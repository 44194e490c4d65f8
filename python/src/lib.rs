//! `proofgate._native`: blocking calls into `proofgate-client`. `_native.pyi` declares their types.

mod bank;
mod doctor;
mod errors;
mod identity;
mod logging;
mod model;
mod queries;
mod reader;
mod runtime;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        bank::{Bank, Round},
        doctor::diagnose_bank,
        identity::{create_signing_request, describe_identity, install_certificate},
        logging::await_logging_threads,
        model::Model,
        queries::{Query, QueryTask, train_trees},
        reader::{PromotedModel, Reader},
    };

    #[pymodule_export]
    #[allow(non_upper_case_globals, reason = "Python fixes the name")]
    const __version__: &str = env!("CARGO_PKG_VERSION");
}
