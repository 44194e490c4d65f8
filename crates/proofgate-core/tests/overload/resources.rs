//! Links, CPUs and disks of a finite rate, which the flows of bytes share.
//!
//! Flows get their max-min fair shares. A saturated resource serves them in turn, a quantum each, so a message or
//! a sync waits for one quantum of every flow that the resource limits.

use std::time::Duration;

pub const STEP: Duration = Duration::from_millis(20);
const CORE_COUNT: f64 = 4.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Inbound,
    Outbound,
    Cpu,
    Disk,
}

pub const KINDS: [Kind; 4] = [Kind::Inbound, Kind::Outbound, Kind::Cpu, Kind::Disk];

/// The bytes that one transfer could move in a step.
pub struct Flow {
    pub demand_bytes: f64,
    /// Below 1 for transfers that share a connection.
    pub weight: f64,
    /// The machine and the kind of each resource that the bytes pass.
    pub path: Vec<(usize, Kind)>,
}

pub struct Resources {
    /// In bytes per second, by [`get_index`].
    rates: Vec<f64>,
    delays: Vec<Duration>,
    /// Those of each machine, averaged over a second.
    idle_cores: Vec<f64>,
    /// The bytes per second of one core.
    core_rate: f64,
}

fn get_index(&(machine, kind): &(usize, Kind)) -> usize {
    machine * KINDS.len() + kind as usize
}

fn compute_quantum_bytes(kind: Kind, rate: f64) -> f64 {
    match kind {
        // As on the links of `proofgate simulate`.
        Kind::Inbound | Kind::Outbound => (rate / 200.0).clamp(1_500.0, 131_072.0),
        Kind::Cpu => 262_144.0,
        Kind::Disk => 1_048_576.0,
    }
}

impl Resources {
    /// `rates` are in the order of [`KINDS`].
    pub fn new(machine_count: usize, rates: [f64; 4]) -> Self {
        Self {
            rates: rates.repeat(machine_count),
            delays: vec![Duration::ZERO; machine_count * KINDS.len()],
            idle_cores: vec![CORE_COUNT; machine_count],
            core_rate: rates[Kind::Cpu as usize] / CORE_COUNT,
        }
    }

    pub fn scale_rate(&mut self, machine: usize, kind: Kind, factor: f64) {
        self.rates[get_index(&(machine, kind))] *= factor;
    }

    pub fn get_rate(&self, machine: usize, kind: Kind) -> f64 {
        self.rates[get_index(&(machine, kind))]
    }

    /// Returns the queueing delay in the latest step.
    pub fn get_delay(&self, machine: usize, kind: Kind) -> Duration {
        self.delays[get_index(&(machine, kind))]
    }

    pub fn get_idle_cores(&self, machine: usize) -> f64 {
        self.idle_cores[machine]
    }

    /// Returns the bytes that each of `flows` moves in one step.
    pub fn share_step(&mut self, flows: &[Flow]) -> Vec<f64> {
        let mut free_bytes = Vec::from_iter(self.rates.iter().map(|it| it * STEP.as_secs_f64()));
        let mut shares = vec![0.0; flows.len()];
        let mut open = Vec::from_iter((0..flows.len()).filter(|&it| flows[it].demand_bytes > 0.0));
        self.delays.fill(Duration::ZERO);
        while !open.is_empty() {
            let mut weights = vec![0.0; free_bytes.len()];
            for flow in open.iter().map(|&index| &flows[index]) {
                (flow.path.iter()).for_each(|it| weights[get_index(it)] += flow.weight);
            }
            let (level, bottleneck) = (0..weights.len())
                .filter(|&index| weights[index] > 0.0)
                .map(|index| (free_bytes[index].max(0.0) / weights[index], index))
                .min_by(|first, second| first.0.total_cmp(&second.0))
                .expect("every flow has a path");
            let is_satisfied = |flow: &Flow| flow.demand_bytes <= level * flow.weight;
            let is_saturated = !open.iter().any(|&index| is_satisfied(&flows[index]));
            if is_saturated {
                let (kind, rate) = (KINDS[bottleneck % KINDS.len()], self.rates[bottleneck]);
                let queued_bytes = weights[bottleneck] * compute_quantum_bytes(kind, rate);
                self.delays[bottleneck] = Duration::from_secs_f64(queued_bytes / rate);
            }
            open.retain(|&index| {
                let flow = &flows[index];
                let is_limited = flow.path.iter().any(|it| get_index(it) == bottleneck);
                let is_final = is_satisfied(flow) || (is_saturated && is_limited);
                if is_final {
                    shares[index] = flow.demand_bytes.min(level * flow.weight);
                    (flow.path.iter()).for_each(|it| free_bytes[get_index(it)] -= shares[index]);
                }
                !is_final
            });
        }
        for (machine, idle_cores) in self.idle_cores.iter_mut().enumerate() {
            let idle_s = free_bytes[get_index(&(machine, Kind::Cpu))] / self.core_rate;
            *idle_cores += idle_s - *idle_cores * STEP.as_secs_f64();
        }
        shares
    }
}

#[test]
fn flows_share_a_link_fairly_and_delay_its_messages() {
    let mut resources = Resources::new(1, [1e6; 4]);
    let create_flow = |demand_bytes| Flow {
        demand_bytes,
        weight: 1.0,
        path: vec![(0, Kind::Inbound)],
    };
    let shares = resources.share_step(&[2e3, 1e9, 1e9].map(create_flow));
    assert_eq!(shares, [2e3, 9e3, 9e3]);
    assert_eq!(resources.get_delay(0, Kind::Inbound).as_millis(), 10);
    assert_eq!(resources.share_step(&[create_flow(2e4)]), [2e4]);
    assert_eq!(resources.get_delay(0, Kind::Inbound), Duration::ZERO);
}
