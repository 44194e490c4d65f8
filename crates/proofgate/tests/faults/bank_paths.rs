//! A bank's path to one node fails, while the node is healthy and its statuses arrive.

use std::time::Duration;

use proofgate_core::Role;
use tokio::time::sleep;

use proofgate_client::Bank;
use proofgate_core::BankId;
use proofgate_core::timeouts::BASE_BODY_WINDOW;
use std::sync::atomic::Ordering::Relaxed;

use crate::support::{
    BankLink, BufferingProxy, Cluster, Setup, run_with_timeout, wait_for, wait_until,
};

#[derive(Clone, Copy)]
enum PathFault {
    /// It begins before the call, so the request is dropped with the first bytes of the body.
    BlackHole,
    BlackHoleDuringCall,
    Congestion,
    /// The bank's first node is unreachable, and the path to its second is congested.
    CongestionAfterMove,
    /// The paths to all ingest nodes but the last are congested.
    RepeatedCongestion,
}

define_tests! {
    upload_leaves_a_path_that_drops_its_request: leave_path(PathFault::BlackHole);
    upload_leaves_a_path_that_is_too_slow_for_the_body_window: leave_path(PathFault::Congestion);
    upload_leaves_a_path_that_drops_large_packets: leave_path(PathFault::BlackHoleDuringCall);
    upload_that_has_moved_leaves_a_path_that_is_too_slow: leave_path(PathFault::CongestionAfterMove);
    upload_leaves_a_second_path_that_is_too_slow: leave_path(PathFault::RepeatedCongestion);
}

/// The clock is held. The congested path needs 20 s for the body, whose window ends after about 7 s.
async fn leave_path(fault: PathFault) {
    let mut setup = Setup::new(3, 3);
    (setup.dimension, setup.settings.duration) = (300_000, Duration::from_secs(1));
    let cluster = Cluster::start(setup).await;
    cluster.open_round().await;
    let link = BankLink::start().await;
    let bank = link.open_bank(&cluster, 1);
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![1_i16; 300_000]).await.unwrap();
    let session = bank.get_session();
    let targets = wait_for("a placement on ingest nodes", async || {
        let targets = session.get_round().await.unwrap().upload_targets;
        let is_ingest =
            |index: usize| (targets.get(index)).is_some_and(|it| it.principal.role == Role::Ingest);
        (is_ingest(0) && is_ingest(1)).then_some(targets)
    })
    .await;
    let address = Some(targets[0].address.clone());
    let send = run_with_timeout("a receipt", bank.send(&prepared));
    match fault {
        PathFault::BlackHole => {
            link.state.lock().black_hole_address = address;
            send.await
        }
        PathFault::BlackHoleDuringCall => {
            let start_black_hole = async {
                let has_sent_block = async || link.state.lock().sent_bytes > 300_000;
                wait_until("the first block", has_sent_block).await;
                link.state.lock().black_hole_address = address;
                // The upload also moves once the connection has timed out, which is too late.
                sleep(Duration::from_secs(10)).await;
            };
            tokio::select! {
                result = send => result,
                () = start_black_hole => panic!("the upload stays on a path that drops large packets"),
            }
        }
        PathFault::Congestion => {
            link.state.lock().congested_addresses.extend(address);
            send.await
        }
        PathFault::CongestionAfterMove => {
            link.state.lock().blocked_addresses.extend(address);
            link.state.lock().congested_addresses.insert(targets[1].address.clone());
            send.await
        }
        PathFault::RepeatedCongestion => {
            let addresses = targets[..2].iter().map(|it| it.address.clone());
            link.state.lock().congested_addresses.extend(addresses);
            send.await
        }
    }
    .unwrap();
    let body_length = prepared.load_submission().await.unwrap().body.len();
    let state = link.state.lock();
    let sent_bytes = match fault {
        // A closed tunnel still sends its buffer, so the paths count separately.
        PathFault::RepeatedCongestion => (state.congested_addresses.iter())
            .filter_map(|address| state.bytes_by_address.get(address).copied())
            .fold(0, usize::max),
        _ => state.congested_bytes,
    };
    assert!(
        sent_bytes < body_length,
        "{sent_bytes} bytes took that path"
    );
    cluster.assert_no_exits();
}

/// A proxy sends its buffer even if the bank has closed the tunnel, and that competes with the resumed upload.
#[tokio::test]
async fn outage_leaves_no_more_bytes_in_a_proxy_than_a_resumption_allows_for() {
    const DIMENSION: usize = 2_000_000;
    let mut setup = Setup::new(3, 0);
    setup.dimension = DIMENSION;
    let allowed_bytes =
        setup.settings.min_upload_rate as usize * BASE_BODY_WINDOW.as_secs() as usize;
    let cluster = Cluster::start(setup).await;
    cluster.open_round().await;
    let link = BankLink::start().await;
    let proxy = BufferingProxy::start(link.address).await;
    let mut config = link.load_config(
        &cluster
            .nodes
            .get_directory()
            .get_bank_config_path(BankId(1)),
    );
    config.proxy = Some(proxy.address.into());
    let bank = Bank::open(&config).unwrap();
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![1_i16; DIMENSION]).await.unwrap();
    link.schedule_outage(600_000);
    tokio::select! {
        result = bank.send(&prepared) => panic!("the upload passed the outage: {result:?}"),
        () = link.wait_for_outage() => {}
    }
    let buffered_bytes = proxy.received_bytes.load(Relaxed) - link.state.lock().sent_bytes;
    assert!(
        buffered_bytes <= allowed_bytes,
        "the proxy buffers {buffered_bytes} bytes; expected at most {allowed_bytes}"
    );
}
