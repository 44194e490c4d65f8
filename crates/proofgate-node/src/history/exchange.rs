//! Copies the other coordinators' observations, and the summaries of rounds that this one has missed.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use proofgate_core::{
    CoordinatorId, Member, Principal,
    history::{Delay, DelayCounter, LedgerSummary, Observation},
    state::ClusterState,
    timeouts::{HEARTBEAT_TIMEOUT, QUIET_POLL_INTERVAL, RETRY_DELAY},
};
use proofgate_proto::get_endpoint;
use proofgate_transport::{Peer, Status};
use tokio::time::{Instant, sleep};

use super::{
    History,
    messages::{ObservationVersion, RecordUpdate, RecordVersion, SyncHistory},
};

const EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);
/// Each exchange covers this many of the latest rounds, and the next this many of all kept rounds.
const BATCH_ROUND_COUNT: u64 = 16;
/// A new disk asks for this many batches at once.
const RESTORE_BATCH_COUNT: usize = 8;
/// Three members send that many batches of a full history in this time at 3 Mbit/s.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(30);
/// An observation may name this many more banks than the roster has: revoked and unknown ones.
const MAX_UNLISTED_BANK_COUNT: usize = 1_000;
/// The longest description of a delay in an observation, which names a few hundred nodes.
const MAX_DELAY_BYTES: usize = 4_096;

/// The updates of one peer, by round.
type Updates = BTreeMap<u64, RecordUpdate>;

impl History {
    pub async fn handle_sync(
        self: Arc<Self>,
        _: Peer,
        SyncHistory(versions): SyncHistory,
    ) -> Result<Vec<RecordUpdate>, Status> {
        if !self.is_loaded.load(Relaxed) {
            return Err(Status::unavailable("the history is being loaded"));
        }
        let store = self.store.lock();
        let versions = versions.iter().take(2 * BATCH_ROUND_COUNT as usize);
        Ok(Vec::from_iter(versions.filter_map(|known| {
            let record = store.get(known.round)?;
            let is_newer = |(observer, observed): &(&CoordinatorId, &Observation)| {
                !known.observations.iter().any(|copy| {
                    copy.observer == **observer
                        && copy.version >= observed.version
                        && copy.refusal_count as usize >= observed.refusals.len()
                })
            };
            let newer = record.observations.iter().filter(is_newer);
            let observations = Vec::from_iter(newer.map(|(&id, observed)| (id, observed.clone())));
            let ledger = record.ledger.as_ref().filter(|_| known.needs_ledger);
            (!observations.is_empty() || ledger.is_some()).then(|| RecordUpdate {
                round: known.round,
                observations,
                ledger: ledger.cloned(),
            })
        })))
    }

    /// Returns whether `coordinator` has answered this one recently, which needs no leader.
    pub fn is_reachable(&self, coordinator: Principal) -> bool {
        let max_silence = QUIET_POLL_INTERVAL + EXCHANGE_INTERVAL + HEARTBEAT_TIMEOUT;
        let answered_at = self.answered_at.lock().get(&coordinator).copied();
        answered_at.is_some_and(|instant| instant.elapsed() < max_silence)
    }

    /// Copies what the others have recorded of `round` or, without one, of the latest rounds. A refusal that a bank
    /// has just received is then in this coordinator's answer.
    pub async fn refresh_records(&self, round: Option<u64>) {
        let latest_round = self.replica.applied.read().get_next_round_number() - 1;
        let first_round = self.store.lock().get_first_round(latest_round);
        let rounds = (first_round..=latest_round).rev();
        let rounds = rounds.filter(|&number| round.is_none_or(|round| round == number));
        let rounds = Vec::from_iter(rounds.take(2 * BATCH_ROUND_COUNT as usize));
        if self.is_loaded.load(Relaxed) {
            self.copy_records(&rounds).await;
        }
    }

    pub(super) async fn exchange_records(&self) -> Infallible {
        // The newest round of the next batch. It moves toward the oldest, and then starts again.
        let (mut cursor, mut has_updates) = (0, true);
        loop {
            if !has_updates {
                self.leader_connection.sleep_while_quiet().await;
            }
            sleep(EXCHANGE_INTERVAL).await;
            crate::failpoint::wait_while_armed("exchange_history").await;
            let latest_round = self.replica.applied.read().get_next_round_number() - 1;
            let first_round = self.store.lock().get_first_round(latest_round);
            if cursor < first_round {
                cursor = latest_round.saturating_sub(BATCH_ROUND_COUNT);
            }
            let list_batch = |last| (first_round..=last).rev().take(BATCH_ROUND_COUNT as usize);
            let rounds = Vec::from_iter(list_batch(latest_round).chain(list_batch(cursor)));
            cursor = cursor.saturating_sub(BATCH_ROUND_COUNT);
            has_updates = self.copy_records(&rounds).await;
        }
    }

    /// Returns whether this coordinator has no gap before `ended_round`, and has saved what it has copied.
    pub fn is_complete(&self, ended_round: u64) -> bool {
        !self.has_gap(ended_round) && !self.store.lock().awaits_save()
    }

    /// Returns whether this coordinator lacks a round before `ended_round` that it has not asked the others for. It may
    /// still be summarizing the last two itself.
    fn has_gap(&self, ended_round: u64) -> bool {
        let store = self.store.lock();
        let first_round = (store.get_first_round(ended_round.saturating_add(1)))
            .max(self.requested_round.load(Relaxed) + 1);
        (first_round..ended_round.saturating_sub(1))
            .any(|round| store.get(round).is_none_or(|it| it.ledger.is_none()))
    }

    /// Copies the rounds that this coordinator has missed, since another may lose its disk as soon as it is ready.
    pub(super) async fn fill_gaps(&self) -> Infallible {
        let (applied, mut is_complete) = (&self.replica.applied, true);
        loop {
            let ended_round = applied.read().certificates.len() as u64;
            if !is_complete || self.has_gap(ended_round) {
                *self.is_restored.lock().await = false;
                is_complete = self.restore_records().await;
            }
            (self.requested_round).store(ended_round.saturating_sub(2), Relaxed);
            match is_complete {
                true => {
                    _ = applied
                        .wait_for_round_numbers(|it| it.certified > ended_round)
                        .await
                }
                false => sleep(EXCHANGE_INTERVAL).await,
            }
        }
    }

    /// Copies the records of all kept rounds, unless it has since the last gap. Returns whether two members have
    /// answered for each, as a copy requires.
    pub async fn restore_records(&self) -> bool {
        crate::failpoint::wait_while_armed("restore_history").await;
        let mut is_restored = self.is_restored.lock().await;
        if *is_restored {
            return true;
        }
        while !self.is_loaded.load(Relaxed) {
            sleep(RETRY_DELAY).await;
        }
        let latest_round = self.replica.applied.read().get_next_round_number() - 1;
        let first_round = self.store.lock().get_first_round(latest_round);
        let rounds = Vec::from_iter(first_round..=latest_round);
        let batches = Vec::from_iter(rounds.chunks(2 * BATCH_ROUND_COUNT as usize));
        // A member that is down costs one short timeout.
        let (_, mut sources) = self.copy_records_from(None, &[], HEARTBEAT_TIMEOUT).await;
        for group in batches.chunks(RESTORE_BATCH_COUNT) {
            if sources.len() < 2 {
                break;
            }
            let mut copies = Vec::new();
            for rounds in group {
                copies.push(self.copy_records_from(Some(&sources), rounds, RESTORE_TIMEOUT));
            }
            for (_, senders) in join_all(copies).await {
                sources.retain(|id| senders.contains(id));
            }
        }
        *is_restored = rounds.is_empty() || sources.len() >= 2;
        if *is_restored {
            self.store.lock().require_save();
        }
        *is_restored
    }

    /// Asks every other member for `rounds`. Returns whether a record has changed.
    async fn copy_records(&self, rounds: &[u64]) -> bool {
        let copy = self.copy_records_from(None, rounds, HEARTBEAT_TIMEOUT);
        copy.await.0
    }

    /// Asks `sources`, or else every other member, for `rounds`. Returns whether a record has changed, and who has
    /// answered.
    async fn copy_records_from(
        &self,
        sources: Option<&[CoordinatorId]>,
        rounds: &[u64],
        timeout: Duration,
    ) -> (bool, Vec<CoordinatorId>) {
        let (peers, ended_round) = {
            let state = self.replica.applied.read();
            let peers = (state.list_active_members()).filter(|peer| peer.id != self.get_id());
            (
                Vec::from_iter(peers.cloned()),
                state.certificates.len() as u64,
            )
        };
        let fetch = async |peer: &Member| {
            if sources.is_some_and(|sources| !sources.contains(&peer.id)) {
                return None;
            }
            let updates = self.fetch_updates(peer, rounds, ended_round, timeout);
            Some((peer.id, updates.await?))
        };
        let answers = join_all(peers.iter().map(fetch)).await;
        let has_all_answers = answers.iter().all(Option::is_some);
        let answers = Vec::from_iter(answers.into_iter().flatten());
        let mut has_changed = false;
        for &round in rounds {
            let updates =
                (answers.iter()).filter_map(|(peer, all)| Some((*peer, all.get(&round)?)));
            let (state, updates) = (self.replica.applied.read(), Vec::from_iter(updates));
            for (observer, observation) in list_confirmed_observations(&updates) {
                has_changed |= self.store_observation(&state, round, observer, observation);
            }
            let ledgers = Vec::from_iter(updates.iter().filter_map(|(_, it)| it.ledger.as_ref()));
            let mut store = self.store.lock();
            if round > ended_round || store.get(round).is_some_and(|it| it.ledger.is_some()) {
                continue;
            }
            // What an eviction has kept of a round lacks its refusals, so it is recorded only if nothing else is.
            let restored = (state.get_round(round).ok())
                .filter(|round| has_all_answers && ledgers.is_empty() && state.is_restored(round))
                .map(|round| LedgerSummary::from_round(round, &state.roster));
            if let Some(ledger) = find_confirmed_ledger(&ledgers).or(restored) {
                (store.edit(round).ledger, has_changed) = (Some(ledger), true);
                // This edit may close a gap, so the requirement is set under the same lock.
                if sources.is_some() {
                    store.require_save();
                }
            }
        }
        (has_changed, answers.iter().map(|&(id, _)| id).collect())
    }

    /// Returns the updates of `peer`, unless it does not answer.
    async fn fetch_updates(
        &self,
        peer: &Member,
        rounds: &[u64],
        ended_round: u64,
        timeout: Duration,
    ) -> Option<Updates> {
        let versions = Vec::from_iter(rounds.iter().map(|&round| {
            let store = self.store.lock();
            let record = store.get(round);
            let observations = record.iter().flat_map(|record| &record.observations);
            RecordVersion {
                round,
                observations: Vec::from_iter(observations.map(|(&observer, observed)| {
                    ObservationVersion {
                        observer,
                        version: observed.version,
                        refusal_count: observed.refusals.len() as u32,
                    }
                })),
                needs_ledger: round <= ended_round
                    && record.is_none_or(|record| record.ledger.is_none()),
            }
        }));
        let (client, endpoint) = (&self.node.client, get_endpoint(peer));
        let call = client.call(&endpoint, SyncHistory(versions), timeout);
        let Ok(updates) = call.await else {
            self.answered_at.lock().remove(&endpoint.principal);
            return None;
        };
        (self.answered_at.lock()).insert(endpoint.principal, Instant::now());
        Some(Updates::from_iter(
            updates.into_iter().map(|update| (update.round, update)),
        ))
    }

    /// Merges `observation` into the record, unless the result exceeds a limit. Returns whether that has changed.
    fn store_observation(
        &self,
        state: &ClusterState,
        round: u64,
        observer: CoordinatorId,
        observation: &Observation,
    ) -> bool {
        let mut store = self.store.lock();
        let known = store
            .get(round)
            .and_then(|it| it.observations.get(&observer));
        let mut merged = known.cloned().unwrap_or_default();
        merged.merge(observation.clone());
        let is_stored = known != Some(&merged)
            && merged.refusals.len() <= state.roster.banks.len() + MAX_UNLISTED_BANK_COUNT
            && has_bounded_delays(&merged);
        if is_stored {
            store.edit(round).observations.insert(observer, merged);
        }
        is_stored
    }
}

fn has_bounded_delays(observed: &Observation) -> bool {
    let is_short = |delay: &Delay| delay.wait.to_string().len() <= MAX_DELAY_BYTES;
    observed.delays.len() <= DelayCounter::MAX_DELAY_COUNT && observed.delays.iter().all(is_short)
}

/// Lists the observations that their own coordinator has sent, or else two others.
fn list_confirmed_observations<'a>(
    updates: &[(CoordinatorId, &'a RecordUpdate)],
) -> Vec<(CoordinatorId, &'a Observation)> {
    const MAX_OBSERVER_COUNT: usize = 64;
    let list_copies =
        |update: &'a RecordUpdate| update.observations.iter().take(MAX_OBSERVER_COUNT);
    let mut confirmed = Vec::new();
    for (index, &(sender, update)) in updates.iter().enumerate() {
        for copy @ (observer, observation) in list_copies(update) {
            let mut earlier = (updates[..index].iter()).flat_map(|(_, update)| list_copies(update));
            if *observer == sender || earlier.any(|other| other == copy) {
                confirmed.push((*observer, observation));
            }
        }
    }
    confirmed
}

/// Returns what two coordinators agree on, since one alone may lie about a bank.
fn find_confirmed_ledger(ledgers: &[&LedgerSummary]) -> Option<LedgerSummary> {
    ledgers.iter().enumerate().find_map(|(index, ledger)| {
        (ledgers[..index].iter()).find_map(|earlier| earlier.find_agreement(ledger))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_summary_needs_two_equal_copies() {
        let [first, second, third] = [9, 5, 4].map(|accepted_count| LedgerSummary {
            accepted_count,
            ..LedgerSummary::default()
        });
        assert_eq!(find_confirmed_ledger(&[&second]), None);
        assert_eq!(find_confirmed_ledger(&[&third, &second]), None);
        assert_eq!(
            find_confirmed_ledger(&[&first, &second, &second]),
            Some(second)
        );
    }

    #[test]
    fn a_copy_of_an_observation_needs_two_senders() {
        let observe = |id, version| {
            let observation = Observation {
                version,
                ..Observation::default()
            };
            (CoordinatorId(id), observation)
        };
        let [first, second] = [
            vec![
                observe(1, 1),
                observe(8, 1),
                observe(8, 1),
                observe(9, 1),
                observe(2, 7),
            ],
            vec![observe(8, 2), observe(9, 1)],
        ]
        .map(|observations| RecordUpdate {
            round: 1,
            observations,
            ledger: None,
        });
        let updates = [(CoordinatorId(1), &first), (CoordinatorId(2), &second)];
        let confirmed = list_confirmed_observations(&updates).into_iter();
        assert_eq!(Vec::from_iter(confirmed.map(|(id, _)| id.0)), [1, 9]);
    }
}
