//! Answers queries: once each, within the bank's policy, and only after its ledger has them.

use std::time::Duration;

use proofgate_query::{Answer, Query, QueryError, Subject};

use super::Bank;
use crate::{
    Accepted, Error, Ledger, PromotedModel, QUERY_TASK_NAME, Round, TREE_TASK_NAME, ledger::Charge,
    queries::AskedQuery, run_blocking, run_computation,
};

const TASK_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// A round that asks a query.
#[derive(Clone, Debug)]
pub struct QueryRound {
    pub(super) round: Round,
    pub(super) asked: AskedQuery,
}

impl QueryRound {
    /// Returns the round, for its number and its deadline.
    pub fn get_round(&self) -> &Round {
        &self.round
    }

    /// Returns the query, which the admins have signed.
    pub fn get_query(&self) -> &Query {
        &self.asked.query
    }
}

impl Bank {
    /// Does the same as [`Self::select_task`], but waits for [`QUERY_TASK_NAME`] and [`TREE_TASK_NAME`], which their first query creates.
    pub async fn await_query_task(&self, name: &str) -> Result<Self, Error> {
        let session = &self.0.session;
        let wait = async {
            for attempt_index in 0_u64.. {
                match self.select_task(name).await {
                    Err(error @ Error::UnknownTask { .. })
                        if [QUERY_TASK_NAME, TREE_TASK_NAME].contains(&name) =>
                    {
                        if attempt_index == 0 {
                            tracing::warn!("waiting for the first query: {error}");
                        }
                        session.record_cause(error.to_string());
                    }
                    result => return result,
                }
                tokio::time::sleep(TASK_POLL_INTERVAL).await;
            }
            unreachable!("the range has no end")
        };
        (session.run_with_timeout("round", session.0.timeouts.round, wait)).await
    }

    /// Waits for an open round of this bank's task, numbered at least `min_round`, that asks a query and has no answer of
    /// this bank. An answer that is unfinished, even from a process that crashed, is completed first.
    pub async fn await_query(&self, mut min_round: u64) -> Result<QueryRound, Error> {
        loop {
            let answered_round = self.list_saved_rounds().await.pop().unwrap_or(0);
            let round = self.await_round(min_round.max(answered_round + 1)).await?;
            min_round = round.get_number() + 1;
            match self
                .0
                .session
                .fetch_open_query(&round.announcement.statement)
                .await
            {
                Ok(Some(asked)) => return Ok(QueryRound { round, asked }),
                Ok(None) => {}
                Err(Error::Query(error)) => {
                    tracing::warn!(round = round.get_number(), %error, "the query is skipped")
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Downloads the promoted model that an evaluation names.
    pub async fn fetch_evaluated_model(&self, asked: &QueryRound) -> Result<PromotedModel, Error> {
        let Subject::Evaluation(evaluation) = &asked.get_query().subject else {
            let kind = asked.get_query().get_kind();
            return Err(QueryError(format!("a \"{kind}\" query names no model")).into());
        };
        let session = self.0.session.select_task(&evaluation.task).await?;
        let promoted = session.get_promoted_model(&evaluation.tag).await?;
        let found = promoted
            .promotion
            .record
            .statement
            .promotion
            .state
            .model
            .hash;
        if found.to_string() != evaluation.model_hash {
            return Err(Error::Query(QueryError(format!(
                "the query evaluates model {:?}, but the tag {:?} now names {found}",
                evaluation.model_hash, evaluation.tag
            ))));
        }
        Ok(promoted)
    }

    /// Adds this bank's noise to `answer`, charges the query to its ledger, and sends the result like an update. With
    /// [`Error::Query`], nothing was charged or sent. A repeated call sends the first answer, and ignores its own.
    pub async fn answer_query(
        &self,
        asked: &QueryRound,
        answer: Answer,
    ) -> Result<Accepted, Error> {
        let number = asked.round.get_number();
        if let Some(accepted) = self.load_receipt(number).await? {
            tracing::warn!(
                round = number,
                "this bank has already answered; the first answer stays"
            );
            return Ok(accepted);
        }
        if let Some(prepared) = self.load_submission(number).await? {
            return self.send(&prepared).await;
        }
        let announcement = &asked.round.announcement.statement;
        let charge = Charge::from_round(asked.get_query(), announcement);
        Box::pin(self.release_reservations(charge.entry.query, announcement)).await?;
        let (bank, query) = (self.clone(), asked.clone());
        let (values, charge) = run_computation(move || {
            let (announcement, query) = (&query.round.announcement.statement, query.get_query());
            Ledger::new(&bank.0.session).check_charge(&bank.0.policy, charge.clone())?;
            let values = query.encode(
                &answer,
                announcement.min_participants,
                announcement.plan.dimension,
            )?;
            Ok::<_, Error>((values, charge))
        })
        .await?;
        let bank = self.clone();
        run_blocking(move || Ledger::new(&bank.0.session).add_charge(&bank.0.policy, charge))
            .await?;
        self.submit_answer(&asked.round, values).await
    }

    pub(super) async fn submit_answer(
        &self,
        round: &Round,
        values: Vec<i16>,
    ) -> Result<Accepted, Error> {
        self.send(&self.prepare_update(round, values.into(), false).await?)
            .await
    }
}
