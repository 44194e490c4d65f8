//! Fuzz targets. Most read their input as edits to a valid encoding, so they need no corpus.

mod messages;
mod proofs;
mod state;
#[path = "../../../../proofgate-core/tests/support/mod.rs"]
pub mod support;

pub use messages::{RPCS, Transcoder, check_message, transcode_message};
pub use proofs::{check_body, check_proof_value};
pub use state::{CLUSTER, check_commands, check_model, check_snapshot};

/// Panics on a defect, and returns whether the input passed the decoder.
pub type Target = fn(&[u8]) -> bool;

/// Applies one edit to `original` per 4 bytes of `edits`: an operation, an offset and a value.
pub fn apply_edits(original: &[u8], edits: &[u8]) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for &[operation, low, high, value] in edits.as_chunks().0 {
        let Some(start) = usize::from(u16::from_le_bytes([low, high])).checked_rem(bytes.len())
        else {
            break;
        };
        let length = bytes.len();
        let get_end = |count| length.min(start + count);
        match operation % 12 {
            0..=3 => bytes[start] ^= 1 << (value % 8),
            4 | 5 => bytes[start] = value,
            6 => bytes[start..get_end(4)].fill(value),
            7 => bytes[start..get_end(32)].fill(value),
            8 => bytes.copy_within(
                start..get_end(32),
                start.saturating_sub(32 * usize::from(value % 4)),
            ),
            9 => bytes.insert(start, value),
            10 => _ = bytes.drain(start..get_end(1 + usize::from(value))),
            // The largest integer in the variable-length encoding.
            _ => _ = bytes.splice(start..=start, [0xff; 9].into_iter().chain([1])),
        }
    }
    bytes
}
