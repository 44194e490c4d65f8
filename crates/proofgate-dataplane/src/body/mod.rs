//! The path of a body, from a bank or from another holder into memory.
//!
//! ```text
//! send_body --Upload--> Receiver --> Assembler (hash, projection) --block--> Record --> Evictor --> spill file
//!                                                                              '--> send_body --Upload--> next holder
//! ```
//!
//! A body is a cache of what its bank still has, so nothing here is synced but retained proofs. Any later transfer of
//! the same body continues at the byte where the previous one stopped, whoever sends it.

mod assembler;
mod budget;
mod digester;
mod entry;
mod eviction;
mod proof_file;
mod proof_index;
mod proof_store;
mod receiver;
mod record;
mod resources;
mod round;
mod sender;
mod store;
mod transfer;

pub use digester::{Digester, Mismatch};
pub use entry::Origin;
pub use proof_index::ProofIndex;
pub use proof_store::ProofStore;
pub use proofgate_core::flow::BLOCK_BYTES;
pub use receiver::{ReceiveError, Received, Receiver, SLOW_SENDER_MESSAGE};
pub use record::Record;
pub use resources::StoreObserver;
pub use round::RoundBodies;
pub use sender::{BodyReader, UploadPlan, call_upload, send_body};
pub use store::{BodyStore, StoreUsage};
pub use transfer::{Transfer, TransferSample};
