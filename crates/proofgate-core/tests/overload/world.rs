//! The machines, the clock and the delivery of messages.

use std::{
    collections::BTreeMap,
    rc::Rc,
    time::{Duration, Instant},
};

use proofgate_core::{state::*, *};
use proofgate_model::TrainingSettings;
use rand::{SeedableRng, rngs::StdRng};

use crate::{
    banks::Bank,
    folds::FoldJobs,
    leader::{Leader, View},
    link_tests::LinkTest,
    nodes::{Node, Transfer},
    resources::{KINDS, Kind, Resources, STEP},
    scenario::{Fault, LINK, Report, SITE_COUNT, Scenario},
    support::{cluster::Cluster, *},
};

/// The round trip between two machines without queues.
pub const ROUND_TRIP: Duration = Duration::from_millis(20);
const MAX_DURATION: Duration = Duration::from_secs(1_500);

type Event = Box<dyn FnOnce(&mut World)>;

/// One end of a message.
#[derive(Clone, Copy)]
pub enum End {
    Bank,
    Node(Principal),
}

pub struct World {
    pub scenario: Scenario,
    pub now: Duration,
    origin: Instant,
    events: BTreeMap<(Duration, u64), Event>,
    next_id: u64,
    pub resources: Resources,
    pub cluster: Cluster,
    pub body_bytes: f64,
    pub nodes: BTreeMap<Principal, Node>,
    pub transfers: BTreeMap<u64, Transfer>,
    /// The node and the number of the bytes that are on their way from each cancelled call.
    pub discarded: Vec<(Principal, f64)>,
    pub link_tests: Vec<LinkTest>,
    pub banks: Vec<Bank>,
    pub leader: Leader,
    pub fold_jobs: FoldJobs,
    pub report: Report,
}

fn start_cluster(scenario: &Scenario) -> Cluster {
    let mut cluster = Cluster {
        state: ClusterState::new(&create_consortium(SITE_COUNT)),
        log: Vec::new(),
    };
    let registry = cluster.state.registry.clone();
    let get_site = |id| registry.get_site(CoordinatorId(id % SITE_COUNT + 1).into());
    let nodes = (0..scenario.ingest_count).flat_map(|id| [get_ingest(id), get_verifier(id)]);
    let register = |node: Principal| create_registration(node, get_site(node.id).unwrap().0);
    let settings = RoundSettings {
        training: TrainingSettings::from_integer_bounds(699, 1_414),
        ..RoundSettings::default()
    };
    for operation in [
        Operation::Register(nodes.map(register).collect()),
        Operation::Configure(settings),
        Operation::LoadModel {
            state: create_model_state(0, &0),
            dimension: scenario.dimension,
        },
        create_enrollment(0..scenario.bank_count),
        Operation::Resume { round_limit: None },
    ] {
        cluster.operate(operation).unwrap();
    }
    cluster.advance();
    let remaining_ms = cluster.get_round().clock.get_remaining_ms();
    cluster.tick(remaining_ms - scenario.get_deadline().as_millis() as u64);
    cluster
}

impl World {
    pub fn new(scenario: Scenario) -> Self {
        let (cluster, mut rng) = (
            start_cluster(&scenario),
            StdRng::seed_from_u64(scenario.seed),
        );
        let ingest_count = scenario.ingest_count as usize;
        let ingest = (0..ingest_count).map(|index| (get_ingest(index as u32), index));
        let first_machine = ingest_count * usize::from(!scenario.shares_machines);
        let coordinators = (1..=SITE_COUNT).map(|id| CoordinatorId(id).into());
        let machines = BTreeMap::from_iter(ingest.chain(coordinators.zip(first_machine..)));
        let view = Rc::new(View::from_nodes(machines.keys(), &cluster.state.registry));
        let create_node = |(node, machine)| (node, Node::new(machine, view.clone()));
        let mut world = Self {
            now: Duration::ZERO,
            origin: Instant::now(),
            events: BTreeMap::new(),
            next_id: 0,
            resources: Resources::new(ingest_count + SITE_COUNT as usize, scenario.rates),
            body_bytes: Body::get_length(&cluster.get_round().to_context().parameters) as f64,
            nodes: machines.into_iter().map(create_node).collect(),
            transfers: BTreeMap::new(),
            discarded: Vec::new(),
            link_tests: Vec::new(),
            banks: Bank::draw_banks(&scenario, cluster.get_round(), &mut rng),
            leader: Leader::new(view.clone()),
            fold_jobs: FoldJobs::default(),
            report: Report::default(),
            cluster,
            scenario,
        };
        for machine in (first_machine..).take(SITE_COUNT as usize) {
            let factor = 1.0 - world.scenario.coordinator_cpu_share;
            world.resources.scale_rate(machine, Kind::Cpu, factor);
        }
        let machines = (first_machine..first_machine + SITE_COUNT as usize).rev();
        for (machine, rate) in machines.zip(&world.scenario.coordinator_link_rates) {
            for &kind in LINK {
                let factor = rate / world.resources.get_rate(machine, kind);
                world.resources.scale_rate(machine, kind, factor);
            }
        }
        match world.scenario.fault {
            Some(Fault::SiteLostInBurst) => {
                let time = world.scenario.get_deadline() - world.scenario.burst / 2;
                world.schedule(time, Self::inject_fault);
            }
            _ => world.inject_fault(),
        }
        world
    }

    /// The fault is at the last site, whose coordinator is a follower.
    fn inject_fault(&mut self) {
        let registry = &self.cluster.state.registry;
        let site = registry.get_site(CoordinatorId(SITE_COUNT).into());
        let mut machines = Vec::new();
        for (_, node) in (self.nodes.iter_mut()).filter(|(it, _)| registry.get_site(**it) == site) {
            node.is_dead = self.scenario.loses_site();
            machines.push(node.machine);
        }
        machines.sort_unstable();
        machines.dedup();
        if let Some(Fault::SlowSite(kinds, factor)) = self.scenario.fault {
            for machine in machines {
                (kinds.iter()).for_each(|&kind| self.resources.scale_rate(machine, kind, factor));
            }
        }
    }

    /// Runs the round until it is sealed or aborted.
    pub fn run_round(mut self) -> Report {
        for node in Vec::from_iter(self.nodes.keys().copied()) {
            self.send_heartbeat(node);
            self.poll_coordinators(node);
            self.control_admission(node);
        }
        self.drive_round(closing::DriverEvent::Resumed);
        let is_running = |round: &Round| round.is_deciding() && round.abort_request.is_none();
        while is_running(self.cluster.get_round()) && self.now < MAX_DURATION {
            let end = self.now + STEP;
            while let Some(entry) = self.events.first_entry().filter(|it| it.key().0 < end) {
                let ((time, _), event) = entry.remove_entry();
                self.now = time;
                event(&mut self);
            }
            self.now = end;
            (0..self.banks.len()).for_each(|bank| self.step_bank(bank));
            self.step_transfers();
            let (mut flows, ids) = self.list_transfer_flows();
            flows.extend(self.list_discarded_flows());
            let fold_index = flows.len();
            flows.extend(self.list_fold_flows());
            let test_index = flows.len();
            flows.extend(self.list_test_flows());
            let mut shares = self.resources.share_step(&flows);
            self.step_link_tests(&shares.split_off(test_index));
            (ids.iter().zip(&shares)).for_each(|(&id, &bytes)| self.receive_bytes(id, bytes));
            self.discard_bytes(&shares[ids.len()..fold_index]);
            self.step_fold(&shares[fold_index..]);
            self.step_leadership();
            let latencies = &mut self.report.receipt_latencies.0;
            let accepted = self
                .cluster
                .get_round()
                .ledger
                .list_accepted(latencies.len());
            let starts = accepted.map(|it| self.banks[it.id.bank.0 as usize].first_start_at);
            latencies.extend(starts.map(|start| self.now - start));
        }
        self.complete_report()
    }

    fn complete_report(self) -> Report {
        let (round, scenario) = (self.cluster.get_round(), &self.scenario);
        let live = Vec::from_iter(self.banks.iter().filter(|it| it.dies_at_share.is_none()));
        let is_left_out = |bank: &&&Bank| round.ledger.find_accepted(bank.id.bank).is_none();
        let needed_bytes = live.len() as f64 * self.body_bytes;
        let ingest = (self.nodes.iter()).filter(|(id, it)| id.role == Role::Ingest && !it.is_dead);
        // Each body arrives at two nodes.
        let get_rate = |node: &Node| {
            let rates = KINDS.map(|kind| self.resources.get_rate(node.machine, kind));
            rates.into_iter().fold(f64::MAX, f64::min) / 2.0
        };
        let transfer_s = needed_bytes / ingest.map(|(_, node)| get_rate(node)).sum::<f64>();
        let verifier_count = SITE_COUNT - u32::from(scenario.loses_site());
        let verification = scenario.verification_time * 2 * live.len() as u32 / verifier_count;
        let floor = (Duration::from_secs_f64(transfer_s).max(verification)).max(scenario.burst);
        let burst_start = scenario.get_deadline() - scenario.burst;
        Report {
            is_sealed: round.phase == Phase::Sealed,
            turnaround_s: (self.now - scenario.get_deadline()).as_secs_f64(),
            efficiency: floor.div_duration_f64(self.now - burst_start),
            sent_ratio: live.iter().map(|it| it.sent_bytes).sum::<f64>() / needed_bytes,
            copy_ratio: self.count_copies() as f64 / (2 * live.len()) as f64,
            fold_work_ratio: self.fold_jobs.compute_work_ratio(),
            false_refusal_count: live.iter().filter(is_left_out).count(),
            ..self.report
        }
    }

    /// Returns the time for the decisions that take an [`Instant`]. Only differences matter to them.
    pub fn get_instant(&self) -> Instant {
        self.origin + self.now
    }

    pub fn create_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    pub fn schedule(&mut self, delay: Duration, event: impl FnOnce(&mut World) + 'static) {
        let key = (self.now + delay, self.create_id());
        self.events.insert(key, Box::new(event));
    }

    pub fn get_node(&mut self, node: Principal) -> &mut Node {
        self.nodes.get_mut(&node).expect("the node exists")
    }

    pub fn get_delay(&self, node: Principal, kind: Kind) -> Duration {
        self.resources.get_delay(self.nodes[&node].machine, kind)
    }

    /// Returns the time that a message takes now, or `None` if an end is dead.
    pub fn get_latency(&self, from: End, to: End) -> Option<Duration> {
        let get_delay = |end, kinds: &[Kind]| match end {
            End::Bank => Some(ROUND_TRIP / 2),
            End::Node(node) => (!self.nodes[&node].is_dead)
                .then(|| kinds.iter().map(|&kind| self.get_delay(node, kind)).sum()),
        };
        let delay =
            get_delay(from, &[Kind::Outbound])? + get_delay(to, &[Kind::Inbound, Kind::Cpu])?;
        let is_local = matches!((from, to), (End::Node(from), End::Node(to)) if from == to);
        Some((delay + ROUND_TRIP / 2) * u32::from(!is_local))
    }

    pub fn get_round_trip(&self, from: End, to: End) -> Option<Duration> {
        Some(self.get_latency(from, to)? + self.get_latency(to, from)?)
    }

    /// Runs `event` when a message from `from` has reached `to`.
    pub fn send(&mut self, from: End, to: End, event: impl FnOnce(&mut World) + 'static) {
        if let Some(latency) = self.get_latency(from, to) {
            self.schedule(latency, event);
        }
    }
}
