//! The live page in a browser, against real clusters.

use proofgate_core::{BankId, Principal, Role, RoundSettings};
use proofgate_model::TrainingSettings;
use proofgate_sim::workload::Topology;

use crate::{
    history::run_mixed_round,
    support::{
        DIMENSION, STEP, assert_contains,
        browser::Browser,
        cluster::{TestCluster, create_long_settings, create_settings},
        fetch_path, parse_principal, wait_until,
    },
};

const MARKUP: &str = "<img src=x onerror=alert(1)>";
const PHONE_WIDTH: u32 = 360;

fn get_url(cluster: &TestCluster, node: Principal) -> String {
    format!("http://{}/", cluster.get_monitor_address(node))
}

/// Checks that no part of the page, such as the reason of an abort, lies beyond the right edge.
async fn check_phone_layout(browser: &mut Browser) {
    let script = format!(
        "[...document.querySelectorAll('body *')]
            .filter((element) => element.getBoundingClientRect().right > {PHONE_WIDTH})
            .map((element) => element.outerHTML.slice(0, 100)).join('\\n')"
    );
    assert_eq!(browser.evaluate_script(&script).await, "");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs chromium on PATH"]
async fn a_fresh_page_explains_rounds_and_banks_on_a_phone() {
    let cluster = TestCluster::start_minimal(RoundSettings {
        retained_rounds: 2,
        training: TrainingSettings::default(),
        ..create_settings()
    })
    .await;
    run_mixed_round(&cluster).await;
    cluster.configure_rounds(&create_long_settings());
    let (bank, mut browser) = (
        cluster.open_bank(BankId(1)).unwrap(),
        Browser::start().await,
    );
    let url = get_url(&cluster, parse_principal("coordinator-1"));
    browser.set_width(PHONE_WIDTH).await;
    browser.open_page(url.clone()).await;
    for (number, step) in [(2, STEP), (3, -STEP)] {
        cluster.open_round().await;
        let round = bank.await_round(number).await.unwrap();
        bank.submit(&round, vec![step; DIMENSION]).await.unwrap();
        browser
            .wait_for_text(
                ".counter",
                &[
                    "Receipts 1 of 5 banks",
                    &format!("Refusals 0 in round {number}"),
                ],
            )
            .await;
        browser.wait_for_text("#accepted.accepted", &["1"]).await;
        if number == 2 {
            browser
                .wait_for_text("#health.accepted", &["healthy"])
                .await;
            browser
                .wait_for_text("#reasons", &["Round 2 None Round 1 body_missing 1 late 1"])
                .await;
        }
        cluster.run_operator(&format!(
            "abort {number} --reason '{MARKUP} {}'",
            "x".repeat(200)
        ));
        bank.await_round_result(&round).await.unwrap();
    }

    // The log no longer retains round 1.
    browser.open_page("about:blank".into()).await;
    browser.open_page(url.clone()).await;
    browser
        .wait_for_text(
            "#accepted.void, #accepted-note",
            &["1 void: the round was aborted"],
        )
        .await;
    browser
        .wait_for_text(
            "#health.pending, #problems",
            &["degraded", "Round 3 was aborted"],
        )
        .await;
    let aborted_row = format!("2 aborted 1 void 0 – operator-1: {MARKUP}");
    browser
        .wait_for_text("#rounds", &[&aborted_row, "1 published 2 2 "])
        .await;
    browser
        .wait_for_text("#trends-note", &["rounds 1 to 3"])
        .await;
    browser
        .wait_for_text(
            "figure:has(circle) figcaption",
            &["Participation 0%", "Time to close", "Clipped share"],
        )
        .await;
    check_phone_layout(&mut browser).await;
    assert_eq!(browser.evaluate_script("document.images.length").await, 0);

    let look_up = "const { bank, round } = document.forms.lookup;
        [bank.value, round.value] = ['bank-4', '1']; bank.form.requestSubmit()";
    browser.evaluate_script(look_up).await;
    browser
        .wait_for_text(
            "#bank",
            &[
                "Bank 4 in round 1",
                "late the header arrived after the deadline",
            ],
        )
        .await;
    browser
        .wait_for_text("#detail", &["Round 1 published", "Receipts 2 of 5 (40%)"])
        .await;
    browser
        .wait_for_text(
            "#groups",
            &["2 included", "Banks 1–2", "1 body_missing", "1 absent"],
        )
        .await;
    check_phone_layout(&mut browser).await;
    for (fragment, selector, expected) in [
        ("bank=1", "#bank", "Round 2 void the update was accepted"),
        ("bank=38&round=1", "#bank", "not_enrolled"),
        ("round=3", "#detail", MARKUP),
        ("round=9", "#detail", "This round has not opened"),
    ] {
        browser.open_page(format!("{url}#{fragment}")).await;
        browser.wait_for_text(selector, &[expected]).await;
        check_phone_layout(&mut browser).await;
    }
    assert_eq!(browser.evaluate_script("document.images.length").await, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs chromium on PATH"]
async fn the_page_shows_dead_nodes_a_stall_and_alarms() {
    let cluster = TestCluster::create(2, 0, create_long_settings())
        .start_nodes()
        .await;
    cluster.open_round().await;
    let leader = cluster.wait_for_leader().await.unwrap();
    let mut followers = cluster.list_nodes(Role::Coordinator);
    followers.retain(|&node| node != leader);
    let (node, mut browser) = (followers[0], Browser::start().await);
    let fetch_metrics = || fetch_path(cluster.get_monitor_address(node), "/metrics");
    browser.open_page(get_url(&cluster, node)).await;
    browser
        .wait_for_text("#health.accepted, #node-count", &["healthy", "5 of 5 up"])
        .await;

    // After a restart of every coordinator, no leader has ever heard from the dead nodes.
    cluster.kill_nodes();
    browser
        .wait_for_text(
            "#health.refused, #problems",
            &["unreachable", "does not answer"],
        )
        .await;
    for node in [node, followers[1], parse_principal("verifier-1")] {
        cluster.start_node(node).unwrap();
    }
    let down = format!("Down: {leader}, verifier-2.");
    browser
        .wait_for_text(
            "#health.pending, #problems, #node-count",
            &["degraded", &down, "3 of 5 up"],
        )
        .await;
    assert_contains(&fetch_metrics(), "node_up{node=\"verifier-2\"} 0.0\n");

    cluster.kill_node(followers[1]);
    let stall = [
        "stalled",
        "1 of 3 coordinators are reachable: rounds stall without 2",
    ];
    browser
        .wait_for_text("#health.refused, #problems", &stall)
        .await;
    browser
        .wait_for_text("#round", &["Stalled round time has stopped"])
        .await;
    let dead = format!("{} site {} down", followers[1], followers[1].id);
    browser
        .wait_for_text("#nodes", &[&dead, "verifier-1 site 2001 unknown"])
        .await;
    assert_contains(&fetch_metrics(), "node_up{node=\"verifier-1\"} NaN\n");
    let status = cluster.operator_shell.run_script("proofgate status");
    assert_contains(&status, "rounds  stalled");
    browser
        .wait_for_text(
            "#alarms",
            &[&format!(
                "no_leader {node}: round 1: no leader has answered"
            )],
        )
        .await;

    cluster.start_node(leader).unwrap();
    browser
        .wait_for_text("#round, #health.refused", &["to the deadline", "alarm"])
        .await;
    browser
        .open_page(get_url(&cluster, parse_principal("verifier-1")))
        .await;
    browser
        .wait_for_text("#identity, #alarms", &["verifier-1 no_leader verifier-1"])
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs chromium on PATH"]
async fn an_open_page_keeps_its_rounds_with_their_delays_and_reasons() {
    const REASON: &str = "डेटा में त्रुटि ข้อมูลผิดพลาด";
    let cluster = TestCluster::start_minimal(RoundSettings {
        retained_rounds: 1,
        ..create_settings()
    })
    .await;
    let url = get_url(&cluster, parse_principal("coordinator-1"));
    let mut browser = Browser::start().await;
    browser.open_page(url.clone()).await;
    run_mixed_round(&cluster).await;
    let delay = "for the upload of bank 3, which is silent";
    browser
        .wait_for_text("#rounds", &["published 2 2", delay])
        .await;

    // The tab polls nothing while rounds end, as in the background, and then gets a history without round 1.
    let intercept_requests = "const fetchPath = window.fetch; window.isPolling = false;
        window.fetch = async (path, options) => {
            if (!window.isPolling) throw new Error('offline');
            const response = await fetchPath(path, options);
            if (!path.startsWith('rounds.json')) return response;
            return Response.json((await response.json()).filter((round) => round.round > 1));
        }";
    browser.evaluate_script(intercept_requests).await;
    cluster.configure_rounds(&create_long_settings());
    cluster.open_round().await;
    let output = cluster.run_operator(&format!("abort 2 --reason '{REASON}'"));
    for text in [
        output,
        cluster.run_operator("log"),
        cluster
            .operator_shell
            .run_script("proofgate status --round 2"),
    ] {
        assert_contains(&text, REASON);
    }
    cluster.run_operator("rollback 1");
    cluster.run_operator("rollback 0");
    browser.evaluate_script("window.isPolling = true").await;
    let expected = [
        "rolled the model back to round 0",
        "rolled the model back to round 1",
        REASON,
        "published 2 2",
    ];
    browser.wait_for_text("#rounds", &expected).await;
    browser.wait_for_text("#health", &["healthy"]).await;
    browser.save_screenshot("history").await;
    browser.open_page(format!("{url}#round=1")).await;
    browser.wait_for_text("#delays", &[delay]).await;
    browser.save_screenshot("delays").await;

    // Alarms last 15 minutes, so the test adds old ones to the node's real status.
    let add_alarms = "const fetchStatus = window.fetch;
        const createAlarm = (kind, age_s) => (_, id) => ({ kind, age_s, node: `ingest-${id}`, message: 'a message' });
        window.fetch = async (path, options) => {
            const response = await fetchStatus(path, options);
            if (!path.startsWith('status.json')) return response;
            const alarms = [['no_leader', 400], ['disk_error', 5]].flatMap((pair) => Array.from({ length: 20 }, createAlarm(...pair)));
            return Response.json({ ...await response.json(), alarms });
        }";
    browser.evaluate_script(add_alarms).await;
    browser.set_width(PHONE_WIDTH).await;
    let expected = [
        "disk_error ingest-0",
        "on 19 more nodes",
        "39 more alarms: disk_error, no_leader",
    ];
    browser.wait_for_text("#alarms, #folded", &expected).await;
    let top = browser
        .evaluate_script("document.querySelector('main').offsetTop")
        .await;
    assert!(top.as_u64().unwrap() < 400, "{top}");
    check_phone_layout(&mut browser).await;
    browser.save_screenshot("alarms").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs chromium on PATH"]
async fn the_page_states_unlogged_refusals_and_an_early_abort_truthfully() {
    const REASON: &str = r#"the "first" try"#;
    let cluster = TestCluster::start_minimal(create_settings()).await;
    run_mixed_round(&cluster).await;
    let mut browser = Browser::start().await;
    let url = get_url(&cluster, parse_principal("coordinator-1"));
    browser.open_page(url).await;
    let note = "round 1, without 1 late or otherwise unlogged";
    browser.wait_for_text("#arrivals-note", &[note]).await;

    cluster.configure_rounds(&create_long_settings());
    cluster.open_round().await;
    cluster.run_operator(&format!("abort 2 --reason '{REASON}'"));
    browser.wait_for_text("#problems", &[REASON]).await;
    browser
        .wait_for_text("#trends-note", &["rounds 1 to 2"])
        .await;
    browser
        .wait_for_text("figcaption", &["Time to close –"])
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs chromium on PATH"]
async fn an_open_page_gets_the_rounds_that_its_coordinator_has_missed() {
    let cluster = TestCluster::start_minimal(RoundSettings {
        retained_rounds: 1,
        ..create_long_settings()
    })
    .await;
    let (node, mut browser) = (parse_principal("coordinator-1"), Browser::start().await);
    browser.open_page(get_url(&cluster, node)).await;
    browser.wait_for_text("#health", &["healthy"]).await;
    // The first answers after the restart lack the missed rounds, as while the coordinator copies them.
    let withhold_rounds = "const fetchPath = window.fetch; let withheldCount = 0;
        window.fetch = async (path, options) => {
            const response = await fetchPath(path, options);
            return path.startsWith('rounds.json') && withheldCount++ < 2 ? Response.json([]) : response;
        }";
    cluster.kill_node(node);
    browser.wait_for_text("#health", &["unreachable"]).await;
    browser.evaluate_script(withhold_rounds).await;
    let reasons = [1, 2, 3, 4].map(|round| format!("reason-{round}"));
    for reason in &reasons {
        let round = cluster.open_round().await;
        cluster.run_operator(&format!("abort {round} --reason {reason}"));
    }
    cluster.start_node(node).unwrap();
    let expected = reasons.each_ref().map(String::as_str);
    browser.wait_for_text("#rounds", &expected).await;
    let script = "[...document.querySelectorAll('#rounds tr:not(.note) td:nth-child(2)')]
        .filter((cell) => /\\d/.test(cell.textContent)).length";
    let has_times = async || browser.evaluate_script(script).await == reasons.len();
    wait_until("the end time of each round", has_times).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs chromium on PATH"]
async fn the_page_shows_a_drained_voter_that_is_down_and_a_leader_without_a_majority() {
    let topology = Topology {
        coordinators: 4,
        ..Topology::default()
    };
    let cluster = TestCluster::from_topology(topology, create_long_settings());
    let cluster = cluster.start_nodes().await;
    let [node, drained] = ["coordinator-1", "coordinator-3"].map(parse_principal);
    cluster.run_operator(&format!("drain {drained}"));
    cluster.run_operator("evict coordinator-4");
    cluster.open_round().await;
    let mut browser = Browser::start().await;
    browser.open_page(get_url(&cluster, node)).await;
    browser.wait_for_text("#nodes", &["drained"]).await;
    browser.wait_for_text("#round", &["to the deadline"]).await;

    cluster.kill_node(drained);
    let problems = [
        "stalled",
        "Fewer than a majority of the committee are up",
        "coordinator-3",
    ];
    browser.wait_for_text("#health, #problems", &problems).await;
    browser
        .wait_for_text("#round", &["Stalled round time has stopped"])
        .await;
    browser
        .wait_for_text("#nodes", &["coordinator-3 site 3 down"])
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs chromium on PATH"]
async fn alarms_and_commands_name_their_task() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    crate::tasks::write_task_files(&cluster.operator_shell, &create_long_settings());
    cluster.run_operator(crate::tasks::CREATE_WIRE);
    cluster.run_operator("task finish wire");
    let mut browser = Browser::start().await;
    let url = get_url(&cluster, parse_principal("coordinator-1"));
    browser.open_page(format!("{url}?task=wire")).await;
    browser.wait_for_text("#remaining", &["Finished"]).await;
    let link = browser.evaluate_script("document.getElementById('status-link').href");
    assert_eq!(link.await, format!("{url}status.json?task=wire"));
    let script = r#"(async () => {
        const [overview, details] = await Promise.all(["./overview.js", "./details.js"].map((path) => import(path)));
        const alarm = { node: "coordinator-1", kind: "metric_worsened", message: "auc", age_s: 0 };
        overview.renderAlarms([alarm, { ...alarm, task: "wire" }]);
        const status = { phase: "open", times: {}, delays: [], accepted_count: 0, bank_count: 1 };
        details.renderRoundDetail(8, { status, groups: [] }, 8);
        return ["alarms", "groups"].map((id) => document.getElementById(id).textContent).join();
    })()"#;
    let text = browser.evaluate_script(script).await.to_string();
    assert_contains(&text, "coordinator-1, task wire: auc");
    assert_contains(&text, "proofgate status --round 8 --task wire");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs chromium on PATH"]
async fn the_page_explains_an_unknown_task_and_an_impossible_bank() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let url = get_url(&cluster, parse_principal("coordinator-1"));
    let mut browser = Browser::start().await;
    browser.open_page(format!("{url}?task=cash")).await;
    browser.wait_for_text("#health", &["unknown task"]).await;
    browser
        .wait_for_text("#problems a", &["default task"])
        .await;
    browser.open_page(format!("{url}#bank=9999999999")).await;
    browser
        .wait_for_text("#bank-outcomes", &["at most 4294967295"])
        .await;
}
