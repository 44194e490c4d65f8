//! Follows the announcements and certificates of consecutive rounds, and records them.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use proofgate_checker::{self as history, Bounds, EventKind, ServerStep};
use proofgate_client::{Answer, CertifiedRound, Error, Observation, Session};
use proofgate_core::{Announcement, Digest, Endorsed};
use proofgate_model::Optimizer;
use proofgate_transport::Code;
use tokio::sync::watch;

use super::recorder::{Recorder, list_signers};

const ENROLLMENT_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// A round of the workload that has opened.
#[derive(Debug)]
pub struct OpenedRound {
    /// The round's position in the workload, from 1.
    pub index: u32,
    /// The verified announcement.
    pub announcement: Arc<Endorsed<Announcement>>,
    /// The scheduled deadline.
    pub deadline: Instant,
    /// The newest earlier model hash that differs from this round's, or a random one.
    pub stale_model_hash: Digest,
}

impl OpenedRound {
    /// Returns the round's number in the cluster.
    pub fn get_number(&self) -> u64 {
        self.announcement.statement.round
    }

    /// Returns the time from the opening to the scheduled deadline.
    pub fn get_duration(&self) -> Duration {
        Duration::from_millis(self.announcement.statement.duration_ms)
    }

    /// Returns the time `offset_s` after the opening.
    pub fn to_instant(&self, offset_s: f64) -> Instant {
        self.deadline + Duration::from_secs_f64(offset_s.max(0.0)) - self.get_duration()
    }
}

#[derive(Default)]
struct Progress {
    opened: Vec<Arc<OpenedRound>>,
    ended: Vec<CertifiedRound>,
}

/// Tells the tasks of one process when rounds open and end.
pub struct RoundFollower {
    session: Session,
    recorder: Recorder,
    first_round: u64,
    round_count: u32,
    progress: watch::Sender<Progress>,
}

impl RoundFollower {
    /// Prepares to follow `round_count` rounds, from the first that has not ended.
    pub async fn new(
        session: Session,
        recorder: Recorder,
        round_count: u32,
    ) -> anyhow::Result<Self> {
        record_round_reads(&session, &recorder);
        // The operator of a new cluster may not have enrolled the banks yet.
        while let Err(error) = session.get_round().await {
            anyhow::ensure!(
                matches!(
                    error,
                    Error::Rejected {
                        code: Code::PermissionDenied,
                        ..
                    }
                ),
                error
            );
            tracing::info!(%error, "waiting for enrollment");
            tokio::time::sleep(ENROLLMENT_POLL_INTERVAL).await;
        }
        let first_round = session.get_ended_round() + 1;
        Ok(Self {
            session,
            recorder,
            first_round,
            round_count,
            progress: Default::default(),
        })
    }

    /// Returns the cluster's number for the workload's first round.
    pub fn get_first_round(&self) -> u64 {
        self.first_round
    }

    /// Returns how many rounds have opened, and how many have ended.
    pub fn count_rounds(&self) -> (u32, u32) {
        let progress = self.progress.borrow();
        (progress.opened.len() as u32, progress.ended.len() as u32)
    }

    /// Waits until the workload's round `index` has opened.
    pub async fn wait_for_opening(&self, index: u32) -> Arc<OpenedRound> {
        self.wait_for_entry(|progress| progress.opened.get(index as usize - 1).cloned())
            .await
    }

    /// Waits until the workload's round `index` is certified.
    pub async fn wait_for_end(&self, index: u32) -> CertifiedRound {
        self.wait_for_entry(|progress| progress.ended.get(index as usize - 1).cloned())
            .await
    }

    async fn wait_for_entry<T>(&self, find_entry: impl Fn(&Progress) -> Option<T>) -> T {
        let mut receiver = self.progress.subscribe();
        let progress = receiver
            .wait_for(|progress| find_entry(progress).is_some())
            .await;
        find_entry(&progress.expect("self holds the sender")).expect("the entry was just found")
    }

    /// Returns once no round has opened or ended for `timeout`.
    pub async fn wait_for_stall(&self, timeout: Duration) {
        let mut receiver = self.progress.subscribe();
        while tokio::time::timeout(timeout, receiver.changed())
            .await
            .is_ok()
        {}
    }

    /// Follows every round to its end.
    pub async fn follow_rounds(&self) -> anyhow::Result<()> {
        let (mut stale_model_hash, mut previous_model_hash) = (Digest(rand::random()), None);
        for (index, round) in (1..=self.round_count).zip(self.first_round..) {
            let (announcement, deadline) = self.await_announcement(round).await?;
            self.record_announcement(&announcement, deadline);
            let model_hash = announcement.statement.base.model.hash;
            stale_model_hash = previous_model_hash
                .replace(model_hash)
                .filter(|&hash| hash != model_hash)
                .unwrap_or(stale_model_hash);
            let opened = Arc::new(OpenedRound {
                index,
                announcement,
                deadline,
                stale_model_hash,
            });
            self.progress
                .send_modify(|progress| progress.opened.push(opened));
            let ended = self
                .session
                .await_certificate(round, Some(deadline), None)
                .await?;
            self.recorder.record_certificate(&ended.certificate);
            self.progress.send_modify(|progress| {
                progress.ended.push(CertifiedRound {
                    model: None,
                    ..ended
                })
            });
        }
        Ok(())
    }

    /// Returns the announcement of `round` and its scheduled deadline, even if the round has already ended.
    async fn await_announcement(
        &self,
        round: u64,
    ) -> anyhow::Result<(Arc<Endorsed<Announcement>>, Instant)> {
        let answered_at = Arc::new(parking_lot::Mutex::new(Instant::now()));
        let (latest_answer, recorder) = (answered_at.clone(), self.recorder.clone());
        // The call returns only after it has synced a file, so the time of the answer is observed.
        self.session.set_observer(Arc::new(move |observation| {
            if record_round_read(&recorder, observation) {
                *latest_answer.lock() = Instant::now();
            }
        }));
        let current = tokio::select! {
            info = self.session.await_round(round) => info?.current,
            ended = self.session.await_certificate(round, None, None) => ended.map(|_| None)?,
        };
        match current.filter(|current| current.announcement.statement.round == round) {
            Some(current) => {
                let extended_deadline =
                    *answered_at.lock() + Duration::from_millis(current.remaining_ms);
                Ok((
                    current.announcement,
                    extended_deadline - Duration::from_millis(current.extension_ms),
                ))
            }
            None => Ok((self.session.get_announcement(round).await?, Instant::now())),
        }
    }

    fn record_announcement(&self, announcement: &Endorsed<Announcement>, deadline: Instant) {
        let Announcement {
            round,
            base,
            plan,
            min_participants,
            ..
        } = &announcement.statement;
        let server_step = match plan.optimizer {
            Optimizer::FedAvg { learning_rate } => ServerStep::FedAvg { learning_rate },
            Optimizer::FedAvgM {
                learning_rate,
                momentum,
            } => ServerStep::FedAvgM {
                learning_rate,
                momentum,
            },
            Optimizer::FedAdam {
                learning_rate,
                beta1,
                beta2,
                epsilon,
            } => ServerStep::FedAdam {
                learning_rate,
                beta1,
                beta2,
                epsilon,
            },
        };
        let parameters = history::RoundParameters {
            model_hash: base.model.hash.to_string(),
            dimension: plan.dimension,
            bounds: Bounds {
                coordinate_bound: plan.coordinate_bound.into(),
                squared_l2_bound: plan.squared_norm_bound,
            },
            scale: plan.scale,
            server_step,
            step_bits: plan.step_bits.filter(|_| plan.has_block_step()),
            has_step_budget: plan.step_bits.is_some() && !plan.has_block_step(),
            min_participants: *min_participants as usize,
        };
        let (deadline_s, signers) = (
            self.recorder.to_seconds(deadline),
            list_signers(announcement),
        );
        self.recorder
            .record_event(EventKind::Announcement(Box::new(history::Announcement {
                round: *round,
                deadline_s,
                parameters,
                signers,
            })));
    }

    /// Reads and records the certificates of all ended rounds again.
    pub async fn recheck_certificates(&self) -> anyhow::Result<()> {
        self.session.get_round().await?;
        let last_round = self
            .session
            .get_ended_round()
            .min(self.first_round + u64::from(self.round_count) - 1);
        let certificates = self
            .session
            .list_certificates(self.first_round, last_round)
            .await?;
        certificates
            .iter()
            .for_each(|certificate| self.recorder.record_certificate(certificate));
        Ok(())
    }
}

/// Records every answer that `session` gets to "which round is the latest", including those that it rejects as stale.
pub(super) fn record_round_reads(session: &Session, recorder: &Recorder) {
    let recorder = recorder.clone();
    session.set_observer(Arc::new(move |observation| {
        _ = record_round_read(&recorder, observation)
    }));
}

fn record_round_read(recorder: &Recorder, observation: &Observation) -> bool {
    let Answer::GetRound(_, info) = observation.answer else {
        return false;
    };
    let round = info
        .latest_certificate
        .as_ref()
        .map_or(0, |certificate| certificate.statement.round);
    recorder.record_event(EventKind::LatestRead(history::LatestRead {
        started_s: recorder.to_seconds(observation.started_at),
        round,
    }));
    true
}
