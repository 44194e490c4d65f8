//! The RPCs that banks and operators call, and what clients and nodes share to call them.
//!
//! Every RPC is idempotent. `Unavailable`, `DeadlineExceeded`, `ResourceExhausted` and a broken
//! connection mean "retry, here or on another node". A refusal is a response, never a status.

pub mod advice;
pub mod bank;
pub mod blob;
mod files;
pub mod health;
pub mod link_probe;
pub mod operator;
pub mod renewal;
pub mod status;
mod tasks;
pub mod upload;
pub mod weights;

pub use files::{FileError, load_consortium, read_toml};
use proofgate_core::Member;
use proofgate_transport::Endpoint;

/// The messages of `proto/`.
#[allow(missing_docs, clippy::all)]
pub mod schema {
    pub use proofgate_core::schema::*;

    include!(concat!(env!("OUT_DIR"), "/schema.rs"));
}

/// One mebibyte.
pub const MIB: usize = 1 << 20;
/// The limit of a message without bulk data.
pub const SMALL_MESSAGE_BYTES: usize = 4_096;
/// The limit on the size of a model, an optimizer state or any other blob: 4 GiB of frozen tensors,
/// and 512 MiB for the rest.
pub const MAX_BLOB_BYTES: usize = proofgate_model::MAX_MODEL_BYTES;

/// Implements [`Rpc`](proofgate_transport::Rpc) for request types, one row each:
/// request, response, permitted roles, and the size limits of request and response.
/// It also defines `ACCESS`, the table of paths and roles. The paths and the messages are those of
/// the `rpc` lines in the crate's `schema`, which must be in scope.
#[macro_export]
macro_rules! define_rpcs {
    ($($request:ident -> $response:ty, [$($role:ident),+], $request_bytes:expr, $response_bytes:expr;)+) => {
        $(impl proofgate_transport::Rpc for $request {
            const PATH: &'static str = <schema::$request as proofgate_core::protobuf::Method>::PATH;
            const ROLES: &'static [proofgate_core::Role] = &[$(proofgate_core::Role::$role),+];
            const MAX_REQUEST_BYTES: usize = $request_bytes;
            const MAX_RESPONSE_BYTES: usize = $response_bytes;
            type Response = $response;
            type RequestMessage = schema::$request;
            type ResponseMessage = <schema::$request as proofgate_core::protobuf::Method>::Response;
        })+

        /// The path of each RPC of this service, with the roles that may call it.
        pub const ACCESS: &[(&str, &[proofgate_core::Role])] =
            &[$((<$request as proofgate_transport::Rpc>::PATH, <$request as proofgate_transport::Rpc>::ROLES)),+];
    };
}

/// Returns the endpoint of a coordinator.
pub fn get_endpoint(member: &Member) -> Endpoint {
    Endpoint {
        principal: member.id.into(),
        address: member.address.clone(),
    }
}
