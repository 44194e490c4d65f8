//! Fetches this node's renewed certificate, and ends the warning about a client's once the client has renewed it. It may never call this node again.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures::future::join_all;
use proofgate_core::{Principal, timeouts::PROBE_TIMEOUT};
use proofgate_proto::renewal::renew_certificate;
use proofgate_transport::{Peer, Status};
use tokio::time::sleep;

use super::LeaderConnection;
use crate::{monitor::EXPIRY_CHECK_INTERVAL, rpc::ListRenewedClients};

impl LeaderConnection {
    /// Asks the members about the certificates that expire, while there are any.
    pub(super) async fn watch_renewals(&self) -> Infallible {
        let peers = self.node.identity.get_expiring_peers();
        loop {
            sleep(EXPIRY_CHECK_INTERVAL).await;
            let (identity, members) = (&self.node.identity, self.list_members());
            if identity.take_renewal_check() {
                renew_certificate(identity, &self.node.client, &members).await;
            }
            let expiring = peers.list_expiring().into_iter();
            let ages = expiring.map(|(client, age)| (client, age.as_millis() as u64));
            let request = ListRenewedClients(ages.collect());
            if request.0.is_empty() {
                continue;
            }
            let call = |member| {
                self.node
                    .client
                    .call(member, request.clone(), PROBE_TIMEOUT)
            };
            let responses = join_all(members.iter().map(call)).await;
            for client in responses.into_iter().flatten().flatten() {
                peers.remove_renewed(client);
            }
        }
    }

    pub async fn list_renewed_clients(
        self: Arc<Self>,
        _: Peer,
        ListRenewedClients(clients): ListRenewedClients,
    ) -> Result<Vec<Principal>, Status> {
        let peers = self.node.identity.get_expiring_peers();
        let renewed = (clients.into_iter())
            .filter(|&(client, age_ms)| peers.has_renewed(client, Duration::from_millis(age_ms)));
        Ok(renewed.map(|(client, _)| client).collect())
    }
}
