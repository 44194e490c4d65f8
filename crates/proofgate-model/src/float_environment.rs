//! Isolates a computation from the floating-point mode of the calling thread.
//!
//! `torch.set_flush_denormal(True)` and libraries built with `-ffast-math` make the processor treat
//! subnormal numbers as zero, in their thread and in every thread that it starts.

/// Runs `work` with IEEE 754 defaults (round to nearest, subnormal numbers), and then restores the
/// mode of the thread. On other processors than x86-64 and AArch64, it only runs `work`.
pub fn with_default_float_environment<T>(work: impl FnOnce() -> T) -> T {
    run_with_control_register(DEFAULT_CONTROL_REGISTER, work)
}

fn run_with_control_register<T>(value: u64, work: impl FnOnce() -> T) -> T {
    struct RestoreOnDrop(u64);

    impl Drop for RestoreOnDrop {
        fn drop(&mut self) {
            replace_control_register(self.0);
        }
    }

    let _previous = RestoreOnDrop(replace_control_register(value));
    // The optimizer knows no modes. `black_box` keeps the arithmetic between the two writes.
    std::hint::black_box(std::hint::black_box(work)())
}

/// MXCSR with every exception masked, or FPCR.
const DEFAULT_CONTROL_REGISTER: u64 = if cfg!(target_arch = "x86_64") {
    0x1f80
} else {
    0
};

#[allow(
    unsafe_code,
    reason = "Rust has no safe access to the floating-point mode"
)]
fn replace_control_register(value: u64) -> u64 {
    #[allow(unused_mut, reason = "other processors leave it unchanged")]
    let mut previous = 0_u64;
    // SAFETY: both pointers are valid for 4 bytes, and `value` has no reserved bit set.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!("stmxcsr [{}]", "ldmxcsr [{}]", in(reg) &raw mut previous, in(reg) &raw const value);
    }
    // SAFETY: FPCR is accessible without privileges, and `value` has no reserved bit set.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("mrs {}, fpcr", "msr fpcr, {}", inout(reg) previous, in(reg) value);
    }
    previous
}

#[cfg(all(test, any(target_arch = "x86_64", target_arch = "aarch64")))]
mod tests {
    use std::hint::black_box;

    use super::*;

    const FLUSH_TO_ZERO: u64 = if cfg!(target_arch = "x86_64") {
        0x9fc0
    } else {
        1 << 24
    };

    #[test]
    fn subnormal_numbers_survive_and_the_mode_is_restored() {
        let double_subnormal = || black_box(black_box(f32::from_bits(1)) * 2.0).to_bits();
        let results = run_with_control_register(FLUSH_TO_ZERO, || {
            let isolated = with_default_float_environment(double_subnormal);
            (isolated, double_subnormal())
        });
        assert_eq!(results, (2, 0));
    }
}
