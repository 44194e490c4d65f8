//! Reads the query of a round, and its result.

use std::{collections::BTreeSet, sync::Arc};

use proofgate_core::{Announcement, BankId, Consortium, Publication, RoundResult, Statement};
use proofgate_model::MAX_COORDINATE_BOUND;
use proofgate_proof::Aggregate;
use proofgate_query::{Query, QueryError, QueryResult, TreeTraining};

use crate::{
    CertifiedRound, Error, Session, attachments::follow_whole_chain, audit::AuditBundle,
    query_attachment::AttachedQuery, run_computation, session::ChainPosition,
};

/// The task that asks queries, unless another is named.
pub const QUERY_TASK_NAME: &str = "queries";
/// The task that trains trees, unless another is named.
pub const TREE_TASK_NAME: &str = "trees";

/// The query of a round.
#[derive(Clone, Debug)]
pub(crate) struct AskedQuery {
    pub query: Query,
    pub first_round: u64,
    /// The roster of the round.
    pub banks: Arc<BTreeSet<BankId>>,
    /// It changes with any key of the roster.
    pub rotation_count: u64,
}

/// Returns the query of `announcement`, whose orders have led to `position`.
fn read_query(
    position: &ChainPosition,
    announcement: &Announcement,
) -> Result<Option<AskedQuery>, QueryError> {
    let Some(attached) = AttachedQuery::from_attachments(&position.attachments) else {
        return Ok(None);
    };
    let (round, first_round) = (announcement.round, attached.first_round);
    let query = attached.read_query(&position.attachments);
    let has_more_rounds = query.as_ref().is_ok_and(|it| it.count_rounds() > 1);
    if round < first_round || (round > first_round && !has_more_rounds) {
        return Ok(None);
    }
    // A weight would multiply a bank's records, and not the noise of the others.
    if position.has_sizes {
        return Err(QueryError(format!(
            "round {round} has sizes, which a query must not have"
        )));
    }
    // A report, or a proof that can fail, would reveal the norm of one bank's digits.
    let plan = &announcement.plan;
    let max_squared_norm = u64::from(MAX_COORDINATE_BOUND)
        .pow(2)
        .saturating_mul(plan.dimension as u64);
    if plan.coordinate_bound != MAX_COORDINATE_BOUND
        || plan.squared_norm_bound < max_squared_norm
        || plan.report.is_some()
        || plan.statistics.is_some()
    {
        return Err(QueryError(format!(
            "round {round} lacks the [training] settings of a task for queries"
        )));
    }
    Ok(Some(AskedQuery {
        query: query?,
        first_round,
        banks: position.banks.clone(),
        rotation_count: position.rotation_count,
    }))
}

fn decode_result(
    AskedQuery {
        query, first_round, ..
    }: AskedQuery,
    announcement: &Announcement,
    publication: &Publication,
    aggregate: &[u8],
) -> Result<QueryResult, Error> {
    let context = (announcement.to_context()).map_err(|it| Error::Inconsistent(it.to_string()))?;
    let aggregate = Aggregate::decode(&context.parameters, aggregate)
        .map_err(|error| Error::Inconsistent(error.to_string()))?;
    let participant_count = publication.participant_count;
    Ok(QueryResult {
        totals: query.decode(
            aggregate.get_values(),
            announcement.min_participants,
            participant_count,
        )?,
        query,
        round: announcement.round,
        first_round,
        participant_count,
    })
}

/// Returns the result of the query that the round of `bundle` has published, if any. The bundle must have passed
/// [`audit::verify`](crate::audit::verify).
pub fn read_query_result(
    consortium: &Consortium,
    bundle: &AuditBundle,
) -> Result<Option<QueryResult>, Error> {
    let announcement = &bundle.announcement.statement;
    let consortium = &consortium.to_task(announcement.get_round_id().task);
    let find_parts = || {
        Some((
            follow_whole_chain(consortium, &bundle.orders, announcement.operator_chain?)?,
            bundle.certificates.last()?.statement.get_publication()?,
            &bundle.publication.as_ref()?.aggregate,
        ))
    };
    let Some((position, publication, aggregate)) = find_parts() else {
        return Ok(None);
    };
    (read_query(&position, announcement)?)
        .map(|query| decode_result(query, announcement, publication, aggregate))
        .transpose()
}

impl Session {
    /// Returns the query that the round of the verified `announcement` asks, if any.
    pub async fn fetch_query(&self, announcement: &Announcement) -> Result<Option<Query>, Error> {
        Ok(self
            .fetch_open_query(announcement)
            .await?
            .map(|it| it.query))
    }

    /// Does the same as [`Self::fetch_asked_query`], but leaves out a training that has ended before this round. An
    /// operator can open more rounds than a training needs.
    pub(crate) async fn fetch_open_query(
        &self,
        announcement: &Announcement,
    ) -> Result<Option<AskedQuery>, Error> {
        let Some(asked) = self.fetch_asked_query(announcement).await? else {
            return Ok(None);
        };
        let (first_round, last_round) = (asked.first_round, announcement.round - 1);
        let has_ended = self.has_query_ended(&asked.query, first_round, last_round);
        Ok((!Box::pin(has_ended).await?).then_some(asked))
    }

    /// Returns whether the ended rounds from `first_round` to `last_round` have all sums of `query`.
    async fn has_query_ended(
        &self,
        query: &Query,
        first_round: u64,
        last_round: u64,
    ) -> Result<bool, Error> {
        if last_round + 1 < first_round + query.count_rounds() {
            return Ok(false);
        }
        let certificates = self.list_certificates(first_round, last_round).await?;
        let published = (certificates.iter()).filter_map(|it| it.statement.get_publication());
        Ok(published.count() as u64 >= query.count_rounds())
    }

    async fn fetch_asked_query(
        &self,
        announcement: &Announcement,
    ) -> Result<Option<AskedQuery>, Error> {
        Ok(read_query(
            &self.fetch_chain_position(announcement).await?,
            announcement,
        )?)
    }

    /// Waits for the end of `round`, and returns the result of its query from the certified sum.
    pub async fn await_query_result(&self, round: u64) -> Result<QueryResult, Error> {
        let ended = self.await_certificate(round, None, None).await?;
        self.fetch_query_result(&ended).await
    }

    /// Waits for the end of the next round of `training`, and returns the state after it.
    pub(crate) async fn follow_training(
        &self,
        mut training: TreeTraining,
    ) -> Result<TreeTraining, Error> {
        let round = training.get_next_round();
        let ended = Box::pin(self.await_certificate(round, None, None)).await?;
        if let RoundResult::Aborted(reason) = &ended.certificate.statement.result {
            tracing::warn!(
                "round {round} was aborted, and the next one repeats its level: {reason}"
            );
            training.apply_abort();
            return Ok(training);
        }
        let result = Box::pin(self.fetch_query_result(&ended)).await?;
        Ok(run_computation(move || training.apply_result(&result).map(|()| training)).await?)
    }

    async fn fetch_query_result(&self, ended: &CertifiedRound) -> Result<QueryResult, Error> {
        let certificate = &ended.certificate.statement;
        let round = certificate.round;
        let publication = match &certificate.result {
            RoundResult::Published(publication) => publication.clone(),
            RoundResult::Aborted(reason) => {
                return Err(Error::Query(QueryError(format!(
                    "round {round} has no result, because {reason}. A bank answers a query once, so ask it again under another name"
                ))));
            }
        };
        let (announcement, aggregate) = tokio::try_join!(
            self.get_announcement(round),
            self.download(&ended.sources, publication.aggregate)
        )?;
        if announcement.statement.compute_digest() != certificate.announcement {
            return Err(Error::Inconsistent(format!(
                "round {round} has two announcements"
            )));
        }
        let query = self.fetch_asked_query(&announcement.statement).await?;
        let query =
            query.ok_or_else(|| Error::NotFound(format!("round {round} asked no query")))?;
        run_computation(move || {
            decode_result(query, &announcement.statement, &publication, &aggregate)
        })
        .await
    }
}
