//! The runtimes of a server. A runtime polls its tasks in order of arrival, so each kind of work
//! that can pile up has its own: otherwise a burst of banks would delay Raft's heartbeats until the
//! leader is lost, and their hedges' handshakes would delay their first calls until more banks hedge.

use tokio::runtime::{Builder, Handle, Runtime};

/// Under a CPU shortage, a handshake thread gets a third of the share of the other threads.
const HANDSHAKE_NICENESS: i32 = 5;

/// The handles with which a server spawns its tasks.
pub(crate) struct Runtimes {
    /// The caller's runtime, which serves nodes and operators.
    pub nodes: Handle,
    pub banks: Handle,
    pub handshakes: Handle,
}

/// Ends the runtimes of banks and handshakes on drop.
pub(crate) struct RuntimeGuard(Vec<Runtime>);

impl Runtimes {
    pub fn start() -> (Self, RuntimeGuard) {
        let nodes = Handle::current();
        let start_runtime = |name: &str, on_thread_start: fn()| {
            let runtime = Builder::new_multi_thread()
                .worker_threads(nodes.metrics().num_workers())
                .thread_name(name)
                .on_thread_start(on_thread_start)
                .enable_all()
                .build();
            runtime.expect("cannot start the server's threads")
        };
        let banks = start_runtime("bank-server", || {});
        let handshakes = start_runtime("handshake", || {
            // Only on Linux does this leave the other threads alone.
            if cfg!(target_os = "linux") {
                _ = rustix::process::nice(HANDSHAKE_NICENESS);
            }
        });
        let runtimes = Self {
            nodes,
            banks: banks.handle().clone(),
            handshakes: handshakes.handle().clone(),
        };
        (runtimes, RuntimeGuard(vec![banks, handshakes]))
    }
}

impl Drop for RuntimeGuard {
    fn drop(&mut self) {
        // Dropping a runtime would block the caller's.
        self.0.drain(..).for_each(Runtime::shutdown_background);
    }
}
