//! Separates the time in which a cluster only waits from that in which it lacks CPU time or has a slow disk.

use std::{
    collections::HashMap,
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

/// Sleeps for one interval, and returns whether the machine has delayed this process or a descendant in it: a thread
/// waited for a CPU for a quarter of the interval, or waits for a disk.
pub async fn detect_machine_delay() -> bool {
    let read_delays = || {
        HashMap::<_, _>::from_iter(list_all_threads("self").into_iter().filter_map(|thread| {
            let text = read_text(thread.join("schedstat"));
            Some((
                thread,
                Duration::from_nanos(text.split(' ').nth(1)?.parse().ok()?),
            ))
        }))
    };
    let earlier = read_delays();
    tokio::time::sleep(SAMPLE_INTERVAL).await;
    read_delays().iter().any(|(thread, &delay)| {
        delay > earlier.get(thread).copied().unwrap_or_default() + SAMPLE_INTERVAL / 4
            || has_state(thread, &['D'])
    })
}

/// Returns whether a thread of `pid` or of a descendant is runnable, or waits for a disk.
fn is_busy(pid: &str) -> bool {
    (list_all_threads(pid).iter()).any(|thread| has_state(thread, &['R', 'D']))
}

fn has_state(thread: &Path, states: &[char]) -> bool {
    (read_text(thread.join("stat")).rsplit_once(") ")).is_some_and(|(_, it)| it.starts_with(states))
}

fn list_all_threads(pid: &str) -> Vec<PathBuf> {
    let children = list_children(pid).into_iter();
    (list_threads(pid).chain(children.flat_map(|it| list_all_threads(&it)))).collect()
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
