//! Reads a stored body, and drops it if it is corrupt.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{broadcast, broadcast::error::TryRecvError, watch};

use super::{
    BodyReader, RoundBodies,
    record::{Record, WrittenBlock},
};
use crate::run_blocking;

/// Reads a body for the next holder: from memory while it keeps up with the arriving blocks, and otherwise from disk.
pub struct RecordReader {
    bodies: Arc<RoundBodies>,
    record: Arc<Record>,
    written: watch::Receiver<Vec<WrittenBlock>>,
    arrivals: broadcast::Receiver<(usize, Bytes)>,
    latest_arrival: Option<(usize, Bytes)>,
}

impl RecordReader {
    /// Opens `record`, which belongs to `bodies`.
    pub fn new(bodies: &Arc<RoundBodies>, record: &Arc<Record>) -> Self {
        Self {
            bodies: bodies.clone(),
            record: record.clone(),
            written: record.written.subscribe(),
            arrivals: record.arrivals.subscribe(),
            latest_arrival: None,
        }
    }

    fn has_reached(&self, index: usize) -> bool {
        (self.latest_arrival.as_ref()).is_some_and(|arrival| arrival.0 >= index)
    }
}

impl BodyReader for RecordReader {
    async fn read_from(&mut self, offset: usize) -> Option<Bytes> {
        let layout = self.record.segment.layout;
        let index = layout.find_block(offset);
        let block = layout.get_payload_range(index);
        loop {
            // A block is offered before it is written, so in this order none that was offered is read from disk.
            let is_written = self.written.borrow_and_update().len() > index;
            while !self.has_reached(index) {
                match self.arrivals.try_recv() {
                    Ok(arrival) => self.latest_arrival = Some(arrival),
                    Err(TryRecvError::Lagged(_)) => {}
                    Err(TryRecvError::Empty | TryRecvError::Closed) => break,
                }
            }
            if let Some((_, payload)) = self.latest_arrival.take_if(|arrival| arrival.0 == index) {
                return Some(payload.slice(offset - block.start..));
            }
            if is_written {
                let (bodies, record) = (self.bodies.clone(), self.record.clone());
                return run_blocking(move || bodies.read_record(&record, offset..block.end)).await;
            }
            tokio::select! {
                Ok(arrival) = self.arrivals.recv() => self.latest_arrival = Some(arrival),
                _ = self.written.changed() => {}
            }
        }
    }
}
