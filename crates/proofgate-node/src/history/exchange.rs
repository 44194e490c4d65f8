//! Copies the other coordinators' observations, and the summaries of rounds that this one has missed.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use futures::future::join_all;
use proofgate_core::{
    CoordinatorId, Member, Principal,
    history::{Delay, DelayCounter, LedgerSummary, Observation},
    timeouts::QUIET_POLL_INTERVAL,
};
use proofgate_proto::get_endpoint;
use proofgate_transport::{Peer, Status};
use tokio::time::{Instant, sleep};

use super::{
    History,
    messages::{RecordUpdate, RecordVersion, SyncHistory},
};

const EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(2);
/// Each exchange covers this many of the latest rounds, and the next this many of all kept rounds.
const BATCH_ROUND_COUNT: u64 = 16;
/// An observation may name this many more banks than the roster has: revoked and unknown ones.
const MAX_UNLISTED_BANK_COUNT: usize = 1_000;
/// The longest description of a delay in an observation, which names a few hundred nodes.
const MAX_DELAY_BYTES: usize = 4_096;

impl History {
    pub async fn handle_sync(
        self: Arc<Self>,
        _: Peer,
        SyncHistory(versions): SyncHistory,
    ) -> Result<Vec<RecordUpdate>, Status> {
        let store = self.store.lock();
        let versions = versions.iter().take(2 * BATCH_ROUND_COUNT as usize);
        Ok(Vec::from_iter(versions.filter_map(|known| {
            let record = store.get(known.round)?;
            let observation = (record.observations.get(&self.get_id()))
                .filter(|observed| observed.version > known.observation_version);
            let ledger = record.ledger.as_ref().filter(|_| known.needs_ledger);
            (observation.is_some() || ledger.is_some()).then(|| RecordUpdate {
                round: known.round,
                observation: observation.cloned(),
                ledger: ledger.cloned(),
            })
        })))
    }

    /// Returns whether `coordinator` has answered this one recently, which needs no leader.
    pub fn is_reachable(&self, coordinator: Principal) -> bool {
        let max_silence = QUIET_POLL_INTERVAL + EXCHANGE_INTERVAL + EXCHANGE_TIMEOUT;
        let answered_at = self.answered_at.lock().get(&coordinator).copied();
        answered_at.is_some_and(|instant| instant.elapsed() < max_silence)
    }

    pub(super) async fn exchange_records(&self) -> Infallible {
        // The newest round of the next batch. It moves toward the oldest, and then starts again.
        let (mut cursor, mut has_updates) = (0, true);
        loop {
            if !std::mem::take(&mut has_updates) {
                self.leader_connection.sleep_while_quiet().await;
            }
            sleep(EXCHANGE_INTERVAL).await;
            let (peers, ended_round, latest_round, bank_count) = {
                let state = self.replica.applied.read();
                let mut peers = state.committees.get_latest().members.clone();
                peers.retain(|peer| {
                    peer.id != self.get_id() && !state.roster.is_revoked(peer.id.into())
                });
                let ended_round = state.certificates.len() as u64;
                let latest_round = state.get_next_round_number() - 1;
                (peers, ended_round, latest_round, state.roster.banks.len())
            };
            let first_round = self.store.lock().get_first_round(latest_round);
            if cursor < first_round {
                cursor = latest_round.saturating_sub(BATCH_ROUND_COUNT);
            }
            let list_batch = |last| (first_round..=last).rev().take(BATCH_ROUND_COUNT as usize);
            let rounds = Vec::from_iter(list_batch(latest_round).chain(list_batch(cursor)));
            cursor = cursor.saturating_sub(BATCH_ROUND_COUNT);
            let fetch = |peer| self.fetch_updates(peer, &rounds, ended_round);
            let mut ledgers = Vec::new();
            for (peer, updates) in peers.iter().zip(join_all(peers.iter().map(fetch)).await) {
                has_updates |= !updates.is_empty();
                for (round, update) in updates {
                    ledgers.extend(update.ledger.map(|ledger| (round, ledger)));
                    let max_bank_count = bank_count + MAX_UNLISTED_BANK_COUNT;
                    (update.observation.into_iter())
                        .filter(|observed| observed.refusals.len() <= max_bank_count)
                        .filter(has_bounded_delays)
                        .for_each(|observed| self.store_observation(peer.id, round, observed));
                }
            }
            let mut store = self.store.lock();
            for (round, ledger) in list_confirmed(&ledgers) {
                store.edit(*round).ledger.get_or_insert(ledger.clone());
            }
        }
    }

    /// Returns the updates of `peer` by round, at most one for each of `rounds`.
    async fn fetch_updates(
        &self,
        peer: &Member,
        rounds: &[u64],
        ended_round: u64,
    ) -> BTreeMap<u64, RecordUpdate> {
        let versions = Vec::from_iter(rounds.iter().map(|&round| {
            let store = self.store.lock();
            let record = store.get(round);
            let observation = record.and_then(|record| record.observations.get(&peer.id));
            RecordVersion {
                round,
                observation_version: observation.map_or(0, |observed| observed.version),
                needs_ledger: round <= ended_round
                    && record.is_none_or(|record| record.ledger.is_none()),
            }
        }));
        let (client, endpoint) = (&self.node.client, get_endpoint(peer));
        let call = client.call(&endpoint, SyncHistory(versions), EXCHANGE_TIMEOUT);
        let Ok(updates) = call.await else {
            self.answered_at.lock().remove(&endpoint.principal);
            return BTreeMap::new();
        };
        (self.answered_at.lock()).insert(endpoint.principal, Instant::now());
        let requested = (updates.into_iter()).filter(|update| rounds.contains(&update.round));
        requested.map(|update| (update.round, update)).collect()
    }

    fn store_observation(&self, coordinator: CoordinatorId, round: u64, observation: Observation) {
        let mut store = self.store.lock();
        let observations = &mut store.edit(round).observations;
        observations.insert(coordinator, observation);
    }
}

fn has_bounded_delays(observed: &Observation) -> bool {
    let is_short = |delay: &Delay| delay.wait.to_string().len() <= MAX_DELAY_BYTES;
    observed.delays.len() <= DelayCounter::MAX_DELAY_COUNT && observed.delays.iter().all(is_short)
}

/// Lists the summaries that two coordinators have sent, since one alone may lie about a bank.
fn list_confirmed(ledgers: &[(u64, LedgerSummary)]) -> impl Iterator<Item = &(u64, LedgerSummary)> {
    let ledgers_with_index = ledgers.iter().enumerate();
    ledgers_with_index
        .filter_map(|(index, ledger)| ledgers[..index].contains(ledger).then_some(ledger))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_summary_needs_two_equal_copies() {
        let create_ledger = |round, accepted_count| {
            let ledger = LedgerSummary {
                accepted_count,
                ..LedgerSummary::default()
            };
            (round, ledger)
        };
        let ledgers = [(1, 9), (2, 5), (1, 5), (3, 4), (1, 5), (3, 5)]
            .map(|(round, accepted_count)| create_ledger(round, accepted_count));
        assert_eq!(
            Vec::from_iter(list_confirmed(&ledgers)),
            [&create_ledger(1, 5)]
        );
    }
}
