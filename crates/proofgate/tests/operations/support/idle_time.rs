//! Measures the time in which a cluster only waits. A lack of CPU time or a slow disk does not add to it.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// Returns once the child processes that run in `cluster_path` have all been idle for a total of `duration`.
pub async fn wait_for_idle_time(cluster_path: &Path, duration: Duration) {
    let is_in_cluster = |pid: &String| {
        read_text(format!("/proc/{pid}/cmdline").into()).contains(cluster_path.to_str().unwrap())
    };
    let mut idle_time = Duration::ZERO;
    while idle_time < duration {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let mut nodes = list_children("self").into_iter().filter(is_in_cluster);
        if !nodes.any(|pid| is_busy(&pid)) {
            idle_time += SAMPLE_INTERVAL;
        }
    }
}

/// Returns whether a thread of `pid` or of a descendant is runnable, or waits for a disk.
fn is_busy(pid: &str) -> bool {
    let is_thread_busy = |thread: PathBuf| {
        (read_text(thread.join("stat")).rsplit_once(") "))
            .is_some_and(|(_, fields)| fields.starts_with(['R', 'D']))
    };
    list_threads(pid).any(is_thread_busy) || list_children(pid).iter().any(|pid| is_busy(pid))
}

fn list_children(pid: &str) -> Vec<String> {
    let text = String::from_iter(list_threads(pid).map(|it| read_text(it.join("children"))));
    text.split_whitespace().map(String::from).collect()
}

fn list_threads(pid: &str) -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir(format!("/proc/{pid}/task"));
    entries.into_iter().flatten().flatten().map(|it| it.path())
}

/// The file is empty if its thread has ended.
fn read_text(path: PathBuf) -> String {
    fs::read_to_string(path).unwrap_or_default()
}
