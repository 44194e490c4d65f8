//! The CPU time, memory and disk writes of a node and its children, from `/proc`.

use std::{collections::BTreeMap, fs};

use serde::Serialize;

/// What one node used during an interval.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Usage {
    /// User and system time.
    pub cpu_s: f64,
    /// The peak resident memory of its largest process.
    pub peak_rss_bytes: u64,
    /// The bytes that it sent to the storage layer.
    pub disk_written_bytes: u64,
    /// The size of its data directory at the end of the interval.
    pub disk_stored_bytes: u64,
}

/// Accumulates usage over the successive processes of one node.
#[derive(Debug, Default)]
pub(super) struct UsageMeter {
    /// The latest CPU ticks and written bytes of each process.
    counters: BTreeMap<u32, (u64, u64)>,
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
        for pid in self.counters.keys() {
            _ = fs::write(format!("/proc/{pid}/clear_refs"), "5");
        }
        std::mem::take(&mut self.usage)
    }

    /// Forgets processes that have ended, whose ids may be reused.
    pub fn forget_processes(&mut self) {
        self.counters.clear();
    }
}

/// Lists `root_pid` and its children.
fn list_processes(root_pid: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{root_pid}/task"))
        .into_iter()
        .flatten()
        .flatten();
    let lists: Vec<_> = threads
        .filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok())
        .collect();
    lists
        .iter()
        .flat_map(|list| list.split_whitespace().flat_map(str::parse))
        .chain([root_pid])
        .collect()
}

/// Returns whether every thread of `pid` is stopped or has ended.
pub(super) fn is_stopped(pid: u32) -> bool {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task"))
        .into_iter()
        .flatten()
        .flatten();
    threads.all(|thread| {
        let stat = fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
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
