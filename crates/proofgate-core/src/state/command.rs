//! The entries of the replicated log.

use std::sync::Arc;

use ed25519_dalek::Signature;
use serde::{Deserialize, Serialize};

use super::{BodyReports, CheckedFold, Holder, Order, Subject, Tick};
use crate::{
    BankSigned, BlobRef, Certificate, Commitment, CoordinatorId, Digest, Endorsed, Header, Signed,
    Statement, SubmissionId,
    decision::{Decisions, MAX_BATCH_BYTES, SubmissionBatch},
    encoding::count_bytes,
    signer::SubsetKey,
};

/// One input of the state machine. A command may be lost, delayed or committed twice: one that no
/// longer applies changes nothing. Every replica checks the signatures that it carries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// An operator's action.
    Operate(Arc<Signed<Order>>),
    /// A subset's key for the next round. The first one wins.
    OfferSubsetKey(Signed<SubsetKey>),
    /// A coordinator's signatures on statements that it has applied.
    Endorse {
        /// The signer.
        coordinator: CoordinatorId,
        /// The statements and their signatures.
        signatures: Vec<(Subject, Signature)>,
    },
    /// A commitment without a header.
    Commit(Arc<BankSigned<Commitment>>),
    /// A header, with its commitment unless the bank has already committed.
    Submit {
        /// The header.
        header: Arc<BankSigned<Header>>,
        /// The commitment.
        commitment: Option<Arc<BankSigned<Commitment>>>,
    },
    /// What an ingest role has found about its copies of bodies, in a log of release 0.2.
    ReportBodies(Signed<BodyReports>),
    /// An input of the current round; it is ignored in any other.
    Round(u64, RoundCommand),
    /// A newcomer to the committee has caught up.
    ReportReady(Signed<super::Readiness>),
    /// Reports on bodies, and the decisions on them. Only leaders up to release 0.3 log acceptances this way.
    Batch(SubmissionBatch),
    /// This newcomer no longer answers the leader. It joins only after another [`Self::ReportReady`].
    WithdrawReadiness(CoordinatorId),
    /// An order, as release 0.4 logs it. Unlike with [`Self::Operate`], the revocation of a bank takes effect
    /// even if the sizes then allow no round, and a rotation refuses the undecided submissions of the old key.
    OperateV2(Arc<Signed<Order>>),
    /// An order, as releases after 0.4 log it. Unlike with [`Self::OperateV2`], it can select version 4 of the training rules.
    OperateV3(Arc<Signed<Order>>),
}

impl Command {
    /// Returns the command that logs `order`. An earlier release cannot decode it, so its log stops there. With
    /// its own command, it would refuse the settings of later rules and continue with a different state.
    pub fn from_order(order: Arc<Signed<Order>>) -> Self {
        Self::OperateV3(order)
    }
}

/// An input of one round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RoundCommand {
    /// Advances round time.
    Tick(Tick),
    /// Closes the round if its time has run out. Headers after this entry are late.
    Deadline,
    /// Ends the wait for these bodies of a closed round.
    ExpireBodies(ExpiredBodies),
    /// The leader's decisions on submissions that it has leased. Only leaders up to release 0.3 log acceptances this way.
    Decide(Decisions),
    /// Records a durable sum of the first acceptances, unless a later one is recorded. Only leaders up to release 0.4 log it.
    Fold(Fold),
    /// Fixes the accepted set, and names the sum of its masked updates, which is durable on a
    /// majority. In a sealed round it replaces a sum that failed the audit; the set never changes.
    Seal {
        /// The size of the set that was summed.
        participant_count: u32,
        /// The encoded sum.
        masked_sum: BlobRef,
    },
    /// The certificate of the next model, which a majority has signed outside the log.
    Publish(Box<Endorsed<Certificate>>),
    /// Accepts all of these submissions and records their fold, or changes nothing. They are signed together.
    Accept {
        /// The submissions, each of another bank, and their evidence.
        decisions: Decisions,
        /// The durable sum of the earlier acceptances and of these.
        fold: Fold,
    },
    /// Records a fold that a majority has signed, unless a later one is recorded or it is not of the first acceptances.
    CheckFold(Arc<Endorsed<CheckedFold>>),
    /// Changes no state. It gives every coordinator the evidence of submissions that now wait for their fold.
    Verify(Decisions),
}

/// The sum of the masked updates of a round's first acceptances, durable on a majority of coordinators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fold {
    /// The number of acceptances.
    pub participant_count: u32,
    /// The encoded sum.
    pub masked_sum: BlobRef,
}

/// The missing bodies for which a closed round no longer waits.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExpiredBodies {
    /// Each body, with the holders that the leader saw.
    pub bodies: Vec<(SubmissionId, Vec<Holder>)>,
    /// The time for which the leader has waited since the deadline. It is 0 in a log of release 0.2,
    /// whose refusals state the body window.
    pub waited_ms: u64,
}

/// A newcomer's statement that it holds the log and the model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readiness {
    /// The cluster. A coordinator joins it at most once.
    pub cluster_id: Digest,
}

impl Statement for Readiness {
    const DOMAIN: &'static str = "proofgate/readiness/v1";
}

impl SubmissionBatch {
    /// Moves the batches among `commands` behind the headers that they need, and joins them, so that
    /// the entry holds each statement once.
    ///
    /// More evidence never undoes a decision, so the result is valid if each batch was.
    pub fn merge_commands(commands: impl IntoIterator<Item = Command>) -> Vec<Command> {
        let (mut others, mut merged) = (Vec::new(), Vec::<(Self, usize)>::new());
        for command in commands {
            let Command::Batch(batch) = command else {
                others.push(command);
                continue;
            };
            let length = count_bytes(&batch);
            match merged.last_mut() {
                Some((last, total))
                    if last.round == batch.round && *total + length <= MAX_BATCH_BYTES =>
                {
                    last.merge(batch);
                    *total += length;
                }
                _ => merged.push((batch, length)),
            }
        }
        others.extend(merged.into_iter().map(|(batch, _)| Command::Batch(batch)));
        others
    }
}
