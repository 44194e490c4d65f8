//! A state that another node sends is believed only as far as signed statements support it.

use std::sync::Arc;

use proofgate_core::{state::*, *};

use crate::support::{cluster::*, *};

type Step<'a> = (&'a str, &'a dyn Fn(&mut Cluster));
type Forgery<'a> = (&'a str, &'a dyn Fn(&mut ClusterState));

/// Returns a state with two published rounds, and receipts in the third.
fn create_state() -> ClusterState {
    let mut cluster = Cluster::start();
    for _ in 0..2 {
        cluster.accept_banks(0..2);
        cluster.publish();
    }
    cluster.accept_banks(0..2);
    cluster.state
}

fn assert_refused(state: &ClusterState, own: &ClusterState, forgeries: &[Forgery]) {
    let consortium = create_consortium(3);
    state.check_snapshot(&consortium, own).unwrap();
    for (expected, forge) in forgeries {
        let mut forged = state.clone();
        forge(&mut forged);
        let error = forged.check_snapshot(&consortium, own).expect_err(expected);
        assert!(
            error.to_string().contains(expected),
            "expected {expected:?}, found {error}"
        );
    }
}

fn get_round(state: &mut ClusterState) -> &mut Round {
    state.round.as_mut().unwrap()
}

fn get_roster(state: &mut ClusterState) -> &mut Roster {
    Arc::make_mut(&mut state.roster)
}

fn get_announcement(state: &mut ClusterState) -> &mut Endorsed<Announcement> {
    Arc::make_mut(&mut get_round(state).announcement)
}

#[test]
fn coordinator_with_an_empty_disk_refuses_what_nobody_signed() {
    let operator_abort = AbortReason::Operator {
        operator: OPERATOR,
        reason: String::new(),
    };
    let other_members = || (2..=4).map(create_member).collect::<Vec<_>>();
    let forgeries: &[Forgery] = &[
        ("committees", &|state| {
            state.committees = CommitteeChain::new(&create_consortium(4))
        }),
        ("invalid signature", &|state| {
            Arc::make_mut(&mut state.certificates[1])
                .statement
                .announcement = Digest::default()
        }),
        ("order of certificates", &|state| {
            state.certificates.swap(0, 1)
        }),
        ("model", &|state| {
            state.model.as_mut().unwrap().0.model.hash = Digest::default()
        }),
        ("model", &|state| state.model.as_mut().unwrap().1 += 1),
        ("operators' keys", &|state| {
            state.operator_chain = OperatorChain::default()
        }),
        ("roster", &|state| _ = get_roster(state).banks.pop_last()),
        ("settings", &|state| {
            state.settings.min_participants = Some(1_000)
        }),
        ("nodes", &|state| state.registry = Arc::default()),
        ("revocations", &|state| {
            _ = get_roster(state)
                .exclusions
                .revoked_principals
                .insert(CoordinatorId(2).into())
        }),
        ("revocations", &|state| {
            let key = state.roster.banks[&BankId(0)].key;
            get_roster(state).exclusions.revoked_keys.insert(key);
        }),
        ("revocations", &|state| {
            let key = state.operator_chain.get_key(OPERATOR).unwrap();
            get_roster(state).exclusions.revoked_keys.insert(key);
        }),
        ("revocations", &|state| {
            let key = create_member(2).signing_key;
            get_roster(state).exclusions.revoked_keys.insert(key);
        }),
        ("roster", &|state| {
            let enrollment = get_roster(state).banks.get_mut(&BankId(3));
            enrollment.unwrap().first_round = u64::MAX
        }),
        ("next committee", &|state| {
            state.next_members = Some(other_members())
        }),
        ("next committee", &|state| {
            let latest = state.committees.get_latest().clone();
            state.next_committee = Some(Endorsed::new(Committee {
                members: other_members(),
                ..latest
            }))
        }),
        ("retained rounds", &|state| _ = state.archive.pop_back()),
        ("archived round", &|state| {
            Arc::make_mut(state.archive.back_mut().unwrap()).ledger = Ledger::default()
        }),
        ("order of rounds", &|state| state.archive.swap(0, 1)),
        ("round settings", &|state| {
            Arc::make_mut(&mut state.archive[0]).settings.retain_proofs ^= true
        }),
        ("record of operations", &|state| {
            Arc::make_mut(&mut state.operations[0]).id = Digest([7; 32])
        }),
        ("fold", &|state| {
            let round = get_round(state);
            let unsigned = Endorsed::new(CheckedFold {
                announcement: round.announcement.statement.compute_digest(),
                submissions: CheckedFold::hash_submissions(&[]),
                fold: Fold {
                    participant_count: 0,
                    masked_sum: create_blob(&0),
                },
            });
            round.checked_fold = Some(unsigned.into())
        }),
        ("counts", &|state| {
            get_round(state).fold = Some(Fold {
                participant_count: 3,
                masked_sum: create_blob(&0),
            })
        }),
        ("invalid signature", &|state| {
            let announcement = get_announcement(state).clone();
            let result = RoundResult::Aborted(AbortReason::DataLost { lost_count: 1 });
            let statement = &announcement.statement;
            get_round(state).certificate = Some(Endorsed {
                statement: statement.to_certificate(statement.base, result),
                signatures: announcement.signatures.into_iter().take(1).collect(),
            })
        }),
        ("its round", &|state| {
            get_announcement(state).statement.round += 1
        }),
        ("round settings", &|state| {
            get_round(state).settings.retained_rounds += 1
        }),
        ("invalid signature", &|state| {
            get_announcement(state).statement.duration_ms += 1
        }),
        ("abort", &|state| {
            get_round(state).abort_request = Some(AbortRequest {
                reason: operator_abort.clone(),
                consents: Default::default(),
            })
        }),
        ("result", &|state| {
            let announcement = get_announcement(state).statement.clone();
            let result = RoundResult::Aborted(operator_abort.clone());
            get_round(state).certificate = Some(Endorsed::new(
                announcement.to_certificate(announcement.base, result),
            ))
        }),
    ];
    assert_refused(
        &create_state(),
        &ClusterState::new(&create_consortium(3)),
        forgeries,
    );
}

#[test]
fn unsigned_announcement_must_follow_from_the_settings() {
    let mut state = Cluster::start().state;
    get_announcement(&mut state).signatures.clear();
    let forgeries: &[Forgery] = &[
        ("announcement", &|state| {
            get_announcement(state).statement.min_participants += 1
        }),
        ("announcement", &|state| {
            get_announcement(state).statement.bank_count -= 1
        }),
        ("announcement", &|state| {
            get_announcement(state).statement.duration_ms += 1
        }),
        ("announcement", &|state| {
            get_announcement(state).statement.plan.squared_norm_bound += 1
        }),
        ("announcement", &|state| {
            get_announcement(state).statement.base.model.hash = Digest::default()
        }),
    ];
    assert_refused(&state, &ClusterState::new(&create_consortium(3)), forgeries);
}

#[test]
fn round_has_only_the_banks_and_the_settings_of_the_latest_orders() {
    let (consortium, mut cluster) = (create_consortium(3), Cluster::start());
    // The stranger's key is listed as revoked, like that of a bank which was revoked during the round.
    let (stranger, enrolled) = (BankId(BANK_COUNT), cluster.state.roster.clone());
    let key = get_public_key(&derive_key(stranger, 0));
    let enrollment = Enrollment {
        key,
        first_round: 1,
    };
    let mut forged = Cluster {
        state: cluster.state.clone(),
        ..Cluster::start()
    };
    Arc::make_mut(&mut forged.state.roster)
        .banks
        .insert(stranger, enrollment);
    forged.process(stranger.0, proofs::ProofKind::Valid(0));
    forged.state.roster = enrolled;
    Arc::make_mut(&mut forged.state.roster)
        .exclusions
        .revoked_keys
        .insert(key);
    let error = forged
        .state
        .check_snapshot(&consortium, &cluster.state)
        .unwrap_err();
    assert!(error.to_string().contains("participants"), "{error}");

    let older_head = cluster.state.operator_chain.get_head();
    cluster
        .operate(Operation::Resume { round_limit: None })
        .unwrap();
    let own = cluster.state.clone();
    cluster.accept_banks(0..2);
    cluster.publish();
    get_announcement(&mut cluster.state).signatures.clear();
    let forge = |state: &mut ClusterState| {
        get_announcement(state).statement.operator_chain = Some(older_head)
    };
    assert_refused(&cluster.state, &own, &[("the effect of orders", &forge)]);
}

#[test]
fn genuine_older_state_discards_nothing() {
    let mut cluster = Cluster::start();
    let steps: &[Step] = &[
        ("receipts", &|cluster| _ = cluster.accept_banks(0..2)),
        ("certificates", &|cluster| cluster.publish()),
        ("orders", &|cluster| {
            cluster.operate(Operation::Pause).unwrap()
        }),
    ];
    for (expected, step) in steps {
        let older = cluster.state.clone();
        step(&mut cluster);
        let own = &cluster.state;
        assert_refused(own, own, &[(expected, &|state| *state = older.clone())]);
    }
    let own = &cluster.state;
    assert_refused(
        own,
        own,
        &[("round limit", &|state| state.round_limit = None)],
    );
}

#[test]
fn snapshot_keeps_the_rounds_that_raised_settings_retain() {
    let mut cluster = Cluster::start();
    let settings = RoundSettings {
        retained_rounds: 4,
        ..create_settings()
    };
    cluster.operate(Operation::Configure(settings)).unwrap();
    for _ in 0..4 {
        cluster.accept_banks(0..2);
        cluster.publish();
    }
    let own = cluster.state.clone();
    cluster.accept_banks(0..2);
    cluster.publish();
    let drop_oldest = |state: &mut ClusterState| _ = state.archive.pop_front();
    assert_refused(&cluster.state, &own, &[("retained rounds", &drop_oldest)]);
}

#[test]
fn completed_or_cancelled_committee_change_admits_no_further_member() {
    let (old, new) = (CoordinatorId(1), create_member(4));
    for operation in [
        Operation::AddCoordinator(new.clone()),
        Operation::ReplaceCoordinator {
            old,
            new: new.clone(),
        },
    ] {
        let mut cluster = Cluster::start();
        cluster.operate(operation).unwrap();
        let (mut cancelled, members) = (cluster.state.clone(), cluster.state.next_members.clone());
        let cluster_id = cluster.state.committees.get_latest().cluster_id;
        cluster.apply(Command::ReportReady(sign_as(
            new.id,
            Readiness { cluster_id },
        )));
        cluster.accept_banks(0..2);
        cluster.publish();
        let latest = cluster.state.committees.get_latest();
        assert_eq!(Some(&latest.members), members.as_ref());
        let add_accomplice = |state: &mut ClusterState| {
            state.next_members = Some([&latest.members[..], &[create_member(9)]].concat())
        };
        let own = &cluster.state;
        assert_refused(own, own, &[("next committee", &add_accomplice)]);

        let revocation = create_operate_command(&cancelled, 999, Operation::Revoke(new.id.into()));
        cancelled.apply(revocation, &mut Changes::default());
        let revive =
            |state: &mut ClusterState| state.next_committee = Some(Endorsed::new(latest.clone()));
        assert_refused(&cancelled, &cancelled, &[("cancellation", &revive)]);
    }
}

#[test]
fn no_round_opens_while_the_operator_has_paused() {
    let mut cluster = Cluster::configure(&create_consortium(3));
    cluster.operate(Operation::Pause).unwrap();
    let own = cluster.state.clone();
    cluster.state.round_limit = Some(1);
    cluster.offer_keys();
    let open_round = |state: &mut ClusterState| *state = cluster.state.clone();
    assert_refused(&own, &own, &[("opening of a round", &open_round)]);
}

/// The leader has shown one replica a log with other acceptances than those that the signers certified.
#[test]
fn forked_ledger_is_never_archived_and_blocks_no_eviction() {
    let consortium = create_consortium(3);
    let [mut signed, mut forked] = [0..2, 1..4].map(|banks| {
        let mut cluster = Cluster::start();
        cluster.accept_banks(banks);
        cluster.close();
        cluster
    });
    let before = signed.state.clone();
    signed.publish();
    let certificate = Endorsed::clone(&signed.state.certificates[0]);
    forked.apply_to_round(RoundCommand::Publish(certificate.clone().into()));
    assert!(forked.state.certificates.is_empty());

    let certified = Transcript {
        certificates: vec![certificate.into()],
        ..Transcript::default()
    };
    let [before, forked] = [before, forked.state].map(|state| state.to_transcript(true));
    for (transcripts, archived_count) in
        [(&[&certified, &before][..], 1), (&[&certified, &forked], 0)]
    {
        let restored = ClusterState::restore(&consortium, transcripts);
        let restored = evict_in_chain(&restored, CoordinatorId(1));
        restored.verify_evidence(&consortium).unwrap();
        assert_eq!(
            (restored.certificates.len(), restored.archive.len()),
            (1, archived_count)
        );
    }
}

#[test]
fn newcomer_of_an_upgraded_cluster_believes_no_state_without_the_charter() {
    let mut consortium = create_consortium(3);
    let mut charter = Endorsed::new(consortium.get_charter().unwrap());
    charter.statement.first_round = 1;
    for id in [1, 2].map(CoordinatorId) {
        let signature = sign_as(id, charter.statement.clone()).signature;
        charter.signatures.insert(id, signature);
    }
    (consortium.participant_floor, consortium.operators) = (None, Vec::new());
    let own = ClusterState::new(&consortium);
    let mut forged = own.clone();
    forged.registry = Cluster::start().state.registry;
    forged.check_snapshot(&consortium, &own).unwrap();

    consortium.upgrade = Some(charter);
    let error = forged.check_snapshot(&consortium, &own).unwrap_err();
    assert!(error.to_string().contains("the charter"), "{error}");
}

#[test]
fn eviction_takes_effect_only_through_a_restart_that_keeps_every_certificate() {
    let (consortium, own) = (create_consortium(3), create_state());
    let order = create_order(&own, usize::MAX, Operation::Evict(CoordinatorId(1)));
    let (mut logged, mut changes) = (own.clone(), Changes::default());
    logged.apply(
        Command::Operate(sign_as(OPERATOR, order).into()),
        &mut changes,
    );
    assert_eq!((logged.get_epoch(), changes.violations.len()), (0, 1));
    let create_restart = |state: &ClusterState, signer| {
        let bytes = state.encode();
        let order = RestartOrder {
            epoch: 1,
            state: Digest::compute(&bytes),
            voters: [2, 3].map(CoordinatorId).into(),
        };
        Restart {
            order: sign_as(signer, order),
            state: bytes.into(),
        }
    };
    let restored = evict_in_chain(&own, CoordinatorId(1));
    let restart = create_restart(&restored, OPERATOR);
    let state = restart.verify(&consortium, &own).unwrap();
    assert!(state.roster.is_revoked(CoordinatorId(1).into()) && state.round.is_none());

    let record =
        create_signer(CoordinatorId(2), &consortium, Default::default()).summarize_record();
    let responder = eviction::Responder {
        consortium: &consortium,
        state: &own,
        record: &record,
        restart_epoch: 0,
        is_suspended: true,
    };
    let unknown = create_restart(&restored, Principal::new(Role::Operator, 99));
    let mut outdated = restart.clone();
    outdated.order.statement.epoch = 0;
    for (offered, other, expected) in [
        (&restart, &unknown, true),
        (&unknown, &restart, false),
        (&unknown, &unknown, true),
        (&outdated, &outdated, false),
    ] {
        let other_orders = std::slice::from_ref(&other.order);
        assert_eq!(
            responder.needs_restart(&offered.order, other_orders),
            expected
        );
    }
    // A state that the order does not name is not decoded.
    let mut replayed = restart.clone();
    replayed.state = vec![0xff].into();

    let older = create_restart(
        &evict_in_chain(&Cluster::start().state, CoordinatorId(1)),
        OPERATOR,
    );
    let mut shaped = restored.clone();
    (get_roster(&mut shaped).exclusions.drained_nodes).insert(get_ingest(1));
    for (forged, expected) in [
        (
            create_restart(&restored, CoordinatorId(1).into()),
            "not pinned",
        ),
        (create_restart(&shaped, OPERATOR), "supports its state"),
        (
            Restart {
                order: older.order.clone(),
                ..restart
            },
            "restart order",
        ),
        (replayed, "restart order"),
        (older, "lacks certificates"),
    ] {
        let error = forged.verify(&consortium, &own).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

/// Signers would sign any number of them, and an eviction keeps every batch that a majority has signed.
#[test]
fn snapshot_holds_no_empty_batch() {
    use proofgate_core::protobuf::Convert;
    let own = create_state();
    let mut message = schema::ClusterState::from_value(&own);
    let ledger = message.round.as_mut().unwrap().ledger.as_mut().unwrap();
    let (mut batch, index) = (ledger.batches[0].clone(), ledger.batches.len() as u32);
    let signed: Endorsed<AcceptanceBatch> = batch.endorsed.into_value().unwrap();
    batch.endorsed = Convert::from_value(&Endorsed::new(AcceptanceBatch {
        index,
        leaf_count: 0,
        root: AcceptanceTree::build([]).get_root(),
        ..signed.statement
    }));
    batch.leaves.clear();
    ledger.batches.push(batch);
    ledger.unsigned_batches.push(index);
    let padded: ClusterState = message.into_value().unwrap();
    let error = padded.check_snapshot(&create_consortium(3), &own);
    let error = error.unwrap_err().to_string();
    assert!(error.contains("acceptances"), "{error}");
}

/// Returns a paused state whose round 1 is open although it has its signed certificate, and a header for that round.
fn forge_open_certified_round() -> (Cluster, Submission) {
    let mut cluster = Cluster::start();
    cluster.operate(Operation::Pause).unwrap();
    cluster.request_abort();
    let (mut forged, submission) = (cluster.state.clone(), cluster.prepare_valid(0));
    cluster.advance();
    get_round(&mut forged).certificate = cluster.state.archive[0].certificate.clone();
    get_round(&mut forged).phase = Phase::Open;
    cluster.state = forged;
    (cluster, submission)
}

#[test]
fn phase_that_contradicts_the_certificate_is_refused() {
    let (cluster, _) = forge_open_certified_round();
    let own = Cluster::start().state;
    let checked = cluster.state.check_snapshot(&create_consortium(3), &own);
    assert!(checked.unwrap_err().to_string().contains("phase"));
}

/// Release 0.3 may have stored such a snapshot.
#[test]
fn header_for_an_archived_open_round_changes_nothing() {
    let (mut cluster, submission) = forge_open_certified_round();
    cluster.apply_to_round(RoundCommand::Deadline);
    let archived = cluster.state.clone();
    assert!(archived.round.is_none());
    cluster.submit(&submission);
    assert_eq!(cluster.state, archived);
}

#[test]
fn snapshot_moves_a_coordinator_only_as_ordered() {
    let (mut cluster, id) = (Cluster::start(), CoordinatorId(2));
    let taken = create_member(1).address;
    assert!(
        cluster
            .operate(Operation::MoveCoordinator(id, taken))
            .is_err()
    );
    cluster
        .operate(Operation::MoveCoordinator(id, "new.example:1".into()))
        .unwrap();
    let redirect = |state: &mut ClusterState| {
        let mut members = state.committees.get_latest().members.clone();
        members[1].address = "other.example:1".into();
        state.next_members = Some(members);
    };
    assert_refused(
        &cluster.state,
        &cluster.state,
        &[("next committee", &redirect)],
    );
    cluster.accept_banks(0..2);
    cluster.publish();
    let latest = cluster.state.committees.get_latest();
    assert_eq!(
        (latest.version, &*latest.members[1].address),
        (1, "new.example:1")
    );
    assert_refused(
        &cluster.state,
        &cluster.state,
        &[("next committee", &redirect)],
    );
}
