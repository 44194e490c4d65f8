//! Only the first order of a long proposal carries its steps.

use super::*;

#[test]
fn abbreviated_proposal_authorizes_only_the_next_step_of_the_whole_one() {
    let mut cluster = Cluster::new(create_shared_consortium());
    let steps = Vec::from_iter((1..=129).map(configure_retention));
    let (proposal, other) = (
        cluster.propose(&steps, &[1, 2]),
        cluster.propose(&steps, &[1, 2]),
    );
    let mut log_step = |index: usize, approvals: Approvals| {
        let mut order = cluster.sign_order(1, &steps[index], None).statement;
        order.approvals = Some(approvals);
        cluster.log_order(sign_as(get_operator(1), order))
    };
    let (abbreviated, refused) = (
        proposal.to_approvals(1),
        Err(AuthorityError::NotTheNextStep),
    );
    assert_eq!(abbreviated.proposal.steps, []);
    assert_eq!(log_step(0, abbreviated.clone()), refused);
    log_step(0, proposal.to_approvals(0)).unwrap();
    for index in [0, 2] {
        assert_eq!(log_step(index, abbreviated.clone()), refused);
    }
    assert_eq!(log_step(1, other.to_approvals(1)), refused);
    let (mut prolonged, mut unapproved) = (abbreviated.clone(), abbreviated.clone());
    prolonged.proposal.expiry_unix_s += 1;
    assert_eq!(log_step(1, prolonged), refused);
    unapproved.signatures.pop_last();
    assert!(matches!(
        log_step(1, unapproved),
        Err(AuthorityError::TooFewApprovals { .. })
    ));
    log_step(1, abbreviated.clone()).unwrap();
    log_step(2, proposal.to_approvals(0)).unwrap();
    log_step(3, abbreviated.clone()).unwrap();
    assert_eq!(
        proposal.list_remaining(&cluster.state.operator_chain),
        &steps[4..]
    );

    let withdrawal = Operation::WithdrawApproval(proposal.compute_id());
    cluster.order_alone(2, &withdrawal).unwrap();
    let authority = cluster.state.get_authority();
    assert_eq!(authority.list_approvers(&abbreviated), [get_operator(1)]);
}
