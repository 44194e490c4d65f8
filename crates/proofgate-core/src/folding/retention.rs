//! Decides which folds a coordinator deletes.
//!
//! The latest fold in the log backs receipts, so it must never be deleted. Every other one must go soon: two folds
//! differ by few masked updates, and while no majority stores one, each further body leaves another on the disk.

use crate::{BlobRef, state::Fold};

/// A leader that requests a fold has abandoned its earlier ones, except for those on which it builds. Requests can be
/// reordered, so this many of those are kept all the same.
const KEPT_UNLOGGED_COUNT: usize = 2;

/// One fold of one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredFold {
    /// The round.
    pub round: u64,
    /// The fold.
    pub fold: Fold,
}

impl StoredFold {
    /// Returns the round and the participant count, which order the folds.
    pub fn get_position(&self) -> (u64, u32) {
        (self.round, self.fold.participant_count)
    }
}

/// The folds on one coordinator's disk.
#[derive(Debug)]
pub struct FoldRetention {
    /// The latest write is last.
    stored: Vec<StoredFold>,
    /// The folds whose writes are running.
    writing: Vec<StoredFold>,
    /// The folds of earlier processes. One may back receipts that a lying leader hides, so none counts as abandoned.
    inherited: Vec<BlobRef>,
}

impl FoldRetention {
    /// Starts with the folds of earlier processes, in any order.
    pub fn new(stored: Vec<StoredFold>) -> Self {
        Self {
            inherited: Vec::from_iter(stored.iter().map(|it| it.fold.masked_sum)),
            writing: Vec::new(),
            stored,
        }
    }

    /// Returns whether `fold` is on the disk.
    pub fn has_fold(&self, fold: StoredFold) -> bool {
        self.stored.contains(&fold)
    }

    /// Returns whether any fold that is on the disk or being written has the blob `sum`.
    pub fn has_sum(&self, sum: BlobRef) -> bool {
        (self.stored.iter().chain(&self.writing)).any(|it| it.fold.masked_sum == sum)
    }

    /// Notes that the write of `fold` has ended.
    pub fn record_write(&mut self, fold: StoredFold) {
        if let Some(index) = self.writing.iter().position(|&it| it == fold) {
            self.writing.swap_remove(index);
        }
        self.stored.retain(|&it| it != fold);
        self.stored.push(fold);
    }

    /// Removes and returns the folds of the rounds before `round`, and those with fewer participants than its
    /// `logged` one. Both only advance, so they may come from a state that lags.
    pub fn take_superseded(&mut self, round: u64, logged: Option<Fold>) -> Vec<StoredFold> {
        let position = (round, logged.map_or(0, |it| it.participant_count));
        Vec::from_iter((self.stored).extract_if(.., |it| it.get_position() < position))
    }

    /// Lists the folds that seem abandoned when `next` is to be written, apart from the `kept` ones. `logged` may lag,
    /// as it does after a power loss, so the list can include the latest fold in the log.
    pub fn list_candidates(
        &self,
        next: StoredFold,
        kept: &[BlobRef],
        logged: Option<Fold>,
    ) -> Vec<StoredFold> {
        let needed = logged
            .into_iter()
            .chain([next.fold])
            .map(|it| it.masked_sum);
        let needed = Vec::from_iter(needed.chain(kept.iter().chain(&self.inherited).copied()));
        let unlogged = (self.stored.iter().copied())
            .filter(|it| it.round == next.round && !needed.contains(&it.fold.masked_sum));
        unlogged.rev().skip(KEPT_UNLOGGED_COUNT).collect()
    }

    /// Removes and returns the `candidates` that are abandoned, and notes that the write of `next` starts. Unless
    /// there are no candidates, `logged` must have been read after a read barrier that began after they were listed.
    pub fn take_abandoned(
        &mut self,
        next: StoredFold,
        candidates: &[StoredFold],
        logged: Option<Fold>,
    ) -> Vec<StoredFold> {
        self.stored.retain(|&it| it != next);
        self.writing.push(next);
        let sums = candidates.iter().map(|it| it.fold.masked_sum);
        let sums = Vec::from_iter(sums.filter(|&sum| Some(sum) != logged.map(|it| it.masked_sum)));
        Vec::from_iter((self.stored).extract_if(.., |it| sums.contains(&it.fold.masked_sum)))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

    use super::*;

    /// A lying leader hides the fold behind signed receipts from the restarted coordinator, and requests others.
    #[test]
    fn fold_of_an_earlier_process_and_a_sum_that_is_being_rewritten_are_kept() {
        let create_fold = |participant_count, label: u8| StoredFold {
            round: 1,
            fold: Fold {
                participant_count,
                masked_sum: BlobRef::compute(&[label]),
            },
        };
        let receipted = create_fold(9, 0);
        let mut retention = FoldRetention::new(vec![receipted]);
        for next in (0..8).map(|label| create_fold(1, label)) {
            let candidates = retention.list_candidates(next, &[], None);
            retention.take_abandoned(next, &candidates, None);
            retention.record_write(next);
        }
        assert!(retention.has_fold(receipted));
        retention.take_abandoned(receipted, &[], None);
        assert!((retention.take_superseded(1, Some(receipted.fold))).contains(&create_fold(1, 0)));
        assert!(retention.has_sum(receipted.fold.masked_sum));
    }

    /// A leader requests folds and recounts, of which some reach the log. The applied state lags, and a power loss
    /// moves it back and shuffles the directory.
    #[test]
    fn logged_fold_is_never_deleted_and_unlogged_ones_are_bounded() {
        let mut endangered_count = 0;
        for seed in 0..500 {
            let mut rng = StdRng::seed_from_u64(seed);
            let (mut retention, mut log) = (FoldRetention::new(Vec::new()), vec![None::<Fold>]);
            let (mut applied_index, mut process_count) = (0, 1);
            for step in 0..100_u32 {
                let logged = *log.last().unwrap();
                match rng.random_range(0..10) {
                    0 => {
                        applied_index = rng.random_range(0..=applied_index);
                        retention.stored.shuffle(&mut rng);
                        retention = FoldRetention::new(retention.stored);
                        process_count += 1;
                    }
                    1 => applied_index = rng.random_range(applied_index..log.len()),
                    2 => drop(retention.take_superseded(1, log[applied_index])),
                    _ => {
                        let logged_count = logged.map_or(0, |it| it.participant_count);
                        let fold = Fold {
                            participant_count: logged_count + rng.random_range(0..4),
                            masked_sum: BlobRef::compute(&step.to_le_bytes()),
                        };
                        let next = StoredFold { round: 1, fold };
                        let base = logged.filter(|_| rng.random()).map(|it| it.masked_sum);
                        let candidates =
                            retention.list_candidates(next, base.as_slice(), log[applied_index]);
                        if !candidates.is_empty() {
                            applied_index = log.len() - 1;
                        }
                        endangered_count +=
                            usize::from((candidates.iter()).any(|it| Some(it.fold) == logged));
                        retention.take_abandoned(next, &candidates, log[applied_index]);
                        retention.record_write(next);
                        log.extend(rng.random_bool(0.2).then_some(Some(fold)));
                    }
                }
                let logged = log.last().unwrap();
                let is_kept =
                    logged.is_none_or(|fold| retention.has_fold(StoredFold { round: 1, fold }));
                assert!(is_kept, "seed {seed}");
                // The base, the applied fold and the new one are kept too.
                let is_new = |it: &&StoredFold| !retention.inherited.contains(&it.fold.masked_sum);
                assert!(
                    retention.stored.iter().filter(is_new).count() <= KEPT_UNLOGGED_COUNT + 3
                        && retention.stored.len() <= process_count * (KEPT_UNLOGGED_COUNT + 3),
                    "seed {seed}"
                );
            }
        }
        assert!(endangered_count > 0);
    }
}
