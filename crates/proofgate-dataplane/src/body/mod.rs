//! The path of a body, from a bank or from another holder to the disk.
//!
//! ```text
//! send_body --Upload--> Receiver --block--> Digester (hash, projection)
//!                          |------block--> Segment (disk)
//!                          '------block--> RecordReader --> send_body --Upload--> the next holder
//! ```
//!
//! A transfer holds one block and its window in memory. Any later transfer of the same body continues after
//! the blocks on disk, whoever sends it. A bank also continues its incomplete block, if spare memory has retained it.

mod blocks;
mod budget;
mod digester;
mod layout;
mod partial;
mod proof_index;
mod receiver;
mod record;
mod record_reader;
mod resources;
mod round;
mod segment;
mod sender;
mod store;
mod task_stores;
mod transfer;

pub use digester::{Digester, Mismatch};
pub use layout::BLOCK_BYTES;
pub use partial::Origin;
pub use proof_index::ProofIndex;
pub use receiver::{ReceiveError, Received, Receiver, SLOW_SENDER_MESSAGE};
pub use record::Record;
pub use record_reader::RecordReader;
pub use resources::StoreObserver;
pub use round::RoundBodies;
pub use sender::{BodyReader, UploadPlan, call_upload, send_body};
pub use store::BodyStore;
pub use task_stores::TaskStores;
pub use transfer::{Transfer, TransferSample};
