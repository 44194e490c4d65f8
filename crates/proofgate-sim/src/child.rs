//! Starts child processes that cannot outlive this process.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{Child, Command},
    sync::{LazyLock, mpsc},
};

use rustix::process::{Pid, Signal, kill_process_group};

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// Linux sends the parent-death signal when the spawning *thread* ends, so one thread that never
/// ends spawns every child.
static SPAWNER: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, requests) = mpsc::channel::<SpawnRequest>();
    std::thread::spawn(move || {
        for (mut command, reply) in requests {
            _ = reply.send(command.spawn());
        }
    });
    sender
});

/// A child in its own process group, which is killed on drop and when this process dies.
#[derive(Debug)]
pub(crate) struct ChildGroup(pub Child);

impl ChildGroup {
    pub fn spawn(mut command: Command) -> io::Result<Self> {
        command.process_group(0);
        #[cfg(target_os = "linux")]
        request_parent_death_signal(&mut command);
        let (reply, result) = mpsc::channel();
        SPAWNER
            .send((command, reply))
            .expect("the spawner thread never ends");
        result.recv().expect("the spawner thread replies").map(Self)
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
