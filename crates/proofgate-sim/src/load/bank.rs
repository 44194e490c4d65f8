//! One simulated bank: what it sends, when, and what it records.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use futures::future::try_join_all;
use parking_lot::Mutex;
use proofgate_checker as history;
use proofgate_checker::{Behavior, EventKind, Update};
use proofgate_client::{Bank, Error, Round, SendOptions};
use proofgate_core::{Digest, Outcome, RoundSettings, Statement, state::Phase};
use proofgate_model::Model;
use proofgate_proof::ProvenUpdate;
use proofgate_proto::{
    bank::{Progress, Submit},
    get_endpoint,
};
use tokio::{task::JoinSet, time::sleep_until};

use super::{
    OpenedRound,
    follower::record_round_reads,
    outgoing::{Outgoing, Payload},
    shard_state::ShardState,
};
use crate::workload::{
    link::compute_body_window_s,
    schedule::{BankRole, BankSchedule},
};

/// Keeps one bank's resends below the default request rate limit.
const MIN_RESEND_INTERVAL: Duration = Duration::from_millis(15);
/// Resends continue this long after the deadline, so that some meet a closed or published round.
const RESEND_OVERRUN: Duration = Duration::from_millis(500);
/// Above this, a resend waits for the first answer, since a second upload ends the first.
const MAX_CONCURRENT_RESEND_DIMENSION: usize = 32_768;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A trickled upload takes this share of the body window.
const TRICKLE_WINDOW_SHARE: f64 = 0.95;
const FLOOD_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct SimulatedBank {
    pub shard: Arc<ShardState>,
    pub role: BankRole,
    pub bank: Bank,
    pub old_proof: OnceLock<ProvenUpdate>,
    pub progress: Arc<Mutex<BankProgress>>,
}

/// What the simulator knows of a bank, across its restarts.
#[derive(Default)]
pub(super) struct BankProgress {
    finished_round_count: u32,
    /// For a bank that may be restarted, what it has started to send in the first unfinished round.
    pub resumable: Option<Outgoing>,
    /// By round, the submissions that were not asked for again yet, and whether each has a receipt.
    sent: BTreeMap<u64, BTreeMap<Digest, bool>>,
}

type Tasks = JoinSet<anyhow::Result<()>>;

impl SimulatedBank {
    /// Opens the bank as a new process would: with its state directory and no connection.
    pub async fn open(
        shard: &Arc<ShardState>,
        role: BankRole,
        progress: Arc<Mutex<BankProgress>>,
    ) -> anyhow::Result<Arc<Self>> {
        let bank = shard.open_bank(role.bank).await?;
        record_round_reads(bank.get_session(), &shard.recorder);
        Ok(Arc::new(Self {
            shard: shard.clone(),
            role,
            bank,
            old_proof: OnceLock::new(),
            progress,
        }))
    }

    /// Takes part in every unfinished round, and then waits for the answers to its resends.
    pub async fn run_rounds(self: &Arc<Self>) -> anyhow::Result<()> {
        let mut background = Tasks::new();
        // Outcomes are asked for again shortly before they expire.
        let recheck_age = u64::from(RoundSettings::default().retained_rounds) - 2;
        let mut model = Arc::new(Model::from_flat(&[0.0])?);
        let mut byte_counts = (0, 0);
        let first_index = self.progress.lock().finished_round_count + 1;
        for index in first_index..=self.shard.workload.rounds {
            let opened = self.shard.follower.wait_for_opening(index).await;
            let bank_schedule = self.shard.get_bank_schedule(index, self.role.bank);
            let start = opened.to_instant(bank_schedule.map_or(
                self.shard.workload.get_idle_join_time(self.role.bank),
                |bank_schedule| bank_schedule.prove_s,
            ));
            // Until now the bank has waited for the previous model and the opening.
            let mut service_wait = start.elapsed();
            sleep_until(start.into()).await;
            let join_start = Instant::now();
            let resumable = self.progress.lock().resumable.clone();
            let (joined, bank_schedule) = match resumable {
                Some(outgoing) => {
                    let send = self.resume_submission(&opened, &outgoing);
                    self.record_last_byte(&opened, send).await?;
                    (None, None)
                }
                None => (self.join_round(&opened).await?, bank_schedule),
            };
            service_wait += join_start.elapsed();
            let (bank, last_old_round) = (
                self.clone(),
                opened.get_number().saturating_sub(recheck_age),
            );
            background.spawn(async move { bank.recheck_outcomes(last_old_round).await });
            if index == 1 && self.role.behavior == Behavior::Replay {
                self.prepare_old_proof(&opened).await?;
            }
            if let Some(bank_schedule) = bank_schedule {
                let submissions = self
                    .prepare_submissions(&opened, joined.as_ref(), bank_schedule)
                    .await?;
                let send = self.run_bank_schedule(
                    &opened,
                    bank_schedule,
                    service_wait,
                    submissions,
                    &mut background,
                );
                self.record_last_byte(&opened, send).await?;
            }
            let round = joined.unwrap_or_else(|| Round {
                announcement: opened.announcement.clone(),
                model,
                deadline: opened.deadline,
                min_upload_rate: 0,
                silence_timeout: Duration::ZERO,
                upload_limit: Duration::ZERO,
            });
            model = self.bank.await_round_end(&round).await?.model;
            let read = history::ModelRead {
                round: round.get_number(),
                bank: self.role.bank.0,
                model_hash: Digest(model.get_hash()).to_string(),
            };
            self.shard.recorder.record_event(EventKind::ModelRead(read));
            let earlier_counts = std::mem::replace(
                &mut byte_counts,
                self.bank.get_session().get_client().get_byte_counts(),
            );
            self.shard
                .recorder
                .record_event(EventKind::Traffic(history::Traffic {
                    round: round.get_number(),
                    sent_bytes: byte_counts.0 - earlier_counts.0,
                    received_bytes: byte_counts.1 - earlier_counts.1,
                }));
            let progress = &mut *self.progress.lock();
            (progress.finished_round_count, progress.resumable) = (index, None);
            std::iter::from_fn(|| background.try_join_next()).try_for_each(|result| result?)?;
        }
        background.join_all().await.into_iter().collect()
    }

    /// Returns `None` if the round closed before the bank could read it.
    async fn join_round(&self, opened: &OpenedRound) -> anyhow::Result<Option<Round>> {
        tokio::select! {
            round = self.bank.await_round(opened.get_number()) => {
                Ok(Some(round?).filter(|round| round.get_number() == opened.get_number()))
            }
            _ = self.shard.follower.wait_for_end(opened.index) => Ok(None),
        }
    }

    async fn run_bank_schedule(
        self: &Arc<Self>,
        opened: &OpenedRound,
        bank_schedule: BankSchedule,
        service_wait: Duration,
        submissions: Vec<Outgoing>,
        background: &mut Tasks,
    ) -> anyhow::Result<()> {
        let (behavior, session) = (bank_schedule.behavior, self.bank.get_session());
        let mut scheduled = match self.role.is_advised {
            true => Instant::now(),
            false => opened.to_instant(bank_schedule.send_s),
        };
        let service_delay = history::ServiceDelay {
            known_deadline_s: self.shard.recorder.to_seconds(opened.deadline),
            wait_s: service_wait.min(scheduled.elapsed()).as_secs_f64(),
        };
        let service_delay = (!self.role.is_advised).then_some(service_delay);
        sleep_until(scheduled.into()).await;
        if behavior == Behavior::Late {
            self.wait_until_closed(opened).await?;
            scheduled = Instant::now();
        }
        submissions.iter().for_each(|outgoing| {
            self.record_submission(
                outgoing,
                behavior,
                scheduled,
                opened.deadline,
                service_delay,
            )
        });
        if let Some(outage) = self.role.outage {
            self.prepare_outage(opened, &submissions[0], outage).await?;
        }
        if let (Behavior::CommitOnly, Payload::Unchecked(submission)) =
            (behavior, &submissions[0].payload)
        {
            match session.commit(submission.commitment.clone()).await {
                Err(Error::Refused(refusal)) => {
                    self.record_outcome(&submissions[0], &Outcome::Refused(refusal))
                }
                result => result?,
            }
            return Ok(());
        }
        if behavior == Behavior::AbandonUpload {
            return self
                .abandon_upload(opened, &submissions[0], bank_schedule.body_share)
                .await
                .map(drop);
        }
        let upload_s = match behavior {
            Behavior::TrickleUpload => {
                TRICKLE_WINDOW_SHARE * compute_body_window_s(self.shard.get_body_length())
            }
            _ => self.role.upload_s,
        };
        let start_resends = |background: &mut Tasks| {
            let (bank, outgoing, end) = (
                self.clone(),
                submissions[0].clone(),
                opened.deadline + RESEND_OVERRUN,
            );
            background.spawn(async move {
                bank.resend_submission(&outgoing, bank_schedule.resend_count, end)
                    .await
            });
        };
        let is_resend_concurrent =
            !matches!(behavior, Behavior::SlowUpload | Behavior::InterruptedUpload)
                && self.shard.workload.round.dimension <= MAX_CONCURRENT_RESEND_DIMENSION;
        if is_resend_concurrent {
            start_resends(background);
        }
        let committees = session.get_committees();
        let coordinators = committees
            .get_latest()
            .members
            .iter()
            .cycle()
            .skip(self.role.bank.0 as usize);
        let outcomes = try_join_all(submissions.iter().zip(coordinators).map(
            |(outgoing, coordinator)| async move {
                if behavior == Behavior::InterruptedUpload {
                    return self.interrupt_upload(outgoing).await;
                }
                let options = SendOptions {
                    first_coordinator: (behavior == Behavior::Equivocate).then_some(coordinator.id),
                    upload_duration: Duration::from_secs_f64(upload_s),
                    disconnect_after_upload: behavior == Behavior::Disconnect,
                    ..SendOptions::default()
                };
                self.send_submission(outgoing, options).await
            },
        ))
        .await?;
        if !is_resend_concurrent {
            start_resends(background);
        }
        if behavior == Behavior::Flood {
            self.flood_service(&submissions[0], &outcomes[0], opened.deadline)
                .await;
        }
        if behavior == Behavior::ExitAfterReceipt {
            return Ok(());
        }
        // `Bank` uploads an accepted body again on request only if it saved that body itself.
        for (outgoing, outcome) in submissions.iter().zip(&outcomes) {
            if let (Payload::Unchecked(submission), Outcome::Accepted(_)) =
                (&outgoing.payload, outcome)
            {
                session
                    .await_certificate(opened.get_number(), Some(opened.deadline), Some(submission))
                    .await?;
            }
        }
        Ok(())
    }

    async fn wait_until_closed(&self, opened: &OpenedRound) -> anyhow::Result<()> {
        sleep_until(opened.deadline.into()).await;
        loop {
            let current = self.bank.get_session().get_round().await?.current;
            match current.filter(|current| {
                current.announcement.statement.round == opened.get_number()
                    && current.phase == Phase::Open
            }) {
                Some(current) => {
                    tokio::time::sleep(
                        Duration::from_millis(current.remaining_ms).max(MIN_POLL_INTERVAL),
                    )
                    .await
                }
                None => return Ok(()),
            }
        }
    }

    pub async fn send_submission(
        &self,
        outgoing: &Outgoing,
        options: SendOptions,
    ) -> anyhow::Result<Outcome> {
        let outcome = outgoing.send(&self.bank, options).await?;
        self.record_outcome(outgoing, &outcome);
        Ok(outcome)
    }

    /// Resends to each coordinator in turn, at even intervals until `end`.
    async fn resend_submission(
        &self,
        outgoing: &Outgoing,
        resend_count: u32,
        end: Instant,
    ) -> anyhow::Result<()> {
        let (start, committees) = (Instant::now(), self.bank.get_session().get_committees());
        let interval = ((end - start) / (resend_count + 1)).max(MIN_RESEND_INTERVAL);
        for (index, coordinator) in
            (0..resend_count).zip(committees.get_latest().members.iter().cycle())
        {
            sleep_until((start + interval * index).into()).await;
            self.send_submission(
                outgoing,
                SendOptions {
                    first_coordinator: Some(coordinator.id),
                    ..SendOptions::default()
                },
            )
            .await?;
        }
        Ok(())
    }

    /// Resends the header to every coordinator until `end`, without pause or backoff. An outcome is
    /// recorded if it differs from `first_outcome`.
    async fn flood_service(&self, outgoing: &Outgoing, first_outcome: &Outcome, end: Instant) {
        let (session, committees) = (
            self.bank.get_session(),
            self.bank.get_session().get_committees(),
        );
        let request = &Submit {
            header: outgoing.sign_header(&self.bank),
            commitment: None,
            min_log_index: 0,
            wait_ms: 0,
            is_uploading: false,
            round_trip_ms: None,
        };
        let floods = committees
            .get_latest()
            .members
            .iter()
            .map(get_endpoint)
            .map(|endpoint| async move {
                loop {
                    match session
                        .get_client()
                        .call(&endpoint, request.clone(), FLOOD_TIMEOUT)
                        .await
                    {
                        Ok(Progress::Decided(outcome)) if outcome != *first_outcome => {
                            self.record_outcome(outgoing, &outcome)
                        }
                        Err(status) if status.code() == proofgate_transport::Code::Unavailable => {
                            tokio::time::sleep(MIN_POLL_INTERVAL).await
                        }
                        _ => tokio::task::yield_now().await,
                    }
                }
            });
        _ = tokio::time::timeout_at(end.into(), futures::future::join_all(floods)).await;
    }

    /// Asks again for the outcomes of the rounds up to `last_round`.
    pub async fn recheck_outcomes(&self, last_round: u64) -> anyhow::Result<()> {
        let (recorder, bank) = (&self.shard.recorder, self.role.bank);
        let rounds: Vec<_> = self
            .progress
            .lock()
            .sent
            .extract_if(..=last_round, |_, _| true)
            .collect();
        for (round, submissions) in rounds {
            let outcomes: BTreeMap<_, _> = match self.bank.get_session().get_outcomes(round).await {
                Err(Error::Refused(refusal)) => {
                    let receipted = submissions.iter().filter(|(_, has_receipt)| **has_receipt);
                    receipted
                        .map(|(&digest, _)| (digest, Some(Outcome::Refused(refusal.clone()))))
                        .collect()
                }
                outcomes => outcomes?.into_iter().collect(),
            };
            for (digest, has_receipt) in submissions {
                match outcomes.get(&digest).and_then(Option::as_ref) {
                    Some(outcome) => recorder.record_outcome(round, bank, digest, outcome),
                    None if has_receipt => recorder.record_answer(
                        round,
                        bank,
                        digest,
                        history::Outcome::Refused {
                            reason: "forgotten".into(),
                        },
                    ),
                    None => {}
                }
            }
        }
        Ok(())
    }

    fn record_submission(
        &self,
        outgoing: &Outgoing,
        behavior: Behavior,
        scheduled: Instant,
        deadline: Instant,
        service_delay: Option<history::ServiceDelay>,
    ) {
        let (round, digest, recorder) = (
            outgoing.get_header().round,
            outgoing.get_header().compute_digest(),
            &self.shard.recorder,
        );
        self.progress
            .lock()
            .sent
            .entry(round)
            .or_default()
            .insert(digest, false);
        let link = self
            .role
            .link_index
            .map(|index| self.shard.workload.links[index]);
        let margin_s = deadline.saturating_duration_since(scheduled).as_secs_f64();
        let margin_s = (self.role.outage).map_or(margin_s, |outage| margin_s.min(-outage.end_s));
        recorder.record_event(EventKind::Submission(history::Submission {
            round,
            bank: self.role.bank.0,
            id: digest.to_string(),
            scheduled_s: recorder.to_seconds(scheduled),
            behavior,
            update: outgoing.update.map(Update::Generated),
            advice: outgoing.advice,
            service_delay,
            link: link.map(|link| history::LinkTimes {
                header_transit_s: link
                    .compute_transfer_s(self.shard.parameters.get_commitment_len(), 1.0),
                is_too_slow: link.is_too_slow(self.shard.get_body_length(), margin_s),
            }),
        }));
    }

    fn record_outcome(&self, outgoing: &Outgoing, outcome: &Outcome) {
        let (round, digest) = (
            outgoing.get_header().round,
            outgoing.get_header().compute_digest(),
        );
        self.shard
            .recorder
            .record_outcome(round, self.role.bank, digest, outcome);
        if let (Outcome::Accepted(_), Some(submissions)) =
            (outcome, self.progress.lock().sent.get_mut(&round))
        {
            submissions.insert(digest, true);
        }
    }
}
