//! Banks that take part in every round while a test changes the cluster.

use std::{path::Path, time::Duration};

use proofgate_client::{Bank, Round};
use tokio::{sync::watch, task::JoinSet, time::timeout};

use super::{
    DIMENSION, STEP, TIMEOUT,
    cluster::{BANK_COUNT, RoundClock, TestCluster},
    idle_time::{detect_machine_delay, wait_for_idle_time},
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
    /// The deadline is real, except that round time stands still while the machine delays the test and a bank lacks its
    /// receipt. Even then the nodes may idle for only [`MAX_STALL`].
    pub async fn start(cluster: &TestCluster) -> Self {
        cluster.hold_clock();
        Self::start_banks(cluster, Some(cluster.get_clock())).await
    }

    /// Like [`Self::start`], but round time never stands still.
    pub async fn start_in_real_time(cluster: &TestCluster) -> Self {
        Self::start_banks(cluster, None).await
    }

    async fn start_banks(cluster: &TestCluster, clock: Option<RoundClock>) -> Self {
        let waiting_count = watch::Sender::new(0);
        let (mut banks, (sender, ended_round)) = (JoinSet::new(), watch::channel(0));
        let joined_round = watch::Sender::new(0);
        let has_clock = clock.is_some();
        if let Some(clock) = clock {
            banks.spawn(excuse_machine_delays(clock, waiting_count.subscribe()));
        }
        for bank in cluster.open_banks() {
            let joined_round = joined_round.clone();
            let cluster_path = cluster.get_directory().get_path().to_owned();
            let (sender, waiting_count) = (sender.clone(), waiting_count.clone());
            banks.spawn(async move {
                for round in 1u64.. {
                    waiting_count.send_modify(|count| *count += 1);
                    let submitted = tokio::select! {
                        submitted = join_and_submit(&bank, &joined_round) => submitted,
                        () = wait_for_stall(&cluster_path, &joined_round, round), if has_clock => {
                            panic!("no receipt in round {round}, although the nodes were idle for {MAX_STALL:?}")
                        }
                    };
                    waiting_count.send_modify(|count| *count -= 1);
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
                    sender.send_modify(|latest| *latest = round.max(*latest));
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

/// Holds `clock`, which is held at first, while the machine delays the test and `waiting_count` banks lack a receipt.
async fn excuse_machine_delays(clock: RoundClock, waiting_count: watch::Receiver<u32>) {
    let mut is_held = true;
    loop {
        let is_delayed = detect_machine_delay().await && *waiting_count.borrow() > 0;
        match (std::mem::replace(&mut is_held, is_delayed), is_delayed) {
            (false, true) => clock.hold_time(),
            (true, false) => clock.release_time(),
            _ => {}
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
