//! What happens before and beside an eviction: the adversary leads, and gives each coordinator another log.
//! Unlike those of `byzantine_leader`, its snapshots take effect only if they pass the receiver's check.

use proofgate_core::{state::*, *};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};

use super::{Run, mutations::*};
use crate::support::{cluster::*, *};

/// Bounds the number of distinct proofs.
pub const MAX_ROUND: usize = 4;
pub const REPLACEMENT_ID: u32 = 9;

impl Run {
    /// The adversary extends the log of one coordinator, and shows the result to some.
    pub fn run_episode(&mut self, step_count: usize) -> Option<()> {
        let rng = &mut self.world.rng;
        let followers =
            (0..self.replicas.len()).filter(|&index| self.replicas[index].follows_old_leader());
        let audience_size =
            *[1, self.world.committee.get_majority() - 1, 9, 9, 9, 9].choose(rng)?;
        let audience = followers.sample(rng, audience_size);
        let states = audience.iter().map(|&index| &self.replicas[index].state);
        let states = states.filter(|state| state.model.is_some());
        let mut cluster = Cluster {
            state: states.max_by_key(|state| state.certificates.len())?.clone(),
            log: Vec::new(),
        };
        for _ in 0..step_count {
            (cluster.state.certificates.len() < MAX_ROUND).then_some(())?;
            let before = cluster.state.clone();
            let is_snapshot = match !self.tasks.is_empty() && self.world.rng.random_bool(0.7) {
                true => self.extend_task_log(&mut cluster).is_some(),
                false => self.extend_log(&mut cluster).is_some(),
            };
            if !self.replicate_state((!is_snapshot).then_some(&before), &cluster.state, &audience) {
                cluster.state = before;
            }
            // The adversary keeps the last signatures to itself.
            let before = cluster.state.clone();
            self.collect_signatures(&mut cluster, &audience);
            self.collect_task_signatures(&mut cluster, &audience);
            match self.world.rng.random_bool(0.85) {
                true => _ = self.replicate_state(Some(&before), &cluster.state, &audience),
                false => cluster.state = before,
            }
        }
        Some(())
    }

    /// Logs one step. Returns `Some` if it has instead replaced the state by a mutated snapshot.
    fn extend_log(&mut self, cluster: &mut Cluster) -> Option<()> {
        let rng = &mut self.world.rng;
        let operation = match rng.random_range(0..40) {
            0..6 => return mutate_snapshot(rng, &cluster.state).map(|state| cluster.state = state),
            6..9 => {
                let mut fork = Cluster {
                    state: cluster.state.clone(),
                    log: Vec::new(),
                };
                self.world.advance_round(&mut fork);
                for command in &fork.log {
                    let mutated = mutate_command(&mut self.world.rng, command);
                    mutated.map(|command| cluster.apply(command));
                }
                return None;
            }
            9 => Operation::Drain(get_ingest(rng.random_range(6..8))),
            10 => Operation::Abort {
                round: cluster.state.certificates.len() as u64 + 1,
                reason: "test".into(),
            },
            11 => Operation::ReplaceCoordinator {
                old: self.world.nodes[0].id,
                new: create_member(REPLACEMENT_ID),
            },
            _ if cluster.state.awaited_newcomer.is_some() => {
                cluster.apply(create_ready_report(
                    &cluster.state,
                    CoordinatorId(REPLACEMENT_ID),
                ));
                return None;
            }
            _ => {
                self.world.advance_round(cluster);
                return None;
            }
        };
        cluster.apply(create_operate_command(
            &cluster.state,
            self.world.rng.random::<u32>() as usize,
            operation,
        ));
        None
    }

    /// Sends `state` as entries to those that have applied `base`, and as a snapshot to the others.
    /// Returns whether any has taken it.
    fn replicate_state(
        &mut self,
        base: Option<&ClusterState>,
        state: &ClusterState,
        audience: &[usize],
    ) -> bool {
        let mut is_taken = false;
        for &index in audience {
            let replica = &mut self.replicas[index];
            if base == Some(&replica.state)
                || state
                    .check_snapshot(&replica.consortium, &replica.state)
                    .is_ok()
            {
                (replica.state, is_taken) = (state.clone(), true);
                self.world.nodes[index].record_orders(state);
            }
        }
        if self.world.rng.random_bool(0.5) {
            self.confirm_orders(state);
        }
        if base.is_none() {
            let event = ["mutated snapshot refused", "mutated snapshot installed"];
            self.world.oracle.count_event(event[usize::from(is_taken)]);
        }
        if is_taken {
            self.record_headers(state);
            self.update_tasks();
        }
        is_taken
    }

    pub fn record_headers(&mut self, state: &ClusterState) {
        if let Some(round) = &state.round {
            let attempts = (0..BANK_COUNT).flat_map(|bank| round.ledger.get_attempts(BankId(bank)));
            (self.headers).extend(attempts.map(|attempt| (attempt.id, attempt.header.clone())));
        }
    }

    /// Lets an operator ask for the last order of `state`, under each of its committees. The adversary confirms it.
    pub fn confirm_orders(&mut self, state: &ClusterState) {
        let orders = state.operator_chain.get_orders();
        for committee in state.committees.list_committees() {
            let members = Vec::from_iter(self.list_members(committee));
            let confirming = members.into_iter().filter(|&index| {
                let replica = &self.replicas[index];
                !replica.is_suspended
                    && (replica.state.operator_chain.get_orders()).starts_with(orders)
                    && self.world.nodes[index].confirm_orders(&replica.state, committee.version)
            });
            if confirming.count() + 1 >= committee.get_majority()
                && !self.confirmed_orders.starts_with(orders)
            {
                assert!(
                    orders.starts_with(&self.confirmed_orders),
                    "orders_survive: two forks are confirmed"
                );
                self.confirmed_orders = orders.to_vec();
            }
        }
    }

    /// Has `audience` sign what its logs hold, and logs the signatures in `cluster`.
    pub fn collect_signatures(&mut self, cluster: &mut Cluster, audience: &[usize]) {
        let attest =
            |&index: &usize| self.world.nodes[index].sign_attestation(&self.replicas[index].state);
        let attestations = Vec::from_iter(audience.iter().filter_map(attest));
        for &index in audience {
            let (node, state) = (&mut self.world.nodes[index], &self.replicas[index].state);
            let own = (self
                .world
                .adversary
                .zip(signer::Attestation::from_state(state)))
            .map(|(adversary, statement)| sign_as(adversary, statement));
            let attestations = Vec::from_iter(attestations.iter().cloned().chain(own));
            self.world
                .votes
                .extend(node.sign_vote(state, &attestations));
        }
        for &index in audience {
            cluster.apply(self.world.sign_logged(index, &self.replicas[index].state));
        }
        self.world
            .adversary
            .inspect(|adversary| cluster.endorse(adversary.0));
        let audience = Vec::from_iter(
            audience
                .iter()
                .copied()
                .filter(|_| self.world.rng.random_bool(0.9)),
        );
        if let Some(certificate) = self.finalize_round(&audience) {
            let number = certificate.statement.round;
            cluster.apply(Command::Round(
                number,
                RoundCommand::Publish(certificate.into()),
            ));
        }
    }

    /// Runs the finalizers of `audience` once. They need no log entry.
    pub fn finalize_round(&mut self, audience: &[usize]) -> Option<Endorsed<Certificate>> {
        let (world, replicas) = (&mut self.world, &self.replicas);
        let rounds = audience
            .iter()
            .filter_map(|&index| replicas[index].state.round.as_ref());
        let round = rounds
            .filter(|round| round.is_complete())
            .max_by_key(|round| round.get_number())?;
        world.committee = Committee::clone(&round.committee);
        let is_member =
            |&index: &usize| round.committee.find_member(world.nodes[index].id).is_some();
        let members = Vec::from_iter(audience.iter().copied().filter(is_member));
        for &index in &members {
            world.nodes[index].sum_masks(&replicas[index].state, &mut world.oracle);
            world.nodes[index].sign_seal(&replicas[index].state, &mut world.oracle);
        }
        let seal = world.collect_seal(&members, round.get_number())?;
        for &index in &members {
            world.audit_result((index, &members), &seal, |holder| &replicas[holder].state);
            if world.rng.random_bool(0.7) {
                world.nodes[index].sign_publication(&replicas[index].state, &mut world.oracle);
            }
        }
        world.collect_certificate(&members, round.get_number())
    }
}
