//! Asks queries. Several commands may do so at once: an order names its round, and whoever loses it takes a later one.

use std::{collections::BTreeSet, time::Duration};

use proofgate_core::{
    BankId, Digest,
    state::{Operation, OperatorChain, Phase},
};
use proofgate_query::{Query, QueryResult, TreeTraining};
use proofgate_transport::Code;

use super::{Operator, QueryTaskOptions, create_query_model, get_model_files, queries::refuse};
use crate::{
    Error,
    query_attachment::{AttachedQuery, create_attachment, list_query_keys},
};

const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A task for queries, which its first query creates.
pub struct QueryTask {
    pub(super) operator: Operator,
    pub(super) name: String,
    pub(super) options: QueryTaskOptions,
    /// Its orders when it was last read, if it existed.
    pub(super) chain: Option<OperatorChain>,
    pub(super) dimension: usize,
    /// Its banks, with those that `setup` enrolls.
    pub(super) banks: BTreeSet<BankId>,
    /// What must be ordered before the next query.
    pub(super) setup: Vec<Operation>,
}

/// Lists the queries of `chain`, latest first.
fn list_queries(chain: &OperatorChain) -> impl Iterator<Item = AttachedQuery<'_>> {
    let orders = chain.get_orders().iter().rev();
    orders.filter_map(|it| AttachedQuery::from_operation(&it.statement.operation))
}

impl QueryTask {
    fn get_head(&self) -> Option<Digest> {
        self.chain.as_ref().map(OperatorChain::get_head)
    }

    /// Reads the task again, which another command may have created or changed.
    async fn reload_task(&mut self) -> Result<(), Error> {
        let cluster = self.operator.to_cluster();
        *self = Box::pin(cluster.open_query_task(&self.name, self.options.clone())).await?;
        Ok(())
    }

    /// Returns the number of the next round, and whether that is already ordered to open.
    async fn find_next_round(&self) -> Result<(u64, bool), Error> {
        if self.setup.contains(&Operation::CreateTask) {
            return Ok((1, false));
        }
        let status = self.operator.get_status().await?;
        Ok((
            status.rounds.first().map_or(0, |it| it.round) + 1,
            !status.is_paused,
        ))
    }

    /// Returns the round that asks or has asked `query`, as of the last read of the task.
    pub async fn find_round(&self, query: &Query) -> Result<Option<u64>, Error> {
        let (session, keys) = (&self.operator.0, list_query_keys(query));
        let mut queries = self.chain.iter().flat_map(list_queries).enumerate();
        let found = queries.find(|(_, it)| keys.contains(&it.compute_key()));
        drop(queries);
        let Some((later_count, round)) = found.map(|(index, it)| (index, it.first_round)) else {
            return Ok(None);
        };
        let (next_round, is_ordered) = self.find_next_round().await?;
        if round >= next_round {
            return Ok((round == next_round && is_ordered && later_count == 0).then_some(round));
        }
        let announcement = session.get_announcement(round).await.map_err(|error| {
            refuse(format!("round {round} has asked this query, but {error}. Read its audit bundle, or ask again under another name"))
        })?;
        let asked = session.fetch_query(&announcement.statement).await?;
        Ok((asked.as_ref() == Some(query)).then_some(round))
    }

    /// Returns the round that would ask `query`, and the operations for that.
    pub async fn plan_query(&self, query: &Query) -> Result<(u64, Vec<Operation>), Error> {
        self.plan_round(query, self.find_next_round().await?).await
    }

    async fn plan_round(
        &self,
        query: &Query,
        (round, is_ordered): (u64, bool),
    ) -> Result<(u64, Vec<Operation>), Error> {
        query.check_dimension(self.dimension)?;
        (self
            .operator
            .check_readers(vec![query.clone()], &self.banks))
        .await?;
        if is_ordered {
            return Err(refuse(format!(
                "round {round} of the task is already ordered to open; wait until it has, or run `proofgate operator pause` with its --task"
            )));
        }
        let attached = self.chain.as_ref().map(OperatorChain::derive_attachments);
        let change = create_attachment(query, round, &attached.unwrap_or_default());
        let opening = Operation::OpenRounds {
            first_round: round,
            round_count: query.count_rounds(),
            change: Some(change.map_err(|error| refuse(error.to_string()))?),
        };
        let operations = self.setup.iter().cloned().chain([opening]);
        let task = self.operator.0.get_task();
        Ok((round, operations.map(|it| it.to_task(task)).collect()))
    }

    /// Orders the rounds that ask `query`, and returns the number of the first. It fails if another order takes that.
    pub async fn ask_query(&mut self, query: &Query) -> Result<u64, Error> {
        let round = self
            .order_query(query, self.find_next_round().await?)
            .await?;
        self.setup.clear();
        self.chain = Some(self.operator.get_ordered_state().await?.chain);
        Ok(round)
    }

    async fn order_query(&self, query: &Query, next_round: (u64, bool)) -> Result<u64, Error> {
        let (round, operations) = self.plan_round(query, next_round).await?;
        let find_files =
            |_| create_query_model(self.dimension).map(|it| get_model_files(&it.0, &it.1));
        for operation in operations {
            if let Operation::Configure(_) = operation.split_task().1 {
                Box::pin(self.configure_task()).await?;
                continue;
            }
            (self
                .operator
                .to_cluster()
                .operate_with_files(operation, find_files))
            .await?;
        }
        Ok(round)
    }

    /// Derives the settings from those at the head of the chain, so that the order undoes no other.
    async fn configure_task(&self) -> Result<(), Error> {
        let cluster = self.operator.to_cluster();
        let create_operation = || async {
            let task = Box::pin(cluster.open_query_task(&self.name, self.options.clone())).await?;
            let mut setup = task.setup.into_iter();
            (setup.find(|it| matches!(it, Operation::Configure(_))))
                .ok_or_else(|| Error::NotFound("no setting needs a change".into()))
        };
        match self.operator.operate_on_head(create_operation).await {
            Ok(_) | Err(Error::NotFound(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Returns the first round that asks `query`, and whether this call has ordered it. It waits for the queries that
    /// other commands order first.
    pub async fn ensure_asked(&mut self, query: &Query) -> Result<(u64, bool), Error> {
        loop {
            // A query that is ordered after this read makes the order below fail.
            let next_round = self.find_next_round().await?;
            let head = self.get_head();
            if !self.setup.contains(&Operation::CreateTask)
                && self.operator.get_chain_head().await? != head
            {
                self.reload_task().await?;
                continue;
            }
            if let Some(round) = self.find_round(query).await? {
                return Ok((round, false));
            }
            let mut queries = self.chain.iter().flat_map(list_queries);
            let latest_round = queries.next().map(|it| it.first_round);
            drop(queries);
            if Box::pin(self.end_surplus_round(latest_round)).await? {
                continue;
            }
            if next_round.1 && latest_round == Some(next_round.0) {
                tokio::time::sleep(STATUS_POLL_INTERVAL).await;
                continue;
            }
            match Box::pin(self.order_query(query, next_round)).await {
                Ok(round) => {
                    self.setup.clear();
                    return Ok((round, true));
                }
                Err(error @ (Error::OperationRefused(_) | Error::Query(_))) => {
                    self.reload_task().await?;
                    if self.get_head() == head && self.find_next_round().await? == next_round {
                        return Err(error);
                    }
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Does the same as [`Self::ensure_asked`]. If a new query needs approvals, it proposes that once, and the error names
    /// the proposal.
    pub async fn ask_or_propose(&mut self, query: &Query) -> Result<u64, Error> {
        let needs_approvals = |it: &OperatorChain| it.get_approval_threshold() > 1;
        if self.chain.as_ref().is_none_or(needs_approvals) {
            self.reload_task().await?;
            let cluster = self.operator.to_cluster();
            let proposals = cluster.list_proposals().await?;
            if needs_approvals(&proposals.state.operator_chain)
                && self.find_round(query).await?.is_none()
            {
                let (_, operations) = self.plan_query(query).await?;
                // The id of a new task is random.
                let get_opening = |operations: &[Operation]| {
                    let (task, operation) = operations.last()?.split_task();
                    Some((task?.name.clone(), operation.clone()))
                };
                let mut listed = proposals.by_id.values();
                let proposal = match listed
                    .find(|it| get_opening(&it.operations) == get_opening(&operations))
                {
                    Some(proposal) => proposal.clone(),
                    None => cluster.create_proposal(&proposals, operations)?,
                };
                cluster.publish_proposal(&proposal).await?;
                return Err(refuse(format!(
                    "the query is proposed; repeat this call once enough sites' admins have run `proofgate operator approve {:.32}`",
                    proposal.compute_id()
                )));
            }
        }
        Ok(self.ensure_asked(query).await?.0)
    }

    /// Gives one order against an open round that asks nothing, as after a plain `resume`, and returns whether there is
    /// such a round. No bank would answer it, and the next query would wait for its deadline.
    async fn end_surplus_round(&self, latest_round: Option<u64>) -> Result<bool, Error> {
        let (operator, session) = (&self.operator, &self.operator.0);
        let Some(latest_round) = latest_round else {
            return Ok(false);
        };
        let status = operator.get_status().await?;
        let Some(round) = (status.rounds.first())
            .filter(|it| it.phase == Phase::Open)
            .map(|it| it.round)
        else {
            return Ok(false);
        };
        let announcement = session.get_announcement(round).await?;
        if !matches!(session.fetch_query(&announcement.statement).await, Ok(None)) {
            return Ok(false);
        }
        let create_operation = || async {
            match operator.get_chain_head().await? == self.get_head() {
                false => Err(Error::NotFound("another order came first".into())),
                true if !status.is_paused && latest_round <= round => Ok(Operation::Pause),
                true => Ok(Operation::Abort {
                    round,
                    reason: "it asks no query".into(),
                }),
            }
        };
        match operator.operate_on_head(create_operation).await {
            Ok(_) | Err(Error::NotFound(_)) => Ok(true),
            // The round has ended by itself.
            Err(Error::OperationRefused(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Follows the training that `query` has begun in `first_round` to its end, and calls `report_progress` after each tree.
    /// It resumes the task if that is paused at the call, or if aborts have used up the ordered rounds.
    pub async fn await_trees(
        &self,
        query: &Query,
        first_round: u64,
        mut report_progress: impl FnMut(&TreeTraining) + Send,
    ) -> Result<TreeTraining, Error> {
        let (mut training, mut unordered_round) =
            (TreeTraining::new(query, first_round)?, first_round);
        while let remaining_count @ 1.. = training.count_remaining_rounds() {
            if training.get_next_round() >= unordered_round {
                unordered_round = match self.find_next_round().await? {
                    (round, true) => (round + 1).max(first_round + query.count_rounds()),
                    (round, false) if round > training.get_next_round() => round,
                    (round, false) => {
                        Box::pin(self.resume_training(query, first_round, round, remaining_count))
                            .await?;
                        round + 1
                    }
                };
            }
            let tree_counts = training.count_trees();
            training = self.operator.0.follow_training(training).await?;
            if training.count_trees() != tree_counts {
                report_progress(&training);
            }
        }
        Ok(training)
    }

    /// Orders `round_count` rounds from `round` on for the training of `query`, unless another command does.
    async fn resume_training(
        &self,
        query: &Query,
        first_round: u64,
        round: u64,
        round_count: u64,
    ) -> Result<(), Error> {
        let chain = self.operator.get_ordered_state().await?.chain;
        let latest = list_queries(&chain)
            .next()
            .map(|it| (it.compute_key(), it.first_round));
        if !list_query_keys(query)
            .iter()
            .any(|&key| latest == Some((key, first_round)))
        {
            return Err(refuse(format!(
                "another query has ended the training of round {first_round}"
            )));
        }
        let operation = Operation::OpenRounds {
            first_round: round,
            round_count,
            change: None,
        };
        match self.operator.operate(operation).await {
            Err(Error::OperationRefused(_)) if self.find_next_round().await? != (round, false) => {
                Ok(())
            }
            Err(
                error @ Error::Rejected {
                    code: Code::PermissionDenied,
                    ..
                },
            ) => {
                tracing::warn!(
                    "the training waits for an operator's command to order round {round}: {error}"
                );
                Ok(())
            }
            result => result,
        }
    }

    /// Waits for the result of `query` in `round`.
    pub async fn await_result(&self, query: &Query, round: u64) -> Result<QueryResult, Error> {
        let result = self.operator.0.await_query_result(round).await?;
        if result.query != *query {
            return Err(refuse(format!(
                "another operator's query has taken round {round}; ask again"
            )));
        }
        Ok(result)
    }
}
