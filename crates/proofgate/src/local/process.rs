//! What the local tools need of their own process: its binary and its signals.

use anyhow::Context;
use tokio::signal::unix::{SignalKind, signal};

/// Runs `work`, or drops it and returns `None` on SIGINT or SIGTERM.
pub(super) async fn run_until_signal<T>(
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<Option<T>> {
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    tokio::select! {
        result = work => result.map(Some),
        _ = interrupt.recv() => Ok(None),
        _ = terminate.recv() => Ok(None),
    }
}

/// Runs `work`. A signal is an error.
pub(super) async fn run_interruptibly<T>(
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    run_until_signal(work)
        .await?
        .context("interrupted by a signal")
}

pub(super) fn find_binary() -> anyhow::Result<std::path::PathBuf> {
    std::env::current_exe().context("cannot find the path of this program")
}
