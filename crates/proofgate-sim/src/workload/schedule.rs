//! Who does what and when. Every process derives the same schedule from the workload's seed.

use std::collections::BTreeSet;

use proofgate_checker::{Behavior, Bounds, Cheat, UpdateDescriptor, UpdateKind, derive_seed};
use proofgate_core::BankId;
use rand::{
    RngExt, SeedableRng, distr::weighted::WeightedIndex, rngs::ChaCha8Rng, seq::SliceRandom,
};

use super::{BurstShape, OutageShare, Workload};
use crate::CORE_COUNT;

/// A negative share means that no byte of the body is sent.
const BODY_SHARES: std::ops::Range<f64> = -0.2..0.9;
const DEFAULT_SLOW_UPLOAD_S: f64 = 5.0;
/// Banks start to prove during this share of the time in which they send: the least on a machine with many cores.
const MIN_PROVING_SHARE: f64 = 0.25;
const MAX_PROVING_SHARE: f64 = 0.8;
/// Twice the CPU time in which a bank reads a round and proves, which leaves half of the cores to the service.
const PROVING_BUDGET_S: f64 = 0.02;
const PROVING_BUDGET_PER_COORDINATE_S: f64 = 1e-6;
const REPEATING_BUDGET_PER_COORDINATE_S: f64 = 1e-7;

/// What one bank does in every round.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BankRole {
    /// The bank.
    pub bank: BankId,
    /// Its behavior in the first round. Only `abandon_upload` moves to other banks afterwards.
    pub behavior: Behavior,
    /// Whether it abandons its upload in any round.
    pub may_abandon: bool,
    /// The duration of its upload, if that is slowed.
    pub upload_s: f64,
    /// The index of its link in the workload, if its traffic is shaped.
    pub link_index: Option<usize>,
    /// Whether it trains for as long as the library advises, instead of sending on the schedule.
    pub is_advised: bool,
    /// Its outage.
    pub outage: Option<OutageShare>,
}

impl BankRole {
    /// Returns the role of an honest bank with no link and no outage, which sends on the schedule.
    pub fn new(bank: BankId) -> Self {
        Self {
            bank,
            behavior: Behavior::Honest,
            may_abandon: false,
            upload_s: 0.0,
            link_index: None,
            is_advised: false,
            outage: None,
        }
    }

    /// Returns whether nothing but the library may prepare and send the bank's submission, since
    /// the run tests the library's timing.
    fn is_library_tested(&self) -> bool {
        self.is_advised || self.outage.is_some()
    }
}

/// One bank's part in one round. Times count from the round's opening.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BankSchedule {
    /// Its behavior in this round.
    pub behavior: Behavior,
    /// The start of proving, or of training for an advised bank.
    pub prove_s: f64,
    /// The start of sending. An advised bank ignores it.
    pub send_s: f64,
    /// The number of identical resends.
    pub resend_count: u32,
    /// For a thief, an honest bank that takes part in the round, if there is one.
    pub target: Option<BankId>,
    /// For a bank that abandons its upload, the share of its masked update that it sends.
    pub body_share: f64,
}

impl Workload {
    pub(super) fn create_generator(&self, purpose: &str, round_index: u32) -> ChaCha8Rng {
        ChaCha8Rng::from_seed(
            blake3::hash(format!("{} {purpose} {round_index}", self.seed).as_bytes()).into(),
        )
    }

    /// Returns the size of `bank`, if the workload has sizes. The median is 1,000,000.
    pub fn draw_size(&self, bank: BankId) -> Option<u64> {
        let distribution = rand_distr::LogNormal::new(0.0, self.banks.size_sigma?).ok()?;
        let size: f64 = self.create_generator("size", bank.0).sample(distribution);
        Some((1e6 * size).ceil() as u64)
    }

    pub(super) fn shuffle_indices(&self, generator: &mut ChaCha8Rng) -> Vec<usize> {
        let mut indices: Vec<_> = (0..self.banks.count as usize).collect();
        indices.shuffle(generator);
        indices
    }

    /// Returns the role of every bank, in id order.
    pub fn assign_roles(&self) -> Vec<BankRole> {
        let create_role = |(id, link_index)| BankRole {
            link_index,
            ..BankRole::new(BankId(id))
        };
        let mut roles: Vec<_> = (1..).zip(self.assign_links()).map(create_role).collect();
        let mut indices = self
            .shuffle_indices(&mut self.create_generator("roles", 0))
            .into_iter();
        let (first_send_s, last_send_s) = self.get_send_window();
        for share in &self.behaviors {
            for index in indices.by_ref().take(share.count_banks(self.banks.count)) {
                roles[index].behavior = share.kind;
                if share.kind == Behavior::SlowUpload {
                    roles[index].upload_s = share
                        .duration_s
                        .unwrap_or(DEFAULT_SLOW_UPLOAD_S)
                        .min(last_send_s - first_send_s);
                }
            }
        }
        self.assign_advice_and_outages(&mut roles);
        let (dead_count, candidates) = self.list_dead_candidates(&roles);
        for index in candidates
            .into_iter()
            .take(dead_count * self.rounds as usize)
        {
            roles[index].may_abandon = true;
        }
        roles
    }

    /// Returns the number of banks that abandon their upload in each round, and the indices of the banks that take turns at it.
    fn list_dead_candidates(&self, roles: &[BankRole]) -> (usize, Vec<usize>) {
        let is_dead = |index: &usize| roles[*index].behavior == Behavior::AbandonUpload;
        let (mut candidates, mut others): (Vec<_>, Vec<_>) = (self
            .shuffle_indices(&mut self.create_generator("dead banks", 0))
            .into_iter())
        .partition(is_dead);
        others.retain(|&index| {
            roles[index].behavior == Behavior::Honest && !roles[index].is_library_tested()
        });
        let dead_count = candidates.len();
        candidates.append(&mut others);
        (dead_count, candidates)
    }

    /// Returns `roles` with the dead banks of the round `round_index`, so that the service cannot learn who they are.
    fn rotate_dead_banks(&self, roles: &[BankRole], round_index: u32) -> Vec<BankRole> {
        let ((dead_count, candidates), mut roles) =
            (self.list_dead_candidates(roles), roles.to_vec());
        for &index in &candidates[..dead_count] {
            roles[index].behavior = Behavior::Honest;
        }
        let first_rank = dead_count * (round_index as usize - 1);
        for rank in first_rank..first_rank + dead_count {
            roles[candidates[rank % candidates.len()]].behavior = Behavior::AbandonUpload;
        }
        roles
    }

    /// Returns the update of `role` in the workload's round `round_index`. An equivocating bank has two variants.
    pub fn describe_update(
        &self,
        role: BankRole,
        round_index: u32,
        variant: u32,
    ) -> UpdateDescriptor {
        UpdateDescriptor {
            seed: derive_seed(self.seed, round_index.into(), role.bank.0, variant),
            kind: self.banks.update,
            dimension: self.round.dimension,
            bounds: Bounds {
                coordinate_bound: self.round.coordinate_bound.into(),
                squared_l2_bound: self.round.l2_bound.pow(2),
            },
            cheat: match role.behavior {
                Behavior::OverNorm => Some(Cheat::OverNorm),
                Behavior::OverCoordinate => Some(Cheat::OverCoordinate),
                _ => None,
            },
        }
    }

    /// Returns when `bank` reads a round in which it sits out.
    pub fn get_idle_join_time(&self, bank: BankId) -> f64 {
        self.compute_proving_start(f64::from(bank.0) / f64::from(self.banks.count))
    }

    /// Returns when the bank at `quantile` of the send order starts to prove. The first waits a
    /// little, so that its work does not count in the turnaround of the previous round.
    fn compute_proving_start(&self, quantile: f64) -> f64 {
        let (first_send_s, last_send_s) = self.get_send_window();
        let coordinate_budget_s = match self.banks.update {
            UpdateKind::Repeating => REPEATING_BUDGET_PER_COORDINATE_S,
            _ => PROVING_BUDGET_PER_COORDINATE_S,
        };
        let budget_s = f64::from(self.banks.count)
            * (PROVING_BUDGET_S + coordinate_budget_s * self.round.dimension as f64)
            / *CORE_COUNT as f64;
        let window_s = last_send_s - first_send_s;
        MIN_PROVING_SHARE * first_send_s
            + quantile * budget_s.clamp(MIN_PROVING_SHARE * window_s, MAX_PROVING_SHARE * window_s)
    }

    /// Returns the earliest and the latest send time. The earliest leaves time to fetch the model and prove.
    pub(super) fn get_send_window(&self) -> (f64, f64) {
        let last_send_s = self.round.duration_s - self.arrival.margin_s;
        let preparation_s = 2.0 + self.round.dimension as f64 * 1e-5;
        (preparation_s.min(last_send_s / 2.0), last_send_s)
    }

    /// Returns the turn of each of `roles` in the workload's round `round_index`, from 1.
    /// A bank that sits out has none.
    pub fn schedule_round(
        &self,
        roles: &[BankRole],
        round_index: u32,
    ) -> Vec<Option<BankSchedule>> {
        let roles = &self.rotate_dead_banks(roles, round_index);
        let mut generator = self.create_generator("arrivals", round_index);
        let mut participants = self.shuffle_indices(&mut generator);
        // One bank of each behavior takes part in the last round, so that no behavior is left out by chance.
        let is_guaranteed = round_index == self.rounds && self.banks.participation > 0.0;
        let mut missing_behaviors: BTreeSet<_> = self
            .behaviors
            .iter()
            .filter(|_| is_guaranteed)
            .map(|share| share.kind)
            .collect();
        participants.retain(|&index| {
            let behavior = roles[index].behavior;
            let is_drawn = generator.random_bool(self.banks.participation);
            (missing_behaviors.remove(&behavior) || is_drawn)
                && (round_index > 1 || behavior != Behavior::Replay)
        });
        let (first_send_s, last_send_s) = self.get_send_window();
        let burst_count =
            (self.arrival.burst_fraction * participants.len() as f64).round() as usize;
        let mut arrivals: Vec<_> = (participants.iter().enumerate())
            .map(|(rank, &index)| {
                let send_s = self.compute_send_time(rank < burst_count, generator.random());
                let send_s = self
                    .compute_interrupted_send_s(roles[index])
                    .map_or(send_s, |send_s| send_s.max(first_send_s));
                match roles[index].behavior {
                    Behavior::TrickleUpload => (last_send_s, index),
                    _ => (send_s.min(last_send_s - roles[index].upload_s), index),
                }
            })
            .collect();
        arrivals.sort_by(|left, right| left.0.total_cmp(&right.0));

        let honest_roles = participants
            .iter()
            .map(|&index| roles[index])
            .filter(|role| {
                role.behavior.is_honest()
                    && role.behavior != Behavior::ExitAfterReceipt
                    && !role.is_library_tested()
            });
        let honest_banks: Vec<_> = honest_roles.map(|role| role.bank).collect();
        // Proofs start in send order, so that early senders on a busy machine do not wait for late ones.
        let mut bank_schedules = vec![None; roles.len()];
        let mut share_generator = self.create_generator("body shares", round_index);
        for (rank, &(send_s, index)) in arrivals.iter().enumerate() {
            let send_quantile = (send_s - first_send_s) / (last_send_s - first_send_s);
            let prove_s = self.compute_proving_start(match roles[index].is_advised {
                true => 0.0,
                false => send_quantile.min(rank as f64 / arrivals.len() as f64),
            });
            let is_copier =
                roles[index].behavior == Behavior::StolenProof && !honest_banks.is_empty();
            let target = is_copier.then(|| honest_banks[index % honest_banks.len()]);
            bank_schedules[index] = Some(BankSchedule {
                behavior: roles[index].behavior,
                prove_s,
                send_s,
                resend_count: 0,
                target,
                body_share: share_generator.random_range(BODY_SHARES).max(0.0),
            });
        }
        self.distribute_resends(&mut bank_schedules, roles, &mut generator);
        bank_schedules
    }

    /// Maps `quantile`, from 0 to 1, to a send time in or before the burst.
    fn compute_send_time(&self, is_in_burst: bool, quantile: f64) -> f64 {
        let (first_send_s, last_send_s) = self.get_send_window();
        let burst_start_s = (last_send_s - self.arrival.burst_window_s).max(first_send_s);
        let position = match self.arrival.shape {
            // The burst window covers the whole round, so no time precedes it.
            _ if !is_in_burst && burst_start_s == first_send_s => quantile,
            _ if !is_in_burst => return first_send_s + quantile * (burst_start_s - first_send_s),
            BurstShape::Uniform => quantile,
            BurstShape::Ramp => quantile.sqrt(),
            // The exponential distribution, truncated at the start of the window.
            BurstShape::Spike => 1.0 + (quantile + (1.0 - quantile) * (-10.0f64).exp()).ln() / 10.0,
        };
        burst_start_s + position * (last_send_s - burst_start_s)
    }

    /// The same banks are the busiest in every round.
    fn distribute_resends(
        &self,
        bank_schedules: &mut [Option<BankSchedule>],
        roles: &[BankRole],
        generator: &mut ChaCha8Rng,
    ) {
        let mut senders = self.shuffle_indices(&mut self.create_generator("resends", 0));
        senders.retain(|&index| {
            let role = roles[index];
            bank_schedules[index].is_some()
                && role.behavior.can_resend()
                && !role.is_library_tested()
        });
        let weights =
            (1..=senders.len()).map(|rank| (rank as f64).powf(-self.retries.zipf_exponent));
        let Ok(ranks) = WeightedIndex::new(weights) else {
            return;
        };
        for rank in generator
            .sample_iter(ranks)
            .take(self.retries.extra_requests as usize)
        {
            bank_schedules[senders[rank]]
                .as_mut()
                .expect("senders have turns")
                .resend_count += 1;
        }
    }
}
