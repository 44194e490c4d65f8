//! Which verifiers take proofs directly from which holders.

use std::collections::BTreeSet;

use crate::SiteId;

/// Pairs each site that takes bodies with the sites that verify them. Every node derives the same pairs
/// from the leader's view.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VerifierSites {
    /// A holder's site, and a verifier's.
    pairs: BTreeSet<(SiteId, SiteId)>,
}

impl VerifierSites {
    /// A site verifies its own bodies if it can. The other holders are dealt to the verifiers that have
    /// no bodies at their site, or else to all verifiers.
    pub fn new(holder_sites: &BTreeSet<SiteId>, verifier_sites: &BTreeSet<SiteId>) -> Self {
        let unserved = Vec::from_iter(holder_sites - verifier_sites);
        let unused = Vec::from_iter(verifier_sites - holder_sites);
        let pair_count = unserved.len().max(unused.len());
        let repeat_sites = |preferred: Vec<SiteId>, all: &BTreeSet<SiteId>| {
            let sites = match preferred.is_empty() {
                true => all.iter().copied().collect(),
                false => preferred,
            };
            sites.into_iter().cycle().take(pair_count)
        };
        let dealt = repeat_sites(unserved, holder_sites).zip(repeat_sites(unused, verifier_sites));
        let own = (holder_sites.intersection(verifier_sites)).map(|&site| (site, site));
        Self {
            pairs: own.chain(dealt).collect(),
        }
    }

    /// Returns whether the verifiers at `verifier_site` take the proofs of the holders at `holder_site`.
    pub fn is_paired(&self, holder_site: SiteId, verifier_site: SiteId) -> bool {
        self.pairs.contains(&(holder_site, verifier_site))
    }

    /// Returns whether no site has a part in the verdicts on the copies at both of these sites.
    pub fn are_independent(&self, first: SiteId, second: SiteId) -> bool {
        let list_sites = |holder_site| {
            let pairs = self.pairs.iter().filter(move |pair| pair.0 == holder_site);
            pairs.map(|pair| pair.1).chain([holder_site])
        };
        !list_sites(first).any(|site| list_sites(second).any(|other| other == site))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_pairs(holder_sites: &[u32], verifier_sites: &[u32]) -> Vec<(u32, u32)> {
        let to_sites = |ids: &[u32]| ids.iter().copied().map(SiteId).collect();
        let sites = VerifierSites::new(&to_sites(holder_sites), &to_sites(verifier_sites));
        (sites.pairs.iter().map(|pair| (pair.0.0, pair.1.0))).collect()
    }

    #[test]
    fn every_holder_gets_a_verifier_and_every_verifier_gets_work() {
        assert_eq!(list_pairs(&[1, 2], &[1, 2]), [(1, 1), (2, 2)]);
        assert_eq!(list_pairs(&[1, 2, 3], &[1, 2]), [(1, 1), (2, 2), (3, 1)]);
        assert_eq!(list_pairs(&[1, 2], &[7, 8, 9]), [(1, 7), (1, 9), (2, 8)]);
        assert_eq!(list_pairs(&[1, 2], &[1, 2, 9]), [(1, 1), (1, 9), (2, 2)]);
        assert_eq!(list_pairs(&[1, 2], &[]), []);
    }

    #[test]
    fn holders_that_share_a_verifier_are_not_independent() {
        let sites = VerifierSites::new(&[1, 2, 3].map(SiteId).into(), &[1, 2].map(SiteId).into());
        assert!(sites.are_independent(SiteId(3), SiteId(2)));
        assert!(!sites.are_independent(SiteId(3), SiteId(1)));
        assert!(!sites.are_independent(SiteId(2), SiteId(2)));
    }
}
