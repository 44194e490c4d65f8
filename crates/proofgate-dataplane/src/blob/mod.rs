//! Blobs: models, optimizer states, aggregates and sums, named by their SHA-256 hash.
//!
//! | Module | Job |
//! |---|---|
//! | `chunks` | Splits a blob into chunks that verify one by one against that hash |
//! | `assembly` | Collects and verifies the chunks of several sources |
//! | `pace` | Decides when a source is slow |
//! | `schedule` | Assigns the sources their roles |
//! | `download` | Runs the streams |
//! | `load` | Measures the streams of a serving node |
//! | `cache` | Keeps recent blobs in memory |

mod assembly;
mod cache;
mod chunks;
mod download;
mod load;
mod pace;
mod schedule;

pub use cache::BlobCache;
pub use chunks::{BLOB_CHUNK_BYTES, ChunkIndex, ChunkedBlob, count_chunks};
pub use download::{BlobDownload, OpeningStream, download_blob};
pub use load::StreamLoad;
