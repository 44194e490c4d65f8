//! The simulated time, network and log, and the main loop.

use std::collections::{BTreeMap, BTreeSet};

use proofgate_core::{decision::Verdicts, state::*, *};
use proofgate_proof::MaskedSum;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    banks::{BANK_COUNT, Request},
    coordinators::{Leader, Replica},
    faults::FaultRates,
    invariants::Oracle,
    support::*,
    workers::Verifier,
};

pub const STEP_MS: u64 = 100;
/// After the faults stop, every delayed message arrives within this time.
const DRAIN_MS: u64 = 1_000;
/// After the faults stop, a round must open and publish every honest bank within this time.
const LIVENESS_TIMEOUT_MS: u64 = 60_000;

#[derive(Clone, Debug)]
pub enum Entry {
    NewTerm,
    Command(Command),
}

impl Entry {
    pub fn apply_to(&self, state: &mut ClusterState) -> Changes {
        let mut changes = Changes::default();
        match self {
            Self::NewTerm => state.begin_term(),
            Self::Command(command) => state.apply(command.clone(), &mut changes),
        }
        changes
    }
}

#[derive(Clone)]
pub enum Message {
    /// Enters the log under whichever leader there is on arrival, in whichever round.
    Propose(Command),
    /// The same for the commands of one entry.
    ProposeEntry(Vec<Command>),
    Verdict {
        round: u64,
        verdicts: std::sync::Arc<Signed<Verdicts>>,
        claims: Vec<proofgate_proof::MaskClaim>,
    },
}

#[derive(Debug, PartialEq)]
pub struct Summary {
    pub events: BTreeMap<String, u32>,
    pub entry_count: usize,
    pub final_state: Digest,
}

pub struct World {
    pub rng: StdRng,
    pub now_ms: u64,
    pub rates: FaultRates,
    is_traced: bool,
    /// Messages by arrival time.
    network: BTreeMap<u64, Vec<Message>>,
    /// The committed entries. Consensus itself is not simulated.
    pub log: Vec<Entry>,
    /// The state after the whole log: what a read sees after a ReadIndex barrier.
    pub head: ClusterState,
    pub replicas: Vec<Replica>,
    pub leader: Option<Leader>,
    pub verifiers: Vec<Verifier>,
    /// The bodies on each ingest node.
    pub disks: BTreeMap<Principal, BTreeSet<SubmissionId>>,
    pub masked_sums: BTreeMap<BlobRef, MaskedSum>,
    pub requests: Vec<Request>,
    /// The latest round for which the banks have created their requests.
    pub requested_round: u64,
    pub operation_count: usize,
    pub oracle: Oracle,
    /// The latest round in which a leader has acted as release 0.3, and logged acceptances before their fold.
    pub unfolded_round: u64,
    /// The queue of a follower that has applied every entry.
    pub acceptances: decision::AcceptanceQueue,
    /// The blob of each fold, by the digests of its announcement and of its submissions.
    pub fold_blobs: BTreeMap<(Digest, Digest), BlobRef>,
    events: BTreeMap<String, u32>,
}

impl World {
    pub fn new(seed: u64, is_traced: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let coordinator_count = 3 + (seed % 5) as u32;
        let consortium = create_consortium(coordinator_count);
        let head = ClusterState::new(&consortium);
        Self {
            rates: FaultRates::draw(&mut rng),
            verifiers: Verifier::draw_pool(&mut rng),
            rng,
            now_ms: 0,
            is_traced,
            network: BTreeMap::new(),
            log: Vec::new(),
            // The last replica is a spare, with which the operator may replace a member.
            replicas: (1..=coordinator_count + 1)
                .map(|id| Replica::new(CoordinatorId(id), &head))
                .collect(),
            head,
            leader: None,
            disks: (0..coordinator_count / 2 + 3)
                .map(|id| (get_ingest(id), BTreeSet::new()))
                .collect(),
            masked_sums: BTreeMap::new(),
            requests: Vec::new(),
            requested_round: 0,
            operation_count: 0,
            oracle: Oracle::new(&consortium),
            unfolded_round: 0,
            acceptances: Default::default(),
            fold_blobs: BTreeMap::new(),
            events: BTreeMap::new(),
        }
    }

    pub fn run(mut self) -> Summary {
        // The last bank is enrolled later, if at all.
        for operation in list_setup_operations(create_settings(), BANK_COUNT - 1) {
            let command = self.create_operation(operation);
            self.commit(Entry::Command(command));
        }
        let fault_end_ms = self.rng.random_range(5_000..20_000);
        while self.now_ms < fault_end_ms {
            self.step();
        }
        self.rates = FaultRates::default();
        let drained_at_ms = self.now_ms + DRAIN_MS;
        let delayed = self
            .network
            .split_off(&drained_at_ms)
            .into_values()
            .flatten();
        self.network.insert(drained_at_ms, delayed.collect());
        while self.now_ms <= drained_at_ms {
            self.step();
        }
        let restore_settings = self.create_operation(Operation::Configure(create_settings()));
        self.commit(Entry::Command(restore_settings));
        let final_round = self.head.get_next_round_number();
        while self.head.get_certificate(final_round).is_none() {
            self.step();
            let round = self.head.round.as_ref().map(|round| {
                (
                    round.get_number(),
                    round.phase,
                    round.ledger.get_pending_count(),
                )
            });
            assert!(
                self.now_ms < drained_at_ms + LIVENESS_TIMEOUT_MS,
                "liveness: (round, phase, pending_count) is {round:?} after the faults"
            );
        }
        self.check_final_round(final_round);
        Summary {
            entry_count: self.log.len(),
            final_state: Digest::compute(&self.head.encode()),
            events: self.events,
        }
    }

    fn step(&mut self) {
        self.now_ms += STEP_MS;
        self.inject_faults();
        self.run_operator();
        self.run_replicas();
        self.run_leader();
        self.run_banks();
        self.run_ingest_nodes();
        self.run_verifiers();
        while let Some(arrived) = self
            .network
            .first_entry()
            .filter(|entry| *entry.key() <= self.now_ms)
        {
            for message in arrived.remove() {
                match message {
                    _ if self.leader.is_none() => {}
                    Message::Propose(command) => self.commit_proposal(command),
                    Message::ProposeEntry(commands) => {
                        commands.into_iter().for_each(|it| self.commit_proposal(it))
                    }
                    Message::Verdict {
                        round,
                        verdicts,
                        claims,
                    } => self.record_verdict(round, &verdicts, claims),
                }
            }
        }
    }

    /// Sends `message`, which may be lost, duplicated, reordered or delayed into a later round.
    pub fn send(&mut self, message: Message) {
        for _ in 0..1 + u8::from(self.rng.random_bool(self.rates.duplication)) {
            let max_delay_ms = if self.rng.random_bool(self.rates.long_delay) {
                8_000
            } else {
                150
            };
            let arrival_ms = self.now_ms + self.rng.random_range(0..max_delay_ms);
            if !self.rng.random_bool(self.rates.loss) {
                self.network
                    .entry(arrival_ms)
                    .or_default()
                    .push(message.clone());
            }
        }
    }

    pub fn propose_to_round(&mut self, round: u64, command: RoundCommand) {
        self.send(Message::Propose(Command::Round(round, command)));
    }

    /// Appends `entry` to the log, and checks the invariants.
    pub fn commit(&mut self, entry: Entry) {
        if self.is_traced {
            println!("{:6} ms  {:.160}", self.now_ms, format!("{entry:?}"));
        }
        let previous = self.head.clone();
        let changes = entry.apply_to(&mut self.head);
        self.check_transition(&previous, &entry, &changes);
        self.log.push(entry);
    }

    pub fn count_event(&mut self, event: impl Into<String>) {
        *self.events.entry(event.into()).or_default() += 1;
    }

    pub fn is_revoked(&self, node: impl Into<Principal>) -> bool {
        self.head
            .roster
            .exclusions
            .revoked_principals
            .contains(&node.into())
    }

    pub fn find_request(&self, id: SubmissionId) -> &Request {
        self.requests
            .iter()
            .rfind(|request| request.id == id)
            .expect("a bank sent the submission")
    }
}
