//! Several processes of one bank share a state directory, and each sends the one saved submission.

use std::time::Duration;

use futures::future::join_all;
use proofgate_client::{Bank, PreparedSubmission};

use crate::support::{BankLink, Cluster, Setup, run_with_timeout, wait_until};

const DIMENSION: usize = 500_000;
/// Longer than a silent sender keeps its turn while another rank runs.
const BANK_PAUSE: Duration = Duration::from_millis(1_500);

struct Rank {
    link: BankLink,
    bank: Bank,
    prepared: PreparedSubmission,
}

impl Rank {
    fn count_sent_bytes(&self) -> usize {
        self.link.state.lock().sent_bytes
    }

    async fn expect_receipt(&self) {
        let send = run_with_timeout("a receipt", self.bank.send(&self.prepared));
        send.await.unwrap();
    }
}

/// Returns the cluster, `rank_count` ranks with a link each, and the length of the body.
async fn start_ranks(rank_count: usize) -> (Cluster, Vec<Rank>, usize) {
    let mut setup = Setup::new(3, 3);
    (setup.dimension, setup.settings.duration) = (DIMENSION, Duration::from_secs(600));
    let cluster = Cluster::start(setup).await;
    cluster.open_round().await;
    let session = cluster.get_session(2);
    wait_until("a placement on ingest nodes", async || {
        let targets = session.get_round().await.unwrap().upload_targets;
        targets.len() == 3
            && (targets.iter()).all(|it| it.principal.role == proofgate_core::Role::Ingest)
    })
    .await;
    let mut ranks = Vec::new();
    for _ in 0..rank_count {
        let link = BankLink::start().await;
        let bank = link.open_bank(&cluster, 1);
        let round = bank.await_round(1).await.unwrap();
        let prepared = bank.prepare(&round, vec![1_i16; DIMENSION]).await.unwrap();
        link.state.lock().sent_bytes = 0;
        ranks.push(Rank {
            link,
            bank,
            prepared,
        });
    }
    let body_length = ranks[0]
        .prepared
        .load_submission()
        .await
        .unwrap()
        .body
        .len();
    (cluster, ranks, body_length)
}

#[derive(Clone, Copy, PartialEq)]
enum FirstLink {
    Normal,
    /// All ranks and their links stop for [`BANK_PAUSE`], after a third of the body.
    PausedWithOthers,
    /// It would need 40 s for the body.
    Slow,
    Cut,
}

define_tests! {
    ranks_wait_for_the_upload_of_the_first: send_from_ranks(FirstLink::Normal);
    pause_of_all_ranks_changes_no_sender: send_from_ranks(FirstLink::PausedWithOthers);
    one_rank_takes_over_from_a_slow_one: send_from_ranks(FirstLink::Slow);
    one_rank_takes_over_from_a_silent_one: send_from_ranks(FirstLink::Cut);
}

/// The other ranks start once the first has sent a tenth of the body.
async fn send_from_ranks(first_link: FirstLink) {
    let (cluster, ranks, body_length) = start_ranks(4).await;
    let (first, others) = ranks.split_first().unwrap();
    let send_from_others = async {
        let has_started = async || first.count_sent_bytes() > body_length / 10;
        wait_until("a tenth of the body", has_started).await;
        match first_link {
            FirstLink::Normal | FirstLink::PausedWithOthers => {}
            FirstLink::Slow => first.link.state.lock().is_very_slow = true,
            FirstLink::Cut => first.link.schedule_outage(0),
        }
        join_all(others.iter().map(Rank::expect_receipt)).await;
        first.link.end_outage();
    };
    let pause_bank = async {
        if first_link == FirstLink::PausedWithOthers {
            let is_due = async || first.count_sent_bytes() > body_length / 3;
            wait_until("a third of the body", is_due).await;
            // The runtime has one thread, so this stops every rank and link.
            std::thread::sleep(BANK_PAUSE);
        }
    };
    tokio::join!(first.expect_receipt(), send_from_others, pause_bank);
    let byte_counts = Vec::from_iter(ranks.iter().map(Rank::count_sent_bytes));
    let senders = byte_counts[1..].iter().filter(|&&it| it > body_length / 4);
    let expected_count = usize::from(matches!(first_link, FirstLink::Slow | FirstLink::Cut));
    assert_eq!(senders.count(), expected_count, "{byte_counts:?}");
    let total_bytes: usize = byte_counts.iter().sum();
    assert!(total_bytes < body_length * 3 / 2, "{byte_counts:?}");
    cluster.assert_no_exits();
}
