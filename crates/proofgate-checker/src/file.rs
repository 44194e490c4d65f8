//! History files: one JSON object per line.

use std::io::{self, BufRead, Write};

use crate::Event;

/// A history that cannot be read.
#[derive(Debug, thiserror::Error)]
#[error("line {line_number} of the history is not an event: {cause}")]
pub struct HistoryError {
    line_number: usize,
    cause: io::Error,
}

/// Reads one event per line. The concatenation of several histories is a history.
pub fn read_history(reader: impl BufRead) -> Result<Vec<Event>, HistoryError> {
    let mut events = Vec::new();
    for (line, line_number) in reader.lines().zip(1..) {
        let to_error = |cause| HistoryError { line_number, cause };
        let line = line.map_err(to_error)?;
        let json = line.trim_start_matches('\u{feff}').trim();
        if !json.is_empty() {
            events.push(serde_json::from_str(json).map_err(|error| to_error(error.into()))?);
        }
    }
    Ok(events)
}

/// Writes one event per line and flushes `writer`.
pub fn write_history(mut writer: impl Write, events: &[Event]) -> io::Result<()> {
    for event in events {
        serde_json::to_writer(&mut writer, event)?;
        writer.write_all(b"\n")?;
    }
    writer.flush()
}
