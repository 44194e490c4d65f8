//! The command that brings an archive up to date, once or after every round and order.

use std::{
    net::SocketAddr,
    time::{Duration, Instant, SystemTime},
};

use anyhow::ensure;
use clap::Args;
use prometheus_client::{metrics::gauge::Gauge, registry::Registry};
use proofgate_client::{Error, Operator};
use proofgate_proto::load_consortium;
use tokio::time::{sleep, timeout};

use super::{contents::describe_gap, writer::ArchiveWriter};
use crate::{client_options::ClientOptions, output::print_line};

/// The end of a round wakes the follower. An order, or the end of a failure, is noticed within this time.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// A deleted object is noticed within this time.
const LISTING_INTERVAL: Duration = Duration::from_secs(3_600);

#[derive(Args)]
pub struct ArchiveOptions {
    /// A directory, or s3://BUCKET/PREFIX with the credentials and the endpoint in AWS_* variables
    #[arg(long = "to", value_name = "URL")]
    location: String,
    /// Keep running, and add each round and each order
    #[arg(long)]
    follow: bool,
    /// Missing data of earlier rounds is no gap, such as that of rounds which expired before the archive began
    #[arg(long = "since", value_name = "ROUND", default_value_t = 1)]
    first_round: u64,
    /// Serve /metrics at this address, such as 127.0.0.1:9190
    #[arg(long, value_name = "ADDRESS", requires = "follow")]
    monitor_address: Option<SocketAddr>,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(Default)]
struct Metrics {
    round: Gauge,
    lag_rounds: Gauge,
    current_time: Gauge,
    gap: Gauge,
}

impl Metrics {
    fn create_registry(&self) -> Registry {
        let mut registry = Registry::with_prefix("proofgate_archive");
        for (name, help, gauge) in [
            ("round", "The latest archived round", &self.round),
            (
                "lag_rounds",
                "Ended rounds that are not archived yet",
                &self.lag_rounds,
            ),
            (
                "current_timestamp_seconds",
                "When the archive last had every round and order that a majority confirmed",
                &self.current_time,
            ),
            (
                "gap",
                "1 if the archive lacks data of an archived round",
                &self.gap,
            ),
        ] {
            registry.register(name, help, gauge.clone());
        }
        registry
    }
}

impl ArchiveOptions {
    pub async fn run(self) -> anyhow::Result<()> {
        let operator = Operator::from_session(self.client.open_session()?)?;
        let consortium = load_consortium(&self.client.load_config()?.consortium)?;
        let metrics = Metrics::default();
        let write = async {
            let mut writer = ArchiveWriter::open(&operator, &consortium, &self.location).await?;
            if self.follow {
                return self.follow_cluster(&operator, writer, &metrics).await;
            }
            writer.update_archive().await?;
            print_progress(&writer)?;
            let unconfirmed = writer.data.quorum_error.as_ref().map(|error| {
                format!("any later round or order: no majority has confirmed that there is none ({error})")
            });
            let gaps = Vec::from_iter(self.list_gaps(&writer).into_iter().chain(unconfirmed));
            ensure!(
                gaps.is_empty(),
                "the archive lacks:\n- {}",
                gaps.join("\n- ")
            );
            Ok(())
        };
        let Some(address) = self.monitor_address else {
            return write.await;
        };
        tokio::select! {
            result = write => result,
            result = proofgate_node::serve_metrics(address, metrics.create_registry()) => result,
        }
    }

    /// Runs until the cluster refuses this key, or contradicts the archive. It outlasts any outage of the cluster or the store.
    async fn follow_cluster(
        &self,
        operator: &Operator,
        mut writer: ArchiveWriter<'_>,
        metrics: &Metrics,
    ) -> anyhow::Result<()> {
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
                    writer.update_archive().await?;
                    is_current = writer.data.quorum_error.is_none() && writer.failures.is_empty();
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
                if let Some(Error::Rejected { .. } | Error::Inconsistent(_)) = error.downcast_ref()
                {
                    return Err(error);
                }
                tracing::warn!("cannot update the archive, and will retry: {error:#}");
                sleep(POLL_INTERVAL).await;
                continue;
            }
            let gaps = self.list_gaps(&writer);
            metrics.gap.set(i64::from(!gaps.is_empty()));
            for gap in gaps.iter().filter(|gap| !reported_gaps.contains(*gap)) {
                tracing::error!(alarm = "archive_gap", "the archive lacks {gap}");
            }
            reported_gaps = gaps;
            let next = session.await_certificate(writer.archived_round + 1, None, None);
            _ = timeout(POLL_INTERVAL, next).await;
        }
    }

    fn list_gaps(&self, writer: &ArchiveWriter) -> Vec<String> {
        let rounds = writer.incomplete_rounds.range(self.first_round..);
        let next_round = writer.archived_round + 1;
        let skipped = (self.first_round > next_round).then(|| {
            format!(
                "round {next_round}, so --since {} would hide gaps in rounds that have not ended",
                self.first_round
            )
        });
        (describe_gap(&rounds.copied().collect()).into_iter())
            .chain(skipped)
            .chain(writer.failures.iter().cloned())
            .chain(writer.archive.describe_damage())
            .collect()
    }
}

fn print_progress(writer: &ArchiveWriter) -> anyhow::Result<()> {
    print_line(format_args!(
        "archived {} rounds and {} orders in {}",
        writer.archived_round,
        writer.data.chain.get_orders().len(),
        writer.archive.store.location
    ))
}
