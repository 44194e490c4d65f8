//! What a dedicated ingest node serves only to the members of a task: its results and its proofs.

use std::{collections::BTreeSet, convert::Infallible, sync::Arc};

use proofgate_core::MAX_TASK_COUNT;
use proofgate_transport::{Peer, Router, Status, TaskRouters};

use super::Ingest;
use crate::{
    delivery::Relay,
    node::{Node, to_retry},
    rpc::IsPublicBlob,
};

/// Adds the routes of the default task, and returns a future that adds those of each task in the leader's view.
pub(super) fn serve_tasks(
    ingest: Arc<Ingest>,
    routers: TaskRouters,
) -> impl Future<Output = Infallible> {
    routers.insert(None, create_router(&ingest, &ingest.node));
    let mut states = ingest.leader_connection.subscribe();
    let mut served = BTreeSet::from([ingest.node.consortium.get_default_task()]);
    async move {
        loop {
            let state = states.borrow_and_update().clone();
            for (&task, view) in &state.view.tasks {
                // A lying leader can list any task.
                if served.len() <= 2 * MAX_TASK_COUNT && served.insert(task) {
                    let node = ingest.node.to_task(task, &view.name);
                    routers.insert(Some(task), create_router(&ingest, &node));
                }
            }
            (states.changed().await).expect("the connection holds the sender");
        }
    }
}

/// Only coordinators serve a task that has ended.
pub(super) async fn handle_is_public(
    ingest: Arc<Ingest>,
    _: Peer,
    IsPublicBlob(task, blob): IsPublicBlob,
) -> Result<bool, Status> {
    let replica = (ingest.replica.get()).ok_or_else(|| to_retry("this node has no log"))?;
    let replica = replica.get_task(task)?;
    let state = replica.applied.read();
    Ok(!state.has_ended() && state.list_public_blobs().any(|it| it == blob))
}

fn create_router(ingest: &Arc<Ingest>, node: &Arc<Node>) -> Router {
    let (task, connection) = (
        node.consortium.get_task_id(),
        ingest.leader_connection.clone(),
    );
    let router = Relay::add_routes(
        ingest.add_task_routes(Router::new(), task),
        node,
        &connection,
    );
    (node.report_decode_errors(router))
        .set_guard(move |peer, path| connection.clone().check_call(Some(task), peer, path))
}
