//! The certificates that the audit of one round reads. Their number does not grow with the age of the cluster.
//!
//! A majority has signed each certificate, so an excerpt of the chain may have gaps. The functions of
//! `replacement` and `sizes` give the same plan and the same replacement for it as for the whole chain.

use std::{collections::BTreeMap, sync::Arc};

use proofgate_model::WARM_UP_ROUND_COUNT;

use super::{Operation, Order};
use crate::{Certificate, Endorsed, Signed};

/// An excerpt ends with this many consecutive certificates, or is the whole chain.
pub const RECENT_CERTIFICATE_COUNT: u64 = 100;

/// A round whose certificate is needed and absent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MissingCertificate(pub u64);

/// Returns the certificate of `round` among `certificates`, which are in the order of their rounds.
pub fn find_certificate(
    certificates: &[Arc<Endorsed<Certificate>>],
    round: u64,
) -> Option<&Arc<Endorsed<Certificate>>> {
    let index = certificates.binary_search_by_key(&round, |signed| signed.statement.round);
    certificates.get(index.ok()?)
}

/// Returns the excerpt of `certificates` for the audit of `round` under `orders`, oldest first.
pub fn select_excerpt(
    orders: &[Arc<Signed<Order>>],
    certificates: &[Arc<Endorsed<Certificate>>],
    round: u64,
) -> Result<Vec<Arc<Endorsed<Certificate>>>, MissingCertificate> {
    let mut selected = BTreeMap::new();
    let mut select = |round| {
        let signed = find_certificate(certificates, round).ok_or(MissingCertificate(round))?;
        selected.insert(round, signed.clone());
        Ok(&signed.statement)
    };
    for recent in (1..=round).rev().take(RECENT_CERTIFICATE_COUNT as usize) {
        select(recent)?;
    }
    // A plan depends on the latest publication of its model, and on whether the warm-up has ended.
    // The rounds that a rollback skips are selected too, since their hashes bind its source to `round`.
    let (mut ancestor, mut publication_count) = (round.saturating_sub(1), 0);
    for earlier in (1..round).rev() {
        if ancestor == 0 || publication_count == WARM_UP_ROUND_COUNT {
            break;
        }
        let certificate = select(earlier)?;
        if earlier == ancestor {
            publication_count += u64::from(certificate.get_publication().is_some());
            ancestor = match certificate.get_replacement() {
                Some(replacement) => replacement.source_round.unwrap_or(0).min(ancestor - 1),
                None => ancestor - 1,
            };
        }
    }
    // An order for a replacement is due until a certificate has carried out it or a later one.
    for (order_index, order) in (0..).zip(orders) {
        let Operation::ReplaceModel(change) = &order.statement.operation else {
            continue;
        };
        if let Some(source_round) = change.source_round.filter(|it| (1..round).contains(it)) {
            select(source_round)?;
        }
        for later in change.ended_round.saturating_add(1)..round {
            let replacement = select(later)?.get_replacement();
            if replacement.is_some_and(|it| it.order_index >= order_index) {
                break;
            }
        }
    }
    Ok(selected.into_values().collect())
}
