//! Checks from a bank's host everything that a round needs. It submits nothing and keeps no file.

mod diagnosis;
mod link;
mod nodes;

use std::{collections::BTreeMap, path::Path, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use proofgate_core::{Committee, DEFAULT_TASK_NAME, Role};
use proofgate_proto::{
    bank::{GetRound, ListTasks, RoundInfo, TaskPhase},
    link_probe::{GetRoundRequirements, RoundRequirements},
    load_consortium,
};
use proofgate_transport::{Client, Code, Endpoint, Identity, Status};

pub use self::diagnosis::{Diagnosis, LinkRates, NodeResult, Problem, Severity};
use self::{
    link::{evaluate_link, measure_link},
    nodes::{NodeAnswer, NodeProbe, probe_nodes},
};
use crate::{BankConfig, Error, Session, run_blocking, storage::Store};

/// The default time that each step of a check gets.
pub const DEFAULT_STEP_TIMEOUT: Duration = Duration::from_secs(5);
/// Deadlines are durations, so only certificates depend on the clock. They are backdated by an hour.
const MAX_CLOCK_OFFSET_SECONDS: f64 = 60.0;
/// The link is measured to the first of this many nodes that serves the transfers.
const MAX_LINK_ATTEMPTS: usize = 3;
/// The length of a body comes unsigned from one coordinator, so no more than this is written.
const MAX_SPACE_CHECK_BYTES: u64 = 1 << 29;

/// Checks the bank that `config_path` configures. The default is `bank.toml` if that exists, or else
/// the default paths. Each step of a connection, and each call, gets `timeout`.
pub async fn diagnose_bank(config_path: Option<&Path>, timeout: Duration) -> Diagnosis {
    let mut diagnosis = Diagnosis::default();
    match open_session(config_path, &mut diagnosis) {
        Ok(session) => {
            let mut checker = Checker {
                session,
                timeout,
                probes: Vec::new(),
                diagnosis,
            };
            Box::pin(checker.check_service()).await;
            checker.diagnosis
        }
        Err(problem) => {
            diagnosis.add_problem(problem);
            diagnosis
        }
    }
}

/// Checks the bank's files. The error is a problem that prevents all further checks.
fn open_session(config_path: Option<&Path>, diagnosis: &mut Diagnosis) -> Result<Session, Problem> {
    let describe = |error: Error| {
        let remedy = "correct the file, or name the bank's configuration with --config";
        Problem::new(Severity::Error, "configuration", error, remedy)
    };
    let config_path = BankConfig::find_bank_file(config_path);
    let config = config_path.map(BankConfig::load).transpose();
    let config = config
        .map_err(|error| describe(error.into()))?
        .unwrap_or_default();
    let consortium = load_consortium(&config.consortium).map_err(|error| describe(error.into()))?;
    let identity = Identity::load(&config.identity_directory).map_err(|error| {
        let now = humantime::format_rfc3339_seconds(std::time::SystemTime::now());
        let cause = format!("{error} (this host's clock shows {now})");
        let remedy = "correct the clock if it is wrong; otherwise install a current certificate and ca.crt with `identity install`";
        Problem::new(Severity::Error, "certificate", cause, remedy)
    })?;
    diagnosis.bank = Some(identity.get_principal());
    if let Some(cause) = identity.get_expiry().describe_warning() {
        let remedy = "send the operator a new signing request from `identity request`";
        diagnosis.add_problem(Problem::new(
            Severity::Warning,
            "certificate_expiry",
            cause,
            remedy,
        ));
    }
    let session = match Session::new(&config, &consortium, identity.clone()) {
        Ok(session) => {
            if let Err(error) = session.check_state_directory() {
                diagnosis.add_problem(describe_state_problem(error));
            }
            session
        }
        // The network is checked all the same, with the empty state of a directory that is never created.
        Err(error) => {
            let state_directory = std::env::temp_dir().join(rand::random::<u128>().to_string());
            let config = BankConfig {
                state_directory,
                ..config
            };
            let session = Session::new(&config, &consortium, identity).map_err(describe)?;
            diagnosis.add_problem(describe_state_problem(error));
            session
        }
    };
    session.require_role(Role::Bank).map_err(describe)
}

fn describe_state_problem(error: impl Into<Error>) -> Problem {
    let remedy = "give the bank's user a writable state_directory that lasts across restarts";
    Problem::new(Severity::Error, "state_directory", error.into(), remedy)
}

struct Checker {
    session: Session,
    timeout: Duration,
    probes: Vec<NodeProbe>,
    diagnosis: Diagnosis,
}

impl Checker {
    async fn check_service(&mut self) {
        self.probe_only(self.list_coordinators()).await;
        let info = self.check_enrollment().await;
        let (targets, sources) =
            info.map_or_else(Default::default, |it| (it.upload_targets, it.sources));
        // The answer may have brought a newer committee.
        self.probe_only([self.list_coordinators(), targets.clone(), sources].concat())
            .await;
        self.report_nodes();
        self.check_host();
        self.check_free_space().await;
        self.check_link(&targets).await;
    }

    fn list_coordinators(&self) -> Vec<Endpoint> {
        let coordinators = self.session.list_coordinators(None).into_iter();
        coordinators.map(|(_, endpoint)| endpoint).collect()
    }

    /// Leaves one probe for each of `endpoints`, and none of another node.
    async fn probe_only(&mut self, mut endpoints: Vec<Endpoint>) {
        endpoints.sort_by(|a, b| (a.principal, &a.address).cmp(&(b.principal, &b.address)));
        endpoints.dedup();
        self.probes
            .retain(|probe| endpoints.contains(&probe.endpoint));
        endpoints.retain(|endpoint| self.probes.iter().all(|probe| probe.endpoint != *endpoint));
        let probes = probe_nodes(self.session.get_client(), endpoints, self.timeout).await;
        self.probes.extend(probes);
        self.probes.sort_by_key(|probe| probe.endpoint.principal);
    }

    fn list_answers(&self) -> impl Iterator<Item = &NodeAnswer> {
        self.probes.iter().flat_map(|probe| &probe.result)
    }

    /// Lists those of `endpoints` that have answered, in the same order.
    fn list_reachable(&self, endpoints: &[Endpoint]) -> Vec<Endpoint> {
        let is_reachable = |endpoint: &&Endpoint| {
            (self.probes.iter()).any(|probe| probe.endpoint == **endpoint && probe.result.is_ok())
        };
        endpoints.iter().filter(is_reachable).cloned().collect()
    }

    /// Returns the first valid round information, and records what a round of each task needs.
    async fn check_enrollment(&mut self) -> Option<RoundInfo> {
        let (session, timeout) = (&self.session, self.timeout);
        let request = &GetRound {
            min_round: 0,
            wait_ms: 0,
            committee_version: session.get_committees().get_latest().version,
        };
        let coordinators = self.list_reachable(&self.list_coordinators());
        let mut answers =
            FuturesUnordered::from_iter(coordinators.iter().map(|endpoint| async move {
                let client = session.get_client();
                let info = client.call(endpoint, request.clone(), timeout).await?;
                let checked = session.0.chain.lock().check_round_info(&info);
                checked.map_err(|error| Status::data_loss(format!("{endpoint}: {error}")))?;
                Ok::<_, Status>((info, fetch_requirements(client, endpoint, timeout).await?))
            }));
        let mut failures = Vec::new();
        while let Some(answer) = answers.next().await {
            match answer {
                Ok((info, mut requirements)) => {
                    self.diagnosis.requirements = requirements.remove(DEFAULT_TASK_NAME);
                    self.diagnosis.task_requirements = requirements;
                    return Some(info);
                }
                Err(status) => failures.push(status),
            }
        }
        let status = failures
            .iter()
            .max_by_key(|status| status.code() == Code::PermissionDenied)?;
        let (code, remedy) = match status.code() {
            Code::PermissionDenied => (
                "not_enrolled",
                "ask the operator to enroll this certificate",
            ),
            Code::DataLoss => (
                "invalid_answer",
                "ask the operator for the current consortium.toml; the nodes may belong to another cluster",
            ),
            _ => (
                "service_unavailable",
                "try again, and tell the operator if it lasts: a majority of the coordinators must be up",
            ),
        };
        (self.diagnosis).add_problem(Problem::new(
            Severity::Error,
            code,
            status.message(),
            remedy,
        ));
        None
    }

    /// A bank moves to other nodes, and every coordinator takes uploads. So a node's problem costs a round
    /// only if no majority of the coordinators is left.
    fn report_nodes(&mut self) {
        let coordinators = self.list_coordinators();
        let lacks_majority = self.list_reachable(&coordinators).len()
            < Committee::compute_majority(coordinators.len());
        for NodeProbe { endpoint, result } in &self.probes {
            let (answer, failure) = (result.as_ref().ok(), result.as_ref().err());
            self.diagnosis.nodes.push(NodeResult {
                node: endpoint.principal,
                address: endpoint.address.clone(),
                proxy: answer.and_then(|it| Some(it.connection.proxy.as_ref()?.to_string())),
                round_trip_ms: answer.map(|it| it.round_trip.as_secs_f64() * 1e3),
                problem: failure.map(|failure| failure.code),
            });
            let Some(failure) = failure else { continue };
            let severity = if lacks_majority && coordinators.contains(endpoint) {
                Severity::Error
            } else {
                Severity::Warning
            };
            self.diagnosis.add_problem(Problem {
                nodes: vec![endpoint.principal],
                ..Problem::new(severity, failure.code, &failure.cause, failure.remedy)
            });
        }
    }

    /// Checks the clock against the median of the nodes' clocks, and the congestion control.
    fn check_host(&mut self) {
        let mut offsets = Vec::from_iter(self.list_answers().map(|it| it.clock_offset_seconds));
        offsets.sort_by(f64::total_cmp);
        if let Some(&offset) = offsets.get(offsets.len() / 2)
            && offset.abs() > MAX_CLOCK_OFFSET_SECONDS
        {
            let direction = if offset > 0.0 { "ahead of" } else { "behind" };
            let cause = format!(
                "this host's clock is {:.0} s {direction} the nodes', so it may reject a valid certificate",
                offset.abs()
            );
            let remedy = "synchronize this host's clock, for example with NTP";
            (self.diagnosis).add_problem(Problem::new(Severity::Warning, "clock", cause, remedy));
        }
        let name = self
            .list_answers()
            .find_map(|it| it.connection.congestion_control.clone());
        if let Some(name) = name.filter(|name| name != "bbr") {
            let cause = format!(
                "this host does not permit BBR, so uploads use {name}, which is slow on a distant link with packet loss"
            );
            let remedy = "as root, run `modprobe tcp_bbr`, and add bbr to the sysctl net.ipv4.tcp_allowed_congestion_control";
            (self.diagnosis).add_problem(Problem::new(Severity::Warning, "bbr", cause, remedy));
        }
    }

    /// Checks that the state directory can hold a submission of every task, unless it has another problem.
    async fn check_free_space(&mut self) {
        let problems = &self.diagnosis.problems;
        let is_usable = problems.iter().all(|it| it.code != "state_directory");
        let lengths = (self.diagnosis.list_requirements()).map(|(_, round)| round.upload_bytes);
        let Some(length) = lengths.reduce(u64::saturating_add).filter(|_| is_usable) else {
            return;
        };
        let length = length.min(MAX_SPACE_CHECK_BYTES);
        let directory = self.session.get_directory().to_owned();
        if let Err(error) = run_blocking(move || Store { directory }.check_free_space(length)).await
        {
            self.diagnosis.add_problem(describe_state_problem(error));
        }
    }

    /// Measures the link to the node that would get the bank's next body.
    async fn check_link(&mut self, upload_targets: &[Endpoint]) {
        let mut candidates = self.list_reachable(upload_targets);
        if candidates.is_empty() {
            candidates = self.list_reachable(&self.list_coordinators());
        }
        let mut problems = Vec::new();
        for endpoint in candidates.iter().take(MAX_LINK_ATTEMPTS) {
            match measure_link(self.session.get_client(), endpoint, self.timeout).await {
                Ok(link) => {
                    problems = (self.diagnosis.list_requirements())
                        .filter_map(|(subject, round)| evaluate_link(&link, &subject, round))
                        .collect();
                    self.diagnosis.link = Some(link);
                    break;
                }
                Err(status) => problems = vec![describe_transfer_failure(&status)],
            }
        }
        self.diagnosis.problems.extend(problems);
    }
}

/// Returns what a round needs in each task of the bank that is not finished, by name.
async fn fetch_requirements(
    client: &Client,
    endpoint: &Endpoint,
    timeout: Duration,
) -> Result<BTreeMap<String, RoundRequirements>, Status> {
    let list = client.call(endpoint, ListTasks { name: None }, timeout);
    let mut requirements = BTreeMap::new();
    for task in list.await?.tasks {
        if task.phase != TaskPhase::Finished {
            let client = client.to_task((task.name != DEFAULT_TASK_NAME).then_some(task.id));
            let round = client.call(endpoint, GetRoundRequirements, timeout).await?;
            requirements.insert(task.name, round);
        }
    }
    Ok(requirements)
}

fn describe_transfer_failure(status: &Status) -> Problem {
    let (severity, code, remedy) = match status.code() {
        Code::ResourceExhausted => (
            Severity::Warning,
            "link_not_measured",
            "try again in an hour",
        ),
        _ => (
            Severity::Error,
            "transfer_failed",
            "small calls work, so look for a proxy or firewall that limits transfers, or for an MTU that is too large for the path",
        ),
    };
    let cause = format!("the link was not measured: {}", status.message());
    Problem::new(severity, code, cause, remedy)
}
