//! The leader. It runs the real failure detector, [`Handover`] and [`RoundDriver`] on heartbeats
//! that queue like any message, and applies their commands to a real [`ClusterState`].
//!
//! Raft is reduced to its timing: a commit takes a round trip and two syncs at a majority, and a majority
//! that hears the leader later than the election timeout elects another.

use std::{collections::BTreeMap, rc::Rc, sync::Arc, time::Duration};

use proofgate_core::{
    closing::*, decision::*, detector::*, flow::PartnerLoad, folding::FoldScheduler, state::*,
    timeouts::*, *,
};

use crate::{
    resources::Kind,
    scenario::SITE_COUNT,
    support::{driver::create_health, proofs::sign_verdicts, *},
    world::{End, ROUND_TRIP, World},
};

const ELECTION_TIMEOUT: Duration = Duration::from_millis(900);
pub const MAJORITY: usize = SITE_COUNT as usize / 2 + 1;

/// What the leader answers to a heartbeat.
pub struct View {
    pub registry: Arc<NodeRegistry>,
    pub placement: Placement,
    pub loads: BTreeMap<Principal, PartnerLoad>,
    pub busy_nodes: Vec<Principal>,
    pub verifier_sites: VerifierSites,
    nodes: BTreeMap<Principal, Capabilities>,
    transfer_delay: Duration,
}

struct Heartbeat {
    received_at: Duration,
    copy_delays: Vec<(Principal, u32)>,
    coordinator_delays: Vec<(CoordinatorId, u32)>,
    load: PartnerLoad,
    is_saturated: bool,
    is_disk_slow: bool,
    is_overloaded: bool,
    is_backlogged: bool,
    uploads: Vec<UploadProgress>,
    completed_upload_count: u64,
}

pub struct Leader {
    pub node: Principal,
    pub term: u32,
    elected_at: Duration,
    pub view: Rc<View>,
    heartbeats: BTreeMap<Principal, Heartbeat>,
    pub polled_at: BTreeMap<SubmissionId, Duration>,
    driver: RoundDriver,
    handover: Handover,
    pub queue: AcceptanceQueue,
    pub scheduler: FoldScheduler,
}

impl View {
    pub fn from_nodes<'a>(
        nodes: impl Iterator<Item = &'a Principal>,
        registry: &Arc<NodeRegistry>,
    ) -> Self {
        let observe = |&node| Observation {
            node,
            silence: Duration::ZERO,
            faults: Vec::new(),
            has_late_threads: false,
            poll_delays: &[],
            copy_delays: &[],
        };
        Self::new(&Vec::from_iter(nodes.map(observe)), registry)
    }

    fn new(observations: &[Observation], registry: &Arc<NodeRegistry>) -> Self {
        let Assessment {
            nodes,
            placement,
            transfer_delay,
            ..
        } = assess_nodes(observations, registry, 2, Duration::MAX);
        let available = Vec::from_iter(
            nodes
                .keys()
                .copied()
                .filter(|it| nodes[it].storing.is_usable()),
        );
        let sites = available
            .iter()
            .filter_map(|&it| registry.get_site(it))
            .collect();
        Self {
            registry: registry.clone(),
            loads: available
                .into_iter()
                .map(|it| (it, PartnerLoad::default()))
                .collect(),
            busy_nodes: Vec::new(),
            verifier_sites: VerifierSites::new(&sites, &sites),
            placement,
            nodes,
            transfer_delay,
        }
    }

    fn get_capabilities(&self, node: Principal) -> Capabilities {
        self.nodes
            .get(&node)
            .copied()
            .unwrap_or(Capabilities::UNKNOWN)
    }
}

impl Leader {
    pub fn new(view: Rc<View>) -> Self {
        Self {
            node: CoordinatorId(1).into(),
            term: 0,
            elected_at: Duration::ZERO,
            view,
            heartbeats: BTreeMap::new(),
            polled_at: BTreeMap::new(),
            driver: RoundDriver::new(Duration::ZERO),
            handover: Handover::default(),
            queue: AcceptanceQueue::default(),
            scheduler: FoldScheduler::default(),
        }
    }
}

/// Returns valid evidence that accepts `submission`.
fn create_evidence(round: &Round, submission: SubmissionId) -> Evidence {
    let (claims, announcement) = (
        Digest([0; 32]),
        round.announcement.statement.compute_digest(),
    );
    let create_verdict = |source| {
        let finding = Finding::Valid(claims);
        sign_verdicts(
            round,
            source,
            vec![Verdict {
                submission,
                source,
                finding,
            }],
        )
    };
    let subsets = round.committee.list_subsets();
    let check_claims = |member: &Member| {
        let has_key = |&index: &u32| subsets[index as usize].iter().any(|it| it.id == member.id);
        let checks = ClaimChecks {
            announcement,
            subsets: (0..subsets.len() as u32).filter(has_key).collect(),
            checks: vec![ClaimCheck {
                submission,
                claims,
                mismatches: Vec::new(),
            }],
        };
        Arc::new(sign_as(member.id, checks))
    };
    Evidence {
        verdicts: [0, 1].map(get_verifier).map(create_verdict).into(),
        claim_checks: round.committee.members[..MAJORITY]
            .iter()
            .map(check_claims)
            .collect(),
    }
}

impl World {
    pub fn list_coordinators(&self) -> Vec<Principal> {
        (1..=SITE_COUNT)
            .map(|id| CoordinatorId(id).into())
            .collect()
    }

    pub fn poll_coordinators(&mut self, node: Principal) {
        let mut duration = COORDINATOR_POLL_INTERVAL;
        for coordinator in self.list_coordinators() {
            let round_trip = self.get_round_trip(End::Node(node), End::Node(coordinator));
            let round_trip = round_trip
                .unwrap_or(HEARTBEAT_TIMEOUT)
                .min(HEARTBEAT_TIMEOUT);
            let delay_ms = round_trip.saturating_sub(ROUND_TRIP).as_millis() as u32;
            duration = duration.max(round_trip);
            self.schedule(round_trip, move |world| {
                let delays = &mut world.get_node(node).coordinator_delays;
                delays.insert(CoordinatorId(coordinator.id), delay_ms);
            });
        }
        self.schedule(duration, move |world| world.poll_coordinators(node));
    }

    pub fn send_heartbeat(&mut self, node: Principal) {
        let (instant, leader) = (self.get_instant(), End::Node(self.leader.node));
        let [inbound, cpu, disk] =
            [Kind::Inbound, Kind::Cpu, Kind::Disk].map(|it| self.get_delay(node, it));
        let is_coordinator = node.role == Role::Coordinator;
        let is_backlogged = self.has_backlog(node) || disk + cpu > Duration::from_millis(500);
        let idle_millicores =
            (self.resources.get_idle_cores(self.nodes[&node].machine) * 1e3) as u32;
        let (uploads, state) = (self.list_uploads(node), self.get_node(node));
        let mut heartbeat = Heartbeat {
            received_at: Duration::ZERO,
            copy_delays: state.partners.list_delays(instant),
            coordinator_delays: state.coordinator_delays.clone().into_iter().collect(),
            load: PartnerLoad {
                write_rate: state.write_rate as u32,
                idle_millicores,
                is_busy: state.admission.get_backlog().is_some(),
            },
            is_saturated: state.admission.get_backlog().is_some(),
            is_disk_slow: is_coordinator && disk >= SLOW_SYNC_DURATION,
            is_overloaded: is_coordinator && inbound + cpu + 2 * disk >= get_timeouts().slow_header,
            is_backlogged,
            uploads,
            completed_upload_count: state.completed_upload_count,
        };
        self.send(End::Node(node), leader, move |world| {
            heartbeat.received_at = world.now;
            world.leader.heartbeats.insert(node, heartbeat);
            let view = world.leader.view.clone();
            world.send(leader, End::Node(node), move |world| {
                world.get_node(node).view = view;
                world.schedule(HEARTBEAT_INTERVAL, move |world| world.send_heartbeat(node));
            });
        });
    }

    fn build_view(&self) -> View {
        let (leader, registry) = (&self.leader, &self.cluster.state.registry);
        let unreadable = leader.scheduler.get_unreadable_holders();
        let observations = leader.heartbeats.iter().map(|(&node, heartbeat)| {
            let faults = [
                heartbeat.is_disk_slow.then_some(Cause::SlowDisk),
                unreadable
                    .contains(&node)
                    .then_some(Cause::UnreadableBodies),
            ];
            Observation {
                node,
                silence: self.now - heartbeat.received_at,
                faults: faults.into_iter().flatten().collect(),
                has_late_threads: false,
                poll_delays: &heartbeat.coordinator_delays,
                copy_delays: &heartbeat.copy_delays,
            }
        });
        let mut view = View::new(&Vec::from_iter(observations), registry);
        for (node, load) in &mut view.loads {
            *load = leader.heartbeats[node].load;
            view.busy_nodes
                .extend(leader.heartbeats[node].is_saturated.then_some(node));
        }
        view
    }

    pub fn build_health(&self) -> ClusterHealth {
        let (leader, view) = (&self.leader, &self.leader.view);
        let targets = Vec::from_iter(view.placement.list_nodes());
        let mut health = create_health(leader.heartbeats.keys().copied());
        (health.timeouts, health.unlisted_silence) = (get_timeouts(), self.now);
        health.timeouts.transfer_delay = view.transfer_delay;
        health.can_store_bodies = view.registry.count_sites(targets.iter().copied()) >= 2;
        for (node, heartbeat) in health.nodes.iter_mut().zip(leader.heartbeats.values()) {
            node.silence = self.now - heartbeat.received_at;
            node.is_overloaded = heartbeat.is_overloaded;
            node.capabilities = view.get_capabilities(node.node);
            node.is_backlogged = heartbeat.is_backlogged;
            node.is_upload_target = targets.contains(&node.node);
            node.uploads.clone_from(&heartbeat.uploads);
            node.completed_upload_count = heartbeat.completed_upload_count;
        }
        let to_poll = |(&submission, &time): (_, &Duration)| BankPoll {
            submission,
            round_trip_ms: Some(2 * ROUND_TRIP.as_millis() as u32),
            age_ms: (self.now - time).as_millis() as u32,
        };
        if let Some(own) = health.nodes.iter_mut().find(|it| it.node == leader.node) {
            own.bank_polls = leader.polled_at.iter().map(to_poll).collect();
        }
        health
    }

    /// Returns whether the coordinators ask for the body of `id` again, which was stored.
    pub fn needs_upload(&self, id: SubmissionId) -> bool {
        let (round, leader) = (self.cluster.get_round(), &self.leader);
        let get_silence = |node| self.now - leader.heartbeats[&node].received_at;
        (round.ledger.find_attempt(id)).is_some_and(|attempt| {
            attempt.status == AttemptStatus::Pending
                && !attempt.holders.is_empty()
                && round.needs_upload(
                    attempt,
                    get_silence,
                    leader.scheduler.get_unreadable_holders(),
                )
        })
    }

    /// Returns the time until a majority has answered `leader`, each after `sync_count` syncs.
    fn get_majority_delay(&self, leader: Principal, sync_count: u32) -> Duration {
        let get_delay = |node| {
            let round_trip = self.get_round_trip(End::Node(leader), End::Node(node))?;
            Some(round_trip + self.get_delay(node, Kind::Disk) * sync_count)
        };
        let mut delays = Vec::from_iter(self.list_coordinators().into_iter().filter_map(get_delay));
        delays.sort_unstable();
        delays.get(MAJORITY - 1).copied().unwrap_or(Duration::MAX)
    }

    /// Runs `event` after `delay`, unless another leader is elected first.
    pub fn schedule_in_term(&mut self, delay: Duration, event: impl FnOnce(&mut World) + 'static) {
        let term = self.leader.term;
        self.schedule(delay, move |world| {
            if world.leader.term == term {
                event(world);
            }
        });
    }

    /// Commits `commands`, and then runs `complete` with whether that has succeeded in time.
    pub fn commit(
        &mut self,
        commands: Vec<Command>,
        complete: impl FnOnce(&mut World, bool) + 'static,
    ) {
        let delay = self.get_majority_delay(self.leader.node, 2);
        self.schedule_in_term(delay.min(COMMIT_TIMEOUT), move |world| {
            let is_committed = delay <= COMMIT_TIMEOUT;
            for command in commands.into_iter().filter(|_| is_committed) {
                for bank in world.cluster.apply(command).banks {
                    let attempts = world.cluster.get_round().ledger.get_attempts(bank);
                    if attempts
                        .iter()
                        .all(|it| it.status != AttemptStatus::Pending)
                    {
                        world.notify_bank(bank);
                    }
                }
            }
            complete(world, is_committed);
        });
    }

    pub fn step_leadership(&mut self) {
        if !(self.now.as_millis()).is_multiple_of(HEARTBEAT_INTERVAL.as_millis()) {
            return;
        }
        self.leader.view = Rc::new(self.build_view());
        let (node, view) = (self.leader.node, self.leader.view.clone());
        let voters = self.list_coordinators().into_iter();
        let voters = Vec::from_iter(voters.map(|it| view.get_capabilities(it)));
        let uptime = self.now - self.leader.elected_at;
        let capabilities = (view.get_capabilities(node), &voters[..]);
        let handover = self.leader.handover.step(capabilities, true, uptime);
        let is_unheard =
            uptime > 2 * ELECTION_TIMEOUT && self.get_majority_delay(node, 0) > ELECTION_TIMEOUT;
        if handover.is_none() && !is_unheard {
            return;
        }
        let others = self
            .list_coordinators()
            .into_iter()
            .filter(|&it| it != node);
        self.report.election_count += 1;
        self.leader = Leader {
            node: others
                .min_by_key(|&it| self.get_majority_delay(it, 2))
                .unwrap(),
            term: self.leader.term + 1,
            elected_at: self.now,
            heartbeats: std::mem::take(&mut self.leader.heartbeats),
            driver: RoundDriver::take_over(self.now),
            handover: Handover::new(
                handover.map(|_| Duration::ZERO),
                view.get_capabilities(node),
            ),
            ..Leader::new(view)
        };
        self.cluster.state.begin_term();
        self.drive_round(DriverEvent::Resumed);
        let stored =
            (self.cluster.get_round().list_needed_bodies()).filter(|it| !it.holders.is_empty());
        for (id, holders) in Vec::from_iter(stored.map(|it| (it.id, it.holders.clone()))) {
            self.verify_body(id, [holders[0].node, holders[1].node]);
        }
    }

    pub fn drive_round(&mut self, event: DriverEvent) {
        let (health, round) = (self.build_health(), self.cluster.get_round());
        let (driver, number) = (&mut self.leader.driver, round.get_number());
        driver.set_verified(self.leader.queue.list_pending(round).map(|it| it.id));
        let action = driver.step(round, &health, event, self.now);
        (self.report.alarms).extend(driver.take_alarms().iter().map(RoundAlarm::get_kind));
        match action {
            DriverAction::SleepUntil(time) => self.schedule_in_term(time - self.now, |world| {
                world.drive_round(DriverEvent::Resumed)
            }),
            DriverAction::FlushHeaders(targets) => {
                let (timeout, mut duration) = (health.timeouts.header_flush, Duration::ZERO);
                let flush = |node| {
                    let delay = self.get_round_trip(End::Node(self.leader.node), End::Node(node));
                    duration = duration.max(delay.unwrap_or(timeout).min(timeout));
                    match delay.is_some_and(|it| it < timeout) {
                        true => (node, FlushReply::Flushed),
                        false => (node, FlushReply::Unreachable),
                    }
                };
                let event = DriverEvent::Flushed(targets.into_iter().map(flush).collect());
                self.schedule_in_term(duration, |world| world.drive_round(event));
            }
            DriverAction::Commit(commands) => {
                let commands = commands.into_iter().map(|it| Command::Round(number, it));
                self.commit(commands.collect(), |world, is_committed| {
                    world.drive_round(match is_committed {
                        true => DriverEvent::Resumed,
                        false => DriverEvent::CommitFailed,
                    })
                });
            }
        }
    }

    /// Logs that `holders` store the body of `id`, and has it verified.
    pub fn log_body(&mut self, id: SubmissionId, holders: [Principal; 2]) {
        let round = self.cluster.get_round();
        let reports = holders.map(|node| create_body_report(round, node, id, BodyReport::Stored));
        let Some(latency) = self.get_latency(End::Node(holders[0]), End::Node(self.leader.node))
        else {
            return;
        };
        let commit_delay = self.get_majority_delay(self.leader.node, 2);
        self.schedule(latency + commit_delay, move |world| {
            reports
                .into_iter()
                .for_each(|it| _ = world.cluster.apply(it));
            world.verify_body(id, holders);
        });
    }

    /// The verifier of each holder's site takes its proofs in order of arrival.
    fn verify_body(&mut self, id: SubmissionId, holders: [Principal; 2]) {
        let (now, duration) = (self.now, self.scenario.verification_time);
        let registry = self.cluster.state.registry.clone();
        let end_times = holders.map(|holder| {
            let is_local = |&node: &Principal| registry.count_sites([node, holder]) == 1;
            let coordinator = self.list_coordinators().into_iter().find(is_local).unwrap();
            let idle_at = &mut self.get_node(coordinator).verifier_idle_at;
            *idle_at = now.max(*idle_at) + duration;
            *idle_at
        });
        self.schedule_in_term(end_times[0].max(end_times[1]) - now, move |world| {
            let round = world.cluster.get_round();
            let decisions = Decisions {
                submissions: vec![id],
                unverifiable: Vec::new(),
                evidence: create_evidence(round, id).into(),
            };
            let mut command = Command::Round(round.get_number(), RoundCommand::Decide(decisions));
            (world.leader.queue).defer_acceptances(&world.cluster.state, &mut command);
        });
    }
}

fn get_timeouts() -> Timeouts {
    Timeouts::from_round_trip_ms(ROUND_TRIP.as_millis() as u32)
}
