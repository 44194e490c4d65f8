//! The decisions that move bodies: which nodes a bank calls, when a node takes its upload, and which nodes get the copies.
//!
//! They are pure state machines, to which the caller passes the time. `tests/overload` runs them on nodes with finite resources.

mod admission;
mod copy_calls;
mod partners;
mod resumable_upload;
mod upload_turns;
mod watchdog;

use std::time::Duration;

pub use crate::timeouts::PARTNER_DELAY_WINDOW;
pub use admission::{ADMISSION_INTERVAL, Admission, Bottleneck, NodeLoad};
pub use copy_calls::CopyCalls;
pub use partners::{CopyContext, PartnerLoad, Partners, TestTransfer};
pub use resumable_upload::{
    EAGER_BYTES, MIN_SAVED_BYTES, ResumableUpload, UploadFailure, UploadStep,
};
pub use upload_turns::{TurnStep, UploadTurns};
pub use watchdog::{HeldBytes, UploadTerms};

/// The unit in which a body is written, forwarded, checked and resumed.
pub const BLOCK_BYTES: usize = 256 << 10;
/// The interval at which a node that can make progress sends the status of an upload.
pub const STATUS_INTERVAL: Duration = Duration::from_millis(250);
/// The longest interval between the statuses of an upload that waits for its admission.
pub const MAX_STATUS_INTERVAL: Duration = Duration::from_secs(4);
