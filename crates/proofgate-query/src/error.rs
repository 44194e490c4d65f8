//! The error of this crate.

/// A query, an answer or a policy is invalid, or the policy forbids the query. The message names the cause.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct QueryError(pub String);

/// Returns a [`QueryError`] with the formatted message unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::QueryError(format!($($message)+)));
        }
    };
}

pub(crate) use ensure;
