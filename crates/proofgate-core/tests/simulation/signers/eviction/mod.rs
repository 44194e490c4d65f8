//! The real eviction against an adversary that has forked the logs and mutated snapshots and proposals. At every
//! step a coordinator may crash or lose its disk, the command may end, and a request may be repeated or late.

mod answers;
mod history;
mod known_issues;
mod membership;
mod mutations;
mod orders;
mod replacement;
mod replica;
mod tasks;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use proofgate_core::{eviction::*, state::*, *};
use rand::{RngExt, seq::IndexedRandom};

use self::{history::REPLACEMENT_ID, replica::Replica};
use super::{Scenario, node::Node, world::World};
use crate::{
    seeds::check_seeds,
    support::{cluster::*, *},
};

const DEFAULT_SEED_COUNT: u64 = 2_000;
/// Without faults, an attempt ends within this many steps.
const MAX_ATTEMPT_STEPS: usize = 1_000;

/// The events that the default seeds must reach.
const REQUIRED_EVENTS: &[&str] = &[
    "mutated snapshot installed",
    "mutated snapshot refused",
    "committee changed",
    "crash",
    "disk lost",
    "member down",
    "command ended",
    "late request",
    "repeated after a freeze",
    "eviction publishes",
    "eviction aborts",
    "sealed round finished",
    "announcement signed in an eviction",
    "receipts signed in an eviction",
    "receipt after the eviction",
    "refusal after the eviction",
];

struct Run {
    world: World,
    /// By the index of the node.
    replicas: Vec<Replica>,
    evicted: CoordinatorId,
    /// The headers that any log has held. Their banks await an answer.
    headers: BTreeMap<SubmissionId, Arc<BankSigned<Header>>>,
    /// The only coordinator that loses its disk, any number of times.
    unreliable_index: usize,
    /// Every request so far, with its receiver and its task. Any of them may arrive again.
    sent: Vec<(usize, Option<TaskId>, Request)>,
    /// The round trips of all attempts.
    step_count: usize,
    /// The signers and the invariants of each further task that any log has held.
    tasks: BTreeMap<TaskId, Run>,
    /// The chain up to the latest order whose command has succeeded.
    confirmed_orders: Vec<Arc<Signed<Order>>>,
    /// Whether the operator passes `--accept-lost-orders`.
    accepts_lost_orders: bool,
    /// Whether the operator that evicts has given the last of `confirmed_orders`.
    knows_confirmed_order: bool,
}

fn create_run(seed: u64) -> Run {
    let (mut world, cluster) = World::new(seed, Scenario::ByzantineLeader, None);
    let consortium = create_consortium(world.committee.members.len() as u32);
    let create_replica = |_| Replica::new(&consortium, cluster.state.clone());
    let mut replicas = Vec::from_iter(world.nodes.iter().map(create_replica));
    replicas.push(Replica::new(&consortium, ClusterState::new(&consortium)));
    for node in &mut world.nodes {
        node.record_orders(&cluster.state);
    }
    (world.nodes).push(Node::new(
        CoordinatorId(REPLACEMENT_ID),
        consortium.into(),
        None,
    ));
    Run {
        evicted: world.adversary.unwrap(),
        unreliable_index: world.rng.random_range(0..replicas.len()),
        world,
        replicas,
        headers: BTreeMap::new(),
        sent: Vec::new(),
        step_count: 0,
        tasks: BTreeMap::new(),
        confirmed_orders: Vec::new(),
        accepts_lost_orders: false,
        knows_confirmed_order: seed.is_multiple_of(2),
    }
}

fn evict_after_history(mut run: Run) -> BTreeSet<String> {
    for _ in 0..run.world.rng.random_range(1..6) {
        let step_count = run.world.rng.random_range(1..12);
        run.run_episode(step_count);
    }
    let confirmed_orders = run.list_confirmed_orders();
    let fault_rate = *[0.0, 0.02, 0.1, 0.2].choose(&mut run.world.rng).unwrap();
    for _ in 0..run.world.rng.random_range(0..4) * usize::from(fault_rate > 0.0) {
        let has_spare_member = run.replicas[0].consortium.coordinators.len() > 4;
        let rng = &mut run.world.rng;
        let is_down = has_spare_member && rng.random_bool(fault_rate * 4.0);
        let down_index = is_down.then(|| rng.random_range(0..run.replicas.len()));
        run.run_attempt(fault_rate, down_index);
    }
    let finishable = run.find_finishable_round().filter(|_| run.sent.is_empty());
    run.run_attempt(0.0, None).expect("eviction_completes");
    let state = run.resume_cluster();
    if let Some(round) = finishable {
        let is_published = state.certificates[round as usize - 1]
            .statement
            .get_publication()
            .is_some();
        assert!(is_published, "sealed_rounds_finish: round {round}");
        run.world.oracle.count_event("sealed round finished");
    }
    let orders = state.operator_chain.get_orders();
    assert!(orders.starts_with(&confirmed_orders), "orders_survive");
    assert!(orders.starts_with(&run.confirmed_orders), "orders_survive");
    run.check_state(&state);
    run.check_tasks(&state);
    run.publish_round(state);
    run.world.oracle.events
}

impl Run {
    /// Returns the longest chain that a majority holds together with the adversary.
    fn list_confirmed_orders(&self) -> Vec<Arc<Signed<Order>>> {
        // What the leaver, which is the first founder, holds need not reach its replacement.
        let has_left = self.world.oracle.events.contains("committee changed");
        let founders = &self.replicas[usize::from(has_left)..self.replicas.len() - 1];
        let chains = founders
            .iter()
            .map(|replica| replica.state.operator_chain.get_orders());
        let majority = self.world.committee.get_majority();
        let is_confirmed = |prefix: &&[_]| {
            chains.clone().filter(|it| it.starts_with(prefix)).count() + 1 >= majority
        };
        let prefixes = chains
            .clone()
            .flat_map(|chain| (0..=chain.len()).map(|length| &chain[..length]));
        prefixes
            .filter(is_confirmed)
            .max_by_key(|prefix| prefix.len())
            .unwrap()
            .to_vec()
    }

    /// Returns the round that a majority has sealed, if the logs of all hold its complete accepted set.
    fn find_finishable_round(&mut self) -> Option<u64> {
        let round = self.replicas[0].state.round.clone()?;
        let members = Vec::from_iter(self.list_members(&round.committee));
        let is_shared = |&index: &usize| self.replicas[index].state.round.as_ref() == Some(&round);
        let has_no_vote = round.abort_request.is_none() && round.dismissed_abort_count == 0;
        (members.iter().all(is_shared) && round.is_complete() && has_no_vote).then_some(())?;
        let World { nodes, oracle, .. } = &mut self.world;
        // A signer refuses if the adversary has replaced batches that it has signed.
        let seal = |&index: &usize| nodes[index].sign_seal(&self.replicas[index].state, oracle);
        members.iter().map(seal).collect::<Option<()>>()?;
        // If it has replaced them by as many others, each signer seals those of its own fork.
        let batches = (0..).map_while(|index| round.ledger.get_batch(index));
        let head = batches.fold(signer::Head::default(), |head, (batch, _)| {
            head.extend(&batch.statement)
        });
        let has_head = |&index: &usize| {
            nodes[index]
                .seal
                .as_ref()
                .is_some_and(|it| it.statement.head == head)
        };
        let seal_count = members.iter().filter(|index| has_head(index)).count();
        (seal_count >= round.committee.get_majority()).then_some(round.get_number())
    }

    fn list_members(&self, committee: &Committee) -> impl Iterator<Item = usize> {
        let ids = committee.members.iter().map(|member| member.id);
        ids.filter_map(|id| self.world.nodes.iter().position(|node| node.id == id))
    }

    fn deliver_own_request(
        &mut self,
        index: usize,
        request: &Request,
        is_interrupted: bool,
    ) -> Option<Response> {
        let process = (&mut self.world.nodes[index], &mut self.world.oracle);
        self.replicas[index].handle_request(process, request, is_interrupted)
    }

    /// Runs the operator's command once. Returns `None` if it fails or is ended.
    fn run_attempt(&mut self, fault_rate: f64, down_index: Option<usize>) -> Option<()> {
        let (consortium, rng) = (self.replicas[0].consortium.clone(), &mut self.world.rng);
        let keys = DriverKeys {
            operator: OPERATOR,
            signing_key: Box::new(derive_key(OPERATOR, 0)),
            unix_time_s: 0,
            nonce: rng.random(),
        };
        let committees = CommitteeChain::new(&consortium);
        let may_fail = fault_rate > 0.0 || down_index.is_some();
        let options = EvictionOptions {
            accepts_lost_orders: self.accepts_lost_orders,
            ..EvictionOptions::default()
        };
        let confirmed = self
            .confirmed_orders
            .last()
            .filter(|_| self.knows_confirmed_order);
        let mut driver = Driver::new(consortium, &committees, keys, self.evicted, options)
            .with_confirmed_order(confirmed.map(|order| order.statement.id));
        let (mut now, mut calls) = (Duration::ZERO, Vec::new());
        for _ in 0..MAX_ATTEMPT_STEPS {
            let step = driver.advance(now);
            match step
                .inspect_err(|error| assert!(may_fail, "eviction_completes: {error}"))
                .ok()?
            {
                Step::Done(certificate) => {
                    let is_published = certificate.map(|it| it.get_publication().is_some());
                    let events = ["eviction aborts", "eviction publishes"];
                    is_published
                        .inspect(|&it| self.world.oracle.count_event(events[usize::from(it)]));
                    return Some(());
                }
                Step::Send(next_calls) => {
                    self.step_count += 1;
                    calls.clear();
                    for Call {
                        task,
                        members,
                        request,
                    } in next_calls
                    {
                        let committee = Committee {
                            members,
                            ..committees.get_latest().clone()
                        };
                        let indexes = self.list_members(&committee);
                        calls.extend(indexes.map(|index| (index, task, request.clone())));
                    }
                    self.sent.extend(calls.iter().cloned());
                    if calls
                        .extract_if(.., |(index, ..)| Some(*index) == down_index)
                        .count()
                        > 0
                    {
                        self.world.oracle.count_event("member down");
                    }
                }
                Step::Wait(wake_time) if calls.is_empty() => {
                    // Each pause stands for many polls.
                    now = wake_time? + Duration::from_millis(400);
                    let running =
                        (0..self.replicas.len()).filter(|&it| !self.replicas[it].is_suspended);
                    let running = Vec::from_iter(running);
                    self.finalize_round(&running);
                    self.update_tasks();
                    (self.tasks.values_mut()).for_each(|task| _ = task.finalize_round(&running));
                }
                Step::Wait(_) => {
                    let rng = &mut self.world.rng;
                    let (position, is_interrupted) = (
                        rng.random_range(0..calls.len()),
                        rng.random_bool(fault_rate / 2.0),
                    );
                    let (index, task, request) = &calls[position];
                    if let Some(response) =
                        self.deliver_request(*index, *task, request, is_interrupted)
                    {
                        driver.record_response(*task, self.world.nodes[*index].id, response);
                        calls.swap_remove(position);
                    }
                }
            }
            if self.world.rng.random_bool(fault_rate) {
                self.inject_fault()?;
            }
        }
        None
    }

    /// Returns `None` if the fault ends the operator's command.
    fn inject_fault(&mut self) -> Option<()> {
        let World {
            rng, nodes, oracle, ..
        } = &mut self.world;
        let index = rng.random_range(0..nodes.len());
        match rng.random_range(0..9) {
            0 | 1 => {
                oracle.count_event("crash");
                self.replicas[index].restart_process(&mut nodes[index]);
                (self.tasks.values_mut()).for_each(|task| task.world.nodes[index].crash());
            }
            2 | 3 => {
                oracle.count_event("disk lost");
                let index = self.unreliable_index;
                self.replicas[index].lose_disk(&mut nodes[index]);
                for task in self.tasks.values_mut() {
                    task.replicas[index].lose_disk(&mut task.world.nodes[index]);
                }
            }
            4 => {
                oracle.count_event("command ended");
                return None;
            }
            5 => {
                oracle.count_event("late request");
                let (index, task, request) = self.sent.choose(rng).unwrap().clone();
                self.deliver_request(index, task, &request, false);
            }
            6 => self.follow_restarts(index),
            _ => _ = self.run_episode(3),
        }
        Some(())
    }

    fn follow_restarts(&mut self, index: usize) {
        for restart in Vec::from_iter(self.replicas.iter().filter_map(|it| it.restart.clone())) {
            self.deliver_own_request(index, &Request::InstallRestart(restart), false);
        }
    }

    /// Lets every member follow the restart, or copy the state of the new leader. Returns that state.
    fn resume_cluster(&mut self) -> ClusterState {
        (0..self.replicas.len()).for_each(|index| self.follow_restarts(index));
        let states = self.replicas.iter().map(|replica| &replica.state);
        let state = states
            .max_by_key(|state| state.get_epoch())
            .unwrap()
            .clone();
        let restart = self
            .replicas
            .iter()
            .filter_map(|replica| replica.restart.as_ref());
        let voters = &restart
            .max_by_key(|it| it.order.statement.epoch)
            .unwrap()
            .order
            .statement
            .voters;
        let is_founder = |(node, replica): &(&Node, &Replica)| {
            voters.contains(&node.id) && replica.state == state
        };
        let founder_count = self
            .world
            .nodes
            .iter()
            .zip(&self.replicas)
            .filter(is_founder)
            .count();
        assert!(
            founder_count > voters.len() / 2,
            "eviction_completes: Raft has no majority"
        );
        for index in Vec::from_iter(self.list_members(state.committees.get_latest())) {
            let replica = &mut self.replicas[index];
            assert!(
                !replica.is_suspended,
                "eviction_completes: a member stays suspended"
            );
            let restart = (replica.restart.as_ref())
                .map(|it| ClusterState::decode(it.state.clone()).unwrap());
            (state.check_snapshot_after(&replica.consortium, &replica.state, restart.as_ref()))
                .expect("eviction_completes");
            replica.state = state.clone();
            self.world.nodes[index].signer.limit_seals(None);
        }
        if state.get_epoch() > 1 {
            self.world.oracle.count_event("repeated after a freeze");
        }
        state
    }

    fn check_state(&mut self, state: &ClusterState) {
        (state.verify_evidence(&self.replicas[0].consortium)).expect("nothing_shaped");
        let exclusions = &state.roster.exclusions;
        let is_unshaped = state.roster.is_revoked(self.evicted.into())
            && (state.round.is_none() && state.round_limit.is_none())
            && (exclusions.revoked_keys.is_empty()
                && !exclusions.drained_nodes.contains(&get_verifier(1)))
            && state.operations.len() == state.operator_chain.get_orders().len();
        assert!(is_unshaped, "nothing_shaped");
        self.check_answers(state);
    }

    fn check_answers(&mut self, state: &ClusterState) {
        let (next_round, oracle) = (state.get_next_round_number(), &mut self.world.oracle);
        assert!(
            next_round == 1 || state.get_announcement(next_round - 1).is_ok(),
            "the last round has no announcement"
        );
        assert_eq!(
            oracle.get_certificate(next_round),
            None,
            "certificates_survive"
        );
        for header in self.headers.values() {
            let (number, id) = (header.statement.round, header.statement.compute_id());
            let attempt = state
                .get_round(number)
                .ok()
                .and_then(|round| Some((round, round.ledger.find_attempt(id)?)));
            let answer = match attempt {
                Some((round, attempt)) => round.ledger.get_outcome(attempt),
                None => state.check_header(header).err().map(Outcome::Refused),
            };
            let is_published = oracle.is_published(number, id);
            let is_retained = number + u64::from(state.settings.retained_rounds) >= next_round;
            match answer.expect("every_bank_answered") {
                Outcome::Accepted(receipt) => {
                    receipt
                        .verify(&state.committees)
                        .expect("every_bank_answered");
                    oracle.count_event("receipt after the eviction");
                }
                Outcome::Refused(refusal) => {
                    assert!(!(is_published && is_retained), "no member holds a receipt");
                    assert_ne!(
                        refusal,
                        Refusal::Late { round: number },
                        "every_bank_answered"
                    );
                    oracle.count_event("refusal after the eviction");
                }
            }
        }
    }

    /// The remaining members alone publish a further round.
    fn publish_round(&mut self, state: ClusterState) {
        self.world.adversary = None;
        let mut members = BTreeSet::from_iter(self.list_members(state.committees.get_latest()));
        members.extend(
            state
                .next_committee
                .iter()
                .flat_map(|it| self.list_members(&it.statement)),
        );
        let members = Vec::from_iter(members);
        let (known_count, log) = (state.certificates.len(), Vec::new());
        let mut cluster = Cluster { state, log };
        let has_published = (0..200).any(|_| {
            self.world.advance_round(&mut cluster);
            for &index in &members {
                self.replicas[index].state = cluster.state.clone();
            }
            self.collect_signatures(&mut cluster, &members);
            let mut later = cluster.state.certificates[known_count..].iter();
            later.any(|certificate| certificate.statement.get_publication().is_some())
        });
        assert!(
            has_published,
            "liveness: no round is published after the eviction"
        );
    }
}

#[test]
fn every_eviction_ends_in_a_working_cluster() {
    check_seeds(DEFAULT_SEED_COUNT, REQUIRED_EVENTS, |seed, _| {
        evict_after_history(create_run(seed))
    });
}

/// Of 6 coordinators, the adversary and three others have confirmed one order, and two hold one whose command has failed.
#[test]
fn confirmed_order_survives_a_tie_while_one_of_its_holders_is_down() {
    const DOWN_INDEX: usize = 4;
    for confirming_indexes in [[0, 1, DOWN_INDEX], [2, 3, DOWN_INDEX]] {
        let mut runs = (0..).map(create_run);
        let mut run = (runs.find(|run| run.world.committee.members.len() == 6)).unwrap();
        for (index, replica) in run.replicas[..=DOWN_INDEX].iter_mut().enumerate() {
            let (id, operation) = match confirming_indexes.contains(&index) {
                true => (1_001, Operation::Revoke(BankId(1).into())),
                false => (1_000, Operation::Drain(get_ingest(6))),
            };
            let command = create_operate_command(&replica.state, id, operation);
            replica.state.apply(command, &mut Changes::default());
        }
        let confirmed = run.replicas[DOWN_INDEX].state.operator_chain.clone();
        run.run_attempt(0.0, Some(DOWN_INDEX));
        run.run_attempt(0.0, None).expect("eviction_completes");
        let chain = run.resume_cluster().operator_chain;
        assert!(
            chain.get_orders().starts_with(confirmed.get_orders()),
            "orders_survive"
        );
    }
}

/// Of six members, one holds the orders that a round names, and is down when the command is repeated.
#[test]
fn eviction_that_is_repeated_without_a_member_keeps_every_announcement() {
    for seed in [62_705, 69_322] {
        evict_after_history(create_run(seed));
    }
}
