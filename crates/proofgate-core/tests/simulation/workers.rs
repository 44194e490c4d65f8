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
    work: Vec<(u64, SubmissionId)>,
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
        let report =
            match header.open_body(&request.proof.context.parameters, &request.submission.body) {
                Err(refusal) => BodyReport::Mismatch(Box::new(refusal)),
                Ok(_) => {
                    nodes
                        .iter()
                        .for_each(|node| _ = self.disks.get_mut(node).unwrap().insert(request.id));
                    create_stored_report(nodes.iter().copied())
                }
            };
        self.propose_to_round(
            header.round,
            RoundCommand::Body {
                node: nodes[0],
                submission: request.id,
                report,
            },
        );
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
                self.propose_to_round(
                    number,
                    RoundCommand::Body {
                        node,
                        submission,
                        report: BodyReport::Lost,
                    },
                );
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
        let causes_crash = |&(_, id): &(u64, SubmissionId)| {
            fault == Some(VerifierFault::CrashesOnAll)
                || self.find_request(id).behavior == Behavior::CrashesVerifiers
        };
        if work.iter().any(causes_crash) {
            self.verifiers[index].id.incarnation += 1;
            return;
        }
        for (round, id) in work {
            let proof = self.find_request(id).proof;
            let verdict = match fault {
                Some(VerifierFault::NeverAnswers) => continue,
                Some(VerifierFault::AcceptsAll) => {
                    get_proof(&proof.context, proof.bank, ProofKind::Valid(0)).create_verdict(id)
                }
                Some(VerifierFault::RefusesAll) => Verdict::from_refusal(
                    id,
                    Refusal::InvalidProof {
                        detail: "simulated".into(),
                    },
                ),
                _ => proof.create_verdict(id),
            };
            self.send(Message::Verdict {
                round,
                node,
                verdict,
            });
        }
    }

    fn lease_work(&mut self, index: usize) {
        let (id, now) = (self.verifiers[index].id, Duration::from_millis(self.now_ms));
        let Some(mut leader) = self.leader.take() else {
            return;
        };
        let unverifiable = leader.queue.observe_verifier(id);
        let round = self
            .head
            .round
            .as_ref()
            .filter(|round| round.get_number() == leader.round);
        for (submission, _) in leader.queue.lease(
            id.node,
            self.rng.random_range(1..=4),
            now,
            now + LEASE_DURATION,
        ) {
            match round
                .and_then(|round| round.ledger.find_attempt(submission))
                .filter(|attempt| attempt.status == AttemptStatus::Pending)
            {
                None => leader.queue.remove(submission),
                Some(attempt)
                    if !self.has_readable_copy(attempt)
                        || self.verifiers[index].fault == Some(VerifierFault::ReleasesAll) =>
                {
                    leader.queue.release(id.node, submission, now)
                }
                Some(_) => self.verifiers[index].work.push((leader.round, submission)),
            }
        }
        self.leader = Some(leader);
        unverifiable
            .into_iter()
            .for_each(|agreement| self.queue_decision(agreement.decide(&[])));
    }
}
