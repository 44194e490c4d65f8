//! The metrics of a node's process, its disk and its traffic.

use std::{sync::atomic::Ordering::Relaxed, time::SystemTime};

use prometheus_client::{
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};
use proofgate_transport::PeerGroup;

use super::Monitor;
use crate::files::{SYNCED_FOLD_BYTES, SYNCED_LOG_BYTES};

/// The file system of the data directory.
#[derive(Clone, Copy)]
pub(crate) struct DiskSample {
    pub size_bytes: u64,
    pub free_bytes: u64,
    pub reserved_bytes: u64,
}

impl Monitor {
    pub(super) fn register_node(&self, registry: &mut Registry) {
        let labels = [
            ("node", self.identity.get_principal().to_string()),
            ("version", env!("CARGO_PKG_VERSION").to_owned()),
        ];
        let build = Family::<_, Gauge>::default();
        build.get_or_create(&labels).set(1);
        registry.register("build_info", "The node and its release", build);
        let to_seconds = |time: SystemTime| {
            (time.duration_since(SystemTime::UNIX_EPOCH)).map_or(0.0, |it| it.as_secs_f64())
        };
        let (start, expiry) = (self.start_time, self.identity.get_certificate_expiry());
        register_gauges(
            registry,
            [
                (
                    "start_timestamp_seconds",
                    "When the process started",
                    to_seconds(start),
                ),
                (
                    "certificate_expiry_timestamp_seconds",
                    "When the node's chain of certificates expires",
                    to_seconds(expiry),
                ),
            ],
        );
        if let Some(disk) = *self.disk.lock() {
            register_gauges(
                registry,
                [
                    (
                        "disk_size_bytes",
                        "The size of the data directory's file system",
                        disk.size_bytes as f64,
                    ),
                    ("disk_free_bytes", "Its free space", disk.free_bytes as f64),
                    (
                        "disk_reserved_bytes",
                        "The free space that spilled bodies and retained proofs may not take",
                        disk.reserved_bytes as f64,
                    ),
                ],
            );
        }
        self.register_body_store(registry);
        self.register_traffic(registry);
    }

    fn register_body_store(&self, registry: &mut Registry) {
        let Some(usage) = *self.body_store.lock() else {
            return;
        };
        register_gauges(
            registry,
            [
                (
                    "body_memory_bytes",
                    "The memory that bodies take",
                    usage.used_bytes as f64,
                ),
                (
                    "body_memory_limit_bytes",
                    "Its limit",
                    usage.limit_bytes as f64,
                ),
            ],
        );
        let synced = Family::<_, Counter>::default();
        for (kind, byte_count) in [
            ("log", SYNCED_LOG_BYTES.load(Relaxed)),
            ("fold", SYNCED_FOLD_BYTES.load(Relaxed)),
            ("proof", usage.synced_bytes),
        ] {
            synced.get_or_create(&[("kind", kind)]).inc_by(byte_count);
        }
        registry.register(
            "receipt_synced_bytes",
            "Bytes whose sync a receipt waits for",
            synced,
        );
        let help = "Bytes of bodies written to the disk for lack of memory";
        registry.register(
            "body_spilled_bytes",
            help,
            ConstCounter::new(usage.spilled_bytes),
        );
        let help = "Folded or refused bodies dropped because the disk did not keep up";
        registry.register(
            "bodies_dropped",
            help,
            ConstCounter::new(usage.dropped_count),
        );
    }

    fn register_traffic(&self, registry: &mut Registry) {
        let (nodes, family) = (
            self.registry.lock().clone(),
            Family::<_, Counter>::default(),
        );
        let own_site = nodes.get_site(self.identity.get_principal());
        for (group, (sent_bytes, received_bytes)) in self.identity.get_peers().list_traffic() {
            let (peer, site) = match group {
                PeerGroup::Node(node) => (node.to_string(), nodes.get_site(node)),
                PeerGroup::Clients(role) => (role.as_str().to_owned(), None),
            };
            let scope = match (group, own_site.zip(site)) {
                (PeerGroup::Clients(_), _) => "client",
                (_, Some((own, other))) if own == other => "site",
                (_, Some(_)) => "cross_site",
                (_, None) => "unknown",
            };
            for (direction, byte_count) in [("sent", sent_bytes), ("received", received_bytes)] {
                let labels = [
                    ("direction", direction.to_owned()),
                    ("peer", peer.clone()),
                    (
                        "peer_site",
                        site.map_or(String::new(), |site| site.to_string()),
                    ),
                    ("scope", scope.to_owned()),
                ];
                family.get_or_create(&labels).inc_by(byte_count);
            }
        }
        registry.register(
            "traffic_bytes",
            "TCP payload exchanged with each peer",
            family,
        );
    }
}

fn register_gauges<const N: usize>(registry: &mut Registry, gauges: [(&str, &str, f64); N]) {
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
}
