//! Loads and saves the records.

use std::{convert::Infallible, io, path::PathBuf};

use proofgate_core::{
    Statement, history::LedgerSummary, state::ClusterState, timeouts::RETRY_DELAY,
};

use super::{
    History,
    store::{RecordStore, SAVE_INTERVAL, write_changes},
};
use crate::node::{Node, run_blocking};

/// Stores the summaries of the rounds of `suspended`, the state before an eviction. The `restored` state after it has
/// no refusals. A round in which this coordinator has missed an acceptance is left to the others.
pub(crate) fn record_interrupted_rounds(
    node: &Node,
    suspended: &ClusterState,
    restored: &ClusterState,
) {
    let (directory, cluster_id) = (get_directory(node), node.consortium.cluster_id);
    let record = || {
        let mut store = RecordStore::load(&directory, cluster_id)?;
        for round in suspended.list_rounds() {
            let number = round.get_number();
            let Some(certificate) = restored.get_certificate(number).map(|it| &it.statement) else {
                continue;
            };
            let accepted_count = match certificate.get_publication() {
                Some(publication) => publication.participant_count,
                None => (restored.get_round(number)).map_or(0, |it| it.ledger.get_accepted_count()),
            };
            if certificate.announcement == round.announcement.statement.compute_digest()
                && round.ledger.get_accepted_count() >= accepted_count
                && store.get(number).is_none_or(|it| it.ledger.is_none())
                && !suspended.is_restored(round)
            {
                let ledger = LedgerSummary::from_interrupted(round, &suspended.roster, certificate);
                store.edit(number).ledger = Some(ledger);
            }
        }
        write_changes(&directory, &store.take_changes(cluster_id))
    };
    if let Err(error) = record() {
        report_disk_error(node, &error);
    }
}

impl History {
    pub(super) async fn load_records(&self) {
        let (directory, cluster_id) = (get_directory(&self.node), self.node.consortium.cluster_id);
        match run_blocking(move || RecordStore::load(&directory, cluster_id)).await {
            Ok(store) => *self.store.lock() = store,
            Err(error) => report_disk_error(&self.node, &error),
        }
    }

    pub(super) async fn save_records(&self) -> Infallible {
        let mut unsaved_rounds = self.store.lock().unsaved_rounds.subscribe();
        loop {
            tokio::time::sleep(SAVE_INTERVAL).await;
            _ = unsaved_rounds.wait_for(|rounds| !rounds.is_empty()).await;
            crate::failpoint::wait_while_armed("save_history").await;
            let (changes, revision) = {
                let (mut store, cluster_id) = (self.store.lock(), self.node.consortium.cluster_id);
                (store.take_changes(cluster_id), store.revision)
            };
            let directory = get_directory(&self.node);
            // After a failed write, the next start copies the record from the other coordinators.
            if let Err(error) = run_blocking(move || write_changes(&directory, &changes)).await {
                report_disk_error(&self.node, &error);
            }
            self.store.lock().saved_revision = revision;
        }
    }

    /// Waits until the records that `restore_records` has copied are saved, or `disk_error` is raised.
    pub async fn wait_until_saved(&self) {
        while self.store.lock().awaits_save() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

fn get_directory(node: &Node) -> PathBuf {
    node.config.data_directory.join("history")
}

fn report_disk_error(node: &Node, error: &io::Error) {
    let message = format!("cannot use {}: {error}", get_directory(node).display());
    node.monitor.raise_alarm("disk_error", message);
}
