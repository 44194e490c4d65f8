//! The asynchronous runtimes of the commands.

use anyhow::Context;
use tokio::runtime::Builder;

/// More workers cost wake-ups and memory, and gain no throughput: journal/service-speed.md.
pub const MAX_NODE_WORKERS: usize = 4;
/// A verifier's messages take far less time than its proofs, and a second worker is woken for most of them.
pub const MAX_VERIFIER_WORKERS: usize = 1;
#[cfg(target_os = "linux")]
const TIME_SLICE_NS: u64 = 100_000;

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
