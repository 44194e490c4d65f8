//! Gives a new cluster the nodes, the banks, the settings and the model in its directory.

use proofgate_client::{Error, Operator};
use proofgate_core::{Role, state::Operation};
use proofgate_model::OptimizerState;
use proofgate_proto::read_toml;

use crate::ClusterDirectory;

const ENROLLMENT_BATCH_LENGTH: usize = 5_000;

/// Returns the operator of the task `name`, which it creates and bootstraps if that is new.
pub(crate) async fn bootstrap_task(
    operator: &Operator,
    directory: &ClusterDirectory,
    name: &str,
) -> anyhow::Result<Operator> {
    bootstrap_cluster(operator, directory).await?;
    let operator = match operator.select_task(name).await {
        Err(Error::UnknownTask { .. }) => operator.create_task(name).await?,
        result => result?,
    };
    bootstrap_cluster(&operator, directory).await?;
    Ok(operator)
}

/// Only registers new nodes if the task of `operator` has a model. The model comes last, so an interrupted call can be repeated.
pub(crate) async fn bootstrap_cluster(
    operator: &Operator,
    directory: &ClusterDirectory,
) -> anyhow::Result<()> {
    // Its linearizable read makes the coordinator that answers it, and the status after it, current.
    register_nodes(operator, directory).await?;
    if operator.get_status().await?.model_hash.is_some() {
        return Ok(());
    }
    operator
        .operate(Operation::Configure(read_toml(
            &directory.get_settings_path(),
        )?))
        .await?;
    for banks in directory.list_banks()?.chunks(ENROLLMENT_BATCH_LENGTH) {
        operator.operate(Operation::Enroll(banks.to_vec())).await?;
    }
    Ok(operator
        .load_model(&directory.load_model()?, &OptimizerState::default())
        .await?)
}

/// Pins the keys and the sites that the cluster lacks, which upgrades a cluster of version 1.
pub(crate) async fn register_nodes(
    operator: &Operator,
    directory: &ClusterDirectory,
) -> anyhow::Result<()> {
    let administration = operator.get_administration().await?;
    let (registry, bank_count) = (administration.registry, administration.roster.banks.len());
    let mut nodes = directory.list_registrations()?;
    // Coordinators are registered as they join. Only the founders' sites are chosen here.
    nodes.retain(
        |(node, registration)| match (node.role, registry.get_site(*node)) {
            (Role::Coordinator, site) => {
                bank_count == 0 && site.is_some_and(|site| site != registration.site)
            }
            (_, site) => site.is_none(),
        },
    );
    if operator.get_chain_head().await?.is_none() {
        let floor = (administration.settings).resolve_min_participants(bank_count as u32, 1);
        operator.upgrade_cluster(floor, nodes).await?;
    } else if !nodes.is_empty() {
        operator.operate(Operation::Register(nodes)).await?;
    }
    Ok(())
}
