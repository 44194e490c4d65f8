//! The rules of the signer, and the reasons for which it signs nothing.

/// A condition that the signer checks. Each is necessary: the simulation finds a violated
/// invariant when any one of them is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[cfg_attr(feature = "dishonest", derive(strum::VariantArray))]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Rule {
    #[error("the record is at a later round than the log")]
    NoEarlierRound,
    #[error("the record is at a later committee than the log")]
    NoEarlierCommittee,
    #[error("a majority has not signed the certificate of the previous round")]
    SignedPredecessor,
    #[error("the announcement does not continue the previous certificate and its model")]
    ContinuesModel,
    #[error("min_participants or class_floor of the round is below the floor in consortium.toml")]
    ParticipantFloor,
    #[error("the signer has accepted another announcement for this round")]
    OneAnnouncement,
    #[error("a subset key was not offered by a member of its subset for this round and committee")]
    SubsetKeyOffers,
    #[error("the batches do not extend the head in the record")]
    ExtendsHead,
    #[error("a batch does not match its acceptances and their headers")]
    BatchContent,
    #[error("an acceptance lacks the verdicts of two sites, a mask check or its bank's signature")]
    AcceptanceEvidence,
    #[error("a bank has two acceptances")]
    OneAcceptancePerBank,
    #[error("a batch follows the seal")]
    NoBatchAfterSeal,
    #[error("the seal has fewer acceptances than min_participants")]
    MinParticipants,
    #[error("the signer has signed the abort of this round")]
    NoSealAfterAbort,
    #[error("a majority has not signed the seal")]
    SignedSeal,
    #[error("the sums are not those of the sealed set")]
    SumsMatchSeal,
    #[error("a commitment is not the accepted one")]
    AcceptedCommitment,
    #[error("the signer has signed another certificate for this round")]
    OneCertificate,
    #[error("the signer has not audited the aggregate that the certificate names")]
    OwnAudit,
    #[error(
        "the abort changes the model without an operator's order, or belongs to another announcement"
    )]
    AbortKeepsModel,
    #[error("only the operator can abort a sealed round")]
    OperatorAbortsAfterSeal,
    #[error(
        "the signer has consented to an abort that no majority has dismissed, or has signed the opposite decision on it"
    )]
    KeepsConsent,
    #[error("the signer has voted for another successor of this committee")]
    OneSuccessor,
    #[error("a majority has not voted for the successor since the latest eviction")]
    SuccessorVotes,
    #[error("a committee cannot both announce a round and hand it to its successor")]
    SuccessorBetweenRounds,
    #[error("an eviction has frozen the signer, or has ended the round")]
    Frozen,
    #[error("the resolution lacks valid reports of a majority of the committee")]
    MajorityOfReports,
    #[error("the members that have not reported may have completed either of two statements")]
    ConclusiveReports,
}

/// Why the signer signs or releases nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denial {
    /// The log has not reached the step, or has passed it.
    #[error("the log of this coordinator is not at that step")]
    NotReady,
    /// The request contradicts a rule.
    #[error(transparent)]
    Rule(#[from] Rule),
}

impl Denial {
    /// Returns whether only a node that runs modified code can cause this denial. The others also
    /// occur while a coordinator replays its log, or when a request races with an abort.
    pub fn is_evidence_of_lie(self) -> bool {
        let benign = [
            Rule::NoEarlierRound,
            Rule::NoEarlierCommittee,
            Rule::NoSealAfterAbort,
            Rule::OneCertificate,
            Rule::OperatorAbortsAfterSeal,
            Rule::KeepsConsent,
            Rule::Frozen,
        ];
        matches!(self, Self::Rule(rule) if !benign.contains(&rule))
    }
}

/// The rules in force: all of them, except in mutation tests.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Rules {
    #[cfg(feature = "dishonest")]
    pub ignored: Option<Rule>,
}

impl Rules {
    pub fn check(self, rule: Rule, holds: bool) -> Result<(), Rule> {
        #[cfg(feature = "dishonest")]
        let holds = holds || self.ignored == Some(rule);
        if holds { Ok(()) } else { Err(rule) }
    }
}
