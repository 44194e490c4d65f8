//! Sets up a task for queries, whose rounds sum integers and leave its model unchanged.

use std::{collections::BTreeSet, time::Duration};

use proofgate_core::{
    BankId, DEFAULT_TASK_NAME, PublicKey, RoundSettings,
    state::{Operation, OrderedState},
};
use proofgate_model::{MAX_COORDINATE_BOUND, Model, OptimizerState, TrainingSettings};
use proofgate_query::{Query, QueryError, QueryKind, Subject, Trees};

use super::{Operator, QueryTask};
use crate::{Error, query_attachment::AttachedQuery};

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

/// Returns the query that `operation` asks, unless it has separate cuts, which no evaluation has.
fn find_query(operation: &Operation) -> Option<Query> {
    AttachedQuery::from_operation(operation)?
        .read_query(&Default::default())
        .ok()
}

fn list_earlier_queries(ordered: &OrderedState) -> Vec<Query> {
    let orders = ordered.chain.get_orders().iter();
    orders
        .filter_map(|it| find_query(&it.statement.operation))
        .collect()
}

pub(super) fn refuse(message: String) -> Error {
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
        let mut banks = match options.banks.clone() {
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
        let mut roster = BTreeSet::from_iter(banks.iter().map(|it| it.0));
        if let Some(ordered) = ordered.as_ref().filter(|_| !roster.is_empty()) {
            self.check_readers(list_earlier_queries(ordered), &roster)
                .await?;
        }
        roster.extend(ordered.iter().flat_map(|it| it.roster.banks.keys()));
        setup.extend((!banks.is_empty()).then_some(Operation::Enroll(banks)));
        if loaded.is_none() {
            let (model, optimizer_state) = create_query_model(dimension)?;
            setup.push(Operation::from_model(&model, &optimizer_state)?);
        }
        Ok(QueryTask {
            operator,
            name: name.to_owned(),
            options,
            chain: ordered.map(|it| it.chain),
            dimension,
            banks: roster,
            setup,
        })
    }

    /// Fails if `operation` would show the evaluation of a task to a bank that is no member of it. It runs for the head
    /// at which the order is signed, so no enrollment or evaluation can come in between.
    pub(super) async fn check_disclosure(&self, operation: &Operation) -> Result<(), Error> {
        let (Some(task), operation) = operation.split_task() else {
            return Ok(());
        };
        let (queries, banks) = match (operation, find_query(operation)) {
            (Operation::Enroll(banks), _) => {
                let operator = self.to_task(task.clone())?;
                // Unlike the chain, the settings do not grow with the number of tasks.
                if operator.get_administration().await?.settings.training
                    != create_training_settings()
                {
                    return Ok(());
                }
                let queries = list_earlier_queries(&operator.get_ordered_state().await?);
                (queries, banks.iter().map(|it| it.0).collect())
            }
            (Operation::OpenRounds { .. }, Some(query))
                if query.get_kind() == QueryKind::Evaluation =>
            {
                let roster = self
                    .to_task(task.clone())?
                    .get_administration()
                    .await?
                    .roster;
                (vec![query], roster.banks.keys().copied().collect())
            }
            _ => return Ok(()),
        };
        self.check_readers(queries, &banks).await
    }

    /// Checks that `banks` are members of each task whose model one of `queries` evaluates. A task's banks read all of its
    /// queries and results, and a further task is private.
    pub(super) async fn check_readers(
        &self,
        queries: Vec<Query>,
        banks: &BTreeSet<BankId>,
    ) -> Result<(), Error> {
        let names = queries.into_iter().filter_map(|it| match it.subject {
            Subject::Evaluation(evaluation) => Some(evaluation.task),
            _ => None,
        });
        // Every bank is a member of the default task.
        for name in BTreeSet::from_iter(names.filter(|it| it != DEFAULT_TASK_NAME)) {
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
