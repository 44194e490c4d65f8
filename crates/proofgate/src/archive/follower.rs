//! The command that brings an archive up to date, once or after every round and order.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    fmt,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::ensure;
use clap::Args;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use prometheus_client::{
    collector::Collector,
    encoding::DescriptorEncoder,
    metrics::{MetricType, gauge::Gauge},
    registry::Registry,
};
use proofgate_client::{Error, Operator};
use proofgate_core::DEFAULT_TASK_NAME;
use proofgate_proto::operator::ReportArchived;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::{
    contents::{describe_gap, list_ranges},
    since::SinceOption,
    store::Store,
    writer::{ArchiveWriter, follow_orders},
};
use crate::{client_options::ClientOptions, export::MAX_PASS_COUNT, output::print_line};

/// The end of a round wakes the follower. An order, or the end of a failure, is noticed within this time.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// A deleted object is noticed within this time.
const LISTING_INTERVAL: Duration = Duration::from_secs(3_600);
/// A coordinator that has missed a report gets another within this time.
const REPORT_INTERVAL: Duration = Duration::from_secs(60);
/// A report with this many ranges fits into its message.
const MAX_PENDING_RANGE_COUNT: usize = 128;

#[derive(Args)]
pub struct ArchiveOptions {
    /// A directory, or s3://BUCKET/PREFIX with the credentials and the endpoint in AWS_* variables
    #[arg(long = "to", value_name = "URL")]
    location: String,
    /// Keep running, and add each round and each order
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    since: SinceOption,
    /// Serve /metrics at this address, such as 127.0.0.1:9190
    #[arg(long, value_name = "ADDRESS", requires = "follow")]
    monitor_address: Option<SocketAddr>,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(Debug, Default)]
struct Metrics {
    round: Gauge,
    lag_rounds: Gauge,
    current_time: Gauge,
    gap: Gauge,
}

/// The metrics of each task, by name. Clones share them.
#[derive(Clone, Debug, Default)]
struct TaskMetrics(Arc<Mutex<BTreeMap<Option<String>, Arc<Metrics>>>>);

impl Collector for TaskMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        type Selector = fn(&Metrics) -> &Gauge;
        let gauges: [(_, _, Selector); _] = [
            ("round", "The latest archived round", |it| &it.round),
            (
                "lag_rounds",
                "Ended rounds that are not archived yet",
                |it| &it.lag_rounds,
            ),
            (
                "current_timestamp_seconds",
                "When the archive last had every round and order that a majority confirmed",
                |it| &it.current_time,
            ),
            (
                "gap",
                "1 if the archive lacks data of an archived round",
                |it| &it.gap,
            ),
        ];
        for (name, help, select) in gauges {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (task, metrics) in self.0.lock().iter() {
                let value = &select(metrics).get();
                match task {
                    Some(task) => family
                        .encode_family(&[("task", &**task)])?
                        .encode_gauge(value)?,
                    None => family.encode_gauge(value)?,
                }
            }
        }
        Ok(())
    }
}

impl ArchiveOptions {
    pub async fn run(self) -> anyhow::Result<()> {
        let cluster = Operator::open(&self.client.load_config()?)?;
        // No retry repairs a wrong location or missing credentials.
        Store::open(&self.location, "")?;
        let name = self.client.get_task_name();
        if !self.follow {
            return self
                .update_tasks(cluster.select_retained_task(name).await?)
                .await;
        }
        let (metrics, mut registry) = (
            TaskMetrics::default(),
            Registry::with_prefix("proofgate_archive"),
        );
        let label = (name != DEFAULT_TASK_NAME).then(|| name.to_owned());
        metrics.0.lock().insert(label, Arc::default());
        registry.register_collector(Box::new(metrics.clone()));
        let write = async {
            let operator = loop {
                match cluster.select_retained_task(name).await {
                    Err(error @ Error::Timeout { .. }) => wait_for_retry(error.into()).await?,
                    result => break result?,
                }
            };
            self.follow_tasks(operator, &metrics).await
        };
        let Some(address) = self.monitor_address else {
            return write.await;
        };
        tokio::select! {
            result = write => result,
            result = proofgate_node::serve_metrics(address, registry) => result,
        }
    }

    /// Selects the further tasks that this key may read and that are not `known`, unless `--task` selects one.
    async fn select_new_tasks(
        &self,
        operator: &Operator,
        known: &BTreeSet<String>,
    ) -> anyhow::Result<Vec<Operator>> {
        if self.client.task.is_some() {
            return Ok(Vec::new());
        }
        let is_new = |name: &String| name != DEFAULT_TASK_NAME && !known.contains(name);
        let mut operators = Vec::new();
        match operator.get_session().list_tasks().await {
            // The coordinators that are left may have the only copy.
            Err(Error::Timeout { .. }) => {
                let tasks = operator.read_retained(Vec::new(), &[]).await?.tasks;
                for task in tasks.into_iter().filter(|it| is_new(&it.name)) {
                    operators.push(operator.to_task(task)?);
                }
            }
            tasks => {
                for task in tasks?.into_iter().filter(|it| is_new(&it.name)) {
                    operators.push(operator.select_task(&task.name).await?);
                }
            }
        }
        Ok(operators)
    }

    /// Updates each task, and again if an order has outdated it meanwhile. It fails if anything is missing.
    async fn update_tasks(&self, operator: Operator) -> anyhow::Result<()> {
        let update_task = async |writer: &mut ArchiveWriter| {
            writer.update_archive().await?;
            print_progress(writer)
        };
        let mut first = ArchiveWriter::open(operator.clone(), &self.location).await?;
        update_task(&mut first).await?;
        let (mut writers, mut gaps, mut known) = (vec![first], Vec::new(), BTreeSet::new());
        for pass in 1..=MAX_PASS_COUNT {
            let mut tasks = writers[0].data.tasks.clone();
            tasks.retain(|task| self.client.task.is_none() && known.insert(task.id));
            for task in tasks {
                let add_task = async {
                    let mut writer =
                        ArchiveWriter::open(operator.to_task(task.clone())?, &self.location)
                            .await?;
                    update_task(&mut writer).await.map(|()| writer)
                };
                match add_task.await {
                    Ok(writer) => writers.push(writer),
                    Err(error) => gaps.push(format!("the task {}: {error:#}", task.name)),
                }
            }
            let chains = writers.iter().map(|it| &it.data.chain);
            let latest = chains
                .max_by_key(|it| it.get_recency())
                .cloned()
                .unwrap_or_default();
            for writer in &mut writers {
                match writer.data.chain.list_missed_orders(&latest).len() {
                    0 => {}
                    _ if pass < MAX_PASS_COUNT && writer.data.quorum_error.is_none() => {
                        update_task(writer).await?
                    }
                    count if pass == MAX_PASS_COUNT => {
                        let name =
                            get_task_name(&writer.operator).unwrap_or(DEFAULT_TASK_NAME.into());
                        gaps.push(format!(
                            "{count} later orders of the task {name}, which another task shows"
                        ))
                    }
                    _ => {}
                }
            }
        }
        gaps.extend(
            writers[0]
                .data
                .describe_unlisted_tasks(&operator)
                .filter(|_| self.client.task.is_none()),
        );
        for writer in &writers {
            gaps.extend(self.list_gaps(writer));
            gaps.extend(writer.data.quorum_error.as_ref().map(|error| {
                format!("any later round or order: no majority has confirmed that there is none ({error})")
            }));
        }
        ensure!(
            gaps.is_empty(),
            "the archive lacks:\n- {}",
            gaps.join("\n- ")
        );
        Ok(())
    }

    /// Follows the task of `operator`, and each further one from its creation on. None waits for another.
    async fn follow_tasks(&self, operator: Operator, metrics: &TaskMetrics) -> anyhow::Result<()> {
        let archive = loop {
            match Store::identify_archive(&self.location).await {
                Ok(archive) => break archive,
                Err(error) => wait_for_retry(error).await?,
            }
        };
        let follow = async |operator: Operator| {
            let metrics = metrics
                .0
                .lock()
                .entry(get_task_name(&operator))
                .or_default()
                .clone();
            // Until the archive is read, the coordinators keep all that they have.
            let (sender, receiver) = watch::channel(ReportArchived {
                archive,
                archived_round: 0,
                pending_ranges: BTreeMap::new(),
                follows_all_tasks: self.client.task.is_none(),
            });
            tokio::select! {
                result = self.follow_task(&operator, metrics, &sender) => result,
                never = send_reports(&operator, receiver) => match never {},
            }
        };
        let mut followers = FuturesUnordered::from_iter([follow(operator.clone())]);
        let (operator, mut known) = (operator.to_cluster(), BTreeSet::new());
        let mut delay = Duration::ZERO;
        loop {
            let opened = tokio::select! {
                Some(result) = followers.next() => return result,
                opened = sleep(delay).then(|()| self.select_new_tasks(&operator, &known)) => opened,
            };
            for operator in opened.unwrap_or_else(|error| {
                tracing::warn!("cannot open the further tasks, and will retry: {error:#}");
                Vec::new()
            }) {
                known.extend(get_task_name(&operator));
                followers.push(follow(operator));
            }
            delay = POLL_INTERVAL;
        }
    }

    /// Runs until the cluster refuses this key, or contradicts the archive. It outlasts any outage of the cluster or the store.
    async fn follow_task(
        &self,
        operator: &Operator,
        metrics: Arc<Metrics>,
        report: &watch::Sender<ReportArchived>,
    ) -> anyhow::Result<()> {
        let mut writer = loop {
            match ArchiveWriter::open(operator.clone(), &self.location).await {
                Ok(writer) => break writer,
                Err(error) => wait_for_retry(error).await?,
            }
        };
        let (session, mut listed_at) = (operator.get_session(), Instant::now());
        let (mut is_current, mut reported_gaps) = (false, Vec::new());
        loop {
            let update = async {
                let now = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() as i64;
                // Without a majority this fails, and the update takes what the other coordinators have.
                let head = operator.get_chain_head().await.ok();
                let lag = (session.get_ended_round()).saturating_sub(metrics.round.get() as u64);
                metrics.lag_rounds.set(lag as i64);
                if listed_at.elapsed() >= LISTING_INTERVAL {
                    writer.forget_progress().await?;
                    (listed_at, is_current) = (Instant::now(), false);
                }
                let chain = &writer.data.chain;
                if !is_current
                    || lag > 0
                    || head != Some(chain.get_charter().map(|_| chain.get_head()))
                {
                    is_current = false;
                    let order_count = writer.count_archived_orders();
                    tokio::select! {
                        result = writer.update_archive() => result?,
                        never = follow_orders(operator, &self.location, order_count) => match never {},
                    }
                    is_current = writer.data.quorum_error.is_none() && writer.failures.is_empty();
                    report.send_modify(|it| {
                        it.archived_round = writer.archived_round;
                        it.pending_ranges = self.list_pending_ranges(&writer);
                    });
                    print_progress(&writer)?;
                }
                metrics.round.set(writer.archived_round as i64);
                let lag = (session.get_ended_round()).saturating_sub(writer.archived_round);
                metrics.lag_rounds.set(lag as i64);
                if writer.data.quorum_error.is_none() {
                    metrics.current_time.set(now);
                }
                anyhow::Ok(())
            };
            if let Err(error) = update.await {
                wait_for_retry(error).await?;
                continue;
            }
            let gaps = self.list_gaps(&writer);
            metrics.gap.set(i64::from(!gaps.is_empty()));
            for gap in gaps.iter().filter(|gap| !reported_gaps.contains(*gap)) {
                tracing::error!(alarm = "archive_gap", "the archive lacks {gap}");
            }
            reported_gaps = gaps;
            let next = session.await_certificate(writer.archived_round + 1, None, None);
            if let Ok(Err(_)) = timeout(POLL_INTERVAL, next).await {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Returns the name of the task of `writer` unless it is the selected one, and its first round that must be complete.
    fn get_scope(&self, writer: &ArchiveWriter) -> (Option<String>, u64) {
        let task = get_task_name(&writer.operator).filter(|_| self.client.task.is_none());
        let name = task.as_deref().unwrap_or(self.client.get_task_name());
        let first_round = self.since.get_first_round(name, task.is_none());
        (task, first_round)
    }

    /// Lists the gaps that `--since` has not accepted. A coordinator that has not answered may hold any of them.
    fn list_pending_ranges(&self, writer: &ArchiveWriter) -> BTreeMap<u64, u64> {
        let rounds = writer.incomplete_rounds.range(self.get_scope(writer).1..);
        let mut ranges = list_ranges(rounds.copied());
        // The oldest ones are joined.
        if let surplus @ 1.. = ranges.len().saturating_sub(MAX_PENDING_RANGE_COUNT) {
            ranges[surplus].0 = ranges[0].0;
            ranges.drain(..surplus);
        }
        ranges.into_iter().collect()
    }

    fn list_gaps(&self, writer: &ArchiveWriter) -> Vec<String> {
        let (task, first_round) = self.get_scope(writer);
        let rounds = writer.incomplete_rounds.range(first_round..);
        let next_round = writer.archived_round + 1;
        let skipped = (first_round > next_round).then(|| {
            format!(
                "round {next_round}, so --since {first_round} would hide gaps in rounds that have not ended"
            )
        });
        (describe_gap(&rounds.copied().collect(), task.as_deref()).into_iter())
            .chain(skipped)
            .chain(writer.failures.iter().cloned())
            .chain(writer.archive.describe_damage())
            .map(|gap| {
                task.as_ref()
                    .map_or(gap.clone(), |name| format!("in the task {name}, {gap}"))
            })
            .collect()
    }
}

/// Returns `error` if the cluster has refused this key or contradicts the archive, and otherwise waits.
async fn wait_for_retry(error: anyhow::Error) -> anyhow::Result<()> {
    if let Some(Error::Rejected { .. } | Error::Inconsistent(_)) = error.downcast_ref() {
        return Err(error);
    }
    tracing::warn!("cannot update the archive, and will retry: {error:#}");
    sleep(POLL_INTERVAL).await;
    Ok(())
}

/// Tells the coordinators which rounds they must keep, whenever that changes. It goes on while the store is down.
async fn send_reports(
    operator: &Operator,
    mut reports: watch::Receiver<ReportArchived>,
) -> Infallible {
    loop {
        let report = reports.borrow_and_update().clone();
        let mut interval = REPORT_INTERVAL;
        if let Err(error) = operator.report_archived(report).await {
            tracing::warn!(
                "cannot ask the coordinators to keep the rounds that are not archived, and will retry: {error}"
            );
            interval = POLL_INTERVAL;
        }
        _ = timeout(interval, reports.changed()).await;
    }
}

fn get_task_name(operator: &Operator) -> Option<String> {
    operator
        .get_session()
        .get_task()
        .map(|task| task.name.clone())
}

fn print_progress(writer: &ArchiveWriter) -> anyhow::Result<()> {
    print_line(format_args!(
        "archived {} rounds and {} orders in {}",
        writer.archived_round,
        writer.data.chain.get_orders().len(),
        writer.archive.store.location
    ))
}
