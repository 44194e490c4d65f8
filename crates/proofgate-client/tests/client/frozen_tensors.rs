//! The state directory keeps the frozen tensors of the latest base, or what has arrived of them.

use proofgate_client::Error;
use proofgate_model::{Dtype, Model, TensorView};

use crate::mock_cluster::{Cluster, Fault};

const MIB: usize = 1 << 20;

/// Makes a model the latest one, whose frozen tensors are 1 MiB of ones and 15 MiB of `value`.
fn replace_model(cluster: &Cluster, value: u8) {
    let (embedding, layers) = (vec![1; MIB], vec![value; 15 * MIB]);
    let tensors = [
        TensorView::new("embedding", Dtype::U8, vec![embedding.len()], &embedding),
        TensorView::new("layers", Dtype::U8, vec![layers.len()], &layers),
        TensorView::new("weights", Dtype::F32, vec![1], &[0; 4]),
    ];
    let mut service = cluster.lock_service();
    service.model = Model::from_tensors(&tensors, &[]).unwrap();
    service.abort_round();
    service.open_round();
}

/// Gets the latest model in a new process, and returns the MiB that it has received.
async fn download_model(cluster: &Cluster) -> Result<usize, Error> {
    let bank = cluster.open_bank(0);
    let result = bank.get_session().get_model(None).await;
    // No signed order has replaced the model, so the next process must not know this certificate.
    let receipt_path = bank.get_receipt_path(1);
    let directory = receipt_path.ancestors().nth(2).unwrap();
    std::fs::remove_file(directory.join("chain.bin")).unwrap();
    result.map(|_| bank.get_session().get_client().get_byte_counts().1 as usize / MIB)
}

#[tokio::test]
async fn a_base_that_is_partly_equal_is_downloaded_once() {
    let cluster = Cluster::start(1).await;
    for value in [2, 3] {
        replace_model(&cluster, value);
        assert!(download_model(&cluster).await.unwrap() >= 15);
        assert_eq!(download_model(&cluster).await.unwrap(), 0);
    }
}

#[tokio::test]
async fn the_part_of_an_expired_model_is_not_downloaded_again() {
    let cluster = Cluster::start(1).await;
    replace_model(&cluster, 2);
    (0..3).for_each(|index| cluster.set_fault(index, Fault::ExpiringBlobs));
    let error = download_model(&cluster).await.unwrap_err();
    assert!(matches!(error, Error::NotFound(_)), "{error}");
    let receipt_path = cluster.open_bank(0).get_receipt_path(1);
    let directory = receipt_path.ancestors().nth(2).unwrap();
    let kept = std::fs::read(directory.join("frozen-model.safetensors")).unwrap();
    assert!(kept.iter().filter(|&&byte| byte == 2).count() >= 7 * MIB);

    (0..3).for_each(|index| cluster.set_fault(index, Fault::None));
    replace_model(&cluster, 2);
    assert!(download_model(&cluster).await.unwrap() < 12);
    assert_eq!(download_model(&cluster).await.unwrap(), 0);
}
