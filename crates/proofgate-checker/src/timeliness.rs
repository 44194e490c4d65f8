//! Which submissions the service must accept, given when they were sent and what happened to their banks.

use crate::{
    Advice, BankOutage, Behavior, Tolerances,
    attempt::{Attempt, Timed},
};

/// A bank that follows the advice survives one outage of this length, or of
/// [`ADVISED_OUTAGE_SHARE`] of the round if that is less.
const MAX_ADVISED_OUTAGE_S: f64 = 15.0;
const ADVISED_OUTAGE_SHARE: f64 = 0.25;
/// The time in which the library notices a stalled connection and replaces it.
const RECONNECTION_S: f64 = 2.0;

/// The times of one round.
pub(crate) struct Timeline<'a> {
    pub opening_s: f64,
    pub deadline_s: f64,
    pub tolerances: &'a Tolerances,
}

impl Timeline<'_> {
    /// Whether a promise covers `attempt`, provided that it is honest.
    pub fn is_on_time(&self, attempt: &Attempt) -> bool {
        let advice = attempt.submission.advice;
        attempt.submission.behavior != Behavior::Late
            && (self.is_sent_on_time(attempt)
                || advice.is_some_and(|advice| self.is_covered_by_advice(attempt, advice)))
    }

    /// Whether the header precedes the deadline but for the service's delay, every outage ends by then, and the link
    /// can deliver the body.
    fn is_sent_on_time(&self, attempt: &Attempt) -> bool {
        let cutoff_s = self.deadline_s - self.tolerances.transit_s - self.tolerances.clock_skew_s;
        let precedes_deadline = |sent_s: f64| sent_s + attempt.get_link_transit_s() <= cutoff_s;
        let is_tolerated = |&(end_s, outage): &Timed<BankOutage>| {
            if outage.is_header_logged && outage.round == attempt.submission.round {
                end_s <= self.deadline_s
            } else {
                precedes_deadline(end_s + RECONNECTION_S)
            }
        };
        precedes_deadline(attempt.sent_s - attempt.get_service_delay_s(self.deadline_s))
            && !attempt.is_link_too_slow()
            && attempt.outages.iter().all(is_tolerated)
    }

    /// Whether the bank lost no more time, to one outage and to its own delay, than the advice must leave.
    fn is_covered_by_advice(&self, attempt: &Attempt, advice: Advice) -> bool {
        let (mut outage_s, mut proving_start_s) = (0.0, advice.proving_start_s);
        match attempt.outages[..] {
            [] => {}
            [(end_s, outage)] => {
                outage_s = end_s - outage.start_s;
                if outage.start_s <= proving_start_s && advice.training_deadline_s <= end_s {
                    // The outage explains the delay, unless the advice precedes the whole round.
                    proving_start_s = self.opening_s;
                }
            }
            _ => return false,
        }
        let delay_s = proving_start_s - advice.training_deadline_s - self.tolerances.transit_s;
        let margin_s = MAX_ADVISED_OUTAGE_S.min(ADVISED_OUTAGE_SHARE * advice.round_duration_s);
        outage_s + delay_s.max(0.0) <= margin_s
    }
}
