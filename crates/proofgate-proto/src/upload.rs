//! The RPC that moves a body, from its bank to a node or from one node to another.

use std::sync::Arc;

pub use proofgate_core::flow::{EAGER_BYTES, STATUS_INTERVAL};
use proofgate_core::{
    BankSigned, Header, Principal, Signed, decision::Verdicts, state::BodyReports,
};
use proofgate_transport::Endpoint;

/// Starts or resumes the upload of a body to an ingest role. The chunks that follow are the whole body if it has at most
/// [`EAGER_BYTES`], and otherwise the bytes that the node's [`Credit`] asks for.
///
/// A bank calls this while it logs the header; the node waits for that. A body that does not match the
/// header gets `InvalidArgument`, and the submission is refused once nodes of two sites have found that.
/// `FailedPrecondition` means that no node would take the body: the round does not need it.
#[derive(Clone, Debug)]
pub struct Upload {
    /// The header.
    pub header: Arc<BankSigned<Header>>,
    /// The length of the body.
    pub length: u64,
    /// Whether to discard the part of the body that the node has.
    pub is_restart: bool,
    /// The nodes that a bank prefers to this one, and has called without an answer. If there are any, every node that is not
    /// drained takes the body, whatever the placement says.
    pub unreachable_nodes: Vec<Principal>,
    /// Whether the sender, a node, asks for the verdict of the receiver's site.
    pub needs_verdict: bool,
    /// Whether the call only asks if the node would take the body. No chunks follow, and the last status is
    /// [`UploadStatus::InProgress`] with the bytes that the node has.
    pub is_query: bool,
    /// A random number of the bank's process. A call replaces an earlier one of the same sender. It waits for that of
    /// another sender, which ends with `Aborted` if it is too slow.
    pub sender_id: u64,
}

impl Upload {
    /// Creates the request for a body of `length` bytes, which resumes any earlier upload.
    pub fn new(header: Arc<BankSigned<Header>>, length: u64) -> Self {
        Self {
            header,
            length,
            is_restart: false,
            unreachable_nodes: Vec::new(),
            needs_verdict: false,
            is_query: false,
            sender_id: 0,
        }
    }
}

/// A response to an [`Upload`]. The last one is [`UploadStatus::Stored`] for a bank, and
/// [`UploadStatus::Copied`] for a node.
#[derive(Clone, Debug)]
pub enum UploadStatus {
    /// The node is working on the upload, or waits for the sender.
    InProgress {
        /// What the sender may send, or `None` while the node keeps the upload waiting.
        credit: Option<Credit>,
        /// The nodes to which it forwards the body. If it fails, the upload can resume there.
        partners: Vec<Endpoint>,
    },
    /// The body is stored on the node and on its partners.
    Stored {
        /// The index of the log entry from which the log says so.
        log_index: u64,
    },
    /// The body is stored on the node.
    Copied {
        /// The node's statement of that. The sender logs it together with its own.
        report: Arc<Signed<BodyReports>>,
        /// The statement with the verdict of its site, if that was asked for and came in time.
        verdicts: Option<Arc<Signed<Verdicts>>>,
    },
    /// The bank's upload waits for its admission. As the answer to a query, it says that of the node which the bank finds silent.
    Queued {
        /// The time until the next status, if the wait lasts that long.
        next_status_ms: u32,
        /// Whether the bank must keep polling, because heartbeats cannot list all waiting uploads.
        needs_polls: bool,
        /// A node without a queue, to which the bank may move.
        referral: Option<Endpoint>,
    },
}

/// The flow control of an [`Upload`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Credit {
    /// The number of bytes that the node had before this call. The sender skips them.
    pub start_offset: u64,
    /// The number of bytes that the node has written.
    pub written_bytes: u64,
    /// The sender may send the bytes before this offset.
    pub limit: u64,
    /// The number of bytes that the node has, written or not.
    pub received_bytes: u64,
    /// For how long the node has been waiting for the sender's next byte.
    pub idle_ms: u32,
    /// In the answer to a query: whether another process of the bank is sending the body to this node.
    pub has_other_sender: bool,
}

proofgate_core::include_conversions!("upload");
