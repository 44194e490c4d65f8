//! The CPU time, memory and disk writes of a node and its children, from `/proc`.

use std::{collections::BTreeMap, fs, path::PathBuf};

use serde::Serialize;

/// What one node used during an interval.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Usage {
    /// User and system time.
    pub cpu_s: f64,
    /// The time for which its threads were ready, but had no core. Threads that have ended are missing.
    pub cpu_wait_s: f64,
    /// How often those threads were put on a core.
    pub context_switch_count: u64,
    /// The peak resident memory of its largest process.
    pub peak_rss_bytes: u64,
    /// The bytes that it sent to the storage layer.
    pub disk_written_bytes: u64,
    /// The size of its data directory at the end of the interval.
    pub disk_stored_bytes: u64,
}

/// Accumulates usage over the successive processes of one node.
#[derive(Debug, Default)]
pub struct UsageMeter {
    /// The latest CPU ticks and written bytes of each process.
    counters: BTreeMap<u32, (u64, u64)>,
    /// The latest waiting time and context switches of each thread.
    thread_counters: BTreeMap<PathBuf, (u64, u64)>,
    usage: Usage,
}

impl UsageMeter {
    /// Adds what `root_pid` and its children have used since the previous sample.
    pub fn sample_processes(&mut self, root_pid: u32) {
        let previous = std::mem::take(&mut self.counters);
        for pid in list_processes(root_pid) {
            let Some(ticks) = read_cpu_ticks(pid) else {
                continue;
            };
            let (old_ticks, old_bytes) = previous.get(&pid).copied().unwrap_or_default();
            let written_bytes = read_field(pid, "io", "write_bytes:").unwrap_or(old_bytes);
            self.counters.insert(pid, (ticks, written_bytes));
            self.usage.cpu_s += ticks.saturating_sub(old_ticks) as f64
                / rustix::param::clock_ticks_per_second() as f64;
            self.usage.disk_written_bytes += written_bytes.saturating_sub(old_bytes);
            let peak_rss_bytes = read_field(pid, "status", "VmHWM:").unwrap_or(0) * 1_024;
            self.usage.peak_rss_bytes = self.usage.peak_rss_bytes.max(peak_rss_bytes);
        }
    }

    /// Returns the usage since the previous call, and resets the kernel's memory peaks.
    pub fn take_usage(&mut self) -> Usage {
        let previous = std::mem::take(&mut self.thread_counters);
        for &pid in self.counters.keys() {
            _ = fs::write(format!("/proc/{pid}/clear_refs"), "5");
            for thread in list_threads(pid) {
                let text = fs::read_to_string(thread.join("schedstat")).unwrap_or_default();
                let fields = Vec::from_iter(text.split_whitespace().flat_map(str::parse::<u64>));
                if let [_, wait_ns, switch_count] = fields[..] {
                    let (old_ns, old_count) = previous.get(&thread).copied().unwrap_or_default();
                    self.usage.cpu_wait_s += wait_ns.saturating_sub(old_ns) as f64 / 1e9;
                    self.usage.context_switch_count += switch_count.saturating_sub(old_count);
                    self.thread_counters.insert(thread, (wait_ns, switch_count));
                }
            }
        }
        std::mem::take(&mut self.usage)
    }

    /// Forgets processes that have ended, whose ids may be reused.
    pub fn forget_processes(&mut self) {
        self.counters.clear();
    }
}

/// Lists the directory of each thread of `pid`.
fn list_threads(pid: u32) -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir(format!("/proc/{pid}/task")).into_iter();
    entries.flatten().flatten().map(|entry| entry.path())
}

/// Lists `root_pid` and its children.
fn list_processes(root_pid: u32) -> Vec<u32> {
    let lists: Vec<_> = list_threads(root_pid)
        .filter_map(|thread| fs::read_to_string(thread.join("children")).ok())
        .collect();
    lists
        .iter()
        .flat_map(|list| list.split_whitespace().flat_map(str::parse))
        .chain([root_pid])
        .collect()
}

/// Returns whether every thread of `pid` is stopped or has ended.
pub(super) fn is_stopped(pid: u32) -> bool {
    list_threads(pid).all(|thread| {
        let stat = fs::read_to_string(thread.join("stat")).unwrap_or_default();
        stat.rsplit_once(") ")
            .is_none_or(|(_, fields)| fields.starts_with(['T', 'Z']))
    })
}

fn read_cpu_ticks(pid: u32) -> Option<u64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // `utime` and `stime` are the 12th and 13th fields after the command name.
    stat.rsplit_once(") ")?
        .1
        .split(' ')
        .skip(11)
        .take(2)
        .map(|field| field.parse::<u64>().ok())
        .sum()
}

fn read_field(pid: u32, file_name: &str, key: &str) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{pid}/{file_name}")).ok()?;
    text.lines()
        .find_map(|line| line.strip_prefix(key))?
        .split_whitespace()
        .next()?
        .parse()
        .ok()
}
