//! Keeps the copies of a header out of the log. A bank hedges its header, so while the log is slow, several
//! coordinators propose it, each with the commitment.

use std::{collections::HashMap, sync::Arc};

use super::{ClusterState, Command};
use crate::{BankSigned, Commitment, Header, SubmissionId};

type Submit = (Arc<BankSigned<Header>>, Option<Arc<BankSigned<Commitment>>>);

/// The headers on a leader's way to the log, each with the `Handle` of its proposal.
pub struct ProposedHeaders<Handle>(HashMap<SubmissionId, (Submit, Handle)>);

/// One proposal, without its copies of headers.
pub struct FilteredProposal<Handle> {
    /// The commands to log.
    pub commands: Vec<Command>,
    /// The headers among them that [`ProposedHeaders::remove_headers`] must get, whatever becomes of the proposal.
    pub added: Vec<SubmissionId>,
    /// Each copy, with the proposal of its original. It is logged once that is, and must be proposed again if that fails.
    pub copies: Vec<(Command, Handle)>,
}

impl<Handle> Default for ProposedHeaders<Handle> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

impl<Handle: Clone> ProposedHeaders<Handle> {
    /// Takes the headers that `state` or an earlier proposal holds out of `commands`, the proposal of `handle`.
    pub fn filter_proposal(
        &mut self,
        state: &ClusterState,
        commands: Vec<Command>,
        handle: &Handle,
    ) -> FilteredProposal<Handle> {
        // A batch needs its headers earlier in the log, and the entries of two proposals have no order.
        let has_batch = commands.iter().any(|it| matches!(it, Command::Batch(_)));
        let (mut kept, mut added, mut copies) = (Vec::new(), Vec::new(), Vec::new());
        for command in commands {
            if let Command::Submit { header, commitment } = &command {
                let (id, round) = (header.statement.compute_id(), header.statement.round);
                if (state.get_round(round)).is_ok_and(|it| it.ledger.find_attempt(id).is_some()) {
                    continue;
                }
                let submit = (header.clone(), commitment.clone());
                match self.0.get(&id) {
                    // A coordinator that drops the commitment must not displace another that sends it.
                    Some((original, handle)) if *original == submit && !has_batch => {
                        copies.push((command, handle.clone()));
                        continue;
                    }
                    Some(_) => {}
                    None => {
                        self.0.insert(id, (submit, handle.clone()));
                        added.push(id);
                    }
                }
            }
            kept.push(command);
        }
        FilteredProposal {
            commands: kept,
            added,
            copies,
        }
    }

    /// Forgets the headers that a proposal has `added`, once that is applied, has failed or is cancelled.
    pub fn remove_headers(&mut self, added: &[SubmissionId]) {
        added.iter().for_each(|id| drop(self.0.remove(id)));
    }
}
