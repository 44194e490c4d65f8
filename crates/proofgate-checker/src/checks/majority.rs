//! The promise that nothing happens without a majority.
//!
//! A survivor may deliver a receipt or a certificate that was signed before the majority failed. So a result is a
//! violation only if a majority was down during the whole interval in which it can have been produced.

use std::collections::BTreeSet;

use crate::history::{History, Round};
use crate::{Check, Report, RoundOutcome};

pub(super) fn check_majority_required(history: &History, round: &Round, report: &mut Report) {
    let availability = &history.availability;
    let mut add_violation =
        |message| report.add_violation(Check::MajorityRequired, round.number, message);
    let mut check_signers = |subject: std::fmt::Arguments, signers: &[u32]| {
        if signers.iter().collect::<BTreeSet<_>>().len() < availability.majority {
            add_violation(format!(
                "{subject} has signers {signers:?}, expected {} distinct ones",
                availability.majority
            ));
        }
    };
    for (_, announcement) in &round.announcements {
        check_signers(format_args!("the announcement"), &announcement.signers);
    }
    for (_, certificate) in &round.certificates {
        check_signers(format_args!("the certificate"), &certificate.signers);
    }
    for attempt in round.iter_attempts() {
        for (_, signers) in &attempt.receipts {
            check_signers(format_args!("the receipt for {attempt}"), signers);
        }
    }

    let mut last_sent_s = f64::NEG_INFINITY;
    for attempt in round.iter_attempts() {
        let Some(&(receipt_s, _)) = attempt.receipts.first() else {
            continue;
        };
        last_sent_s = last_sent_s.max(attempt.sent_s);
        if availability.is_majority_down(attempt.sent_s, receipt_s) {
            add_violation(format!(
                "{attempt} was sent and receipted while a majority was down"
            ));
        }
    }
    // The operator can abort a round at any time, so only a publication has a known earliest time.
    if let Some(certified_s) = round
        .get_certified_time()
        .filter(|_| round.get_outcome() == RoundOutcome::Published)
    {
        let closed_s = last_sent_s.max(round.deadline_s - availability.uncertainty_s);
        if availability.is_majority_down(closed_s.min(certified_s), certified_s) {
            add_violation("the round was closed and published while a majority was down".into());
        }
    }
}
