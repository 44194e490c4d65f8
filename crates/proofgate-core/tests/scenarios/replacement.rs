//! Rollbacks and other replacements of the model.

use std::{convert::Infallible, sync::Arc};

use proofgate_core::{signer::*, state::*, *};

use crate::support::{cluster::Cluster, *};

fn create_change(cluster: &Cluster, content: u8) -> ModelChange {
    ModelChange {
        state: create_model_state(0, &content),
        dimension: DIMENSION as u64,
        source_round: None,
        ended_round: cluster.state.certificates.len() as u64,
    }
}

fn order_change(cluster: &mut Cluster, change: ModelChange) {
    cluster.operate(Operation::ReplaceModel(change)).unwrap();
}

/// Returns a paused cluster that has aborted round 1.
fn create_paused_cluster() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.operate(Operation::Pause).unwrap();
    cluster.request_abort();
    cluster.advance();
    cluster
}

/// Returns why a signer with an empty record does not sign the certificate in `state`.
fn find_denial(state: &ClusterState) -> Option<Denial> {
    let mut signer = create_signer(CoordinatorId(3), &create_consortium(3), Record::default());
    let Ok(output) = signer.sign_logged(state).sync(|_| Ok::<_, Infallible>(()));
    let is_signed =
        (output.signatures.iter()).any(|(subject, _)| matches!(subject, Subject::Abort(_)));
    assert_eq!(is_signed, output.denial.is_none());
    output.denial
}

fn edit_certificate(state: &mut ClusterState) -> &mut Certificate {
    &mut state
        .round
        .as_mut()
        .unwrap()
        .certificate
        .as_mut()
        .unwrap()
        .statement
}

#[test]
fn latest_order_waits_for_the_round_and_counts_toward_no_limit() {
    let (mut cluster, consortium) = (Cluster::start(), create_consortium(3));
    let round_limit = Some(1);
    cluster.operate(Operation::Resume { round_limit }).unwrap();
    let [superseded, mut change] = [1, 2].map(|content| create_change(&cluster, content));
    change.dimension += 1;
    order_change(&mut cluster, superseded);
    order_change(&mut cluster, change);
    let own = cluster.state.clone();
    assert!(
        own.list_public_blobs()
            .any(|blob| blob == change.state.optimizer_state)
    );
    cluster.accept_banks(0..2);
    cluster.publish();

    assert!(cluster.get_certificate(1).get_publication().is_some());
    assert_eq!(cluster.get_certificate(2).state, change.state);
    let announcement = &cluster.get_round().announcement.statement;
    assert_eq!(
        (
            announcement.round,
            announcement.base,
            announcement.plan.dimension
        ),
        (3, change.state, DIMENSION + 1)
    );
    assert_eq!(cluster.state.find_pending_replacement(), None);
    cluster.state.check_snapshot(&consortium, &own).unwrap();
}

#[test]
fn order_is_refused_unless_a_round_could_train_its_model() {
    let mut cluster = Cluster::start();
    let valid = create_change(&cluster, 1);
    for (change, expected) in [
        (
            ModelChange {
                dimension: 0,
                ..valid
            },
            "0 trained coordinates",
        ),
        (
            ModelChange {
                ended_round: 1,
                ..valid
            },
            "round 1 has not ended",
        ),
    ] {
        let error = cluster
            .operate(Operation::ReplaceModel(change))
            .unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn signer_and_snapshot_take_only_the_ordered_model() {
    let (mut cluster, consortium) = (create_paused_cluster(), create_consortium(3));
    let change = create_change(&cluster, 1);
    order_change(&mut cluster, change);
    assert_eq!(find_denial(&cluster.state), None);
    cluster.state.verify_evidence(&consortium).unwrap();

    let forgeries: [fn(&mut Certificate); 3] = [
        |certificate| certificate.state = create_model_state(0, &2),
        |certificate| {
            let mut replacement = certificate.get_replacement().unwrap();
            replacement.dimension += 1;
            certificate.result = RoundResult::Aborted(AbortReason::ModelReplaced(replacement));
        },
        |certificate| {
            certificate.result = RoundResult::Aborted(AbortReason::DataLost { lost_count: 1 })
        },
    ];
    for forge in forgeries {
        let mut forged = cluster.state.clone();
        forge(edit_certificate(&mut forged));
        assert_eq!(find_denial(&forged), Some(Rule::AbortKeepsModel.into()));
        forged.verify_evidence(&consortium).unwrap_err();
    }
    let mut skipped = cluster.state.clone();
    let round = skipped.round.as_mut().unwrap();
    (round.phase, round.certificate) = (Phase::Open, None);
    let error = skipped.verify_evidence(&consortium).unwrap_err();
    assert!(error.to_string().contains("replacement"), "{error}");
}

#[test]
fn signer_carries_out_an_order_once() {
    let mut cluster = create_paused_cluster();
    let change = create_change(&cluster, 1);
    order_change(&mut cluster, change);
    cluster.advance();
    assert!(cluster.state.round.is_none());
    let round_limit = None;
    cluster.operate(Operation::Resume { round_limit }).unwrap();
    cluster.advance();
    cluster.accept_banks(0..2);
    cluster.publish();

    let (mut forged, first) = (cluster.state.clone(), cluster.get_certificate(2));
    let round = forged.round.as_mut().unwrap();
    let repeated = (round.announcement.statement).to_certificate(first.state, first.result.clone());
    (round.phase, round.certificate) = (Phase::Aborted, Some(Endorsed::new(repeated)));
    assert_eq!(find_denial(&forged), Some(Rule::AbortKeepsModel.into()));
    // The leader also hides the first replacement.
    Arc::make_mut(&mut forged.certificates[1]).statement.result =
        cluster.get_certificate(1).result.clone();
    assert_eq!(find_denial(&forged), Some(Rule::AbortKeepsModel.into()));
}

#[test]
fn warm_up_counts_from_the_first_round_of_the_model() {
    let (mut cluster, consortium) = (create_paused_cluster(), create_consortium(3));
    let mut settings = create_settings();
    settings.training.optimizer = proofgate_model::OptimizerKind::FedAvgM;
    settings.training.version = Some(2);
    let version_2 = settings.training.clone();
    cluster.operate(Operation::Configure(settings)).unwrap();
    // Rounds 2 and 7 load a model. Round 9 restores round 4, the second of its model.
    for (source_round, expected) in [
        (None, &[0.0, 0.0, 0.0, 0.5][..]),
        (None, &[0.0]),
        (Some(4), &[0.0, 0.5]),
    ] {
        let change = ModelChange {
            source_round,
            ..create_change(&cluster, 1)
        };
        order_change(&mut cluster, change);
        cluster.advance();
        let round_limit = Some(expected.len() as u64);
        cluster.operate(Operation::Resume { round_limit }).unwrap();
        cluster.advance();
        for &expected_momentum in expected {
            let (state, announcement) =
                (&cluster.state, &cluster.get_round().announcement.statement);
            let proofgate_model::Optimizer::FedAvgM { momentum, .. } = announcement.plan.optimizer
            else {
                panic!("expected fedavgm in {:?}", announcement.plan);
            };
            assert_eq!(momentum, expected_momentum, "round {}", announcement.round);
            let orders = state.operator_chain.get_orders();
            RoundOrders::verify(
                &consortium,
                &state.committees,
                orders,
                &state.certificates,
                announcement,
            )
            .unwrap();
            cluster.request_abort();
            cluster.advance();
        }
    }
    // Version 3 counts the same rounds, but only if they were published.
    let version_3 = proofgate_model::TrainingSettings::default();
    let list_model_rounds = |cluster: &Cluster, settings| {
        let certificates = &cluster.state.certificates;
        Vec::from_iter((1..=12).map(|round| derive_model_round(&[], certificates, round, settings)))
    };
    assert_eq!(list_model_rounds(&cluster, &version_3), [1; 12]);
    for round in [1, 3, 4, 5, 6, 8, 10, 11] {
        crate::weights::insert_report(&mut cluster, round);
    }
    let expected = [1, 2, 1, 2, 3, 4, 5, 1, 2, 3, 4, 5];
    assert_eq!(list_model_rounds(&cluster, &version_3), expected);
    assert_eq!(list_model_rounds(&cluster, &version_2), expected);
}

#[test]
fn model_that_is_loaded_with_an_optimizer_state_keeps_its_momentum() {
    let assert_momentum = |cluster: &Cluster, momentum| {
        let expected = proofgate_model::Optimizer::FedAvgM {
            learning_rate: 1.0,
            momentum,
        };
        assert_eq!(
            cluster.get_round().announcement.statement.plan.optimizer,
            expected
        );
    };
    let settings = RoundSettings {
        training: Default::default(),
        ..create_settings()
    };
    let mut cluster = Cluster::configure(&create_consortium(4));
    cluster.operate(Operation::Configure(settings)).unwrap();
    let (state, dimension) = (create_model_state(0, &[1_u8; 16]), DIMENSION as u64);
    cluster
        .operate(Operation::LoadModel { state, dimension })
        .unwrap();
    cluster.advance();
    assert_momentum(&cluster, 0.5);
    for (state, momentum) in [(create_model_state(0, &1_u8), 0.0), (state, 0.5)] {
        let change = ModelChange {
            state,
            ..create_change(&cluster, 0)
        };
        order_change(&mut cluster, change);
        cluster.request_abort();
        cluster.advance();
        assert_momentum(&cluster, momentum);
    }
}

/// An optimizer state does not say how many rounds it has had.
#[test]
#[should_panic(expected = "known issue: the momentum starts early")]
fn known_issue_loaded_state_of_a_first_round_continues_the_warm_up() {
    let get_optimizer =
        |cluster: &Cluster| cluster.get_round().announcement.statement.plan.optimizer;
    let settings = RoundSettings {
        training: Default::default(),
        ..create_settings()
    };
    let mut cluster = Cluster::start();
    cluster.operate(Operation::Configure(settings)).unwrap();
    cluster.accept_banks(0..2);
    cluster.publish();
    let expected = get_optimizer(&cluster);
    let mut change = create_change(&cluster, 0);
    change.state = cluster.state.certificates[0].statement.state;
    order_change(&mut cluster, change);
    cluster.request_abort();
    cluster.advance();
    assert_eq!(
        get_optimizer(&cluster),
        expected,
        "known issue: the momentum starts early"
    );
}

#[test]
fn prior_training_counts_until_another_model_is_loaded() {
    let settings = RoundSettings {
        training: Default::default(),
        ..create_settings()
    };
    let mut cluster = Cluster::configure(&create_consortium(4));
    cluster.operate(Operation::Configure(settings)).unwrap();
    let prior = PriorTraining {
        model: cluster.state.model.unwrap().0.model.hash,
        round_count: 7,
        step_gain: 2.0,
        weights: Some(proofgate_model::NormSummary {
            median: 0.2,
            bound: 0.3,
        }),
        statistics: None,
    };
    let other = PriorTraining {
        model: compute_hash(&0),
        ..prior
    };
    cluster
        .operate(Operation::ContinueTraining(other))
        .unwrap_err();
    cluster.operate(Operation::ContinueTraining(prior)).unwrap();
    let (state, training) = (&cluster.state, &cluster.state.settings.training);
    let orders = state.operator_chain.get_orders();
    assert_eq!(
        derive_prior_training(orders, &[], (1, prior.model), training, 2),
        prior
    );

    cluster.advance();
    let plan = &cluster.get_round().announcement.statement.plan;
    let expected = proofgate_model::Optimizer::FedAvgM {
        learning_rate: 1.0,
        momentum: 0.5,
    };
    assert_eq!(plan.optimizer, expected);
    assert!((plan.get_l2_bound() - 0.3).abs() < 1e-9);
    cluster
        .operate(Operation::ContinueTraining(prior))
        .unwrap_err();

    let reason = "test".into();
    cluster
        .operate(Operation::Abort { round: 1, reason })
        .unwrap();
    cluster.advance();
    cluster
        .operate(Operation::ReplaceModel(create_change(&cluster, 1)))
        .unwrap();
    let reason = "test".into();
    cluster
        .operate(Operation::Abort { round: 2, reason })
        .unwrap();
    cluster.advance();
    let state = &cluster.state;
    let (orders, training) = (state.operator_chain.get_orders(), &state.settings.training);
    let count_rounds = |round| derive_model_round(orders, &state.certificates, round, training);
    assert_eq!([2, 4].map(count_rounds), [8, 1]);
}
