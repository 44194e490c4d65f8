//! Runs the folds that the real [`FoldScheduler`] plans, as flows that compete with the bodies.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use proofgate_core::{folding::*, state::*, timeouts::HEARTBEAT_INTERVAL, *};

use crate::{
    resources::{Flow, Kind},
    support::{create_blob, folds::*},
    world::{End, World},
};

/// The folds at the coordinators, by the leader's term and its id. They run until a request or the log cancels them.
#[derive(Default)]
pub struct FoldJobs {
    running: BTreeMap<(u32, u64), RunningFold>,
    /// The bytes that each fold has moved between nodes.
    moved_bytes: BTreeMap<(u32, u64), f64>,
    logged_bytes: f64,
}

impl FoldJobs {
    pub fn compute_work_ratio(&self) -> f64 {
        self.moved_bytes.values().sum::<f64>() / self.logged_bytes
    }
}

struct RunningFold {
    plan: Arc<FoldPlan>,
    checked: CheckedFold,
    tally: FoldTally,
    /// The start of the leader's current calls.
    polled_at: Duration,
    /// The bytes that each node has received from other machines since then.
    received_bytes: BTreeMap<Principal, f64>,
    parts: Vec<Part>,
}

/// The bytes that one node sends to another, or that a coordinator writes.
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
    Source,
    Reduce,
    Fetch,
    Write,
}

const HASH_BYTES: f64 = 32.0;

impl RunningFold {
    fn list_open(&self) -> impl Iterator<Item = &Part> {
        self.parts.iter().filter(|it| it.remaining_bytes >= 1.0)
    }

    fn is_ready(&self, part: &Part) -> bool {
        !(self.list_open()).any(|other| other.stage < part.stage && other.to == part.from)
    }
}

impl World {
    pub fn list_fold_flows(&self) -> Vec<Flow> {
        let create_flow = |part: &Part| {
            let [from, to] = [part.from, part.to].map(|node| self.nodes[&node].machine);
            let is_running = part.start_at.is_some_and(|time| time <= self.now)
                && !(self.nodes[&part.from].is_dead || self.nodes[&part.to].is_dead);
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
        let parts = self.fold_jobs.running.values().flat_map(|it| &it.parts);
        parts.map(create_flow).collect()
    }

    /// `shares` are the bytes that the flows of [`Self::list_fold_flows`] have moved.
    pub fn step_fold(&mut self, shares: &[f64]) {
        let (mut running, mut shares) =
            (std::mem::take(&mut self.fold_jobs.running), shares.iter());
        let mut events = Vec::new();
        for (&(term, id), fold) in &mut running {
            for (part, bytes) in fold.parts.iter_mut().zip(&mut shares) {
                part.remaining_bytes -= bytes;
                let moved_bytes = bytes * f64::from(part.from != part.to);
                *fold.received_bytes.entry(part.to).or_default() += moved_bytes;
                *self.fold_jobs.moved_bytes.entry((term, id)).or_default() += moved_bytes;
            }
            for index in 0..fold.parts.len() {
                let part = &fold.parts[index];
                if part.start_at.is_none() && fold.is_ready(part) {
                    let delay = self.get_round_trip(End::Node(part.to), End::Node(part.from));
                    fold.parts[index].start_at = delay.map(|delay| self.now + delay);
                }
            }
            if term == self.leader.term && self.leader.scheduler.is_running(id) {
                events.extend(self.collect_replies(fold).map(|outcome| (id, outcome)));
            }
        }
        let checked_count = self.cluster.get_round().count_checked();
        running.retain(|_, it| {
            it.plan.count_participants() > checked_count
                && !it.plan.has_superseded_base(checked_count)
        });
        self.fold_jobs.running = running;
        for (id, outcome) in events {
            self.step_scheduler(Some((id, FoldEvent::Replied(outcome))));
        }
        let is_due = (self.leader.scheduler.get_wake_time()).is_some_and(|it| it <= self.now);
        if is_due || (self.now.as_millis()).is_multiple_of(HEARTBEAT_INTERVAL.as_millis()) {
            self.step_scheduler(None);
        }
    }

    /// Replies as the coordinators do: at once when the sum is written, and otherwise after each hedge delay.
    fn collect_replies(&self, fold: &mut RunningFold) -> Option<FoldOutcome> {
        let (delay, mut outcome) = (fold.plan.hedge_delay, None);
        let is_poll_due = self.now >= fold.polled_at + delay;
        let is_written = |it: &&Part| it.stage == Stage::Write && it.remaining_bytes < 1.0;
        let written = Vec::from_iter(fold.parts.iter().filter(is_written).map(|it| it.to));
        for node in self.list_coordinators() {
            let member = CoordinatorId(node.id);
            let reply = if written.contains(&node) && written.len() >= crate::leader::MAJORITY {
                Some(sign_fold(member, fold.checked))
            } else if !is_poll_due {
                continue;
            } else {
                let calls =
                    (fold.list_open()).filter(|it| it.stage == Stage::Fetch && it.to == node);
                let received_bytes = *fold.received_bytes.get(&node).unwrap_or(&0.0) as u64;
                let reply =
                    FoldReply::from_progress(calls.map(|it| it.from), received_bytes, delay);
                (!self.nodes[&node].is_dead).then_some(reply)
            };
            outcome = fold.tally.record_reply(member, reply);
        }
        if is_poll_due {
            (fold.polled_at, fold.received_bytes) = (self.now, BTreeMap::new());
        }
        outcome
    }

    fn step_scheduler(&mut self, event: Option<(u64, FoldEvent)>) {
        let (health, round) = (self.build_health(), self.cluster.get_round());
        let number = round.get_number();
        let inputs = FoldInputs {
            health: &health,
            registry: &self.cluster.state.registry,
            queue: &self.leader.queue,
            audit_failure_count: None,
        };
        let actions = self.leader.scheduler.step(round, inputs, event, self.now);
        for action in actions {
            match action {
                FoldAction::Start(id, plan) => self.start_fold(id, plan),
                FoldAction::Commit(id, commands) => self.commit_fold(id, number, commands),
            }
        }
    }

    fn commit_fold(&mut self, id: u64, number: u64, commands: Vec<RoundCommand>) {
        let commands = commands.into_iter().map(|it| Command::Round(number, it));
        self.commit(commands.collect(), move |world, is_committed| {
            let event = match is_committed {
                true => FoldEvent::Committed,
                false => FoldEvent::CommitFailed,
            };
            let jobs = &mut world.fold_jobs;
            let moved_bytes = jobs.moved_bytes.get(&(world.leader.term, id));
            jobs.logged_bytes += moved_bytes.unwrap_or(&0.0) * f64::from(is_committed);
            world.step_scheduler(Some((id, event)));
        });
    }

    fn start_fold(&mut self, id: u64, plan: Arc<FoldPlan>) {
        let (state, round) = (&self.cluster.state, self.cluster.get_round());
        let sum_bytes = round.to_context().parameters.get_masked_update_len() as f64;
        let mut bytes = BTreeMap::new();
        let mut add_bytes = |stage: Stage, from, to, count: f64| {
            bytes
                .entry((stage as u8, from, to))
                .or_insert((stage, 0.0))
                .1 += count;
        };
        let get_site = |node| state.registry.get_site(node);
        let coordinators = self.list_coordinators();
        for pair in derive_work(state, &plan).unwrap().pairs {
            let sites = pair
                .each_ref()
                .map(|it| get_site(*it.shares.keys().next().unwrap()));
            for (site, shares) in sites.iter().zip(&pair) {
                let range_bytes = sum_bytes / shares.shares.len() as f64;
                for (&node, ids) in &shares.shares {
                    for (source, _) in ids.iter().filter_map(|id| shares.sources.get(&id.bank)) {
                        add_bytes(Stage::Source, *source, node, sum_bytes);
                    }
                    for &reducer in shares.shares.keys().filter(|&&it| it != node) {
                        add_bytes(Stage::Reduce, node, reducer, range_bytes);
                    }
                    for &member in &coordinators {
                        let sent_bytes = match sites.contains(&get_site(member)) {
                            true => range_bytes * f64::from(*site == get_site(member)),
                            false => range_bytes / 2.0,
                        };
                        add_bytes(Stage::Fetch, node, member, sent_bytes + HASH_BYTES);
                    }
                }
            }
        }
        (coordinators.iter()).for_each(|&it| add_bytes(Stage::Write, it, it, sum_bytes));
        let between_sites =
            (bytes.iter()).filter(|((_, from, to), _)| get_site(*from) != get_site(*to));
        let moved_bytes: f64 = between_sites.map(|(_, (_, count))| count).sum();
        self.report.fold_traffic_ratio +=
            moved_bytes / sum_bytes / f64::from(self.scenario.bank_count);
        let parts = (bytes.into_iter()).map(|((_, from, to), (stage, remaining_bytes))| Part {
            stage,
            from,
            to,
            remaining_bytes,
            start_at: None,
        });
        let fold = RunningFold {
            checked: describe_fold(state, &plan, create_blob(&id)),
            tally: FoldTally::new(round.committee.clone(), state.registry.clone()),
            plan,
            polled_at: self.now,
            received_bytes: BTreeMap::new(),
            parts: parts.collect(),
        };
        let base_count = fold.plan.count_base_participants();
        let running = &mut self.fold_jobs.running;
        // The request names the plans that the leader has given up.
        let (term, scheduler) = (self.leader.term, &self.leader.scheduler);
        running.retain(|&key, _| {
            key.0 == term && (scheduler.is_running(key.1) || scheduler.is_stored(key.1))
        });
        let rivals = running.values().filter(|it| {
            it.plan.count_base_participants() == base_count && it.list_open().next().is_some()
        });
        self.report.max_rival_count = self.report.max_rival_count.max(rivals.count());
        running.insert((self.leader.term, id), fold);
    }
}
