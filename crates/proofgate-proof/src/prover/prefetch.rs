//! Software prefetching.

use multiversion::multiversion;
use multiversion::target::match_target;

/// Starts loading `values` into the cache, without waiting. Does nothing on CPUs other than x86-64.
///
/// `multiversion` supplies the `target_feature` attribute under which the intrinsic is safe to call.
#[multiversion(targets("x86_64+sse3"))]
pub fn prefetch<T>(values: &[T]) {
    match_target! {
        "x86_64+sse3" => {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            for offset in (0..size_of_val(values)).step_by(64) {
                _mm_prefetch::<_MM_HINT_T0>(values.as_ptr().cast::<i8>().wrapping_add(offset));
            }
        }
        _ => { let _ = values; }
    }
}
