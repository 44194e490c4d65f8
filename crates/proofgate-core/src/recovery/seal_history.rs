//! Decides whether a signer has certainly never sealed a round.
//!
//! A bank may send an update again only if a majority says so of the round in which it first sent it. A wrong "yes"
//! lets two sums be unmasked that differ by that update. A wrong "no" costs the bank one training.

/// The latest round that a signer may have sealed. Its record holds only the promises of one round.
#[derive(Clone, Copy, Debug)]
pub struct SealHistory {
    /// The signer has sealed neither this round nor a later one. `None` if no such round is known.
    first_unsealed_round: Option<u64>,
}

impl SealHistory {
    /// Continues from `stored`, an earlier output of [`Self::to_stored`] or 0, in a record with `seal_state`: its
    /// round, and whether that is sealed. No record was kept before `charter_round`, the first round of the charter.
    pub fn new(stored: u64, seal_state: (u64, bool), charter_round: Option<u64>) -> Self {
        // A record of release 0.3 says nothing of earlier rounds.
        let recorded = if stored > 0 { stored } else { seal_state.0 };
        let mut history = Self {
            first_unsealed_round: charter_round.map(|round| round.max(recorded)),
        };
        history.record_step(seal_state);
        history
    }

    /// Notes the signer's `seal_state` after a step. It must precede the signer's next step, and the write of the record.
    pub fn record_step(&mut self, (round, is_sealed): (u64, bool)) {
        if let Some(first) = self.first_unsealed_round.as_mut().filter(|_| is_sealed) {
            *first = round.saturating_add(1).max(*first);
        }
    }

    /// Returns whether a signer in `current_round` has moved past `round` without sealing it.
    pub fn has_left_unsealed(&self, round: u64, current_round: u64) -> bool {
        (self.first_unsealed_round)
            .is_some_and(|first| (first.max(1)..current_round).contains(&round))
    }

    /// Returns the value for [`Record::first_unsealed_round`](crate::signer::Record).
    pub fn to_stored(self) -> u64 {
        self.first_unsealed_round.map_or(0, |round| round.max(1))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// A seal counts once its record is durable, since the signature is withheld until then.
    #[test]
    fn no_crash_and_no_old_record_makes_a_sealed_round_unsealed() {
        for seed in 0..1_000 {
            let mut rng = StdRng::seed_from_u64(seed);
            let charter_round = rng.random_bool(0.9).then(|| rng.random_range(1..4));
            let (mut state, mut durable) = ((1, false), (0, (1, false)));
            let mut history = SealHistory::new(0, state, charter_round);
            let (mut sealed, mut unsynced) = (BTreeSet::new(), Vec::new());
            for _ in 0..60 {
                match rng.random_range(0..6) {
                    0 | 1 => state = (state.0 + rng.random_range(1..3), false),
                    2 => {
                        state.1 = true;
                        unsynced.push(state.0);
                    }
                    3 | 4 => {
                        // Release 0.3 stores 0.
                        durable = (history.to_stored() * u64::from(rng.random_bool(0.9)), state);
                        sealed.extend(unsynced.drain(..));
                    }
                    _ => {
                        state = durable.1;
                        history = SealHistory::new(durable.0, state, charter_round);
                        unsynced.clear();
                    }
                }
                history.record_step(state);
                for round in (0..state.0 + 2).filter(|&it| history.has_left_unsealed(it, state.0)) {
                    assert!(!sealed.contains(&round) && round < state.0, "seed {seed}");
                    assert!(
                        charter_round.is_some_and(|first| first <= round),
                        "seed {seed}"
                    );
                }
            }
        }
    }

    #[test]
    fn rounds_after_the_last_seal_stay_unsealed_across_a_restart() {
        let mut history = SealHistory::new(0, (1, false), Some(1));
        history.record_step((2, true));
        let history = SealHistory::new(history.to_stored(), (5, false), Some(1));
        let unsealed = (0..7).filter(|&round| history.has_left_unsealed(round, 5));
        assert_eq!(Vec::from_iter(unsealed), [3, 4]);
    }
}
