//! Runs a workload on a local cluster, and checks its history.

mod disk_scan;
mod faults;
mod report;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::Context;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use proofgate_checker::{EventKind, Failure, FailureKind, Resources};
use proofgate_core::Principal;
use tokio::time::{sleep, timeout};

use self::faults::FaultInjector;
pub use self::{disk_scan::build_scanner, report::SimulationReport};
use crate::{
    ClusterSpecification, LocalCluster,
    bank_process::{self, BankProcess},
    cluster::{Usage, UsageMeter},
    load::{Recorder, RoundDriver, describe_run},
    workload::{Tasks, Workload},
};

const OPERATOR_HISTORY: &str = "operator.jsonl";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The limit on starting the banks, on a node's recovery, and on asking for all answers again.
const PHASE_TIMEOUT: Duration = Duration::from_secs(120);
/// The same limit for a cluster that the faults may have left without a majority.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(15);
/// The time that banks get for every million coordinates, in addition to [`PHASE_TIMEOUT`].
const TIMEOUT_PER_MILLION_COORDINATES: Duration = Duration::from_secs(150);

/// How to run a simulation.
#[derive(Clone, Debug, Default)]
pub struct SimulationOptions {
    /// The `proofgate` binary.
    pub binary: PathBuf,
    /// Where to write the history. That of each later task gets its name as a further extension.
    pub history_path: Option<PathBuf>,
    /// An empty or absent directory that keeps the cluster's files and logs. By default they are deleted.
    pub keep_directory: Option<PathBuf>,
    /// Whether banks download each model instead of deriving it from the aggregate.
    pub is_download_forced: bool,
}

/// Runs `workload`. It needs a multi-threaded runtime. Dropping the future stops every process.
///
/// A broken promise or an invalid run is in the report. An error means that there was no run.
pub async fn simulate(
    workload: &Workload,
    options: &SimulationOptions,
) -> anyhow::Result<SimulationReport> {
    workload.validate()?;
    let specification = ClusterSpecification::from_workload(workload)?;
    let cluster = match &options.keep_directory {
        Some(path) => LocalCluster::create(&options.binary, path, &specification)?,
        None => LocalCluster::create_temporary(&options.binary, &specification)?,
    };
    faults::prepare_cluster(&cluster, workload)?;
    cluster.start().await?;
    let mut tasks = Vec::new();
    for index in 0..workload.tasks.count {
        tasks.push(TaskRun::open(&cluster, workload.to_task(index), index).await?);
    }
    let recorders = tasks.iter().map(|task| &task.recorder).collect();
    let injector = FaultInjector::new(
        &cluster,
        workload,
        tasks[0].driver.get_follower(),
        recorders,
    );
    let simulations = Vec::from_iter(tasks.iter().zip(0..).map(|(task, index)| Simulation {
        workload: &task.workload,
        cluster: &cluster,
        driver: &task.driver,
        injector: &injector,
        recorder: &task.recorder,
        run_directory: &task.directory,
        task_index: index,
        tasks: &workload.tasks,
        usage: Mutex::default(),
        bank_meters: Mutex::default(),
    }));
    let mut banks = try_join_all(simulations.iter().map(|it| it.start_banks(options))).await?;

    let runs = simulations
        .iter()
        .zip(&mut banks)
        .map(async |(simulation, banks)| {
            let result = simulation.run_rounds(banks).await;
            let is_product_error = simulation.recorder.record_client_error(&result);
            Vec::from_iter(result.err().filter(|_| !is_product_error))
        });
    let mut problems = tokio::select! {
        problems = join_all(runs) => problems,
        never = injector.run_stutters() => match never {},
    };
    injector.end_stutters();
    let is_rechecked = simulations[0].wait_for_recovery().await;
    for (banks, problems) in banks.into_iter().zip(&mut problems) {
        problems.extend(stop_banks(banks, is_rechecked).await.err());
    }
    cluster.kill_nodes();
    let mut reports = Vec::new();
    for (simulation, problems) in simulations.into_iter().zip(problems) {
        let name = simulation.workload.tasks.get_name().to_owned();
        let mut report = simulation.check_history(options, problems).await?;
        report.is_rechecked = Some(is_rechecked);
        reports.push((name, report));
    }
    let (_, first) = reports.remove(0);
    Ok(SimulationReport {
        tasks: reports.into_iter().collect(),
        ..first
    })
}

/// The operator of one task, and its files.
struct TaskRun {
    workload: Workload,
    directory: PathBuf,
    recorder: Recorder,
    driver: RoundDriver,
}

impl TaskRun {
    async fn open(cluster: &LocalCluster, workload: Workload, index: u32) -> anyhow::Result<Self> {
        let mut directory = cluster.get_directory().get_path().join("simulation");
        directory.extend((index > 0).then(|| workload.tasks.get_name()));
        fs::create_dir(&directory)?;
        let recorder = Recorder::create(&directory.join(OPERATOR_HISTORY))?;
        let run = describe_run(&workload);
        let driver = RoundDriver::open(&workload, cluster.get_directory(), run, recorder.clone());
        let driver = timeout(PHASE_TIMEOUT, driver)
            .await
            .context("the cluster does not answer the operator")??;
        Ok(Self {
            workload,
            directory,
            recorder,
            driver,
        })
    }
}

fn concatenate_files(sources: &[PathBuf], destination: &Path) -> std::io::Result<()> {
    let mut output = File::create(destination)?;
    sources
        .iter()
        .try_for_each(|source| std::io::copy(&mut File::open(source)?, &mut output).map(drop))
}

type NodeUsage = BTreeMap<Principal, Usage>;

/// The run of one task.
struct Simulation<'a> {
    workload: &'a Workload,
    cluster: &'a LocalCluster,
    driver: &'a RoundDriver,
    injector: &'a FaultInjector<'a>,
    recorder: &'a Recorder,
    run_directory: &'a Path,
    task_index: u32,
    /// All tasks of the cluster.
    tasks: &'a Tasks,
    /// By round, what each node used, and the CPU time of the banks.
    usage: Mutex<BTreeMap<u64, (NodeUsage, f64)>>,
    bank_meters: Mutex<BTreeMap<u32, UsageMeter>>,
}

impl Simulation<'_> {
    fn get_phase_timeout(&self) -> Duration {
        PHASE_TIMEOUT
            + TIMEOUT_PER_MILLION_COORDINATES.mul_f64(self.workload.round.dimension as f64 / 1e6)
    }

    fn get_shard_path(&self, index: u32) -> PathBuf {
        self.run_directory.join(format!("shard-{index}.jsonl"))
    }

    /// Ends the history once the nodes are stopped, and checks it. Each of `problems` makes the run invalid.
    async fn check_history(
        self,
        options: &SimulationOptions,
        mut problems: Vec<anyhow::Error>,
    ) -> anyhow::Result<SimulationReport> {
        let (exits, recorder) = (self.cluster.list_exits(), self.recorder);
        for exit in &exits {
            let failure = Failure {
                kind: FailureKind::NodeExit,
                message: format!("{} exited by itself, with {}", exit.node, exit.status),
            };
            let time_s = exit.time.duration_since(UNIX_EPOCH)?.as_secs_f64();
            recorder.record_event_at(time_s, EventKind::Failure(failure));
        }
        recorder.record_event(EventKind::End);
        problems.extend(self.scan_remaining_files().await.err());
        recorder.flush_events()?;
        let mut history_paths = vec![self.run_directory.join(OPERATOR_HISTORY)];
        history_paths
            .extend((0..self.workload.get_process_count()).map(|it| self.get_shard_path(it)));
        if let Some(mut path) = options.history_path.clone() {
            if self.task_index > 0 {
                path.add_extension(self.workload.tasks.get_name());
            }
            concatenate_files(&history_paths, &path)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        let mut report = tokio::task::spawn_blocking(move || {
            report::read_histories(&history_paths)
                .map(|events| SimulationReport::check_events(&events))
        })
        .await??;
        problems
            .iter()
            .for_each(|problem| report.checks.invalidate(format!("{problem:#}")));
        report.node_exits = exits
            .iter()
            .map(|exit| format!("{}: {}", exit.node, exit.status))
            .collect();
        for (round, (node_usage, bank_cpu_s)) in self.usage.into_inner() {
            report.add_usage(round, node_usage, bank_cpu_s);
        }
        Ok(report)
    }

    /// Returns whether there is no leader, and the faults explain it.
    async fn is_outage_expected(&self) -> bool {
        self.injector.may_lack_majority() && self.cluster.find_leader().await.is_none()
    }

    async fn start_banks(&self, options: &SimulationOptions) -> anyhow::Result<Vec<BankProcess>> {
        let workload_path = self.run_directory.join("workload.toml");
        fs::write(&workload_path, toml::to_string(self.workload)?)?;
        let process_count = self.workload.get_process_count();
        let thread_count = bank_process::count_proving_threads(process_count);
        let mut banks = Vec::new();
        for index in 0..process_count {
            let history_path = self.get_shard_path(index);
            let mut command = Command::new(&options.binary);
            command
                .arg("load")
                .arg(&workload_path)
                .arg("--directory")
                .arg(self.cluster.get_directory().get_path());
            command.args([
                format!("--shard={index}/{process_count}"),
                format!("--proving-threads={thread_count}"),
            ]);
            command
                .arg("--history")
                .arg(&history_path)
                .arg("--supervised");
            command.args(options.is_download_forced.then_some("--download-model"));
            banks.push(BankProcess::spawn(
                command,
                process_count * self.tasks.count,
                history_path.with_extension("log"),
            )?);
        }
        let startup = timeout(
            self.get_phase_timeout(),
            wait_for_banks(&mut banks, bank_process::READY),
        );
        startup
            .await
            .context("the bank processes did not become ready")??;
        Ok(banks)
    }

    /// Returns once the rounds and the faults are over, or the cluster has stalled.
    async fn run_rounds(&self, banks: &mut [BankProcess]) -> anyhow::Result<()> {
        sleep(Duration::from_secs_f64(self.tasks.stagger_s) * self.task_index).await;
        let meters = banks.iter().map(|it| (it.get_pid(), UsageMeter::default()));
        self.bank_meters.lock().extend(meters);
        self.take_bank_cpu_s();
        self.cluster.take_usage();
        tracing::info!(
            round_count = self.workload.rounds,
            bank_count = self.workload.banks.count,
            "opening the first round"
        );
        let service = async {
            let banks = wait_for_banks(banks, bank_process::FINISHED);
            let run = async {
                tokio::try_join!(
                    self.driver.run_rounds(),
                    async {
                        match self.task_index {
                            0 => self.injector.run_faults().await,
                            _ => Ok(()),
                        }
                    },
                    self.measure_rounds(),
                    banks
                )
            };
            tokio::select! {
                result = run => result.map(drop),
                () = self.wait_for_stall() => {
                    let (opened_count, ended_count) = self.driver.get_follower().count_rounds();
                    if self.usage.lock().len() < opened_count as usize {
                        self.record_usage(opened_count);
                    }
                    let message = format!("the run stalled after {opened_count} rounds had opened and {ended_count} had ended");
                    tracing::warn!("{message}");
                    self.recorder.record_failure(FailureKind::Timeout, message);
                    Ok(())
                }
            }
        };
        let scans = async {
            tokio::try_join!(self.link_files(), self.scan_linked_files())?;
            std::future::pending().await
        };
        tokio::select! {
            result = service => result,
            result = scans => result,
        }
    }

    /// Returns once no round has opened or ended for too long, and no fault is still to be healed.
    async fn wait_for_stall(&self) {
        let follower = self.driver.get_follower();
        let duration = Duration::from_secs_f64(self.workload.round.duration_s);
        let mut counts = follower.count_rounds();
        let [mut progress_time, mut fault_time, mut leader_time] = [Instant::now(); 3];
        loop {
            sleep(POLL_INTERVAL).await;
            let now = Instant::now();
            if std::mem::replace(&mut counts, follower.count_rounds()) != counts {
                progress_time = now;
            }
            if self.injector.has_pending_faults() {
                fault_time = now;
            }
            if !self.is_outage_expected().await {
                leader_time = now;
            }
            if now > (progress_time + duration).max(fault_time).max(leader_time) + OUTAGE_TIMEOUT {
                return;
            }
            // Round time stands still in an outage, so a whole extended round may follow its end.
            if now > progress_time.max(fault_time) + duration * 2 + self.get_phase_timeout() {
                return;
            }
        }
    }

    async fn measure_rounds(&self) -> anyhow::Result<()> {
        for index in 1..=self.workload.rounds {
            self.driver.wait_until_settled(index).await;
            tokio::task::block_in_place(|| self.record_usage(index));
        }
        Ok(())
    }

    fn record_usage(&self, round_index: u32) {
        // The nodes' usage belongs to no single task.
        if self.tasks.count > 1 {
            return;
        }
        let (round, usage) = (round_index.into(), self.cluster.take_usage());
        let service_cpu_s = usage.values().map(|usage| usage.cpu_s).sum();
        let service_peak_rss_bytes = usage
            .values()
            .map(|usage| usage.peak_rss_bytes)
            .max()
            .unwrap_or(0);
        self.recorder.record_event(EventKind::Resources(Resources {
            round,
            service_cpu_s,
            service_peak_rss_bytes,
        }));
        (self.usage.lock()).insert(round, (usage, self.take_bank_cpu_s()));
    }

    /// Returns the CPU time of the banks and their links since the previous call.
    fn take_bank_cpu_s(&self) -> f64 {
        let take_cpu_s = |(&pid, meter): (&u32, &mut UsageMeter)| {
            meter.sample_processes(pid);
            meter.take_usage().cpu_s
        };
        self.bank_meters.lock().iter_mut().map(take_cpu_s).sum()
    }

    /// Waits until every coordinator that no fault disables is ready, and returns whether they are.
    async fn wait_for_recovery(&self) -> bool {
        let (start, mut leader_time) = (Instant::now(), Instant::now());
        let mut coordinators = self.injector.list_healthy_coordinators();
        if coordinators.len() as u32 <= self.workload.cluster.coordinators / 2 {
            return false;
        }
        coordinators.retain(|&node| !self.injector.is_cut_from_coordinator(node));
        loop {
            let statuses =
                join_all(coordinators.iter().map(|&it| self.cluster.get_status(it))).await;
            let is_ready = statuses
                .iter()
                .map(|it| it.as_ref().is_ok_and(|it| it.is_ready));
            let Some((node, _)) = coordinators
                .iter()
                .zip(is_ready)
                .find(|(_, is_ready)| !is_ready)
            else {
                return true;
            };
            if !self.is_outage_expected().await {
                leader_time = Instant::now();
            }
            if leader_time.elapsed() > OUTAGE_TIMEOUT || start.elapsed() > self.get_phase_timeout()
            {
                let message = format!(
                    "{node} was not ready {:.0?} after the last round",
                    start.elapsed()
                );
                self.recorder.record_failure(FailureKind::Timeout, message);
                return false;
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// Has the banks write their histories, after asking for their outcomes again if `is_rechecked`.
async fn stop_banks(mut banks: Vec<BankProcess>, is_rechecked: bool) -> anyhow::Result<()> {
    let line = if is_rechecked {
        bank_process::RECHECK
    } else {
        bank_process::STOP
    };
    banks.iter_mut().for_each(|bank| bank.write_line(line));
    let closings = banks
        .iter_mut()
        .map(|bank| bank.wait_for_line(bank_process::CLOSED));
    join_all(closings).await.into_iter().collect()
}

async fn wait_for_banks(banks: &mut [BankProcess], expected_line: &str) -> anyhow::Result<()> {
    // Unlike `try_join_all`, this reports a failure without waiting for the processes before it.
    let waits: futures::stream::FuturesUnordered<_> = banks
        .iter_mut()
        .map(|bank| bank.wait_for_line(expected_line))
        .collect();
    futures::TryStreamExt::try_collect(waits).await
}
