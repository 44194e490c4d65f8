//! The verified reads of banks and operators: rounds and certificates.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use proofgate_core::{
    Announcement, BlobRef, Certificate, Endorsed, ModelState, Refusal, Role, Submission,
    state::OrderedState, state::Phase, timeouts::POLL_DURATION,
};
use proofgate_proto::bank::{
    AwaitCertificate, GetAnnouncement, GetRound, ListCertificates, ListOrders, MAX_WAIT_MS,
    RoundEnd, RoundInfo,
};
use proofgate_proto::operator::GetChainHead;
use proofgate_transport::Endpoint;

use crate::{
    Error, Session,
    answer_error::AnswerError,
    attachments::follow_whole_chain,
    chain::check_link,
    failover::{SHORT_POLL, Schedule, compute_backoff},
    submission::Outgoing,
    upload::UploadHistory,
};

/// The verified end of a round.
#[derive(Clone, Debug)]
pub struct CertifiedRound {
    /// The certificate.
    pub certificate: Arc<Endorsed<Certificate>>,
    /// The certified model, if it is small enough to come with the certificate.
    pub model: Option<Bytes>,
    /// The nodes that serve blobs, best first.
    pub sources: Vec<Endpoint>,
}

impl Session {
    /// Returns the current round and the latest certificate, verified and never older than before.
    pub async fn get_round(&self) -> Result<RoundInfo, Error> {
        self.poll_round(0, Schedule::IMMEDIATE).await
    }

    /// Like [`Self::get_round`], but first awaits the certificate of `round` if that may be aborted.
    /// The status shows an abort before a majority has signed it.
    pub(crate) async fn get_round_after_abort(
        &self,
        round: Option<u64>,
    ) -> Result<RoundInfo, Error> {
        let info = self.get_round().await?;
        let next_round = (info.latest_certificate.as_ref()).map_or(1, |it| it.statement.round + 1);
        let wait = match info.current.as_ref().map(|current| current.phase) {
            _ if round != Some(next_round) => return Ok(info),
            Some(Phase::Aborted) => self.0.timeouts.request,
            // A round that is aborted before its announcement is signed looks like no round.
            None => self.0.timeouts.request.min(POLL_DURATION),
            Some(_) => return Ok(info),
        };
        let certificate = Box::pin(self.await_certificate(next_round, None, None));
        match tokio::time::timeout(wait, certificate).await {
            Ok(certified) => {
                certified?;
                self.get_round().await
            }
            Err(_) => Ok(info),
        }
    }

    /// Waits until a round numbered at least `min_round` is in progress, in any phase. If none will open, because
    /// an operator has finished the task, it fails with [`Error::TaskFinished`].
    pub async fn await_round(&self, min_round: u64) -> Result<RoundInfo, Error> {
        let wait = async {
            let mut pending_count = 0;
            loop {
                // A poll for a round that has ended would return at once.
                let min_round = min_round.max(self.get_ended_round() + 1);
                // A long poll is hedged only after its wait, and a new session may be close to a deadline.
                let schedule = match pending_count == 0 && self.0.deadline.lock().is_none() {
                    true => Schedule::FIRST_CALL,
                    false => Schedule::for_poll(SHORT_POLL, pending_count),
                };
                let info = self.poll_round(min_round, schedule).await?;
                self.start_first_cross_check();
                if info
                    .current
                    .as_ref()
                    .is_some_and(|current| current.announcement.statement.round >= min_round)
                {
                    return Ok(info);
                }
                if info.is_task_finished {
                    Box::pin(self.check_unfinished()).await?;
                    self.skip_preferred_coordinator();
                }
                pending_count += 1;
                self.record_cause(format!(
                    "round {} has not opened",
                    min_round.max(self.get_ended_round() + 1)
                ));
            }
        };
        self.run_with_timeout("round", self.0.timeouts.round, wait)
            .await
    }

    async fn poll_round(&self, min_round: u64, schedule: Schedule<'_>) -> Result<RoundInfo, Error> {
        let request = GetRound {
            min_round,
            wait_ms: schedule.get_wait_ms(),
            committee_version: self.get_committees().get_latest().version,
        };
        let mut info = self
            .call_coordinators(request, schedule, |info| {
                self.0.chain.lock().check_round_info(info)
            })
            .await?;
        let answered_at = Instant::now();
        info.upload_targets
            .clone_into(&mut self.0.upload_targets.lock());
        if let Some(certificate) = &info.latest_certificate {
            self.advance_head(certificate).await?;
        }
        self.save_chain_or_warn().await;
        self.update_cluster_committee().await;
        if let Some(current) = &mut info.current {
            // The time is not signed, so it is limited to what the announcement permits.
            let announcement = &current.announcement.statement;
            let remaining_ms =
                (current.remaining_ms).min(announcement.duration_ms.saturating_mul(2));
            let deadline = answered_at + Duration::from_millis(remaining_ms);
            self.record_deadline(announcement.round, deadline.into(), current);
            // Saving the chain has taken some of it.
            current.remaining_ms =
                remaining_ms.saturating_sub(answered_at.elapsed().as_millis() as u64);
        }
        Ok(info)
    }

    /// Waits for the certificate of `round`, and uploads the body of `submission` again on request.
    /// `deadline` is the expected deadline of the round; polls are long until then.
    pub async fn await_certificate(
        &self,
        round: u64,
        deadline: Option<Instant>,
        submission: Option<&Submission>,
    ) -> Result<CertifiedRound, Error> {
        self.await_end(round, deadline, submission.map(Outgoing::from).as_ref())
            .await
    }

    pub(crate) async fn await_end(
        &self,
        round: u64,
        deadline: Option<Instant>,
        outgoing: Option<&Outgoing>,
    ) -> Result<CertifiedRound, Error> {
        let wait = async {
            let (mut uploads, mut pending_count) = (UploadHistory::default(), 0);
            let mut body_request_count = 0;
            loop {
                // The poll outlasts the deadline, so that no bank is between two polls at publication.
                let remainder = deadline.map_or(Duration::ZERO, |deadline| {
                    deadline.saturating_duration_since(Instant::now())
                });
                // A round can also end early, and a silent coordinator is noticed only when its poll is overdue.
                let max_wait = self.compute_max_poll_wait(remainder);
                let is_early = remainder > 2 * max_wait;
                let wait = (if is_early {
                    max_wait - SHORT_POLL
                } else {
                    remainder
                }) + (self.compute_poll_wait(pending_count))
                    .mul_f64(rand::random_range(0.8..1.2));
                let schedule = Schedule::for_poll(
                    wait.min(Duration::from_millis(MAX_WAIT_MS.into())),
                    pending_count,
                );
                let request = AwaitCertificate {
                    round,
                    wait_ms: schedule.get_wait_ms(),
                    min_log_index: uploads.log_index,
                    committee_version: self.get_committees().get_latest().version,
                };
                let check = |end: &RoundEnd| self.check_round_end(round, end);
                let end = self.call_coordinators(request, schedule, check).await?;
                if matches!(end, RoundEnd::NeedsBody(_)) {
                    self.count_body_request(&mut body_request_count);
                }
                match end {
                    RoundEnd::Certified {
                        certificate,
                        model,
                        sources,
                        ..
                    } => {
                        self.advance_head(&certificate).await?;
                        return Ok(CertifiedRound {
                            certificate,
                            model,
                            sources,
                        });
                    }
                    RoundEnd::NeedsBody(targets) if let Some(outgoing) = outgoing => {
                        self.supply_body(outgoing, &targets, Duration::ZERO, &mut uploads)
                            .await?;
                    }
                    RoundEnd::NeedsBody(_) => {
                        self.record_cause(format!(
                            "round {round} needs a body that this client does not hold"
                        ));
                        tokio::time::sleep(compute_backoff(u32::MAX)).await;
                    }
                    RoundEnd::Pending(sources) => {
                        self.0.live_sources.send_replace(sources);
                        pending_count += u32::from(!is_early);
                        self.start_first_cross_check();
                        self.record_cause(format!("round {round} has not ended"));
                    }
                }
            }
        };
        self.run_with_timeout("round", self.0.timeouts.round, wait)
            .await
    }

    fn check_round_end(&self, round: u64, end: &RoundEnd) -> Result<(), AnswerError> {
        let RoundEnd::Certified {
            committee_changes,
            certificate,
            model,
            ..
        } = end
        else {
            return Ok(());
        };
        self.0.chain.lock().extend_committees(committee_changes)?;
        self.check_certificate(round, certificate)?;
        let certificate = &certificate.statement;
        if model
            .as_ref()
            .is_some_and(|model| BlobRef::compute(model) != certificate.state.model)
        {
            return Err(AnswerError::WrongModel(certificate.state.model.hash));
        }
        Ok(())
    }

    pub(crate) fn check_certificate(
        &self,
        round: u64,
        certificate: &Arc<Endorsed<Certificate>>,
    ) -> Result<(), AnswerError> {
        self.0.chain.lock().check_certificate(certificate)?;
        match certificate.statement.round {
            received if received == round => Ok(()),
            received => Err(AnswerError::WrongCertificate {
                expected: round,
                received,
            }),
        }
    }

    /// Makes the checked `certificate` the head if it is newer, after verifying the rounds between.
    pub(crate) async fn advance_head(
        &self,
        certificate: &Arc<Endorsed<Certificate>>,
    ) -> Result<(), Error> {
        let (head, round) = (
            self.0.chain.lock().head.clone(),
            certificate.statement.round,
        );
        if let Some(head) = head.filter(|head| round > head.statement.round + 1) {
            let links = Box::pin(self.list_certificates(head.statement.round, round)).await?;
            let is_linked = links
                .first()
                .is_some_and(|first| first.statement == head.statement)
                && links
                    .last()
                    .is_some_and(|last| last.statement == certificate.statement);
            if !is_linked {
                return Err(Error::Inconsistent(format!(
                    "the certificate of round {round} does not descend from the verified one of round {}",
                    head.statement.round
                )));
            }
        }
        let mut chain = self.0.chain.lock();
        if round > chain.get_ended_round() {
            chain.head = Some(certificate.clone());
        }
        Ok(())
    }

    /// Returns the certificates from `first_round` to `last_round`, which must have ended, with
    /// their signatures and links verified. Call [`Self::get_round`] first to learn the committees.
    pub async fn list_certificates(
        &self,
        first_round: u64,
        last_round: u64,
    ) -> Result<Vec<Arc<Endorsed<Certificate>>>, Error> {
        let mut certificates: Vec<Arc<Endorsed<Certificate>>> = Vec::new();
        loop {
            let next_round = first_round.max(1) + certificates.len() as u64;
            let Some(last_index) = last_round.checked_sub(next_round) else {
                return Ok(certificates);
            };
            let page_length = usize::try_from(last_index)
                .unwrap_or(usize::MAX)
                .saturating_add(1);
            let check = |page: &Vec<Arc<Endorsed<Certificate>>>| {
                if page.is_empty() {
                    return Err(AnswerError::MissingCertificate(next_round));
                }
                let mut previous = certificates
                    .last()
                    .map(|certificate| &certificate.statement);
                for certificate in page.iter().take(page_length) {
                    match previous {
                        None => self.check_certificate(next_round, certificate)?,
                        Some(previous) => {
                            self.0.chain.lock().check_certificate(certificate)?;
                            check_link(previous, &certificate.statement)?;
                        }
                    }
                    previous = Some(&certificate.statement);
                }
                Ok(())
            };
            let request = ListCertificates {
                first_round: next_round,
            };
            let page = self
                .call_coordinators(request, Schedule::BULK, check)
                .await?;
            certificates.extend(page.into_iter().take(page_length));
        }
    }

    /// Returns the verified announcement of the current or a retained `round`.
    pub async fn get_announcement(&self, round: u64) -> Result<Arc<Endorsed<Announcement>>, Error> {
        let check = |answer: &Result<Arc<Endorsed<Announcement>>, _>| match answer {
            Ok(announcement) if announcement.statement.round != round => {
                Err(AnswerError::WrongAnnouncement(round))
            }
            Ok(announcement) => self
                .get_committees()
                .verify_announcement(announcement)
                .map_err(AnswerError::UnsignedAnnouncement),
            Err(_) => Ok(()),
        };
        let request = GetAnnouncement { round };
        match self
            .call_coordinators(request, Schedule::IMMEDIATE, check)
            .await?
        {
            Err(Refusal::RoundAborted { .. }) => Err(Error::NotFound(format!(
                "an eviction aborted round {round}, and no coordinator holds its announcement; the round applied no update, and `audit verify-export` verifies its certificate"
            ))),
            answer => Ok(answer?),
        }
    }

    /// Returns the result of the operators' chain on which a majority agrees.
    pub(crate) async fn get_ordered_state(&self) -> Result<OrderedState, Error> {
        self.follow_committee().await?;
        if let Some(ordered) = Box::pin(self.read_orders_to_head()).await? {
            return Ok(ordered);
        }
        let orders = (self.call_majority(ListOrders::default(), Schedule::BULK)).await?;
        OrderedState::replay(&self.0.consortium, &self.get_committees(), &orders)
            .map_err(|violation| Error::Inconsistent(violation.to_string()))
    }

    /// Reads the head from a majority, and the orders up to it from one coordinator. Returns `None` if the chain has
    /// no head yet, for a bank, which may not read it, and if no coordinator's orders lead to it.
    async fn read_orders_to_head(&self) -> Result<Option<OrderedState>, Error> {
        if self.0.identity.get_principal().role != Role::Operator {
            return Ok(None);
        }
        let consortium = &self.0.consortium;
        for _ in self.list_coordinators(None) {
            let Some(head) = self
                .call_majority(GetChainHead, Schedule::IMMEDIATE)
                .await?
            else {
                break;
            };
            let orders = self.list_orders().await?;
            if let Some(position) = follow_whole_chain(consortium, &orders, head)
                && let orders = &orders[..position.order_count as usize]
                && let Ok(ordered) =
                    OrderedState::replay(consortium, &self.get_committees(), orders)
            {
                return Ok(Some(ordered));
            }
            self.skip_preferred_coordinator();
        }
        Ok(None)
    }

    /// Returns the hashes of the model after `round`, and the nodes that serve it. Round 0 is the
    /// initial model, and `None` is the latest.
    pub async fn get_model_state(
        &self,
        round: Option<u64>,
    ) -> Result<(ModelState, Vec<Endpoint>), Error> {
        // Any coordinator that has the certificate of a given round serves it, without a majority too.
        let read_certified = async {
            tokio::time::sleep(Schedule::BULK.hedge_delay).await;
            let ended = self.await_certificate(round.filter(|&round| round > 0)?, None, None);
            ended.await.ok()
        };
        let info = tokio::select! {
            biased;
            info = self.get_round_after_abort(round) => info?,
            Some(ended) = Box::pin(read_certified) => {
                return Ok((ended.certificate.statement.state, ended.sources));
            }
        };
        let ended_round = info
            .latest_certificate
            .as_ref()
            .map_or(0, |certificate| certificate.statement.round);
        let state = match round.unwrap_or(ended_round) {
            round if round > ended_round => {
                return Err(Error::NotFound(format!(
                    "round {round} has not ended; the latest ended round is {ended_round}"
                )));
            }
            // No round will sign the model of a task that is restored as finished, so the admins' order vouches for it.
            0 if ended_round == 0 && info.is_task_finished => {
                let ordered = Box::pin(self.get_ordered_state()).await?;
                let model = (ordered.initial_model).filter(|_| ordered.chain.is_task_finished());
                let error = || Error::NotFound("the task was finished without a model".into());
                model.ok_or_else(error)?.0
            }
            0 if ended_round == 0 && info.current.is_none() => {
                return Err(Error::NotFound(
                    "no model is signed yet, because round 1 has not opened".into(),
                ));
            }
            0 => self.get_announcement(1).await?.statement.base,
            round
                if let Some(latest) = info.latest_certificate.filter(|_| round == ended_round) =>
            {
                latest.statement.state
            }
            round => {
                self.list_certificates(round, round).await?[0]
                    .statement
                    .state
            }
        };
        Ok((state, info.sources))
    }
}
