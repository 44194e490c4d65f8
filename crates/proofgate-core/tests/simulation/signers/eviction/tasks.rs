//! The same history and eviction with further tasks. Each has a [`Run`] of its own, with real signers and all
//! invariants, whose replicas hold their part of the cluster's replicas.

use rand::{SeedableRng, rngs::StdRng, seq::IteratorRandom};

use super::{history::MAX_ROUND, mutations::mutate_snapshot, *};
use crate::signers::oracle::Oracle;

const SEED_COUNT: u64 = 120;
const REQUIRED_EVENTS: &[&str] = &[
    "committee changed",
    "disk lost",
    "repeated after a freeze",
    "task: published",
    "task: aborted by the operator",
    "task: committee changed",
    "task: receipt after the eviction",
    "task: receipts signed in an eviction",
    "task created during the history",
    "task finished",
    "task lags behind the committee",
];

impl Run {
    /// Gives the replicas of each task what those of the cluster hold.
    pub fn update_tasks(&mut self) {
        let held = self.replicas.iter().flat_map(|it| it.state.tasks.keys());
        for id in Vec::from_iter(held.copied()) {
            if !self.tasks.contains_key(&id) {
                let task = self.create_task_run(id);
                self.tasks.insert(id, task);
            }
        }
        for (id, task) in &mut self.tasks {
            for (index, replica) in self.replicas.iter().enumerate() {
                let empty = || ClusterState::new(&task.replicas[index].consortium);
                let state = replica.state.tasks.get(id).cloned().unwrap_or_else(empty);
                self.world.nodes[index].record_orders(&replica.state);
                task.world.nodes[index].share_order_record(&self.world.nodes[index]);
                task.record_headers(&state);
                task.replicas[index].state = state;
                task.replicas[index].is_suspended = replica.is_suspended;
            }
        }
    }

    fn create_task_run(&mut self, id: TaskId) -> Self {
        let consortium = Arc::new(self.replicas[0].consortium.to_task(id));
        let (committee, adversary) = (consortium.to_committee(), self.world.adversary);
        let nodes = self.world.nodes.iter();
        let world = World {
            nodes: Vec::from_iter(nodes.map(|it| Node::new(it.id, consortium.clone(), None))),
            rng: StdRng::seed_from_u64(self.world.rng.random()),
            oracle: Oracle::new(committee.clone(), adversary),
            committee,
            adversary,
            votes: Vec::new(),
        };
        let create_replica = |_| Replica::new(&consortium, ClusterState::new(&consortium));
        Self {
            replicas: world.nodes.iter().map(create_replica).collect(),
            world,
            headers: BTreeMap::new(),
            sent: Vec::new(),
            tasks: BTreeMap::new(),
            confirmed_orders: Vec::new(),
            ..*self
        }
    }

    /// Logs one step of a further task. Returns `Some` if it has instead mutated the task's part of a snapshot.
    pub fn extend_task_log(&mut self, cluster: &mut Cluster) -> Option<()> {
        let rng = &mut self.world.rng;
        let (&id, state) = cluster.state.tasks.iter().choose(rng)?;
        let (task, round) = (
            state.operator_chain.find_task(),
            state.certificates.len() + 1,
        );
        let operations = match rng.random_range(0..60) {
            0..4 => {
                let mutated = mutate_snapshot(rng, state)?;
                let mut snapshot = cluster.state.clone();
                snapshot.tasks.insert(id, mutated);
                cluster.state = ClusterState::decode(snapshot.encode().into()).ok()?;
                return Some(());
            }
            4..7 => {
                let settings = RoundSettings {
                    early_close: true,
                    ..create_settings()
                };
                list_task_operations(&create_task(&cluster.state, "card"), settings, 3).into()
            }
            7 => {
                let (round, reason) = (round as u64, "test".into());
                vec![Operation::Abort { round, reason }.to_task(task)]
            }
            8 => vec![Operation::FinishTask.to_task(task)],
            9..12 => vec![Operation::ReplaceCoordinator {
                old: self.world.nodes[0].id,
                new: create_member(REPLACEMENT_ID),
            }],
            _ => {
                let world = &mut self
                    .tasks
                    .get_mut(&id)
                    .filter(|_| round <= MAX_ROUND)?
                    .world;
                cluster.run_task(id, |task| world.advance_round(task));
                return None;
            }
        };
        for operation in operations {
            let sequence_number = rng.random::<u32>() as usize;
            cluster.apply(create_operate_command(
                &cluster.state,
                sequence_number,
                operation,
            ));
        }
        check_public_views(&self.replicas[0].consortium, &cluster.state);
        None
    }

    pub fn collect_task_signatures(&mut self, cluster: &mut Cluster, audience: &[usize]) {
        for (&id, task) in &mut self.tasks {
            if cluster.state.tasks.contains_key(&id) {
                cluster.run_task(id, |cluster| task.collect_signatures(cluster, audience));
            }
        }
    }

    /// Delivers `request` for `task`, where `None` is the default task.
    pub fn deliver_request(
        &mut self,
        index: usize,
        task: Option<TaskId>,
        request: &Request,
        is_interrupted: bool,
    ) -> Option<Response> {
        self.update_tasks();
        let is_for_cluster = match request {
            Request::Freeze(..) => !self.replicas[index].is_suspended,
            Request::InstallRestart(_) => true,
            _ => false,
        };
        if let Some(id) = task.filter(|_| !is_for_cluster) {
            return (self.tasks.get_mut(&id)?).deliver_own_request(index, request, is_interrupted);
        }
        let mut response = self.deliver_own_request(index, request, is_interrupted)?;
        if let Response::State(cluster) = &mut response {
            for (&id, task) in &mut self.tasks {
                if let Some(Response::State(own)) = task.deliver_own_request(index, request, false)
                {
                    cluster.transcript.tasks.insert(id, own.transcript);
                }
            }
        }
        Some(response)
    }

    /// Checks that the restart `state` keeps the rounds of each task, and that each goes on unless it is finished.
    pub fn check_tasks(&mut self, state: &ClusterState) {
        check_public_views(&self.replicas[0].consortium, state);
        self.update_tasks();
        let oracle = &mut self.world.oracle;
        for (id, task) in &mut self.tasks {
            let Some(own) = state.tasks.get(id) else {
                assert_eq!(
                    task.world.oracle.get_certificate(1),
                    None,
                    "certificates_survive"
                );
                continue;
            };
            if own.committees.get_latest().version < state.committees.get_latest().version {
                oracle.count_event("task lags behind the committee");
                let mut members = own.committees.get_latest().members.iter();
                let keeps_leaver = members
                    .all(|it| it.id == self.evicted || !state.roster.is_revoked(it.id.into()));
                assert!(
                    keeps_leaver || own.has_ended(),
                    "liveness: the task cannot hand over"
                );
            }
            task.check_answers(own);
            oracle.events.extend(
                task.world
                    .oracle
                    .events
                    .iter()
                    .map(|it| format!("task: {it}")),
            );
            for (event, has_occurred) in [
                (
                    "task created during the history",
                    own.get_task_name() == "card",
                ),
                ("task finished", own.has_ended()),
            ] {
                oracle.events.extend(has_occurred.then(|| event.into()));
            }
            task.world.nodes.iter_mut().for_each(Node::crash);
            if !own.has_ended() {
                task.publish_round(own.clone());
            }
        }
    }
}

/// Returns a run whose honest members hold the task `wire`, and their state.
fn start_run(seed: u64) -> (Run, Cluster) {
    // Each size of the committee would need its own proofs.
    let mut runs = (seed << 8..).map(create_run);
    let mut run = (runs.find(|run| run.world.committee.members.len() == 4)).unwrap();
    let (state, log) = (run.replicas[0].state.clone(), Vec::new());
    let mut cluster = Cluster { state, log };
    let task = create_task(&cluster.state, "wire");
    for (index, operation) in
        (100..).zip(list_task_operations(&task, create_settings(), BANK_COUNT))
    {
        cluster.apply(create_operate_command(&cluster.state, index, operation));
    }
    (0..3).for_each(|index| answers::install_snapshot(&mut run, index, &cluster.state));
    run.update_tasks();
    (run, cluster)
}

#[test]
fn every_task_survives_an_eviction() {
    check_seeds(SEED_COUNT, REQUIRED_EVENTS, |seed, _| {
        let (mut run, _) = start_run(seed);
        for _ in 0..run.world.rng.random_range(0..6) {
            run.run_episode(10);
        }
        evict_after_history(run)
    });
}

#[test]
fn round_trips_of_an_eviction_do_not_grow_with_the_tasks() {
    let count_round_trips = |added_count: usize| {
        let (mut run, mut cluster) = start_run(0);
        for number in 0..added_count {
            let task = create_task(&cluster.state, &format!("task-{number}"));
            let operations = list_task_operations(&task, create_settings(), BANK_COUNT);
            for (index, operation) in (200 + 10 * number..).zip(operations) {
                cluster.apply(create_operate_command(&cluster.state, index, operation));
            }
        }
        (0..3).for_each(|index| answers::install_snapshot(&mut run, index, &cluster.state));
        let state = answers::evict_leader(&mut run);
        assert_eq!(state.tasks.len(), added_count + 1);
        run.step_count
    };
    assert_eq!(count_round_trips(8), count_round_trips(0));
}

/// Returns a run in which the cluster has replaced its first honest member, and the task has not.
fn leave_task_behind() -> (Run, Cluster) {
    let (mut run, mut cluster) = start_run(0);
    let (old, new) = (run.world.nodes[0].id, create_member(REPLACEMENT_ID));
    cluster.apply(create_operate_command(
        &cluster.state,
        200,
        Operation::ReplaceCoordinator { old, new },
    ));
    cluster.apply(create_ready_report(
        &cluster.state,
        CoordinatorId(REPLACEMENT_ID),
    ));
    cluster.advance();
    (0..4).for_each(|index| answers::install_snapshot(&mut run, index, &cluster.state));
    (run, cluster)
}

#[test]
fn task_that_has_yet_to_hand_over_is_settled_with_the_leaver() {
    let (mut run, _) = leave_task_behind();
    let state = answers::evict_leader(&mut run);
    assert!(state.find_lagging_task().is_some());
    let restart = run.replicas[0].restart.as_ref().unwrap();
    let expected = BTreeSet::from_iter(run.world.nodes[..3].iter().map(|node| node.id));
    assert_eq!(restart.order.statement.voters, expected);
    run.check_tasks(&state);
}

#[test]
fn eviction_suspends_nobody_until_every_task_has_handed_over() {
    let (mut run, mut cluster) = leave_task_behind();
    // The leaver is down.
    assert_eq!(run.run_attempt(0.0, Some(0)), None);
    assert!(run.replicas.iter().all(|replica| !replica.is_suspended));

    cluster.run_task(*run.tasks.keys().next().unwrap(), Cluster::advance);
    (0..4).for_each(|index| answers::install_snapshot(&mut run, index, &cluster.state));
    run.run_attempt(0.0, None).expect("eviction_completes");
}

#[test]
#[should_panic(expected = "known issue: the task blocks the eviction")]
fn known_issue_eviction_settles_a_task_whose_leaver_is_lost() {
    let (mut run, _) = leave_task_behind();
    let is_complete = run.run_attempt(0.0, Some(0)).is_some();
    assert!(is_complete, "known issue: the task blocks the eviction");
}
