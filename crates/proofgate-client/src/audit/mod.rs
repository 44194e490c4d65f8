//! The public record of a round, and its offline verification. `docs/audit.md` lists the checks.

mod bundle;
mod error;
mod fetch;
mod verify;

pub use bundle::{AuditBundle, PublishedData};
pub use error::AuditError;
pub use verify::{
    AuditReport, verify, verify_certificates, verify_replacements, verify_with_certificates,
};
