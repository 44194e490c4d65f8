//! The asynchronous runtimes of the commands.

use anyhow::Context;
use tokio::runtime::Builder;

/// More workers cost wake-ups and memory, and gain no throughput: journal/service-speed.md.
const MAX_NODE_WORKERS: usize = 4;

/// Runs `future` on the calling thread. Hundreds of such processes can share a machine.
pub fn run_single_threaded<T>(
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    run_future(Builder::new_current_thread(), future)
}

/// Runs `future` with one worker thread per core.
pub fn run_multi_threaded<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    run_future(Builder::new_multi_thread(), future)
}

/// Runs a node. Its worker threads only pass messages: proofs, sums and disks use the blocking pool.
pub fn run_node(future: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let core_count = std::thread::available_parallelism()?.get();
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(core_count.min(MAX_NODE_WORKERS));
    run_future(builder, future)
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
