//! The invariants of the answers that banks receive, and of the end of a run.

use proofgate_core::{state::*, *};

use crate::{banks::Behavior, world::*};

impl World {
    /// Checks an answer that the bank of request `index` received.
    pub fn check_answer(&mut self, index: usize, outcome: Outcome) {
        let request = &self.requests[index];
        let number = request.submission.header.statement.round;
        if request.answer.as_ref() == Some(&outcome) {
            return;
        }
        match (&outcome, &request.answer) {
            (Outcome::Refused(Refusal::Expired { .. }), _) => {
                assert!(
                    self.head.certificates.len() as u64 > number,
                    "correct_reason: round {number} is retained"
                );
                return self.count_event("refused expired");
            }
            // The reason of a refusal that is not in the log may change; the refusal may not.
            (Outcome::Refused(_), Some(Outcome::Refused(_))) => return,
            (_, Some(answer)) => panic!("never_contradicted: {answer:?}, then {outcome:?}"),
            (Outcome::Accepted(receipt), None) => {
                receipt
                    .verify(&self.oracle.committees)
                    .expect("majority_signs");
                assert_eq!(
                    (receipt.get_round(), receipt.acceptance.submission),
                    (number, request.id.digest),
                    "receipt_names_submission"
                );
                self.count_event(if self.head.get_certificate(number).is_some() {
                    "receipt after the certificate"
                } else {
                    "receipt"
                });
            }
            (Outcome::Refused(refusal), None) => {
                let (round, roster) = (self.head.get_round(number).ok(), &self.head.roster);
                let is_justified = match refusal {
                    Refusal::Late { .. } => round.is_none_or(|round| {
                        round.clock.get_remaining_ms() == 0
                            && round.ledger.find_attempt(request.id).is_none()
                    }),
                    Refusal::RoundAborted { .. } => {
                        round.is_none_or(|round| round.phase == Phase::Aborted)
                    }
                    Refusal::RevokedBank { .. } => {
                        roster
                            .exclusions
                            .revoked_keys
                            .contains(&request.submission.header.key)
                            || !roster.banks.contains_key(&request.id.bank)
                    }
                    Refusal::UnknownBank { bank, .. } => roster
                        .banks
                        .get(bank)
                        .is_none_or(|enrollment| enrollment.first_round > number),
                    // A mismatch needs two holders of the subset's key.
                    Refusal::Unverifiable if request.behavior == Behavior::WrongMask => {
                        let mut revoked = roster.exclusions.revoked_principals.iter();
                        revoked.any(|node| node.role == Role::Coordinator)
                    }
                    _ => request
                        .behavior
                        .list_reasons()
                        .contains(&refusal.get_reason()),
                };
                assert!(
                    is_justified,
                    "correct_reason: {:?} was refused with {refusal:?}",
                    request.behavior
                );
                self.count_event(format!("refused {}", refusal.get_reason()));
            }
        }
        self.requests[index].answer = Some(outcome);
    }

    /// Checks the round that opened after the faults had stopped, and that all replicas converge.
    pub fn check_final_round(&mut self, number: u64) {
        let certificate = &self.head.get_certificate(number).unwrap().statement;
        assert!(
            certificate.get_publication().is_some(),
            "liveness: {:?}",
            certificate.result
        );
        let round = self.head.get_round(number).unwrap();
        for request in self
            .requests
            .iter()
            .filter(|request| request.behavior.is_honest() && request.proof.context.round == number)
        {
            assert!(
                round.ledger.find_accepted(request.id.bank).is_some(),
                "honest_included: {:?}",
                request.answer
            );
        }
        let expected = self.head.encode();
        for replica in &mut self.replicas {
            replica.apply_entries(&self.log);
            assert!(
                replica.state.encode() == expected,
                "replica_agreement: coordinator {} differs",
                replica.id
            );
        }
    }
}
