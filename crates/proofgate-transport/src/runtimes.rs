//! The runtimes of a server. A runtime polls its tasks in order of arrival, so each kind of work
//! that can pile up has its own: otherwise a burst of banks would delay Raft's heartbeats until the
//! leader is lost, and their hedges' handshakes would delay their first calls until more banks hedge.
//!
//! Each thread for banks has a runtime of its own. A connection and its calls then stay on one thread, which
//! receives, hashes and forwards an upload without a wake-up of another.

use proofgate_core::Role;
use rustix::process::{getpriority_process, setpriority_process};
use tokio::runtime::{Builder, Handle, Runtime};

/// Under a CPU shortage, a thread with this much more niceness gets a third of the share of the other threads.
const NICENESS_STEP: i32 = 5;

/// Banks bring more work than nodes, and their idle threads cost no wake-ups.
const THREADS_PER_WORKER: usize = 2;

/// The handles with which a server spawns its tasks.
pub(crate) struct Runtimes {
    /// The caller's runtime, which serves nodes and operators.
    pub nodes: Handle,
    /// They also serve the bulk connections of nodes.
    pub banks: Vec<Handle>,
    /// Accepts sockets, reads each ClientHello, and runs the handshakes of nodes.
    pub acceptor: Handle,
    pub handshakes: Handle,
}

/// Ends the runtimes of banks and handshakes on drop.
pub(crate) struct RuntimeGuard(Vec<Runtime>);

/// Returns the number of threads for banks of a server on the current runtime.
pub(crate) fn count_bank_threads() -> usize {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    core_count.min(THREADS_PER_WORKER * Handle::current().metrics().num_workers())
}

impl Runtimes {
    /// Every receipt waits for the leader's runtime, so a coordinator's threads for banks have a lower priority.
    pub fn start(role: Role) -> (Self, RuntimeGuard) {
        let nodes = Handle::current();
        let thread_count = count_bank_threads();
        let start_runtime = |name: &str, worker_count, step_count: i32| {
            let niceness = getpriority_process(None).unwrap_or(0) + step_count * NICENESS_STEP;
            let on_thread_start = move || {
                // Only on Linux does this leave the other threads alone.
                if cfg!(target_os = "linux") {
                    _ = setpriority_process(None, niceness);
                }
            };
            let runtime = Builder::new_multi_thread()
                .worker_threads(worker_count)
                .thread_name(name)
                .on_thread_start(on_thread_start)
                .enable_all()
                .build();
            runtime.expect("cannot start the server's threads")
        };
        let step_count = i32::from(role == Role::Coordinator);
        let mut banks =
            Vec::from_iter((0..thread_count).map(|_| start_runtime("bank-server", 1, step_count)));
        let handshakes = start_runtime("handshake", thread_count, 1);
        let acceptor = start_runtime("acceptor", 1, 0);
        let runtimes = Self {
            acceptor: acceptor.handle().clone(),
            nodes,
            banks: banks.iter().map(|it| it.handle().clone()).collect(),
            handshakes: handshakes.handle().clone(),
        };
        banks.extend([acceptor, handshakes]);
        (runtimes, RuntimeGuard(banks))
    }
}

impl Drop for RuntimeGuard {
    fn drop(&mut self) {
        // Dropping a runtime would block the caller's.
        self.0.drain(..).for_each(Runtime::shutdown_background);
    }
}
