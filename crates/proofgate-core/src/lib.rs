//! Identifiers, signed messages and the round state machine. No I/O and no clock.

// Generated code names this crate as its dependents do.
extern crate self as proofgate_core;

mod charter;
pub mod clone_detector;
pub mod closing;
mod committee;
mod consortium;
mod consortium_error;
pub mod decision;
pub mod detector;
pub mod duration;
pub mod encoding;
pub mod eviction;
pub mod finalization;
pub mod flow;
pub mod folding;
mod grant;
pub mod history;
mod ids;
pub mod pacing;
pub mod protobuf;
pub mod raft_messages;
mod receipt;
pub mod recovery;
mod refusal;
mod registry;
pub mod retention;
mod round_id;
mod settings;
mod signed;
pub mod signer;
pub mod state;
mod statements;
mod submission;
mod task;
pub mod text;
pub mod timeouts;
pub mod v1;
mod violation;
mod weights;

pub use charter::{Charter, OperatorKey};
pub use committee::{Committee, CommitteeChain, Member};
pub use consortium::Consortium;
pub use consortium_error::ConsortiumError;
pub use grant::{DEFAULT_TASK_NAME, Grant, OperatorRole};
pub use ids::{
    BankId, CoordinatorId, Digest, MAX_BANK_COUNT, ParseIdError, Principal, PublicKey, Role,
    SiteId, SubmissionId, TaskId,
};
pub use receipt::{Acceptance, AcceptanceBatch, AcceptanceTree, Receipt};
pub use refusal::{Outcome, Refusal, RefusalNotice};
pub use registry::{NodeRegistry, Registration};
pub use round_id::{LatestRounds, RoundId};
pub use settings::{MIN_VERDICT_SITES, RangeError, RoundSettings};
pub use signed::{BankSigned, Endorsed, SignatureError, Signed, SigningError, Statement};
pub use statements::{
    AbortReason, Announcement, BlobRef, Certificate, ModelState, Publication, Replacement,
    RoundResult, derive_parameters, list_segment_bounds,
};
pub use submission::{Body, Commitment, Header, Participant, Participants, Submission};
pub use task::{InvalidTaskName, MAX_TASK_COUNT, NamedTask, format_task_option};
pub use violation::Violation;
pub use weights::{
    BankSizes, CLASS_COUNT, DEFAULT_CLASS_FLOOR, WeightClass, WeightClasses, Weights,
};

/// The messages of `proto/`.
#[allow(missing_docs, clippy::all)]
pub mod schema {
    include!(concat!(env!("OUT_DIR"), "/schema.rs"));
}
