//! Converts the client's errors to the exceptions of `proofgate.errors`.

use proofgate_client::Error;
use proofgate_core::Refusal;
use pyo3::{PyErr, import_exception};

import_exception!(proofgate.errors, ConfigurationError);
import_exception!(proofgate.errors, InvalidTensorError);
import_exception!(proofgate.errors, LateError);
import_exception!(proofgate.errors, OutcomeUnknownError);
import_exception!(proofgate.errors, ProofgateError);
import_exception!(proofgate.errors, QueryError);
import_exception!(proofgate.errors, RefusedError);
import_exception!(proofgate.errors, ServiceTimeoutError);
import_exception!(proofgate.errors, TaskFinishedError);
import_exception!(proofgate.errors, UnknownTaskError);

pub fn convert_error(error: impl Into<Error>) -> PyErr {
    let error = error.into();
    let message = error.to_string();
    match error {
        Error::Refused(
            refusal @ (Refusal::Late { .. }
            | Refusal::Expired { .. }
            | Refusal::RoundAborted { .. }),
        ) => LateError::new_err((message, refusal.get_reason())),
        Error::Refused(refusal) => RefusedError::new_err((message, refusal.get_reason())),
        Error::OutcomeUnknown { cause, .. } => {
            OutcomeUnknownError::new_err(format!("{message}: {cause}"))
        }
        Error::Model(_) => InvalidTensorError::new_err(message),
        Error::Query(_) => QueryError::new_err(message),
        Error::Timeout { .. } => ServiceTimeoutError::new_err(message),
        Error::TaskFinished(_) => TaskFinishedError::new_err(message),
        Error::UnknownTask { .. } => UnknownTaskError::new_err(message),
        Error::File(_) | Error::Identity(_) | Error::WrongRole { .. } => {
            ConfigurationError::new_err(message)
        }
        _ => ProofgateError::new_err(message),
    }
}
