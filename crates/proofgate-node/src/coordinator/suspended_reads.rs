//! What a suspended coordinator serves of the certified rounds, so that they can be exported if its eviction
//! never completes. It cannot know what is latest or absent, and so asks the caller to retry instead.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use proofgate_core::{Certificate, Endorsed};
use proofgate_dataplane::body::ProofStore;
use proofgate_proto::{
    bank::{AwaitCertificate, ListCertificates, ReadProof, RoundEnd},
    blob::ReadBlob,
    get_endpoint,
    operator::{GetRetained, Retained, SUSPENSION_CAUSE},
};
use proofgate_transport::{DownloadChunks, Peer, Router, Status, TaskRouters};
use tokio::sync::Semaphore;

use super::{
    access::AccessGuard, blob_files::BlobFiles, promotions::is_withheld,
    retained::describe_retained, signing::LocalSigner, task_signers::TaskSigners,
};
use crate::{
    ingest::open_stored_bodies,
    node::{Node, run_blocking, to_retry},
    raft::AppliedState,
};

/// A response may have 4 MiB, and a certificate 1 MiB.
const PAGE_CERTIFICATE_COUNT: usize = 3;
const MAX_PROOF_READERS: usize = 4;

struct SuspendedReads {
    node: Arc<Node>,
    /// The signer of the default task.
    signer: LocalSigner,
    applied: Arc<AppliedState>,
    files: Arc<BlobFiles>,
    proofs: Arc<ProofStore>,
    proof_readers: Arc<Semaphore>,
}

/// Opens the signer of each task, and returns the routes of their reads. A task that fails here keeps no eviction from completing.
pub(super) async fn open_suspended_tasks(
    node: &Arc<Node>,
    applied: &Arc<AppliedState>,
    signers: &TaskSigners,
) -> anyhow::Result<TaskRouters> {
    let (routers, store) = (TaskRouters::default(), open_stored_bodies(node)?);
    let add_task = async |node: &Arc<Node>, applied: &Arc<AppliedState>| {
        let proofs = store.open_proofs(node.consortium.get_task_id());
        let router = SuspendedReads::open(node, &signers.default, applied, proofs)?
            .add_routes(Router::new());
        let guard = AccessGuard {
            applied: applied.clone(),
            committees: node.consortium.to_chain()?,
            sources: None,
        };
        routers.insert(node.consortium.task, guard.add_to(router));
        anyhow::Ok(())
    };
    add_task(node, applied).await?;
    // After a lost disk, only the order record names the tasks.
    let mut tasks = BTreeSet::from_iter(applied.read().tasks.keys().copied());
    tasks.extend(
        signers
            .default
            .summarize_record()
            .order_record
            .iter()
            .flat_map(|it| it.list_tasks()),
    );
    for task in tasks {
        let open = async {
            let signer = signers.open_frozen(Some(task)).await?;
            match applied.find_task(task) {
                Some(applied) => add_task(signer.get_node(), &applied).await,
                None => Ok(()),
            }
        };
        if let Err(error) = open.await {
            tracing::warn!("cannot open task {task:.8}: {error:#}");
        }
    }
    Ok(routers)
}

impl SuspendedReads {
    fn open(
        node: &Arc<Node>,
        signer: &LocalSigner,
        applied: &Arc<AppliedState>,
        proofs: Arc<ProofStore>,
    ) -> anyhow::Result<Arc<Self>> {
        let monitor = node.monitor.clone();
        let raise_alarm = move |message| monitor.raise_alarm("corrupt_blob", message);
        Ok(Arc::new(Self {
            node: node.clone(),
            signer: signer.clone(),
            applied: applied.clone(),
            files: BlobFiles::open(&node.config.data_directory, raise_alarm)?,
            proofs,
            proof_readers: Semaphore::new(MAX_PROOF_READERS).into(),
        }))
    }

    fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        router
            .route(self, Self::get_retained)
            .route(self, Self::list_certificates)
            .route(self, Self::get_certificate)
            .route(self, Self::read_proof)
            .route_download(self, Self::read_blob)
    }

    fn describe_suspension(&self) -> Status {
        to_retry(format!(
            "{} is suspended: {SUSPENSION_CAUSE}",
            self.node.principal
        ))
    }

    async fn get_retained(self: Arc<Self>, peer: Peer, _: GetRetained) -> Result<Retained, Status> {
        let files = self.files.clone();
        Ok(describe_retained(
            &self.node,
            &self.signer,
            &self.applied,
            &peer,
            move |blob| files.has_blob(blob.hash),
        )
        .await)
    }

    async fn list_certificates(
        self: Arc<Self>,
        _: Peer,
        request: ListCertificates,
    ) -> Result<Vec<Arc<Endorsed<Certificate>>>, Status> {
        let state = self.applied.read();
        let later =
            (state.certificates.iter()).skip(request.first_round.saturating_sub(1) as usize);
        let page = Vec::from_iter(later.take(PAGE_CERTIFICATE_COUNT).cloned());
        (Some(page).filter(|page| !page.is_empty())).ok_or_else(|| self.describe_suspension())
    }

    async fn get_certificate(
        self: Arc<Self>,
        _: Peer,
        request: AwaitCertificate,
    ) -> Result<RoundEnd, Status> {
        let state = self.applied.read();
        let certificate = state.get_certificate(request.round);
        Ok(RoundEnd::Certified {
            certificate: certificate
                .ok_or_else(|| self.describe_suspension())?
                .clone(),
            committee_changes: (state
                .committees
                .get_changes_after(request.committee_version))
            .to_vec(),
            model: None,
            sources: state.list_active_members().map(get_endpoint).collect(),
        })
    }

    async fn read_blob(
        self: Arc<Self>,
        peer: Peer,
        request: ReadBlob,
    ) -> Result<((), DownloadChunks), Status> {
        let blob = request.get_blob();
        let is_retained = self.applied.read().list_public_blobs().any(|it| it == blob);
        let is_public = is_retained
            || (self.node.held_rounds).has_blob(self.node.consortium.get_task_id(), blob);
        if !is_public || is_withheld(&self.applied.read(), peer.principal, blob) {
            return Err(self.describe_suspension());
        }
        let chunks = self.files.clone().answer_read(request).await;
        Ok(((), chunks.ok_or_else(|| self.describe_suspension())?))
    }

    async fn read_proof(
        self: Arc<Self>,
        _: Peer,
        ReadProof { round, submission }: ReadProof,
    ) -> Result<Bytes, Status> {
        self.applied.check_task(round.task)?;
        let (permit, proofs) = (
            self.proof_readers.clone().acquire_owned().await,
            self.proofs.clone(),
        );
        let read = run_blocking(move || {
            let _permit = permit;
            proofs.read_proof(round.number, submission)
        });
        (read.await.map_err(to_retry)?).ok_or_else(|| self.describe_suspension())
    }
}
