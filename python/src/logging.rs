//! Forwards the client's warnings to the Python logger `proofgate`.
//!
//! They are queued, and logged by the thread that is in a call. A worker thread that took the GIL
//! could deadlock with that thread, or outlive the interpreter.

use std::{
    collections::VecDeque,
    sync::{Mutex, PoisonError},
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

static QUEUE: Mutex<VecDeque<String>> = Mutex::new(VecDeque::new());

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
    let messages = std::mem::take(&mut *QUEUE.lock().unwrap_or_else(PoisonError::into_inner));
    for message in messages {
        let logger = py
            .import("logging")?
            .call_method1("getLogger", ("proofgate",))?;
        logger.call_method1("warning", ("%s", message))?;
    }
    Ok(())
}
