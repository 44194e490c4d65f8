//! Connections through a relay. The caller's address of the callee is closed, and only the relay's works.

use std::{sync::Arc, time::Duration};

use proofgate_core::{Principal, Role};
use proofgate_transport::{BankLimits, Client, Endpoint, Relays, Router, Status, bind, serve};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpSocket,
    time::sleep,
};

use crate::fixture::*;

const RELAY: Principal = Principal::new(Role::Coordinator, 2);
const REVOKED: Principal = Principal::new(Role::Ingest, 9);

/// Returns whom the callee sees, if `caller` reaches it through a relay whose entry for it is `listed`.
async fn call_through_relay(
    consortium: &Consortium,
    caller: Principal,
    listed: Endpoint,
) -> Option<Principal> {
    let (identity, listener) = (
        consortium.issue_identity(RELAY),
        bind(([127, 0, 0, 1], 0).into()).unwrap(),
    );
    let relay = Endpoint {
        principal: RELAY,
        address: listener.local_addr().unwrap().to_string(),
    };
    let relays = Relays::new(&identity, None, |_, _| {});
    relays.set_coordinators(vec![listed]);
    let authorizer = Arc::new(|peer: &proofgate_transport::Peer, _| match peer.principal {
        REVOKED => Err(Status::unauthenticated("revoked")),
        _ => Ok(()),
    });
    let router = Router::new().relay_connections(&relays);
    tokio::spawn(serve(
        listener,
        identity,
        router,
        BankLimits::default(),
        authorizer,
    ));

    let closed = TcpSocket::new_v4().unwrap();
    closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let callee = Endpoint {
        principal: SERVER,
        address: closed.local_addr().unwrap().to_string(),
    };
    let identity = consortium.issue_identity(caller);
    let relays = Relays::new(&identity, None, |_, _| {});
    relays.set_coordinators(vec![callee.clone(), relay]);
    let client = Client::new(&identity, None).with_relays(&relays);
    // A search ends within its timeout of 3.8 s.
    for _ in 0..200 {
        if let Ok((principal, _)) = client.call(&callee, GetPeer(), TIMEOUT).await {
            return Some(principal);
        }
        sleep(Duration::from_millis(20)).await;
    }
    None
}

#[tokio::test]
async fn relay_connects_only_authorized_nodes_and_only_to_the_coordinator_that_they_name() {
    const IMPOSTOR: Principal = Principal::new(Role::Coordinator, 3);
    let call = async |caller, listed_principal, server_principal| {
        let consortium = Consortium::new();
        let identity = consortium.issue_identity(server_principal);
        let server = start_server(identity, ([127, 0, 0, 1], 0).into(), BankLimits::default());
        let listed = Endpoint {
            principal: listed_principal,
            ..server.endpoint.clone()
        };
        call_through_relay(&consortium, caller, listed).await
    };
    let results = tokio::join!(
        call(NODE, SERVER, SERVER),
        call(BANK, SERVER, SERVER),
        call(REVOKED, SERVER, SERVER),
        call(NODE, IMPOSTOR, SERVER),
        call(NODE, SERVER, IMPOSTOR),
    );
    assert_eq!(results, (Some(NODE), None, None, None, None));
}

/// Returns the first byte that `caller` gets from a relay, for a tunnel to [`NODE`] at the address of `server_principal`.
async fn request_ingest_tunnel(caller: Principal, server_principal: Principal) -> Option<u8> {
    let consortium = Consortium::new();
    let start_relay = |principal| {
        let identity = consortium.issue_identity(principal);
        let listener = bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let router = Router::new().relay_connections(&Relays::new(&identity, None, |_, _| {}));
        let authorizer = Arc::new(|_: &proofgate_transport::Peer, _| Ok(()));
        tokio::spawn(serve(
            listener,
            identity,
            router,
            BankLimits::default(),
            authorizer,
        ));
        address
    };
    let (relay_address, address) = (start_relay(RELAY), start_relay(server_principal));
    let relay = Endpoint {
        principal: RELAY,
        address: relay_address,
    };
    let protocols = ["proofgate-ingest-relay"];
    let RawClient(mut stream) =
        (consortium.connect_with_protocols(&relay, Some(caller), &protocols)).await;
    let length = (address.len() as u16).to_be_bytes();
    let request = [&NODE.id.to_be_bytes()[..], &length, address.as_bytes()].concat();
    stream.write_all(&request).await.ok()?;
    stream.flush().await.ok()?;
    stream.read_u8().await.ok()
}

#[tokio::test]
async fn relay_connects_only_coordinators_to_an_address_at_which_the_named_ingest_node_authenticates()
 {
    let other = Principal::new(Role::Ingest, 3);
    let results = tokio::join!(
        request_ingest_tunnel(SERVER, NODE),
        request_ingest_tunnel(SERVER, other),
        request_ingest_tunnel(other, NODE),
    );
    assert_eq!(results, (Some(0), None, None));
}
