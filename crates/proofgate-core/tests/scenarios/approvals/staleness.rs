//! Proposals that later orders have outdated.

use super::*;

fn create_bank_key(bank: u32, generation: u32) -> PublicKey {
    get_public_key(&derive_key(BankId(bank), generation))
}

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::new(create_shared_consortium());
    (cluster.order_approved(&[1, 2], &create_enrollment([1, 2]))).unwrap();
    cluster
}

/// Proposes `operation`, and has `later` take effect. Returns the check of the proposal, which must equal that of its order.
fn check_after(operation: &Operation, later: &[Operation]) -> Result<(), AuthorityError> {
    let mut cluster = start_cluster();
    let proposal = cluster.propose(std::slice::from_ref(operation), &[1, 2]);
    for operation in later {
        cluster.order_approved(&[2, 3], operation).unwrap();
    }
    let result = cluster.state.get_authority().check_proposal(&proposal, 0);
    let approvals = Some(&proposal.approvals);
    assert_eq!(result, cluster.state.check_new_order(operation, approvals));
    result
}

#[test]
fn proposal_is_superseded_once_its_subject_has_changed() {
    let revocation = Operation::Revoke(BankId(1).into());
    let rotate = |generation| Operation::RotateKey(BankId(1), create_bank_key(1, generation));
    let enroll = |bank, generation| {
        Operation::Enroll(vec![(BankId(bank), create_bank_key(bank, generation))])
    };
    let (old, new) = (CoordinatorId(4), create_member(5));
    let registration = Registration {
        key: get_public_key(&derive_key(get_ingest(9), 0)),
        site: SiteId(4),
    };
    for (operation, later) in [
        (rotate(1), vec![revocation.clone(), enroll(1, 2)]),
        (revocation.clone(), vec![revocation.clone(), enroll(1, 2)]),
        (revocation.clone(), vec![rotate(2)]),
        (
            enroll(3, 1),
            vec![enroll(3, 2), Operation::Revoke(BankId(3).into())],
        ),
        (Operation::AddCoordinator(new.clone()), vec![EVICTION]),
        (
            Operation::AddCoordinator(new.clone()),
            vec![Operation::Revoke(old.into())],
        ),
        (Operation::ReplaceCoordinator { old, new }, vec![EVICTION]),
        (
            Operation::Register(vec![(get_ingest(9), registration)]),
            vec![EVICTION],
        ),
        (
            Operation::Resume { round_limit: None },
            vec![Operation::Pause],
        ),
    ] {
        let result = check_after(&operation, &later);
        assert_eq!(result, Err(AuthorityError::Superseded), "{operation}");
    }
    for (operation, later) in [
        (enroll(1, 2), vec![revocation.clone()]),
        (
            revocation.clone(),
            vec![enroll(3, 0), Operation::Revoke(BankId(2).into()), EVICTION],
        ),
        (rotate(1), vec![enroll(3, 0)]),
    ] {
        assert_eq!(check_after(&operation, &later), Ok(()), "{operation}");
    }
}

#[test]
fn coordinator_is_not_added_beside_a_vacant_seat() {
    let (mut cluster, addition) = (start_cluster(), Operation::AddCoordinator(create_member(5)));
    assert_eq!(cluster.state.check_new_order(&addition, None), Ok(()));
    cluster.order_approved(&[1, 2], &EVICTION).unwrap();
    let expected = Err(AuthorityError::VacantSeat(CoordinatorId(4).into()));
    assert_eq!(cluster.state.check_new_order(&addition, None), expected);
}

/// Release 0.5 has applied such orders.
#[test]
fn stored_order_of_a_superseded_proposal_still_replays() {
    let mut cluster = start_cluster();
    let revocation = Operation::Revoke(BankId(1).into());
    let proposal = cluster.propose(&[revocation], &[1, 2]);
    let rotation = Operation::RotateKey(BankId(1), create_bank_key(1, 1));
    cluster.order_approved(&[2, 3], &rotation).unwrap();
    assert_eq!(cluster.apply_step(1, &proposal, 0), Ok(()));
}
