//! Reads the query of a round, and its result.
//!
//! A query is two attached settings: its JSON, and the number of the one round that asks it.

use proofgate_core::{
    Announcement, Consortium, Digest, Publication, RoundResult, Statement,
    state::{AttachmentChange, Operation},
};
use proofgate_model::MAX_COORDINATE_BOUND;
use proofgate_proof::Aggregate;
use proofgate_query::{Query, QueryError, QueryResult};

use crate::{
    Error, Session, SettingValue, attachments::follow_whole_chain, audit::AuditBundle,
    run_computation, session::ChainPosition,
};

/// The task that asks queries, unless another is named.
pub const QUERY_TASK_NAME: &str = "queries";

const QUERY_SETTING: &str = "query";
const ROUND_SETTING: &str = "query_round";

/// Returns the change that makes `round` ask `query`.
pub(crate) fn create_attachment(query: &Query, round: u64) -> AttachmentChange {
    let text = String::from_utf8(query.to_json()).expect("JSON is UTF-8");
    let settings = [
        (QUERY_SETTING, SettingValue::Text(text)),
        (ROUND_SETTING, SettingValue::Integer(round as i64)),
    ];
    AttachmentChange {
        settings: (settings.map(|(name, value)| (name.into(), Some(value)))).into(),
        ..AttachmentChange::default()
    }
}

/// Returns the digest of the query that `operation` attaches, and its round.
pub(crate) fn find_attached_query(operation: &Operation) -> Option<(Digest, u64)> {
    let Operation::Attach(AttachmentChange { settings, .. }) = operation else {
        return None;
    };
    match (settings.get(QUERY_SETTING)?, settings.get(ROUND_SETTING)?) {
        (Some(SettingValue::Text(text)), Some(SettingValue::Integer(round))) => Some((
            Digest::compute(text.as_bytes()),
            u64::try_from(*round).ok()?,
        )),
        _ => None,
    }
}

/// Returns the query of `announcement`, whose orders have led to `position`.
fn read_query(
    position: &ChainPosition,
    announcement: &Announcement,
) -> Result<Option<Query>, QueryError> {
    let (settings, round) = (&position.attachments.settings, announcement.round);
    let is_asked = settings.get(ROUND_SETTING) == Some(&SettingValue::Integer(round as i64));
    let Some(SettingValue::Text(text)) = settings.get(QUERY_SETTING).filter(|_| is_asked) else {
        return Ok(None);
    };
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
    Query::from_json(text.as_bytes()).map(Some)
}

fn decode_result(
    query: Query,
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
        Ok(read_query(
            &self.fetch_chain_position(announcement).await?,
            announcement,
        )?)
    }

    /// Waits for the end of `round`, and returns the result of its query from the certified sum.
    pub async fn await_query_result(&self, round: u64) -> Result<QueryResult, Error> {
        let ended = self.await_certificate(round, None, None).await?;
        let certificate = &ended.certificate.statement;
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
        let query = self.fetch_query(&announcement.statement).await?;
        let query =
            query.ok_or_else(|| Error::NotFound(format!("round {round} asked no query")))?;
        run_computation(move || {
            decode_result(query, &announcement.statement, &publication, &aggregate)
        })
        .await
    }
}
