//! The ingest roles. Each receives bodies, and copies them as the real [`CopyCalls`] and [`Partners`] decide.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use proofgate_core::{closing::UploadProgress, flow::*, *};

use crate::{
    leader::View,
    resources::{Flow, Kind, STEP},
    world::{End, ROUND_TRIP, World},
};

const CONNECTIONS_PER_PARTNER: f64 = 4.0;
/// The bytes that a call which is sending has in socket buffers. They cross the link even if the call is cancelled.
const BUFFERED_BYTES: f64 = 524_288.0;
const BACKLOG_DELAY: Duration = Duration::from_millis(500);
const COPY_COUNT: usize = 2;

pub struct Node {
    pub machine: usize,
    pub is_dead: bool,
    pub view: Rc<View>,
    pub partners: Partners,
    pub admission: Admission,
    /// The queueing delay of the latest poll of each coordinator.
    pub coordinator_delays: BTreeMap<CoordinatorId, u32>,
    /// The bytes of bodies per second, averaged over a second.
    pub write_rate: f64,
    pub completed_upload_count: u64,
    /// When the verifier of its site will have finished its queue. Only a coordinator's is used.
    pub verifier_idle_at: Duration,
    bodies: BTreeMap<usize, PartialBody>,
}

#[derive(Default)]
struct PartialBody {
    bytes: f64,
    /// When each block arrived.
    block_times: Vec<Duration>,
}

#[derive(Clone, Copy)]
pub enum Sender {
    Bank {
        has_alternative: bool,
    },
    /// The call with `index` among the copies of the transfer `upload`.
    Holder {
        node: Principal,
        upload: u64,
        index: usize,
    },
}

pub enum Status {
    InProgress(Option<HeldBytes>, Vec<Principal>),
    Referred(Principal),
    Stored,
    Failed,
}

/// One call that sends the body of `bank` to `node`.
pub struct Transfer {
    bank: usize,
    node: Principal,
    sender: Sender,
    status_at: Duration,
    opened_at: Duration,
    last_byte_at: Option<Duration>,
    is_granted: bool,
    is_received: bool,
    is_synced: bool,
    copy_calls: CopyCalls,
    copies: Vec<Copy>,
}

struct Copy {
    id: u64,
    partner: Principal,
    credited_at: Option<Duration>,
    is_stored: bool,
}

impl Node {
    pub fn new(machine: usize, view: Rc<View>) -> Self {
        Self {
            machine,
            is_dead: false,
            view,
            partners: Partners::default(),
            admission: Admission::default(),
            coordinator_delays: BTreeMap::new(),
            write_rate: 0.0,
            completed_upload_count: 0,
            verifier_idle_at: Duration::ZERO,
            bodies: BTreeMap::new(),
        }
    }
}

pub fn create_context<'a>(own: Principal, view: &'a View) -> CopyContext<'a> {
    CopyContext {
        own,
        registry: &view.registry,
        placement: &view.placement,
        loads: view.loads.clone(),
        round_trip: ROUND_TRIP,
        verifier_sites: &view.verifier_sites,
        copy_count: COPY_COUNT,
        download_count: 0,
    }
}

impl Transfer {
    fn is_upload(&self) -> bool {
        matches!(self.sender, Sender::Bank { .. })
    }

    fn list_open_copies(&self) -> impl Iterator<Item = &Copy> {
        let copies = self.copies.iter().enumerate();
        copies.filter_map(|(index, copy)| self.copy_calls.is_open(index).then_some(copy))
    }
}

impl World {
    pub fn get_held_bytes(&self, node: Principal, bank: usize) -> HeldBytes {
        let bytes = self.nodes[&node]
            .bodies
            .get(&bank)
            .map_or(0.0, |it| it.bytes);
        let received = bytes as u64;
        let unwritten = received % BLOCK_BYTES as u64 * u64::from(bytes < self.body_bytes);
        let written = received - unwritten;
        let is_limited =
            !(self.get_delay(node, Kind::Disk) + self.get_delay(node, Kind::Cpu)).is_zero();
        HeldBytes {
            received,
            written,
            is_awaiting_bank: !is_limited && bytes < self.body_bytes,
        }
    }

    /// Returns the number of whole bodies on all nodes.
    pub fn count_copies(&self) -> usize {
        let bodies = self.nodes.values().flat_map(|node| node.bodies.values());
        bodies.filter(|it| it.bytes >= self.body_bytes).count()
    }

    pub fn takes_body(&self, (bank, node): (usize, Principal), has_alternative: bool) -> bool {
        let state = &self.nodes[&node];
        state.bodies.contains_key(&bank)
            || state.view.placement.list_nodes().any(|it| it == node)
            || !has_alternative
    }

    pub fn open_transfer(&mut self, id: u64, (bank, node): (usize, Principal), sender: Sender) {
        let transfer = Transfer {
            bank,
            node,
            sender,
            status_at: self.now,
            opened_at: self.now,
            last_byte_at: None,
            is_granted: matches!(sender, Sender::Holder { .. }),
            is_received: false,
            is_synced: false,
            copy_calls: CopyCalls::new(COPY_COUNT - 1),
            copies: Vec::new(),
        };
        self.transfers.insert(id, transfer);
        if let Sender::Bank { has_alternative } = sender
            && !self.takes_body((bank, node), has_alternative)
        {
            return self.end_transfer(id, Status::Failed);
        }
        if matches!(sender, Sender::Holder { .. }) {
            return self.start_transfer(id);
        }
        let resumes = self.nodes[&node].bodies.contains_key(&bank);
        let (body_length, instant) = (self.body_bytes as usize, self.get_instant());
        (self.get_node(node).admission).add_upload(id, resumes, body_length, instant);
        self.grant_uploads(node);
    }

    /// Takes the body over from any earlier transfer.
    fn start_transfer(&mut self, id: u64) {
        let Some(transfer) = self.transfers.get_mut(&id) else {
            return;
        };
        (transfer.is_granted, transfer.opened_at, transfer.status_at) = (true, self.now, self.now);
        let (bank, node) = (transfer.bank, transfer.node);
        let is_earlier = |(&other, it): (&u64, &Transfer)| {
            let is_writing = (it.bank, it.node) == (bank, node) && it.is_granted && !it.is_received;
            (is_writing && other != id).then_some(other)
        };
        self.get_node(node).bodies.entry(bank).or_default();
        if let Some(earlier) = self.transfers.iter().find_map(is_earlier) {
            self.end_transfer(earlier, Status::Failed);
        }
    }

    fn grant_uploads(&mut self, node: Principal) {
        let instant = self.get_instant();
        for id in self.get_node(node).admission.grant_uploads(instant) {
            // The credit must reach the bank before its bytes flow.
            if let Some(round_trip) = self.get_round_trip(End::Node(node), End::Bank) {
                self.schedule(round_trip, move |world| world.start_transfer(id));
            }
        }
    }

    fn get_verifier_delay(&self, node: Principal) -> Duration {
        let registry = &self.cluster.state.registry;
        let local = (self.nodes.iter()).filter(|(it, _)| registry.count_sites([node, **it]) == 1);
        let idle_at = local.map(|(_, it)| it.verifier_idle_at).max();
        idle_at.unwrap_or_default().saturating_sub(self.now)
    }

    /// Measures the load of `node`, adjusts its limit, and repeats that.
    pub fn control_admission(&mut self, node: Principal) {
        let registry = &self.cluster.state.registry;
        let remote = self.list_coordinators().into_iter();
        let remote = remote.filter(|&it| registry.count_sites([node, it]) == 2);
        let round_trips =
            remote.filter_map(|it| self.get_round_trip(End::Node(node), End::Node(it)));
        let Some(round_trip) = round_trips.min() else {
            return;
        };
        let is_in_burst = self.now + self.scenario.burst / 2 > self.scenario.get_deadline();
        let load = NodeLoad {
            round_trip: round_trip + self.scenario.unrelated_delay * u32::from(is_in_burst),
            write_time: self.get_delay(node, Kind::Disk),
            verifier_delay: self.get_verifier_delay(node),
            commit_time: Duration::ZERO,
        };
        self.schedule(round_trip, move |world| {
            if world.transfers.values().any(|it| it.node == node) {
                let (instant, state) = (world.get_instant(), world.get_node(node));
                let mut idle_nodes = state.view.placement.list_successors(node);
                idle_nodes.retain(|it| !state.view.busy_nodes.contains(it));
                state.admission.adjust_limit(load);
                state.admission.refer_uploads(&idle_nodes, instant);
            }
            world.grant_uploads(node);
            let pause = ADMISSION_INTERVAL.saturating_sub(round_trip);
            world.schedule(pause, move |world| world.control_admission(node));
        });
    }

    pub fn has_backlog(&self, node: Principal) -> bool {
        let waits_for_copy = |it: &Transfer| {
            let is_late = it
                .last_byte_at
                .is_some_and(|time| self.now - time > BACKLOG_DELAY);
            it.node == node && it.is_upload() && it.is_received && is_late
        };
        self.nodes[&node].admission.get_backlog().is_some()
            || self.transfers.values().any(waits_for_copy)
    }

    /// A whole body is stored even if its sender has left.
    pub fn cancel_transfer(&mut self, id: u64) {
        if self.transfers.get(&id).is_some_and(|it| !it.is_received) {
            self.remove_transfer(id);
        }
    }

    fn remove_transfer(&mut self, id: u64) {
        let transfer = self.transfers.remove(&id).expect("the transfer is open");
        let held_bytes = self.get_held_bytes(transfer.node, transfer.bank).received as f64;
        if transfer.is_upload() && transfer.last_byte_at.is_some() {
            let byte_count = BUFFERED_BYTES.min(self.body_bytes - held_bytes);
            self.banks[transfer.bank].sent_bytes += byte_count;
            self.discarded.push((transfer.node, byte_count));
        }
        (transfer.copies.iter()).for_each(|copy| self.cancel_transfer(copy.id));
        self.get_node(transfer.node).admission.remove_upload(id);
        self.grant_uploads(transfer.node);
    }

    fn end_transfer(&mut self, id: u64, status: Status) {
        self.send_status(id, status);
        self.remove_transfer(id);
    }

    fn send_status(&mut self, id: u64, status: Status) {
        let &Transfer {
            bank, node, sender, ..
        } = &self.transfers[&id];
        match sender {
            Sender::Bank { .. } => self.send(End::Node(node), End::Bank, move |world| {
                world.handle_bank_status(id, (bank, node), status)
            }),
            Sender::Holder {
                node: holder,
                upload,
                index,
            } => self.send(End::Node(node), End::Node(holder), move |world| {
                world.handle_copy_status(upload, index, status)
            }),
        }
    }

    pub fn step_transfers(&mut self) {
        for node in self.nodes.values_mut() {
            node.write_rate *= 1.0 - STEP.as_secs_f64();
        }
        for id in Vec::from_iter(self.transfers.keys().copied()) {
            let Some(transfer) = self.transfers.get(&id) else {
                continue;
            };
            let is_left_out = self.nodes[&transfer.node]
                .view
                .placement
                .ejected
                .contains(&transfer.node);
            let has_alternative = matches!(
                transfer.sender,
                Sender::Bank {
                    has_alternative: true
                }
            );
            let copy = transfer.list_open_copies().find(|copy| copy.is_stored);
            if is_left_out && has_alternative && !transfer.is_received {
                self.end_transfer(id, Status::Failed);
            } else if transfer.is_synced && !transfer.is_upload() {
                self.end_transfer(id, Status::Stored);
            } else if let Some(copy) = copy.filter(|_| transfer.is_synced) {
                self.log_body(self.banks[transfer.bank].id, [transfer.node, copy.partner]);
                self.end_transfer(id, Status::Stored);
            } else {
                if self.now >= transfer.status_at {
                    let held_bytes = self.get_held_bytes(transfer.node, transfer.bank);
                    let held_bytes = transfer.is_granted.then_some(held_bytes);
                    let partners = transfer.list_open_copies().map(|it| it.partner).collect();
                    let referral = self.nodes[&transfer.node].admission.find_referral(id);
                    self.send_status(id, Status::InProgress(held_bytes, partners));
                    if let Some(node) = referral {
                        self.send_status(id, Status::Referred(node));
                    }
                    self.transfers.get_mut(&id).unwrap().status_at = self.now + STATUS_INTERVAL;
                }
                if self.transfers[&id].is_upload() && self.transfers[&id].is_granted {
                    self.step_copies(id);
                }
            }
        }
    }

    fn step_copies(&mut self, upload: u64) {
        let mut transfer = self.transfers.remove(&upload).unwrap();
        let (own, bank, instant) = (transfer.node, transfer.bank, self.get_instant());
        let (node, mut chosen) = (self.nodes.get_mut(&own).unwrap(), None);
        let count_copies = |partner| {
            let uploads = self.transfers.values().filter(|it| it.node == own);
            let copies = uploads.flat_map(|it| &it.copies);
            copies.filter(|it| it.partner == partner).count()
        };
        let choose_target = |holders: &[_], tried: &[_]| {
            let (context, partners) = (create_context(own, &node.view), &mut node.partners);
            chosen = partners.choose_partner(&context, (holders, tried), count_copies, instant);
            chosen.map(|it| (it, partners.get_first_status_timeout(it, ROUND_TRIP)))
        };
        let index = transfer.copy_calls.start_if_needed(choose_target, instant);
        if let Some((index, partner)) = index.zip(chosen) {
            let id = self.create_id();
            transfer.copies.push(Copy {
                id,
                partner,
                credited_at: None,
                is_stored: false,
            });
            self.send(End::Node(own), End::Node(partner), move |world| {
                if (world.transfers.get(&upload)).is_some_and(|it| it.copy_calls.is_open(index)) {
                    let sender = Sender::Holder {
                        node: own,
                        upload,
                        index,
                    };
                    world.open_transfer(id, (bank, partner), sender);
                }
            });
        }
        for (index, copy) in transfer.copies.iter().enumerate() {
            if !transfer.copy_calls.is_open(index) {
                self.cancel_transfer(copy.id);
            }
        }
        let has_failed = transfer.list_open_copies().next().is_none();
        self.transfers.insert(upload, transfer);
        if has_failed {
            self.end_transfer(upload, Status::Failed);
        }
    }

    fn handle_copy_status(&mut self, upload: u64, index: usize, status: Status) {
        let (now, instant) = (self.now, self.get_instant());
        let transfer = self.transfers.get_mut(&upload);
        let Some(transfer) = transfer.filter(|it| it.copy_calls.is_open(index)) else {
            return;
        };
        let written_bytes = match status {
            Status::Failed => return transfer.copy_calls.record_failure(index),
            Status::InProgress(held_bytes, _) => held_bytes.map_or(0, |it| it.written),
            Status::Stored => u64::MAX,
            Status::Referred(_) => unreachable!("copies need no admission"),
        };
        let (node, copy) = (
            self.nodes.get_mut(&transfer.node).unwrap(),
            &mut transfer.copies[index],
        );
        copy.is_stored = matches!(status, Status::Stored);
        let (partner, is_stored) = (copy.partner, copy.is_stored);
        let block_times = &node.bodies[&transfer.bank].block_times;
        let arrived_at = block_times.get((written_bytes as usize).div_ceil(BLOCK_BYTES));
        let age = now
            - *arrived_at
                .unwrap_or(&now)
                .max(copy.credited_at.get_or_insert(now));
        let credited = transfer.copies.iter().filter(|it| it.credited_at.is_some());
        let tried = Vec::from_iter(credited.map(|it| it.partner));
        let context = create_context(transfer.node, &node.view);
        node.partners.record_lag(&context, partner, age, instant);
        let is_lagging = context.should_move(partner, &tried);
        (transfer.copy_calls).record_status(index, is_stored, is_lagging, instant);
    }

    /// Lists the flow of each transfer that lacks bytes, and the ids of those.
    pub fn list_transfer_flows(&self) -> (Vec<Flow>, Vec<u64>) {
        let open = self
            .transfers
            .iter()
            .filter(|(_, it)| it.is_granted && !it.is_received);
        let mut copy_counts = BTreeMap::<_, f64>::new();
        for (_, transfer) in open.clone() {
            if let Sender::Holder { node, .. } = transfer.sender {
                *copy_counts.entry((node, transfer.node)).or_default() += 1.0;
            }
        }
        let create_flow = |transfer: &Transfer| {
            let (node, bank) = (&self.nodes[&transfer.node], &self.banks[transfer.bank]);
            let mut path =
                Vec::from([Kind::Inbound, Kind::Cpu, Kind::Disk].map(|it| (node.machine, it)));
            let held_bytes = node.bodies[&transfer.bank].bytes;
            let (limit, weight) = match transfer.sender {
                _ if node.is_dead => (held_bytes, 1.0),
                Sender::Holder { node, .. } if self.nodes[&node].is_dead => (held_bytes, 1.0),
                Sender::Bank { .. } if bank.is_dead(self.body_bytes) => (0.0, 1.0),
                Sender::Bank { .. } => (held_bytes + bank.link_rate * STEP.as_secs_f64(), 1.0),
                Sender::Holder { node: holder, .. } => {
                    path.push((self.nodes[&holder].machine, Kind::Outbound));
                    let weight = CONNECTIONS_PER_PARTNER / copy_counts[&(holder, transfer.node)];
                    let written_bytes = self.get_held_bytes(holder, transfer.bank).written;
                    (written_bytes as f64, weight.min(1.0))
                }
            };
            let demand_bytes = limit.min(self.body_bytes) - held_bytes;
            Flow {
                demand_bytes,
                weight,
                path,
            }
        };
        open.map(|(&id, it)| (create_flow(it), id)).unzip()
    }

    pub fn list_discarded_flows(&self) -> impl Iterator<Item = Flow> {
        self.discarded.iter().map(|&(node, demand_bytes)| Flow {
            demand_bytes,
            weight: 1.0,
            path: vec![(self.nodes[&node].machine, Kind::Inbound)],
        })
    }

    pub fn discard_bytes(&mut self, shares: &[f64]) {
        (self.discarded.iter_mut().zip(shares)).for_each(|(it, bytes)| it.1 -= bytes);
        self.discarded.retain(|it| it.1 >= 1.0);
    }

    pub fn receive_bytes(&mut self, id: u64, byte_count: f64) {
        let transfer = self.transfers.get_mut(&id).unwrap();
        let node = self.nodes.get_mut(&transfer.node).unwrap();
        let body = node.bodies.get_mut(&transfer.bank).unwrap();
        body.bytes += byte_count;
        node.write_rate += byte_count;
        if byte_count > 0.0 {
            transfer.last_byte_at = Some(self.now);
        }
        if transfer.is_upload() {
            self.banks[transfer.bank].sent_bytes += byte_count;
        }
        // Half a byte covers the rounding of the shares.
        transfer.is_received = body.bytes + 0.5 >= self.body_bytes;
        if !transfer.is_received {
            return (body.block_times).resize(body.bytes as usize / BLOCK_BYTES, self.now);
        }
        body.bytes = self.body_bytes;
        node.admission.mark_received(id);
        (body.block_times).resize((body.bytes as usize).div_ceil(BLOCK_BYTES), self.now);
        node.completed_upload_count += u64::from(transfer.is_upload());
        self.report.coordinator_body_count += u32::from(transfer.node.role == Role::Coordinator);
        let sync_delay = self.resources.get_delay(node.machine, Kind::Disk);
        self.schedule(sync_delay, move |world| {
            if let Some(transfer) = world.transfers.get_mut(&id) {
                transfer.is_synced = true;
            }
        });
    }

    /// Lists the uploads to `node`, as its heartbeat does. They are blocked while the disk or the CPU limits them.
    pub fn list_uploads(&self, node: Principal) -> Vec<UploadProgress> {
        let is_limited =
            !(self.get_delay(node, Kind::Disk) + self.get_delay(node, Kind::Cpu)).is_zero();
        let to_progress = |transfer: &Transfer| {
            let idle_time = self.now - transfer.last_byte_at.unwrap_or(transfer.opened_at);
            let is_blocked =
                !transfer.is_granted || transfer.is_received || (is_limited && idle_time <= STEP);
            UploadProgress {
                submission: self.banks[transfer.bank].id,
                received_bytes: self.get_held_bytes(node, transfer.bank).received,
                is_blocked,
                idle_ms: idle_time.as_millis() as u32 * u32::from(!is_blocked),
            }
        };
        let uploads = self
            .transfers
            .values()
            .filter(|it| it.node == node && it.is_upload());
        uploads.map(to_progress).collect()
    }
}
