//! What a key of the role `reader` can download.

use proofgate_dataplane::blob::download_blob;

use crate::{
    approvals::{create_operator, format_addition, open_operator},
    support::{
        cluster::{TestCluster, create_settings},
        parse_principal,
    },
    unknown_keys::get_endpoint,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reader_downloads_no_model_but_a_promoted_one_even_with_its_hash() {
    let cluster = TestCluster::create(0, 1, create_settings())
        .start_nodes()
        .await;
    let shell = create_operator(&cluster, 9);
    cluster.run_operator(&format_addition(&shell, "--role reader"));
    let ended = cluster.run_round(&cluster.open_banks()).await;
    let (reader, model) = (
        open_operator(&shell),
        ended.certificate.statement.state.model,
    );
    let is_served = async |operator: &proofgate_client::Operator, node: &str| {
        let sources = [get_endpoint(&cluster, parse_principal(node))];
        (download_blob(operator.get_session().get_client(), &sources, model).await).is_ok()
    };
    for node in ["coordinator-1", "ingest-1"] {
        crate::support::wait_until("the node serves an admin", async || {
            is_served(&cluster.operator, node).await
        })
        .await;
        assert!(!is_served(&reader, node).await, "{node}");
    }
    cluster.run_operator("promote 1 --tag production");
    shell.run_script("proofgate model get --tag production --output model.safetensors");
}
