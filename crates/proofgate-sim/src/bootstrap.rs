//! Gives a new cluster the banks, the settings and the model in its directory.

use proofgate_client::Operator;
use proofgate_core::state::Operation;
use proofgate_model::OptimizerState;
use proofgate_proto::read_toml;

use crate::ClusterDirectory;

const ENROLLMENT_BATCH_LENGTH: usize = 5_000;

/// Does nothing if the cluster has a model. The model comes last, so an interrupted call can be repeated.
pub(crate) async fn bootstrap_cluster(
    operator: &Operator,
    directory: &ClusterDirectory,
) -> anyhow::Result<()> {
    // The linearizable read makes the coordinator that answers it, and the status after it, current.
    operator.get_administration().await?;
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
