//! Verifies proofs in a child process that has no key, no connection and no right to open a file.
//! Each frame on its standard input is a numbered batch, and each on its standard output a result.

use std::{
    collections::HashMap,
    convert::Infallible,
    path::Path,
    process::Stdio,
    sync::atomic::{AtomicU64, Ordering},
};

use anyhow::{Context, bail};
use bytes::Bytes;
use futures::{SinkExt, TryStreamExt};
use parking_lot::Mutex;
use proofgate_core::encoding;
use rustix::process::{Resource, Rlimit, setpriority_process, setrlimit};
use tokio::{
    process::Command,
    sync::{mpsc, oneshot},
};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

use super::check::{BatchResult, ProofBatch};
use crate::node::run_blocking;

const NICENESS: i32 = 10;
const MAX_BATCH_BYTES: usize = 1 << 30;
const MAX_RESULT_BYTES: usize = 16 << 20;

fn create_codec(max_frame_bytes: usize) -> LengthDelimitedCodec {
    LengthDelimitedCodec::builder()
        .max_frame_length(max_frame_bytes)
        .new_codec()
}

/// Leaves this process its pipes, its memory and its threads. It has the user of the coordinator, so it could
/// otherwise trace that process, kill it, or delete its files.
#[cfg(target_os = "linux")]
fn restrict_system_calls() -> anyhow::Result<()> {
    use libc::*;
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

    let input_output = [
        SYS_read,
        SYS_write,
        SYS_writev,
        SYS_close,
        SYS_epoll_pwait,
        SYS_epoll_ctl,
    ];
    let memory = [
        SYS_brk,
        SYS_mmap,
        SYS_munmap,
        SYS_mremap,
        SYS_mprotect,
        SYS_madvise,
    ];
    let threads = [
        SYS_clone,
        SYS_clone3,
        SYS_exit,
        SYS_exit_group,
        SYS_futex,
        SYS_set_robust_list,
        SYS_rseq,
        SYS_gettid,
        SYS_getpid,
        SYS_sched_getaffinity,
        SYS_sched_yield,
        SYS_setpriority,
    ];
    let signals = [
        SYS_rt_sigaction,
        SYS_rt_sigprocmask,
        SYS_rt_sigreturn,
        SYS_sigaltstack,
        SYS_restart_syscall,
    ];
    let others = [
        SYS_getrandom,
        SYS_clock_gettime,
        SYS_clock_nanosleep,
        #[cfg(target_arch = "x86_64")]
        SYS_epoll_wait,
    ];
    let allowed = [&input_output[..], &memory, &threads, &signals, &others].concat();
    let filter = SeccompFilter::new(
        allowed.into_iter().map(|call| (call, Vec::new())).collect(),
        SeccompAction::Errno(EPERM as u32),
        SeccompAction::Allow,
        std::env::consts::ARCH.try_into()?,
    )?;
    Ok(seccompiler::apply_filter_all_threads(
        &BpfProgram::try_from(filter)?,
    )?)
}

/// Runs as the child of a coordinator, until standard input is closed.
pub async fn run_fallback_verifier() -> anyhow::Result<()> {
    // Failpoints are files.
    if !crate::failpoint::is_enabled() {
        let (current, maximum) = (Some(0), Some(0));
        setrlimit(Resource::Nofile, Rlimit { current, maximum })?;
        #[cfg(target_os = "linux")]
        if let Err(error) = restrict_system_calls() {
            tracing::warn!(%error, "the kernel does not restrict the system calls of the fallback verifier");
        }
    }
    let (sender, mut results) = mpsc::unbounded_channel();
    let mut input = FramedRead::new(tokio::io::stdin(), create_codec(MAX_BATCH_BYTES));
    let mut output = FramedWrite::new(tokio::io::stdout(), create_codec(MAX_RESULT_BYTES));
    loop {
        tokio::select! {
            frame = input.try_next() => {
                let Some(frame) = frame? else { return Ok(()) };
                let ((number, batch), sender): ((u64, ProofBatch), _) = (encoding::decode(&frame)?, sender.clone());
                tokio::task::spawn_blocking(move || {
                    _ = setpriority_process(None, NICENESS);
                    sender.send(Bytes::from(encoding::encode(&(number, batch.check_proofs()))))
                });
            }
            Some(result) = results.recv() => output.send(result).await?,
        }
    }
}

/// The coordinator's end of the pipes. Each thread has one batch in flight, which bounds the queue.
pub(super) struct ChildProcess {
    frames: mpsc::UnboundedSender<Bytes>,
    responders: Mutex<HashMap<u64, oneshot::Sender<BatchResult>>>,
    next_number: AtomicU64,
}

impl ChildProcess {
    /// Returns the handle, and the frames to pass to [`Self::run_process`].
    pub fn new() -> (Self, mpsc::UnboundedReceiver<Bytes>) {
        let (frames, receiver) = mpsc::unbounded_channel();
        let child = Self {
            frames,
            responders: Mutex::default(),
            next_number: AtomicU64::new(0),
        };
        (child, receiver)
    }

    /// Returns the result of `batch`. If the process ends first, it never returns.
    pub async fn check_proofs(&self, batch: ProofBatch) -> BatchResult {
        let (number, (responder, response)) = (
            self.next_number.fetch_add(1, Ordering::Relaxed),
            oneshot::channel(),
        );
        self.responders.lock().insert(number, responder);
        let frame = run_blocking(move || encoding::encode(&(number, batch))).await;
        _ = self.frames.send(frame.into());
        response.await.expect("self holds the responder")
    }

    /// Runs `binary` until it fails. Dropping the future kills it, and so does the end of this process.
    pub async fn run_process(
        &self,
        binary: &Path,
        mut frames: mpsc::UnboundedReceiver<Bytes>,
    ) -> anyhow::Result<Infallible> {
        // The same options give the child the same log format, and show whose child it is.
        let mut options: Vec<_> = std::env::args_os().skip(1).collect();
        if let Some(index) = options.iter().position(|word| word == "coordinator") {
            options.remove(index);
        }
        let mut process = Command::new(binary)
            .args(["verifier", "--fallback"])
            .args(options)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        let (stdin, stdout) = process
            .stdin
            .take()
            .zip(process.stdout.take())
            .context("the child has no pipes")?;
        let write = async {
            let mut input = FramedWrite::new(stdin, create_codec(MAX_BATCH_BYTES));
            while let Some(frame) = frames.recv().await {
                input.send(frame).await?;
            }
            anyhow::Ok(())
        };
        let read = async {
            let mut output = FramedRead::new(stdout, create_codec(MAX_RESULT_BYTES));
            while let Some(frame) = output.try_next().await? {
                let (number, result): (u64, BatchResult) = encoding::decode(&frame)?;
                let responder = self.responders.lock().remove(&number);
                _ = responder
                    .context("the child answered an unknown batch")?
                    .send(result);
            }
            anyhow::Ok(())
        };
        tokio::select! {
            result = write => result?,
            result = read => result?,
        }
        bail!("{}", process.wait().await?)
    }
}
