//! Relays a finalizer's calls through the leader while the link to their member is cut.
//!
//! A round needs the signatures and the mask sums of a majority on each of its members, and only the leader is
//! known to reach a majority. It makes each call under its own identity, so the callee gives it nothing new.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use proofgate_core::{
    Certificate, CoordinatorId, Signed,
    signer::{ReleaseKey, Seal},
    timeouts::{COORDINATOR_POLL_INTERVAL, NODE_DOWN_TIMEOUT, POLL_TIMEOUT, RELEASE_TIMEOUT},
};
use proofgate_proto::get_endpoint;
use proofgate_transport::{Endpoint, Peer, Rpc, Status};
use tokio::time::sleep;

use crate::{
    leader_connection::LeaderConnection,
    node::{Node, relay_status, to_retry},
    raft::AppliedState,
    rpc::{AwaitCertificateSignature, AwaitSealSignature, EncryptMaskSum, ReleaseMaskSum},
};

/// Asks the leader to make `request` to `member`, which the caller cannot reach.
#[derive(Clone, Debug)]
pub struct RelayCall {
    /// The callee.
    pub member: CoordinatorId,
    /// The request.
    pub request: RelayedRequest,
}

/// A request that can be relayed.
pub(super) trait Relayable: Rpc + Clone {
    const TIMEOUT: Duration;

    fn into_relayed(self) -> RelayedRequest;
    fn from_relayed(response: RelayedResponse) -> Option<Self::Response>;
}

macro_rules! define_relayed_calls {
    ($($variant:ident: $request:ty => $response:ty, $timeout:expr;)*) => {
        /// The request in a [`RelayCall`].
        #[derive(Clone, Debug)]
        #[allow(missing_docs, reason = "each variant holds one RPC")]
        pub enum RelayedRequest {
            $($variant($request),)*
        }

        /// The answer to a [`RelayCall`].
        #[derive(Clone, Debug)]
        #[allow(missing_docs, clippy::large_enum_variant, reason = "each variant holds one response")]
        pub enum RelayedResponse {
            $($variant($response),)*
        }

        $(impl Relayable for $request {
            const TIMEOUT: Duration = $timeout;

            fn into_relayed(self) -> RelayedRequest {
                RelayedRequest::$variant(self)
            }

            fn from_relayed(response: RelayedResponse) -> Option<$response> {
                match response {
                    RelayedResponse::$variant(response) => Some(response),
                    _ => None,
                }
            }
        })*

        async fn forward_request(
            node: &Node,
            callee: &Endpoint,
            request: RelayedRequest,
        ) -> Result<RelayedResponse, Status> {
            match request {
                $(RelayedRequest::$variant(request) => {
                    let response = node.sum_client.call(callee, request, $timeout).await;
                    response.map(RelayedResponse::$variant)
                })*
            }
        }
    };
}

define_relayed_calls! {
    Seal: AwaitSealSignature => Signed<Seal>, POLL_TIMEOUT;
    Certificate: AwaitCertificateSignature => Signed<Certificate>, POLL_TIMEOUT;
    Ciphertext: EncryptMaskSum => Bytes, RELEASE_TIMEOUT;
    Key: ReleaseMaskSum => ReleaseKey, RELEASE_TIMEOUT;
}

/// Serves [`RelayCall`].
pub(in crate::coordinator) struct CallRelay {
    pub node: Arc<Node>,
    pub applied: Arc<AppliedState>,
}

impl CallRelay {
    pub async fn handle_call(
        self: Arc<Self>,
        peer: Peer,
        RelayCall { member, request }: RelayCall,
    ) -> Result<RelayedResponse, Status> {
        let committee = self.applied.read().committees.get_latest().clone();
        let caller = committee.find_member(CoordinatorId(peer.principal.id));
        let callee = (caller.and(committee.find_member(member))).ok_or_else(|| {
            to_retry(format!(
                "{} and coordinator {member} are not both members",
                peer.principal
            ))
        })?;
        (forward_request(&self.node, &get_endpoint(callee), request).await).map_err(relay_status)
    }
}

/// Calls `callee` with `client`, or through the leader once only that reaches it.
pub(super) async fn call_or_relay<R: Relayable>(
    client: &proofgate_transport::Client,
    leader_connection: &LeaderConnection,
    callee: &Endpoint,
    request: R,
) -> Result<R::Response, Status> {
    let member = CoordinatorId(callee.principal.id);
    let is_bulk = R::PATH == EncryptMaskSum::PATH;
    let call = async {
        match is_bulk {
            true => client.call_bulk(callee, request.clone(), R::TIMEOUT).await,
            false => client.call(callee, request.clone(), R::TIMEOUT).await,
        }
    };
    let wait_for_cut_link = wait_until_relay_is_needed(
        || leader_connection.wait_for_cut_link(member),
        || is_bulk && client.has_received_within(callee, NODE_DOWN_TIMEOUT),
    );
    tokio::select! {
        biased;
        () = wait_for_cut_link => {}
        result = call => return result,
    }
    let request = request.into_relayed();
    let response = leader_connection.call_leader(RelayCall { member, request }, R::TIMEOUT);
    R::from_relayed(response.await?).ok_or_else(|| to_retry("the leader has relayed another call"))
}

/// Returns once the link counts as cut, unless `is_receiving`: a mask sum that fills a thin link delays the polls on it.
async fn wait_until_relay_is_needed<F: Future<Output = ()>>(
    wait_for_cut_link: impl Fn() -> F,
    is_receiving: impl Fn() -> bool,
) {
    wait_for_cut_link().await;
    while is_receiving() {
        sleep(COORDINATOR_POLL_INTERVAL).await;
        wait_for_cut_link().await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// The polls get no answer until 5 s, and again from `cut_seconds` on.
    #[tokio::test(start_paused = true)]
    async fn call_is_relayed_only_while_polls_and_its_own_connection_are_both_silent() {
        for (receiving_seconds, cut_seconds, expected_seconds) in
            [(0, 0, 0), (10, 0, 10), (10, 20, 20)]
        {
            let start = Instant::now();
            let get_seconds = || start.elapsed().as_secs();
            let wait_for_cut_link = || async {
                while (5..cut_seconds).contains(&get_seconds()) {
                    sleep(COORDINATOR_POLL_INTERVAL).await;
                }
            };
            wait_until_relay_is_needed(wait_for_cut_link, || get_seconds() < receiving_seconds)
                .await;
            assert_eq!(get_seconds(), expected_seconds);
        }
    }
}
