//! Takes the tasks through one stage of an eviction: the default task, and then all further ones at once. So neither the
//! number of round trips nor the wait for a member that fails grows with the number of tasks.

use std::{collections::BTreeMap, time::Duration};

use super::{
    EvictionError, Request, Response,
    driver::{Call, Driver, Phase, Step},
};
use crate::{
    CoordinatorId, TaskId, signer::SealProgress, state::ReceiptBatch, timeouts::RETRY_DELAY,
};

/// What every task completes before any goes on.
#[derive(Clone, Copy)]
pub(super) enum Stage {
    /// Holds the time at which a sealed round is given up.
    Finish(Duration),
    Freeze,
    Settle,
}

/// The request whose responses one task awaits.
pub(super) enum TaskPhase {
    Finish(Duration),
    Freeze,
    Resolve,
    SignAnnouncement,
    SignReceipts(ReceiptBatch),
}

pub(super) type TaskRequest = (TaskPhase, Request);
/// The next request of a task, or `None` once it has completed the stage.
pub(super) type TaskStep = Result<Option<TaskRequest>, EvictionError>;

pub(super) struct OpenCall {
    phase: TaskPhase,
    member_count: usize,
    majority: usize,
    /// Unused in the default task, which has the majority of the cluster's requests.
    pub responses: BTreeMap<CoordinatorId, Response>,
}

impl OpenCall {
    pub fn has_majority(&self) -> bool {
        self.responses.len() >= self.majority.min(self.member_count)
    }

    pub fn is_answered(&self) -> bool {
        self.responses.len() >= self.member_count
    }
}

impl Driver {
    pub(super) fn start_stage(&mut self, stage: Stage) -> Result<Step, EvictionError> {
        match self.start_task(stage)? {
            Some(request) => Ok(self.send_to_tasks(stage, vec![(None, request)])),
            None => self.start_further_tasks(stage),
        }
    }

    pub(super) fn start_further_tasks(&mut self, stage: Stage) -> Result<Step, EvictionError> {
        let mut requests = Vec::new();
        for task in Vec::from_iter(self.state.tasks.keys().copied()) {
            requests.extend(self.run_task_step(Some(task), |it| it.start_task(stage))?);
        }
        match requests.is_empty() {
            true => self.end_stage(stage),
            false => Ok(self.send_to_tasks(stage, requests)),
        }
    }

    /// Decides the next step of each task from its responses.
    pub(super) fn continue_stage(
        &mut self,
        stage: Stage,
        now: Duration,
    ) -> Result<Step, EvictionError> {
        let (calls, mut requests) = (std::mem::take(&mut self.open_calls), Vec::new());
        let is_default_task = calls.contains_key(&None);
        for (task, call) in calls {
            if task.is_some() {
                self.responses = call.responses;
            }
            requests.extend(self.run_task_step(task, |it| it.continue_task(call.phase, now))?);
        }
        match stage {
            _ if requests.is_empty() && is_default_task => self.start_further_tasks(stage),
            _ if requests.is_empty() => self.end_stage(stage),
            Stage::Finish(_) => {
                (self.phase, self.wake_time) =
                    (Phase::Pause(stage, requests), Some(now + RETRY_DELAY));
                Ok(Step::Wait(self.wake_time))
            }
            _ => Ok(self.send_to_tasks(stage, requests)),
        }
    }

    fn end_stage(&mut self, stage: Stage) -> Result<Step, EvictionError> {
        let with_receipts = true;
        match stage {
            Stage::Finish(_) => self.freeze_signers(),
            Stage::Freeze => Ok(self.send(Phase::Read, Request::ReadTranscript { with_receipts })),
            Stage::Settle => self.install_restart(),
        }
    }

    pub(super) fn send_to_tasks(
        &mut self,
        stage: Stage,
        requests: Vec<(Option<TaskId>, TaskRequest)>,
    ) -> Step {
        self.enter_phase(Phase::Stage(stage));
        let mut calls = Vec::new();
        for (task, (phase, request)) in requests {
            self.task = task;
            let members = self.list_targets();
            let majority = self.get_task_state().committees.get_latest().get_majority();
            let (member_count, responses) = (members.len(), BTreeMap::new());
            (self.open_calls).insert(
                task,
                OpenCall {
                    phase,
                    member_count,
                    majority,
                    responses,
                },
            );
            calls.push(Call {
                task,
                members,
                request,
            });
        }
        self.task = None;
        Step::Send(calls)
    }

    /// Runs `step` with `task` as the current one. No further task blocks an eviction for good.
    fn run_task_step(
        &mut self,
        task: Option<TaskId>,
        step: impl FnOnce(&mut Self) -> TaskStep,
    ) -> Result<Option<(Option<TaskId>, TaskRequest)>, EvictionError> {
        self.task = task;
        let result = step(self).or_else(|cause| {
            if task.is_none() {
                return Err(cause);
            }
            let name = self.get_task_state().get_task_name();
            let error = EvictionError::Task(name.into(), cause.into());
            if !self.options.accepts_lost_rounds {
                return Err(error);
            }
            self.task_errors.push(error);
            Ok(None)
        });
        self.task = None;
        Ok(result?.map(|request| (task, request)))
    }

    fn start_task(&mut self, stage: Stage) -> TaskStep {
        match stage {
            Stage::Finish(end_time) => {
                Ok(Some((TaskPhase::Finish(end_time), Request::LimitSeals(0))))
            }
            Stage::Freeze if self.reports.contains_key(&self.task) => Ok(None),
            Stage::Freeze => {
                let (eviction, transcript) = self.freeze.clone().expect("the eviction is signed");
                let request = Request::Freeze(eviction, transcript, self.get_approvals());
                Ok(Some((TaskPhase::Freeze, request)))
            }
            Stage::Settle => self.resolve_round(),
        }
    }

    fn continue_task(&mut self, phase: TaskPhase, now: Duration) -> TaskStep {
        match phase {
            TaskPhase::Finish(end_time) => {
                // The evicted coordinator may know the sum of a sealed round, so that is aborted only after `end_time`.
                let round = self.find_sealed_round().filter(|_| now < end_time);
                Ok(round.map(|round| (phase, Request::LimitSeals(round))))
            }
            TaskPhase::Freeze => {
                let reports = self.select_responses(|response| match response {
                    Response::Report(report) => Some(report.clone()),
                    _ => None,
                });
                self.reports.insert(self.task, reports);
                Ok(None)
            }
            TaskPhase::Resolve => {
                (self.record_settlement()).and_then(|()| self.complete_announcement())
            }
            TaskPhase::SignAnnouncement => self.record_announcement(),
            TaskPhase::SignReceipts(batch) => self.record_receipts(batch),
        }
    }

    /// Returns the round that a member has sealed, unless it has ended.
    fn find_sealed_round(&self) -> Option<u64> {
        let members = self.select_responses(|response| match *response {
            Response::Progress(progress) => Some(progress),
            _ => None,
        });
        let get_maximum = |select: fn(&SealProgress) -> u64| members.iter().map(select).max();
        let round = get_maximum(|progress| progress.sealed_round).unwrap_or(0);
        let ended_count = members.iter().filter(|it| it.ended_round >= round).count();
        let is_ended = ended_count >= self.committee.get_majority()
            || get_maximum(|progress| progress.certified_round) >= Some(round);
        (!is_ended).then_some(round)
    }
}
