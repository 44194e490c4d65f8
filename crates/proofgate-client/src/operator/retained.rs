//! Reads what the coordinators retain: from a majority, or else from those that are left.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    stream::{self, FuturesUnordered},
};
use proofgate_core::{
    Announcement, BlobRef, Certificate, Committee, CommitteeChain, Digest, Endorsed, NamedTask,
    Principal, Signed, Statement,
    recovery::Salvage,
    retention::REQUIRED_WITNESS_COUNT,
    state::{ClusterState, Operation, OperatorChain, Order, Transcript, select_excerpt},
};
use proofgate_proto::operator::{Administration, GetRetained, ReportArchived, Retained};
use proofgate_transport::Endpoint;
use tokio::time::sleep;

use super::Operator;
use crate::{
    Error, Session,
    audit::{AuditBundle, PublishedData},
    chain::is_successor,
    failover::{compute_backoff, is_permanent},
};

/// Once a majority has answered, each other coordinator is awaited for this long.
const MINORITY_TIMEOUT: Duration = Duration::from_secs(1);

/// The verified statements of a cluster, and the blobs that it can still serve.
pub struct RetainedData {
    /// The committees.
    pub committees: Arc<CommitteeChain>,
    /// The certificates from round 1 on.
    pub certificates: Vec<Arc<Endorsed<Certificate>>>,
    /// The operators' chain.
    pub chain: OperatorChain,
    /// What follows from it, and the record of operator actions.
    pub administration: Administration,
    /// The announcements of the retained ended rounds and of the checkpoints, by round.
    pub announcements: BTreeMap<u64, Arc<Endorsed<Announcement>>>,
    /// In the default task: the further ones that `chain` has created and that this key may read, by name.
    pub tasks: Vec<NamedTask>,
    /// The nodes that serve blobs and proofs, best first.
    pub sources: Vec<Endpoint>,
    /// Why no majority has confirmed that this is the latest state, if none has.
    pub quorum_error: Option<Error>,
    stored_blobs: BTreeSet<Digest>,
}

impl RetainedData {
    /// Returns the data of `salvage`, which has no sources. `stored_blobs` are those that have a file.
    pub fn from_salvage(salvage: &Salvage, stored_blobs: BTreeSet<Digest>) -> Self {
        let state = &salvage.state;
        Self {
            committees: Arc::new(state.committees.clone()),
            certificates: state.certificates.clone(),
            chain: state.operator_chain.clone(),
            administration: state.into(),
            announcements: salvage.announcements.clone(),
            tasks: Vec::new(),
            sources: Vec::new(),
            quorum_error: None,
            stored_blobs,
        }
    }

    /// Adds those of `announcements` that verify, and that a certificate names.
    pub fn add_announcements(&mut self, announcements: Vec<Arc<Endorsed<Announcement>>>) {
        for signed in announcements {
            if self.announcements.contains_key(&signed.statement.round) {
                continue;
            }
            let index = signed.statement.round.checked_sub(1);
            let certificate = index.and_then(|index| self.certificates.get(index as usize));
            if certificate
                .is_some_and(|it| it.statement.announcement == signed.statement.compute_digest())
                && self.committees.verify_announcement(&signed).is_ok()
            {
                self.announcements.insert(signed.statement.round, signed);
            }
        }
    }

    /// Returns the bundle of the round of `announcement`, which is one of [`Self::announcements`].
    pub fn create_bundle(
        &self,
        announcement: &Arc<Endorsed<Announcement>>,
        publication: Option<PublishedData>,
    ) -> AuditBundle {
        let (orders, round) = (self.chain.get_orders(), announcement.statement.round);
        AuditBundle {
            committee_changes: self.committees.get_changes_after(0).to_vec(),
            orders: orders.to_vec(),
            certificates: select_excerpt(orders, &self.certificates, round)
                .expect("the chain has no gap"),
            announcement: announcement.clone(),
            publication,
        }
    }

    /// Describes the orders of tasks that no coordinator has listed, although `operator` may read every task.
    pub fn describe_unlisted_tasks(&self, operator: &Operator) -> Option<String> {
        let grant = (self.chain).get_grant(operator.0.get_identity().get_principal())?;
        let missing = self.chain.describe_missing_tasks(&self.tasks);
        let missing = missing.filter(|_| grant.tasks.is_none())?;
        Some(format!("{missing}, which no coordinator has listed"))
    }

    /// Returns whether a coordinator that has answered stores `blob`.
    pub fn is_stored(&self, blob: BlobRef) -> bool {
        self.stored_blobs.contains(&blob.hash)
    }
}

impl Session {
    /// Verifies `changes`, and adds them to the known committees.
    pub fn learn_committees(&self, changes: &[Endorsed<Committee>]) -> Result<(), Error> {
        (self.0.chain.lock().extend_committees(changes))
            .map_err(|cause| Error::Inconsistent(cause.to_string()))
    }
}

impl Operator {
    /// Returns the operator of `task`, which is one of [`RetainedData::tasks`]. Unlike [`Self::select_task`], it needs no majority.
    pub fn to_task(&self, task: NamedTask) -> Result<Self, Error> {
        self.0.get_cluster().to_task(task).map(Self)
    }

    /// Does the same as [`Self::select_task`], but asks the coordinators that are left if no majority answers.
    pub async fn select_retained_task(&self, name: &str) -> Result<Self, Error> {
        match self.select_task(name).await {
            Err(error @ Error::Timeout { .. }) => {
                let tasks = self
                    .to_cluster()
                    .read_retained(Vec::new(), &[])
                    .await?
                    .tasks;
                self.to_task(tasks.into_iter().find(|it| it.name == name).ok_or(error)?)
            }
            result => result,
        }
    }

    /// Gives `report` to every coordinator that answers. Each keeps the rounds that it names, as far as its disk has room.
    pub async fn report_archived(&self, report: ReportArchived) -> Result<(), Error> {
        self.call_all(report).await.map(drop)
    }

    /// Lists the rounds whose models can be restored without an export, oldest first.
    pub async fn list_restorable_rounds(&self) -> Result<Vec<u64>, Error> {
        let mut rounds = self.get_status().await?.restorable_rounds;
        let answers = self.collect_retained(1, MINORITY_TIMEOUT).await?;
        // A log of an earlier release may list rounds whose files that release has deleted.
        rounds.retain(|round| (answers.iter()).any(|(_, it)| it.stored_rounds.contains(round)));
        Ok(rounds)
    }

    /// Reads the retained data. If no majority answers within `timeouts.request`, it is that of the
    /// coordinators that do. `certificates` and `orders` are those of an earlier call, and are kept.
    pub async fn read_retained(
        &self,
        mut certificates: Vec<Arc<Endorsed<Certificate>>>,
        orders: &[Arc<Signed<Order>>],
    ) -> Result<RetainedData, Error> {
        self.follow_cluster_committee().await;
        let (answers, sources, confirmed) = match self.read_confirmed().await {
            Ok((answers, sources, confirmed)) => (answers, sources, Ok(confirmed)),
            Err(error @ Error::Timeout { .. }) => {
                let answers = self.collect_retained(1, self.0.0.timeouts.request).await?;
                let sources = Vec::from_iter(answers.iter().map(|(source, _)| source.clone()));
                (answers, sources, Err(error))
            }
            Err(error) => return Err(error),
        };
        let committees = self.0.get_committees();
        let get_ended_round = |retained: &Retained| {
            let latest = retained.transcript.certificates.last();
            let latest = latest.filter(|latest| committees.verify_certificate(latest).is_ok());
            latest.map_or(0, |latest| latest.statement.round)
        };
        let ended_round = (answers.iter().map(|(_, it)| get_ended_round(it))).max();
        let first_round = certificates.len() as u64 + 1;
        let later = (self
            .0
            .list_certificates(first_round, ended_round.unwrap_or(0)))
        .await?;
        if let Some(next) = later.first().map(|signed| &signed.statement)
            && let known = certificates.last().map(|signed| &signed.statement)
            && !is_successor(next.round, next.previous_certificate, known)
        {
            return Err(Error::Inconsistent(format!(
                "the certificate of round {first_round} does not follow the one that is known"
            )));
        }
        certificates.extend(later);

        let transcripts = || answers.iter().map(|(_, retained)| &retained.transcript);
        let announcements = Vec::from_iter(transcripts().flat_map(|it| it.announcements.clone()));
        let ((chain, administration), quorum_error) = match confirmed {
            Ok(confirmed) => (confirmed, None),
            Err(error) => {
                let known = Transcript {
                    committee_changes: committees.get_changes_after(0).to_vec(),
                    orders: orders.to_vec(),
                    ..Transcript::default()
                };
                let transcripts = Vec::from_iter(transcripts().chain([&known]));
                let mut state = ClusterState::restore_view(&self.0.0.consortium, &transcripts);
                state.certificates = certificates.clone();
                let administration = Administration::from(&state);
                ((state.operator_chain, administration), Some(error))
            }
        };
        // A signed order covers the name and the id, so one coordinator's word suffices.
        let operations = chain.get_orders().iter().map(|it| &it.statement.operation);
        let sealed = operations.filter(|it| matches!(it, Operation::Sealed(_)));
        let sealed = BTreeSet::from_iter(sealed.map(Statement::compute_digest));
        let is_created = |task: &&NamedTask| {
            sealed.contains(&Operation::CreateTask.to_task(Some(task)).compute_digest())
        };
        let mut tasks = Vec::from_iter(answers.iter().flat_map(|(_, it)| it.tasks.clone()));
        // A coordinator of release 0.5, whose backup precedes its upgrade, lists them only with a majority.
        if tasks.is_empty() && quorum_error.is_none() && chain.describe_missing_tasks(&[]).is_some()
        {
            let listed = self.0.list_tasks().await?.into_iter();
            tasks.extend(listed.map(|it| NamedTask {
                id: it.id,
                name: it.name,
            }));
        }
        let tasks = tasks.iter().filter(is_created);
        let tasks = BTreeMap::from_iter(tasks.map(|task| (task.name.clone(), task.clone())));
        let mut data = RetainedData {
            tasks: tasks.into_values().collect(),
            stored_blobs: (answers.into_iter().flat_map(|(_, it)| it.stored_blobs)).collect(),
            committees,
            certificates,
            chain,
            administration,
            announcements: BTreeMap::new(),
            sources,
            quorum_error,
        };
        data.add_announcements(announcements);
        Ok(data)
    }

    /// Asks the cluster's latest members for the committee changes of this task, whose known members may all have left.
    async fn follow_cluster_committee(&self) {
        let (cluster, timeout) = (self.0.get_cluster(), self.0.0.timeouts.request);
        let latest_version = cluster.get_committees().get_latest().version;
        let members = cluster.list_coordinators(None);
        let mut calls = FuturesUnordered::new();
        for (_, member) in &members {
            calls.push(self.0.get_client().call_bulk(member, GetRetained, timeout));
        }
        let mut answer_count = 0;
        // The task may have yet to hand over.
        while self.0.get_committees().get_latest().version < latest_version
            && answer_count < REQUIRED_WITNESS_COUNT
            && let Some(result) = calls.next().await
        {
            if let Ok(retained) = result {
                let changes = &retained.transcript.committee_changes;
                answer_count += usize::from(self.0.learn_committees(changes).is_ok());
            }
        }
    }

    /// Returns the answers of a majority, the sources, and a chain that is at least as recent as the answers.
    async fn read_confirmed(
        &self,
    ) -> Result<
        (
            Vec<(Endpoint, Retained)>,
            Vec<Endpoint>,
            (OperatorChain, Administration),
        ),
        Error,
    > {
        // A majority has applied every earlier entry once it has answered this.
        let mut administration = self.get_administration().await?;
        let majority = Committee::compute_majority(self.0.list_coordinators(None).len());
        let answers = self.collect_retained(majority, MINORITY_TIMEOUT).await?;
        loop {
            let chain = self.get_ordered_state().await?.chain;
            let previous = std::mem::replace(&mut administration, self.get_administration().await?);
            if previous.operations == administration.operations {
                let sources = self.0.get_round().await?.sources;
                return Ok((answers, sources, (chain, administration)));
            }
        }
    }

    /// Returns the answers of at least `required_count` members, and learns the committee changes in them.
    /// Each other member is then awaited until it fails, or for `minority_timeout`.
    async fn collect_retained(
        &self,
        required_count: usize,
        minority_timeout: Duration,
    ) -> Result<Vec<(Endpoint, Retained)>, Error> {
        let timeout = self.0.0.timeouts.request;
        let mut answers = BTreeMap::<Principal, _>::new();
        'committees: loop {
            let version = self.0.get_committees().get_latest().version;
            let members = self.0.list_coordinators(None);
            let polls = members.iter().map(|(_, member)| {
                let poll = move |attempt_count: Option<u32>| async move {
                    let attempt_count = attempt_count?;
                    if let Some(failure_count) = attempt_count.checked_sub(1) {
                        sleep(compute_backoff(failure_count)).await;
                    }
                    let result = self
                        .0
                        .get_client()
                        .call_bulk(member, GetRetained, timeout)
                        .await;
                    let is_retried = result.as_ref().is_err_and(|status| !is_permanent(status));
                    Some(((member, result), is_retried.then_some(attempt_count + 1)))
                };
                stream::unfold(Some(0), poll).boxed()
            });
            let (mut results, mut heard) = (stream::select_all(polls), BTreeSet::new());
            let (mut expiry, mut has_enough) = (self.0.wait_for_idle_link(timeout).boxed(), false);
            while !(has_enough && heard.len() == members.len()) {
                let (member, result) = tokio::select! {
                    biased;
                    next = results.next() => match next {
                        Some(next) => next,
                        None => break,
                    },
                    () = &mut expiry => break,
                };
                heard.insert(member.principal);
                match result {
                    Ok(retained) => {
                        let changes = &retained.transcript.committee_changes;
                        if self.0.learn_committees(changes).is_ok() {
                            answers.insert(member.principal, (member.clone(), retained));
                        }
                    }
                    Err(status) => self.0.record_cause(status.message().to_owned()),
                }
                if self.0.get_committees().get_latest().version > version {
                    continue 'committees;
                }
                if !has_enough && answers.len() >= required_count {
                    (expiry, has_enough) = (sleep(minority_timeout).boxed(), true);
                }
            }
            return match answers.len() >= required_count {
                true => Ok(answers.into_values().collect()),
                false => Err(self.0.describe_timeout("request", timeout)),
            };
        }
    }
}
