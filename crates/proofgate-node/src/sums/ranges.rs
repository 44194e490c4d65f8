//! The ranges into which a sum is split.

use std::ops::Range;

use bytes::Bytes;
use proofgate_core::Principal;
use proofgate_proof::{PackedTerm, Parameters};
use proofgate_transport::{Status, is_connection_failure};

/// A shorter range costs more in calls than it saves in traffic; a longer one delays the pipeline.
pub(super) const RANGE_BYTES: Range<usize> = 256 << 10..1 << 20;
/// Ranges have equal numbers of blocks, and the widths of segments differ by up to a factor of two.
pub(crate) const MAX_RANGE_BYTES: usize = 4 * RANGE_BYTES.end;

/// Splits the blocks of a sum into one range per reducer, within the limits of [`RANGE_BYTES`].
pub(super) fn split_blocks(parameters: &Parameters, reducer_count: usize) -> Vec<Range<usize>> {
    let (byte_count, block_count) = (
        parameters.get_masked_update_len(),
        parameters.get_block_count(),
    );
    let range_count = reducer_count
        .min(byte_count / RANGE_BYTES.start)
        .max(byte_count.div_ceil(RANGE_BYTES.end));
    (0..range_count)
        .map(|index| index * block_count / range_count..(index + 1) * block_count / range_count)
        .collect()
}

/// Checks that `blocks` lie within a sum, and that their encoding fits into a response.
pub(crate) fn check_blocks(parameters: &Parameters, blocks: &Range<usize>) -> Result<(), Status> {
    let is_valid = !blocks.is_empty()
        && blocks.end <= parameters.get_block_count()
        && parameters.get_packed_range(blocks.clone()).len() < MAX_RANGE_BYTES;
    is_valid.then_some(()).ok_or_else(|| {
        Status::out_of_range(format!(
            "blocks {blocks:?} are not a range of under {MAX_RANGE_BYTES} bytes of the {} blocks of a sum",
            parameters.get_block_count()
        ))
    })
}

/// Runs `call` for one range, and again if its connection fails, which would otherwise discard all ranges of a fold.
pub(crate) async fn retry_once<T, F: Future<Output = Result<T, Status>>>(
    call: impl Fn() -> F,
) -> Result<T, Status> {
    match call().await {
        Err(status) if is_connection_failure(&status) => call().await,
        result => result,
    }
}

/// Lists the encoded ranges of `parts`, each of which is with its sender, as the terms of a sum.
pub(super) fn list_terms(parts: &[(Principal, Bytes)]) -> Vec<PackedTerm<'_>> {
    Vec::from_iter(parts.iter().map(|(_, part)| PackedTerm::from_range(part)))
}

pub(super) fn count_bytes(parts: &[(Principal, Bytes)]) -> usize {
    parts.iter().map(|(_, part)| part.len()).sum()
}
