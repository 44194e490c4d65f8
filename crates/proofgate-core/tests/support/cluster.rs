//! Drives one `ClusterState` through rounds without faults.

use super::{proofs::*, *};

pub const BANK_COUNT: u32 = 4;

pub struct Cluster {
    pub state: ClusterState,
    /// Every applied command.
    pub log: Vec<Command>,
}

impl Cluster {
    /// Returns a paused cluster of 3 coordinators with no model and no bank.
    pub fn create_empty() -> Self {
        Self {
            state: ClusterState::new(&create_consortium(3)),
            log: Vec::new(),
        }
    }

    /// Returns a cluster in which round 1 lacks only its subset keys.
    pub fn configure(consortium: &Consortium) -> Self {
        let mut cluster = Self {
            state: ClusterState::new(consortium),
            log: Vec::new(),
        };
        for operation in list_setup_operations(create_settings(), BANK_COUNT) {
            cluster.operate(operation).unwrap();
        }
        cluster
    }

    /// Returns a cluster in which round 1 is announced.
    pub fn start() -> Self {
        let mut cluster = Self::configure(&create_consortium(3));
        cluster.advance();
        cluster
    }

    pub fn apply(&mut self, command: Command) -> Changes {
        let mut changes = Changes::default();
        self.log.push(command.clone());
        self.state.apply(command, &mut changes);
        changes
    }

    /// Lets `drive` log commands of `task`, and checks that they change no other task.
    pub fn run_task(&mut self, task: TaskId, drive: impl FnOnce(&mut Self)) {
        let (state, log) = (self.state.tasks[&task].clone(), Vec::new());
        let (mut own, mut expected) = (Self { state, log }, self.state.clone());
        drive(&mut own);
        for command in own.log {
            self.state
                .apply_to_task(task, command, &mut Changes::default());
        }
        // The cluster proposes the next committee to a task that has moved to one.
        let has_moved = own.state.committees != expected.tasks[&task].committees;
        let state = if has_moved {
            self.state.tasks[&task].clone()
        } else {
            own.state
        };
        // It then also makes the transitions of the others that need no command, and that a mutated snapshot has left due.
        for other in expected.tasks.values_mut().filter(|_| has_moved) {
            other.apply(
                Command::Round(0, RoundCommand::Deadline),
                &mut Changes::default(),
            );
        }
        expected.tasks.insert(task, state);
        assert!(self.state == expected, "isolated_tasks");
    }

    pub fn apply_to_round(&mut self, command: RoundCommand) -> Changes {
        self.apply(Command::Round(self.get_round().get_number(), command))
    }

    pub fn operate(&mut self, operation: Operation) -> Result<(), String> {
        self.apply(create_operate_command(
            &self.state,
            self.log.len(),
            operation,
        ));
        self.state
            .operations
            .last()
            .unwrap()
            .error
            .clone()
            .map_or(Ok(()), Err)
    }

    pub fn get_round(&self) -> &Round {
        self.state.round.as_ref().expect("a round is in progress")
    }

    pub fn endorse(&mut self, coordinator: u32) {
        if let Some(command) = create_endorsement(&self.state, CoordinatorId(coordinator)) {
            self.apply(command);
        }
    }

    /// Logs the subset keys that the next round lacks.
    pub fn offer_keys(&mut self) {
        for subset in 0..self.state.committees.get_latest().count_subsets() as u32 {
            if !self.state.next_subset_keys.contains_key(&subset) {
                self.apply(create_key_offer(&self.state, subset));
            }
        }
    }

    /// Logs the operator's order to abort the current round, which may be refused.
    pub fn request_abort(&mut self) {
        let (round, reason) = (self.state.certificates.len() as u64 + 1, "test".into());
        let abort = Operation::Abort { round, reason };
        self.apply(create_operate_command(
            &self.state,
            self.state.operations.len() + 1_000,
            abort,
        ));
    }

    /// Gives up on the bodies of every accepted submission.
    pub fn lose_bodies(&mut self) {
        let accepted = self.get_round().ledger.list_accepted(0);
        let bodies = accepted.map(|attempt| (attempt.id, attempt.holders.clone()));
        self.apply_to_round(RoundCommand::ExpireBodies(ExpiredBodies {
            bodies: bodies.collect(),
            ..ExpiredBodies::default()
        }));
    }

    /// Logs signatures and subset keys until none is missing.
    pub fn advance(&mut self) {
        let log_length = self.log.len();
        for member in self.state.committees.get_latest().members.clone() {
            self.endorse(member.id.0);
        }
        self.offer_keys();
        if self.log.len() > log_length {
            self.advance();
        }
    }

    /// Returns a proof for the current round, and its signed submission.
    pub fn prepare(&self, bank: u32, kind: ProofKind) -> (&'static Proof, Submission) {
        let proof = get_proof(&self.get_round().to_context(), BankId(bank), kind);
        (proof, proof.sign(&derive_key(BankId(bank), 0)))
    }

    pub fn prepare_valid(&self, bank: u32) -> Submission {
        self.prepare(bank, ProofKind::Valid(0)).1
    }

    /// Logs the commitment and the header, and returns the refusal, if there is one.
    pub fn submit(&mut self, submission: &Submission) -> Option<Refusal> {
        self.apply(Command::Submit {
            header: submission.header.clone(),
            commitment: Some(submission.commitment.clone()),
        });
        self.get_refusal(submission)
    }

    pub fn report_body(
        &mut self,
        node: u32,
        submission: &Submission,
        report: BodyReport,
    ) -> Changes {
        let (node, id) = (get_ingest(node), get_id(submission));
        self.apply(create_body_report(self.get_round(), node, id, report))
    }

    /// Stores the body on as many ingest nodes as a subset has members, from node 1 on.
    pub fn store(&mut self, submission: &Submission) {
        for node in 1..=self.get_round().committee.get_subset_size() as u32 {
            self.report_body(node, submission, BodyReport::Stored);
        }
    }

    pub fn decide(&mut self, proof: &Proof, submission: &Submission) {
        let decisions = create_decisions(&self.state, &[(proof, get_id(submission))]);
        self.apply_to_round(RoundCommand::Decide(decisions));
    }

    /// Takes one submission from its header to its signed outcome.
    pub fn process(&mut self, bank: u32, kind: ProofKind) -> Submission {
        let (proof, submission) = self.prepare(bank, kind);
        self.submit(&submission);
        self.store(&submission);
        self.decide(proof, &submission);
        self.advance();
        submission
    }

    pub fn accept_banks(&mut self, banks: std::ops::Range<u32>) -> Vec<Submission> {
        banks
            .map(|bank| self.process(bank, ProofKind::Valid(0)))
            .collect()
    }

    pub fn tick(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 100 {
            self.apply_to_round(RoundCommand::Tick(create_tick(100)));
        }
    }

    pub fn close(&mut self) {
        self.tick(self.get_round().clock.get_remaining_ms());
        self.apply_to_round(RoundCommand::Deadline);
    }

    pub fn seal(&mut self, participant_count: u32) {
        self.apply_to_round(RoundCommand::Seal {
            participant_count,
            masked_sum: create_blob(&participant_count),
        });
    }

    /// Logs the certificate of `aggregate` with the signatures of `signers`.
    pub fn certify(
        &mut self,
        signers: impl IntoIterator<Item = u32>,
        aggregate: &[i32],
    ) -> Changes {
        let signers = signers.into_iter().map(CoordinatorId);
        self.apply(create_publish_command(self.get_round(), aggregate, signers))
    }

    /// Closes, seals, publishes and certifies the current round.
    pub fn publish(&mut self) {
        self.close();
        self.seal(self.get_round().ledger.get_accepted_count());
        let (number, committee) = (
            self.get_round().get_number(),
            self.get_round().committee.clone(),
        );
        self.certify(committee.members.iter().map(|member| member.id.0), &[1]);
        assert_eq!(
            self.state.get_round(number).unwrap().phase,
            Phase::Published
        );
        self.advance();
    }

    pub fn get_outcome(&self, submission: &Submission) -> Option<Outcome> {
        find_answer(&self.state, submission)
    }

    pub fn get_refusal(&self, submission: &Submission) -> Option<Refusal> {
        match self.get_outcome(submission)? {
            Outcome::Accepted(_) => None,
            Outcome::Refused(refusal) => Some(refusal),
        }
    }

    pub fn get_receipt(&self, submission: &Submission) -> Receipt {
        match self.get_outcome(submission) {
            Some(Outcome::Accepted(receipt)) => *receipt,
            outcome => panic!("expected a receipt, found {outcome:?}"),
        }
    }

    pub fn get_certificate(&self, round: u64) -> &Certificate {
        &self
            .state
            .get_certificate(round)
            .expect("the round is certified")
            .statement
    }
}

/// Returns the final answer of a coordinator with `state`: the logged outcome first, then admission.
pub fn find_answer(state: &ClusterState, submission: &Submission) -> Option<Outcome> {
    if let Ok(round) = state.get_round(submission.header.statement.round)
        && let Some(attempt) = round.ledger.find_attempt(get_id(submission))
    {
        return round.ledger.get_outcome(attempt);
    }
    state
        .check_header(&submission.header)
        .err()
        .map(Outcome::Refused)
}
