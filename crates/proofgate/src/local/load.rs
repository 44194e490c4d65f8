//! `proofgate load` and `run-rounds`: a workload against a cluster that is up.

use std::{num::NonZeroUsize, path::PathBuf, time::Duration};

use anyhow::{Context, bail};
use clap::Args;
use proofgate_checker::{EventKind, Run};
use proofgate_client::ModelDelivery;
use proofgate_sim::{
    ClusterDirectory, bank_process,
    load::{
        BankSelection, Recorder, RoundDriver, RoundFollower, Shard, ShardId, ShardOptions,
        describe_run,
    },
    workload::Workload,
};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    time::{sleep, timeout},
};

use super::process::run_interruptibly;
use crate::{output::print_line, runtime::run_single_threaded};

/// The threads for file access, in addition to those that prove.
const FILE_THREAD_COUNT: usize = 3;

#[derive(Args)]
struct RunOptions {
    /// The workload file. Its faults are not injected
    workload: PathBuf,
    /// A copy of the directory of `proofgate init`
    #[arg(long)]
    directory: PathBuf,
    /// Write the history here, as JSON lines
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
    /// Stop if the cluster does not answer, or a round is overdue, for this long
    #[arg(long, default_value = "5m", value_parser = proofgate_core::duration::parse_duration)]
    timeout: Duration,
}

impl RunOptions {
    fn open_files(&self) -> anyhow::Result<(Workload, ClusterDirectory, Recorder)> {
        Ok((
            Workload::load(&self.workload)?,
            ClusterDirectory::open(&self.directory)?,
            Recorder::create(&self.history)?,
        ))
    }

    async fn limit_time<T>(
        &self,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        timeout(self.timeout, work).await.with_context(|| {
            format!(
                "the cluster did not answer within --timeout, {:?}",
                self.timeout
            )
        })?
    }

    /// Runs `rounds` unless `follower` sees no progress for too long.
    async fn run_unless_stalled(
        &self,
        workload: &Workload,
        follower: &RoundFollower,
        rounds: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        // Extensions add one round duration at most.
        let limit = self
            .timeout
            .saturating_add(Duration::from_secs_f64(2.0 * workload.round.duration_s));
        tokio::select! {
            result = rounds => result,
            () = follower.wait_for_stall(limit) => bail!("no round has opened or ended for {limit:?}"),
        }
    }
}

#[derive(Args)]
pub struct SelectionOptions {
    /// The part of the banks to run, with INDEX from 0
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    shard: ShardId,
    /// Divide only the banks on this link of the workload, counted from 1; with 0, those on none
    #[arg(long, value_name = "NUMBER")]
    link: Option<usize>,
}

impl SelectionOptions {
    pub const ALL: Self = Self {
        shard: ShardId { index: 0, count: 1 },
        link: None,
    };

    pub fn to_selection(&self, is_cluster_local: bool) -> BankSelection {
        BankSelection {
            link_number: self.link,
            shard: self.shard,
            is_cluster_local,
        }
    }
}

#[derive(Args)]
pub struct LoadOptions {
    #[command(flatten)]
    run: RunOptions,
    #[command(flatten)]
    selection: SelectionOptions,
    /// The number of proofs to make at once [default: the number of cores]
    #[arg(long, value_name = "COUNT")]
    proving_threads: Option<NonZeroUsize>,
    /// Download each model instead of deriving it from the aggregate
    #[arg(long)]
    download_model: bool,
    /// The time from the last round to asking for every answer again
    #[arg(long, default_value = "5s", value_parser = proofgate_core::duration::parse_duration)]
    recheck_delay: Duration,
    /// Report progress on stdout, and wait for a line on stdin before the end
    #[arg(long, hide = true)]
    supervised: bool,
}

impl LoadOptions {
    pub fn run(self) -> anyhow::Result<()> {
        let (workload, directory, recorder) = self.run.open_files()?;
        let proving_threads = self
            .proving_threads
            .map_or_else(std::thread::available_parallelism, Ok)?;
        let model_delivery = if self.download_model {
            ModelDelivery::Download
        } else {
            ModelDelivery::Derive
        };
        let options = ShardOptions {
            selection: self.selection.to_selection(self.supervised),
            model_delivery,
            proving_threads,
        };
        let mut builder = match proving_threads.get() {
            1 => tokio::runtime::Builder::new_current_thread(),
            _ => tokio::runtime::Builder::new_multi_thread(),
        };
        builder
            .worker_threads(proving_threads.get())
            .max_blocking_threads(proving_threads.get() + FILE_THREAD_COUNT);
        crate::runtime::run_future(builder, async {
            let shard = self
                .run
                .limit_time(Shard::open(workload.clone(), directory, options, recorder))
                .await?;
            let result = match self.supervised {
                true => self.run_supervised(&shard).await,
                false => run_interruptibly(self.run_alone(&workload, &shard)).await,
            };
            shard.record_failure(&result);
            shard.close_history().and(result)?;
            print_line(if self.supervised {
                bank_process::CLOSED
            } else {
                "the history is complete"
            })
        })
    }

    async fn run_alone(&self, workload: &Workload, shard: &Shard) -> anyhow::Result<()> {
        print_line(format!(
            "waiting for round {}",
            shard.get_follower().get_first_round()
        ))?;
        self.run
            .run_unless_stalled(workload, shard.get_follower(), shard.run_rounds())
            .await?;
        sleep(self.recheck_delay).await;
        self.run.limit_time(shard.recheck_answers()).await
    }

    async fn run_supervised(&self, shard: &Shard) -> anyhow::Result<()> {
        shard.connect_banks().await?;
        print_line(bank_process::READY)?;
        let rounds = async {
            shard.run_rounds().await?;
            print_line(bank_process::FINISHED)?;
            std::future::pending().await
        };
        let mut lines = BufReader::new(tokio::io::stdin()).lines();
        let line = tokio::select! {
            result = rounds => return result,
            line = lines.next_line() => line?,
        };
        if line.as_deref() == Some(bank_process::RECHECK) {
            self.run.limit_time(shard.recheck_answers()).await
        } else {
            Ok(())
        }
    }
}

#[derive(Args)]
pub struct RunRoundsOptions {
    #[command(flatten)]
    run: RunOptions,
    /// The time from configuring the cluster to opening the first round, in which every `load` must have started
    #[arg(long, default_value = "10s", value_parser = proofgate_core::duration::parse_duration)]
    start_delay: Duration,
    /// The largest difference between the clocks of the machines that record histories
    #[arg(long, default_value = "50ms", value_parser = proofgate_core::duration::parse_duration)]
    clock_skew: Duration,
    /// Faults that no history lists may take a majority of coordinators down, which excuses stalls
    #[arg(long)]
    unlisted_outages: bool,
}

impl RunRoundsOptions {
    pub fn run(self) -> anyhow::Result<()> {
        let (workload, directory, recorder) = self.run.open_files()?;
        let mut run = Run {
            planned_fault_count: 0,
            has_unlisted_outages: self.unlisted_outages,
            ..describe_run(&workload)
        };
        run.tolerances.clock_skew_s = self.clock_skew.as_secs_f64();
        let result = run_single_threaded(run_interruptibly(async {
            let driver = self
                .run
                .limit_time(RoundDriver::open(
                    &workload,
                    &directory,
                    run,
                    recorder.clone(),
                ))
                .await?;
            print_line(format!(
                "round {} opens in {:?}",
                driver.get_follower().get_first_round(),
                self.start_delay
            ))?;
            sleep(self.start_delay).await;
            self.run
                .run_unless_stalled(&workload, driver.get_follower(), driver.run_rounds())
                .await?;
            self.run
                .limit_time(driver.get_follower().recheck_certificates())
                .await
        }));
        recorder.record_client_error(&result);
        recorder.record_event(EventKind::End);
        recorder.flush_events().and(result)
    }
}
