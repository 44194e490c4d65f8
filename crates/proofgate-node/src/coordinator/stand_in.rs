//! Runs a verifier as a child process while the pool is short. A proof that crashes it cannot take
//! the coordinator down.

use std::{convert::Infallible, io, path::Path, process::Stdio, sync::Arc, time::Duration};

use tokio::{
    process::{Child, Command},
    time::{sleep, timeout},
};

use super::Coordinator;

/// The stand-in stops once the pool has been complete for this long.
const STOP_DELAY: Duration = Duration::from_secs(5);
const RESTART_DELAY: Duration = Duration::from_millis(200);

impl Coordinator {
    pub(super) async fn supervise_stand_in(self: Arc<Self>) -> Infallible {
        // Once an upgrade has replaced the file, `current_exe` returns a path that does not exist.
        let binary = std::env::current_exe().unwrap_or_default();
        let mut states = self.link.subscribe();
        loop {
            _ = states.wait_for(|state| state.view.needs_stand_ins).await;
            let is_unneeded = async {
                loop {
                    _ = states.wait_for(|state| !state.view.needs_stand_ins).await;
                    let is_needed = states.wait_for(|state| state.view.needs_stand_ins);
                    if timeout(STOP_DELAY, is_needed).await.is_err() {
                        return;
                    }
                }
            };
            let run = async {
                let mut child = spawn_stand_in(&binary)?;
                // The child exits when this pipe closes, however the coordinator ends.
                let _stdin = child.stdin.take();
                child.wait().await
            };
            tokio::select! {
                () = is_unneeded => {}
                result = run => {
                    let cause = result.map_or_else(|error| error.to_string(), |status| status.to_string());
                    let message = format!("the stand-in verifier ended: {cause}");
                    self.node.monitor.raise_alarm("stand_in_exited", message);
                }
            }
            sleep(RESTART_DELAY).await;
        }
    }
}

/// Repeats this process's options, so that the child has the same configuration and log format.
fn spawn_stand_in(binary: &Path) -> io::Result<Child> {
    tracing::info!("starting the stand-in verifier");
    let mut options: Vec<_> = std::env::args_os().skip(1).collect();
    if let Some(index) = options.iter().position(|word| word == "coordinator") {
        options.remove(index);
    }
    Command::new(binary)
        .args(["verifier", "--stand-in"])
        .args(options)
        .stdin(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
}
