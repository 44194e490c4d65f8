//! Starts child processes that cannot outlive this process.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{Child, Command},
    sync::{LazyLock, mpsc},
};

use rustix::process::{Pid, Signal, kill_process_group};

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

static DEFAULT_SPAWNER: LazyLock<Spawner> = LazyLock::new(|| Spawner::start(|| {}));

/// A thread that spawns children, and ends on drop. Linux sends the parent-death signal when the
/// spawning *thread* ends, so no thread of a pool may spawn them.
pub(crate) struct Spawner(mpsc::Sender<SpawnRequest>);

impl Spawner {
    /// Starts the thread, which first calls `prepare_thread`.
    pub fn start(prepare_thread: impl FnOnce() + Send + 'static) -> Self {
        let (sender, requests) = mpsc::channel::<SpawnRequest>();
        std::thread::spawn(move || {
            prepare_thread();
            for (mut command, reply) in requests {
                _ = reply.send(command.spawn());
            }
        });
        Self(sender)
    }

    pub fn spawn(&self, mut command: Command) -> io::Result<ChildGroup> {
        command.process_group(0);
        #[cfg(target_os = "linux")]
        request_parent_death_signal(&mut command);
        let (reply, result) = mpsc::channel();
        (self.0.send((command, reply))).expect("the thread runs until self is dropped");
        result.recv().expect("the thread replies").map(ChildGroup)
    }
}

/// A child in its own process group, which is killed on drop and when this process dies.
#[derive(Debug)]
pub(crate) struct ChildGroup(pub Child);

impl ChildGroup {
    pub fn spawn(command: Command) -> io::Result<Self> {
        DEFAULT_SPAWNER.spawn(command)
    }

    /// Sends `signal` to the child and its descendants, unless the child has exited.
    pub fn send_signal(&mut self, signal: Signal) {
        // The id of a child that was reaped may belong to another process.
        if let Ok(None) = self.0.try_wait() {
            _ = kill_process_group(Pid::from_child(&self.0), signal);
        }
    }
}

impl Drop for ChildGroup {
    fn drop(&mut self) {
        self.send_signal(Signal::KILL);
        _ = self.0.wait();
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn request_parent_death_signal(command: &mut Command) {
    use rustix::process::{getpid, getppid, set_parent_process_death_signal};
    let parent = getpid();
    let request = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == Some(parent) {
            Ok(())
        } else {
            Err(io::ErrorKind::BrokenPipe.into())
        }
    };
    // SAFETY: `request` makes two system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(request) };
}
