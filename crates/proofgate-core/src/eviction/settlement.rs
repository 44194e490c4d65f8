//! The steps of an eviction that end the open round of one task, and complete its announcements and receipts.

use std::sync::Arc;

use super::{
    EvictionError, Request, Response,
    driver::Driver,
    stages::{TaskPhase, TaskStep},
};
use crate::{
    Committee, Endorsed, Signed, Statement,
    signer::{Resolution, Settlement, Tally},
    state::{ClusterState, ReceiptBatch, Transcript},
};

impl Driver {
    /// Returns the state of the current task.
    pub(super) fn get_task_state(&self) -> &ClusterState {
        (self.task.and_then(|task| self.state.tasks.get(&task))).unwrap_or(&self.state)
    }

    /// Lists the members' transcripts of the current task.
    fn list_transcripts(&self) -> impl Iterator<Item = &Transcript> {
        self.transcripts
            .iter()
            .filter_map(|it| it.find_task(self.task))
    }

    /// Returns the statements that this attempt has had signed for the current task.
    fn edit_own(&mut self) -> &mut Transcript {
        match self.task {
            Some(task) => self.own.tasks.entry(task).or_default(),
            None => &mut self.own,
        }
    }

    fn list_committee_changes(&self) -> Vec<Endorsed<Committee>> {
        self.get_task_state()
            .committees
            .get_changes_after(0)
            .to_vec()
    }

    pub(super) fn create_resolution(&self) -> Result<Resolution, EvictionError> {
        let (state, (eviction, _)) = (
            self.get_task_state(),
            self.freeze.as_ref().expect("the signers are frozen"),
        );
        // A newcomer has no seat in a task that has yet to hand over to it.
        let members = &state.committees.get_latest().members;
        let reports = (self.reports.get(&self.task).into_iter().flatten()).filter(|report| {
            self.task.is_none()
                || members
                    .iter()
                    .any(|member| report.record.signer == member.id.into())
        });
        let mut resolution = Resolution {
            eviction: eviction.statement.to_task(self.task),
            reports: reports.cloned().collect(),
            committee_changes: self.list_committee_changes(),
            previous: None,
            initial_model: None,
            orders: self.state.operator_chain.get_orders().to_vec(),
            announcements: Vec::new(),
        };
        let round = resolution.get_round();
        resolution.previous = state.get_certificate(round - 1).cloned();
        let announcements = self.list_transcripts().flat_map(|it| &it.announcements);
        resolution.announcements = announcements
            .filter(|signed| signed.statement.round == round)
            .cloned()
            .collect();
        if round > 1 && resolution.previous.is_none() {
            return Err(EvictionError::MissingCertificates {
                round: round - 1,
                absent: self.list_absent(),
            });
        }
        Ok(resolution)
    }

    /// Returns whether the further `task` is finished, and each of its rounds has ended or was given up by an earlier
    /// eviction. It then needs no majority of its own committee, which may be lost for good.
    pub(super) fn is_settled(&self, task: &ClusterState) -> bool {
        let transcripts = (self.transcripts.iter()).filter_map(|it| it.tasks.get(&task.get_task()));
        let mut announcements = transcripts.flat_map(|it| &it.announcements);
        task.has_ended()
            && announcements.all(|it| {
                task.get_certificate(it.statement.round).is_some()
                    || self.state.predates_eviction(&it.statement)
            })
    }

    pub(super) fn resolve_round(&mut self) -> TaskStep {
        let (resolution, state) = (self.create_resolution()?, self.get_task_state());
        if resolution.reports.len() < state.committees.get_latest().get_majority()
            && self.is_settled(state)
        {
            return self.complete_receipts(u64::MAX);
        }
        let consortium = self.consortium.to_task(self.get_task_state().get_task());
        (resolution.decide_with_chain(&consortium, &self.state.operator_chain)).map_err(
            |denial| EvictionError::Unresolved {
                denial,
                absent: self.list_absent(),
            },
        )?;
        Ok(Some((TaskPhase::Resolve, Request::Resolve(resolution))))
    }

    pub(super) fn record_settlement(&mut self) -> Result<(), EvictionError> {
        let settlements = self.select_responses(|response| match response {
            Response::Settlement(settlement) => Some(settlement.clone()),
            _ => None,
        });
        let committee = self.get_task_state().committees.get_latest().clone();
        if settlements.len() < committee.get_majority() {
            return Err(EvictionError::NoSettlement);
        }
        let (mut certificates, mut successors) = (Vec::new(), Vec::new());
        for settlement in settlements {
            match settlement {
                Settlement::Nothing => {}
                Settlement::Certificate(signed) => certificates.push(signed),
                Settlement::Successor(signed) => successors.push(signed),
            }
        }
        if !certificates.is_empty() {
            let certificate = collect_majority(&committee, certificates);
            let certificate = certificate.ok_or(EvictionError::NoSettlement)?;
            if self.task.is_none() {
                self.settled_certificate = Some(certificate.statement.clone());
            }
            self.edit_own().certificates.push(certificate.into());
        }
        if !successors.is_empty() {
            let successor = collect_majority(&committee, successors);
            (self.edit_own().committee_changes).push(successor.ok_or(EvictionError::NoSettlement)?);
        }
        Ok(())
    }

    /// Asks for signatures on the announcement of the last round, if that has ended before any log held a majority.
    pub(super) fn complete_announcement(&mut self) -> TaskStep {
        self.restore_current_task();
        let state = self.get_task_state();
        let held = self.list_transcripts().flat_map(|it| &it.announcements);
        let request = state.certificates.last().and_then(|certificate| {
            let named =
                Vec::from_iter(held.filter(|it| certificate.statement.is_end_of(&it.statement)));
            let announcement = &named.first()?.statement;
            let is_signed = |it: &&Arc<_>| state.committees.verify_announcement(it).is_ok();
            // Signatures on an announcement from another fork of the orders would select that fork.
            let is_on_chain = (announcement.operator_chain)
                .is_none_or(|head| self.state.operator_chain.has_head(head));
            let changes = self.list_committee_changes();
            (is_on_chain && !named.iter().any(is_signed)).then(|| {
                Request::SignAnnouncement(announcement.clone().into(), certificate.clone(), changes)
            })
        });
        match request {
            Some(request) => Ok(Some((TaskPhase::SignAnnouncement, request))),
            None => self.complete_receipts(0),
        }
    }

    pub(super) fn record_announcement(&mut self) -> TaskStep {
        let signatures = self.select_responses(|response| match response {
            Response::Announcement(signed) => Some(signed.clone()),
            _ => None,
        });
        let state = self.get_task_state();
        let signed = collect_majority(
            state
                .committees
                .get_for_round(state.certificates.len() as u64),
            signatures,
        );
        (self.edit_own().announcements).extend(signed.map(Arc::new));
        self.complete_receipts(0)
    }

    /// Asks for the receipts of the next published round after `last_round` that lacks any.
    fn complete_receipts(&mut self, last_round: u64) -> TaskStep {
        self.restore_current_task();
        let state = self.get_task_state();
        let batches = self.list_transcripts().flat_map(|it| &it.batches);
        let needed = batches.filter_map(|batch| {
            let round = batch.endorsed.statement.round;
            let certificate = state.get_certificate(round)?;
            let is_needed = round > last_round
                && state.get_round(round).is_err()
                && certificate.statement.to_acceptance_batch()? == batch.endorsed.statement;
            is_needed.then_some((round, batch, certificate))
        });
        let Some((_, batch, certificate)) = needed.min_by_key(|&(round, ..)| round) else {
            let rounds = self.find_lost_rounds();
            if !rounds.is_empty() && (!self.options.accepts_lost_rounds || self.task.is_some()) {
                return Err(EvictionError::LostRounds {
                    rounds,
                    absent: self.list_absent(),
                });
            }
            self.lost_rounds.extend(rounds);
            return Ok(None);
        };
        let request = Request::SignReceipts(certificate.clone(), self.list_committee_changes());
        Ok(Some((TaskPhase::SignReceipts(batch.clone()), request)))
    }

    /// Lists the published rounds whose receipts or announcement the restart would drop before they expire.
    ///
    /// The certificates are complete, since a majority has reported its signers' records. A log that has opened a
    /// later round has had all of an earlier one, so whatever it lacks of that had expired.
    fn find_lost_rounds(&self) -> Vec<u64> {
        let state = self.get_task_state();
        let transcripts = || self.list_transcripts().chain(self.own.find_task(self.task));
        // What comes from a signer's record has no signatures.
        let logged = self.list_transcripts().flat_map(|it| &it.announcements);
        let logged = logged.filter(|it| !it.signatures.is_empty());
        let logged_round = logged.map(|it| it.statement.round).max();
        let has_receipts = |round| {
            (transcripts().flat_map(|it| &it.batches)).any(|it| {
                it.endorsed.statement.round == round && !it.endorsed.signatures.is_empty()
            })
        };
        let has_announcement = |round| {
            (transcripts().flat_map(|it| &it.announcements))
                .any(|it| it.statement.round == round && state.is_certified_announcement(it))
        };
        let last_expired_round =
            (state.certificates.len() as u64).saturating_sub(state.settings.retained_rounds.into());
        let published = (state.certificates.iter().map(|signed| &signed.statement))
            .filter(|certificate| certificate.get_publication().is_some());
        (published.map(|certificate| certificate.round))
            .filter(|&round| match round > last_expired_round {
                true => {
                    state.get_round(round).is_err()
                        && (Some(round) >= logged_round || has_receipts(round))
                }
                false => Some(round) >= logged_round && !has_announcement(round),
            })
            .collect()
    }

    pub(super) fn record_receipts(
        &mut self,
        ReceiptBatch { endorsed, headers }: ReceiptBatch,
    ) -> TaskStep {
        let round = endorsed.statement.round;
        let signatures = self.select_responses(|response| match response {
            Response::Receipts(signed) => Some(signed.clone()),
            _ => None,
        });
        let signed = collect_majority(
            self.get_task_state().committees.get_for_round(round),
            signatures,
        );
        (self.edit_own().batches).extend(signed.map(|endorsed| ReceiptBatch { endorsed, headers }));
        self.complete_receipts(round)
    }
}

fn collect_majority<T: Statement + Clone>(
    committee: &Committee,
    signatures: Vec<Signed<T>>,
) -> Option<Endorsed<T>> {
    let mut tally = Tally::default();
    (signatures.into_iter()).find_map(|signed| tally.add(committee, signed).ok()?)
}
