//! Answers every round of a training of trees, as long as its banks and this bank's records stay the same.

use std::collections::BTreeMap;

use proofgate_core::{Announcement, DEFAULT_TASK_NAME, Digest, RoundResult, TaskId, encoding};
use proofgate_proto::bank::GetOutcomes;
use proofgate_query::{QueryError, Records, TreeTraining};

use super::{Bank, QueryRound, stopped_trainings::has_no_sum};
use crate::{
    Error, Ledger, LedgerEntry, TrainingProgress,
    failover::Schedule,
    ledger::{Charge, compute_banks_digest},
    run_blocking, run_computation,
};

impl QueryRound {
    /// Returns what all of `training` costs over the records with `records_digest`, if this round may continue it.
    ///
    /// A child's histogram is a part of its parent's, and successive trees have similar ones. So two sums over different
    /// sets of banks would reveal the banks in which those differ.
    fn create_charge(
        &self,
        training: &TreeTraining,
        records_digest: Digest,
        task_name: &str,
    ) -> Result<Charge, QueryError> {
        let Announcement {
            cluster_id,
            round,
            bank_count,
            min_participants,
            ..
        } = self.round.announcement.statement;
        let asked = &self.asked;
        training.check_round(round, &asked.query, asked.first_round)?;
        // A higher value would lower this bank's share of the noise, which later rounds may repeat.
        if min_participants != bank_count.max(asked.banks.len() as u32) {
            return Err(QueryError(format!(
                "round {round} has min_participants {min_participants}, but trees need all {bank_count} banks in every sum"
            )));
        }
        let banks = compute_banks_digest(&asked.banks);
        let scope = (cluster_id, banks, records_digest);
        Ok(Charge {
            entry: LedgerEntry {
                query: Digest::compute(&asked.query.to_json()),
                kind: asked.query.get_kind(),
                rho: asked.query.rho,
                round: asked.first_round,
                announcement: Digest::compute(&encoding::encode(&scope)),
                banks: Some(banks),
                progress: Some(TrainingProgress {
                    task_name: task_name.into(),
                    task_id: TaskId::from_cluster_id(cluster_id),
                    last_round: round,
                    reserved_rho: 0.0,
                }),
            },
            required_rho: asked.query.rho,
            max_records: asked.query.max_records,
            banks: asked.banks.clone(),
        })
    }
}

impl Bank {
    /// Returns whether a majority of the coordinators says that `round` has no submission of this bank.
    async fn has_no_submission(&self, round: u64) -> Result<bool, Error> {
        fn is_empty<T, E>(outcomes: &Result<Vec<T>, E>) -> bool {
            outcomes.as_ref().is_ok_and(Vec::is_empty)
        }
        let answers = self.0.session.collect_agreeing(
            GetOutcomes { round },
            Schedule::IMMEDIATE,
            |_, _| Ok(()),
            |first, second| is_empty(first) == is_empty(second),
        );
        Ok(is_empty(&answers.await?[0]))
    }

    /// Returns whether this bank may answer `asked`, and `false` if that round may have an answer that its ledger lacks.
    ///
    /// The other banks repeat their noise within a level, and only the ledger keeps this bank to the same records. Without
    /// its entry, this fails if an aborted round of the level may have revealed a sum with an earlier answer.
    async fn check_lost_answers(&self, asked: &QueryRound, query: Digest) -> Result<bool, Error> {
        let (session, number) = (&self.0.session, asked.round.get_number());
        let has_entry = async || {
            let entries = self.list_ledger_entries().await?;
            Ok::<_, Error>(entries.iter().any(|it| it.query == query))
        };
        if asked.asked.query.rho.is_none() || has_entry().await? {
            return Ok(true);
        }
        for round in (asked.asked.first_round..number).rev() {
            let ended = session.await_certificate(round, None, None).await?;
            let result = &ended.certificate.statement.result;
            if let RoundResult::Published(_) = result {
                break;
            }
            if has_no_sum(session, round, result).await || self.has_no_submission(round).await? {
                continue;
            }
            let announcement = session.get_announcement(round).await?;
            let position = session
                .fetch_chain_position(&announcement.statement)
                .await?;
            if position.rotation_count != asked.asked.rotation_count {
                break;
            }
            return Err(Error::Query(QueryError(format!(
                "the aborted round {round} may have summed an answer of this bank, but its state_directory has no record of the training. Another answer would reveal any change of its records. Restore that directory, or have the admins run `proofgate operator rotate-key` for this bank, after which all banks draw new noise"
            ))));
        }
        // Another process of this bank writes the ledger before it submits.
        Ok(self.has_no_submission(number).await? || has_entry().await?)
    }

    /// Answers the round `asked` and all later ones of its training from `columns`, and returns the finished training.
    /// After a crash, a new call continues it. With [`Error::Query`], the open round got no answer.
    pub async fn train_trees(
        &self,
        asked: &QueryRound,
        columns: BTreeMap<String, Vec<f64>>,
    ) -> Result<TreeTraining, Error> {
        let (session, mut asked) = (&self.0.session, asked.clone());
        let mut training = TreeTraining::new(&asked.asked.query, asked.asked.first_round)?;
        let start = training.clone();
        let (mut records, records_digest) = run_computation(move || {
            let records = Records::new(&start, &columns)?;
            let digest = Digest::compute(records.as_bytes());
            Ok::<_, QueryError>((records, digest))
        })
        .await?;
        Box::pin(self.release_bank_sets(compute_banks_digest(&asked.asked.banks))).await?;
        let task_name = session.get_task().map_or(DEFAULT_TASK_NAME, |it| &it.name);
        let mut answer_path = None;
        loop {
            let number = asked.round.get_number();
            while training.get_next_round() < number && training.count_remaining_rounds() > 0 {
                training = session.follow_training(training).await?;
            }
            if training.count_remaining_rounds() == 0 {
                if let Some(path) = answer_path {
                    // A training without noise has no such file, and one that stays is never read.
                    _ = run_blocking(move || std::fs::remove_file(path)).await;
                }
                return Ok(training);
            }
            let charge = asked.create_charge(&training, records_digest, task_name)?;
            if !Box::pin(self.check_lost_answers(&asked, charge.entry.query)).await? {
                tracing::warn!(
                    round = number,
                    "the round has an answer that this bank's ledger lacks, and gets no other"
                );
                training = session.follow_training(training).await?;
                if training.count_remaining_rounds() > 0 {
                    asked = Box::pin(self.await_query(number + 1)).await?;
                }
                continue;
            }
            let values;
            let announcement = asked.round.announcement.clone();
            Box::pin(self.release_reservations(charge.entry.query, &announcement.statement))
                .await?;
            (training, records, values) = run_computation(move || {
                let Announcement {
                    min_participants,
                    plan,
                    ..
                } = &announcement.statement;
                let values = records.encode_level(&training, *min_participants, plan.dimension);
                (training, records, values)
            })
            .await;
            let LedgerEntry {
                query,
                round,
                announcement: scope,
                ..
            } = charge.entry;
            let key = Digest::compute(&encoding::encode(&(query, round, scope)));
            let path = session.get_directory().join(format!("level-{key}.bin"));
            answer_path = Some(path.clone());
            let (bank, level_count) = (self.clone(), asked.asked.query.count_rounds());
            let level = [level_count - training.count_remaining_rounds(), level_count];
            let rotation_count = asked.asked.rotation_count;
            let mut values = run_blocking(move || {
                Ledger::new(&bank.0.session).charge_level(
                    &bank.0.policy,
                    charge,
                    level,
                    rotation_count,
                    &path,
                    values?,
                )
            })
            .await?;
            values.resize(asked.round.announcement.statement.plan.dimension, 0);
            match Box::pin(self.submit_answer(&asked.round, values)).await {
                // The round is then aborted, and the next one asks again.
                Err(Error::Refused(refusal)) => {
                    tracing::warn!(round = number, %refusal, "the answer was refused")
                }
                result => drop(result?),
            }
            Box::pin(self.await_round_result(&asked.round)).await?;
            training = session.follow_training(training).await?;
            if training.count_remaining_rounds() > 0 {
                asked = Box::pin(self.await_query(number + 1)).await?;
            }
        }
    }
}
