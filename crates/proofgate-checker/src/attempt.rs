//! One bank's attempt to submit in one round.

use crate::*;

/// An event's payload and its time.
pub(crate) type Timed<'a, T> = (f64, &'a T);

/// A submission and all its answers.
pub(crate) struct Attempt<'a> {
    pub submission: &'a Submission,
    pub sent_s: f64,
    pub receipts: Vec<Timed<'a, [u32]>>,
    pub refusals: Vec<Timed<'a, str>>,
    /// The outages of the bank between the round's opening and the first answer, each with its end.
    pub outages: Vec<Timed<'a, BankOutage>>,
    /// Whether sending started early enough, or as the library advised, and no outage excuses a refusal.
    pub is_on_time: bool,
    /// Whether the update is known to exceed the round's dimension or bounds. Set by the recomputation.
    pub is_out_of_bounds: bool,
    /// Whether it has no answer, and the published model shows that it was accepted. Set by the recomputation.
    pub is_inferred: bool,
}
