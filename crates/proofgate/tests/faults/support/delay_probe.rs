//! Tells a failure of a test that counts sent bytes from a delay of the machine.
//!
//! A bank rightly leaves a node that is silent for a second, and a node rightly replaces a sender whose link is slow. Both
//! repeat bytes. A [`super::BankLink`] is slow whenever the test's thread is late.

use std::{cell::Cell, time::Duration};

use futures::future::join_all;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{Instant, sleep},
};

use super::Cluster;

/// A link sleeps for this long after each chunk.
const SLEEP_DURATION: Duration = Duration::from_millis(32);
const SLEEPS_PER_SAMPLE: u32 = 8;
/// A link that loses twice this time in a sample falls below the rate at which a sender keeps its turn.
const MAX_IDLE_DELAY: Duration = Duration::from_millis(125);
const MAX_ATTEMPT_COUNT: usize = 3;

/// Measures the delays of the test's thread and of the nodes.
pub struct DelayProbe {
    /// When the current sample ends on an idle machine.
    expected_end: Cell<Instant>,
    longest_delay: Cell<Duration>,
}

impl DelayProbe {
    /// Runs `work`, and samples the delays meanwhile.
    pub async fn measure_during(&self, cluster: &Cluster, work: impl Future) {
        let directories = cluster.nodes.get_directory().list_nodes().unwrap();
        let addresses = (directories.iter()).map(|it| it.load_config().unwrap().monitor_address);
        let addresses = Vec::from_iter(addresses.flatten());
        let call_node = async |address| {
            let mut socket = TcpStream::connect(address).await.unwrap();
            socket
                .write_all(b"GET /healthz HTTP/1.0\r\n\r\n")
                .await
                .unwrap();
            socket.read_u8().await.unwrap();
        };
        let take_samples = async {
            loop {
                (self.expected_end).set(Instant::now() + SLEEP_DURATION * SLEEPS_PER_SAMPLE);
                for _ in 0..SLEEPS_PER_SAMPLE {
                    sleep(SLEEP_DURATION).await;
                }
                join_all(addresses.iter().copied().map(call_node)).await;
                self.end_sample();
            }
        };
        tokio::select! {
            biased;
            () = take_samples => {}
            _ = work => self.end_sample(),
        }
    }

    /// Stops all banks and links of the test, whose runtime has one thread. It does not count as a delay.
    pub fn block_runtime(&self, duration: Duration) {
        self.expected_end.set(self.expected_end.get() + duration);
        std::thread::sleep(duration);
    }

    fn end_sample(&self) {
        (self.longest_delay).set(
            self.longest_delay
                .get()
                .max(self.expected_end.get().elapsed()),
        );
    }
}

/// Requires `attempt` to succeed. Only an attempt whose probe has measured a delay is repeated.
pub async fn repeat_after_delay(attempt: impl AsyncFn(&DelayProbe) -> Result<(), String>) {
    let mut failures = Vec::new();
    for _ in 0..MAX_ATTEMPT_COUNT {
        let probe = DelayProbe {
            expected_end: Cell::new(Instant::now()),
            longest_delay: Cell::default(),
        };
        let Err(failure) = Box::pin(attempt(&probe)).await else {
            return;
        };
        let delay = probe.longest_delay.get();
        eprintln!("an attempt has failed after a delay of {delay:?}: {failure}");
        failures.push((failure, delay));
        if delay <= MAX_IDLE_DELAY {
            break;
        }
    }
    panic!("the failures and the machine's delays are {failures:?}");
}
