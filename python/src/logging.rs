//! Forwards the client's warnings to the Python logger `proofgate`.
//!
//! They are queued, and logged by the thread that is in a call. A worker thread that took the GIL
//! could deadlock with that thread, or outlive the interpreter.
//!
//! A finalizing interpreter ends each daemon thread that runs Python code with `pthread_exit`, which
//! aborts the process if Rust has called that code. So daemon threads stop logging before then.

use std::{
    collections::VecDeque,
    sync::{
        Mutex, OnceLock, PoisonError,
        atomic::{AtomicUsize, Ordering},
    },
    thread::{self, ThreadId},
    time::{Duration, Instant},
};

use pyo3::prelude::*;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::{
    Layer,
    filter::Targets,
    fmt::{
        FormatFields,
        format::{DefaultFields, Writer},
    },
    layer::Context,
    prelude::*,
};

/// Older warnings are dropped if no call collects them.
const MAX_QUEUED_COUNT: usize = 1024;

/// A logging handler that is blocked must not prevent the exit.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

static QUEUE: Mutex<VecDeque<String>> = Mutex::new(VecDeque::new());
/// The thread that finalizes the interpreter, once it has begun to exit.
static EXITING_THREAD: OnceLock<ThreadId> = OnceLock::new();
static LOGGING_THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);

struct QueueLayer;

impl<S: Subscriber> Layer<S> for QueueLayer {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let mut message = String::new();
        _ = DefaultFields::new().format_fields(Writer::new(&mut message), event);
        let mut queue = QUEUE.lock().unwrap_or_else(PoisonError::into_inner);
        if queue.len() == MAX_QUEUED_COUNT {
            queue.pop_front();
        }
        queue.push_back(message);
    }
}

/// Starts queueing warnings. Later calls have no effect.
pub fn install_subscriber() {
    let filter = Targets::new().with_target("proofgate", Level::WARN);
    _ = (tracing_subscriber::registry().with(filter).with(QueueLayer)).try_init();
}

/// Logs the queued warnings.
pub fn forward_warnings(py: Python<'_>) -> PyResult<()> {
    // The GIL orders this check and the increment against `await_logging_threads`.
    if (EXITING_THREAD.get()).is_some_and(|&id| id != thread::current().id()) {
        return Ok(());
    }
    let messages = std::mem::take(&mut *QUEUE.lock().unwrap_or_else(PoisonError::into_inner));
    LOGGING_THREAD_COUNT.fetch_add(1, Ordering::SeqCst);
    let result = messages.into_iter().try_for_each(|message| {
        let logger = py
            .import("logging")?
            .call_method1("getLogger", ("proofgate",))?;
        logger.call_method1("warning", ("%s", message)).map(drop)
    });
    LOGGING_THREAD_COUNT.fetch_sub(1, Ordering::SeqCst);
    result
}

/// Waits until no other thread logs, and prevents them from logging again. For `atexit`.
#[pyfunction]
pub fn await_logging_threads(py: Python<'_>) {
    EXITING_THREAD.get_or_init(|| thread::current().id());
    let start = Instant::now();
    while LOGGING_THREAD_COUNT.load(Ordering::SeqCst) > 0 && start.elapsed() < EXIT_TIMEOUT {
        py.detach(|| thread::sleep(Duration::from_millis(1)));
    }
}
