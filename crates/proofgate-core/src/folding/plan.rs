//! What the leader asks of the coordinators, and the work that each derives from it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use itertools::Itertools;
use proofgate_proof::read_masked_update_digest;

use super::FoldWeights;
use crate::{
    BankId, Digest, NodeRegistry, Principal, SiteId, Statement, SubmissionId, WeightClasses,
    state::{CheckedFold, Exclusions, Round},
};

/// One fold. It sums a sequence of submissions: the first acceptances in the log, and then `pending`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FoldPlan {
    /// The number of acceptances that start the sequence.
    pub accepted_count: u32,
    /// The rest of the sequence.
    pub pending: Vec<SubmissionId>,
    /// The two nodes that add each of the last submissions. The sum of the earlier ones is the base.
    pub adders: Vec<(Adder, Adder)>,
    /// The time after which a coordinator names the nodes that it waits for. It keeps waiting.
    pub hedge_delay: Duration,
}

/// A node that adds one body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Adder {
    /// The node.
    pub node: Principal,
    /// The holder from which it reads the body, unless it is one itself.
    pub source: Option<Principal>,
}

/// What the nodes of one site add.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SiteShares {
    /// The bodies of each node.
    pub shares: BTreeMap<Principal, Vec<SubmissionId>>,
    /// For each body that its node does not hold: the source, and the digest of the masked update.
    pub sources: BTreeMap<BankId, (Principal, Digest)>,
}

/// A plan that a coordinator has checked against its own log.
#[derive(Clone, Debug)]
pub struct FoldWork {
    /// The digest of the round's announcement.
    pub announcement: Digest,
    /// The digest of the sequence.
    pub submissions: Digest,
    /// The digest of the base's sequence, or `None` to start from zero.
    pub base: Option<Digest>,
    /// The weights of the added bodies, and the corrections of the base.
    pub weights: FoldWeights,
    /// The shares of each pair of sites. Both sites of a pair add the same bodies.
    pub pairs: Vec<[SiteShares; 2]>,
}

/// Why a coordinator does not follow a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    /// The plan adds nothing, or exceeds its sequence, the log or the roster.
    #[error("the counts of the plan do not fit the round")]
    InvalidCounts,
    /// The sequence has two submissions of one bank.
    #[error("the plan has two submissions of one bank")]
    RepeatedBank,
    /// The two adders of a body are not registered at two sites.
    #[error("the body of bank {0} is not added at two sites")]
    SingleSite(BankId),
    /// The registry keeps a revoked node, whose key may be in the hands of another site.
    #[error("the adder {0} is revoked")]
    RevokedAdder(Principal),
    /// The log lacks the commitment against which a body from a source is checked.
    #[error("the log lacks the commitment of bank {0}")]
    MissingCommitment(BankId),
}

impl FoldPlan {
    /// Returns the length of the sequence.
    pub fn count_participants(&self) -> u32 {
        (self.accepted_count).saturating_add(self.pending.len() as u32)
    }

    /// Returns the length of the base's sequence.
    pub fn count_base_participants(&self) -> u32 {
        (self.count_participants()).saturating_sub(self.adders.len() as u32)
    }

    /// Returns whether `other` differs from this plan in its hedge delay at most.
    pub fn has_same_work(&self, other: &Self) -> bool {
        (self.accepted_count, &self.pending, &self.adders)
            == (other.accepted_count, &other.pending, &other.adders)
    }

    /// Returns whether the base lacks submissions of a logged fold of `checked_count`. A recount has no base.
    pub fn has_superseded_base(&self, checked_count: u32) -> bool {
        (1..checked_count).contains(&self.count_base_participants())
    }

    /// Lists both adders of each body.
    pub fn list_adders(&self) -> impl Iterator<Item = Adder> {
        (self.adders.iter()).flat_map(|&(first, second)| [first, second])
    }

    /// Returns an adder that `exclusions` revoke. A source needs no trust.
    pub fn find_revoked_adder(&self, exclusions: &Exclusions) -> Option<Principal> {
        let mut nodes = self.list_adders().map(|adder| adder.node);
        nodes.find(|node| exclusions.revoked_principals.contains(node))
    }

    /// Returns the adders and the sources.
    pub fn collect_nodes(&self) -> BTreeSet<Principal> {
        let adders = self.list_adders();
        BTreeSet::from_iter(adders.flat_map(|it| it.source.into_iter().chain([it.node])))
    }

    /// Returns the part of `pending` that `round` has yet to accept, unless it has accepted anything else.
    pub(super) fn find_unaccepted(&self, round: &Round) -> Option<&[SubmissionId]> {
        let later = round.ledger.accepted.get(self.accepted_count as usize..)?;
        self.pending.strip_prefix(later)
    }

    /// Checks this plan against the coordinator's own `round`, and derives the base and the weights from that.
    pub fn derive_work(
        &self,
        round: &Round,
        (registry, exclusions): (&NodeRegistry, &Exclusions),
        classes: &WeightClasses,
    ) -> Result<FoldWork, PlanError> {
        let count = self.count_participants();
        let accepted = (round.ledger.accepted.get(..self.accepted_count as usize))
            .filter(|_| (1..=count as usize).contains(&self.adders.len()))
            .filter(|_| count <= round.get_bank_count())
            .ok_or(PlanError::InvalidCounts)?;
        let sequence = [accepted, &self.pending].concat();
        let (base, added) = sequence.split_at(self.count_base_participants() as usize);
        if !added.iter().map(|id| id.bank).all_unique() {
            return Err(PlanError::RepeatedBank);
        }
        if let Some(node) = self.find_revoked_adder(exclusions) {
            return Err(PlanError::RevokedAdder(node));
        }
        let mut pairs: BTreeMap<[SiteId; 2], [SiteShares; 2]> = BTreeMap::new();
        for (&id, &(first, second)) in added.iter().zip(&self.adders) {
            let mut adders = [first, second].map(|adder| (registry.get_site(adder.node), adder));
            adders.sort_by_key(|&(site, _)| site);
            let pair = match adders.map(|(site, _)| site) {
                [Some(lower), Some(higher)] if lower != higher => pairs.entry([lower, higher]),
                _ => return Err(PlanError::SingleSite(id.bank)),
            };
            for (site, (_, adder)) in pair.or_default().iter_mut().zip(adders) {
                site.shares.entry(adder.node).or_default().push(id);
                if let Some(source) = adder.source {
                    let digest = find_update_digest(round, id);
                    let digest = digest.ok_or(PlanError::MissingCommitment(id.bank))?;
                    site.sources.insert(id.bank, (source, digest));
                }
            }
        }
        let [base_banks, added_banks] = [base, added].map(|ids| ids.iter().map(get_bank));
        Ok(FoldWork {
            announcement: round.announcement.statement.compute_digest(),
            submissions: CheckedFold::hash_submissions(&sequence),
            base: (!base.is_empty()).then(|| CheckedFold::hash_submissions(base)),
            weights: FoldWeights::plan(classes, base_banks, added_banks),
            pairs: pairs.into_values().collect(),
        })
    }
}

fn get_bank(id: &SubmissionId) -> BankId {
    id.bank
}

/// Returns the digest of the masked update to which the header with `id` commits.
fn find_update_digest(round: &Round, id: SubmissionId) -> Option<Digest> {
    let header = &round.ledger.find_attempt(id)?.header.statement;
    let commitment = &round.ledger.get_commitment(id.bank)?.statement.bytes;
    let digest = read_masked_update_digest(&round.to_context().parameters, commitment).ok()?;
    (Digest::compute(commitment) == header.commitment).then_some(Digest(digest))
}
