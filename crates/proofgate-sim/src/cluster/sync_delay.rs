//! A disk with slow syncs, for an unmodified binary and without privileges. A seccomp filter makes
//! each `fsync` and `fdatasync` of a child wait until this process lets it continue.

use std::{
    io,
    os::fd::OwnedFd,
    sync::{Arc, mpsc},
    time::Duration,
};

use anyhow::Context;
use parking_lot::Mutex;

use crate::child::Spawner;

/// Delays the syncs of the children of its spawner.
pub(super) struct SyncDelay {
    pub spawner: Spawner,
    delay: Arc<Mutex<Duration>>,
}

impl SyncDelay {
    /// Starts with a delay of zero.
    pub fn start() -> anyhow::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        // A filter applies to the thread that installs it, and to that thread's children.
        let spawner = Spawner::start(move || _ = sender.send(seccomp::install_filter()));
        let listener = (receiver.recv()?)
            .context("slow syncs need seccomp user notifications, from Linux 5.8 on")?;
        let delay = Arc::<Mutex<Duration>>::default();
        let shared_delay = delay.clone();
        std::thread::spawn(move || {
            if let Err(error) = delay_syncs(Arc::new(listener), &shared_delay) {
                tracing::warn!(%error, "cannot receive the syncs of a node");
            }
        });
        Ok(Self { spawner, delay })
    }

    pub fn set_delay(&self, delay: Duration) {
        *self.delay.lock() = delay;
    }
}

/// Returns once no thread has the filter. Concurrent syncs wait concurrently.
fn delay_syncs(listener: Arc<OwnedFd>, delay: &Mutex<Duration>) -> io::Result<()> {
    while let Some(id) = seccomp::receive_call(&listener)? {
        let (listener, delay) = (listener.clone(), *delay.lock());
        if delay.is_zero() {
            seccomp::continue_call(&listener, id);
        } else {
            std::thread::spawn(move || {
                std::thread::sleep(delay);
                seccomp::continue_call(&listener, id);
            });
        }
    }
    Ok(())
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
mod seccomp {
    use std::{
        io,
        os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd},
    };

    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
    use rustix::event::{PollFd, PollFlags, poll};

    /// Returns the listener that receives the syncs of this thread and of its later children.
    pub fn install_filter() -> io::Result<OwnedFd> {
        let instruction = |code: u32, k, jt| libc::sock_filter {
            code: code as u16,
            jt,
            jf: 0,
            k,
        };
        let mut instructions = [
            // The number of the system call is at offset 0.
            instruction(BPF_LD | BPF_W | BPF_ABS, 0, 0),
            instruction(BPF_JMP | BPF_JEQ, libc::SYS_fsync as u32, 2),
            instruction(BPF_JMP | BPF_JEQ, libc::SYS_fdatasync as u32, 1),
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

    /// Returns the id of the next call, or `None` once no thread has the filter.
    pub fn receive_call(listener: &OwnedFd) -> io::Result<Option<u64>> {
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
                _ if result == 0 => return Ok(Some(notification.id)),
                // A signal has interrupted the caller or this thread.
                Some(libc::ENOENT | libc::EINTR) => {}
                _ => return Err(error),
            }
        }
    }

    /// Has the kernel run the call `id`, unless a signal has interrupted it.
    pub fn continue_call(listener: &OwnedFd, id: u64) {
        let mut response = libc::seccomp_notif_resp {
            id,
            val: 0,
            error: 0,
            flags: libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32,
        };
        let request = libc::SECCOMP_IOCTL_NOTIF_SEND;
        // SAFETY: the call accesses only `response`.
        unsafe { libc::ioctl(listener.as_raw_fd(), request, &raw mut response) };
    }
}

#[cfg(not(target_os = "linux"))]
mod seccomp {
    use std::{io, os::fd::OwnedFd};

    pub fn install_filter() -> io::Result<OwnedFd> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn receive_call(_: &OwnedFd) -> io::Result<Option<u64>> {
        Ok(None)
    }

    pub fn continue_call(_: &OwnedFd, _: u64) {}
}
