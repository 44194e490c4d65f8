//! The signed matches of mask claims that a round's acceptances rest on.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::{AttemptStatus, Round};
use crate::{
    BankSigned, Digest, Header, NodeRegistry, Principal,
    decision::{ClaimCheck, Finding},
};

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
    pub signers: BTreeSet<(u32, Principal)>,
}

impl Round {
    /// Lists the matches that other coordinators have signed for the subsets of `coordinator`, once per
    /// accepted submission. A match of other claims than the verdicts name has decided nothing, and is omitted.
    pub fn list_matches_shared_with(
        &self,
        coordinator: Principal,
        registry: &Arc<NodeRegistry>,
    ) -> Vec<MatchedClaims> {
        let subsets = self.committee.list_subsets();
        let is_shared = |subset: &&u32| {
            let mut members = subsets.get(**subset as usize).into_iter().flatten();
            members.any(|member| coordinator == member.id.into())
        };
        let context = self.to_decision_context(registry);
        let mut signers = BTreeMap::<_, BTreeSet<_>>::new();
        for decisions in &self.ledger.decisions {
            let Ok(verified) = context.verify_evidence(&decisions.evidence, |_| false) else {
                continue;
            };
            let find_agreed = |&id| Some((id, verified.find_agreed(id, context.site_count)?));
            let agreed = BTreeMap::from_iter(decisions.submissions.iter().filter_map(find_agreed));
            let is_agreed = |check: &&ClaimCheck| {
                agreed.get(&check.submission) == Some(&&Finding::Valid(check.claims))
            };
            let statements = decisions.evidence.claim_checks.iter();
            for signed in statements.filter(|signed| signed.signer != coordinator) {
                for check in signed.statement.checks.iter().filter(is_agreed) {
                    let shared = signed.statement.subsets.iter().filter(is_shared);
                    for &subset in shared.filter(|subset| !check.mismatches.contains(subset)) {
                        let entry = signers.entry((check.submission, check.claims));
                        entry.or_default().insert((subset, signed.signer));
                    }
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
