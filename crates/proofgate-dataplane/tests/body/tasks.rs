//! Rounds of several tasks on one node.

use std::sync::Arc;

use bytes::Bytes;
use proofgate_core::{Digest, TaskId};
use proofgate_dataplane::body::{BodyStore, TaskStores};
use proofgate_proof::RoundContext;

use crate::fixture::*;

#[tokio::test(flavor = "multi_thread")]
async fn tasks_keep_their_own_rounds_of_one_number() {
    let (fixture, directory) = (Fixture::new(16), tempfile::tempdir().unwrap());
    let (card, wire) = (TaskId(fixture.context.cluster_id), TaskId([9; 32]));
    let open_stores = || {
        let faults = Arc::<Faults>::default();
        let root = BodyStore::open(directory.path(), AMPLE_MEMORY_BYTES, faults).unwrap();
        TaskStores::open(root, card).unwrap()
    };
    let submission = fixture.create_submission();
    let (header, id) = (&submission.header.statement, get_id(&submission));
    let stores = open_stores();
    assert!(stores.find_store(wire).is_none());
    for (task, proof) in [(card, "card"), (wire, "wire")] {
        let store = stores.open_store(task).await.unwrap();
        let proofs = vec![(header.clone(), Bytes::from(proof))];
        store.store_proofs(proofs).await.unwrap();
    }
    drop(stores);

    let stores = open_stores();
    let [card_store, wire_store] = [card, wire].map(|task| stores.find_store(task).unwrap());
    assert_eq!(card_store.read_proof(1, id).unwrap().unwrap(), "card");
    card_store.delete_ended(1, &[]).await;
    assert_eq!(card_store.read_proof(1, id).unwrap(), None);
    assert_eq!(wire_store.read_proof(1, id).unwrap().unwrap(), "wire");
    for (task, store, is_open) in [(card, card_store, false), (wire, wire_store, true)] {
        let context = Arc::new(RoundContext {
            cluster_id: task.0,
            ..RoundContext::clone(&fixture.context)
        });
        let opened = store.open_round(context, Digest::default).await;
        assert_eq!(opened.is_ok(), is_open);
    }
}
