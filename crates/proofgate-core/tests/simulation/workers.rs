//! Ingest nodes and verifiers.

use std::time::Duration;

use proofgate_core::{decision::*, state::*, *};
use rand::{
    RngExt,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};

use crate::{
    banks::Behavior,
    support::{proofs::*, *},
    world::*,
};

const LEASE_DURATION: Duration = Duration::from_millis(700);

/// One verifier of a pool may have a fault. It lasts for the whole run.
#[derive(Clone, Copy, PartialEq)]
enum VerifierFault {
    AcceptsAll,
    RefusesAll,
    CrashesOnAll,
    NeverAnswers,
    ReleasesAll,
}

pub struct Verifier {
    id: VerifierId,
    fault: Option<VerifierFault>,
    /// The leased submissions, with their rounds.
    work: Vec<(u64, Assignment)>,
}

impl Verifier {
    pub fn draw_pool(rng: &mut StdRng) -> Vec<Self> {
        use VerifierFault::*;
        let fault = *[
            None,
            Some(AcceptsAll),
            Some(RefusesAll),
            Some(CrashesOnAll),
            Some(NeverAnswers),
            Some(ReleasesAll),
        ]
        .choose(rng)
        .unwrap();
        let create_verifier = |id| Self {
            id: VerifierId {
                node: get_verifier(id),
                incarnation: 0,
            },
            fault: fault.filter(|_| id == 0),
            work: Vec::new(),
        };
        (0..rng.random_range(3..=4)).map(create_verifier).collect()
    }
}

impl World {
    pub fn has_readable_copy(&self, attempt: &Attempt) -> bool {
        attempt.holders.iter().any(|holder| {
            !self.is_revoked(holder.node) && self.disks[&holder.node].contains(&attempt.id)
        })
    }

    /// Checks the body of request `index` on a random node, and stores it on as many nodes as a subset has members.
    pub fn upload_body(&mut self, index: usize) {
        let copy_count = self.head.committees.get_latest().get_subset_size();
        let nodes: Vec<_> = self
            .disks
            .keys()
            .copied()
            .filter(|&node| !self.is_revoked(node))
            .collect();
        let mut nodes = nodes.into_iter().sample(&mut self.rng, copy_count);
        nodes.shuffle(&mut self.rng);
        let request = &self.requests[index];
        let header = &request.submission.header.statement;
        let (number, id) = (header.round, request.id);
        let body = header.open_body(&request.proof.context.parameters, &request.submission.body);
        if let Some(refusal) = body.err() {
            return self.report_body(number, nodes[0], id, BodyReport::Mismatch(refusal.into()));
        }
        for node in &nodes {
            self.disks.get_mut(node).unwrap().insert(id);
        }
        if let Ok(round) = self.head.get_round(number).cloned() {
            self.propose_batch(&round, id, &nodes);
        }
    }

    /// The first of `holders` gathers what arrives of the evidence on the body `id`, and proposes its batch.
    fn propose_batch(&mut self, round: &Round, id: SubmissionId, holders: &[Principal]) {
        let context = round.to_decision_context(&self.head.registry);
        let mut evidence = Evidence::default();
        for &source in holders {
            let index = self.rng.random_range(0..self.verifiers.len());
            let verification = self.verify_proof(index, id);
            let Some(verification) = verification.filter(|_| self.rng.random_bool(0.9)) else {
                continue;
            };
            let verdict = Verdict {
                submission: id,
                source,
                finding: Finding::from(&verification),
            };
            let statements = vec![sign_verdicts(
                round,
                self.verifiers[index].id.node,
                vec![verdict],
            )];
            evidence.merge(&Evidence::from_verdicts(statements.clone()));
            if source == holders[0] && self.head.round.as_ref() == Some(round) {
                let agreement = Agreement {
                    submission: id,
                    statements,
                    claims: verification.unwrap_or_default(),
                };
                let members = round.committee.members.iter().map(|member| member.id);
                let key_holders: Vec<_> = members.filter(|_| self.rng.random_bool(0.9)).collect();
                evidence
                    .merge(&decide_agreements(&self.head, vec![agreement], &key_holders).evidence);
            }
        }
        let sign_report = |node, ids: &[_]| sign_body_reports(round, node, ids, BodyReport::Stored);
        // A partner may have failed after its verdict.
        let partners = holders[1..].iter().filter(|_| self.rng.random_bool(0.98));
        let body = StoredBody {
            submission: id,
            reports: partners.map(|&node| sign_report(node, &[id])).collect(),
            evidence,
        };
        let sign_own = |ids: &[_]| sign_report(holders[0], ids);
        for batch in SubmissionBatch::assemble(&context, &[body], &sign_own, &mut Vec::new()) {
            self.count_event(match batch.submissions.is_empty() {
                true => "batch without a decision",
                false => "batch with a decision",
            });
            self.send(Message::Propose(Command::Batch(batch)));
        }
    }

    /// Returns what verifier `index` says of `submission`, unless it fails to answer.
    fn verify_proof(&self, index: usize, submission: SubmissionId) -> Option<Verification> {
        let request = self.find_request(submission);
        let proof = request.proof;
        match self.verifiers[index].fault {
            _ if request.behavior == Behavior::CrashesVerifiers => None,
            Some(VerifierFault::AcceptsAll) => {
                let valid = get_proof(&proof.context, proof.bank, ProofKind::Valid(0));
                Some(valid.mask_claims.clone())
            }
            Some(VerifierFault::RefusesAll) => Some(Err(Refusal::InvalidProof {
                detail: "simulated".into(),
            })),
            Some(_) => None,
            None => Some(proof.mask_claims.clone()),
        }
    }

    fn report_body(&mut self, number: u64, node: Principal, id: SubmissionId, report: BodyReport) {
        if let Ok(round) = self.head.get_round(number) {
            self.send(Message::Propose(create_body_report(
                round, node, id, report,
            )));
        }
    }

    /// Each node reports the bodies that it should hold and does not.
    pub fn run_ingest_nodes(&mut self) {
        let Some(round) = self.head.round.as_ref().filter(|round| round.is_deciding()) else {
            return;
        };
        let attempts = round
            .ledger
            .get_stored()
            .iter()
            .filter_map(|&id| round.ledger.find_attempt(id));
        let lost: Vec<_> = attempts
            .filter(|attempt| !matches!(attempt.status, AttemptStatus::Refused(_)))
            .flat_map(|attempt| {
                attempt
                    .holders
                    .iter()
                    .map(|holder| (holder.node, attempt.id))
            })
            .filter(|(node, id)| !self.is_revoked(*node) && !self.disks[node].contains(id))
            .collect();
        let number = round.get_number();
        for (node, submission) in lost {
            if self.rng.random_bool(0.3) {
                self.report_body(number, node, submission, BodyReport::Lost);
            }
        }
    }

    pub fn run_verifiers(&mut self) {
        // The verifier that may be faulty always asks first.
        self.verifiers[1..].shuffle(&mut self.rng);
        for index in 0..self.verifiers.len() {
            if self.is_revoked(self.verifiers[index].id.node)
                || (index > 0 && self.rng.random_bool(0.3))
            {
                continue;
            }
            self.verify_work(index);
            self.lease_work(index);
        }
    }

    fn verify_work(&mut self, index: usize) {
        let verifier = &mut self.verifiers[index];
        let (work, node, fault) = (
            std::mem::take(&mut verifier.work),
            verifier.id.node,
            verifier.fault,
        );
        let causes_crash = |(_, assignment): &(u64, Assignment)| {
            fault == Some(VerifierFault::CrashesOnAll)
                || self.find_request(assignment.submission).behavior == Behavior::CrashesVerifiers
        };
        if work.iter().any(causes_crash) {
            self.verifiers[index].id.incarnation += 1;
            return;
        }
        for (number, Assignment { submission, source }) in work {
            let Some(verification) = self.verify_proof(index, submission) else {
                continue;
            };
            let Ok(round) = self.head.get_round(number) else {
                continue;
            };
            let (source, finding) = (source.unwrap_or(node), Finding::from(&verification));
            self.send(Message::Verdict {
                round: number,
                verdicts: sign_verdicts(
                    round,
                    node,
                    vec![Verdict {
                        submission,
                        source,
                        finding,
                    }],
                ),
                claims: verification.unwrap_or_default(),
            });
        }
    }

    fn lease_work(&mut self, index: usize) {
        let (id, now) = (self.verifiers[index].id, Duration::from_millis(self.now_ms));
        let Some(mut leader) = self.leader.take() else {
            return;
        };
        let registry = self.head.registry.clone();
        (leader.agreements).extend(leader.queue.observe_verifier(id, &registry, now));
        let round = self
            .head
            .round
            .as_ref()
            .filter(|round| round.get_number() == leader.round);
        let find_pending = |submission| {
            let attempt = round?.ledger.find_attempt(submission)?;
            (attempt.status == AttemptStatus::Pending && !leader.acceptances.contains(submission))
                .then_some(attempt)
        };
        let list_holders = |submission| {
            let holders = find_pending(submission)
                .into_iter()
                .flat_map(|attempt| &attempt.holders);
            holders.map(|holder| holder.node).collect()
        };
        let request = LeaseRequest {
            node: id.node,
            capacity: self.rng.random_range(1..=4),
            now,
            expiry: now + LEASE_DURATION,
        };
        for assignment in leader.queue.lease(request, &registry, list_holders) {
            let is_readable = find_pending(assignment.submission)
                .is_some_and(|attempt| self.has_readable_copy(attempt));
            if is_readable && self.verifiers[index].fault != Some(VerifierFault::ReleasesAll) {
                self.verifiers[index].work.push((leader.round, assignment));
            } else {
                leader.queue.release(id.node, assignment.submission, now);
            }
        }
        self.leader = Some(leader);
    }
}
