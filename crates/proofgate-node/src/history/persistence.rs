//! Loads and saves the records.

use std::{convert::Infallible, io, path::PathBuf};

use super::{
    History,
    store::{RecordStore, SAVE_INTERVAL, write_changes},
};
use crate::node::run_blocking;

impl History {
    pub(super) async fn load_records(&self) {
        let (directory, cluster_id) = (self.get_directory(), self.node.consortium.cluster_id);
        match run_blocking(move || RecordStore::load(&directory, cluster_id)).await {
            Ok(store) => *self.store.lock() = store,
            Err(error) => self.report_disk_error(&error),
        }
    }

    pub(super) async fn save_records(&self) -> Infallible {
        let mut unsaved_rounds = self.store.lock().unsaved_rounds.subscribe();
        loop {
            tokio::time::sleep(SAVE_INTERVAL).await;
            _ = unsaved_rounds.wait_for(|rounds| !rounds.is_empty()).await;
            let changes = (self.store.lock()).take_changes(self.node.consortium.cluster_id);
            let directory = self.get_directory();
            // After a failed write, the next start copies the record from the other coordinators.
            if let Err(error) = run_blocking(move || write_changes(&directory, &changes)).await {
                self.report_disk_error(&error);
            }
        }
    }

    fn get_directory(&self) -> PathBuf {
        self.node.config.data_directory.join("history")
    }

    fn report_disk_error(&self, error: &io::Error) {
        let message = format!("cannot use {}: {error}", self.get_directory().display());
        self.node.monitor.raise_alarm("disk_error", message);
    }
}
