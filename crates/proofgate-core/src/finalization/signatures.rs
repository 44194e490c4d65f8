//! The members' answers to the polls for one statement.

use std::{collections::BTreeSet, time::Duration};

use super::task::FinalizerAlarm;
use crate::{Committee, CoordinatorId, Endorsed, Signed, Statement, signer::Tally};

pub(super) struct Signatures<T> {
    tally: Tally<T>,
    /// The members that have answered. None is polled again.
    pub senders: BTreeSet<CoordinatorId>,
    /// The statement that a majority has signed, and the time at which it was complete.
    pub endorsed: Option<(Endorsed<T>, Duration)>,
}

impl<T> Default for Signatures<T> {
    fn default() -> Self {
        Self {
            tally: Tally::default(),
            senders: BTreeSet::new(),
            endorsed: None,
        }
    }
}

impl<T: Statement + Clone> Signatures<T> {
    /// Counts the answer of `sender`, and returns the statement if that completes its majority.
    pub fn add(
        &mut self,
        committee: &Committee,
        (sender, signed): (CoordinatorId, Signed<T>),
        now: Duration,
        alarms: &mut Vec<FinalizerAlarm>,
    ) -> Option<&Endorsed<T>> {
        self.senders.insert(sender);
        match self.tally.add(committee, signed) {
            Ok(Some(endorsed)) if self.endorsed.is_none() => {
                return Some(&self.endorsed.insert((endorsed, now)).0);
            }
            Ok(_) => {}
            Err(violation) => alarms.push(FinalizerAlarm::InvalidSignature(sender, violation)),
        }
        if self.endorsed.is_none() && self.senders.len() == committee.members.len() {
            alarms.push(FinalizerAlarm::NoMajority(T::DOMAIN));
        }
        None
    }

    pub fn get_endorsed(&self) -> Option<&Endorsed<T>> {
        self.endorsed.as_ref().map(|(endorsed, _)| endorsed)
    }
}
