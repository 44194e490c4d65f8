//! Queries: sums of bounded integer vectors, which rounds compute without changing a model. No I/O and no clock.
//!
//! A bank turns its records into an [`Answer`], and [`Query::encode`] adds its noise and splits the values into digits.
//! [`Query::decode`] reads the sum of those. `docs/queries.md` is the guide, and `journal/queries.md` the privacy argument.

#[cfg(test)]
mod coverage_tests;
mod digits;
mod error;
mod estimate;
mod evaluation;
mod layout;
mod privacy;
mod quantiles;
mod query;
mod stats;
mod trees;

pub use error::QueryError;
pub use estimate::Estimate;
pub use evaluation::{CurvePoint, Curves, Evaluation};
pub use privacy::{DEFAULT_EPSILON, DELTA, QueryKind, QueryPolicy, compute_epsilon, compute_rho};
pub use query::{Answer, Query, QueryResult, Subject, Totals, Vector};
pub use stats::{Category, Column, ColumnSpec, ColumnStats, Stats};
pub use trees::{Feature, Records, TreeTraining, Trees};
