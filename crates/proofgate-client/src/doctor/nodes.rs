//! Tries nodes: their connection, their round trip and their clock.

use std::time::{Duration, Instant, SystemTime};

use futures::future::join_all;
use proofgate_proto::link_probe::ProbeDownload;
use proofgate_transport::{Client, Code, ConnectionDiagnosis, ConnectionFailure, Endpoint, Status};

/// The first call includes a handshake.
const CALL_COUNT: usize = 4;
/// A coordinator's list of nodes is not signed, so only this many of them are tried.
const MAX_NODE_COUNT: usize = 256;

pub(super) struct NodeProbe {
    pub endpoint: Endpoint,
    pub result: Result<NodeAnswer, ConnectionFailure>,
}

pub(super) struct NodeAnswer {
    pub connection: ConnectionDiagnosis,
    pub round_trip: Duration,
    /// By how much this host's clock is ahead of the node's.
    pub clock_offset_seconds: f64,
}

/// Tries `endpoints` concurrently. Each step gets `timeout`.
pub(super) async fn probe_nodes(
    client: &Client,
    endpoints: Vec<Endpoint>,
    timeout: Duration,
) -> Vec<NodeProbe> {
    let probes = endpoints
        .into_iter()
        .take(MAX_NODE_COUNT)
        .map(|endpoint| async move {
            let result = probe_node(client, &endpoint, timeout).await;
            NodeProbe { endpoint, result }
        });
    join_all(probes).await
}

async fn probe_node(
    client: &Client,
    endpoint: &Endpoint,
    timeout: Duration,
) -> Result<NodeAnswer, ConnectionFailure> {
    let mut answer = NodeAnswer {
        connection: client.diagnose_connection(endpoint, timeout).await?,
        round_trip: Duration::MAX,
        clock_offset_seconds: 0.0,
    };
    for _ in 0..CALL_COUNT {
        let start = Instant::now();
        let call = client.download(endpoint, ProbeDownload { length: 0 }, timeout);
        let (clock, _) = call.await.map_err(describe_call_failure)?;
        answer.round_trip = answer.round_trip.min(start.elapsed());
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        answer.clock_offset_seconds = now.as_secs_f64() - clock.unix_ms as f64 / 1e3;
    }
    Ok(answer)
}

fn describe_call_failure(status: Status) -> ConnectionFailure {
    let (code, remedy) = match status.code() {
        // A node denies this call only to a revoked key.
        Code::PermissionDenied => (
            "revoked",
            "create a key in a new identity_directory, and have the operator enroll it; after a rotation, use the new key",
        ),
        Code::Unauthenticated => (
            "other_cluster",
            "ask the operator for the current consortium.toml",
        ),
        Code::Unimplemented => (
            "node_release",
            "have the operator upgrade the nodes to this release",
        ),
        _ => (
            "node_unavailable",
            "try again, and tell the operator if it lasts",
        ),
    };
    ConnectionFailure::new(code, status.message(), remedy)
}
