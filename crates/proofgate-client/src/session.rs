//! A client's identity, connections and verified view of the cluster.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use proofgate_core::{
    CommitteeChain, Consortium, CoordinatorId, Digest, NamedTask, Role, flow::UploadTerms,
    state::Attachments,
};
use proofgate_proto::{FileError, get_endpoint, load_consortium};
use proofgate_transport::{Client, Endpoint, Identity, Status};

use crate::{
    Answer, ClientConfig, Error, Observation, Observer, Timeouts, chain::Chain,
    cross_check_timer::CrossCheck, observation::Request, run_blocking, storage,
};

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_TIMEOUT_STEP: Duration = Duration::from_secs(1);
const CHAIN_FILE: &str = "chain.bin";

/// The calls of one bank or operator, with failover and verification. Clones share their state.
///
/// A session checks nothing that it sends and saves no submission. [`Bank`](crate::Bank) does both.
#[derive(Clone)]
pub struct Session(pub(crate) Arc<SessionState>);

pub(crate) struct SessionState {
    pub identity: Identity,
    pub consortium: Consortium,
    /// Unless this is a session of the default task: its task, and a session of the default task.
    task: Option<(NamedTask, Session)>,
    pub client: Client,
    pub timeouts: Timeouts,
    pub chain: Mutex<Chain>,
    /// The index, modulo the committee size, of the coordinator that answered last.
    pub preferred_index: AtomicUsize,
    /// The nodes that the latest round information named for this bank's body.
    pub upload_targets: Mutex<Vec<Endpoint>>,
    /// The serving nodes that were up at the latest poll for a certificate.
    pub live_sources: tokio::sync::watch::Sender<Vec<Endpoint>>,
    /// What the latest response time of a coordinator adds to the next hedge delay.
    pub hedge_extension: Mutex<Duration>,
    /// The rate of the latest large download, in bytes per second.
    pub download_rate: Mutex<Option<f64>>,
    pub cross_check: Mutex<CrossCheck>,
    pub deadline: Mutex<Option<Deadline>>,
    pub chain_position: Mutex<Option<ChainPosition>>,
    last_cause: Mutex<String>,
    observer: Mutex<Option<Observer>>,
    directory: PathBuf,
    /// The committee version and the ended round in `CHAIN_FILE`. The lock orders its writes.
    saved_position: Arc<tokio::sync::Mutex<(u32, u64)>>,
    /// The latest position whose failed write was logged.
    unsaved_position: Mutex<Option<(u32, u64)>>,
}

impl Session {
    /// Loads the files that `config` names. It opens no connection.
    pub fn open(config: &ClientConfig) -> Result<Self, Error> {
        Self::new(
            config,
            &load_consortium(&config.consortium)?,
            Identity::load(&config.identity_directory)?,
        )
    }

    /// Does the same as [`Self::open`] with a consortium and an identity that are already loaded.
    pub fn new(
        config: &ClientConfig,
        consortium: &Consortium,
        identity: Identity,
    ) -> Result<Self, Error> {
        let committees =
            (consortium.to_chain()).map_err(|error| FileError::new(&config.consortium, error))?;
        let client = Client::new(&identity, config.proxy.as_ref())
            .with_source_address(config.source_address)
            .with_cluster(consortium.cluster_id);
        Self::from_parts(
            (identity, client, config.timeouts),
            &config.state_directory,
            (consortium.clone(), committees),
            None,
        )
    }

    /// Returns a session of `task` that shares the connections of this one, which is of the default task.
    pub(crate) fn to_task(&self, task: NamedTask) -> Result<Self, Error> {
        let (state, id) = (&self.0, task.id);
        let client = state.client.to_task(Some(id));
        Self::from_parts(
            (state.identity.clone(), client, state.timeouts),
            (state.directory.parent()).expect("it is in the state directory"),
            (
                state.consortium.to_task(id),
                self.get_committees().to_task(id),
            ),
            Some((task, self.clone())),
        )
    }

    fn from_parts(
        (identity, client, timeouts): (Identity, Client, Timeouts),
        state_directory: &Path,
        (consortium, committees): (Consortium, CommitteeChain),
        task: Option<(NamedTask, Self)>,
    ) -> Result<Self, Error> {
        let (principal, id) = (identity.get_principal(), consortium.get_task_id());
        let directory = state_directory.join(format!("{principal}-{id:.16}"));
        let mut chain = Chain {
            committees: Arc::new(committees),
            charter: consortium.get_charter(),
            head: None,
        };
        let chain_file = directory.join(CHAIN_FILE);
        if let Some((changes, head)) = storage::read_chain(&chain_file)? {
            chain
                .extend_committees(&changes)
                .map_err(|cause| FileError::new(&chain_file, cause))?;
            chain.head = head;
        }
        let saved_position = get_position(&chain);
        Ok(Self(Arc::new(SessionState {
            client,
            identity,
            consortium,
            task,
            timeouts,
            chain: Mutex::new(chain),
            preferred_index: AtomicUsize::new(principal.id as usize),
            upload_targets: Mutex::default(),
            live_sources: Default::default(),
            hedge_extension: Mutex::default(),
            download_rate: Mutex::default(),
            cross_check: Mutex::new(CrossCheck::new()),
            deadline: Mutex::default(),
            chain_position: Mutex::default(),
            last_cause: Mutex::default(),
            observer: Mutex::default(),
            directory,
            saved_position: Arc::new(saved_position.into()),
            unsaved_position: Mutex::default(),
        })))
    }

    /// Returns the identity, whose key signs submissions.
    pub fn get_identity(&self) -> &Identity {
        &self.0.identity
    }

    /// Returns the root of trust of this session's task.
    pub fn get_consortium(&self) -> &Consortium {
        &self.0.consortium
    }

    /// Returns the task whose rounds this session follows, unless that is the default one.
    pub fn get_task(&self) -> Option<&NamedTask> {
        self.0.task.as_ref().map(|(task, _)| task)
    }

    pub(crate) fn get_task_name(&self) -> Option<String> {
        self.get_task().map(|task| task.name.clone())
    }

    /// Returns the session of the default task, which also stands for the whole cluster.
    pub fn get_cluster(&self) -> &Self {
        self.0.task.as_ref().map_or(self, |(_, cluster)| cluster)
    }

    /// Returns the connection pool, for calls without failover or verification.
    pub fn get_client(&self) -> &Client {
        &self.0.client
    }

    /// Returns the verified committees.
    pub fn get_committees(&self) -> Arc<CommitteeChain> {
        self.0.chain.lock().committees.clone()
    }

    /// Returns the number of the newest round that is known to have ended, or 0.
    pub fn get_ended_round(&self) -> u64 {
        self.0.chain.lock().get_ended_round()
    }

    /// Passes every later answer to `observer`.
    pub fn set_observer(&self, observer: Observer) {
        *self.0.observer.lock() = Some(observer);
    }

    /// Closes every connection. Calls in progress and later calls reconnect.
    pub fn disconnect(&self) {
        self.0.client.disconnect();
    }

    /// Checks that a bank can save its submissions and receipts in the state directory.
    pub fn check_state_directory(&self) -> Result<(), FileError> {
        storage::check_directory(&self.0.directory)
    }

    pub(crate) fn require_role(self, expected: Role) -> Result<Self, Error> {
        match self.0.identity.get_principal() {
            found if found.role == expected => Ok(self),
            found => Err(Error::WrongRole { expected, found }),
        }
    }

    /// Returns the directory of this principal and task, within the state directory.
    pub fn get_directory(&self) -> &Path {
        &self.0.directory
    }

    /// Lists the coordinators with their indexes, starting at `first` or else at the preferred one.
    pub(crate) fn list_coordinators(&self, first: Option<CoordinatorId>) -> Vec<(usize, Endpoint)> {
        let committees = self.get_committees();
        let members = &committees.get_latest().members;
        let chosen_index = members.iter().position(|member| Some(member.id) == first);
        let mut coordinators: Vec<_> = members.iter().map(get_endpoint).enumerate().collect();
        coordinators.rotate_left(
            chosen_index.unwrap_or(self.0.preferred_index.load(Relaxed) % members.len()),
        );
        coordinators
    }

    /// Returns the round-trip time to the preferred coordinator, or else to the next one that is connected.
    pub(crate) fn find_round_trip(&self) -> Option<Duration> {
        let mut coordinators = self.list_coordinators(None).into_iter();
        coordinators.find_map(|(_, endpoint)| self.0.client.find_min_round_trip(&endpoint))
    }

    /// Saves the committees and the head, unless they are unchanged.
    pub(crate) async fn save_chain(&self) -> Result<(), Error> {
        let mut saved_position = self.0.saved_position.clone().lock_owned().await;
        let (position, record) = {
            let chain = self.0.chain.lock();
            let changes = chain.committees.get_changes_after(0).to_vec();
            (get_position(&chain), (changes, chain.head.clone()))
        };
        if position == *saved_position {
            return Ok(());
        }
        let path = self.0.directory.join(CHAIN_FILE);
        run_blocking(move || {
            storage::save_chain(&path, &record)?;
            *saved_position = position;
            Ok(())
        })
        .await
    }

    /// Does the same as [`Self::save_chain`], and logs a failure once per position. A later call tries again.
    pub(crate) async fn save_chain_or_warn(&self) {
        if let Err(error) = self.save_chain().await {
            let position = Some(get_position(&self.0.chain.lock()));
            if std::mem::replace(&mut *self.0.unsaved_position.lock(), position) != position {
                tracing::warn!(%error, "cannot save the verified certificate");
            }
        }
    }

    /// Passes the result of a call to the observer, and keeps a failure for the next timeout error.
    pub(crate) fn observe<R: Request>(
        &self,
        endpoint: &Endpoint,
        started_at: Instant,
        request: &R,
        result: &Result<R::Response, Status>,
    ) {
        let answer = match result {
            Ok(response) => request.to_answer(response),
            Err(status) => {
                self.record_cause(format!(
                    "{} failed on {}: {}",
                    R::PATH,
                    endpoint.principal,
                    status.message()
                ));
                Answer::Failure(status)
            }
        };
        let observer = self.0.observer.lock().clone();
        if let Some(observer) = observer {
            observer(&Observation {
                node: endpoint.principal,
                path: R::PATH,
                started_at,
                answer,
            });
        }
    }

    pub(crate) fn record_cause(&self, cause: String) {
        tracing::debug!(client = %self.0.identity.get_principal(), cause, "retrying");
        *self.0.last_cause.lock() = cause;
    }

    /// Converts a status that no retry can cure.
    pub(crate) fn convert_rejection(&self, status: &Status) -> Error {
        Error::Rejected {
            code: status.code(),
            message: status.message().to_owned(),
        }
    }

    /// Runs `work` for at most `timeout`, which is the value of `timeouts.<setting>`.
    pub(crate) async fn run_with_timeout<T>(
        &self,
        setting: &'static str,
        timeout: Option<Duration>,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let Some(timeout) = timeout else {
            return work.await;
        };
        tokio::select! {
            biased;
            result = work => result,
            () = sleep_while_running(timeout) => Err(self.describe_timeout(setting, timeout)),
        }
    }

    pub(crate) fn describe_timeout(&self, setting: &'static str, timeout: Duration) -> Error {
        let last_cause = Some(self.0.last_cause.lock().clone()).filter(|cause| !cause.is_empty());
        Error::Timeout {
            setting,
            timeout,
            last_cause: last_cause.unwrap_or("no node has answered".into()),
        }
    }
}

/// Sleeps until this process has run for `duration`. The time for which it is suspended says nothing about
/// the service, so a step that ends more than [`MAX_TIMEOUT_STEP`] late is repeated.
pub(crate) async fn sleep_while_running(duration: Duration) {
    let mut remaining = duration;
    while !remaining.is_zero() {
        let (start, step) = (tokio::time::Instant::now(), remaining.min(MAX_TIMEOUT_STEP));
        tokio::time::sleep(step).await;
        if start.elapsed() <= step + MAX_TIMEOUT_STEP {
            remaining = remaining.saturating_sub(start.elapsed());
        }
    }
}

/// Returns the committee version and the ended round of `chain`.
fn get_position(chain: &Chain) -> (u32, u64) {
    (
        chain.committees.get_latest().version,
        chain.get_ended_round(),
    )
}

/// How far a client has followed the operators' chain, and what is attached to its task there.
#[derive(Clone, Default)]
pub(crate) struct ChainPosition {
    pub(crate) order_count: u64,
    pub(crate) head: Digest,
    pub(crate) attachments: Arc<Attachments>,
    pub(crate) has_sizes: bool,
    /// The number of orders that have given one of `banks` another key.
    pub(crate) rotation_count: u64,
    pub(crate) banks: Arc<std::collections::BTreeSet<proofgate_core::BankId>>,
}

/// The latest deadline that a coordinator has reported.
#[derive(Clone, Copy)]
pub(crate) struct Deadline {
    pub(crate) round: u64,
    pub(crate) time: tokio::time::Instant,
    /// It is fixed with `time`, since no round trip is known while the connections are being renewed.
    pub(crate) lead_time: Duration,
    pub(crate) is_header_logged: bool,
    pub(crate) bank_count: u32,
    pub(crate) upload_terms: UploadTerms,
}
