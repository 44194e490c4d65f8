//! `proofgate._native`: blocking calls into `proofgate-client`. `_native.pyi` declares their types.

mod bank;
mod errors;
mod logging;
mod model;
mod runtime;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        bank::{Bank, Round},
        model::Model,
    };
}
