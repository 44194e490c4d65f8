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
