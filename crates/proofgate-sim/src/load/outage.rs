//! The outages of a bank: packet loss, pauses and restarts. The client library does not know of them.

use std::time::Duration;

use anyhow::Context;
use proofgate_checker::{BankOutage, EventKind, OutageKind};
use proofgate_client::SendOptions;
use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
    time::{Instant, sleep, sleep_until},
};

use super::{
    OpenedRound,
    bank::SimulatedBank,
    outgoing::{Outgoing, Payload},
};
use crate::{
    network::Stop,
    workload::{OutageShare, outage::BODY_SHARE_BEFORE_OUTAGE},
};

const RECEIPT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Runs one bank on its own thread and runtime, so that all of its tasks, timers and connections can
/// be suspended or dropped together, like those of a process. Dropping it kills the bank.
struct BankThread {
    runtime: Handle,
    kill_sender: oneshot::Sender<()>,
    /// The result of the bank's rounds, sent once its runtime has shut down.
    result: oneshot::Receiver<anyhow::Result<()>>,
}

impl BankThread {
    /// Opens `bank` again, and continues its rounds.
    fn spawn(bank: &SimulatedBank) -> anyhow::Result<Self> {
        let (shard, role, progress) = (bank.shard.clone(), bank.role, bank.progress.clone());
        let run = async move {
            SimulatedBank::open(&shard, role, progress)
                .await?
                .run_rounds()
                .await
        };
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (kill_sender, killed) = oneshot::channel();
        let ((result_sender, result), handle) = (oneshot::channel(), runtime.handle().clone());
        std::thread::Builder::new().spawn(move || {
            let result = runtime.block_on(async move {
                tokio::select! {
                    biased;
                    _ = killed => Ok(()),
                    result = run => result,
                }
            });
            drop(runtime);
            _ = result_sender.send(result);
        })?;
        Ok(Self {
            runtime: handle,
            kill_sender,
            result,
        })
    }

    fn pause_until(&self, end: Instant) {
        (self.runtime).spawn(async move { std::thread::sleep(end - Instant::now()) });
    }

    async fn wait_for_exit(&mut self) -> anyhow::Result<()> {
        (&mut self.result).await.context("the thread panicked")?
    }

    async fn kill_bank(self) -> anyhow::Result<()> {
        drop(self.kill_sender);
        self.result.await.context("the thread panicked")?
    }
}

impl SimulatedBank {
    /// Takes part in every round, with `outage` in each one in which the bank sends.
    pub(super) async fn run_with_outages(&self, outage: OutageShare) -> anyhow::Result<()> {
        let (follower, recorder) = (&self.shard.follower, &self.shard.recorder);
        let mut thread = BankThread::spawn(self)?;
        for index in 1..=self.shard.workload.rounds {
            let opened = tokio::select! {
                opened = follower.wait_for_opening(index) => opened,
                result = thread.wait_for_exit() => return result,
            };
            if self
                .shard
                .get_bank_schedule(index, self.role.bank)
                .is_none()
            {
                continue;
            }
            tokio::select! {
                () = self.wait_for_outage(&opened, outage) => {}
                _ = follower.wait_for_end(index) => continue,
                result = thread.wait_for_exit() => return result,
            }
            let (start, end) = (Instant::now(), self.get_outage_end(&opened, outage));
            match outage.kind {
                OutageKind::PacketLoss => {
                    self.get_link().schedule_stop(create_stop(outage, 0, end));
                    sleep_until(end).await;
                }
                OutageKind::Pause => {
                    thread.pause_until(end);
                    sleep_until(end).await;
                }
                OutageKind::Restart => {
                    thread.kill_bank().await?;
                    self.get_link().reset_connections();
                    sleep_until(end).await;
                    thread = BankThread::spawn(self)?;
                }
            }
            recorder.record_event(EventKind::BankOutage(BankOutage {
                round: opened.get_number(),
                bank: self.role.bank.0,
                kind: outage.kind,
                start_s: recorder.to_seconds(start.into()),
                is_header_logged: !self.role.is_advised,
            }));
        }
        thread.wait_for_exit().await
    }

    /// The outage of an advised bank starts on time, whatever the bank does. That of another starts in mid-upload.
    async fn wait_for_outage(&self, opened: &OpenedRound, outage: OutageShare) {
        if self.role.is_advised {
            let start_s = self.shard.workload.compute_outage_start_s(outage);
            sleep_until(opened.to_instant(start_s).into()).await
        } else {
            self.get_link().wait_for_stop().await
        }
    }

    fn get_outage_end(&self, opened: &OpenedRound, outage: OutageShare) -> Instant {
        (opened.to_instant(self.shard.workload.round.duration_s + outage.end_s)).into()
    }

    /// Precedes the sending of `outgoing`. A bank on a schedule logs its header, and its link then
    /// stops in mid-upload, which starts the outage.
    pub(super) async fn prepare_outage(
        &self,
        opened: &OpenedRound,
        outgoing: &Outgoing,
        outage: OutageShare,
    ) -> anyhow::Result<()> {
        let submission = outgoing.load_submission().await?;
        if outage.kind == OutageKind::Restart {
            self.progress.lock().resumable = Some(Outgoing {
                payload: Payload::Unchecked(submission.clone()),
                ..*outgoing
            });
        }
        if !self.role.is_advised {
            let session = self.bank.get_session();
            (session.send_header(&submission, SendOptions::default())).await?;
            let byte_count = (BODY_SHARE_BEFORE_OUTAGE * submission.body.len() as f64) as usize;
            let end = self.get_outage_end(opened, outage);
            (self.get_link()).schedule_stop(create_stop(outage, byte_count, end));
        }
        Ok(())
    }

    /// Does what a restarted bank's loop does: it waits for the next round, and leaves the saved
    /// submission to the library. The outcome is asked for only once it can no longer change.
    pub(super) async fn resume_submission(
        &self,
        opened: &OpenedRound,
        outgoing: &Outgoing,
    ) -> anyhow::Result<()> {
        let wait_for_receipt = async {
            while self.bank.find_receipt(opened.get_number()).await.is_none() {
                sleep(RECEIPT_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            round = self.bank.await_next_round() => drop(round?),
            () = wait_for_receipt => {}
            _ = self.shard.follower.wait_for_end(opened.index) => {}
        }
        self.send_submission(outgoing, SendOptions::default())
            .await
            .map(drop)
    }
}

/// For a pause or a restart, the stop keeps the part of the body that socket buffers hold from arriving.
fn create_stop(outage: OutageShare, remaining_bytes: usize, end: Instant) -> Stop {
    Stop {
        remaining_bytes,
        end: Some(end),
        drops_packets: outage.kind == OutageKind::PacketLoss,
    }
}
