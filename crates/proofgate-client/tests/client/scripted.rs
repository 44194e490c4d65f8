//! Three coordinators that all give the answers in a [`Script`], so that a client cannot fail over
//! from a wrong answer to a correct one.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::{Mutex, MutexGuard};
use proofgate_client::{Answer, ClientConfig, Error, Session};
use proofgate_core::*;
use proofgate_proto::bank::*;
use proofgate_transport::{BankLimits, Identity, Router, Status, serve};
use tokio::{net::TcpListener, sync::Notify, task::JoinSet};

use crate::mock_cluster::Cluster;

pub const BANK: BankId = BankId(0);
/// No call under test repeats a request this often, unless it discards the answers.
const DISCARDED_ANSWER_COUNT: usize = 4;

/// The answers. A request that has none is denied.
#[derive(Default)]
pub struct Script {
    pub round_info: Option<RoundInfo>,
    pub round_end: Option<RoundEnd>,
    /// The answers to `ListCertificates`, by `first_round`.
    pub pages: BTreeMap<u64, Vec<Arc<Endorsed<Certificate>>>>,
    pub announcement: Option<Arc<Endorsed<Announcement>>>,
    pub outcome: Option<Outcome>,
    pub outcomes: Option<Vec<(Digest, Option<Outcome>)>>,
    pub revocations: BTreeMap<CoordinatorId, Revocation>,
    pub notices: BTreeMap<CoordinatorId, Signed<RefusalNotice>>,
}

pub struct ScriptedCluster {
    /// Supplies the keys and the correct statements. Its own servers are not called.
    pub source: Cluster,
    consortium: Consortium,
    config: ClientConfig,
    script: Arc<Mutex<Script>>,
    _servers: JoinSet<()>,
}

impl ScriptedCluster {
    /// Starts a cluster in which `ended_count` rounds were aborted and the next one is open.
    pub async fn start(ended_count: usize) -> Self {
        let source = Cluster::start(1).await;
        for _ in 0..ended_count {
            let mut service = source.lock_service();
            service.abort_round();
            service.open_round();
        }
        let (mut consortium, mut servers) = (source.consortium.clone(), JoinSet::new());
        let script = Arc::default();
        for member in &mut consortium.coordinators {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            member.address = listener.local_addr().unwrap().to_string();
            let name = Principal::from(member.id).to_string();
            servers.spawn(serve(
                listener,
                Identity::load(&source.directory.path().join(name)).unwrap(),
                build_router(member.id, &script),
                BankLimits::default(),
                Arc::new(|_, _| Ok(())),
            ));
        }
        Self {
            config: source.create_config(BANK.into()),
            source,
            consortium,
            script,
            _servers: servers,
        }
    }

    pub fn lock_script(&self) -> MutexGuard<'_, Script> {
        self.script.lock()
    }

    /// Opens a session of [`BANK`] with an empty state directory.
    pub fn open_session(&self) -> Session {
        let name = rand::random::<u64>().to_string();
        let config = ClientConfig {
            state_directory: self.config.state_directory.join(name),
            ..self.config.clone()
        };
        let identity = Identity::load(&config.identity_directory).unwrap();
        Session::new(&config, &self.consortium, identity).unwrap()
    }

    /// Returns the correct answer to `GetRound` at the time when `ended_round` had ended.
    pub fn get_round_info(&self, ended_round: usize) -> RoundInfo {
        let service = self.source.lock_service();
        let mut info = service.get_round_info(0);
        info.latest_certificate = service.certificates[..ended_round].last().cloned();
        info.current.as_mut().unwrap().announcement = service.announcements[ended_round].clone();
        info.upload_targets.clear();
        info
    }

    /// Opens a session that has verified the certificate of `ended_round`.
    pub async fn open_session_after(&self, ended_round: usize) -> Session {
        self.lock_script().round_info = Some(self.get_round_info(ended_round));
        let session = self.open_session();
        assert!(is_accepted(&session, session.get_round()).await);
        assert_eq!(session.get_ended_round(), ended_round as u64);
        session
    }

    /// Returns the statement of `original` after `alter`, with the signatures of a majority.
    pub fn endorse_altered<T: Statement + Clone>(
        &self,
        original: &Endorsed<T>,
        alter: impl FnOnce(&mut T),
    ) -> Endorsed<T> {
        let mut statement = original.statement.clone();
        alter(&mut statement);
        self.source.lock_service().endorse(statement)
    }
}

/// Returns `original` with the signatures of a minority.
pub fn remove_signature<T: Clone>(original: &Endorsed<T>) -> Endorsed<T> {
    let mut endorsed = original.clone();
    endorsed.signatures.pop_last();
    endorsed
}

/// Returns the result of `call`, or `None` once `session` keeps discarding answers.
pub async fn await_result<T>(
    session: &Session,
    call: impl Future<Output = Result<T, Error>>,
) -> Option<Result<T, Error>> {
    let (discarded, counts) = (Arc::new(Notify::new()), Mutex::new(BTreeMap::new()));
    let notifier = discarded.clone();
    session.set_observer(Arc::new(move |observation| {
        let mut counts = counts.lock();
        let count = counts.entry(observation.path).or_insert(0);
        *count += usize::from(!matches!(observation.answer, Answer::Failure(_)));
        if *count >= DISCARDED_ANSWER_COUNT {
            notifier.notify_one();
        }
    }));
    tokio::select! {
        biased;
        result = Box::pin(call) => Some(result),
        () = discarded.notified() => None,
    }
}

/// Returns whether `call` succeeds, as opposed to discarding the answers. It must not fail.
pub async fn is_accepted<T>(
    session: &Session,
    call: impl Future<Output = Result<T, Error>>,
) -> bool {
    let result = await_result(session, call).await;
    result.transpose().unwrap().is_some()
}

fn build_router(id: CoordinatorId, script: &Arc<Mutex<Script>>) -> Router {
    macro_rules! answer {
        (|$script:ident, $request:pat_param| : $type:ty => $answer:expr) => {
            move |script: Arc<Mutex<Script>>, _, $request: $type| async move {
                let $script = script.lock();
                $answer.ok_or(Status::permission_denied("the script has no answer"))
            }
        };
    }
    Router::new()
        .route(script, answer!(|script, _|: GetRound => script.round_info.clone()))
        .route(script, answer!(|script, _|: AwaitCertificate => script.round_end.clone()))
        .route(script, answer!(|script, request|: ListCertificates => script.pages.get(&request.first_round).cloned()))
        .route(script, answer!(|script, _|: GetAnnouncement => script.announcement.clone().map(Ok)))
        .route(script, answer!(|script, _|: Submit => script.outcome.clone().map(Progress::Decided)))
        .route(script, answer!(|script, _|: GetOutcomes => script.outcomes.clone().map(Ok)))
        .route(script, answer!(|script, _|: GetRevocation => script.revocations.get(&id).cloned()))
        .route(script, answer!(|script, _|: SignRefusal => Some(script.notices.get(&id).cloned())))
        .route(script, answer!(|script, _|: SignRevocation => Some(script.notices.get(&id).cloned())))
}
