//! The asynchronous runtimes of the commands.

use std::ffi::{c_int, c_long};

use anyhow::Context;
use tokio::runtime::Builder;

/// More workers cost wake-ups and memory, and gain no throughput: journal/coordinator-cpu.md.
pub const MAX_NODE_WORKERS: usize = 2;
/// A verifier's messages take far less time than its proofs, and a second worker is woken for most of them.
pub const MAX_VERIFIER_WORKERS: usize = 1;
#[cfg(target_os = "linux")]
const TIME_SLICE_NS: u64 = 100_000;
/// `mi_option_purge_delay` of `mimalloc.h`, for which its crate has no name.
const PURGE_DELAY_OPTION: c_int = 15;
const PURGE_DELAY_MS: c_long = 5_000;

/// Runs `future` on the calling thread. Hundreds of such processes can share a machine.
pub fn run_single_threaded<T>(
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    run_future(Builder::new_current_thread(), async {
        let result = future.await;
        proofgate_client::finish_renewal_checks().await;
        result
    })
}

/// Runs `future` with one worker thread per core.
#[cfg(feature = "simulator")]
pub fn run_multi_threaded<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    run_future(Builder::new_multi_thread(), future)
}

/// Runs a node. Its worker threads only pass messages: proofs, sums and disks use the blocking pool.
pub fn run_node(
    max_worker_count: usize,
    future: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    #[cfg(target_os = "linux")]
    request_short_time_slices();
    delay_memory_purges();
    let core_count = std::thread::available_parallelism()?.get();
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(core_count.min(max_worker_count));
    run_future(builder, future)
}

/// A receipt waits for dozens of wake-ups: journal/receipt-latency.md. From Linux 6.12 on, a thread
/// with a short time slice does not wait behind a busy thread of another process. Its share of the
/// CPU stays the same, and new threads inherit the slice.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn request_short_time_slices() {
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
        sched_runtime: TIME_SLICE_NS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads `attributes.size` bytes of `attributes`. If it fails, nothing changes.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

/// Each fold allocates several sums, and by default the allocator returns all free memory to the kernel once per second.
/// `MIMALLOC_PURGE_DELAY` still takes precedence.
#[allow(unsafe_code)]
fn delay_memory_purges() {
    unsafe extern "C" {
        safe fn mi_option_set_default(option: c_int, value: c_long);
    }
    mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS);
}

/// Runs `future` on the runtime of `builder`.
pub fn run_future<T>(
    mut builder: Builder,
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let runtime = builder
        .enable_all()
        .build()
        .context("cannot start the runtime")?;
    let result = runtime.block_on(future);
    // Dropping the runtime would wait for blocking tasks, such as a write to a stalled disk.
    runtime.shutdown_background();
    result
}

/// Ends a process whose server threads may still run. An ordinary exit frees the entropy source of the TLS
/// library, which then aborts the process if one of them is in a handshake.
#[allow(unsafe_code)]
pub fn exit_immediately(status: u8) -> ! {
    _ = std::io::Write::flush(&mut std::io::stdout());
    // SAFETY: `_exit` has no precondition.
    unsafe { libc::_exit(status.into()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No other option of the allocator has this default.
    #[test]
    #[allow(unsafe_code)]
    fn option_index_is_that_of_the_purge_delay() {
        unsafe extern "C" {
            safe fn mi_option_get(option: c_int) -> c_long;
        }
        assert_eq!(mi_option_get(PURGE_DELAY_OPTION), 1_000);
        delay_memory_purges();
        assert_eq!(mi_option_get(PURGE_DELAY_OPTION), PURGE_DELAY_MS);
    }
}
