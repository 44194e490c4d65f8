//! A coordinator follows an eviction of which it has no record, after the approvals have expired.

use std::{fs, time::Duration};

use crate::{
    approvals::{approve, propose, start_shared_cluster},
    support::{assert_contains, parse_principal, wait_until},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restart_with_expired_approvals_is_installed_once_two_peers_offer_it() {
    let (cluster, [first, second, ..]) = start_shared_cluster().await;
    let [peer, restored, evicted] =
        ["coordinator-2", "coordinator-3", "coordinator-4"].map(parse_principal);
    let shell = cluster.get_node_shell(restored);
    cluster.kill_node(restored);
    shell.run_script("mkdir backup; cp -a data identity backup");
    cluster.start_node(restored).unwrap();
    cluster.kill_node(evicted);
    let output = approve(&second, &propose(&first, "evict coordinator-4"));
    assert_contains(&output, "done: evict coordinator 4");

    cluster.kill_node(restored);
    let source = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/faults/shift_wall_clock.c"
    );
    shell.run_script(&format!(
        "rm -r data identity; mv backup/* .
        cc -shared -fPIC '{source}' -o shift_wall_clock.so"
    ));
    // A proposal lasts for 7 days at most.
    let offset = Duration::from_secs(8 * 86_400);
    shell.write_file("offset", offset.as_secs().to_string());
    for (name, file_name) in [
        ("LD_PRELOAD", "shift_wall_clock.so"),
        ("WALL_CLOCK_OFFSET_FILE", "offset"),
    ] {
        cluster.set_environment(restored, name, shell.directory.join(file_name).to_str());
    }
    cluster.kill_node(peer);
    cluster.start_node(restored).unwrap();
    let log_path = cluster.get_directory().get_node(restored).get_log_path();
    wait_until("the offer of one peer is refused", async || {
        let log = fs::read_to_string(&log_path).unwrap();
        (log.lines()).any(|it| it.contains("cannot follow a restart") && it.contains("expired"))
    })
    .await;
    cluster.start_node(peer).unwrap();
    wait_until("the restored coordinator votes", async || {
        let status = cluster.get_status(restored).await;
        status.is_ok_and(|it| it.is_ready && it.voters.len() == 3)
    })
    .await;
}
