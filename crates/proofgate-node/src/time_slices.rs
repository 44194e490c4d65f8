//! The time slices of a node's threads. They do not change a thread's share of the CPU.
//!
//! From Linux 6.12 on, a thread with a short slice does not wait behind a busy thread with a longer one. A receipt waits
//! for dozens of wake-ups, so slices are short, except during a computation: journal/coordinator-cpu.md.

use std::time::Duration;

use proofgate_dataplane::run_blocking;

const SHORT_SLICE: Duration = Duration::from_micros(100);

/// Gives short time slices to the calling thread, and to the threads that it starts.
pub fn request_short_time_slices() {
    set_time_slice(SHORT_SLICE);
}

/// Runs CPU-bound `work` as [`run_blocking`] does, with the kernel's default time slice.
pub(crate) async fn run_cpu_bound<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    run_blocking(|| {
        set_time_slice(Duration::ZERO);
        let output = work();
        set_time_slice(SHORT_SLICE);
        output
    })
    .await
}

#[cfg(not(target_os = "linux"))]
fn set_time_slice(_: Duration) {}

/// A `slice` of zero selects the default.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn set_time_slice(slice: Duration) {
    const SCHED_FLAG_KEEP_POLICY: u64 = 0x08;
    let Ok(sched_nice) = rustix::process::getpriority_process(None) else {
        return;
    };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: SCHED_FLAG_KEEP_POLICY,
        sched_nice,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads `attributes.size` bytes of `attributes`. If it fails, nothing changes.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}
