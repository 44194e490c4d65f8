//! Evicts a coordinator without the leader, and without anything that it has shaped.
//!
//! The operator's [`Driver`] takes the remaining members through these steps:
//!
//! 1. **Survey.** It reads their signed statements, and learns the committee and the next epoch.
//! 2. **Finish.** They seal no further round, and get time to finish one that is sealed.
//! 3. **Freeze.** Each signer stops for that epoch and reports its record. The coordinator leaves Raft.
//! 4. **Settle.** They sign the end of the round, and the announcement or the receipts that a round lacks.
//! 5. **Restart.** They found a new Raft group on [`ClusterState::restore`](crate::state::ClusterState::restore).
//!
//! Steps 2 to 4 run for all further tasks at once, and every signer is frozen before any task is settled. A task that has yet to
//! hand over may need the member that leaves, which then takes part in that task's steps and founds the new group.
//!
//! The driver stores nothing. Each attempt takes an epoch above every one that a signer has frozen for,
//! and a member accepts nothing of an earlier attempt, so the command can be repeated at any step. A
//! [`Responder`] needs no file of the data directory for any step, so that holds after a lost disk too.

mod driver;
mod error;
mod responder;
mod settlement;
mod stages;

use std::sync::Arc;

pub use driver::{Call, Driver, DriverKeys, EvictionOptions, Step};
pub use error::EvictionError;
pub use responder::Responder;

use crate::{
    AcceptanceBatch, Announcement, Certificate, Committee, Endorsed, Signed,
    signer::{Eviction, Report, Resolution, SealProgress, SignedSettlement},
    state::{Approvals, Restart, Transcript},
};

/// What the driver asks of a member. Each request is harmless when repeated or delayed.
#[derive(Clone, Debug)]
pub enum Request {
    /// Asks for a [`MemberState`].
    ReadTranscript {
        /// Whether to include the batches.
        with_receipts: bool,
    },
    /// Lets the signer seal no round after this one for a while, and asks for its [`SealProgress`].
    LimitSeals(u64),
    /// Freezes the signer, and asks for its [`Report`]. The transcript has the committees and the orders, with
    /// which a member whose disk is empty verifies the order and its approvals.
    Freeze(Signed<Eviction>, Transcript, Option<Approvals>),
    /// Asks for the [`SignedSettlement`].
    Resolve(Resolution),
    /// Asks for a signature on all acceptances of a published round, with every committee change.
    SignReceipts(Arc<Endorsed<Certificate>>, Vec<Endorsed<Committee>>),
    /// Asks for a signature on the announcement that the certificate names, with every committee change.
    SignAnnouncement(
        Box<Announcement>,
        Arc<Endorsed<Certificate>>,
        Vec<Endorsed<Committee>>,
    ),
    /// Ends the eviction.
    InstallRestart(Restart),
}

/// The answer to the [`Request`] at the same index.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the requests document the variants")]
#[allow(
    clippy::large_enum_variant,
    reason = "an eviction has a few dozen values"
)]
pub enum Response {
    State(MemberState),
    Progress(SealProgress),
    Report(Report),
    Settlement(SignedSettlement),
    Receipts(Signed<AcceptanceBatch>),
    Announcement(Signed<Announcement>),
    Installed,
}

/// What one member holds.
#[derive(Clone, Debug, PartialEq)]
pub struct MemberState {
    /// The signed statements of its log and of its signer's record.
    pub transcript: Transcript,
    /// The epoch of its log.
    pub log_epoch: u32,
    /// The latest epoch for which its signer has frozen.
    pub frozen_epoch: u32,
    /// Whether it has left Raft.
    pub is_suspended: bool,
    /// Whether it has an order record, so that `transcript` has every order that it has confirmed.
    pub has_order_record: bool,
    /// Whether it has lost both that record and its log, and has only the leader's word for the orders.
    pub is_refilled: bool,
}
