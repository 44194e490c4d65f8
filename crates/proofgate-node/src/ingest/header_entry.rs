//! Lets the reports on a small body share the log entry of its header, which saves a commit in sequence.
//!
//! The header and the body are separate calls to the same coordinator. The header waits briefly for the
//! reports. If they come later, the upload logs them itself.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use proofgate_core::{Body, SubmissionId, state::Command};
use proofgate_proto::upload::EAGER_BYTES;
use tokio::{sync::SetOnce, time::timeout};

use super::{Ingest, reports::SignedReports};

/// A header waits for this long and one round trip. Both are well within the flush of headers at the deadline.
const REPORT_WAIT: Duration = Duration::from_millis(25);

type Cell = Arc<SetOnce<Vec<SignedReports>>>;

/// A cell for the reports of each submission whose header or upload is waiting for the other.
#[derive(Default)]
pub(super) struct ReportCells(Mutex<HashMap<SubmissionId, Cell>>);

/// One reference to a cell. The last one removes it on drop.
pub(super) struct CellGuard<'a> {
    cells: &'a ReportCells,
    id: SubmissionId,
    cell: Cell,
}

impl ReportCells {
    fn open_cell(&self, id: SubmissionId) -> CellGuard<'_> {
        CellGuard {
            cells: self,
            id,
            cell: self.0.lock().entry(id).or_default().clone(),
        }
    }

    /// Offers `reports` to the header of `id` until the guard is dropped.
    pub fn offer_reports(&self, id: SubmissionId, reports: &[SignedReports]) -> CellGuard<'_> {
        let guard = self.open_cell(id);
        _ = guard.cell.set(reports.to_vec());
        guard
    }
}

impl Drop for CellGuard<'_> {
    fn drop(&mut self) {
        let mut cells = self.cells.0.lock();
        // The count changes only under the lock, so exactly one guard finds itself the last.
        drop(std::mem::take(&mut self.cell));
        if cells.get(&self.id).map(Arc::strong_count) == Some(1) {
            cells.remove(&self.id);
        }
    }
}

impl Ingest {
    /// Returns the commands to log after the header of `id`, whose bank has begun to upload.
    pub async fn wait_for_reports(&self, id: SubmissionId) -> Vec<Command> {
        let state = self.leader_connection.get_state();
        let is_small = (state.context.as_ref())
            .is_some_and(|context| Body::get_length(&context.parameters) <= EAGER_BYTES);
        if !is_small || !self.takes_bodies() {
            return Vec::new();
        }
        let guard = self.report_cells.open_cell(id);
        let wait = REPORT_WAIT + state.view.get_timeouts().round_trip;
        let reports = timeout(wait, guard.cell.wait()).await.into_iter().flatten();
        reports.cloned().map(Command::ReportBodies).collect()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use proofgate_core::{BankId, Digest};

    use super::*;

    const ID: SubmissionId = SubmissionId {
        bank: BankId(1),
        digest: Digest([7; 32]),
    };

    #[test]
    fn header_finds_the_reports_in_either_order_and_no_cell_remains() {
        let cells = ReportCells::default();
        let early_header = cells.open_cell(ID);
        assert!(early_header.cell.wait().now_or_never().is_none());
        let offer = cells.offer_reports(ID, &[]);
        assert!(early_header.cell.wait().now_or_never().is_some());
        drop(early_header);
        assert!(cells.open_cell(ID).cell.wait().now_or_never().is_some());
        drop(offer);
        assert!(cells.0.lock().is_empty());
    }
}
