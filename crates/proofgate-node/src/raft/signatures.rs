//! Verifies the signatures of submissions before the state is locked for writing.
//!
//! In a spike, checking them one by one under the write lock stops every request of the coordinator.
//! Valid signatures are memoized, so the later checks, which alone decide, cost only a hash each.

use std::sync::Arc;

use futures::future::join_all;
use proofgate_core::state::{Command, RoundCommand};

use super::AppliedState;
use crate::node::run_blocking;

/// Fewer commands than this take less time than is gained by other threads.
const MIN_COMMANDS_PER_THREAD: usize = 12;
const MAX_THREADS: usize = 4;

pub(super) async fn memoize_signatures(applied: &Arc<AppliedState>, commands: &[Command]) {
    let is_per_submission = |command: &&Command| {
        matches!(
            command,
            Command::Commit(_)
                | Command::Submit { .. }
                | Command::Batch(_)
                | Command::Round(_, RoundCommand::Verify(_) | RoundCommand::Accept { .. })
        )
    };
    let commands: Vec<_> = commands.iter().filter(is_per_submission).collect();
    if commands.len() <= MIN_COMMANDS_PER_THREAD {
        return check_each(applied, commands);
    }
    let chunk_length = commands
        .len()
        .div_ceil(MAX_THREADS)
        .max(MIN_COMMANDS_PER_THREAD);
    let check_chunk = |chunk: &[&Command]| {
        let (applied, chunk): (_, Vec<_>) =
            (applied.clone(), chunk.iter().copied().cloned().collect());
        run_blocking(move || check_each(&applied, &chunk))
    };
    join_all(commands.chunks(chunk_length).map(check_chunk)).await;
}

/// Stops at an invalid signature, which is not memoized.
fn check_each<'a>(applied: &AppliedState, commands: impl IntoIterator<Item = &'a Command>) {
    _ = (commands.into_iter()).try_for_each(|command| applied.read().check_command(command));
}
