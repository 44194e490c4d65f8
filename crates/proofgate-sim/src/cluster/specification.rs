//! What a new cluster consists of.

use anyhow::{Context, ensure};
use proofgate_core::RoundSettings;
use proofgate_model::Model;

use crate::workload::{Topology, Workload};

/// The nodes, banks, model and settings of a new cluster.
#[derive(Clone, Debug)]
pub struct ClusterSpecification {
    /// The number of nodes in each role.
    pub topology: Topology,
    /// The number of banks. Their ids start at 1.
    pub bank_count: u32,
    /// The initial model.
    pub model: Model,
    /// The initial settings.
    pub settings: RoundSettings,
    /// The `host:port` of each coordinator; loopback addresses if empty.
    pub coordinator_addresses: Vec<String>,
    /// The `host:port` of each ingest node; loopback addresses if empty.
    pub ingest_addresses: Vec<String>,
}

impl ClusterSpecification {
    /// Describes a cluster on this machine, whose model is `dimension` zeros.
    pub fn new(
        topology: Topology,
        bank_count: u32,
        dimension: usize,
        settings: RoundSettings,
    ) -> anyhow::Result<Self> {
        settings.training.resolve(dimension)?;
        let model = Model::from_flat(&vec![0.0; dimension])?;
        Ok(Self {
            topology,
            bank_count,
            model,
            settings,
            coordinator_addresses: Vec::new(),
            ingest_addresses: Vec::new(),
        })
    }

    /// Describes the cluster on which `workload` runs.
    pub fn from_workload(workload: &Workload) -> anyhow::Result<Self> {
        Self::new(
            workload.cluster.clone(),
            workload.banks.count,
            workload.round.dimension,
            workload.to_settings(),
        )
    }

    pub(super) fn validate(&self) -> anyhow::Result<()> {
        self.topology.validate()?;
        ensure!(
            (1..=1_000_000).contains(&self.bank_count),
            "the number of banks is {}; expected 1 to 1000000",
            self.bank_count
        );
        self.settings.validate()?;
        self.settings.training.resolve(self.model.get_dimension())?;
        let Topology {
            coordinators,
            ingest_nodes,
            ..
        } = self.topology;
        for (role, addresses, node_count) in [
            ("coordinator", &self.coordinator_addresses, coordinators),
            ("ingest", &self.ingest_addresses, ingest_nodes),
        ] {
            let address_count = addresses.len();
            ensure!(
                [0, node_count as usize].contains(&address_count),
                "expected {node_count} {role} addresses, found {address_count}"
            );
            addresses
                .iter()
                .try_for_each(|address| parse_port(address).map(drop))?;
        }
        Ok(())
    }
}

pub(super) fn parse_port(address: &str) -> anyhow::Result<u16> {
    let port = address
        .rsplit_once(':')
        .and_then(|(_, port)| port.parse().ok());
    port.with_context(|| format!("the address {address:?} is not of the form host:port"))
}
