//! Open bugs of tasks and of their orders.

use super::*;

#[test]
#[should_panic(expected = "known issue: every bank reads the name")]
fn known_issue_grant_keeps_the_name_of_a_task_private() {
    const NAME: &str = "confidential-task";
    let mut cluster = Cluster::configure(&create_consortium(4));
    let is_disclosed = |cluster: &Cluster| {
        let bytes = encoding::encode(&cluster.state.operator_chain.list_public_orders());
        bytes.windows(NAME.len()).any(|it| it == NAME.as_bytes())
    };
    let task = create_task(&cluster.state, NAME);
    (cluster.operate(Operation::CreateTask.to_task(Some(&task)))).unwrap();
    assert!(!is_disclosed(&cluster));
    let grant = Grant {
        role: OperatorRole::Reader,
        site: None,
        tasks: Some([NAME.to_owned()].into()),
    };
    (cluster.operate(Operation::SetOperator(create_operator_key(9), grant))).unwrap();
    assert!(
        !is_disclosed(&cluster),
        "known issue: every bank reads the name"
    );
}

#[test]
#[should_panic(expected = "known issue: the eviction drops rounds")]
fn known_issue_eviction_keeps_the_rounds_that_a_lower_retention_has_yet_to_expire() {
    let mut cluster = Cluster::configure(&create_consortium(4));
    let configure = |retained_rounds| {
        Operation::Configure(RoundSettings {
            retained_rounds,
            ..create_settings()
        })
    };
    cluster.operate(configure(12)).unwrap();
    for _ in 0..3 {
        cluster.advance();
        cluster.accept_banks(0..2);
        cluster.publish();
    }
    let count_kept = |state: &ClusterState| evict_in_chain(state, HACKED).archive.len();
    assert_eq!(count_kept(&cluster.state), 3);
    cluster.operate(configure(1)).unwrap();
    assert_eq!(cluster.state.archive.len(), 3);
    assert!(
        count_kept(&cluster.state) == 3,
        "known issue: the eviction drops rounds"
    );
}

#[test]
#[should_panic(expected = "known issue: refused orders fill the state")]
fn known_issue_refused_orders_have_a_quota() {
    let mut cluster = Cluster::configure(&create_consortium(4));
    for _ in 0..600 {
        let (description, cause) = ("x".repeat(60_000), String::new());
        (cluster.operate(Operation::RecordRefusal { description, cause })).unwrap_err();
    }
    // Twice the quota of the orders that take effect.
    let is_limited = cluster.state.encode().len() < 32 << 20;
    assert!(is_limited, "known issue: refused orders fill the state");
}
