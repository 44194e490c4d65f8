//! A disk that is slow, hung or full or loses power, for an unmodified binary and without privileges. A seccomp
//! filter makes each sync, and optionally each write, of a child wait until this process answers it.

use std::{
    fs, io,
    os::{
        fd::OwnedFd,
        unix::fs::{FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use anyhow::Context;
use parking_lot::Mutex;

use super::{disk_queue::DiskQueue, durable_files::DurableFiles};
use crate::child::Spawner;

/// Disturbs the syncs and writes of the children of its spawner.
pub(super) struct SyncDelay {
    pub spawner: Spawner,
    listener: Arc<OwnedFd>,
    conditions: Arc<Mutex<DiskConditions>>,
}

#[derive(Default)]
struct DiskConditions {
    delay: Duration,
    /// While the disk hangs, the ids of the syncs that wait for it.
    hung_calls: Option<Vec<u64>>,
    /// The files below these directories cannot grow.
    full_directories: Vec<PathBuf>,
    /// What a power loss would leave, if that is tracked.
    durable_files: Option<DurableFiles>,
    /// If the disk's rate is limited, the directories that are on it, and its queue.
    rate_limit: Option<(Vec<PathBuf>, DiskQueue)>,
}

/// A system call that waits for an answer.
struct Call {
    id: u64,
    thread_id: u32,
    descriptor: u64,
    operation: Operation,
}

#[derive(Clone, Copy)]
enum Operation {
    Sync,
    /// `offset` is `None` for the descriptor's position.
    Write {
        offset: Option<u64>,
        length: u64,
    },
    /// `address` is that of `count` slices in the caller's memory.
    WriteVectored {
        address: u64,
        count: u64,
    },
    Allocate {
        end_offset: u64,
    },
}

impl SyncDelay {
    /// Starts with a healthy disk. `has_writes` also intercepts writes, which slows them.
    pub fn start(has_writes: bool) -> anyhow::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        // A filter applies to the thread that installs it, and to that thread's children.
        let spawner = Spawner::start(move || _ = sender.send(seccomp::install_filter(has_writes)));
        let listener = (receiver.recv()?)
            .context("disk faults need seccomp user notifications, from Linux 5.8 on")?;
        let (listener, conditions) = (Arc::new(listener), Arc::default());
        let shared = (listener.clone(), Arc::clone(&conditions));
        std::thread::spawn(move || {
            if let Err(error) = answer_calls(&shared.0, &shared.1) {
                tracing::warn!(%error, "cannot receive the system calls of a node");
            }
        });
        Ok(Self {
            spawner,
            listener,
            conditions,
        })
    }

    pub fn set_delay(&self, delay: Duration) {
        self.conditions.lock().delay = delay;
    }

    pub fn set_hung(&self, is_hung: bool) {
        let hung_calls = &mut self.conditions.lock().hung_calls;
        if is_hung {
            hung_calls.get_or_insert_default();
        } else {
            (hung_calls.take().into_iter().flatten())
                .for_each(|id| seccomp::answer_call(&self.listener, id, None));
        }
    }

    /// `directories` are canonical paths.
    pub fn set_full_directories(&self, directories: Vec<PathBuf>) {
        self.conditions.lock().full_directories = directories;
    }

    /// Limits the writes below `directories`, which are canonical paths, to `mib_s` in all.
    pub fn limit_rate(&self, directories: Vec<PathBuf>, mib_s: f64) {
        self.conditions.lock().rate_limit =
            Some((directories, DiskQueue::new(mib_s, Instant::now())));
    }

    /// Tracks the syncs below `directories`, which are canonical paths, from now on.
    pub fn track_syncs(&self, directories: &[PathBuf]) -> io::Result<()> {
        self.conditions.lock().durable_files = Some(DurableFiles::load(directories)?);
        Ok(())
    }

    pub fn drop_unsynced_writes(&self) -> io::Result<()> {
        let files = &mut self.conditions.lock().durable_files;
        (files.as_mut().expect("track_syncs was called")).drop_unsynced_writes()
    }
}

/// Returns once no thread has the filter. Concurrent syncs wait concurrently.
fn answer_calls(listener: &Arc<OwnedFd>, conditions: &Mutex<DiskConditions>) -> io::Result<()> {
    while let Some(call) = seccomp::receive_call(listener)? {
        let (id, conditions) = (call.id, &mut *conditions.lock());
        if let (Operation::Sync, Some(files)) = (call.operation, &mut conditions.durable_files)
            && fs::read_link(call.get_path("fd")).is_ok_and(|path| files.contains(&path))
        {
            // It fails if the caller has been killed, whose sync then never returns.
            _ = files.record_sync(&call.get_path("fd"));
        }
        let is_sync = matches!(call.operation, Operation::Sync);
        let is_full = |directory: &PathBuf| call.needs_space_in(directory).unwrap_or(false);
        if conditions.full_directories.iter().any(is_full) {
            seccomp::answer_call(listener, id, Some(rustix::io::Errno::NOSPC));
            continue;
        }
        let queue_delay = (conditions.rate_limit.as_mut())
            .and_then(|(directories, queue)| call.join_queue(directories, queue));
        let delay = queue_delay.unwrap_or_default() + conditions.delay * u32::from(is_sync);
        if let Some(hung_calls) = conditions.hung_calls.as_mut().filter(|_| is_sync) {
            hung_calls.push(id);
        } else if delay.is_zero() {
            seccomp::answer_call(listener, id, None);
        } else {
            let listener = listener.clone();
            std::thread::spawn(move || {
                std::thread::sleep(delay);
                seccomp::answer_call(&listener, id, None);
            });
        }
    }
    Ok(())
}

impl Call {
    /// Returns the entry of the descriptor in the caller's `fd` or `fdinfo`.
    fn get_path(&self, table: &str) -> PathBuf {
        format!("/proc/{}/{table}/{}", self.thread_id, self.descriptor).into()
    }

    /// Returns the number after `key` in the descriptor's `fdinfo`; `None` if the caller has exited.
    fn read_descriptor_field(&self, key: &str, radix: u32) -> Option<u64> {
        let text = fs::read_to_string(self.get_path("fdinfo")).ok()?;
        let value = text.lines().find_map(|line| line.strip_prefix(key))?;
        u64::from_str_radix(value.trim(), radix).ok()
    }

    /// Returns whether the call ends beyond the blocks of a file below `directory`; `None` if the caller has exited.
    fn needs_space_in(&self, directory: &Path) -> Option<bool> {
        if !(fs::read_link(self.get_path("fd")).ok()?).starts_with(directory) {
            return Some(false);
        }
        let end_offset = match self.operation {
            Operation::Sync | Operation::WriteVectored { .. } => return Some(false),
            Operation::Write { offset, length } => {
                offset.or_else(|| self.read_descriptor_field("pos:", 10))? + length
            }
            Operation::Allocate { end_offset } => end_offset,
        };
        Some(end_offset > fs::metadata(self.get_path("fd")).ok()?.blocks() * 512)
    }

    /// Returns the time that the call waits in `queue`; `None` if it writes no file below `directories`.
    fn join_queue(&self, directories: &[PathBuf], queue: &mut DiskQueue) -> Option<Duration> {
        let path = fs::read_link(self.get_path("fd")).ok()?;
        directories.iter().find(|it| path.starts_with(it))?;
        let byte_count = match self.operation {
            Operation::Sync => return Some(queue.get_backlog(Instant::now())),
            Operation::Write { length, .. } => length,
            Operation::WriteVectored { address, count } => self.sum_slices(address, count)?,
            Operation::Allocate { .. } => return None,
        };
        let is_direct = self.read_descriptor_field("flags:", 8)? & seccomp::DIRECT_FLAG != 0;
        Some(queue.queue_write(byte_count, is_direct, Instant::now()))
    }

    /// Returns the total length of the `count` slices at `address`. Each is a pointer and a length.
    fn sum_slices(&self, address: u64, count: u64) -> Option<u64> {
        const WORD_BYTES: usize = size_of::<usize>();
        let memory = fs::File::open(format!("/proc/{}/mem", self.thread_id)).ok()?;
        let mut bytes = vec![0; count as usize * 2 * WORD_BYTES];
        memory.read_exact_at(&mut bytes, address).ok()?;
        let lengths = bytes.as_chunks::<WORD_BYTES>().0.iter().skip(1).step_by(2);
        Some(lengths.map(|&word| usize::from_ne_bytes(word) as u64).sum())
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
mod seccomp {
    use std::{
        io,
        os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd},
    };

    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
    use rustix::{
        event::{PollFd, PollFlags, poll},
        io::Errno,
    };

    use super::{Call, Operation};

    pub const DIRECT_FLAG: u64 = libc::O_DIRECT as u64;

    /// Returns the listener that receives the calls of this thread and of its later children.
    pub fn install_filter(has_writes: bool) -> io::Result<OwnedFd> {
        let instruction = |code: u32, k, jt| libc::sock_filter {
            code: code as u16,
            jt,
            jf: 0,
            k,
        };
        let write_action = match has_writes {
            true => libc::SECCOMP_RET_USER_NOTIF,
            false => libc::SECCOMP_RET_ALLOW,
        };
        let mut instructions = [
            // The number of the system call is at offset 0.
            instruction(BPF_LD | BPF_W | BPF_ABS, 0, 0),
            instruction(BPF_JMP | BPF_JEQ, libc::SYS_fsync as u32, 10),
            instruction(BPF_JMP | BPF_JEQ, libc::SYS_fdatasync as u32, 9),
            instruction(BPF_JMP | BPF_JEQ, libc::SYS_pwritev as u32, 6),
            instruction(BPF_JMP | BPF_JEQ, libc::SYS_pwrite64 as u32, 5),
            instruction(BPF_JMP | BPF_JEQ, libc::SYS_fallocate as u32, 4),
            instruction(BPF_JMP | BPF_JEQ, libc::SYS_write as u32, 1),
            instruction(BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
            // The length is at offset 32. A write of 8 bytes wakes an event loop, and must stay fast.
            instruction(BPF_LD | BPF_W | BPF_ABS, 32, 0),
            instruction(BPF_JMP | BPF_JEQ, 8, 1),
            instruction(BPF_RET, write_action, 0),
            instruction(BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
            instruction(BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0),
        ];
        let program = libc::sock_fprog {
            len: instructions.len() as u16,
            filter: instructions.as_mut_ptr(),
        };
        rustix::thread::set_no_new_privs(true)?;
        let (mode, flags) = (
            libc::SECCOMP_SET_MODE_FILTER,
            libc::SECCOMP_FILTER_FLAG_NEW_LISTENER,
        );
        // SAFETY: the call only reads `program` and its instructions, and returns a new descriptor.
        unsafe {
            match libc::syscall(libc::SYS_seccomp, mode, flags, &raw const program) {
                -1 => Err(io::Error::last_os_error()),
                descriptor => Ok(OwnedFd::from_raw_fd(descriptor as RawFd)),
            }
        }
    }

    /// Returns the next call, or `None` once no thread has the filter.
    pub fn receive_call(listener: &OwnedFd) -> io::Result<Option<Call>> {
        loop {
            let mut descriptors = [PollFd::new(listener, PollFlags::IN)];
            rustix::io::retry_on_intr(|| poll(&mut descriptors, None))?;
            if descriptors[0].revents().contains(PollFlags::HUP) {
                return Ok(None);
            }
            // SAFETY: a notification consists of integers, and the call writes exactly one.
            let (result, notification) = unsafe {
                let mut notification: libc::seccomp_notif = std::mem::zeroed();
                let request = libc::SECCOMP_IOCTL_NOTIF_RECV;
                (
                    libc::ioctl(listener.as_raw_fd(), request, &raw mut notification),
                    notification,
                )
            };
            let error = io::Error::last_os_error();
            match error.raw_os_error() {
                _ if result == 0 => return Ok(Some(decode_call(&notification))),
                // A signal has interrupted the caller or this thread.
                Some(libc::ENOENT | libc::EINTR) => {}
                _ => return Err(error),
            }
        }
    }

    fn decode_call(notification: &libc::seccomp_notif) -> Call {
        let [descriptor, second, third, fourth, ..] = notification.data.args;
        let operation = match libc::c_long::from(notification.data.nr) {
            libc::SYS_write => Operation::Write {
                offset: None,
                length: third,
            },
            libc::SYS_pwrite64 => Operation::Write {
                offset: Some(fourth),
                length: third,
            },
            libc::SYS_pwritev => Operation::WriteVectored {
                address: second,
                count: third,
            },
            libc::SYS_fallocate if second as i32 & libc::FALLOC_FL_PUNCH_HOLE != 0 => {
                Operation::Allocate { end_offset: 0 }
            }
            libc::SYS_fallocate => Operation::Allocate {
                end_offset: third + fourth,
            },
            _ => Operation::Sync,
        };
        Call {
            id: notification.id,
            thread_id: notification.pid,
            descriptor,
            operation,
        }
    }

    /// Fails the call `id` with `error`, or else has the kernel run it, unless a signal has interrupted it.
    pub fn answer_call(listener: &OwnedFd, id: u64, error: Option<Errno>) {
        let mut response = libc::seccomp_notif_resp {
            id,
            val: 0,
            error: error.map_or(0, |error| -error.raw_os_error()),
            flags: error.map_or(libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32, |_| 0),
        };
        let request = libc::SECCOMP_IOCTL_NOTIF_SEND;
        // SAFETY: the call accesses only `response`.
        unsafe { libc::ioctl(listener.as_raw_fd(), request, &raw mut response) };
    }
}

#[cfg(not(target_os = "linux"))]
mod seccomp {
    use std::{io, os::fd::OwnedFd};

    pub const DIRECT_FLAG: u64 = 0;

    pub fn install_filter(_: bool) -> io::Result<OwnedFd> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn receive_call(_: &OwnedFd) -> io::Result<Option<super::Call>> {
        Ok(None)
    }

    pub fn answer_call(_: &OwnedFd, _: u64, _: Option<rustix::io::Errno>) {}
}
