//! Runs a verifier as a child process while the pool is short. A proof that crashes it cannot take
//! the coordinator down.

use std::{
    convert::Infallible,
    io,
    path::{Path, PathBuf},
    process::Stdio,
    sync::Arc,
    time::Duration,
};

use tokio::{
    process::{Child, Command},
    time::{sleep, timeout},
};

use super::Coordinator;

/// The stand-in stops once the pool has been complete for this long.
const STOP_DELAY: Duration = Duration::from_secs(5);
const RESTART_DELAY: Duration = Duration::from_millis(200);

impl Coordinator {
    pub(super) async fn supervise_stand_in(self: Arc<Self>, config_path: PathBuf) -> Infallible {
        let mut states = self.link.subscribe();
        loop {
            _ = states.wait_for(|state| state.view.needs_stand_ins).await;
            let is_unneeded = async {
                loop {
                    _ = states.wait_for(|state| !state.view.needs_stand_ins).await;
                    if timeout(
                        STOP_DELAY,
                        states.wait_for(|state| state.view.needs_stand_ins),
                    )
                    .await
                    .is_err()
                    {
                        return;
                    }
                }
            };
            let run = async {
                let mut child = spawn_stand_in(&config_path)?;
                // The child exits when this pipe closes, however the coordinator ends.
                let _stdin = child.stdin.take();
                child.wait().await
            };
            tokio::select! {
                () = is_unneeded => {}
                result = run => self.node.monitor.raise_alarm("stand_in_exited", format!("the stand-in verifier ended: {result:?}")),
            }
            sleep(RESTART_DELAY).await;
        }
    }
}

fn spawn_stand_in(config_path: &Path) -> io::Result<Child> {
    tracing::info!("starting the stand-in verifier");
    let mut command = Command::new(std::env::current_exe()?);
    command
        .args(["verifier", "--stand-in", "--config"])
        .arg(config_path)
        .stdin(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
}
