//! What a holder's batch decides, and how batches are split and merged.

use proofgate_core::{decision::*, encoding::count_bytes, state::*, *};

use crate::support::{cluster::*, proofs::*, *};

/// Submits for `bank`, and returns what ingest node 0 gathers with node 1 as its partner. Each of
/// `verifiers` uses the copy of the node at its index.
fn gather_body(cluster: &mut Cluster, bank: u32, verifiers: [u32; 2]) -> StoredBody {
    let submission = cluster.prepare_valid(bank);
    cluster.submit(&submission);
    let (round, id) = (cluster.get_round(), get_id(&submission));
    let proof = get_proof(&round.to_context(), id.bank, ProofKind::Valid(0));
    let verdicts = (verifiers.into_iter().zip(0..)).map(|(verifier, holder)| {
        let verdict = proof.create_verdict(id, get_ingest(holder));
        sign_verdicts(round, get_verifier(verifier), vec![verdict])
    });
    let checked = create_decisions(&cluster.state, &[(proof, id)]).evidence;
    StoredBody {
        submission: id,
        reports: vec![sign_body_reports(
            round,
            get_ingest(1),
            &[id],
            BodyReport::Stored,
        )],
        evidence: Evidence {
            verdicts: verdicts.collect(),
            claim_checks: checked.claim_checks.clone(),
        },
    }
}

fn assemble_batches(cluster: &Cluster, bodies: &[StoredBody]) -> (Vec<Command>, Vec<Disagreement>) {
    let (round, mut disagreements) = (cluster.get_round(), Vec::new());
    let context = round.to_decision_context(&cluster.state.registry);
    let sign_report = |ids: &[_]| sign_body_reports(round, get_ingest(0), ids, BodyReport::Stored);
    let batches = SubmissionBatch::assemble(&context, bodies, &sign_report, &mut disagreements);
    (
        batches.into_iter().map(Command::Batch).collect(),
        disagreements,
    )
}

/// Returns the numbers of stored and of accepted submissions after `commands` of ingest node 0.
fn apply_batches(cluster: &mut Cluster, commands: Vec<Command>) -> (usize, u32) {
    for command in commands {
        assert_eq!(
            cluster.state.check_proposal(get_ingest(0), &command),
            Ok(())
        );
        cluster.apply(command);
    }
    let ledger = &cluster.get_round().ledger;
    (ledger.get_stored().len(), ledger.get_accepted_count())
}

#[test]
fn batch_accepts_only_with_independent_verdicts() {
    let mut cluster = Cluster::start();
    let bodies = [(0, [0, 1]), (1, [2, 2])]
        .map(|(bank, verifiers)| gather_body(&mut cluster, bank, verifiers));
    let (commands, disagreements) = assemble_batches(&cluster, &bodies);
    assert_eq!((commands.len(), disagreements), (1, Vec::new()));
    assert_eq!(apply_batches(&mut cluster, commands), (2, 1));
    let ledger = &cluster.get_round().ledger;
    assert!(ledger.find_accepted(bodies[0].submission.bank).is_some());
}

/// Such an acceptance would let one ingest node abort the round for lost data.
#[test]
fn batch_accepts_no_body_without_its_copies() {
    let mut cluster = Cluster::start();
    let mut body = gather_body(&mut cluster, 0, [0, 1]);
    body.reports.clear();
    let (commands, _) = assemble_batches(&cluster, &[body]);
    assert_eq!(apply_batches(&mut cluster, commands), (0, 0));
}

#[test]
fn verdicts_that_differ_decide_nothing_and_name_their_nodes() {
    let mut cluster = Cluster::start();
    let mut body = gather_body(&mut cluster, 0, [0, 1]);
    let verdict = Verdict {
        submission: body.submission,
        source: get_ingest(1),
        finding: Finding::Refused(Refusal::from_malformed("false")),
    };
    body.evidence.verdicts[1] = sign_verdicts(cluster.get_round(), get_verifier(1), vec![verdict]);
    let (commands, mut disagreements) = assemble_batches(&cluster, &[body]);
    disagreements[0].1.sort();
    assert_eq!(
        disagreements[0].1,
        [0, 1].map(|id| (get_verifier(id), get_ingest(id)))
    );
    assert_eq!(apply_batches(&mut cluster, commands), (1, 0));
}

#[test]
fn merged_batches_share_one_root_and_follow_their_headers() {
    let mut cluster = Cluster::start();
    let before = cluster.state.clone();
    let mut commands = Vec::new();
    for bank in 0..3 {
        let body = gather_body(&mut cluster, bank, [0, 1]);
        commands.extend(assemble_batches(&cluster, &[body]).0);
        let Submission {
            header, commitment, ..
        } = cluster.prepare_valid(bank);
        let commitment = Some(commitment);
        commands.push(Command::Submit { header, commitment });
    }
    cluster.state = before;
    let merged = SubmissionBatch::merge_commands(commands);
    assert_eq!(merged.len(), 4);
    merged
        .into_iter()
        .for_each(|command| _ = cluster.apply(command));
    let (_, leaves) = cluster.get_round().ledger.get_batch(0).unwrap();
    assert_eq!(leaves.len(), 3);
}

#[test]
fn padded_statements_of_another_node_do_not_spend_the_senders_budget() {
    let mut cluster = Cluster::start();
    let bodies = [(0, 0), (1, 2), (2, 5), (3, 10)].map(|(bank, padding_count)| {
        let mut body = gather_body(&mut cluster, bank, [0, 1]);
        body.evidence
            .verdicts
            .extend((0..padding_count).map(|index| {
                let detail = "x".repeat(30_000 + index);
                let verdict = Verdict {
                    submission: body.submission,
                    source: get_verifier(2),
                    finding: Finding::Refused(Refusal::InvalidProof { detail }),
                };
                sign_verdicts(cluster.get_round(), get_verifier(2), vec![verdict])
            }));
        body
    });
    let commands = assemble_batches(&cluster, &bodies).0;
    assert!(count_bytes(&commands) <= BUDGET_BYTES_PER_BANK * bodies.len());
    let (stored_count, accepted_count) = apply_batches(&mut cluster, commands);
    assert_eq!(stored_count, 4);
    // The leader leases the others to verifiers.
    assert_eq!(accepted_count, 2);
}

#[test]
fn merged_batches_cannot_exceed_their_limit() {
    let cluster = Cluster::start();
    let create_batch = |index| {
        let id = SubmissionId {
            bank: BankId(index),
            digest: Digest::default(),
        };
        let reports = sign_body_reports(
            cluster.get_round(),
            get_ingest(0),
            &[id; 900],
            BodyReport::Stored,
        );
        Command::Batch(SubmissionBatch::from_reports(1, vec![reports]))
    };
    let merged = SubmissionBatch::merge_commands((0..12).map(create_batch));
    assert_eq!(merged.len(), 2);
    assert!(
        merged
            .iter()
            .all(|command| count_bytes(command) <= MAX_BATCH_BYTES)
    );
}

#[test]
fn ingest_node_proposes_nothing_but_batches() {
    let cluster = Cluster::start();
    let Submission {
        header, commitment, ..
    } = cluster.prepare_valid(0);
    let commitment = Some(commitment);
    let command = Command::Submit { header, commitment };
    let check = |sender| cluster.state.check_proposal(sender, &command);
    assert_eq!(check(CoordinatorId(1).into()), Ok(()));
    assert_eq!(check(get_ingest(0)), Err(Violation::ReservedCommand));
}

#[test]
fn batch_has_an_effect_exactly_if_it_changes_the_state() {
    let mut cluster = Cluster::start();
    let before = cluster.state.clone();
    let body = gather_body(&mut cluster, 0, [0, 1]);
    let id = body.submission;
    let Command::Batch(complete) = assemble_batches(&cluster, &[body]).0.remove(0) else {
        panic!("expected a batch");
    };
    assert!(
        !before.has_effect(&complete),
        "the header is not in the log"
    );
    let create_report = |node, report| {
        let signed = sign_body_reports(cluster.get_round(), get_ingest(node), &[id], report);
        SubmissionBatch::from_reports(1, vec![signed])
    };
    let mismatch = BodyReport::Mismatch(Refusal::from_malformed("truncated").into());
    let decision = SubmissionBatch {
        reports: Vec::new(),
        ..complete.clone()
    };
    let padding = SubmissionBatch {
        round: 0,
        ..decision.clone()
    };
    let steps = [
        (padding, false),
        (decision.clone(), false),
        (create_report(0, BodyReport::Lost), false),
        (create_report(0, mismatch.clone()), true),
        (create_report(0, mismatch), false),
        (create_report(0, BodyReport::Stored), true),
        (create_report(0, BodyReport::Stored), false),
        (create_report(0, BodyReport::Lost), true),
        (
            SubmissionBatch::from_reports(1, complete.reports.clone()),
            true,
        ),
        (decision, true),
        (complete, false),
    ];
    for (index, (batch, expected)) in steps.into_iter().enumerate() {
        let before = cluster.state.clone();
        assert_eq!(before.has_effect(&batch), expected, "step {index}");
        cluster.apply(Command::Batch(batch));
        assert_eq!(cluster.state != before, expected, "step {index}");
    }
}

#[test]
fn invented_and_repeated_matches_add_nothing_to_a_review() {
    let mut cluster = Cluster::start();
    let mut body = gather_body(&mut cluster, 0, [0, 1]);
    let list_matches = |body: &StoredBody, cluster: &mut Cluster| {
        let before = cluster.state.clone();
        let commands = assemble_batches(cluster, std::slice::from_ref(body)).0;
        assert_eq!(apply_batches(cluster, commands), (1, 1));
        let state = std::mem::replace(&mut cluster.state, before);
        let round = state.round.as_ref().unwrap();
        let matches = (1..=3).flat_map(|id| {
            round.list_matches_shared_with(CoordinatorId(id).into(), &state.registry)
        });
        Vec::from_iter(matches.map(|matched| (matched.claims, matched.signers)))
    };
    let expected = list_matches(&body, &mut cluster);
    assert!(!expected.is_empty());
    for signed in &mut body.evidence.claim_checks {
        let mut statement = signed.statement.clone();
        let check = statement.checks[0].clone();
        let invent = |index: u32| ClaimCheck {
            claims: compute_hash(&index),
            ..check.clone()
        };
        statement
            .checks
            .extend((0..50).map(invent).chain([check.clone()]));
        *signed = sign_as(signed.signer, statement).into();
    }
    assert_eq!(list_matches(&body, &mut cluster), expected);
}

#[test]
fn header_that_several_coordinators_propose_is_logged_once() {
    let mut cluster = Cluster::start();
    let (submission, mut headers) = (cluster.prepare_valid(0), ProposedHeaders::default());
    let create_submit = |has_commitment: bool| Command::Submit {
        header: submission.header.clone(),
        commitment: has_commitment.then(|| submission.commitment.clone()),
    };
    let filter = |headers: &mut ProposedHeaders<u32>, cluster: &Cluster, commands, handle| {
        let proposal = headers.filter_proposal(&cluster.state, commands, &handle);
        let originals = Vec::from_iter(proposal.copies.iter().map(|it| it.1));
        (proposal.commands.len(), originals)
    };
    let (submit, id) = (create_submit(true), get_id(&submission));
    assert_eq!(
        filter(&mut headers, &cluster, vec![submit.clone(); 2], 1),
        (1, vec![1])
    );
    assert_eq!(
        filter(&mut headers, &cluster, vec![submit.clone()], 2),
        (0, vec![1])
    );
    let batch = Command::Batch(SubmissionBatch::default());
    assert_eq!(
        filter(&mut headers, &cluster, vec![submit.clone(), batch], 3),
        (2, vec![])
    );

    // The first proposal fails, and the next one lacks the commitment.
    headers.remove_headers(&[id]);
    assert_eq!(
        filter(&mut headers, &cluster, vec![create_submit(false)], 4),
        (1, vec![])
    );
    assert_eq!(
        filter(&mut headers, &cluster, vec![submit.clone()], 5),
        (1, vec![])
    );
    headers.remove_headers(&[id]);
    cluster.submit(&submission);
    assert_eq!(filter(&mut headers, &cluster, vec![submit], 6), (0, vec![]));
}
