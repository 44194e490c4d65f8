//! Asks queries, in a task whose rounds sum integers and leave its model unchanged.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use proofgate_core::{
    BankId, Digest, PublicKey, RoundSettings,
    state::{Operation, OrderedState},
};
use proofgate_model::{MAX_COORDINATE_BOUND, Model, OptimizerState, TrainingSettings};
use proofgate_query::{Query, QueryError, QueryResult, Subject, TreeTraining, Trees};

use super::{Operator, get_model_files};
use crate::{
    Error,
    queries::{create_attachment, find_attached_query},
};

const DEFAULT_DIMENSION: usize = 1 << 16;
const MAX_DIMENSION: usize = 1 << 24;
const RETAINED_RESULT_COUNT: u32 = 100;
/// No model that is trained starts with this in every weight.
const MODEL_WEIGHT: f32 = 1e9;

/// Changes a task for queries before the next one. What is `None` stays, or has its default in a new task.
#[derive(Clone, Default)]
pub struct QueryTaskOptions {
    /// Banks to enroll; by default, all of the cluster.
    pub banks: Option<Vec<(BankId, PublicKey)>>,
    /// How long a query waits for banks that do not answer.
    pub duration: Option<Duration>,
    /// The number of coordinates of every round, which cannot change.
    pub dimension: Option<usize>,
    /// A query for trees that the task must suit: every round needs all banks, and is retained. It also sets the default dimension.
    pub trees: Option<Query>,
}

/// A task for queries, which its first query creates.
pub struct QueryTask {
    operator: Operator,
    /// The round for which each query was last attached.
    rounds: BTreeMap<Digest, u64>,
    /// The latest entry of `rounds`.
    attached: Option<(Digest, u64)>,
    dimension: usize,
    /// Its banks, with those that `setup` enrolls.
    banks: BTreeSet<BankId>,
    /// What must be ordered before the next query.
    setup: Vec<Operation>,
}

/// Returns the model of a task for queries. Only its `dimension` matters.
pub fn create_query_model(dimension: usize) -> Result<(Model, OptimizerState), Error> {
    if !(1..=MAX_DIMENSION).contains(&dimension) {
        return Err(refuse(format!(
            "the dimension is {dimension}; expected 1 to {MAX_DIMENSION}"
        )));
    }
    Ok((
        Model::from_flat(&vec![MODEL_WEIGHT; dimension])?,
        OptimizerState::default(),
    ))
}

/// Every 16-bit vector is within these bounds. A step is at most 1e-30, which leaves [`MODEL_WEIGHT`] unchanged.
fn create_training_settings() -> TrainingSettings {
    let l2_bound = u64::from(MAX_COORDINATE_BOUND) * MAX_DIMENSION.isqrt() as u64;
    TrainingSettings {
        learning_rate: Some(1e-30),
        ..TrainingSettings::from_integer_bounds(MAX_COORDINATE_BOUND, l2_bound)
    }
}

fn refuse(message: String) -> Error {
    Error::Query(QueryError(message))
}

impl Operator {
    /// Returns the task `name` for queries. It orders nothing.
    pub async fn open_query_task(
        &self,
        name: &str,
        options: QueryTaskOptions,
    ) -> Result<QueryTask, Error> {
        let (operator, ordered) = match self.select_task(name).await {
            Err(Error::UnknownTask { .. }) => {
                let task = self.derive_new_task(name).await?;
                (Self(self.0.get_cluster().to_task(task)?), None)
            }
            result => {
                let operator = result?;
                let ordered = operator.get_ordered_state().await?;
                (operator, Some(ordered))
            }
        };
        let mut setup = Vec::from_iter(ordered.is_none().then_some(Operation::CreateTask));
        // The model is ordered last, so a task without one is set up again.
        let loaded = (ordered.as_ref()).and_then(|it| Some((it, it.initial_model?.1 as usize)));
        let mut settings = RoundSettings {
            early_close: true,
            retained_rounds: RETAINED_RESULT_COUNT,
            training: create_training_settings(),
            ..RoundSettings::default()
        };
        let tree_dimension = options
            .trees
            .as_ref()
            .map(Query::count_coordinates)
            .transpose()?;
        let dimension = (options
            .dimension
            .or(loaded.map(|it| it.1))
            .or(tree_dimension))
        .unwrap_or(DEFAULT_DIMENSION);
        let is_foreign = |(it, _): (&OrderedState, _)| it.settings.training != settings.training;
        if operator.0.get_task().is_none() || loaded.is_some_and(is_foreign) {
            return Err(refuse(format!(
                "the task {name:?} has the [training] settings of a model, and asks no query"
            )));
        }
        if let Some((ordered, found)) = loaded {
            if found != dimension {
                return Err(refuse(format!(
                    "the task {name:?} has the dimension {found}, which cannot change; name a new task"
                )));
            }
            if ordered.chain.find_sizes().is_some() {
                return Err(refuse(format!(
                    "the task {name:?} has sizes, so no bank would answer; run `proofgate operator remove-sizes --task {name}`"
                )));
            }
            settings = ordered.settings.clone();
        }
        let named_count = options.banks.as_ref().map(Vec::len);
        let mut banks = match options.banks {
            None if loaded.is_none() => Vec::from_iter(
                self.to_cluster()
                    .get_administration()
                    .await?
                    .roster
                    .list_keys(),
            ),
            banks => banks.unwrap_or_default(),
        };
        if let Some(ordered) = &ordered {
            banks.retain(|(bank, _)| !ordered.roster.banks.contains_key(bank));
        }
        if options.trees.is_some() {
            let bank_count = banks.len() + ordered.as_ref().map_or(0, |it| it.roster.banks.len());
            if named_count.is_some_and(|it| it != bank_count) {
                return Err(refuse(format!(
                    "the task {name:?} has banks that the list lacks, and trees need all of a task's banks; name a new task"
                )));
            }
            settings.min_participants = Some(bank_count as u32);
            settings.retained_rounds = Trees::MAX_ROUND_COUNT;
        }
        settings.duration = options.duration.unwrap_or(settings.duration);
        self.check_settings(&settings)?;
        if loaded.is_none_or(|(ordered, _)| ordered.settings != settings) {
            setup.push(Operation::Configure(settings));
        }
        let orders = ordered.iter().flat_map(|it| it.chain.get_orders());
        let queries =
            Vec::from_iter(orders.filter_map(|it| find_attached_query(&it.statement.operation)));
        let mut roster = BTreeSet::from_iter(banks.iter().map(|it| it.0));
        if !roster.is_empty() {
            let earlier = queries.iter().filter_map(|it| Query::from_json(it.0).ok());
            self.check_readers(earlier.collect(), &roster).await?;
        }
        roster.extend(ordered.iter().flat_map(|it| it.roster.banks.keys()));
        setup.extend((!banks.is_empty()).then_some(Operation::Enroll(banks)));
        if loaded.is_none() {
            let (model, optimizer_state) = create_query_model(dimension)?;
            setup.push(Operation::from_model(&model, &optimizer_state)?);
        }
        let rounds = Vec::from_iter(
            queries
                .iter()
                .map(|&(json, round)| (Digest::compute(json), round)),
        );
        Ok(QueryTask {
            operator,
            attached: rounds.last().copied(),
            rounds: rounds.into_iter().collect(),
            dimension,
            banks: roster,
            setup,
        })
    }

    /// Checks that `banks` are members of each task whose model one of `queries` evaluates. A task's banks read all of its
    /// queries and results, and a further task is private.
    async fn check_readers(
        &self,
        queries: Vec<Query>,
        banks: &BTreeSet<BankId>,
    ) -> Result<(), Error> {
        let names = queries.into_iter().filter_map(|it| match it.subject {
            Subject::Evaluation(evaluation) => Some(evaluation.task),
            _ => None,
        });
        for name in BTreeSet::from_iter(names) {
            let roster = self
                .select_task(&name)
                .await?
                .get_administration()
                .await?
                .roster;
            if let Some(bank) = banks.iter().find(|it| !roster.banks.contains_key(it)) {
                let members = Vec::from_iter(roster.banks.keys().map(BankId::to_string)).join(",");
                return Err(refuse(format!(
                    "bank {bank} is no member of the task {name:?}, but would read its evaluation. That needs its own task for queries, as with `--query-task {name}-queries --banks {members}`"
                )));
            }
        }
        Ok(())
    }
}

impl QueryTask {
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

    /// Returns the round that asks or has asked `query`.
    pub async fn find_round(&self, query: &Query) -> Result<Option<u64>, Error> {
        let session = &self.operator.0;
        let Some(&round) = self.rounds.get(&Digest::compute(&query.to_json())) else {
            return Ok(None);
        };
        let (next_round, is_ordered) = self.find_next_round().await?;
        if round >= next_round {
            return Ok((round == next_round && is_ordered).then_some(round));
        }
        let announcement = session.get_announcement(round).await.map_err(|error| {
            refuse(format!("round {round} has asked this query, but {error}. Read its audit bundle, or ask again under another name"))
        })?;
        let asked = session.fetch_query(&announcement.statement).await?;
        Ok((asked.as_ref() == Some(query)).then_some(round))
    }

    /// Returns the round that would ask `query`, and the operations for that.
    pub async fn plan_query(&self, query: &Query) -> Result<(u64, Vec<Operation>), Error> {
        query.check_dimension(self.dimension)?;
        self.operator
            .check_readers(vec![query.clone()], &self.banks)
            .await?;
        let (round, is_ordered) = self.find_next_round().await?;
        if is_ordered {
            return Err(refuse(format!(
                "round {round} of the task is already ordered to open; wait until it has, or run `proofgate operator pause` with its --task"
            )));
        }
        let attachment = create_attachment(query, round);
        (attachment.validate(Default::default())).map_err(|error| refuse(error.to_string()))?;
        let own = [
            Operation::Attach(attachment),
            Operation::Resume {
                round_limit: Some(query.count_rounds()),
            },
        ];
        let operations = self.setup.iter().cloned().chain(own);
        let task = self.operator.0.get_task();
        Ok((round, operations.map(|it| it.to_task(task)).collect()))
    }

    /// Orders the rounds that ask `query`, and returns the number of the first.
    pub async fn ask_query(&mut self, query: &Query) -> Result<u64, Error> {
        let (round, operations) = self.plan_query(query).await?;
        let find_files =
            |_| create_query_model(self.dimension).map(|it| get_model_files(&it.0, &it.1));
        for operation in operations {
            (self
                .operator
                .to_cluster()
                .operate_with_files(operation, find_files))
            .await?;
        }
        self.setup.clear();
        self.attached = Some((Digest::compute(&query.to_json()), round));
        self.rounds.extend(self.attached);
        Ok(round)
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
                    (_, false)
                        if self.attached
                            != Some((Digest::compute(&query.to_json()), first_round)) =>
                    {
                        return Err(refuse(format!(
                            "another query has ended the training of round {first_round}"
                        )));
                    }
                    (round, false) => {
                        let operation = Operation::Resume {
                            round_limit: Some(remaining_count),
                        };
                        let operation = operation.to_task(self.operator.0.get_task());
                        self.operator.to_cluster().operate(operation).await?;
                        round + remaining_count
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
