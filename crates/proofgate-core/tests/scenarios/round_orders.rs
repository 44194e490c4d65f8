//! What the operators' chain implies for one round.

use proofgate_core::{state::*, *};

use crate::support::{cluster::*, *};

fn verify_orders(
    cluster: &Cluster,
    announcement: &Announcement,
) -> Result<Option<RoundOrders>, OrdersError> {
    let (state, consortium) = (&cluster.state, create_consortium(3));
    let orders = state.operator_chain.get_orders();
    RoundOrders::verify(
        &consortium,
        &state.committees,
        orders,
        &state.certificates,
        announcement,
    )
}

/// Returns the orders of round 1, of which `operation` follows the announcement.
fn operate_in_round(cluster: &mut Cluster, operation: Operation) -> RoundOrders {
    let announcement = cluster.get_round().announcement.statement.clone();
    cluster.operate(operation).unwrap();
    verify_orders(cluster, &announcement).unwrap().unwrap()
}

#[test]
fn only_a_round_before_the_upgrade_needs_no_order() {
    let cluster = Cluster::start();
    let mut consortium = create_consortium(3);
    consortium.upgrade = Some(Endorsed::new(Charter {
        first_round: 5,
        ..consortium.get_charter().unwrap()
    }));
    let errors = [4, 5, 6].map(|round| {
        let announcement = Announcement {
            round,
            operator_chain: None,
            ..cluster.get_round().announcement.statement.clone()
        };
        RoundOrders::verify(
            &consortium,
            &cluster.state.committees,
            &[],
            &[],
            &announcement,
        )
        .err()
    });
    let unknown_head = Some(OrdersError::UnknownHead);
    assert_eq!(errors, [None, unknown_head.clone(), unknown_head]);
}

#[test]
fn first_round_starts_from_the_loaded_model() {
    let cluster = Cluster::start();
    let mut announcement = cluster.get_round().announcement.statement.clone();
    announcement.base.model.hash = Digest::default();
    assert_eq!(
        verify_orders(&cluster, &announcement).err(),
        Some(OrdersError::UnorderedField("base"))
    );
}

#[test]
fn announcement_covers_its_head_and_no_later_order() {
    let mut cluster = Cluster::start();
    let order_count = cluster.state.operator_chain.get_orders().len();
    let orders = operate_in_round(&mut cluster, create_enrollment([9]));
    assert_eq!(orders.count_orders(), order_count);
    assert!(!orders.is_enrolled(BankId(9), get_public_key(&derive_key(BankId(9), 0))));
}

#[test]
fn bank_has_its_enrolled_key_or_a_rotated_one() {
    let get_key = |generation| get_public_key(&derive_key(BankId(0), generation));
    let mut cluster = Cluster::start();
    let orders = operate_in_round(&mut cluster, Operation::RotateKey(BankId(0), get_key(1)));
    assert_eq!(
        [(0, 0), (0, 1), (0, 2), (1, 1)]
            .map(|(bank, generation)| orders.is_enrolled(BankId(bank), get_key(generation))),
        [true, true, false, false]
    );
}

#[test]
fn abort_in_the_name_of_an_operator_needs_the_order_of_that_operator() {
    let mut cluster = Cluster::start();
    let (round, reason) = (1, "audit".to_owned());
    let orders = operate_in_round(&mut cluster, Operation::Abort { round, reason });
    let other = Principal::new(Role::Operator, 2);
    for (round, operator, reason, expected) in [
        (1, OPERATOR, "audit", true),
        (2, OPERATOR, "audit", false),
        (1, other, "audit", false),
        (1, OPERATOR, "other", false),
    ] {
        let reason = AbortReason::Operator {
            operator,
            reason: reason.into(),
        };
        assert_eq!(
            orders.is_abort_ordered(round, &reason),
            expected,
            "round {round}: {reason:?}"
        );
    }
    assert!(orders.is_abort_ordered(1, &AbortReason::DataLost { lost_count: 1 }));
}
