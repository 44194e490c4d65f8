//! The applied state, and the ways to wait for it to change.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::{MappedRwLockReadGuard, Mutex, RwLock, RwLockReadGuard};
use proofgate_core::{
    BankId, CoordinatorId, Principal, RoundId, TaskId,
    closing::TickTotals,
    decision::AcceptanceQueue,
    state::{Changes, ClusterState, Command, Phase, Round, RoundClock, RoundCommand, Subject},
    timeouts::Timeouts,
};
use proofgate_proto::get_endpoint;
use proofgate_transport::{Endpoint, Status};
use tokio::{
    sync::{Notify, futures::Notified, watch},
    time::Instant,
};

use super::timers::CommitTimer;
use crate::monitor::Monitor;

/// Thousands of banks wait at once, so an entry wakes only the shards of the banks that it concerns.
const BANK_SHARD_COUNT: usize = 1 << 15;

/// The numbers of the latest announced round and of the latest certified round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct RoundNumbers {
    pub announced: u64,
    pub certified: u64,
}

/// The applied state of one task. All tasks share the lock and the log index.
pub(crate) struct AppliedState {
    task: TaskId,
    is_default_task: bool,
    state: Arc<RwLock<ClusterState>>,
    /// For the default task, the handles of the further ones. Lock it after `state`, never before.
    tasks: Mutex<BTreeMap<TaskId, Arc<AppliedState>>>,
    index: watch::Sender<u64>,
    /// Changes with every entry that can change this task.
    ledger: watch::Sender<()>,
    /// Changes with every entry but those that only process the submissions of an open round.
    structure: watch::Sender<()>,
    round_numbers: watch::Sender<RoundNumbers>,
    bank_shards: Arc<[Notify]>,
    /// When the round clock last started or changed, without the delay of a tick that was applied late.
    clock_changed_at: Mutex<Instant>,
    /// The index of the first read barrier since the start or the latest snapshot. Entries up to it are of any age.
    caught_up_index: Arc<Mutex<Option<u64>>>,
    /// The index of the entry that last changed the round clock.
    clock_index: AtomicU64,
    /// Changes under the write lock of `state`.
    pub(super) tick_totals: Mutex<TickTotals>,
    /// Receives the alarms for invalid commands, once the replica has started.
    pub(super) monitor: Arc<OnceLock<Arc<Monitor>>>,
    pub(super) commit_timer: Arc<CommitTimer>,
    /// The submissions that wait for their fold. No other lock is taken under this one.
    pub acceptances: Mutex<AcceptanceQueue>,
    /// Signals that the leader has added to them ahead of the log.
    pub acceptance_deferred: Notify,
}

impl AppliedState {
    pub fn new(state: ClusterState, index: u64) -> Self {
        Self {
            round_numbers: watch::Sender::new(get_round_numbers(&state)),
            task: state.get_task(),
            is_default_task: true,
            state: Arc::new(RwLock::new(state)),
            tasks: Mutex::default(),
            ledger: watch::Sender::new(()),
            index: watch::Sender::new(index),
            structure: watch::Sender::new(()),
            bank_shards: (0..BANK_SHARD_COUNT).map(|_| Notify::new()).collect(),
            clock_changed_at: Mutex::new(Instant::now()),
            caught_up_index: Arc::default(),
            clock_index: AtomicU64::new(index),
            tick_totals: Mutex::default(),
            acceptances: Mutex::default(),
            acceptance_deferred: Notify::new(),
            monitor: Arc::default(),
            commit_timer: Arc::default(),
        }
    }

    /// Returns the handle of the further `task`, if that exists. Call it on the handle of the default task.
    pub fn find_task(&self, task: TaskId) -> Option<Arc<Self>> {
        let cluster = self.state.read();
        let state = cluster.tasks.get(&task)?;
        let create_handle = || {
            Arc::new(Self {
                task,
                is_default_task: false,
                state: self.state.clone(),
                tasks: Mutex::default(),
                index: self.index.clone(),
                ledger: watch::Sender::new(()),
                structure: watch::Sender::new(()),
                round_numbers: watch::Sender::new(get_round_numbers(state)),
                bank_shards: self.bank_shards.clone(),
                clock_changed_at: Mutex::new(Instant::now()),
                caught_up_index: self.caught_up_index.clone(),
                clock_index: AtomicU64::new(0),
                tick_totals: Mutex::default(),
                acceptances: Mutex::default(),
                acceptance_deferred: Notify::new(),
                monitor: self.monitor.clone(),
                commit_timer: self.commit_timer.clone(),
            })
        };
        Some(
            self.tasks
                .lock()
                .entry(task)
                .or_insert_with(create_handle)
                .clone(),
        )
    }

    /// Returns the task of this state, unless that is the default one.
    pub fn get_further_task(&self) -> Option<TaskId> {
        (!self.is_default_task).then_some(self.task)
    }

    /// Locks the state of this task. Hold the guard briefly, and never take a second one, of any task.
    pub fn read(&self) -> MappedRwLockReadGuard<'_, ClusterState> {
        RwLockReadGuard::map(self.state.read(), |cluster| self.select_task(cluster))
    }

    /// Does the same as [`Self::read`], for the state of the whole cluster.
    pub fn read_cluster(&self) -> RwLockReadGuard<'_, ClusterState> {
        self.state.read()
    }

    /// Returns the state of this task within that of the `cluster`.
    pub fn select_task<'a>(&self, cluster: &'a ClusterState) -> &'a ClusterState {
        match self.is_default_task {
            true => cluster,
            false => (cluster.tasks.get(&self.task)).expect("no snapshot drops an applied order"),
        }
    }

    /// Returns the result of `inspect` on round `number`, if that round is not yet certified.
    pub fn inspect_round<T>(&self, number: u64, inspect: impl FnOnce(&Round) -> T) -> Option<T> {
        self.read()
            .round
            .as_ref()
            .filter(|round| round.get_number() == number)
            .map(inspect)
    }

    /// Returns round `number` of the task of this state.
    pub fn get_round_id(&self, number: u64) -> RoundId {
        self.task.to_round(number)
    }

    /// Fails unless this is the state of `task`. The number of a round means nothing in another.
    pub fn check_task(&self, task: TaskId) -> Result<(), Status> {
        ((self.task == task).then_some(()))
            .ok_or_else(|| Status::unavailable(format!("this coordinator has no task {task}")))
    }

    /// Lists the members of the latest committee, except for `own`.
    pub fn list_peers(&self, own: Principal) -> Vec<Endpoint> {
        let state = self.read();
        let members = state.committees.get_latest().members.iter();
        members
            .map(get_endpoint)
            .filter(|peer| peer.principal != own)
            .collect()
    }

    pub fn get_index(&self) -> u64 {
        *self.index.borrow()
    }

    /// Returns the time until the deadline of the current `round`, which runs on between ticks.
    pub fn get_remaining_ms(&self, round: &Round) -> u64 {
        let since_tick = self.clock_changed_at.lock().elapsed();
        subtract_tick_age(round, since_tick, &Timeouts::from_round_trip_ms(0))
    }

    /// Returns the least time that may remain at `timeouts`. Even the fastest tick is applied a round trip late.
    pub fn get_min_remaining_ms(&self, round: &Round, timeouts: &Timeouts) -> u64 {
        let caught_up_index = self.caught_up_index.lock().unwrap_or(u64::MAX);
        let since_tick = match self.clock_index.load(Relaxed) > caught_up_index {
            true => self.clock_changed_at.lock().elapsed(),
            false => timeouts.max_tick,
        };
        subtract_tick_age(round, since_tick, timeouts)
    }

    /// Notes that a read barrier has found everything up to `index` committed.
    pub(super) fn record_barrier(&self, index: u64) {
        self.caught_up_index.lock().get_or_insert(index);
    }

    /// Waits until `find` returns a value. While a round is open, `find` must not depend on its
    /// ledger or its clock: their changes do not wake it.
    pub async fn wait_for<T>(&self, find: impl FnMut(&ClusterState) -> Option<T>) -> T {
        self.find_after_changes(self.structure.subscribe(), find)
            .await
    }

    /// Does the same as [`Self::wait_for`] until `find` has returned the same value for `duration`.
    pub async fn wait_for_constant<T: PartialEq>(
        &self,
        find: impl Fn(&ClusterState) -> Option<T>,
        duration: Duration,
    ) -> T {
        loop {
            let found = self.wait_for(&find).await;
            let change = self.wait_for(|it| (find(it).as_ref() != Some(&found)).then_some(()));
            if tokio::time::timeout(duration, change).await.is_err() {
                return found;
            }
        }
    }

    /// Waits until `find` returns a value. It runs after every applied entry of this task or of the cluster.
    pub async fn wait_for_ledger<T>(&self, find: impl FnMut(&ClusterState) -> Option<T>) -> T {
        self.find_after_changes(self.ledger.subscribe(), find).await
    }

    async fn find_after_changes<T>(
        &self,
        mut changes: watch::Receiver<()>,
        mut find: impl FnMut(&ClusterState) -> Option<T>,
    ) -> T {
        loop {
            if let Some(found) = find(&self.read()) {
                return found;
            }
            changes.changed().await.expect("self holds the sender");
        }
    }

    pub async fn wait_for_index(&self, index: u64) -> Result<(), Status> {
        let mut indexes = self.index.subscribe();
        let wait = indexes.wait_for(|&applied| applied >= index);
        let is_applied = self.commit_timer.limit_wait(wait).await.is_some();
        is_applied.then_some(()).ok_or_else(|| {
            Status::unavailable(format!(
                "this coordinator has not applied log index {index} yet"
            ))
        })
    }

    pub async fn wait_for_round_numbers(
        &self,
        is_reached: impl Fn(RoundNumbers) -> bool,
    ) -> RoundNumbers {
        *self
            .round_numbers
            .subscribe()
            .wait_for(|&round_numbers| is_reached(round_numbers))
            .await
            .expect("self holds the sender")
    }

    /// Returns a future that ends when the state of `bank` may have changed. Call it before reading.
    pub fn watch_bank(&self, bank: BankId) -> Notified<'_> {
        self.get_shard(bank).notified()
    }

    /// Ends the futures of [`Self::watch_bank`].
    pub fn wake_bank(&self, bank: BankId) {
        self.get_shard(bank).notify_waiters();
    }

    /// Applies the entry at `index`, which names `leader` as its author, then wakes those who wait.
    pub(super) fn apply_commands(
        &self,
        index: u64,
        leader: Option<CoordinatorId>,
        commands: Vec<Command>,
    ) {
        let (is_ledger_only, mut violation) = (commands.iter().all(is_ledger_only), None);
        let tick_duration = commands.iter().find_map(|command| match command {
            Command::Round(_, RoundCommand::Tick(tick)) if tick.extension_cause.is_none() => {
                Some(Duration::from_millis(tick.elapsed_ms))
            }
            _ => None,
        });
        // The leader measured the tick at most this late, however long its commit has taken.
        let ticked_at = tick_duration.and_then(|it| self.clock_changed_at.lock().checked_add(it));
        self.update_at(ticked_at, index, is_ledger_only, |state, changes| {
            for command in commands {
                let is_tick = matches!(command, Command::Round(_, RoundCommand::Tick(_)));
                let get_elapsed = |state: &ClusterState| {
                    (self.select_task(state).round.as_ref())
                        .map_or(Duration::ZERO, |round| round.clock.get_elapsed())
                };
                let before = get_elapsed(state);
                (self.acceptances.lock()).follow_command(self.select_task(state), &command);
                state.apply_to_task(self.task, command, changes);
                if let Some(leader) = leader.filter(|_| is_tick) {
                    *self.tick_totals.lock().entry(leader).or_default() +=
                        get_elapsed(state).saturating_sub(before);
                }
            }
            violation = changes.violations.pop();
        });
        if let Some((violation, monitor)) = violation.zip(self.monitor.get()) {
            let leader = leader.map_or("unknown".into(), |id| Principal::from(id).to_string());
            monitor.report_violation(
                format_args!("the leader of log entry {index} ({leader})"),
                &violation,
            );
        }
    }

    /// Applies the entry at `index` through `change`, then wakes those who wait.
    pub(super) fn update(
        &self,
        index: u64,
        is_ledger_only: bool,
        change: impl FnOnce(&mut ClusterState, &mut Changes),
    ) {
        self.update_at(None, index, is_ledger_only, change);
    }

    fn update_at(
        &self,
        ticked_at: Option<Instant>,
        index: u64,
        is_ledger_only: bool,
        change: impl FnOnce(&mut ClusterState, &mut Changes),
    ) {
        let mut changes = Changes::default();
        let mut cluster = self.state.write();
        // An order, a committee change, an election or a snapshot can change every task.
        let others = match is_ledger_only {
            true => Vec::new(),
            false => Vec::from_iter(self.tasks.lock().values().cloned()),
        };
        let handles = Vec::from_iter([self].into_iter().chain(others.iter().map(Arc::as_ref)));
        let before = Vec::from_iter(
            handles
                .iter()
                .map(|it| Position::from(it.select_task(&cluster))),
        );
        change(&mut cluster, &mut changes);
        let after = Vec::from_iter(
            handles
                .iter()
                .map(|it| Position::from(it.select_task(&cluster))),
        );
        for ((handle, before), after) in handles.iter().zip(&before).zip(&after) {
            if let Some((round, phase)) = after.phase.filter(|_| after.phase != before.phase) {
                let task =
                    (!handle.is_default_task).then(|| handle.select_task(&cluster).get_task_name());
                tracing::info!(task, round, ?phase, "the round has a new phase");
            }
            if (after.round_numbers, &after.clock) != (before.round_numbers, &before.clock) {
                let (now, ticked_at) = (
                    Instant::now(),
                    ticked_at.filter(|_| handle.task == self.task),
                );
                *handle.clock_changed_at.lock() = ticked_at.map_or(now, |time| time.min(now));
                handle.clock_index.store(index, Relaxed);
            }
        }
        // A reader that finds this entry in the state also finds its index.
        self.index.send_replace(index);
        drop(cluster);
        for ((handle, before), after) in handles.iter().zip(before).zip(after) {
            handle.ledger.send_replace(());
            let round_numbers = after.round_numbers;
            let is_open = matches!(after.phase, Some((_, Phase::Open)));
            if !(is_ledger_only && is_open && after.phase == before.phase) {
                handle.structure.send_replace(());
            }
            handle
                .round_numbers
                .send_if_modified(|known| std::mem::replace(known, round_numbers) != round_numbers);
        }
        changes
            .banks
            .into_iter()
            .for_each(|bank| self.wake_bank(bank));
    }

    pub(super) fn replace(&self, index: u64, replacement: ClusterState) {
        *self.caught_up_index.lock() = None;
        self.update(index, false, |state, _| *state = replacement);
        self.bank_shards.iter().for_each(Notify::notify_waiters);
    }

    fn get_shard(&self, bank: BankId) -> &Notify {
        &self.bank_shards[bank.0 as usize % BANK_SHARD_COUNT]
    }
}

/// How far the rounds of a task are.
struct Position {
    round_numbers: RoundNumbers,
    phase: Option<(u64, Phase)>,
    clock: Option<RoundClock>,
}

impl From<&ClusterState> for Position {
    fn from(state: &ClusterState) -> Self {
        let round = state.round.as_ref();
        Self {
            round_numbers: get_round_numbers(state),
            phase: round.map(|round| (round.get_number(), round.phase)),
            clock: round.map(|round| round.clock.clone()),
        }
    }
}

/// Returns the remaining time of `round`, whose latest tick was applied `since_tick` ago.
fn subtract_tick_age(round: &Round, since_tick: Duration, timeouts: &Timeouts) -> u64 {
    let age_ms = (since_tick.min(timeouts.max_tick) + timeouts.round_trip).as_millis() as u64;
    round.clock.get_remaining_ms().saturating_sub(age_ms)
}

/// Returns whether `command` can change only the ledger and the clock of an open round, or close it early.
fn is_ledger_only(command: &Command) -> bool {
    match command {
        Command::Commit(_)
        | Command::Submit { .. }
        | Command::ReportBodies(_)
        | Command::Batch(_) => true,
        Command::Round(_, command) => matches!(
            command,
            RoundCommand::Tick(_)
                | RoundCommand::Decide(_)
                | RoundCommand::Fold(_)
                | RoundCommand::CheckFold(_)
                | RoundCommand::Verify(_)
                | RoundCommand::Accept { .. }
        ),
        Command::Endorse { signatures, .. } => signatures
            .iter()
            .all(|(subject, _)| matches!(subject, Subject::Batch(..))),
        Command::Operate(_)
        | Command::OperateV2(_)
        | Command::OperateV3(_)
        | Command::OfferSubsetKey(_)
        | Command::ReportReady(_)
        | Command::WithdrawReadiness(_) => false,
    }
}

fn get_round_numbers(state: &ClusterState) -> RoundNumbers {
    let certified = state.certificates.len() as u64;
    let is_announced = state
        .round
        .as_ref()
        .is_some_and(|round| round.is_endorsed(&round.announcement));
    RoundNumbers {
        announced: certified + u64::from(is_announced),
        certified,
    }
}
