//! The asynchronous runtimes of the commands.

use anyhow::Context;
use tokio::runtime::Builder;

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
