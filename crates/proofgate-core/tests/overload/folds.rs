//! Runs the folds that the real [`FoldScheduler`] plans, as flows that compete with the bodies.

use std::time::Duration;

use proofgate_core::{closing::*, state::*, timeouts::HEARTBEAT_INTERVAL, *};

use crate::{
    leader::MAJORITY,
    resources::{Flow, Kind},
    support::create_blob,
    world::{End, World},
};

#[derive(Default)]
pub struct Folds {
    pub scheduler: FoldScheduler,
    running: Option<RunningFold>,
    is_committing: bool,
}

struct RunningFold {
    plan: FoldPlan,
    started_at: Duration,
    parts: Vec<Part>,
}

/// The bytes of a sum that one node sends to another, or that a coordinator writes.
struct Part {
    stage: Stage,
    from: Principal,
    to: Principal,
    remaining_bytes: f64,
    /// When its request arrives, once the earlier stages have delivered its input.
    start_at: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Stage {
    Reduce,
    Fetch,
    Write,
}

impl RunningFold {
    fn is_ready(&self, part: &Part) -> bool {
        let is_input = |other: &Part| other.stage < part.stage && other.to == part.from;
        (self.parts.iter()).all(|other| other.remaining_bytes < 1.0 || !is_input(other))
    }

    /// Applies the timeouts as the reducers, the coordinators and the leader do.
    fn find_result(&self, now: Duration) -> Option<Result<BlobRef, FoldError>> {
        let (age, plan) = (now - self.started_at, &self.plan);
        let open = self.parts.iter().filter(|it| it.remaining_bytes >= 1.0);
        let is_written = |it: &&Part| it.stage == Stage::Write && it.remaining_bytes < 1.0;
        if self.parts.iter().filter(is_written).count() >= MAJORITY {
            return Some(Ok(create_blob(&plan.participant_count)));
        }
        let has_reducers = !plan.is_direct && plan.shares.len() > 1;
        let is_late = |part: &&Part| match part.stage {
            Stage::Fetch if has_reducers => age > plan.range_timeout * 3 / 2,
            Stage::Reduce | Stage::Fetch => age > plan.range_timeout,
            Stage::Write => false,
        };
        let late = Vec::from_iter(open.filter(is_late));
        let has_input =
            |write: &&Part| write.stage == Stage::Write && late.iter().all(|it| it.to != write.to);
        if late.iter().any(|it| it.stage == Stage::Reduce)
            || self.parts.iter().filter(has_input).count() < MAJORITY
        {
            let count_parts = |node| late.iter().filter(|it| it.from == node).count();
            let slowest = late
                .iter()
                .map(|it| it.from)
                .max_by_key(|&it| count_parts(it));
            return slowest.map(|node| Err(FoldError::Holder(node)));
        }
        (age > plan.timeout).then_some(Err(FoldError::NoMajority))
    }
}

impl World {
    pub fn list_fold_flows(&self) -> Vec<Flow> {
        let create_flow = |part: &Part| {
            let [from, to] = [part.from, part.to].map(|node| self.nodes[&node].machine);
            let is_running = part.start_at.is_some_and(|time| time <= self.now);
            Flow {
                demand_bytes: part.remaining_bytes * f64::from(is_running),
                weight: 1.0,
                path: match part.stage {
                    Stage::Write => vec![(to, Kind::Disk)],
                    _ if from == to => vec![(to, Kind::Cpu)],
                    _ => vec![(from, Kind::Outbound), (to, Kind::Inbound), (to, Kind::Cpu)],
                },
            }
        };
        let parts = self.leader.folds.running.iter().flat_map(|it| &it.parts);
        parts.map(create_flow).collect()
    }

    /// `shares` are the bytes that the flows of [`Self::list_fold_flows`] have moved.
    pub fn step_fold(&mut self, shares: &[f64]) {
        let mut result = None;
        if let Some(mut fold) = self.leader.folds.running.take() {
            (fold.parts.iter_mut().zip(shares)).for_each(|(it, bytes)| it.remaining_bytes -= bytes);
            for index in 0..fold.parts.len() {
                let part = &fold.parts[index];
                if part.start_at.is_none() && fold.is_ready(part) {
                    let delay = self.get_round_trip(End::Node(part.to), End::Node(part.from));
                    fold.parts[index].start_at = delay.map(|delay| self.now + delay);
                }
            }
            result = fold.find_result(self.now);
            self.report.failed_fold_count += u32::from(matches!(result, Some(Err(_))));
            self.leader.folds.running = result.is_none().then_some(fold);
        }
        if result.is_some() || (self.now.as_millis()).is_multiple_of(HEARTBEAT_INTERVAL.as_millis())
        {
            self.step_scheduler(result);
        }
    }

    fn step_scheduler(&mut self, result: Option<Result<BlobRef, FoldError>>) {
        let (health, state, round) = (
            self.build_health(),
            &self.cluster.state,
            self.cluster.get_round(),
        );
        let inputs = FoldInputs {
            health: &health,
            registry: &state.registry,
            queue: &self.leader.queue,
            classes: &state.derive_current_classes(),
            audit_failure_count: None,
            is_committing: self.leader.folds.is_committing,
        };
        match (self.leader.folds.scheduler).step(round, inputs, result, self.now) {
            FoldAction::Wait(_) => {}
            FoldAction::Start(plan) => self.start_fold(plan),
            FoldAction::Commit(command) => {
                let accepted = match &command {
                    RoundCommand::Accept { decisions, .. } => decisions.submissions.clone(),
                    _ => Vec::new(),
                };
                self.leader.folds.is_committing = true;
                self.commit(
                    vec![Command::Round(round.get_number(), command)],
                    move |world, is_committed| {
                        world.leader.folds.is_committing = false;
                        if is_committed {
                            world.leader.queue.remove_submissions(&accepted);
                        }
                    },
                );
            }
        }
    }

    fn start_fold(&mut self, plan: FoldPlan) {
        let parameters = self.cluster.get_round().to_context().parameters;
        let sum_bytes = parameters.get_masked_update_len() as f64;
        let part_bytes = sum_bytes
            / if plan.is_direct {
                1.0
            } else {
                plan.shares.len() as f64
            };
        let mut parts = Vec::new();
        let mut add_part = |stage, from, to, remaining_bytes| {
            parts.push(Part {
                stage,
                from,
                to,
                remaining_bytes,
                start_at: None,
            })
        };
        for &holder in plan.shares.keys() {
            for &reducer in plan
                .shares
                .keys()
                .filter(|&&it| !plan.is_direct && it != holder)
            {
                add_part(Stage::Reduce, holder, reducer, part_bytes);
            }
        }
        for node in (self.list_coordinators().into_iter()).filter(|it| !self.nodes[it].is_dead) {
            (plan.shares.keys()).for_each(|&it| add_part(Stage::Fetch, it, node, part_bytes));
            add_part(Stage::Write, node, node, sum_bytes);
        }
        let started_at = self.now;
        self.leader.folds.running = Some(RunningFold {
            plan,
            started_at,
            parts,
        });
    }
}
