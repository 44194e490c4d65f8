//! Names a round among those of all tasks. Each task numbers its rounds from 1.

use std::{collections::BTreeMap, fmt};

use proofgate_proof::RoundContext;

use crate::{Announcement, Consortium, Digest, Header, TaskId};

/// One round of one task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RoundId {
    /// The task.
    pub task: TaskId,
    /// The number of the round within the task.
    pub number: u64,
}

impl TaskId {
    /// Returns the task whose statements have `cluster_id`.
    pub const fn from_cluster_id(cluster_id: Digest) -> Self {
        Self(cluster_id.0)
    }

    /// Returns the `cluster_id` in the statements of this task.
    pub const fn to_cluster_id(self) -> Digest {
        Digest(self.0)
    }

    /// Returns round `number` of this task.
    pub const fn to_round(self, number: u64) -> RoundId {
        RoundId { task: self, number }
    }
}

impl fmt::Display for RoundId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "round {} of task {:.8}", self.number, self.task)
    }
}

impl From<&RoundContext> for RoundId {
    fn from(context: &RoundContext) -> Self {
        TaskId(context.cluster_id).to_round(context.round)
    }
}

impl Header {
    /// Returns the round that the bank submits to.
    pub fn get_round_id(&self) -> RoundId {
        TaskId::from_cluster_id(self.cluster_id).to_round(self.round)
    }
}

impl Announcement {
    /// Returns the round that this opens.
    pub fn get_round_id(&self) -> RoundId {
        TaskId::from_cluster_id(self.cluster_id).to_round(self.round)
    }
}

impl Consortium {
    /// Returns the task with which the cluster was founded.
    pub fn get_default_task(&self) -> TaskId {
        TaskId::from_cluster_id(self.cluster_id)
    }

    /// Returns the task whose statements this verifies.
    pub fn get_task_id(&self) -> TaskId {
        self.task.unwrap_or(self.get_default_task())
    }

    /// Returns the root of trust of `task`, which is a task of this cluster.
    pub fn to_task(&self, task: TaskId) -> Self {
        Self {
            task: Some(task).filter(|&task| task != self.get_default_task()),
            ..self.clone()
        }
    }
}

/// One value for the latest round of each task. A task has one round in progress, so a later round
/// replaces the value of its own task, and of no other.
#[derive(Clone, Debug)]
pub struct LatestRounds<T>(BTreeMap<TaskId, (u64, T)>);

impl<T> Default for LatestRounds<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> LatestRounds<T> {
    /// Returns the value of `round`, if that is the latest of its task.
    pub fn get(&self, round: RoundId) -> Option<&T> {
        let (number, value) = self.0.get(&round.task)?;
        (*number == round.number).then_some(value)
    }

    /// Returns the value of `round`, which `create` makes if the round is new. Returns `None` once a later
    /// round of its task has a value.
    pub fn get_or_create(&mut self, round: RoundId, create: impl FnOnce() -> T) -> Option<&mut T> {
        if (self.0.get(&round.task)).is_none_or(|&(number, _)| number < round.number) {
            self.0.insert(round.task, (round.number, create()));
        }
        let (number, value) = self.0.get_mut(&round.task)?;
        (*number == round.number).then_some(value)
    }

    /// Drops the value of the task of `last_ended`, unless it is that of a later round.
    pub fn remove_ended(&mut self, last_ended: RoundId) {
        (self.0)
            .retain(|&task, (number, _)| task != last_ended.task || *number > last_ended.number);
    }

    /// Lists the values of all tasks.
    pub fn list_values(&self) -> impl Iterator<Item = &T> {
        self.0.values().map(|(_, value)| value)
    }

    /// Does the same as [`Self::list_values`], for changes.
    pub fn list_values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.0.values_mut().map(|(_, value)| value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_round_replaces_only_the_value_of_its_task() {
        let (card, wire) = (TaskId([1; 32]), TaskId([2; 32]));
        let mut values = LatestRounds::default();
        for (round, created, expected) in [
            (card.to_round(7), 'a', Some('a')),
            (wire.to_round(2), 'b', Some('b')),
            (card.to_round(7), 'c', Some('a')),
            (card.to_round(8), 'd', Some('d')),
            (card.to_round(7), 'e', None),
            (wire.to_round(2), 'f', Some('b')),
        ] {
            assert_eq!(values.get_or_create(round, || created).copied(), expected);
        }
        assert_eq!(values.get(wire.to_round(8)), None);
        values.remove_ended(card.to_round(7));
        assert_eq!(String::from_iter(values.list_values()), "db");
        values.remove_ended(card.to_round(8));
        assert_eq!(String::from_iter(values.list_values()), "b");
    }
}
