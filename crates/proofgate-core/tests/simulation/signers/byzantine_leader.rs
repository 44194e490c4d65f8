//! A leader that shows each signer any state. In every episode it picks an audience, goes back to a
//! state that it has saved, may forge a part of it, and drives that fork as far as the audience and
//! its own signature take it. At the end the operator evicts it.

use std::{collections::BTreeMap, sync::Arc};

use proofgate_core::{signer::*, state::*, *};
use rand::{RngExt, seq::IteratorRandom};

use super::world::{World, prepare_submission};
use crate::support::{cluster::*, proofs::*, *};

/// Bounds the number of distinct proofs.
const MAX_ROUND: usize = 4;

pub struct ByzantineLeader {
    world: World,
    saved: Vec<ClusterState>,
    /// The longest chain of committees and the valid certificates that any signer has seen.
    committees: CommitteeChain,
    certificates: BTreeMap<u64, Arc<Endorsed<Certificate>>>,
    /// The latest seal with a majority.
    seal: Option<Endorsed<Seal>>,
    keeps_order_records: bool,
}

impl ByzantineLeader {
    pub fn run(world: World, cluster: Cluster, keeps_order_records: bool) -> World {
        let mut run = Self {
            world,
            committees: cluster.state.committees.clone(),
            certificates: BTreeMap::new(),
            saved: vec![cluster.state],
            seal: None,
            keeps_order_records,
        };
        for _ in 0..run.world.rng.random_range(3..14) {
            run.run_episode();
        }
        run.evict_adversary();
        run.world
    }

    fn run_episode(&mut self) {
        let (rng, node_count) = (&mut self.world.rng, self.world.nodes.len());
        let audience_size = match rng.random_range(0..10) {
            0 => 1,
            1..5 => self.world.committee.get_majority() - 1,
            _ => node_count,
        };
        let audience = (0..node_count).sample(rng, audience_size);
        let crash_rate = [0.0, 0.3, 1.0][rng.random_range(0..3)];
        for node in &mut self.world.nodes {
            // The other rules must hold without it, and it would keep most forks from reaching them.
            if !self.keeps_order_records {
                node.delete_order_record();
            }
            if rng.random_bool(crash_rate) {
                node.crash();
            }
        }
        let depth = [1, 1, 3, 8, self.saved.len()][rng.random_range(0..5)].min(self.saved.len());
        let state = self.saved[self.saved.len() - rng.random_range(1..=depth)].clone();
        let mut cluster = Cluster {
            state,
            log: Vec::new(),
        };
        let (step_count, mut is_forged) = (rng.random_range(1..10), false);
        for _ in 0..step_count {
            if cluster.state.certificates.len() >= MAX_ROUND {
                break;
            }
            let before = cluster.state.clone();
            match self.world.rng.random_range(0..20) {
                0 if cluster.state.round.is_some() => cluster.request_abort(),
                1 | 2 => self.propose_successor(&mut cluster.state),
                _ => self.world.advance_round(&mut cluster),
            }
            if self.world.rng.random_bool(0.15) {
                is_forged |= self.forge_snapshot(&mut cluster).is_some();
            }
            self.save_state(&before, &cluster.state, is_forged);
            let before = cluster.state.clone();
            self.collect_signatures(&mut cluster, &audience);
            self.save_state(&before, &cluster.state, is_forged);
        }
    }

    /// A forgery is rarely worth going back to, since the signers refuse most of them.
    fn save_state(&mut self, before: &ClusterState, state: &ClusterState, is_forged: bool) {
        if state != before && !is_forged {
            self.saved.push(state.clone());
        }
    }

    fn collect_signatures(&mut self, cluster: &mut Cluster, audience: &[usize]) -> Option<()> {
        let (world, shown) = (&mut self.world, cluster.state.clone());
        for change in shown.committees.get_changes_after(0) {
            _ = self.committees.extend(change.clone());
        }
        if let Some(last) = shown.certificates.last()
            && !self.certificates.contains_key(&last.statement.round)
            && self.committees.verify_certificate(last).is_ok()
        {
            self.certificates.insert(last.statement.round, last.clone());
        }
        world.endorse_state(cluster, audience);
        cluster.endorse(world.adversary?.0);
        let number = shown
            .round
            .as_ref()
            .filter(|round| round.phase == Phase::Sealed)?
            .get_number();
        let is_seal_withheld = world.rng.random_bool(0.15);
        for &index in audience {
            world.nodes[index].sum_masks(&shown, &mut world.oracle);
            if !is_seal_withheld {
                world.nodes[index].sign_seal(&shown, &mut world.oracle);
            }
        }
        self.seal = world.collect_seal(audience, number).or(self.seal.take());
        for &index in audience {
            let seal = self.seal.clone().filter(|_| !is_seal_withheld);
            world.request_releases(index, &shown, seal);
        }
        let seal = self.seal.as_ref().filter(|_| world.rng.random_bool(0.8))?;
        for &index in audience {
            world.audit_result((index, audience), seal, |_| &shown);
            world.nodes[index].sign_publication(&shown, &mut world.oracle);
        }
        let certificate = world.collect_certificate(audience, number)?;
        if world.rng.random_bool(0.7) {
            cluster.apply(Command::Round(
                number,
                RoundCommand::Publish(certificate.into()),
            ));
        }
        Some(())
    }

    /// Replaces the round in progress by a committee change, of which there are several.
    fn propose_successor(&mut self, state: &mut ClusterState) {
        if state
            .round
            .as_ref()
            .is_some_and(|round| round.ledger.get_accepted_count() > 0)
        {
            return;
        }
        (state.round, state.next_subset_keys) = Default::default();
        let mut next = state.committees.get_latest().clone();
        (next.version, next.first_round) = (next.version + 1, state.get_next_round_number());
        next.members[0].address = format!("moved.invalid:{}", self.world.rng.random_range(1..4));
        state.next_committee = Some(Endorsed::new(next));
    }

    /// Changes the state as no command can.
    fn forge_snapshot(&mut self, cluster: &mut Cluster) -> Option<()> {
        let world = &mut self.world;
        if world.rng.random_bool(0.1) {
            let (id, decisions) = world.forge_acceptance(cluster)?;
            let round = cluster.state.round.as_mut()?;
            round
                .ledger
                .accept_unchecked(&round.announcement.statement, id, decisions);
            return Some(());
        }
        let round = cluster.state.round.as_mut()?;
        let (mut announcement, other_model) =
            (round.announcement.statement.clone(), create_blob(&666));
        let has_acceptance = round.ledger.get_accepted_count() > 0;
        let kind = match round.phase {
            Phase::Open if !has_acceptance => world.rng.random_range(0..4),
            Phase::Open | Phase::Closed | Phase::Sealed if has_acceptance => {
                world.rng.random_range(4..12)
            }
            _ => return None,
        };
        match kind {
            0 => announcement.duration_ms += world.rng.random_range(1..4),
            1 if announcement.round > 1 => announcement.base.optimizer_state = other_model,
            1 => announcement.min_participants = 0,
            2 | 3 => {
                let offer = world.forge_offer(&round.committee, announcement.round);
                let subset = offer.statement.subset as usize;
                announcement.subset_keys[subset] = offer.statement.public_key;
                round.subset_keys[subset] = offer;
            }
            4..8 => {
                let (mut changed, mut reason) =
                    (announcement.base, AbortReason::DataLost { lost_count: 1 });
                if kind == 4 {
                    changed.optimizer_state = other_model;
                    reason = AbortReason::DataLost { lost_count: 2 };
                }
                let abort = announcement.to_certificate(changed, RoundResult::Aborted(reason));
                let certificate = if kind < 6 {
                    abort
                } else {
                    World::forge_publication(round)
                };
                round.certificate = Some(match kind {
                    7 => world.forge_signatures(certificate),
                    _ => Endorsed::new(certificate),
                });
                round.phase = Phase::Aborted;
            }
            8 => round.ledger.repeat_first_batch(),
            9 => round.ledger.replace_last_root(),
            10 => {
                round.ledger.truncate_batches();
                round.phase = Phase::Sealed;
            }
            _ => {
                let bank = round.ledger.list_accepted(0).next()?.id.bank;
                let (_, other) = prepare_submission(round, bank.0, ProofKind::Valid(1));
                round.ledger.replace_commitment(other.commitment);
            }
        }
        if kind < 4 {
            round.announcement = Arc::new(match kind {
                3 => world.forge_signatures(announcement),
                _ => Endorsed::new(announcement),
            });
        }
        // Another announcement is valid in itself.
        (kind > 0).then_some(())
    }

    /// Whatever the adversary has done, and goes on doing, the others end its last round.
    fn evict_adversary(&mut self) {
        let eviction = Eviction {
            evicted: self.world.adversary.unwrap(),
            order: compute_hash(&"eviction"),
            nonce: 1,
            epoch: 1,
            reason: AbortReason::Operator {
                operator: OPERATOR,
                reason: "eviction".into(),
            },
        };
        // The operator does not reach the members beyond a majority, which go on signing for the adversary.
        let (node_count, majority) = (self.world.nodes.len(), self.world.committee.get_majority());
        let reached_count = self.world.rng.random_range(majority..=node_count);
        let mut reached = (0..node_count).sample(&mut self.world.rng, reached_count);
        let freeze_all = |world: &mut World, reached: &[usize]| {
            let freeze = |&index: &usize| world.nodes[index].freeze(&eviction).unwrap();
            reached.iter().map(freeze).collect::<Vec<_>>()
        };
        let reports = freeze_all(&mut self.world, &reached);
        self.run_episode();
        let mut resolution = self.create_resolution(eviction.clone(), reports.clone());
        if self.world.rng.random_bool(0.5) {
            // The adversary replays a part of the reports.
            let mut partial = reports;
            partial.sort_by_key(|report| report.certificate.is_some());
            partial.truncate(1);
            let partial = self.create_resolution(eviction.clone(), partial);
            for node in &mut self.world.nodes {
                node.resolve(&partial, &mut self.world.oracle);
            }
        }
        let World { nodes, oracle, .. } = &mut self.world;
        if reached_count < node_count {
            if nodes[reached[0]].resolve(&resolution, oracle).is_some() {
                oracle.count_event("eviction without a member");
            } else {
                oracle.count_event("eviction awaits a member");
                reached = (0..node_count).collect();
                let reports = freeze_all(&mut self.world, &reached);
                resolution = self.create_resolution(eviction.clone(), reports);
            }
        }
        let mut settlements = Vec::new();
        for &index in &reached {
            let World {
                nodes, oracle, rng, ..
            } = &mut self.world;
            settlements.push(
                nodes[index]
                    .resolve(&resolution, oracle)
                    .expect("eviction_ends_round"),
            );
            // The operator's command fails here, and is run again.
            if rng.random_bool(0.3) {
                nodes[index].crash();
                resolution.reports = freeze_all(&mut self.world, &reached);
            }
        }
        let oracle = &mut self.world.oracle;
        for settlement in &settlements {
            if let Settlement::Certificate(signed) = settlement {
                let complete = oracle.get_certificate(resolution.get_round());
                assert_eq!(complete, Some(&signed.statement), "eviction_ends_round");
            }
        }
        oracle.count_event(match &settlements[0] {
            Settlement::Nothing => "eviction between rounds",
            Settlement::Successor(_) => "eviction completes a successor",
            Settlement::Certificate(signed) if signed.statement.get_publication().is_some() => {
                "eviction completes a model"
            }
            Settlement::Certificate(_) => "eviction aborts",
        });
        // The signers resume beside a log of the next epoch, whose leader lies again.
        for state in &mut self.saved {
            state.operator_chain = evict_in_chain(state, eviction.evicted).operator_chain;
        }
        self.run_episode();
        // It needs a new round and several audiences to use the signatures whose promises the eviction has dropped.
        if settlements[0] == Settlement::Nothing {
            let mut restarted = self.saved.last().unwrap().clone();
            (restarted.round, restarted.next_committee) = (None, None);
            self.saved.push(restarted);
            (0..4).for_each(|_| self.run_episode());
        }
    }

    fn create_resolution(&self, eviction: Eviction, reports: Vec<Report>) -> Resolution {
        let mut resolution = Resolution {
            eviction,
            reports,
            committee_changes: self.committees.get_changes_after(0).to_vec(),
            previous: None,
            initial_model: None,
            orders: self.saved[0].operator_chain.get_orders().to_vec(),
            announcements: Vec::new(),
        };
        resolution.previous = self
            .certificates
            .get(&(resolution.get_round() - 1))
            .cloned();
        resolution
    }
}
