//! A compact set of banks.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::BankId;

/// A set of banks, as ascending, inclusive ranges of ids. It is displayed as `1-37, 39`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BankSet(pub Vec<(u32, u32)>);

impl BankSet {
    /// Returns whether `bank` is in the set.
    pub fn contains(&self, bank: BankId) -> bool {
        let index = self.0.partition_point(|&(_, last)| last < bank.0);
        self.0.get(index).is_some_and(|&(first, _)| first <= bank.0)
    }

    /// Lists the banks in ascending order.
    pub fn list_banks(&self) -> impl Iterator<Item = BankId> {
        let ranges = self.0.iter();
        ranges.flat_map(|&(first, last)| (first..=last).map(BankId))
    }

    /// Returns the number of banks.
    pub fn count_banks(&self) -> u64 {
        let count =
            |&(first, last): &(u32, u32)| (u64::from(last) + 1).saturating_sub(first.into());
        self.0.iter().map(count).sum()
    }

    /// Adds the banks of `other`.
    pub(super) fn add_all(&mut self, other: &Self) {
        self.0.extend(&other.0);
        self.0.sort_unstable();
        self.0.dedup_by(|&mut (first, last), (_, previous_last)| {
            let is_adjacent = first <= previous_last.saturating_add(1);
            if is_adjacent {
                *previous_last = last.max(*previous_last);
            }
            is_adjacent
        });
    }

    /// Returns the banks that are in `other` too.
    pub(super) fn intersect(&self, other: &Self) -> Self {
        let mut ranges = Vec::new();
        let (mut own, mut others) = (self.0.iter().peekable(), other.0.iter().peekable());
        while let Some((&&left, &&right)) = own.peek().zip(others.peek()) {
            let (first, last) = (left.0.max(right.0), left.1.min(right.1));
            ranges.extend((first <= last).then_some((first, last)));
            match left.1 < right.1 {
                true => own.next(),
                false => others.next(),
            };
        }
        Self(ranges)
    }

    /// Adds `bank`, whose id must exceed all others.
    pub(super) fn push(&mut self, BankId(id): BankId) {
        match self.0.last_mut() {
            Some((_, last)) if last.checked_add(1) == Some(id) => *last = id,
            _ => self.0.push((id, id)),
        }
    }
}

impl FromIterator<BankId> for BankSet {
    /// Collects banks that are in ascending order.
    fn from_iter<I: IntoIterator<Item = BankId>>(banks: I) -> Self {
        let mut set = Self::default();
        banks.into_iter().for_each(|bank| set.push(bank));
        set
    }
}

impl fmt::Display for BankSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ranges = self.0.iter().map(|(first, last)| match first == last {
            true => first.to_string(),
            false => format!("{first}-{last}"),
        });
        formatter.write_str(&itertools::join(ranges, ", "))
    }
}
