//! The gauges that a scrape derives from the node's report, so that they agree with the page.

use std::{collections::BTreeMap, fmt};

use prometheus_client::{
    collector::Collector, encoding::DescriptorEncoder, metrics::MetricType, registry::Registry,
};
use proofgate_core::state::Phase;
use proofgate_proto::status::ClusterStatus;

use super::{Monitor, metrics::Labels};

/// The help text and the samples of each gauge, by name.
#[derive(Debug, Default)]
struct Gauges {
    families: BTreeMap<&'static str, (&'static str, BTreeMap<Labels, f64>)>,
    /// The `task` label of the next samples. The default task has none.
    task: Option<String>,
}

impl Collector for Gauges {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, (help, samples)) in &self.families {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (labels, value) in samples {
                match labels.is_empty() {
                    true => family.encode_gauge(value)?,
                    false => family.encode_family(labels)?.encode_gauge(value)?,
                }
            }
        }
        Ok(())
    }
}

impl Monitor {
    /// Returns all metrics in the OpenMetrics text format.
    pub(super) fn encode_metrics(&self) -> String {
        let (report, mut gauges) = (self.build_report(), Gauges::default());
        let help = "Whether the node is in contact with a leader and, if a coordinator, votes";
        gauges.set_gauge("ready", help, report.is_ready);
        if let Some(cluster) = &report.cluster {
            gauges.add_cluster(cluster);
            gauges.add_task(cluster);
        }
        let tasks = self.tasks.lock().clone();
        for (name, task) in tasks {
            gauges.task = Some(name);
            task.get_cluster()
                .inspect(|it| gauges.add_task(&it.get_status()));
        }
        let mut alarms = Vec::new();
        for alarm in report.alarms {
            let mut labels = vec![("node", alarm.node.to_string()), ("kind", alarm.kind)];
            labels.extend(alarm.task.map(|task| ("task", task)));
            alarms.push((labels, 1));
        }
        gauges.task = None;
        gauges.set_family("alarm", "Raised alarms", alarms);

        let (mut registry, mut text) = (Registry::with_prefix("proofgate"), String::new());
        self.metrics.register(&mut registry);
        self.register_node(&mut registry);
        registry.register_collector(Box::new(gauges));
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("writing to a String cannot fail");
        text
    }
}

impl Gauges {
    fn set_gauge(&mut self, name: &'static str, help: &'static str, value: impl Into<f64>) {
        self.set_family(name, help, [(Labels::new(), value)]);
    }

    fn set_family(
        &mut self,
        name: &'static str,
        help: &'static str,
        samples: impl IntoIterator<Item = (Labels, impl Into<f64>)>,
    ) {
        let (_, family) = self.families.entry(name).or_insert((help, BTreeMap::new()));
        for (mut labels, value) in samples {
            labels.extend(self.task.clone().map(|task| ("task", task)));
            family.insert(labels, value.into());
        }
    }

    fn add_cluster(&mut self, cluster: &ClusterStatus) {
        let is_leader = cluster.leader == Some(cluster.coordinator);
        self.set_gauge("leader", "Whether this coordinator leads", is_leader);
        self.set_gauge("raft_term", "The Raft term", cluster.term as f64);
        let help = "The latest applied log entry";
        self.set_gauge("raft_applied_index", help, cluster.applied_index as f64);
        self.set_gauge(
            "voters",
            "Coordinators that vote",
            cluster.voters.len() as f64,
        );
        for node in &cluster.nodes {
            let labels = vec![("node", node.node.to_string())];
            // `max` over the coordinators ignores NaN, and the series stays.
            let value = if node.is_unknown {
                f64::NAN
            } else {
                node.is_up.into()
            };
            let help = "Whether the node is up; NaN if that is unknown";
            self.set_family("node_up", help, [(labels.clone(), value)]);
            let help = "Whether the node is drained";
            self.set_family("node_drained", help, [(labels, node.is_drained)]);
        }
    }

    fn add_task(&mut self, task: &ClusterStatus) {
        let rounds = || task.rounds.iter();
        let find_latest = |phase| {
            rounds()
                .find(|round| round.phase == phase && round.get_replacement().is_none())
                .map_or(0.0, |round| round.round as f64)
        };
        self.set_gauge(
            "paused",
            "Whether the opening of rounds is paused",
            task.is_paused,
        );
        self.set_gauge("banks", "Enrolled banks", task.bank_count);
        let help = "The latest retained round that was published, or 0";
        self.set_gauge("published_round", help, find_latest(Phase::Published));
        let help = "The latest retained round that was aborted, or 0";
        self.set_gauge("aborted_round", help, find_latest(Phase::Aborted));
        self.add_training(task);
        if let Some(unix_ms) = rounds().find_map(|round| round.times.opened_unix_ms) {
            let help = "When the latest announced round opened";
            self.set_gauge("round_opened_timestamp_seconds", help, unix_ms as f64 / 1e3);
        }
        if let Some(closing_ms) = rounds().find_map(|round| round.times.closing_ms) {
            let help = "Time from the deadline to the certificate, in the latest ended round";
            self.set_gauge("closing_seconds", help, closing_ms as f64 / 1e3);
        }
        let Some(round) = task.rounds.first() else {
            return;
        };
        self.set_gauge("round", "The latest opened round", round.round as f64);
        for (name, help, time_ms) in [
            (
                "round_duration_seconds",
                "Its scheduled duration",
                round.duration_ms,
            ),
            (
                "round_remaining_seconds",
                "Time until its deadline",
                round.remaining_ms,
            ),
            (
                "round_extension_seconds",
                "The sum of its extensions",
                round.extension_ms,
            ),
        ] {
            self.set_gauge(name, help, time_ms as f64 / 1e3);
        }
        let help = "Its on-time submissions that await a body or a decision";
        self.set_gauge("round_pending", help, round.pending_count);
        self.set_gauge(
            "round_accepted",
            "Its accepted submissions",
            round.accepted_count,
        );
        let refusals = (round.refusals.iter())
            .map(|(reason, &count)| (vec![("reason", reason.clone())], count));
        self.set_family("round_refused", "Its refusals", refusals);
    }

    fn add_training(&mut self, task: &ClusterStatus) {
        if let Some(bounds) = task.bounds {
            self.set_gauge("l2_bound", "The L2 bound in force", bounds.l2_bound);
        }
        let mut rounds = task.rounds.iter();
        let Some((round, report)) = rounds.find_map(|round| Some((round, round.report.as_ref()?)))
        else {
            return;
        };
        let help = "The median norm in the latest report";
        self.set_gauge("median_l2_norm", help, report.median_l2_norm);
        let clipped_ratio = f64::from(report.clipped_count) / f64::from(round.accepted_count);
        let help = "The share of its banks that were clipped";
        self.set_gauge("clipped_ratio", help, clipped_ratio);
        let means = (report.metrics.iter())
            .filter_map(|metric| Some((vec![("name", metric.name.clone())], metric.mean?)));
        let help = "Its declared metrics, which describe the model before its round";
        self.set_family("metric_mean", help, means);
    }
}
