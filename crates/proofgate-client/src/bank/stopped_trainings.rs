//! Releases what a stopped training of trees holds in the ledger: its reserved budget, and its set of banks.

use proofgate_core::{AbortReason, Announcement, Digest, RoundResult, state::Operation};
use proofgate_proto::bank::{ListOrders, TaskPhase};
use tokio::time::timeout;

use super::Bank;
use crate::{
    Error, Ledger, LedgerEntry, Session, TrainingProgress, failover::Schedule,
    query_attachment::AttachedQuery, refusal::CALL_TIMEOUT, run_blocking,
};

/// Returns whether the ended `round` with `result` has revealed no sum.
pub(super) async fn has_no_sum(session: &Session, round: u64, result: &RoundResult) -> bool {
    match result {
        RoundResult::Published(_) => false,
        // No majority signs this reason after a seal.
        RoundResult::Aborted(AbortReason::TooFewParticipants { .. }) => true,
        RoundResult::Aborted(_) => session.is_unsealed(round).await,
    }
}

/// Returns whether the orders of `task` end with a pause, or have a later query than that of `first_round`. A false
/// answer can only release or keep a reservation, so the orders are not verified.
async fn is_paused_by_order(task: &Session, first_round: u64) -> Result<bool, Error> {
    let orders =
        task.call_coordinators(ListOrders::default(), Schedule::LARGE_RESPONSE, |_| Ok(()));
    let mut is_resumed = false;
    for order in orders.await?.into_iter().rev() {
        let order = order.to_view(task.get_consortium().task);
        let operation = &order.statement.operation;
        if let Some(attached) = AttachedQuery::from_operation(operation) {
            return Ok(attached.first_round != first_round);
        }
        if matches!(operation, Operation::Pause) && !is_resumed {
            return Ok(true);
        }
        is_resumed |= operation.opens_rounds();
    }
    Ok(false)
}

impl Bank {
    pub(super) async fn list_ledger_entries(&self) -> Result<Vec<LedgerEntry>, Error> {
        let ledger = Ledger::new(&self.0.session);
        Ok(run_blocking(move || ledger.list_entries()).await?)
    }

    async fn modify_ledger_entry(
        &self,
        expected: LedgerEntry,
        modify: fn(&mut LedgerEntry),
    ) -> Result<(), Error> {
        let ledger = Ledger::new(&self.0.session);
        Ok(run_blocking(move || ledger.modify_entry(&expected, modify)).await?)
    }

    /// Returns the session of the task of `progress`, unless this cluster has no such task for this bank.
    async fn find_training_task(
        &self,
        progress: &TrainingProgress,
    ) -> Result<Option<Session>, Error> {
        match self.0.session.select_task(&progress.task_name).await {
            Ok(task) => {
                Ok(Some(task).filter(|it| it.get_consortium().get_task_id() == progress.task_id))
            }
            Err(Error::UnknownTask { .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Returns whether the training of `entry` with `progress` has stopped, given that the round of `announcement` asks another query.
    async fn has_training_stopped(
        &self,
        entry: &LedgerEntry,
        progress: &TrainingProgress,
        announcement: &Announcement,
    ) -> Result<bool, Error> {
        if announcement.get_round_id().task == progress.task_id {
            return Ok(announcement.round > progress.last_round);
        }
        let Some(task) = self.find_training_task(progress).await? else {
            return Ok(true);
        };
        let summary = task.get_cluster().find_task(&progress.task_name).await?;
        match summary.phase {
            TaskPhase::Running => {}
            // A task also pauses when aborts have used up its ordered rounds, which does not stop its training.
            TaskPhase::Paused => return is_paused_by_order(&task, entry.round).await,
            TaskPhase::Finishing | TaskPhase::Finished => return Ok(true),
        }
        let Some(current) = task.get_round().await?.current else {
            return Ok(false);
        };
        let asked = task.fetch_query(&current.announcement.statement).await?;
        Ok(asked.is_none_or(|it| Digest::compute(&it.to_json()) != entry.query))
    }

    /// Releases the reserved budget of each stopped training other than `query`, which the round of `announcement` asks.
    /// A training whose task does not answer keeps its reservation.
    pub(super) async fn release_reservations(
        &self,
        query: Digest,
        announcement: &Announcement,
    ) -> Result<(), Error> {
        for entry in self.list_ledger_entries().await? {
            if let Some(progress) = entry.get_reservation().filter(|_| entry.query != query)
                && let check = Box::pin(self.has_training_stopped(&entry, progress, announcement))
                && let Ok(Ok(true)) = timeout(CALL_TIMEOUT, check).await
            {
                let release = |entry: &mut LedgerEntry| {
                    (entry.progress.iter_mut()).for_each(|it| it.reserved_rho = 0.0);
                };
                self.modify_ledger_entry(entry, release).await?;
            }
        }
        Ok(())
    }

    /// Returns whether every round that this bank has answered for the training of `entry` has ended without a sum.
    async fn has_training_no_sum(&self, entry: &LedgerEntry) -> Result<bool, Error> {
        let Some(progress) = &entry.progress else {
            return Ok(false);
        };
        let Some(task) = self.find_training_task(progress).await? else {
            return Ok(false);
        };
        let last_round = progress.last_round;
        let info = task.get_round_after_abort(Some(last_round)).await?;
        if (info.latest_certificate).is_none_or(|it| it.statement.round < last_round) {
            return Ok(false);
        }
        for certificate in task.list_certificates(entry.round, last_round).await? {
            let certificate = &certificate.statement;
            if !has_no_sum(&task, certificate.round, &certificate.result).await {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Removes the set of banks from the latest trainings that differ from `banks` and have revealed no sum. The ledger
    /// then compares a new training with the one before them, and checks them again if they continue.
    pub(super) async fn release_bank_sets(&self, banks: Digest) -> Result<(), Error> {
        let entries = self.list_ledger_entries().await?;
        for entry in entries.into_iter().rev().filter(|it| it.banks.is_some()) {
            if entry.banks == Some(banks) || !Box::pin(self.has_training_no_sum(&entry)).await? {
                break;
            }
            self.modify_ledger_entry(entry, |it| it.banks = None)
                .await?;
        }
        Ok(())
    }
}
