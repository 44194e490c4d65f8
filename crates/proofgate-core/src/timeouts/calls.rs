//! The timeouts of calls between nodes. Their relations are asserted at compile time.

use std::time::Duration;

/// The pause before a node repeats a step that has failed.
pub const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The timeout of a question to all peers at once, whose answers are optional.
pub const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// A request waits this long for what its caller has already seen: a round, a header or the leader's view.
pub const STATE_LAG_TIMEOUT: Duration = Duration::from_secs(1);
/// The least timeout of a heartbeat.
pub const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(2);
/// The least timeout of a call that a peer answers after a write to its log or to its signer's record.
pub const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// The timeout of any other call between nodes.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(10);

// The wait for a leader takes one lease, which by default is just below `STATE_LAG_TIMEOUT`.
const _: () = {
    assert!(
        STATE_LAG_TIMEOUT.as_millis() + COMMIT_TIMEOUT.as_millis() + COMMIT_TIMEOUT.as_millis()
            < CALL_TIMEOUT.as_millis(),
        "a call must outlast one proposal of the node that answers it"
    );
};
