//! The timeouts of calls between nodes. Their relations are asserted at compile time.

use std::time::Duration;

/// The pause before a node repeats a step that has failed.
pub const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The timeout of a question to all peers at once, whose answers are optional.
pub const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// A request waits this long for what its caller has already seen: a round, a header or the leader's view.
pub const STATE_LAG_TIMEOUT: Duration = Duration::from_secs(1);
/// The timeout of a heartbeat. The leader's view is stale once it is this old.
pub const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(2);
/// The least timeout of a call that a peer answers after a write to its log or to its signer's record.
pub const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// An upload waits this long for its admission, and for its batch. That outlasts an election, so a new
/// leader makes no bank upload again.
pub const LEADER_CHANGE_TIMEOUT: Duration = Duration::from_secs(5);
/// The timeout of any other call between nodes.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(10);

// The wait for a leader takes one lease, which by default is just below `STATE_LAG_TIMEOUT`.
const _: () = {
    assert!(
        COMMIT_TIMEOUT.as_millis() + STATE_LAG_TIMEOUT.as_millis() + RETRY_DELAY.as_millis()
            < LEADER_CHANGE_TIMEOUT.as_millis(),
        "a proposal that a failed leader has left unanswered must be repeated at its successor"
    );
    assert!(
        STATE_LAG_TIMEOUT.as_millis() + COMMIT_TIMEOUT.as_millis()
            < LEADER_CHANGE_TIMEOUT.as_millis(),
        "an upload must outlast one check of its admission at a coordinator that is behind"
    );
    assert!(
        STATE_LAG_TIMEOUT.as_millis() + COMMIT_TIMEOUT.as_millis() + COMMIT_TIMEOUT.as_millis()
            < CALL_TIMEOUT.as_millis(),
        "a call must outlast one proposal of the node that answers it"
    );
};
