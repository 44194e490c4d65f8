//! Serves the transfers with which a bank or a node measures its link, within a budget per caller.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use bytes::Bytes;
use futures::stream;
use parking_lot::Mutex;
use proofgate_core::Role;
use proofgate_proto::link_probe::{
    MAX_PROBE_BYTES, NodeClock, PROBE_CHUNK, ProbeDownload, ProbeUpload, UploadRate, measure_rate,
};
use proofgate_transport::{ChunkReader, Peer, Router, Status};

/// The transfers of one bank on one node in a [`BUDGET_PERIOD`]. A measurement takes two.
const MAX_TRANSFER_COUNT: u32 = 12;
const BUDGET_PERIOD: Duration = Duration::from_secs(3_600);
/// The period for a node, which repeats its transfer whenever its measurement has expired.
const NODE_BUDGET_PERIOD: Duration = Duration::from_secs(60);

/// The start of each caller's period, and its transfers since. Another key for the same id has its own budget.
#[derive(Default)]
struct Budgets(Mutex<HashMap<Peer, (Instant, u32)>>);

impl Budgets {
    fn admit_transfer(&self, caller: Peer, now: Instant) -> Result<(), Status> {
        let period = match caller.principal.role {
            Role::Bank => BUDGET_PERIOD,
            _ => NODE_BUDGET_PERIOD,
        };
        let mut callers = self.0.lock();
        let (start, transfer_count) = callers.entry(caller).or_insert((now, 0));
        if now >= *start + period {
            (*start, *transfer_count) = (now, 0);
        }
        if *transfer_count == MAX_TRANSFER_COUNT {
            return Err(Status::resource_exhausted(format!(
                "a node serves a caller {MAX_TRANSFER_COUNT} test transfers in {period:?}"
            )));
        }
        *transfer_count += 1;
        Ok(())
    }
}

pub(crate) fn add_routes(router: Router) -> Router {
    let budgets = Arc::default();
    router
        .route_download(&budgets, handle_download)
        .route_upload(&budgets, handle_upload)
}

async fn handle_download(
    budgets: Arc<Budgets>,
    peer: Peer,
    ProbeDownload { length }: ProbeDownload,
) -> Result<(NodeClock, impl Iterator<Item = Bytes>), Status> {
    if length > MAX_PROBE_BYTES {
        let message = format!("length is {length}; expected at most {MAX_PROBE_BYTES}");
        return Err(Status::out_of_range(message));
    }
    if length > 0 {
        budgets.admit_transfer(peer, Instant::now())?;
    }
    let (length, chunk_length) = (length as usize, PROBE_CHUNK.len());
    let chunks = (0..length).step_by(chunk_length);
    let chunks = chunks.map(move |offset| PROBE_CHUNK[..chunk_length.min(length - offset)].into());
    let unix_ms = SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_millis() as u64;
    Ok((NodeClock { unix_ms }, chunks))
}

async fn handle_upload(
    budgets: Arc<Budgets>,
    peer: Peer,
    _: ProbeUpload,
    chunks: ChunkReader,
) -> Result<UploadRate, Status> {
    budgets.admit_transfer(peer, Instant::now())?;
    let pieces = stream::try_unfold(chunks, |mut chunks| async move {
        Ok(chunks.read_piece().await?.map(|piece| (piece, chunks)))
    });
    let bytes_per_second = measure_rate(pieces).await?;
    Ok(UploadRate { bytes_per_second })
}

#[cfg(test)]
mod tests {
    use proofgate_core::{BankId, PublicKey};

    use super::*;

    #[test]
    fn budget_is_per_bank_and_per_period() {
        let (budgets, start) = (Budgets::default(), Instant::now());
        let count_admitted = |bank, now| {
            let peer = Peer {
                principal: BankId(bank).into(),
                public_key: PublicKey([0; 32]),
            };
            let results = (0..100).map(|_| budgets.admit_transfer(peer, now));
            results.filter(Result::is_ok).count() as u32
        };
        assert_eq!(count_admitted(1, start), MAX_TRANSFER_COUNT);
        assert_eq!(count_admitted(1, start + BUDGET_PERIOD / 2), 0);
        assert_eq!(count_admitted(2, start), MAX_TRANSFER_COUNT);
        assert_eq!(count_admitted(1, start + BUDGET_PERIOD), MAX_TRANSFER_COUNT);
    }
}
