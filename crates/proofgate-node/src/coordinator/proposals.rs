//! Serves and stores this coordinator's [`ProposalPool`]. It needs no leader, and runs while suspended too.

use std::{fs, path::PathBuf, sync::Arc, time::SystemTime};

use parking_lot::Mutex;
use proofgate_core::{
    Digest, OperatorRole, Principal, encoding,
    state::{ClusterState, Operation, ProposalPool, Transcript},
};
use proofgate_proto::operator::{AddProposal, ListProposals, ProposalList};
use proofgate_transport::{Peer, Router, Status};

use super::{access::check_operator, signing::LocalSigner};
use crate::{
    files::write_durably,
    node::{Node, run_blocking, to_retry},
    raft::AppliedState,
};

const FILE_NAME: &str = "proposals";
const FORMAT_VERSION: u8 = 1;

pub(super) struct ProposalStore {
    node: Arc<Node>,
    applied: Arc<AppliedState>,
    signer: LocalSigner,
    pool: Mutex<ProposalPool>,
    /// Held while the file is written.
    path: Mutex<PathBuf>,
}

pub(super) fn get_unix_time_s() -> u64 {
    (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()).as_secs()
}

/// Reads the file. The other coordinators have the same proposals, so an unreadable one counts as empty.
fn read_pool(node: &Node) -> ProposalPool {
    let path = node.get_cluster_directory().join(FILE_NAME);
    let read_file = || match path.try_exists()? {
        true => anyhow::Ok(encoding::decode_versioned(
            FORMAT_VERSION,
            &fs::read(&path)?,
        )?),
        false => Ok(ProposalPool::default()),
    };
    read_file().unwrap_or_else(|error| {
        tracing::warn!(path = %path.display(), %error, "cannot read the open proposals");
        ProposalPool::default()
    })
}

/// Lists the blobs of the models that open proposals name. Approvals can take days, and a round expires in hours.
pub(super) fn list_proposed_blobs(node: &Node, applied: &AppliedState) -> Vec<Digest> {
    let mut pool = read_pool(node);
    pool.remove_closed(applied.read_cluster().get_authority(), get_unix_time_s());
    let operations = pool.list_proposals().flat_map(|it| &it.operations);
    let blobs = (operations.filter_map(Operation::find_model)).flat_map(|it| it.list_blobs());
    blobs.map(|blob| blob.hash).collect()
}

impl ProposalStore {
    pub fn open(node: &Arc<Node>, applied: &Arc<AppliedState>, signer: LocalSigner) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            applied: applied.clone(),
            signer,
            pool: Mutex::new(read_pool(node)),
            path: Mutex::new(node.config.data_directory.join(FILE_NAME)),
        })
    }

    pub fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        router
            .route(self, Self::add_proposal)
            .route(self, Self::list_proposals)
    }

    /// Returns why an open proposal keeps `operator` from ordering `operation` without approvals, if one does.
    pub fn find_conflict(&self, operator: Principal, operation: &Operation) -> Option<String> {
        let (pool, state) = (self.pool.lock(), self.applied.read());
        let (authority, now) = (state.get_authority(), get_unix_time_s());
        if let Some(id) = pool.find_blocking_proposal(authority, operator, now) {
            return Some(format!(
                "the approved proposal {id:.32} revokes a key of the site of {operator}; apply or withdraw it first"
            ));
        }
        let id = pool.find_preempted_proposal(authority, operation, now)?;
        Some(format!(
            "the open proposal {id:.32} names the id or the key of one of the nodes; choose another id, or use `propose`"
        ))
    }

    /// Returns the state that follows from the orders of the log or, after a lost disk, of the order record.
    fn restore_orders(&self) -> ClusterState {
        let record = self.signer.summarize_record();
        let transcript = {
            let state = self.applied.read();
            Transcript {
                committee_changes: state.committees.get_changes_after(0).to_vec(),
                orders: record.select_orders(&state.operator_chain).to_vec(),
                ..Transcript::default()
            }
        };
        ClusterState::restore_view(&self.node.consortium, &[&transcript])
    }

    async fn add_proposal(
        self: Arc<Self>,
        peer: Peer,
        AddProposal(proposal): AddProposal,
    ) -> Result<(), Status> {
        let add = move || {
            let state = self.restore_orders();
            check_operator(&state, &peer, OperatorRole::Operator)?;
            let path = self.path.lock();
            let mut pool = self.pool.lock().clone();
            (pool.add_proposal(
                state.get_authority(),
                peer.principal,
                proposal,
                get_unix_time_s(),
            ))
            .map_err(|error| Status::failed_precondition(error.to_string()))?;
            let bytes = encoding::encode_versioned(FORMAT_VERSION, &pool);
            // A full disk must not keep the admins from replacing this coordinator.
            *self.pool.lock() = pool;
            write_durably(&path, &[&bytes]).map_err(to_retry)
        };
        run_blocking(add).await
    }

    async fn list_proposals(
        self: Arc<Self>,
        peer: Peer,
        _: ListProposals,
    ) -> Result<ProposalList, Status> {
        let list = move || {
            let state = self.restore_orders();
            check_operator(&state, &peer, OperatorRole::Auditor)?;
            let mut pool = self.pool.lock().clone();
            pool.remove_closed(state.get_authority(), get_unix_time_s());
            let (mut transcript, mut proposals) = (
                state.to_transcript(false),
                Vec::from_iter(pool.list_proposals().cloned()),
            );
            if (state.operator_chain.get_grant(peer.principal)).is_some_and(|it| it.tasks.is_some())
            {
                transcript.orders = state.operator_chain.list_public_orders();
                proposals.retain(|proposal| {
                    (proposal.operations.iter()).all(|it| it.split_task().0.is_none())
                });
            }
            Ok(ProposalList {
                transcript,
                proposals,
            })
        };
        run_blocking(list).await
    }
}
