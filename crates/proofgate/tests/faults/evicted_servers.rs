//! A hacked site goes on answering the other nodes, before and after its eviction.

use std::{
    future::{Ready, ready},
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::{
    Digest, Principal, Role, Signed,
    state::{Restart, RestartOrder},
};
use proofgate_node::rpc::{
    AwaitSealSignature, CommitteeNews, EncryptMaskSum, GetCommitteeChanges, GetRestart,
    GetRestartOrder, Heartbeat, HeartbeatResponse, View,
};
use proofgate_proto::{
    bank::{GetRound, RoundInfo},
    get_endpoint,
    operator::{GetChainHead, Operate, OrderOutcome},
    status::ClusterStatus,
};
use proofgate_transport::{
    Authorizer, BankLimits, Endpoint, Identity, Peer, Router, Rpc, Status, serve,
};
use tokio::{net::TcpListener, task::JoinSet};

use crate::{
    byzantine_evidence::{create_sites, sign_as},
    byzantine_raft::Adversary,
    eviction::{evict, wait_for_voters},
    support::{Cluster, Setup, wait_until},
};

/// A value for each call that a mock has answered.
type Calls<T> = Arc<Mutex<Vec<T>>>;

/// Serves `router` with the key and at the address of `endpoint`, until the result is dropped.
pub async fn start_server(cluster: &Cluster, endpoint: &Endpoint, router: Router) -> JoinSet<()> {
    let directory = cluster.nodes.get_directory().get_node(endpoint.principal);
    let identity = Identity::load(&directory.get_identity_path()).unwrap();
    let listener = TcpListener::bind(&endpoint.address).await.unwrap();
    let authorize: Authorizer = Arc::new(|_, _| Ok(()));
    let mut server = JoinSet::new();
    server.spawn(async move {
        _ = serve(listener, identity, router, BankLimits::default(), authorize).await
    });
    server
}

/// Answers each heartbeat as the leader of `coordinators`, and each poll as if nobody were revoked.
fn create_false_leader(senders: &Calls<Principal>, coordinators: Vec<Endpoint>) -> Router {
    let view = View {
        coordinators,
        ..View::default()
    };
    let answer_heartbeat = move |senders: Calls<Principal>, peer: Peer, _: Heartbeat| {
        senders.lock().push(peer.principal);
        let (view, exclusions) = (view.clone(), None);
        ready(Ok(HeartbeatResponse {
            task_clients: Default::default(),
            view,
            exclusions,
            client_keys: Vec::new(),
        }))
    };
    let answer_poll = |_: Calls<Principal>, _, _: GetCommitteeChanges| {
        ready(Ok(CommitteeNews {
            lacks_leader: false,
            raft_id: None,
            changes: Vec::new(),
            revoked: Vec::new(),
            retentions: Default::default(),
        }))
    };
    Router::new()
        .route(senders, answer_heartbeat)
        .route(senders, answer_poll)
}

/// The site has a second coordinator's certificate, which is in no committee, so no eviction revokes it.
#[tokio::test]
async fn coordinator_that_only_a_view_names_leads_nobody_after_the_eviction() {
    let cluster = Cluster::start(create_sites(4, true)).await;
    let adversary = Adversary::take_over_follower(&cluster).await;
    let accomplice = get_endpoint(&cluster.add_coordinator().1);
    let (adversary_calls, accomplice_calls) = (Calls::default(), Calls::default());
    let router = create_false_leader(&accomplice_calls, vec![accomplice.clone()]);
    let _accomplice = start_server(&cluster, &accomplice, router).await;
    let router = create_false_leader(&adversary_calls, vec![accomplice]);
    let _adversary =
        start_server(&cluster, &cluster.get_endpoint(adversary.principal), router).await;
    adversary.make_itself_the_only_voter().await;
    let ingest = Principal::new(Role::Ingest, adversary.targets[0].id);
    let follows_adversary = async || adversary_calls.lock().contains(&ingest);
    wait_until("a heartbeat to the adversary", follows_adversary).await;

    evict(&cluster, adversary.principal).await;
    assert_eq!(*accomplice_calls.lock(), []);
    cluster.run_round().await;
    assert_eq!(*accomplice_calls.lock(), []);
}

/// The evicted coordinator stays in the committee until its seat is filled.
#[tokio::test]
async fn node_that_starts_takes_no_view_from_an_evicted_coordinator() {
    let cluster = Cluster::start(create_sites(4, true)).await;
    let adversary = Adversary::take_over_follower(&cluster).await;
    evict(&cluster, adversary.principal).await;
    let mut nodes = cluster.list_all_nodes();
    cluster.kill_nodes(&nodes);
    let senders = Calls::default();
    let router = create_false_leader(&senders, Vec::new());
    let _server = start_server(&cluster, &cluster.get_endpoint(adversary.principal), router).await;

    nodes.retain(|node| node.id != adversary.principal.id);
    cluster.start_nodes(&nodes);
    cluster.run_round().await;
    assert_eq!(*senders.lock(), []);
}

/// A coordinator asks its peers for a restart that it may have missed, even while it is suspended.
#[tokio::test]
async fn forged_restart_is_not_downloaded_and_its_evicted_sender_is_not_asked_again() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let adversary = Adversary::take_over_follower(&cluster).await;
    let state = Bytes::from_static(b"no state");
    let order = RestartOrder {
        epoch: u32::MAX,
        state: Digest::compute(&state),
        voters: [].into(),
    };
    let signer = Principal::new(Role::Operator, 99);
    let order = Signed::clone(&sign_as(&cluster, adversary.principal, signer, order));
    let restart = Restart {
        order: order.clone(),
        state,
    };
    // Each call has the epoch of its sender.
    let (polls, downloads) = (Calls::default(), Calls::default());
    let offer_order = move |polls: Calls<u32>, _, GetRestartOrder(epoch)| {
        polls.lock().push(epoch);
        ready(Ok(Some(order.clone())))
    };
    let offer_restart = move |downloads: Calls<u32>, _, GetRestart(epoch)| {
        downloads.lock().push(epoch);
        ready(Ok(Some(restart.clone())))
    };
    let router = Router::new()
        .route(&polls, offer_order)
        .route(&downloads, offer_restart);
    let _server = start_server(&cluster, &cluster.get_endpoint(adversary.principal), router).await;
    let has_polled_twice =
        async || polls.lock().len() + downloads.lock().len() > adversary.targets.len();
    wait_until("a second poll for a restart", has_polled_twice).await;

    evict(&cluster, adversary.principal).await;
    cluster.run_round().await;
    assert_eq!(downloads.lock().len(), 0);
    assert!(!polls.lock().contains(&1));
    cluster.assert_no_exits();
}

/// A false mask sum fails the audit, and a coordinator asks a second holder whenever the first is slow.
#[tokio::test]
async fn evicted_coordinator_is_asked_for_no_signature_and_no_mask_sum() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let adversary = Adversary::take_over_follower(&cluster).await;
    evict(&cluster, adversary.principal).await;
    for &node in &adversary.targets {
        let is_ready = |status: &ClusterStatus| status.is_ready;
        cluster.wait_for_status(node, "a leader", is_ready).await;
    }
    fn record_call<R: Rpc>(
        paths: Calls<&'static str>,
        _: Peer,
        _: R,
    ) -> Ready<Result<R::Response, Status>> {
        paths.lock().push(R::PATH);
        ready(Err(Status::unavailable("no answer")))
    }
    let paths = Calls::default();
    let router = Router::new()
        .route(&paths, record_call::<AwaitSealSignature>)
        .route(&paths, record_call::<EncryptMaskSum>);
    let _server = start_server(&cluster, &cluster.get_endpoint(adversary.principal), router).await;
    cluster.run_round().await;
    assert_eq!(*paths.lock(), [""; 0]);
}

/// Each of the operator's commands is a new process, which calls the same coordinator first.
#[tokio::test]
async fn evicted_coordinator_cannot_keep_the_operator_from_filling_its_seat() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    cluster.run_round().await;
    let stale_info = cluster.get_session(1).get_round().await.unwrap();
    let stale_head = cluster.operator.get_chain_head().await.unwrap();
    let operator_id = cluster
        .operator
        .get_session()
        .get_identity()
        .get_principal()
        .id;
    let mut members = cluster.list_coordinators();
    let evicted = members.remove(operator_id as usize % 4);
    cluster.kill_nodes(&[evicted]);
    evict(&cluster, evicted).await;
    let refusal = OrderOutcome::Refused("forged".into());
    let stale = Arc::new((stale_info, stale_head, refusal));
    type Answers = Arc<(RoundInfo, Option<Digest>, OrderOutcome)>;
    let router = Router::new()
        .route(&stale, |it: Answers, _, _: GetRound| {
            ready(Ok(it.0.clone()))
        })
        .route(&stale, |it: Answers, _, GetChainHead| ready(Ok(it.1)))
        .route(&stale, |it: Answers, _, _: Operate| ready(Ok(it.2.clone())));
    let _server = start_server(&cluster, &cluster.get_endpoint(evicted), router).await;

    let (node, member) = cluster.add_coordinator();
    cluster.start_nodes(&[node]);
    // The order is refused until the new leader has heard from every member.
    let fill_seat = async || {
        let operator = cluster.nodes.open_operator().unwrap();
        let result = operator.add_coordinator(member.clone()).await;
        result.inspect_err(|error| println!("{error}")).is_ok()
    };
    wait_until("the replacement", fill_seat).await;
    members.push(node);
    wait_for_voters(&cluster, &members).await;
    let has_new_committee = async || {
        let session = cluster.nodes.open_operator().unwrap().get_session().clone();
        session.follow_committee().await.unwrap();
        session
            .get_committees()
            .get_latest()
            .members
            .contains(&member)
    };
    wait_until("the new committee", has_new_committee).await;
}
