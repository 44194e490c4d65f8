//! Software prefetching.

/// The number of additions between the prefetch of a point and its use.
pub const PREFETCH_DISTANCE: usize = 4;

/// Starts loading `values` into the cache, without waiting. Does nothing on CPUs other than x86-64.
#[inline]
#[allow(unsafe_code)]
pub fn prefetch<T>(values: &[T]) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_of_val(values)).step_by(64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        let address = values.as_ptr().cast::<i8>().wrapping_add(offset);
        // SAFETY: the intrinsic accepts any address and requires only SSE, which every x86-64 CPU has.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address) };
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = values;
}
