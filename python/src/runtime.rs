//! Runs async calls without the GIL, and lets Ctrl-C interrupt them.

use std::{sync::LazyLock, time::Duration};

use proofgate_client::Error;
use pyo3::prelude::*;
use tokio::{
    runtime::{Builder, Runtime},
    time::timeout,
};

use crate::{
    errors::{ProofgateError, convert_error},
    logging::{forward_warnings, install_subscriber},
};

const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Workers only drive connections. Calls run on the calling thread, and proofs on a separate pool.
const WORKER_COUNT: usize = 2;

/// The runtime, and the id of the process that has its threads.
static RUNTIME: LazyLock<(Runtime, u32)> = LazyLock::new(|| {
    install_subscriber();
    let runtime = Builder::new_multi_thread()
        .worker_threads(WORKER_COUNT)
        .enable_all()
        .build();
    (
        runtime.expect("the process can start threads"),
        std::process::id(),
    )
});

/// Blocks until `call` completes, or cancels it when a signal handler raises an exception.
pub fn run_call<T: Send>(
    py: Python<'_>,
    call: impl Future<Output = Result<T, Error>> + Send,
) -> PyResult<T> {
    let (runtime, process_id) = &*RUNTIME;
    if *process_id != std::process::id() {
        return Err(ProofgateError::new_err(
            "this process was forked after proofgate started its threads; use the multiprocessing start method \"spawn\"",
        ));
    }
    let result = py.detach(|| {
        let mut call = Box::pin(call);
        // Python's handlers run between two calls of `block_on`, so that they may call the package.
        let result = loop {
            let slice = async { timeout(SIGNAL_CHECK_INTERVAL, &mut call).await };
            if let Ok(result) = runtime.block_on(slice) {
                break result.map_err(convert_error);
            }
            let poll = |py: Python<'_>| py.check_signals().and_then(|()| forward_warnings(py));
            if let Some(Err(exception)) = Python::try_attach(poll) {
                break Err(exception);
            }
        };
        let _context = runtime.enter();
        drop(call);
        result
    });
    forward_warnings(py)?;
    result
}
