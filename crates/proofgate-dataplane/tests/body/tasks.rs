//! Rounds of several tasks on one node.

use std::sync::Arc;

use bytes::Bytes;
use proofgate_core::{Digest, TaskId};
use proofgate_dataplane::body::BodyStore;
use proofgate_proof::RoundContext;

use crate::fixture::*;

#[tokio::test(flavor = "multi_thread")]
async fn tasks_keep_their_own_rounds_of_one_number() {
    let (fixture, directory) = (Fixture::new(16), tempfile::tempdir().unwrap());
    let (card, wire) = (TaskId(fixture.context.cluster_id), TaskId([9; 32]));
    let open_store = || {
        let faults = Arc::<Faults>::default();
        BodyStore::open(directory.path(), card, AMPLE_MEMORY_BYTES, faults).unwrap()
    };
    let submission = fixture.create_submission();
    let (header, id) = (&submission.header.statement, get_id(&submission));
    let store = open_store();
    assert!(store.find_proofs(wire).is_none());
    for (task, proof) in [(card, "card"), (wire, "wire")] {
        let proofs = vec![(header.clone(), Bytes::from(proof))];
        store.open_proofs(task).store_proofs(proofs).await.unwrap();
    }
    drop(store);

    let store = open_store();
    let [card_proofs, wire_proofs] = [card, wire].map(|task| store.find_proofs(task).unwrap());
    assert_eq!(card_proofs.read_proof(1, id).unwrap().unwrap(), "card");
    store.delete_ended(card, &create_retention(1, &[])).await;
    assert_eq!(card_proofs.read_proof(1, id).unwrap(), None);
    assert_eq!(wire_proofs.read_proof(1, id).unwrap().unwrap(), "wire");
    for (task, is_open) in [(card, false), (wire, true)] {
        let context = Arc::new(RoundContext {
            cluster_id: task.0,
            ..RoundContext::clone(&fixture.context)
        });
        let opened = store.open_round(context, Digest::default(), false);
        assert_eq!(opened.is_ok(), is_open);
    }
}
