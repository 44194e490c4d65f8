//! What became of each bank in a round, according to the log.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

use serde::{Deserialize, Serialize};

use super::BankSet;
use crate::{
    BankId, Certificate, Refusal,
    state::{AttemptStatus, Phase, Roster, Round},
};

const ABSENT: &str = "absent";
const MAX_DETAIL_BYTES: usize = 300;
const MERGED_DETAIL: &str = "the history no longer keeps the details of each bank";

/// The banks that have the same outcome in a round, for the same cause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BankGroup {
    /// `included`, `accepted`, `void`, `pending`, `absent`, or the reason of a refusal.
    pub outcome: String,
    /// The outcome in words. It holds no value of an update.
    pub detail: String,
    /// The banks.
    pub banks: BankSet,
}

impl BankGroup {
    /// Groups `outcomes`, which are in ascending order of banks.
    pub(super) fn from_outcomes(
        outcomes: impl Iterator<Item = (BankId, &'static str, Cow<'static, str>)>,
    ) -> Vec<Self> {
        let mut groups = BTreeMap::<_, BankSet>::new();
        for (bank, outcome, detail) in outcomes {
            groups.entry((outcome, detail)).or_default().push(bank);
        }
        Vec::from_iter(groups.into_iter().map(|((outcome, detail), banks)| Self {
            outcome: outcome.into(),
            detail: detail[..detail.floor_char_boundary(MAX_DETAIL_BYTES)].into(),
            banks,
        }))
    }

    /// Returns the outcome of `bank` and its detail, given all `groups` of a round.
    pub fn find_outcome(groups: &[Self], bank: BankId) -> (&str, &str) {
        match groups.iter().find(|group| group.banks.contains(bank)) {
            Some(group) => (&group.outcome, &group.detail),
            None => (
                "not_enrolled",
                "the bank was not on the round's roster, or was revoked before it submitted",
            ),
        }
    }

    pub(super) fn is_absent(&self) -> bool {
        self.outcome == ABSENT
    }
}

/// The part of a round's state that its certificate lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LedgerSummary {
    /// The number of banks on the round's roster.
    pub bank_count: u32,
    /// The scheduled duration.
    pub duration_ms: u64,
    /// The sum of the extensions.
    pub extension_ms: u64,
    /// The accepted submissions.
    pub accepted_count: u32,
    /// The logged refusals by reason.
    pub refusals: BTreeMap<String, u32>,
    /// Every bank of the round, each in one group.
    pub groups: Vec<BankGroup>,
}

impl LedgerSummary {
    /// Summarizes `round`, which may be in progress. `roster` names the banks that sent nothing.
    pub fn from_round(round: &Round, roster: &Roster) -> Self {
        let enrolled = (roster.banks.iter())
            .filter(|(_, enrollment)| enrollment.first_round <= round.get_number())
            .map(|(&bank, _)| bank);
        let banks = BTreeSet::from_iter(enrolled.chain(round.ledger.banks.keys().copied()));
        let outcomes = banks.into_iter().map(|bank| {
            let (outcome, detail) = describe_outcome(round, bank);
            (bank, outcome, detail)
        });
        Self {
            groups: BankGroup::from_outcomes(outcomes),
            ..Self::from_counts(round)
        }
    }

    /// Summarizes `round` as it was when an eviction suspended its log, and ended it with `certificate`.
    pub fn from_interrupted(round: &Round, roster: &Roster, certificate: &Certificate) -> Self {
        let mut round = round.clone();
        round.phase = match certificate.get_publication() {
            Some(_) => Phase::Published,
            None => Phase::Aborted,
        };
        let refusal = Refusal::RoundAborted {
            round: round.get_number(),
        };
        round
            .ledger
            .refuse_pending(|_| true, &refusal, &mut Default::default());
        Self::from_round(&round, roster)
    }

    /// Merges the groups of each outcome. Details can differ for every bank, and then take most of the space.
    pub fn merge_details(&mut self) {
        let mut groups = BTreeMap::<String, BankGroup>::new();
        for group in std::mem::take(&mut self.groups) {
            if let Some(merged) = groups.get_mut(&group.outcome) {
                merged.detail = MERGED_DETAIL.into();
                merged.banks.add_all(&group.banks);
            } else {
                groups.insert(group.outcome.clone(), group);
            }
        }
        self.groups = groups.into_values().collect();
    }

    /// Returns what two coordinators' summaries of a round agree on, if they have the same submissions.
    /// Each lists as absent the banks on its roster of that moment, and may have merged its details.
    pub fn find_agreement(&self, other: &Self) -> Option<Self> {
        let split = |summary: &Self| {
            let mut summary = summary.clone();
            let absent = Vec::from_iter(summary.groups.extract_if(.., |group| group.is_absent()));
            (summary, absent)
        };
        let ((mut agreed, absent), (mut other, other_absent)) = (split(self), split(other));
        if agreed != other {
            agreed.merge_details();
            other.merge_details();
        }
        if agreed != other {
            return None;
        }
        for mut group in absent {
            let others = other_absent.iter().map(|other| &other.banks);
            group.banks =
                group
                    .banks
                    .intersect(&others.fold(BankSet::default(), |mut all, banks| {
                        all.add_all(banks);
                        all
                    }));
            if other_absent
                .iter()
                .all(|other| other.detail != group.detail)
            {
                group.detail = MERGED_DETAIL.into();
            }
            agreed
                .groups
                .extend((group.banks.count_banks() > 0).then_some(group));
        }
        (agreed.groups).sort_by(|first, second| {
            (&first.outcome, &first.detail).cmp(&(&second.outcome, &second.detail))
        });
        Some(agreed)
    }

    /// Summarizes `round` without its groups, which take time for each bank.
    pub fn from_counts(round: &Round) -> Self {
        Self {
            bank_count: round.get_bank_count(),
            duration_ms: round.announcement.statement.duration_ms,
            extension_ms: round.clock.get_extension_ms(),
            accepted_count: round.ledger.get_accepted_count(),
            refusals: round.ledger.get_refusal_counts().clone(),
            groups: Vec::new(),
        }
    }
}

/// An acceptance counts before a pending header, and that before the latest refusal.
fn describe_outcome(round: &Round, bank: BankId) -> (&'static str, Cow<'static, str>) {
    let attempts = round.ledger.get_attempts(bank);
    let pending = (attempts.iter()).find(|attempt| attempt.status == AttemptStatus::Pending);
    let refusal = attempts.last().and_then(|attempt| attempt.get_refusal());
    let (outcome, detail) = match (round.ledger.find_accepted(bank), pending, refusal) {
        (Some(_), ..) => match round.phase {
            Phase::Published => ("included", "the update is in the round's model"),
            Phase::Aborted => ("void", "the update was accepted, but the round was aborted"),
            _ => ("accepted", "the update is accepted, and the round goes on"),
        },
        (_, Some(attempt), _) if attempt.holders.is_empty() => {
            ("pending", "the header is on time, and the body is awaited")
        }
        (_, Some(_), _) => ("pending", "the body is stored, and awaits its verdicts"),
        (.., Some(refusal)) => {
            // A message is the reason in words, a colon and the detail.
            let message = refusal.to_string();
            let (_, detail) = message.split_once(": ").unwrap_or(("", &message));
            return (refusal.get_reason(), detail.to_owned().into());
        }
        _ if round.ledger.get_commitment_digest(bank).is_some() => {
            (ABSENT, "the log has the bank's commitment, but no header")
        }
        _ if (round.certificate.iter())
            .any(|signed| signed.statement.get_replacement().is_some()) =>
        {
            (ABSENT, "the round replaced the model, and took no update")
        }
        _ if round.phase == Phase::Open => (ABSENT, "the bank has not submitted yet"),
        _ => (ABSENT, "no submission of the bank is recorded"),
    };
    (outcome, detail.into())
}
