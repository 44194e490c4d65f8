//! The leader's driver: congested links of the service pause the body window, and slow banks do not.

use std::time::Duration;

use proofgate_core::{closing::*, state::*, *};

use crate::support::{cluster::*, driver::*, *};

const DEADLINE_MS: u64 = 20_000;
const START_MS: u64 = 18_000;
const SUBMISSION_COUNT: u32 = 60;
const MIN_RATE: f64 = 10_000.0;

/// A round in which the first banks are accepted, and the others start to upload at `START_MS`.
struct Scenario {
    cluster: Cluster,
    leader: TestLeader,
    uploads: Vec<(Submission, f64)>,
    body_length: f64,
}

impl Scenario {
    fn start(upload_count: u32) -> Self {
        Self::start_with_duration(upload_count, Duration::from_millis(DEADLINE_MS))
    }

    fn start_with_duration(upload_count: u32, duration: Duration) -> Self {
        let body_length = Cluster::start().prepare_valid(0).body.len();
        let settings = RoundSettings {
            duration,
            min_upload_rate: MIN_RATE as u32,
            ..create_settings()
        };
        let mut cluster = Cluster::create_empty();
        for operation in list_setup_operations(settings, SUBMISSION_COUNT) {
            cluster.operate(operation).unwrap();
        }
        cluster.advance();
        cluster.accept_banks(0..SUBMISSION_COUNT - upload_count);
        cluster.tick(cluster.get_round().clock.get_remaining_ms() - DEADLINE_MS);
        let mut leader = TestLeader::new(&cluster);
        leader.run_for(&mut cluster, START_MS);
        let uploads = (SUBMISSION_COUNT - upload_count..SUBMISSION_COUNT).map(|bank| {
            let submission = cluster.prepare_valid(bank);
            assert_eq!(cluster.submit(&submission), None);
            (submission, 0.0)
        });
        Self {
            uploads: uploads.collect(),
            cluster,
            leader,
            body_length: body_length as f64,
        }
    }

    fn get_window_ms(&self) -> u64 {
        self.cluster.get_round().clock.get_body_window_ms()
    }

    /// Runs until no body is missing, and returns the number of refusals and the time since the deadline. `get_rate`
    /// returns a multiple of `min_upload_rate` for an upload's index, and the number of unfinished uploads.
    fn run_uploads(mut self, get_rate: impl Fn(usize, usize) -> f64) -> (usize, u64) {
        let (mut previous, length) = (self.leader.now, self.body_length);
        let end_ms = self.leader.run_until(&mut self.cluster, |leader, cluster| {
            let seconds = (leader.now - std::mem::replace(&mut previous, leader.now)).as_secs_f64();
            let open_count = self.uploads.iter().filter(|it| it.1 < length).count();
            let mut progress = Vec::new();
            for (index, (submission, offset)) in self.uploads.iter_mut().enumerate() {
                if *offset >= length || cluster.get_refusal(submission).is_some() {
                    continue;
                }
                *offset += get_rate(index, open_count) * MIN_RATE * seconds;
                if *offset >= length {
                    cluster.store(submission);
                    continue;
                }
                progress.push(UploadProgress {
                    submission: submission.header.statement.compute_id(),
                    received_bytes: *offset as u64,
                    is_blocked: false,
                    idle_ms: 0,
                });
            }
            let is_done = progress.is_empty() && cluster.get_round().phase != Phase::Open;
            leader.get_node(get_ingest(1)).uploads = progress;
            is_done
        });
        let is_refused = |it: &&(Submission, f64)| self.cluster.get_refusal(&it.0).is_some();
        let refusal_count = self.uploads.iter().filter(is_refused).count();
        (refusal_count, end_ms - DEADLINE_MS)
    }
}

/// The shares of the link are unequal, so that two thirds of the uploads end long before the others.
#[test]
fn uploads_that_share_a_saturated_link_are_awaited() {
    let get_rate = |index, open_count: usize| {
        let weight = if index < 20 { 1.0 } else { 5.0 };
        1.2 * weight / (open_count.min(20) + 5 * open_count.saturating_sub(20)) as f64
    };
    let scenario = Scenario::start(60);
    let window_ms = scenario.get_window_ms();
    let (refusal_count, waited_ms) = scenario.run_uploads(get_rate);
    assert_eq!(refusal_count, 0);
    assert!(waited_ms > 3 * window_ms, "{waited_ms} ms");
}

/// Neither would finish within a quarter of the round. The first is the known issue of a congested minority.
#[test]
fn half_of_the_banks_or_trickles_do_not_pause_the_window() {
    for (upload_count, rate) in [(30, 0.04), (60, 0.01)] {
        let scenario = Scenario::start(upload_count);
        let window_ms = scenario.get_window_ms();
        let (refusal_count, waited_ms) = scenario.run_uploads(|_, _| rate);
        assert_eq!(refusal_count, upload_count as usize);
        assert!(waited_ms < window_ms + 500, "{waited_ms} ms");
    }
}

/// The leader sees the same progress as from slow banks, and awaits both.
#[test]
fn any_minority_of_the_banks_on_a_saturated_link_is_awaited() {
    for upload_count in [1, 5, 30] {
        let get_rate = |_, open_count| 0.04 * upload_count as f64 / open_count as f64;
        let scenario = Scenario::start_with_duration(upload_count, Duration::from_secs(600));
        assert_eq!(scenario.run_uploads(get_rate).0, 0);
    }
}

#[test]
fn banks_that_trickle_do_not_prolong_a_congestion() {
    let scenario = Scenario::start(60);
    let honest_end_ms = (scenario.body_length / MIN_RATE / 0.04 * 1e3) as u64 + START_MS;
    let limit_ms = honest_end_ms - DEADLINE_MS + 3_000 + scenario.get_window_ms();
    let get_rate = |index, _| if index < 20 { 0.005 } else { 0.04 };
    let (refusal_count, waited_ms) = scenario.run_uploads(get_rate);
    assert_eq!(refusal_count, 20);
    assert!(waited_ms < limit_ms, "{waited_ms} ms");
}
