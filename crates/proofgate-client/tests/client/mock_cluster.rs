//! Scripted coordinators on loopback sockets, each with a switchable fault.

use std::{collections::BTreeMap, sync::Arc, time::Duration, vec::IntoIter};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use proofgate_client::{Bank, ClientConfig, Timeouts};
use proofgate_core::*;
use proofgate_dataplane::blob::ChunkedBlob;
use proofgate_proto::{
    bank::*,
    blob::*,
    operator::{FindOrder, GetChainHead, Operate, OrderOutcome},
    upload::*,
};
use proofgate_transport::{BankLimits, ChunkReader, Identity, Peer, Router, Status, pki, serve};
use tempfile::TempDir;
use tokio::{net::TcpListener, task::JoinSet, time::sleep};

use crate::mock_service::{Entry, Service, get_operator_key};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Default)]
pub enum Fault {
    #[default]
    None,
    /// Never answers.
    Paused,
    /// Answers every call after this delay.
    Slow(Duration),
    /// Answers every call with this status.
    Failing(Status),
    /// Answers `GetRound` with this, and `AwaitCertificate` with `Pending`.
    Stale(Box<RoundInfo>),
    /// Serves wrong blobs and inline models, and receipts for another submission.
    Byzantine,
    /// Serves the first half of a stream of chunks, after which no node has the blob.
    ExpiringBlobs,
    /// Answers uploads with this status.
    FailingUploads(Status),
    /// Sends statuses for this long before it reads an upload.
    QueuedUploads(Duration),
    /// Never answers an upload.
    StalledUploads,
    /// Answers a subscription with an altered certificate.
    ForgedResult,
    /// Answers nothing but the subscriptions that it has.
    OnlyResults,
    /// Answers `Submit` and `AwaitCertificate` with `NeedsBody`.
    RequestingBodies,
    /// Applies an operation, and then fails.
    LosingResponses,
    /// Answers the first order with `Superseded`, until it is signed with a later time.
    SupersedingOrders {
        /// Whether the node then has a head of the operators' chain that no other has.
        is_forked: bool,
    },
}

pub struct Node {
    id: CoordinatorId,
    service: Arc<Mutex<Service>>,
    pub fault: Mutex<Fault>,
    /// The name of each call, in order.
    pub calls: Mutex<Vec<&'static str>>,
    pub blob_reads: Mutex<Vec<BlobRef>>,
    pub received_body_count: Mutex<usize>,
}

pub struct Cluster {
    pub consortium: Consortium,
    /// Three founding coordinators and two spare ones.
    pub nodes: Vec<Arc<Node>>,
    pub members: Vec<Member>,
    pub directory: TempDir,
    service: Arc<Mutex<Service>>,
    authority: pki::Authority,
    _servers: JoinSet<()>,
}

impl Cluster {
    /// Starts a cluster in which round 1 is open. Bank `n` first calls the node at index `n % 3`.
    pub async fn start(dimension: usize) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let authority = pki::Authority::create(&directory.path().join("authority")).unwrap();
        let (mut members, mut listeners, mut signing_keys) =
            (Vec::new(), Vec::new(), BTreeMap::new());
        for id in (1..=5).map(CoordinatorId) {
            let identity_directory = directory.path().join(Principal::from(id).to_string());
            let signing_key =
                pki::issue_identity(&authority, &identity_directory, id.into()).unwrap();
            let (identity, listener) = (
                Identity::load(&identity_directory).unwrap(),
                TcpListener::bind("127.0.0.1:0").await.unwrap(),
            );
            members.push(Member {
                id,
                address: listener.local_addr().unwrap().to_string(),
                signing_key,
                wrapping_key: signing_key,
            });
            signing_keys.insert(id, identity.get_signing_key().clone());
            listeners.push((listener, identity));
        }
        let operator = proofgate_core::OperatorKey {
            id: 1,
            key: proofgate_core::PublicKey(get_operator_key().verifying_key().to_bytes()),
        };
        let consortium = Consortium::new(
            Digest(rand::random()),
            members[..3].to_vec(),
            vec![operator],
            1,
        );
        std::fs::write(
            directory.path().join("consortium.toml"),
            toml::to_string(&consortium).unwrap(),
        )
        .unwrap();
        let service = Arc::new(Mutex::new(Service::new(
            &consortium,
            signing_keys,
            dimension,
        )));
        let enroll = |id: BankId| {
            let identity_directory = directory.path().join(Principal::from(id).to_string());
            (
                id,
                pki::issue_identity(&authority, &identity_directory, id.into()).unwrap(),
            )
        };
        let banks = (0..10).map(BankId).map(enroll).collect();
        service.lock().push_order(state::Operation::Enroll(banks));
        service.lock().open_round();
        let (mut nodes, mut servers) = (Vec::new(), JoinSet::new());
        for (listener, identity) in listeners {
            let node = Arc::new(Node {
                id: CoordinatorId(identity.get_principal().id),
                service: service.clone(),
                fault: Mutex::default(),
                calls: Mutex::default(),
                blob_reads: Mutex::default(),
                received_body_count: Mutex::default(),
            });
            servers.spawn(serve(
                listener,
                identity,
                build_router(&node),
                BankLimits::default(),
                Arc::new(|_, _| Ok(())),
            ));
            nodes.push(node);
        }
        Self {
            consortium,
            nodes,
            members,
            directory,
            service,
            authority,
            _servers: servers,
        }
    }

    pub fn lock_service(&self) -> MutexGuard<'_, Service> {
        self.service.lock()
    }

    pub fn set_fault(&self, index: usize, fault: Fault) {
        *self.nodes[index].fault.lock() = fault;
    }

    /// Publishes the current round and opens the next.
    pub fn advance_round(&self) {
        let mut service = self.lock_service();
        service.publish_round();
        service.open_round();
    }

    pub fn create_config(&self, principal: Principal) -> ClientConfig {
        let root = self.directory.path();
        let identity_directory = root.join(principal.to_string());
        pki::issue_identity(&self.authority, &identity_directory, principal).unwrap();
        let timeout = Duration::from_secs(60);
        ClientConfig {
            consortium: root.join("consortium.toml"),
            identity_directory,
            state_directory: root.join("state"),
            timeouts: Timeouts {
                request: timeout,
                submission: timeout,
                round: Some(timeout),
            },
            ..ClientConfig::default()
        }
    }

    pub fn open_bank(&self, id: u32) -> Bank {
        Bank::open(&self.create_config(BankId(id).into())).unwrap()
    }

    pub fn count_calls(&self, name: &str) -> usize {
        self.nodes
            .iter()
            .map(|node| {
                node.calls
                    .lock()
                    .iter()
                    .filter(|call| **call == name)
                    .count()
            })
            .sum()
    }

    pub fn take_blob_reads(&self) -> Vec<BlobRef> {
        self.nodes
            .iter()
            .flat_map(|node| std::mem::take(&mut *node.blob_reads.lock()))
            .collect()
    }
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    let wait = async {
        while !condition() {
            sleep(POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait)
        .await
        .expect("the condition holds within 60 s");
}

fn build_router(node: &Arc<Node>) -> Router {
    Router::new()
        .route(node, Node::get_round)
        .route(node, Node::submit)
        .route_upload(node, Node::upload)
        .route(node, Node::await_certificate)
        .route_download(node, Node::read_blob)
        .route_download(node, Node::subscribe)
        .route(node, Node::operate)
        .route(node, Node::sign_refusal)
        .route(node, |node: Arc<Node>, _, FindOrder(id, _)| async move {
            Ok(node.service.lock().operation_ids.contains(&id))
        })
        .route(node, |node: Arc<Node>, _, _: ListOrders| async move {
            Ok(node.service.lock().orders.clone())
        })
        .route(node, |node: Arc<Node>, _, GetChainHead| async move {
            let is_forked = matches!(
                *node.fault.lock(),
                Fault::SupersedingOrders { is_forked: true }
            ) && node.service.lock().order_times.len() > 1;
            Ok(Some(Digest([u8::from(is_forked) * node.id.0 as u8; 32])))
        })
        .route(
            node,
            |node: Arc<Node>, _, request: ListCertificates| async move {
                node.begin_call("ListCertificates").await?;
                // Short pages exercise the client's paging.
                Ok(node
                    .service
                    .lock()
                    .certificates
                    .iter()
                    .skip(request.first_round as usize - 1)
                    .take(2)
                    .cloned()
                    .collect())
            },
        )
        .route(
            node,
            |node: Arc<Node>, _, request: GetAnnouncement| async move {
                node.begin_call("GetAnnouncement").await?;
                Ok(Ok(node.service.lock().announcements
                    [request.round as usize - 1]
                    .clone()))
            },
        )
        .route(node, |node: Arc<Node>, _, request: ReadProof| async move {
            let service = node.service.lock();
            let body = service.entries[&(request.round.number, request.submission.bank)]
                .body
                .as_ref();
            let announcement = &service.announcements[request.round.number as usize - 1].statement;
            let proof_end = Body::get_proof_end(&announcement.to_context().unwrap().parameters);
            body.map(|body| body.slice(..proof_end))
                .ok_or(Status::not_found("no such proof"))
        })
}

impl Node {
    async fn begin_call(&self, name: &'static str) -> Result<Fault, Status> {
        self.calls.lock().push(name);
        let fault = self.fault.lock().clone();
        match fault {
            Fault::OnlyResults if name != "Result" => std::future::pending().await,
            Fault::Paused => std::future::pending().await,
            Fault::Slow(delay) => {
                sleep(delay).await;
                Ok(Fault::None)
            }
            Fault::Failing(status) => Err(status),
            fault => Ok(fault),
        }
    }

    async fn get_round(self: Arc<Self>, _: Peer, request: GetRound) -> Result<RoundInfo, Status> {
        match self.begin_call("GetRound").await? {
            Fault::Stale(info) => Ok(*info),
            _ => Ok(self
                .service
                .lock()
                .get_round_info(request.committee_version)),
        }
    }

    async fn sign_refusal(
        self: Arc<Self>,
        _: Peer,
        request: SignRefusal,
    ) -> Result<Option<Signed<RefusalNotice>>, Status> {
        self.begin_call("SignRefusal").await?;
        let (header, service) = (&request.header.statement, self.service.lock());
        Ok(service.find_refusal(header).map(|refusal| {
            let notice = RefusalNotice {
                cluster_id: header.cluster_id,
                round: header.round,
                bank: header.bank,
                subject: header.compute_digest(),
                refusal,
            };
            Signed::sign(notice, self.id.into(), &service.signing_keys[&self.id])
        }))
    }

    async fn submit(self: Arc<Self>, _: Peer, request: Submit) -> Result<Progress, Status> {
        let fault = self.begin_call("Submit").await?;
        if matches!(fault, Fault::RequestingBodies) {
            return Ok(Progress::NeedsBody(Vec::new()));
        }
        let (header, mut service) = (&request.header.statement, self.service.lock());
        let key = (header.round, header.bank);
        if let Some(refusal) = service.find_refusal(header) {
            return Ok(Progress::Decided(Outcome::Refused(refusal)));
        }
        let entry = service.entries.entry(key).or_insert_with(|| Entry {
            participant: Participant {
                commitment: request.commitment.clone().unwrap(),
                header: request.header.clone(),
            },
            body: None,
        });
        let mut acceptance = entry.participant.to_acceptance();
        if matches!(fault, Fault::Byzantine) {
            acceptance.submission = Digest::default();
        } else if entry.body.is_none() && request.is_uploading {
            return Ok(Progress::Pending);
        } else if entry.body.is_none() {
            return Ok(Progress::NeedsBody(service.list_endpoints()));
        }
        Ok(Progress::Decided(Outcome::Accepted(Box::new(
            service.create_receipt(header.round, acceptance),
        ))))
    }

    async fn upload(
        self: Arc<Self>,
        _: Peer,
        request: Upload,
        mut chunks: ChunkReader,
    ) -> Result<UploadStatus, Status> {
        if request.is_restart {
            self.calls.lock().push("RestartedUpload");
        }
        let queue_time = match self
            .begin_call(["Upload", "UploadQuery"][usize::from(request.is_query)])
            .await?
        {
            Fault::FailingUploads(status) => return Err(status),
            Fault::StalledUploads => std::future::pending().await,
            Fault::QueuedUploads(delay) => delay,
            _ => Duration::ZERO,
        };
        if request.is_query {
            let (credit, partners) = (Some(Credit::default()), Vec::new());
            return Ok(UploadStatus::InProgress { credit, partners });
        }
        let (statuses, start) = (
            chunks.get_interim_sender::<Upload>(),
            tokio::time::Instant::now(),
        );
        let send_statuses = async {
            loop {
                let credit = (start.elapsed() >= queue_time).then_some(Credit {
                    limit: request.length,
                    ..Credit::default()
                });
                let partners = Vec::new();
                statuses.send_response(&UploadStatus::InProgress { credit, partners });
                sleep(STATUS_INTERVAL).await;
            }
        };
        let header = &request.header.statement;
        let store_body = async {
            let (mut body, key) = (Vec::new(), (header.round, header.bank));
            while let Some(chunk) = chunks.read_chunk().await? {
                body.extend_from_slice(&chunk);
            }
            wait_until(|| self.service.lock().entries.contains_key(&key)).await;
            *self.received_body_count.lock() += 1;
            let mut service = self.service.lock();
            let entry = service.entries.get_mut(&key).unwrap();
            if entry.participant.header.statement == *header {
                entry.body = Some(body.into());
            }
            Ok(UploadStatus::Stored { log_index: 1 })
        };
        tokio::select! {
            never = send_statuses => never,
            result = store_body => result,
        }
    }

    async fn await_certificate(
        self: Arc<Self>,
        peer: Peer,
        request: AwaitCertificate,
    ) -> Result<RoundEnd, Status> {
        let fault = self.begin_call("AwaitCertificate").await?;
        if matches!(fault, Fault::RequestingBodies) {
            return Ok(RoundEnd::NeedsBody(Vec::new()));
        }
        let service = self.service.lock();
        let Some(certificate) = service
            .certificates
            .get(request.round as usize - 1)
            .filter(|_| !matches!(fault, Fault::Stale(_)))
        else {
            let is_body_lost = service
                .entries
                .get(&(request.round, BankId(peer.principal.id)))
                .is_some_and(|entry| entry.body.is_none());
            return Ok(if is_body_lost {
                RoundEnd::NeedsBody(service.list_endpoints())
            } else {
                RoundEnd::Pending(service.list_endpoints().split_off(service.down_count))
            });
        };
        let model = Some(apply_fault(
            &fault,
            &service.blobs[&certificate.statement.state.model],
        ));
        Ok(RoundEnd::Certified {
            committee_changes: service
                .committees
                .get_changes_after(request.committee_version)
                .to_vec(),
            certificate: certificate.clone(),
            model: model.filter(|model| model.len() <= MAX_INLINE_MODEL_BYTES),
            sources: service.list_endpoints(),
        })
    }

    async fn read_blob(
        self: Arc<Self>,
        _: Peer,
        request: ReadBlob,
    ) -> Result<((), IntoIter<Bytes>), Status> {
        let fault = self.begin_call("ReadBlob").await?;
        let blob = request.get_blob();
        let mut pieces = Vec::from_iter(self.list_chunks(&fault, request)?);
        if matches!(fault, Fault::ExpiringBlobs) {
            pieces.truncate(pieces.len() / 2);
            self.service.lock().blobs.remove(&blob);
        }
        Ok(((), pieces.into_iter()))
    }

    async fn subscribe(
        self: Arc<Self>,
        _: Peer,
        request: SubscribeToResult,
    ) -> Result<(Arc<Endorsed<Certificate>>, IntoIter<Bytes>), Status> {
        self.begin_call("SubscribeToResult").await?;
        let find_certificate = || {
            self.service
                .lock()
                .certificates
                .get(request.round as usize - 1)
                .cloned()
        };
        wait_until(|| find_certificate().is_some()).await;
        let (fault, mut certificate) = (
            self.begin_call("Result").await?,
            find_certificate().unwrap(),
        );
        if matches!(fault, Fault::ForgedResult) {
            Arc::make_mut(&mut certificate).statement.state.model.hash = Digest::default();
        }
        let chunks = match request.select_blob(&certificate.statement) {
            Some(blob) => self.list_chunks(&fault, ReadBlob::Chunks(blob, 0..usize::MAX))?,
            None => IntoIter::default(),
        };
        Ok((certificate, chunks))
    }

    fn list_chunks(&self, fault: &Fault, request: ReadBlob) -> Result<IntoIter<Bytes>, Status> {
        self.blob_reads.lock().push(request.get_blob());
        let service = self.service.lock();
        let bytes = service
            .blobs
            .get(&request.get_blob())
            .ok_or(Status::not_found("no such blob"))?;
        let chunks = ChunkedBlob::compute(apply_fault(fault, bytes)).answer_read(request);
        Ok(chunks.collect::<Vec<_>>().into_iter())
    }

    async fn operate(
        self: Arc<Self>,
        _: Peer,
        Operate(order): Operate,
    ) -> Result<OrderOutcome, Status> {
        let fault = self.begin_call("Operate").await?;
        let mut service = self.service.lock();
        service.operation_ids.push(order.statement.id);
        service.order_times.insert(order.statement.unix_time_s);
        let is_first = service.order_times.len() == 1;
        match (fault, &order.statement.operation) {
            (Fault::LosingResponses, _) => Err(Status::unavailable("the leader changed")),
            (Fault::SupersedingOrders { .. }, _) if is_first => Ok(OrderOutcome::Superseded),
            (_, state::Operation::Pause) => Ok(OrderOutcome::Applied),
            _ => Ok(OrderOutcome::Refused("no model is loaded".into())),
        }
    }
}

fn apply_fault(fault: &Fault, bytes: &[u8]) -> Bytes {
    if matches!(fault, Fault::Byzantine) {
        flip_last_bit(bytes)
    } else {
        Bytes::copy_from_slice(bytes)
    }
}

pub fn flip_last_bit(bytes: &[u8]) -> Bytes {
    let mut bytes = bytes.to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    bytes.into()
}
