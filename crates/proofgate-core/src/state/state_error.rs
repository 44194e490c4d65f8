//! Why a state that another coordinator has sent is refused.

use super::OrdersError;
use crate::{SignatureError, Violation, encoding::DecodeError};

/// Why a state must not be installed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum StateError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Signature(#[from] SignatureError),
    #[error(transparent)]
    Violation(#[from] Violation),
    #[error(transparent)]
    Orders(#[from] OrdersError),
    #[error("no signed statement supports its {0}")]
    Unsupported(&'static str),
    #[error("it lacks {0} that this coordinator holds")]
    Discards(&'static str),
}

pub(super) fn require_support(subject: &'static str, is_supported: bool) -> Result<(), StateError> {
    is_supported
        .then_some(())
        .ok_or(StateError::Unsupported(subject))
}

pub(super) fn require_kept(subject: &'static str, is_kept: bool) -> Result<(), StateError> {
    is_kept.then_some(()).ok_or(StateError::Discards(subject))
}
