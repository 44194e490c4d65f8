//! Waits for work whose deadline moves with the progress of its worker.

use tokio::time::{Instant, timeout_at};

/// Returns the output of `work`, or `None` once `get_deadline`, which may change meanwhile, has passed.
pub(crate) async fn wait_until_overdue<T>(
    get_deadline: impl Fn() -> std::time::Instant,
    mut work: impl Future<Output = T> + Unpin,
) -> Option<T> {
    let mut deadline = get_deadline();
    loop {
        if let Ok(output) = timeout_at(deadline.into(), &mut work).await {
            return Some(output);
        }
        deadline = get_deadline();
        if deadline <= Instant::now().into_std() {
            return None;
        }
    }
}
