//! The signed matches of mask claims that a round's acceptances rest on.

use std::{collections::BTreeMap, sync::Arc};

use super::{AttemptStatus, Round};
use crate::{BankSigned, Digest, Header, Principal};

/// The claims of one accepted submission, and who has signed that they hold.
#[derive(Clone, Debug)]
pub struct MatchedClaims {
    /// The header.
    pub header: Arc<BankSigned<Header>>,
    /// The nodes that store the body.
    pub holders: Vec<Principal>,
    /// The digest of the claims.
    pub claims: Digest,
    /// Each subset, with a key holder that has signed its match.
    pub signers: Vec<(u32, Principal)>,
}

impl Round {
    /// Lists the matches that other coordinators have signed for the subsets of `coordinator`.
    pub fn list_matches_shared_with(&self, coordinator: Principal) -> Vec<MatchedClaims> {
        let subsets = self.committee.list_subsets();
        let is_shared = |subset: &&u32| {
            let mut members = subsets.get(**subset as usize).into_iter().flatten();
            members.any(|member| coordinator == member.id.into())
        };
        let statements = (self.ledger.decisions.iter())
            .flat_map(|decisions| &decisions.evidence.claim_checks)
            .filter(|signed| signed.signer != coordinator);
        let mut signers = BTreeMap::<_, Vec<_>>::new();
        for signed in statements {
            for check in &signed.statement.checks {
                let shared = signed.statement.subsets.iter().filter(is_shared);
                for &subset in shared.filter(|subset| !check.mismatches.contains(subset)) {
                    let entry = signers.entry((check.submission, check.claims));
                    entry.or_default().push((subset, signed.signer));
                }
            }
        }
        let describe = |((id, claims), signers)| {
            let attempt = self.ledger.find_attempt(id)?;
            matches!(attempt.status, AttemptStatus::Accepted { .. }).then(|| MatchedClaims {
                header: attempt.header.clone(),
                holders: attempt.holders.iter().map(|holder| holder.node).collect(),
                claims,
                signers,
            })
        };
        signers.into_iter().filter_map(describe).collect()
    }
}
