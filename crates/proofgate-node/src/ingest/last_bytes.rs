//! When each unfinished upload delivered its last byte. From that, a new leader learns which closed uploads fell silent together.

use std::{collections::HashMap, time::Duration};

use parking_lot::Mutex;
use proofgate_core::{BankId, RoundId, SubmissionId, closing::UploadProgress};
use tokio::time::Instant;

/// The latest upload of each bank in each round. Its time is `None` until a heartbeat lists the upload.
#[derive(Default)]
pub(super) struct LastBytes(Mutex<HashMap<(RoundId, BankId), LastByte>>);

type LastByte = (SubmissionId, Option<Instant>);

impl LastBytes {
    pub fn add_upload(&self, round: RoundId, id: SubmissionId) {
        self.0.lock().insert((round, id.bank), (id, None));
    }

    pub fn remove_upload(&self, round: RoundId, bank: BankId) {
        self.0.lock().remove(&(round, bank));
    }

    /// Records the `open` uploads, and lists the others with the milliseconds since their last bytes.
    pub fn list_closed(
        &self,
        open: &[UploadProgress],
        is_in_progress: impl Fn(RoundId) -> bool,
    ) -> Vec<(SubmissionId, u32)> {
        let (mut uploads, now) = (self.0.lock(), Instant::now());
        let open: HashMap<_, _> = open.iter().map(|it| (it.submission, it.idle_ms)).collect();
        uploads.retain(|&(round, _), (id, _)| is_in_progress(round) || open.contains_key(id));
        let mut closed = Vec::new();
        for (id, received_at) in uploads.values_mut() {
            match open.get(id) {
                Some(&idle_ms) => {
                    *received_at = now.checked_sub(Duration::from_millis(idle_ms.into()))
                }
                None => closed.extend(received_at.map(|it| (*id, (now - it).as_millis() as u32))),
            }
        }
        closed
    }
}
