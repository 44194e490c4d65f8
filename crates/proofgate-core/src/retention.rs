//! What an ingest role may delete. It holds no log, so it believes what two coordinators say.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use crate::{TaskId, state::ClusterState};

/// The number of coordinators among which one is honest.
pub const REQUIRED_WITNESS_COUNT: usize = 2;

/// What an ingest role must keep of one task.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Retention {
    /// The number of certified rounds, whose bodies are no longer needed.
    pub certified_count: u64,
    /// The certified rounds whose proofs are retained.
    pub proof_rounds: Vec<u64>,
}

impl From<&ClusterState> for Retention {
    fn from(state: &ClusterState) -> Self {
        let rounds = state.archive.iter();
        let with_proofs = rounds.filter(|round| round.settings.retain_proofs);
        let certified_count = state.certificates.len() as u64;
        // After an eviction, a snapshot may omit a round that other coordinators retain.
        let omitted = ((1..=certified_count).rev())
            .take(state.settings.retained_rounds as usize)
            .filter(|&number| state.get_round(number).is_err() && state.get_epoch() > 0);
        // If such a round ran without `retain_proofs`, its proofs were deleted while it was archived.
        let unarchived =
            (state.split_announcements().1.iter()).map(|signed| signed.statement.round);
        Self {
            certified_count,
            proof_rounds: (unarchived.chain(with_proofs.map(|round| round.get_number())))
                .chain(omitted)
                .collect(),
        }
    }
}

/// What an ingest role must keep of each task. It keeps everything of a task that is not listed.
pub type Retentions = BTreeMap<TaskId, Retention>;

impl Retention {
    /// Combines the `answers` of different coordinators, for each task that two of them list.
    pub fn combine_tasks<'a>(answers: impl IntoIterator<Item = &'a Retentions>) -> Retentions {
        let entries = answers.into_iter().flatten();
        (entries.map(|(&task, retention)| (task, retention.clone())))
            .into_group_map()
            .into_iter()
            .filter_map(|(task, answers)| Some((task, Self::combine_answers(&answers)?)))
            .collect()
    }

    /// Gives up only what two of `answers`, which are from different coordinators, have given up.
    pub fn combine_answers(answers: &[Self]) -> Option<Self> {
        let counts = answers.iter().map(|answer| answer.certified_count);
        let certified_count = counts.sorted().nth_back(REQUIRED_WITNESS_COUNT - 1)?;
        let sets: Vec<_> = (answers.iter())
            .map(|answer| BTreeSet::from_iter(&answer.proof_rounds))
            .collect();
        let is_retained = |round: &u64| {
            let witnesses = (answers.iter().zip(&sets))
                .filter(|(answer, set)| answer.certified_count >= *round && !set.contains(round));
            witnesses.count() < REQUIRED_WITNESS_COUNT
        };
        let listed = sets.iter().flatten().map(|&&round| round).sorted().dedup();
        Some(Self {
            certified_count,
            proof_rounds: listed.filter(is_retained).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_coordinator_alone_neither_deletes_nor_keeps_anything() {
        let create_retention = |&(certified_count, rounds): &(u64, &[u64])| Retention {
            certified_count,
            proof_rounds: rounds.to_vec(),
        };
        let (honest, deleting, keeping) = ((5, &[4, 5][..]), (99, &[][..]), (0, &[1, 2][..]));
        for (answers, expected) in [
            (&[deleting][..], None),
            (&[deleting, honest], Some(honest)),
            (&[deleting, (3, &[3]), honest], Some(honest)),
            (&[keeping, honest, honest], Some(honest)),
        ] {
            let answers: Vec<_> = answers.iter().map(create_retention).collect();
            let expected = expected.as_ref().map(create_retention);
            assert_eq!(Retention::combine_answers(&answers), expected);
        }
    }

    #[test]
    fn each_task_needs_its_own_two_witnesses() {
        let create_answer = |counts: &[(u8, u64)]| {
            Retentions::from_iter(counts.iter().map(|&(task, certified_count)| {
                let proof_rounds = Vec::new();
                let retention = Retention {
                    certified_count,
                    proof_rounds,
                };
                (TaskId([task; 32]), retention)
            }))
        };
        let answers = [&[(1, 9), (2, 3), (3, 5)][..], &[(1, 8), (2, 4)]].map(create_answer);
        assert_eq!(
            Retention::combine_tasks(&answers),
            create_answer(&[(1, 8), (2, 3)])
        );
    }
}
