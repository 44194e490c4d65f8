//! What the log of actions says about aborts.

use super::*;

#[test]
fn dismissed_abort_keeps_its_error_after_an_approved_one() {
    let mut cluster = Cluster::new(create_shared_consortium());
    let setup = list_setup_operations(create_settings(), 4);
    let proposal = cluster.propose(&setup, &[1, 2]);
    (0..setup.len()).for_each(|index| cluster.apply_step(1, &proposal, index).unwrap());
    let (state, log) = (cluster.state.clone(), Vec::new());
    let mut rounds = support::cluster::Cluster { state, log };
    rounds.advance();
    rounds.accept_banks(0..4);
    rounds.close();
    cluster.state = rounds.state;
    let coordinator = CoordinatorId(3);
    let mut signer = create_signer(coordinator, &cluster.consortium, Record::default());
    drop(signer.sign_seal(&cluster.state).unwrap());

    let (round, reason) = (1, String::new());
    let abort = Operation::Abort { round, reason };
    cluster.order_alone(1, &abort).unwrap();
    let output = signer.sign_logged(&cluster.state).sync(|_| Ok::<_, ()>(()));
    let signatures = output.unwrap().signatures;
    let objection = Command::Endorse {
        coordinator,
        signatures,
    };
    cluster.state.apply(objection, &mut Changes::default());
    cluster.order_approved(&[2, 1], &abort).unwrap();
    let records = cluster.state.list_operation_records();
    let errors = Vec::from_iter(records[setup.len()..].iter().map(|it| it.error.clone()));
    assert_eq!(
        errors,
        [Some(OperationError::AbortDismissed(1).to_string()), None]
    );
}
