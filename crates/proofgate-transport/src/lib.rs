//! Typed gRPC over mutual TLS 1.3, and the certificate authority that issues its identities.
//!
//! A request type implements [`Rpc`]. A [`Router`] maps it to a handler, [`serve`] accepts
//! connections, and a [`Client`] makes calls. Messages use [`proofgate_core::protobuf`].

mod bulk;
mod capacity;
mod client;
mod connection_failure;
mod connector;
mod diagnosis;
mod dial;
mod download;
mod handshake;
mod hedge;
mod identity;
mod inbox;
mod keepalive;
mod limits;
mod pacing;
mod peers;
pub mod pki;
mod profile;
mod proxy;
mod read_ahead;
mod recovery;
mod relay;
mod responder;
mod router;
mod runtimes;
mod server;
mod server_wait;
mod socket;
mod upload;
mod watchdog;
mod wire;

use proofgate_core::{
    Principal, PublicKey, Role,
    protobuf::{Convert, Message},
};

pub use bulk::BulkClients;
pub use client::{Blocklist, Client, is_connection_failure};
pub use connection_failure::ConnectionFailure;
pub use diagnosis::ConnectionDiagnosis;
pub use download::Download;
pub use hedge::{call_hedged, run_hedged};
pub use identity::Identity;
pub use inbox::UnreadLimit;
pub use limits::{BankLimits, RequestPermit};
pub use peers::{BankContact, FileShortage, PeerGroup, Peers};
pub use pki::PkiError;
pub use proxy::{Proxy, ProxyError};
pub use recovery::ConnectionHandle;
pub use relay::Relays;
pub use responder::DownloadChunks;
pub use router::{Router, TaskRouters};
pub use server::{Authorizer, serve};
pub use socket::{bind, is_bbr_available, raise_open_file_limit, tune_socket};
pub use tonic::{Code, Status};
pub use upload::{CHUNK_BYTES, ChunkReader, InterimSender, MAX_CHUNK_BYTES, split_into_chunks};
pub use wire::{PROTOCOL_VERSION, PROTOCOL_VERSION_HEADER};

/// A remote procedure, implemented by its request type.
pub trait Rpc: Sized + Send + Sync + 'static {
    /// The gRPC path, such as `/proofgate.v2.Bank/Submit`.
    const PATH: &'static str;
    /// The roles that may call the procedure.
    const ROLES: &'static [Role];
    /// The size limit of the encoded request. The chunks of an upload do not count.
    const MAX_REQUEST_BYTES: usize;
    /// The size limit of the encoded response.
    const MAX_RESPONSE_BYTES: usize;
    /// The response type.
    type Response: Send + Sync + 'static;
    /// The protobuf message of the request.
    type RequestMessage: Message + Convert<Self>;
    /// The protobuf message of the response.
    type ResponseMessage: Message + Convert<Self::Response>;
}

/// A server and the address at which it is reachable.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Endpoint {
    /// The principal that the certificate of the server must name.
    pub principal: Principal,
    /// The address, as `host:port`.
    pub address: String,
}

impl std::fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} at {}", self.principal, self.address)
    }
}

/// The subject of a certificate or of a signing request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Peer {
    /// The role and the id.
    pub principal: Principal,
    /// The Ed25519 key, which serves both TLS and message signatures.
    pub public_key: PublicKey,
}
