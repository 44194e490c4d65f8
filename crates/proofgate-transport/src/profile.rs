//! The connection parameters, which depend on the role of the client.

use std::time::Duration;

use proofgate_core::Role;

use crate::keepalive::KeepalivePolicy;

const KIB: u32 = 1024;
const MIB: u32 = 1024 * KIB;

/// The HTTP/2 receive window of a client's stream: 1 Gbit/s for a round trip of 250 ms.
pub(crate) const RESPONSE_WINDOW: u32 = 32 * MIB;
/// The HTTP/2 frame size that a client accepts. A server writes each frame with a system call of its own.
pub(crate) const MAX_RESPONSE_FRAME_BYTES: u32 = 128 * KIB;

/// The parameters that both ends of a connection use.
pub(crate) struct Profile {
    /// The HTTP/2 receive window of a server's stream.
    pub stream_window: u32,
    /// The HTTP/2 receive window of the connection.
    pub connection_window: u32,
    /// The HTTP/2 frame size that a server accepts. An idle connection retains a read buffer of about this size.
    pub max_frame_bytes: u32,
    /// The bytes that an upload may send before its handler reads.
    pub prefetch_bytes: usize,
    /// The number of unread uploads on a connection that may use `prefetch_bytes`.
    pub prefetch_upload_count: usize,
    /// The time after which the client abandons a TLS handshake.
    pub handshake_timeout: Duration,
    /// Whether a call that times out without any received byte retires its connection. A node's calls can have
    /// timeouts below one round trip, and its keepalive detects a dead connection sooner.
    pub retires_on_timeout: bool,
    /// If set, a call without chunks has its connection checked once, when it has waited this long. Otherwise
    /// the checks go on during the whole call, which for a long poll is a ping in every second interval.
    pub call_check_delay: Option<Duration>,
    pub client_keepalive: KeepalivePolicy,
    pub server_keepalive: KeepalivePolicy,
}

/// Banks and operators: tens of thousands of mostly idle connections, some on slow links.
const EXTERNAL: Profile = Profile {
    stream_window: 16 * MIB,
    connection_window: 16 * MIB,
    max_frame_bytes: 16 * KIB,
    prefetch_bytes: 128 * KIB as usize,
    prefetch_upload_count: 1,
    handshake_timeout: Duration::from_secs(15),
    retires_on_timeout: true,
    call_check_delay: None,
    client_keepalive: KeepalivePolicy {
        interval: Duration::from_secs(2),
        retire_after: 3,
        close_after: 8,
        // With the two intervals of a check, a ping every 24 s keeps the entry in a NAT or a firewall.
        idle_pause: Duration::from_secs(20),
        is_link_shared: true,
    },
    server_keepalive: KeepalivePolicy {
        interval: Duration::from_secs(10),
        retire_after: 3,
        close_after: 3,
        idle_pause: Duration::MAX,
        is_link_shared: false,
    },
};

/// Service nodes: few connections, each with thousands of concurrent calls.
const INTERNAL: Profile = Profile {
    stream_window: 32 * MIB,
    connection_window: 256 * MIB,
    max_frame_bytes: 64 * KIB,
    prefetch_bytes: MIB as usize,
    prefetch_upload_count: 64,
    handshake_timeout: Duration::from_secs(3),
    retires_on_timeout: false,
    call_check_delay: Some(Duration::from_millis(200)),
    client_keepalive: KeepalivePolicy {
        interval: Duration::from_millis(250),
        retire_after: 4,
        close_after: 16,
        idle_pause: Duration::from_secs(3),
        is_link_shared: false,
    },
    server_keepalive: KeepalivePolicy {
        interval: Duration::from_secs(4),
        retire_after: 2,
        close_after: 2,
        idle_pause: Duration::ZERO,
        is_link_shared: false,
    },
};

/// Returns the profile of the connections that a client with `role` opens.
pub(crate) fn get_profile(role: Role) -> &'static Profile {
    match role {
        Role::Bank | Role::Operator => &EXTERNAL,
        Role::Coordinator | Role::Ingest | Role::Verifier => &INTERNAL,
    }
}
