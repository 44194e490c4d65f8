//! Banks that take part in every round while a test changes the cluster.

use std::{path::Path, sync::Arc, time::Duration};

use proofgate_client::{Bank, Round};
use tokio::{
    sync::{Barrier, watch},
    task::JoinSet,
    time::timeout,
};

use super::{
    DIMENSION, STEP, TIMEOUT,
    cluster::{BANK_COUNT, RoundClock, TestCluster},
    idle_time::wait_for_idle_time,
};

/// The duration of a round of `create_settings`, with its longest extension.
const MAX_STALL: Duration = Duration::from_secs(10);

pub struct Load {
    banks: JoinSet<()>,
    /// The latest round that a bank has checked.
    ended_round: watch::Receiver<u64>,
}

impl Load {
    /// Starts rounds without limit. The load fails unless each holds the update of every bank, once.
    /// A round's time stands still until every bank has its receipt, for which the nodes may idle for [`MAX_STALL`].
    pub async fn start(cluster: &TestCluster) -> Self {
        cluster.hold_clock();
        Self::start_banks(cluster, Some(cluster.get_clock())).await
    }

    /// Like [`Self::start`], but every bank must meet the real deadline.
    pub async fn start_in_real_time(cluster: &TestCluster) -> Self {
        Self::start_banks(cluster, None).await
    }

    async fn start_banks(cluster: &TestCluster, clock: Option<RoundClock>) -> Self {
        let receipts = Arc::new(Barrier::new(BANK_COUNT as usize));
        let (mut banks, (sender, ended_round)) = (JoinSet::new(), watch::channel(0));
        let joined_round = watch::Sender::new(0);
        for bank in cluster.open_banks() {
            let joined_round = joined_round.clone();
            let cluster_path = cluster.get_directory().get_path().to_owned();
            let (sender, clock, receipts) = (sender.clone(), clock.clone(), receipts.clone());
            banks.spawn(async move {
                for round in 1u64.. {
                    let submitted = tokio::select! {
                        submitted = join_and_submit(&bank, &joined_round) => submitted,
                        () = wait_for_stall(&cluster_path, &joined_round, round), if clock.is_some() => {
                            panic!("no receipt in round {round}, although the nodes were idle for {MAX_STALL:?}")
                        }
                    };
                    if let Some(clock) = &clock
                        && receipts.wait().await.is_leader()
                    {
                        clock.release_time();
                    }
                    let ended = bank.await_round_end(&submitted).await.unwrap();
                    let mean = (BANK_COUNT + 1) as f32 / 2.0 * STEP;
                    assert_eq!(
                        (ended.certificate.statement.round, ended.get_abort_reason()),
                        (round, None)
                    );
                    assert_eq!(
                        ended.model.to_flat(),
                        [round as f32 * mean; DIMENSION],
                        "round {round}"
                    );
                    sender.send_modify(|latest| {
                        if let Some(clock) = clock.as_ref().filter(|_| round > *latest) {
                            clock.hold_time();
                        }
                        *latest = round.max(*latest);
                    });
                }
            });
        }
        cluster.run_operator("resume");
        cluster.operator.get_session().await_round(1).await.unwrap();
        Self { banks, ended_round }
    }

    pub fn get_ended_round(&self) -> u64 {
        *self.ended_round.borrow()
    }

    pub fn check_banks(&mut self) {
        let failure = self.banks.try_join_next();
        assert!(failure.is_none(), "a bank lost its round: {failure:?}");
    }

    /// Waits until `round_count` more rounds have ended.
    pub async fn wait_for_rounds(&mut self, round_count: u64) {
        let last_round = self.get_ended_round() + round_count;
        tokio::select! {
            biased;
            failure = self.banks.join_next() => panic!("a bank lost its round: {failure:?}"),
            result = timeout(TIMEOUT, self.ended_round.wait_for(|&round| round >= last_round)) => {
                assert!(matches!(result, Ok(Ok(_))), "round {last_round} did not end");
            }
        }
    }
}

/// Submits the bank's id, in steps, as every coordinate of the next round, whose number it sends to `joined_round`.
async fn join_and_submit(bank: &Bank, joined_round: &watch::Sender<u64>) -> Round {
    let round = timeout(TIMEOUT, bank.await_next_round()).await;
    let round = round.expect("no round was open within TIMEOUT").unwrap();
    joined_round.send_replace(round.announcement.statement.round);
    let update = vec![bank.get_id().0 as i16; DIMENSION];
    bank.submit(&round, update).await.unwrap();
    round
}

/// Returns once the nodes have been idle for [`MAX_STALL`] since the first bank joined `round`.
async fn wait_for_stall(cluster_path: &Path, joined_round: &watch::Sender<u64>, round: u64) {
    let mut receiver = joined_round.subscribe();
    receiver.wait_for(|&it| it >= round).await.unwrap();
    wait_for_idle_time(cluster_path, MAX_STALL).await;
}
