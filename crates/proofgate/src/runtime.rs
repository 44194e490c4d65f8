//! The asynchronous runtimes of the commands.

use std::ffi::{c_int, c_long};

use anyhow::Context;
use tokio::runtime::Builder;

/// More workers cost wake-ups and memory, and gain no throughput: journal/coordinator-cpu.md.
pub const MAX_NODE_WORKERS: usize = 2;
/// A verifier's messages take far less time than its proofs, and a second worker is woken for most of them.
pub const MAX_VERIFIER_WORKERS: usize = 1;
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
    proofgate_node::request_short_time_slices();
    delay_memory_purges();
    let core_count = std::thread::available_parallelism()?.get();
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(core_count.min(max_worker_count));
    run_future(builder, future)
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
