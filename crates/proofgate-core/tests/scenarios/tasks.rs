//! Further tasks. The simulation of evictions runs their rounds.

use std::sync::Arc;

use proofgate_core::{signer::*, state::*, *};

use crate::support::{cluster::*, *};

/// Returns a paused cluster whose task `wire` lacks only the subset keys of its round 1.
fn configure_task() -> (Cluster, NamedTask) {
    let mut cluster = Cluster::configure(&create_consortium(3));
    cluster.operate(Operation::Pause).unwrap();
    // A restored cluster starts with such an order.
    let revoked_key = get_public_key(&derive_key(BankId(99), 0));
    (cluster.operate(Operation::RevokeKeys([revoked_key].into()))).unwrap();
    let task = create_task(&cluster.state, "wire");
    for operation in list_task_operations(&task, create_settings(), 3) {
        cluster.operate(operation).unwrap();
    }
    cluster
        .state
        .verify_evidence(&create_consortium(3))
        .unwrap();
    (cluster, task)
}

#[test]
fn submission_is_valid_in_one_task_and_only_from_its_banks() {
    let (mut cluster, task) = configure_task();
    cluster
        .operate(Operation::Resume { round_limit: None })
        .unwrap();
    cluster.advance();
    let foreign = cluster.prepare_valid(0);
    cluster.run_task(task.id, |task| {
        task.advance();
        crate::assert_matches!(task.submit(&foreign), Some(Refusal::Malformed { .. }));
        let outsider = task.prepare_valid(3);
        crate::assert_matches!(task.submit(&outsider), Some(Refusal::UnknownBank { .. }));
        task.accept_banks(0..2);
        task.publish();
    });
    assert_eq!(cluster.state.tasks[&task.id].certificates.len(), 1);
    assert_eq!(cluster.get_round().ledger, Ledger::default());
}

#[test]
fn one_of_several_orders_opens_a_round() {
    let (mut cluster, task) = configure_task();
    cluster
        .operate(Operation::Pause.to_task(Some(&task)))
        .unwrap();
    let open_round = |cluster: &mut Cluster, first_round, value| {
        let change = Some(AttachmentChange {
            settings: [("value".into(), Some(SettingValue::Integer(value)))].into(),
            ..AttachmentChange::default()
        });
        let operation = Operation::OpenRounds {
            first_round,
            round_count: 1,
            change,
        };
        cluster.operate(operation.to_task(Some(&task)))
    };
    let expect_refusal = |round| Err(OperationError::RoundTaken(round).to_string());
    assert_eq!(open_round(&mut cluster, 2, 1), expect_refusal(2));
    assert_eq!(open_round(&mut cluster, 1, 2), Ok(()));
    assert_eq!(open_round(&mut cluster, 1, 3), expect_refusal(1));
    cluster.run_task(task.id, Cluster::advance);
    assert_eq!(open_round(&mut cluster, 1, 4), expect_refusal(1));
    let attachments = cluster.state.tasks[&task.id]
        .operator_chain
        .derive_attachments();
    assert_eq!(attachments.settings["value"], SettingValue::Integer(2));
    assert_eq!(open_round(&mut cluster, 2, 5), Ok(()));

    // An eviction derives the remaining rounds from the orders.
    let consortium = create_consortium(3);
    cluster.state.verify_evidence(&consortium).unwrap();
    let transcript = cluster.state.tasks[&task.id].to_transcript(true);
    let restored = ClusterState::restore(&consortium.to_task(task.id), &[&transcript]);
    assert_eq!(restored.round_limit, Some(1));
}

#[test]
fn committee_change_awaits_the_last_round_of_a_finished_task() {
    let (mut cluster, task) = configure_task();
    cluster.run_task(task.id, Cluster::advance);
    (cluster.operate(Operation::FinishTask.to_task(Some(&task)))).unwrap();
    let replace = |old, new| Operation::ReplaceCoordinator {
        old: CoordinatorId(old),
        new: create_member(new),
    };
    cluster.operate(replace(1, 4)).unwrap();
    cluster.apply(create_ready_report(&cluster.state, CoordinatorId(4)));
    cluster.advance();
    assert!(cluster.state.has_task_without(CoordinatorId(4)));
    let expected = OperationError::TaskBehindCommittee("wire".into());
    assert_eq!(cluster.operate(replace(2, 5)), Err(expected.to_string()));
    cluster.run_task(task.id, |task| {
        task.accept_banks(0..2);
        task.publish();
    });
    cluster.operate(replace(2, 5)).unwrap();
}

/// The coordinator has confirmed a revocation while the task's signer was not open, and has then lost its log.
#[test]
fn signer_of_a_task_signs_no_round_without_an_order_of_the_default_record() {
    let (mut stale, task) = configure_task();
    let mut confirmed = Cluster {
        state: stale.state.clone(),
        log: stale.log.clone(),
    };
    confirmed
        .operate(Operation::Revoke(BankId(2).into()))
        .unwrap();
    let consortium = create_consortium(3).to_task(task.id);
    let create = |record| {
        create_signer(CoordinatorId(3), &consortium, Record::default()).with_order_record(record)
    };
    let [earlier, latest] = [&stale, &confirmed]
        .map(|cluster| Arc::new(OrderRecord::default().extend(&cluster.state).unwrap()));
    let is_signed = |record: &Arc<OrderRecord>, cluster: &Cluster| {
        let unsynced = create(Some(record.clone())).sign_logged(&cluster.state.tasks[&task.id]);
        let Ok(output) = unsynced.sync(|_| Ok::<_, std::convert::Infallible>(()));
        !output.signatures.is_empty()
    };
    stale.run_task(task.id, Cluster::offer_keys);
    assert!(is_signed(&earlier, &stale) && !is_signed(&latest, &stale));
    // The leader logs the order after the round has opened.
    stale.apply(confirmed.log.last().unwrap().clone());
    assert!(is_signed(&earlier, &stale) && !is_signed(&latest, &stale));
}

/// A lying leader delivers the order in a snapshot, where no check of the log refuses it.
#[test]
fn no_replay_takes_an_order_that_resumes_a_finished_task() {
    let consortium = create_consortium(3);
    let is_replayed = |first: Operation, view: fn(&Consortium, TaskId) -> Consortium| {
        let (mut cluster, task) = configure_task();
        cluster.operate(first.to_task(Some(&task))).unwrap();
        let resume = Operation::Resume { round_limit: None }.to_task(Some(&task));
        let mut orders = cluster.state.operator_chain.get_orders().to_vec();
        orders.push(sign_as(OPERATOR, create_order(&cluster.state, 9_999, resume)).into());
        OrderedState::replay(
            &view(&consortium, task.id),
            &cluster.state.committees,
            &orders,
        )
        .is_ok()
    };
    for view in [
        |cluster: &Consortium, _| cluster.clone(),
        Consortium::to_task,
    ] {
        assert!(is_replayed(Operation::Pause, view));
        assert!(!is_replayed(Operation::FinishTask, view));
    }
}

#[test]
fn further_tasks_share_one_copy_of_the_orders_of_others() {
    let (mut cluster, _) = configure_task();
    let card = create_task(&cluster.state, "card");
    (cluster.operate(Operation::CreateTask.to_task(Some(&card)))).unwrap();
    cluster.operate(Operation::Pause).unwrap();
    let applied = cluster.state;
    let decoded = ClusterState::decode(applied.encode().into()).unwrap();
    let transcript = applied.to_cluster_transcript(true);
    let restored = ClusterState::restore(&create_consortium(3), &[&transcript]);
    for state in [applied, decoded, restored] {
        let views = Vec::from_iter(
            state
                .tasks
                .values()
                .map(|it| it.operator_chain.get_orders()),
        );
        for (index, order) in state.operator_chain.get_orders().iter().enumerate() {
            let is_shared = Arc::ptr_eq(&views[0][index], &views[1][index]);
            assert_eq!(
                is_shared,
                order.statement.operation.split_task().0.is_none()
            );
        }
    }
}
