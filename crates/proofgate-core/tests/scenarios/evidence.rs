//! Commands whose evidence is forged, incomplete, or that of one site.

use std::sync::Arc;

use proofgate_core::{decision::*, state::*, *};

use crate::{
    assert_matches,
    support::{cluster::*, proofs::*, *},
};

const HOLDERS: [CoordinatorId; 3] = [CoordinatorId(1), CoordinatorId(2), CoordinatorId(3)];
/// A second verifier at the site of verifier 0.
const SIBLING: Principal = get_verifier(20);

/// Applies `command`, which must change nothing, and returns its violation.
#[track_caller]
fn expect_violation(cluster: &mut Cluster, command: Command) -> Violation {
    let before = cluster.state.clone();
    let violation = cluster.apply(command).violations.pop();
    assert!(cluster.state == before, "the command changed the state");
    violation.expect("the command is a violation")
}

/// Returns a cluster in which the submission of bank 0 is pending.
fn start_with_submission(kind: ProofKind) -> (Cluster, &'static Proof, Submission) {
    let mut cluster = Cluster::start();
    let site = cluster.state.registry.get_site(get_verifier(0)).unwrap();
    let sibling = create_registration(SIBLING, site.0);
    cluster.operate(Operation::Register(vec![sibling])).unwrap();
    let (proof, submission) = cluster.prepare(0, kind);
    cluster.submit(&submission);
    (cluster, proof, submission)
}

fn alter_evidence(decisions: &Decisions, change: impl FnOnce(&mut Evidence)) -> Command {
    let mut decisions = decisions.clone();
    change(Arc::make_mut(&mut decisions.evidence));
    Command::Round(1, RoundCommand::Decide(decisions))
}

#[test]
fn decision_needs_two_verdicts_that_share_no_site() {
    for kind in [ProofKind::Valid(0), ProofKind::OverBound] {
        let (mut cluster, proof, submission) = start_with_submission(kind);
        let (id, round) = (get_id(&submission), cluster.get_round().clone());
        let decisions = create_decisions(&cluster.state, &[(proof, id)]);
        let create_command = |pairs: &[(Principal, Principal)]| {
            let sign = |&(node, source)| {
                sign_verdicts(&round, node, vec![proof.create_verdict(id, source)])
            };
            alter_evidence(&decisions, |evidence| {
                evidence.verdicts = pairs.iter().map(sign).collect()
            })
        };
        let ([first, second], [copy, other_copy]) =
            ([0, 1].map(get_verifier), [0, 1].map(get_ingest));
        for pairs in [
            &[][..],
            &[(first, first)],
            &[(first, copy), (first, other_copy)],
            &[(first, first), (SIBLING, SIBLING)],
            &[(first, copy), (second, copy)],
            &[(first, first), (second, SIBLING)],
            &[(first, first), (second, get_ingest(99))],
        ] {
            let violation = expect_violation(&mut cluster, create_command(pairs));
            assert_eq!(violation, Violation::UnsupportedDecision(id), "{pairs:?}");
        }
        cluster.apply(create_command(&[(first, copy), (second, other_copy)]));
        assert_eq!(cluster.get_round().ledger.get_pending_count(), 0);
        let round = cluster.get_round();
        cluster.state.check_batch_evidence(round, 0).unwrap();
    }
}

#[test]
fn statements_must_be_signed_by_registered_nodes_for_this_round() {
    let (mut cluster, proof, submission) = start_with_submission(ProofKind::Valid(0));
    let decisions = create_decisions(&cluster.state, &[(proof, get_id(&submission))]);
    let statement = decisions.evidence.verdicts[0].statement.clone();
    let mut replace_verdicts = |signed: Signed<Verdicts>| {
        expect_violation(
            &mut cluster,
            alter_evidence(&decisions, |evidence| evidence.verdicts[0] = signed.into()),
        )
    };
    let forged = Signed::sign(
        statement.clone(),
        get_verifier(0),
        &derive_key(CoordinatorId(1), 0),
    );
    assert_matches!(replace_verdicts(forged), Violation::InvalidSignature { .. });
    assert_matches!(
        replace_verdicts(sign_as(get_verifier(99), statement.clone())),
        Violation::UnknownSigner(_)
    );
    let foreign = Verdicts {
        announcement: Digest::default(),
        ..statement
    };
    assert_matches!(
        replace_verdicts(sign_as(get_verifier(0), foreign)),
        Violation::WrongContext { .. }
    );
    let early = Command::Round(2, RoundCommand::Decide(decisions));
    assert_eq!(
        expect_violation(&mut cluster, early),
        Violation::UnopenedRound(2)
    );
}

#[test]
fn acceptance_needs_a_match_of_the_agreed_claims_by_a_holder_of_every_subset() {
    let (mut cluster, proof, submission) = start_with_submission(ProofKind::Valid(0));
    let decisions = create_decisions(&cluster.state, &[(proof, get_id(&submission))]);
    let unsupported = Violation::UnsupportedDecision(get_id(&submission));
    let mut alter_checks = |change: fn(&mut ClaimChecks)| {
        let command = alter_evidence(&decisions, |evidence| {
            let mut statement = evidence.claim_checks[0].statement.clone();
            change(&mut statement);
            evidence.claim_checks[0] = sign_as(evidence.claim_checks[0].signer, statement).into();
        });
        expect_violation(&mut cluster, command)
    };
    assert_eq!(alter_checks(|checks| _ = checks.subsets.pop()), unsupported);
    assert_eq!(
        alter_checks(|checks| checks.checks[0].claims = Digest::default()),
        unsupported
    );
    // One holder's mismatch neither accepts nor refuses.
    assert_eq!(
        alter_checks(|checks| checks.checks[0].mismatches = vec![0]),
        unsupported
    );
    // Coordinator 1 is not in subset 2.
    assert_eq!(
        alter_checks(|checks| checks.subsets.push(2)),
        Violation::UnknownSigner(CoordinatorId(1).into())
    );
}

#[test]
fn mismatch_that_no_second_holder_confirms_is_unverifiable() {
    for (holders, expected) in [
        (&HOLDERS[..], "mask_mismatch"),
        (&HOLDERS[..1], "unverifiable"),
    ] {
        let (mut cluster, proof, submission) = start_with_submission(ProofKind::WrongMask);
        let agreement = create_agreement(cluster.get_round(), proof, get_id(&submission));
        let decisions = decide_agreements(&cluster.state, vec![agreement], holders);
        cluster.apply_to_round(RoundCommand::Decide(decisions));
        assert_eq!(
            cluster.get_refusal(&submission).unwrap().get_reason(),
            expected
        );
    }
}

#[test]
fn holder_that_reports_a_false_mismatch_is_outvoted_and_named() {
    let (mut cluster, proof, submission) = start_with_submission(ProofKind::Valid(0));
    let round = cluster.get_round().clone();
    let announcement = round.announcement.statement.compute_digest();
    let agreements = vec![create_agreement(&round, proof, get_id(&submission))];
    let context = round.to_decision_context(&cluster.state.registry);
    let mut tally = ClaimTally::new(context.into(), agreements);
    for wave in 0..2 {
        assert!(tally.take_decisions(false).is_none(), "wave {wave}");
        for (holder, request) in tally.plan_requests(&HOLDERS) {
            let checks = request.check_claims(announcement, |_, _| Some(holder != HOLDERS[0]));
            tally
                .record(holder, sign_as(holder, checks.unwrap()))
                .unwrap();
        }
    }
    assert_eq!(tally.find_dispute().unwrap().1[1], HOLDERS[0].into());
    cluster.apply_to_round(RoundCommand::Decide(tally.take_decisions(false).unwrap()));
    assert_eq!(cluster.get_round().ledger.get_accepted_count(), 1);
}

#[test]
fn evidence_of_a_node_that_was_revoked_meanwhile_decides_nothing_and_blames_nobody() {
    let (mut cluster, proof, submission) = start_with_submission(ProofKind::Valid(0));
    let decisions = create_decisions(&cluster.state, &[(proof, get_id(&submission))]);
    cluster.operate(Operation::Revoke(get_verifier(1))).unwrap();
    assert_eq!(
        cluster
            .apply_to_round(RoundCommand::Decide(decisions))
            .violations,
        []
    );
    assert_eq!(cluster.get_round().ledger.get_pending_count(), 1);
}

#[test]
fn orders_need_an_operators_signature_and_the_head_of_the_chain() {
    let mut cluster = Cluster::start();
    let order = create_order(&cluster.state, 100, Operation::Pause);
    let coordinator_key = derive_key(CoordinatorId(1), 0);
    for signer in [
        OPERATOR,
        Principal::new(Role::Operator, 2),
        CoordinatorId(1).into(),
    ] {
        let forged = Signed::sign(order.clone(), signer, &coordinator_key);
        expect_violation(&mut cluster, Command::Operate(forged.into()));
    }
    let foreign = Order {
        cluster_id: Digest::default(),
        ..order.clone()
    };
    let violation = expect_violation(
        &mut cluster,
        Command::Operate(sign_as(OPERATOR, foreign).into()),
    );
    assert_matches!(violation, Violation::WrongContext { .. });

    // An order that was withheld, or that took effect before, is void once another has followed it.
    let resume = cluster
        .state
        .operator_chain
        .get_orders()
        .last()
        .unwrap()
        .clone();
    cluster
        .operate(Operation::Resume {
            round_limit: Some(7),
        })
        .unwrap();
    for stale in [sign_as(OPERATOR, order).into(), resume] {
        assert_eq!(cluster.apply(Command::Operate(stale)).violations, []);
        assert_eq!(cluster.state.round_limit, Some(7));
    }
}

#[test]
fn upgrade_needs_a_majority_and_happens_once() {
    let version_1 = Consortium {
        format_version: 1,
        participant_floor: None,
        operators: Vec::new(),
        ..create_consortium(3)
    };
    let mut cluster = Cluster::create_empty();
    cluster.state = ClusterState::new(&version_1);
    let pause = create_operate_command(&cluster.state, 100, Operation::Pause);
    assert_eq!(
        expect_violation(&mut cluster, pause),
        Violation::UnknownSigner(OPERATOR)
    );
    let create_upgrade = |state: &ClusterState, signers: &[CoordinatorId]| {
        let mut charter = Endorsed::new(Charter {
            first_round: 1,
            ..create_consortium(3).get_charter().unwrap()
        });
        for &id in signers {
            charter
                .signatures
                .insert(id, sign_as(id, charter.statement.clone()).signature);
        }
        let nodes = vec![create_registration(get_verifier(1), 1)];
        Operation::Upgrade(
            Upgrade::new(charter, nodes, &state.roster, state.settings.clone()).into(),
        )
    };
    let forged = create_operate_command(
        &cluster.state,
        101,
        create_upgrade(&cluster.state, &HOLDERS[..1]),
    );
    assert_eq!(
        expect_violation(&mut cluster, forged),
        Violation::UnknownSigner(OPERATOR)
    );
    let upgrade = create_upgrade(&cluster.state, &HOLDERS[..2]);
    cluster.operate(upgrade.clone()).unwrap();
    assert_eq!(
        cluster.state.registry.get_site(get_verifier(1)),
        Some(SiteId(1))
    );
    cluster.operate(Operation::Pause).unwrap();
    assert!(
        cluster
            .operate(upgrade)
            .unwrap_err()
            .contains("pinned already")
    );
}

#[test]
fn min_participants_defaults_to_half_of_the_roster_and_never_falls_below_the_floor() {
    for (floor, bank_count, expected) in [(1, 9, 5), (3, 4, 3)] {
        let mut cluster = Cluster::create_empty();
        cluster.state = ClusterState::new(&Consortium {
            participant_floor: Some(floor),
            ..create_consortium(3)
        });
        let create_settings = |min_participants| RoundSettings {
            min_participants,
            ..create_settings()
        };
        for operation in list_setup_operations(create_settings(None), bank_count) {
            cluster.operate(operation).unwrap();
        }
        let error = cluster.operate(Operation::Configure(create_settings(Some(floor - 1))));
        assert!(error.unwrap_err().contains("participant_floor"));
        cluster.advance();
        assert_eq!(
            cluster.get_round().announcement.statement.min_participants,
            expected
        );
    }
}

#[test]
fn registration_pins_one_key_per_node_and_keeps_its_site_during_a_round() {
    let mut cluster = Cluster::start();
    let (node, registration) = create_registration(get_verifier(0), 1);
    let other_key = create_registration(SIBLING, 1).1;
    for (entry, expected) in [
        ((node, registration), "no round is in progress"),
        ((node, other_key), "another key"),
        ((SIBLING, registration), "in use"),
        ((OPERATOR, other_key), "not a node"),
    ] {
        let error = cluster
            .operate(Operation::Register(vec![entry]))
            .unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn header_and_commitment_need_the_banks_signature() {
    let mut cluster = Cluster::start();
    let Submission {
        header, commitment, ..
    } = cluster.prepare_valid(0);
    let (mut forged_header, mut forged_commitment) = (header.clone(), commitment.clone());
    Arc::make_mut(&mut forged_header).statement.proof = Digest::default();
    Arc::make_mut(&mut forged_commitment).statement.limits.0 += 1;
    for command in [
        Command::Commit(forged_commitment.clone()),
        Command::Submit {
            header: forged_header,
            commitment: Some(commitment),
        },
        Command::Submit {
            header,
            commitment: Some(forged_commitment),
        },
    ] {
        assert_matches!(
            expect_violation(&mut cluster, command),
            Violation::InvalidSignature { .. }
        );
    }
}

#[test]
fn coordinator_cannot_have_a_header_refused_by_exchanging_its_commitment() {
    let mut cluster = Cluster::start();
    let submission = cluster.prepare_valid(0);
    let statement = submission.commitment.statement.clone();
    let later = Commitment {
        round: 2,
        ..statement.clone()
    };
    for commitment in [
        cluster.prepare_valid(1).commitment,
        BankSigned::sign(statement, &derive_key(BankId(1), 0)).into(),
        BankSigned::sign(later, &derive_key(BankId(0), 0)).into(),
    ] {
        let (header, commitment) = (submission.header.clone(), Some(commitment));
        expect_violation(&mut cluster, Command::Submit { header, commitment });
    }
    assert_eq!(cluster.submit(&submission), None);
}

/// Returns the user time of this thread, which Linux counts in ticks of 10 ms.
fn read_thread_cpu_ms() -> u64 {
    let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
    let (_, fields) = stat.rsplit_once(") ").unwrap();
    10 * fields.split(' ').nth(11).unwrap().parse::<u64>().unwrap()
}

/// With a cost of findings times repetitions, the command would hold the lock on the state for half a minute.
#[test]
fn repeated_submission_with_many_false_findings_is_decided_once() {
    let (mut cluster, proof, submission) = start_with_submission(ProofKind::Valid(0));
    let (id, round) = (get_id(&submission), cluster.get_round().clone());
    let mut decisions = create_decisions(&cluster.state, &[(proof, id)]);
    let create_verdict = |index: u32| Verdict {
        submission: id,
        source: SIBLING,
        finding: Finding::Valid(compute_hash(&index)),
    };
    let statements = (0..100).map(|statement_index| {
        let indexes = statement_index * 400..(statement_index + 1) * 400;
        sign_verdicts(&round, SIBLING, indexes.map(create_verdict).collect())
    });
    (Arc::make_mut(&mut decisions.evidence).verdicts).extend(statements);
    decisions.submissions = vec![id; 120_000];
    let start_ms = read_thread_cpu_ms();
    let changes = cluster.apply_to_round(RoundCommand::Decide(decisions));
    let cpu_ms = read_thread_cpu_ms() - start_ms;
    assert!(cpu_ms < 3_000, "{cpu_ms} ms");
    assert_eq!(changes.violations, []);
    assert_eq!(cluster.get_round().ledger.get_accepted_count(), 1);
}

/// Release 0.2 had no limit on the size of a command. Only a coordinator with modified code logged such a one.
#[test]
#[should_panic(expected = "known issue: an oversized decision of release 0.2 is skipped on replay")]
fn known_issue_padded_decision_of_release_0_2_is_replayed() {
    let (mut cluster, proof, submission) = start_with_submission(ProofKind::Valid(0));
    cluster.store(&submission);
    let decisions = create_decisions(&cluster.state, &[(proof, get_id(&submission))]);
    let verdict = Verdict {
        submission: get_id(&cluster.prepare_valid(1)),
        source: get_verifier(2),
        finding: Finding::Refused(Refusal::InvalidProof {
            detail: "x".repeat(9 << 20),
        }),
    };
    let padding = sign_verdicts(cluster.get_round(), get_verifier(2), vec![verdict]);
    cluster.apply(alter_evidence(&decisions, |evidence| {
        evidence.verdicts.push(padding)
    }));
    assert_eq!(
        cluster.get_round().ledger.get_accepted_count(),
        1,
        "known issue: an oversized decision of release 0.2 is skipped on replay"
    );
}
