//! The gauges that a scrape derives from the node's report, so that they agree with the page.

use std::sync::atomic::AtomicU64;

use prometheus_client::{
    metrics::{family::Family, gauge::Gauge},
    registry::Registry,
};
use proofgate_core::state::Phase;
use proofgate_proto::status::ClusterStatus;

use super::{Monitor, node_metrics::register_gauges};

impl Monitor {
    /// Returns all metrics in the OpenMetrics text format.
    pub(super) fn encode_metrics(&self) -> String {
        let (report, mut registry) = (self.build_report(), Registry::with_prefix("proofgate"));
        self.metrics.register(&mut registry);
        self.register_node(&mut registry);
        let help = "Whether the node is in contact with a leader and, if a coordinator, votes";
        register_gauges(&mut registry, [("ready", help, report.is_ready.into())]);
        let alarms = report.alarms.into_iter().map(|alarm| {
            (
                vec![("node", alarm.node.to_string()), ("kind", alarm.kind)],
                1,
            )
        });
        register_family(&mut registry, "alarm", "Raised alarms", alarms);
        if let Some(cluster) = &report.cluster {
            register_cluster(&mut registry, cluster);
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("writing to a String cannot fail");
        text
    }
}

fn register_cluster(registry: &mut Registry, cluster: &ClusterStatus) {
    let find_latest = |phase| {
        cluster
            .rounds
            .iter()
            .find(|round| round.phase == phase && round.get_replacement().is_none())
            .map_or(0.0, |round| round.round as f64)
    };
    register_gauges(
        registry,
        [
            (
                "leader",
                "Whether this coordinator leads",
                (cluster.leader == Some(cluster.coordinator)).into(),
            ),
            ("raft_term", "The Raft term", cluster.term as f64),
            (
                "raft_applied_index",
                "The latest applied log entry",
                cluster.applied_index as f64,
            ),
            (
                "voters",
                "Coordinators that vote",
                cluster.voters.len() as f64,
            ),
            (
                "paused",
                "Whether the opening of rounds is paused",
                cluster.is_paused.into(),
            ),
            ("banks", "Enrolled banks", cluster.bank_count.into()),
            (
                "published_round",
                "The latest retained round that was published, or 0",
                find_latest(Phase::Published),
            ),
            (
                "aborted_round",
                "The latest retained round that was aborted, or 0",
                find_latest(Phase::Aborted),
            ),
        ],
    );
    let nodes = cluster.nodes.iter().map(|node| {
        // `max` over the coordinators ignores NaN, and the series stays.
        let value = if node.is_unknown {
            f64::NAN
        } else {
            node.is_up.into()
        };
        (vec![("node", node.node.to_string())], value)
    });
    register_family(
        registry,
        "node_up",
        "Whether the node is up; NaN if that is unknown",
        nodes,
    );
    let drains =
        (cluster.nodes.iter()).map(|it| (vec![("node", it.node.to_string())], it.is_drained));
    register_family(
        registry,
        "node_drained",
        "Whether the node is drained",
        drains,
    );
    register_training(registry, cluster);
    let mut rounds = cluster.rounds.iter();
    if let Some(unix_ms) = rounds.find_map(|round| round.times.opened_unix_ms) {
        let help = "When the latest announced round opened";
        register_gauges(
            registry,
            [("round_opened_timestamp_seconds", help, unix_ms as f64 / 1e3)],
        );
    }
    let ended = cluster
        .rounds
        .iter()
        .find_map(|round| round.times.closing_ms);
    if let Some(closing_ms) = ended {
        let help = "Time from the deadline to the certificate, in the latest ended round";
        register_gauges(
            registry,
            [("closing_seconds", help, closing_ms as f64 / 1e3)],
        );
    }
    let Some(round) = cluster.rounds.first() else {
        return;
    };
    register_gauges(
        registry,
        [
            ("round", "The latest opened round", round.round as f64),
            (
                "round_duration_seconds",
                "Its scheduled duration",
                round.duration_ms as f64 / 1e3,
            ),
            (
                "round_remaining_seconds",
                "Time until its deadline",
                round.remaining_ms as f64 / 1e3,
            ),
            (
                "round_extension_seconds",
                "The sum of its extensions",
                round.extension_ms as f64 / 1e3,
            ),
            (
                "round_pending",
                "Its on-time submissions that await a body or a decision",
                round.pending_count.into(),
            ),
            (
                "round_accepted",
                "Its accepted submissions",
                round.accepted_count.into(),
            ),
        ],
    );
    let refusals = round
        .refusals
        .iter()
        .map(|(reason, &count)| (vec![("reason", reason.clone())], count));
    register_family(registry, "round_refused", "Its refusals", refusals);
}

fn register_training(registry: &mut Registry, cluster: &ClusterStatus) {
    if let Some(bounds) = cluster.bounds {
        register_gauges(
            registry,
            [("l2_bound", "The L2 bound in force", bounds.l2_bound)],
        );
    }
    let mut rounds = cluster.rounds.iter();
    let Some((round, report)) = rounds.find_map(|round| Some((round, round.report.as_ref()?)))
    else {
        return;
    };
    let clipped_ratio = f64::from(report.clipped_count) / f64::from(round.accepted_count);
    register_gauges(
        registry,
        [
            (
                "median_l2_norm",
                "The median norm in the latest report",
                report.median_l2_norm,
            ),
            (
                "clipped_ratio",
                "The share of its banks that were clipped",
                clipped_ratio,
            ),
        ],
    );
    let means = (report.metrics.iter())
        .filter_map(|metric| Some((vec![("name", metric.name.clone())], metric.mean?)));
    register_family(
        registry,
        "metric_mean",
        "Its declared metrics, which describe the model before its round",
        means,
    );
}

fn register_family(
    registry: &mut Registry,
    name: &str,
    help: &str,
    samples: impl Iterator<Item = (Vec<(&'static str, String)>, impl Into<f64>)>,
) {
    let family = Family::<_, Gauge<f64, AtomicU64>>::default();
    for (labels, value) in samples {
        family.get_or_create(&labels).set(value.into());
    }
    registry.register(name, help, family);
}
