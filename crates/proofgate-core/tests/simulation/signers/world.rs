//! The coordinators, and the steps that an honest and a lying leader have in common.

use std::sync::Arc;

use proofgate_core::{decision::Decisions, signer::*, state::*, *};
use proofgate_proof::MaskSum;
use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IteratorRandom, SliceRandom},
};

use super::{Mutation, Scenario, node::Node, oracle::Oracle};
use crate::support::{cluster::*, proofs::*, *};

pub struct World {
    pub rng: StdRng,
    pub committee: Committee,
    pub adversary: Option<CoordinatorId>,
    /// The honest coordinators.
    pub nodes: Vec<Node>,
    pub oracle: Oracle,
    /// Every vote for a successor so far, of any epoch.
    pub votes: Vec<Signed<SuccessorVote>>,
}

impl World {
    /// Returns the world, and a cluster whose first round lacks only its subset keys.
    pub fn new(seed: u64, scenario: Scenario, mutation: Option<Mutation>) -> (Self, Cluster) {
        let mut rng = StdRng::seed_from_u64(seed);
        let sizes: &[u32] = match scenario {
            Scenario::NoAdversary => &[3, 4, 4, 4, 4, 5, 6],
            _ => &[4, 4, 4, 6],
        };
        let size = sizes[rng.random_range(0..sizes.len())];
        let consortium = Arc::new(create_consortium(size));
        let adversary = CoordinatorId(rng.random_range(1..=size));
        let adversary = (scenario != Scenario::NoAdversary).then_some(adversary);
        let honest = (1..=size)
            .map(CoordinatorId)
            .filter(|&id| Some(id) != adversary);
        let committee = consortium.to_committee();
        let mut oracle = Oracle::new(committee.clone(), adversary);
        oracle.count_event(format!("{scenario:?} with {size} coordinators"));
        let world = Self {
            rng,
            adversary,
            nodes: honest
                .map(|id| Node::new(id, consortium.clone(), mutation))
                .collect(),
            oracle,
            committee,
            votes: Vec::new(),
        };
        (world, Cluster::configure(&consortium))
    }

    /// Logs the next command of the banks or of the leader's own tasks, if one is due.
    pub fn advance_round(&mut self, cluster: &mut Cluster) {
        let Some(round) = &cluster.state.round else {
            return cluster.offer_keys();
        };
        let accepted_count = round.ledger.get_accepted_count();
        let banks =
            (0..BANK_COUNT).filter(|&bank| round.ledger.get_attempts(BankId(bank)).is_empty());
        let bank = banks.choose(&mut self.rng);
        match round.phase {
            Phase::Open if !round.is_endorsed(&round.announcement) => {}
            Phase::Open => match bank {
                Some(bank)
                    if self
                        .rng
                        .random_bool(if accepted_count < 2 { 0.95 } else { 0.4 }) =>
                {
                    let (proof, submission) = prepare_submission(round, bank, ProofKind::Valid(0));
                    self.oracle
                        .verified
                        .insert(get_id(&submission).digest, proof);
                    cluster.submit(&submission);
                    cluster.store(&submission);
                    cluster.decide(proof, &submission);
                }
                _ => cluster.close(),
            },
            Phase::Closed => cluster.seal(accepted_count),
            _ => {}
        }
    }

    /// Returns the statement of `round` that a majority has signed among `voters`, by index, and the adversary.
    pub fn collect_majority<T: Statement + Clone>(
        &self,
        voters: &[usize],
        get_signature: impl Fn(&Node) -> Option<&Signed<T>>,
    ) -> Option<Endorsed<T>> {
        let mut tally = Tally::default();
        let honest = voters
            .iter()
            .filter_map(|&index| get_signature(&self.nodes[index]));
        honest.cloned().find_map(|signed| {
            let copied = self
                .adversary
                .map(|adversary| sign_as(adversary, signed.statement.clone()));
            let mut signatures = copied.into_iter().chain([signed]);
            signatures.find_map(|signed| tally.add(&self.committee, signed).unwrap())
        })
    }

    /// Has node `index` sign what `state` holds. For a successor, it gets the adversary's vote and each honest member's latest.
    pub fn sign_logged(&mut self, index: usize, state: &ClusterState) -> Command {
        if let Some(vote) = SuccessorVote::from_state(state) {
            let honest = self
                .votes
                .iter()
                .rev()
                .filter(|it| it.statement.successor == vote.successor);
            let own = self.adversary.map(|adversary| sign_as(adversary, vote));
            (self.nodes[index].signer).set_successor_votes(honest.cloned().chain(own).collect());
        }
        self.nodes[index].sign_logged(state, &mut self.oracle)
    }

    /// Shows the state of `cluster` to the nodes of `audience`, with every attestation, and logs their signatures.
    pub fn endorse_state(&mut self, cluster: &mut Cluster, audience: &[usize]) {
        let shown = cluster.state.clone();
        let attestations = create_attestations(&shown);
        for &index in audience {
            self.votes
                .extend(self.nodes[index].sign_vote(&shown, &attestations));
        }
        for &index in audience {
            cluster.apply(self.sign_logged(index, &shown));
        }
    }

    pub fn collect_seal(&self, voters: &[usize], round: u64) -> Option<Endorsed<Seal>> {
        self.collect_majority(voters, |node| {
            node.seal
                .as_ref()
                .filter(|own| own.statement.round == round)
        })
    }

    pub fn collect_certificate(
        &self,
        voters: &[usize],
        round: u64,
    ) -> Option<Endorsed<Certificate>> {
        self.collect_majority(voters, |node| {
            node.certificate
                .as_ref()
                .filter(|own| own.statement.round == round)
        })
    }

    /// Has node `index` fetch the releases from `holders` and the adversary, and audit the aggregate.
    /// `get_state` returns what each node has applied.
    pub fn audit_result<'a>(
        &mut self,
        (index, holders): (usize, &[usize]),
        seal: &Endorsed<Seal>,
        get_state: impl Fn(usize) -> &'a ClusterState,
    ) -> Option<()> {
        let (oracle, round) = (&mut self.oracle, seal.statement.round);
        let subsets = self.nodes[index].list_needed_subsets(get_state(index), seal, oracle)?;
        let mut ids: Vec<_> = holders
            .iter()
            .map(|&holder| self.nodes[holder].id)
            .collect();
        ids.extend(self.adversary);
        ids.shuffle(&mut self.rng);
        let parameters = get_state(index).round.as_ref()?.to_context().parameters;
        let mut releases = Vec::new();
        for (id, assigned) in assign_releases(&self.committee, &subsets, &ids)? {
            releases.push(match self.nodes.iter().position(|node| node.id == id) {
                Some(holder) => {
                    let request = (seal, &assigned[..]);
                    let bytes =
                        self.nodes[holder].release_sum(get_state(holder), request, oracle)?;
                    MaskSum::decode(&parameters, 0, &bytes).unwrap()
                }
                None if self.rng.random_bool(0.1) => MaskSum::new(&parameters),
                None => oracle.compute_release(round, &assigned)?,
            });
        }
        let sums = (&oracle.compute_masked_sum(round)?, &releases[..]);
        self.nodes[index].audit_result(get_state(index), seal, sums, oracle)
    }

    /// The adversary asks node `index` for one of its mask sums, with `seal` or with one that it forges.
    pub fn request_releases(
        &mut self,
        index: usize,
        state: &ClusterState,
        seal: Option<Endorsed<Seal>>,
    ) {
        let Some(round) = &state.round else { return };
        let seal = seal.unwrap_or_else(|| {
            let batches = (0..).map_while(|index| round.ledger.get_batch(index));
            self.forge_signatures(Seal {
                round: round.get_number(),
                announcement: round.announcement.statement.compute_digest(),
                head: batches.fold(Head::default(), |head, (batch, _)| {
                    head.extend(&batch.statement)
                }),
            })
        });
        let subsets = self.committee.list_subsets().into_iter().zip(0..);
        let id = self.nodes[index].id;
        let own = subsets.filter(|(members, _)| members.iter().any(|member| member.id == id));
        let (_, subset) = own.choose(&mut self.rng).unwrap();
        self.nodes[index].release_sum(state, (&seal, &[subset]), &mut self.oracle);
    }

    /// Returns `statement` with the adversary's signature in the name of every member.
    pub fn forge_signatures<T: Statement + Clone>(&self, statement: T) -> Endorsed<T> {
        let signature = sign_as(self.adversary.unwrap(), statement.clone()).signature;
        let members = self.committee.members.iter();
        Endorsed {
            statement,
            signatures: members.map(|member| (member.id, signature)).collect(),
        }
    }

    /// Returns the adversary's offer of a key of its own for a subset that it does not belong to.
    pub fn forge_offer(&mut self, committee: &Committee, round: u64) -> Signed<SubsetKey> {
        let adversary = self.adversary.unwrap();
        let subsets = committee.list_subsets().into_iter().zip(0..);
        let foreign =
            subsets.filter(|(members, _)| members.iter().all(|member| member.id != adversary));
        let (members, subset) = foreign.choose(&mut self.rng).unwrap();
        let key = proofgate_proof::SecretKey::from_bytes(&[200; 32]);
        let mut offer = sign_as(
            adversary,
            SubsetKey::wrap(committee, round, subset, &key).unwrap(),
        );
        if self.rng.random_bool(0.5) {
            offer.signer = members[0].id.into();
        }
        offer
    }

    /// Logs the header of an update over the bound, if a bank has sent none. Returns the decision to accept it
    /// on the false verdict of the adversary's verifier, with the matching mask claims of a valid proof.
    pub fn forge_acceptance(&mut self, cluster: &mut Cluster) -> Option<(SubmissionId, Decisions)> {
        let round = cluster
            .state
            .round
            .as_ref()
            .filter(|round| round.phase == Phase::Open)?;
        let bank =
            (0..BANK_COUNT).find(|&bank| round.ledger.get_attempts(BankId(bank)).is_empty())?;
        let (valid, _) = prepare_submission(round, bank, ProofKind::Valid(0));
        let (_, cheat) = prepare_submission(round, bank, ProofKind::OverBound);
        let mut agreement = create_agreement(round, valid, get_id(&cheat));
        agreement.statements[1] = agreement.statements[0].clone();
        cluster.submit(&cheat);
        let holders: Vec<_> = self
            .committee
            .members
            .iter()
            .map(|member| member.id)
            .collect();
        Some((
            get_id(&cheat),
            decide_agreements(&cluster.state, vec![agreement], &holders),
        ))
    }

    /// Returns a certificate of `round` that publishes a model of the adversary's choice.
    pub fn forge_publication(round: &Round) -> Certificate {
        let participants = list_participants(&round.ledger);
        create_publication(&round.announcement.statement, &participants, &[666])
    }
}

/// Proves an update under the honest subset keys, whichever ones the announcement names.
pub fn prepare_submission(
    round: &Round,
    bank: u32,
    kind: ProofKind,
) -> (&'static Proof, Submission) {
    let proof = get_proof(&get_honest_context(round), BankId(bank), kind);
    (proof, proof.sign(&derive_key(BankId(bank), 0)))
}
