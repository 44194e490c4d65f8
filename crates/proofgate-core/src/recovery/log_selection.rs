//! Decides which stored log, if any, a starting coordinator may vote with.
//!
//! Raft assumes that a voter never forgets a write that it has acknowledged, and that its peers are in its group.

/// What a start has read of one log. `Position` orders entries as an election does.
#[derive(Clone, Copy, Debug)]
pub struct LogSummary<Position> {
    /// The commits in the file.
    pub write_count: u64,
    /// The commits that its write counter has recorded, which include every acknowledged one.
    pub counted_write_count: u64,
    /// The last entry that was removed from the log.
    pub last_purged: Option<Position>,
    /// The last entry in the snapshot.
    pub last_in_snapshot: Option<Position>,
    /// The last entry in the log.
    pub last_in_log: Option<Position>,
    /// The epoch of the snapshot.
    pub epoch: u32,
    /// Whether its own latest membership gives it a vote.
    pub is_voter: bool,
}

/// Why a log must not vote.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum LogDefect {
    #[error("the log has {found} writes; its write counter has {expected}")]
    LostWrites { found: u64, expected: u64 },
    #[error("the snapshot is older than the start of the log")]
    LostEntries,
    #[error("it predates eviction {0}")]
    EarlierEpoch(u32),
}

/// The log that a coordinator starts with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogChoice {
    /// The one that it used last.
    Current,
    /// The one with this index among those that were set aside.
    Spare(usize),
    /// A new one with a fresh Raft id, which catches up before it votes.
    Empty,
}

impl<Position: Copy + Ord> LogSummary<Position> {
    /// Checks that the log may be used by a coordinator that has entered `min_epoch`.
    pub fn check(&self, min_epoch: u32) -> Result<(), LogDefect> {
        let (found, expected) = (self.write_count, self.counted_write_count);
        if found < expected {
            return Err(LogDefect::LostWrites { found, expected });
        }
        if self.last_purged > self.last_in_snapshot {
            return Err(LogDefect::LostEntries);
        }
        // An empty log belongs to no group yet.
        if self.get_last_position().is_some() && self.epoch < min_epoch {
            return Err(LogDefect::EarlierEpoch(min_epoch));
        }
        Ok(())
    }

    fn get_last_position(&self) -> Option<Position> {
        self.last_in_log.max(self.last_in_snapshot)
    }
}

/// Chooses among the readable logs. Any that passes [`LogSummary::check`] is safe. One that votes can restore a
/// majority, and among those the most recent has replaced the others.
pub fn select_log<Position: Copy + Ord>(
    current: Option<LogSummary<Position>>,
    spares: &[LogSummary<Position>],
    min_epoch: u32,
) -> LogChoice {
    // The last maximum wins, so the current log wins a tie.
    let logs = ((0..).map(LogChoice::Spare).zip(spares.iter().copied()))
        .chain(current.map(|log| (LogChoice::Current, log)));
    (logs.filter(|(_, log)| log.check(min_epoch).is_ok()))
        .max_by_key(|(_, log)| (log.is_voter, log.get_last_position()))
        .map_or(LogChoice::Empty, |(choice, _)| choice)
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::*;

    const INTACT: LogSummary<u64> = LogSummary {
        write_count: 5,
        counted_write_count: 5,
        last_purged: Some(10),
        last_in_snapshot: Some(10),
        last_in_log: Some(20),
        epoch: 1,
        is_voter: true,
    };
    const EMPTY: LogSummary<u64> = LogSummary {
        last_purged: None,
        last_in_snapshot: None,
        last_in_log: None,
        epoch: 0,
        is_voter: false,
        ..INTACT
    };

    #[test]
    fn unsafe_log_is_never_chosen_however_recent() {
        let recent = LogSummary {
            last_in_log: Some(99),
            ..INTACT
        };
        let defective = [
            LogSummary {
                write_count: 4,
                ..recent
            },
            LogSummary {
                last_in_snapshot: Some(9),
                ..recent
            },
            LogSummary {
                last_in_snapshot: None,
                ..recent
            },
            LogSummary { epoch: 0, ..recent },
        ];
        for (first, second) in iproduct!(defective, defective) {
            assert_eq!(select_log(Some(first), &[second], 1), LogChoice::Empty);
            assert_eq!(
                select_log(Some(first), &[second, EMPTY], 1),
                LogChoice::Spare(1)
            );
            assert_eq!(
                select_log(Some(EMPTY), &[first, second], 1),
                LogChoice::Current
            );
        }
    }

    #[test]
    fn voter_is_preferred_and_then_the_most_recent_log() {
        // A crash between the two syncs leaves the log ahead of its counter.
        let ascending = [
            EMPTY,
            LogSummary {
                is_voter: false,
                last_in_log: Some(99),
                ..INTACT
            },
            INTACT,
            LogSummary {
                write_count: 6,
                last_in_log: Some(21),
                ..INTACT
            },
            LogSummary {
                last_in_snapshot: Some(22),
                ..INTACT
            },
        ];
        for (current, spare) in iproduct!(0..ascending.len(), 0..ascending.len()) {
            let expected = match spare > current {
                true => LogChoice::Spare(0),
                false => LogChoice::Current,
            };
            assert_eq!(
                select_log(Some(ascending[current]), &[ascending[spare]], 1),
                expected
            );
        }
    }
}
