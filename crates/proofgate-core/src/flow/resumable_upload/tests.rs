use super::*;
use crate::flow::STATUS_INTERVAL;

const BODY_BYTES: u64 = 2_000_000;
const STEP: Duration = Duration::from_millis(10);
/// The index of the coordinator that answers the bank. It follows four ingest nodes and another coordinator.
const COORDINATOR: usize = 5;

#[derive(Clone, Copy, PartialEq)]
enum Response {
    Normal,
    /// It answers queries, and keeps calls waiting.
    Wait,
    /// The same, with a referral to the node with this index.
    Refer(usize),
    /// It receives the body from another process of the bank, and keeps calls waiting for their turn.
    OtherSender,
    /// It answers queries, and no call.
    Stuck,
    Silent,
    /// It answers a query with a wait, since the called node is only busy.
    Defer,
    Error(UploadFailure),
}

#[derive(Clone, Copy)]
struct Node {
    response: Response,
    held_bytes: u64,
    /// The bytes per second of the bank's path to it.
    rate: u64,
    partner: usize,
}

#[derive(Debug, Default)]
struct Trace {
    /// The index of the node and the millisecond of each call, and of each query.
    calls: Vec<(usize, u64)>,
    queries: Vec<(usize, u64)>,
    /// The nodes that the latest call named as unreachable.
    unreachable: Vec<Principal>,
    sent_bytes: u64,
    /// The millisecond at which a node had the whole body.
    end_ms: Option<u64>,
}

impl Trace {
    fn list_callees(&self) -> Vec<usize> {
        self.calls.iter().map(|it| it.0).collect()
    }
}

fn get_principal(index: usize) -> Principal {
    Principal::new([Role::Ingest, Role::Coordinator][index / 4], index as u32)
}

/// Runs an upload that starts at the deadline, for two minutes at most. Its window is 8 s, and the upload limit 16 s. Nodes 0 and 1 are
/// partners, as are 2 and 3. `script` changes the nodes at each millisecond.
fn run_upload(is_resumed: bool, script: impl Fn(u64, &mut [Node; 6])) -> Trace {
    let (start, mut trace) = (Instant::now(), Trace::default());
    let principals = Vec::from_iter((0..6).map(get_principal));
    let mut upload =
        ResumableUpload::new(BODY_BYTES as usize, &[], principals.split_at(4), is_resumed);
    let terms = UploadTerms {
        deadline: start,
        min_upload_rate: 500_000,
        upload_limit: Duration::from_secs(16),
    };
    let mut nodes = [1, 0, 3, 2, 0, 0].map(|partner| Node {
        response: Response::Normal,
        held_bytes: 0,
        rate: 500_000,
        partner,
    });
    let mut status_at = start;
    for time in (0..12_000).map(|step| STEP * step) {
        let (now, time_ms) = (start + time, time.as_millis() as u64);
        script(time_ms, &mut nodes);
        loop {
            match upload.choose_next_step(principals[COORDINATOR], now) {
                UploadStep::Call(node) => {
                    trace.calls.push((node.id as usize, time_ms));
                    (trace.unreachable, status_at) = (upload.list_unreachable(node), now);
                }
                UploadStep::Query(node) => trace.queries.push((node.id as usize, time_ms)),
                UploadStep::Wait(_) => break,
                UploadStep::Fail => return trace,
            }
        }
        for (index, &principal) in principals.iter().enumerate() {
            let (node, is_callee) = (nodes[index], upload.get_callee() == Some(principal));
            match node.response {
                _ if !is_callee && !upload.is_queried(principal) => {}
                Response::Error(failure) => upload.record_failure(principal, failure, now),
                Response::Silent => {}
                Response::Defer => upload.record_wait(principal, STALL_TIMEOUT, now),
                _ if !is_callee => {
                    let has_other_sender = node.response == Response::OtherSender;
                    upload.record_offset(principal, (node.held_bytes, has_other_sender), now);
                }
                Response::Stuck => {}
                Response::Wait | Response::Refer(_) | Response::OtherSender if now < status_at => {}
                Response::OtherSender => {
                    upload.record_status(None, &[], Some(terms), now);
                    status_at = now + STATUS_INTERVAL;
                }
                Response::Wait | Response::Refer(_) => {
                    if let Response::Refer(index) = node.response {
                        upload.record_referral(principals[index]);
                    }
                    upload.record_wait(principal, MAX_STATUS_INTERVAL, now);
                    status_at = now + MAX_STATUS_INTERVAL;
                }
                Response::Normal => {
                    let received = BODY_BYTES.min(node.held_bytes + node.rate / 100);
                    let written = received - received % BLOCK_BYTES as u64;
                    trace.sent_bytes += received - node.held_bytes;
                    nodes[index].held_bytes = received;
                    nodes[node.partner].held_bytes = nodes[node.partner].held_bytes.max(written);
                    if received == BODY_BYTES {
                        trace.end_ms = Some(time_ms);
                        return trace;
                    }
                    let held_bytes = HeldBytes {
                        received,
                        written,
                        is_awaiting_bank: true,
                    };
                    if status_at <= now {
                        let partners = [principals[node.partner]];
                        upload.record_status(Some(held_bytes), &partners, Some(terms), now);
                        status_at = now + STATUS_INTERVAL;
                    }
                }
            }
        }
    }
    trace
}

fn set_response(nodes: &mut [Node], is_active: bool, response: Response) {
    let response = if is_active {
        response
    } else {
        Response::Normal
    };
    nodes.iter_mut().for_each(|node| node.response = response);
}

#[track_caller]
fn assert_repeats_at_most(trace: &Trace, byte_count: usize) {
    assert!(trace.end_ms.is_some(), "{trace:?}");
    assert!(
        trace.sent_bytes <= BODY_BYTES + byte_count as u64,
        "{trace:?}"
    );
}

#[test]
fn waiting_upload_contacts_no_other_node() {
    let trace = run_upload(false, |time_ms, nodes| {
        set_response(nodes, time_ms < 40_000, Response::Wait);
    });
    assert_eq!((&trace.calls[..], trace.queries.len()), (&[(0, 0)][..], 0));
    assert_repeats_at_most(&trace, 0);
}

#[test]
fn queries_become_rarer_while_no_node_answers() {
    let trace = run_upload(false, |_, nodes| {
        set_response(nodes, true, Response::Silent)
    });
    let times_ms = Vec::from_iter(trace.queries.iter().map(|it| it.1));
    assert_eq!(times_ms, [1_000, 1_750, 3_250, 6_250, 12_250]);
}

#[test]
fn upload_stays_at_a_silent_node_that_others_know_to_be_busy() {
    let trace = run_upload(false, |time_ms, nodes| {
        set_response(&mut nodes[..1], time_ms < 30_000, Response::Silent);
        set_response(&mut nodes[1..], true, Response::Defer);
    });
    assert_eq!(trace.calls, [(0, 0)]);
    assert!(trace.queries.len() <= 15, "{trace:?}");
    assert_repeats_at_most(&trace, 0);
}

#[test]
fn third_node_is_the_coordinator_that_answers_and_learns_of_the_others() {
    let trace = run_upload(false, |_, nodes| {
        set_response(&mut nodes[..4], true, Response::Silent)
    });
    assert_eq!(trace.queries, [(1, 1_000), (COORDINATOR, 1_750)]);
    assert_eq!(trace.calls, [(0, 0), (COORDINATOR, 1_760)]);
    assert_eq!(trace.unreachable, [0, 1].map(get_principal));
}

#[test]
fn error_of_the_preferred_coordinator_leads_to_the_next_one_at_once() {
    let trace = run_upload(false, |_, nodes| {
        set_response(&mut nodes[..4], true, Response::Silent);
        nodes[COORDINATOR].response = Response::Error(UploadFailure::Unavailable);
    });
    assert_eq!(trace.calls, [(0, 0), (4, 1_770)]);
}

#[test]
fn silent_coordinator_is_followed_by_another_coordinator() {
    let trace = run_upload(false, |_, nodes| {
        set_response(nodes, true, Response::Silent);
        nodes[4].response = Response::Normal;
    });
    assert_eq!(trace.calls, [(0, 0), (4, 3_260)]);
}

#[test]
fn only_reachable_node_is_queried_again_after_a_transient_error() {
    let trace = run_upload(false, |time_ms, nodes| {
        set_response(nodes, true, Response::Silent);
        let error = Response::Error(UploadFailure::Unavailable);
        set_response(&mut nodes[COORDINATOR..], time_ms < 2_000, error);
    });
    assert_eq!(trace.calls, [(0, 0), (COORDINATOR, 2_510)]);
}

#[test]
fn upload_resumes_at_the_partner_of_a_silent_or_restarted_node() {
    let silent = run_upload(false, |time_ms, nodes| {
        set_response(&mut nodes[..1], time_ms > 3_000, Response::Silent);
    });
    assert_eq!(silent.calls, [(0, 0), (1, 4_010)]);
    assert_repeats_at_most(&silent, BLOCK_BYTES);
    let restarted = run_upload(false, |time_ms, nodes| {
        nodes[0].held_bytes *= u64::from(time_ms != 3_000);
    });
    assert_eq!(restarted.list_callees(), [0, 1]);
    assert_repeats_at_most(&restarted, BLOCK_BYTES);
}

#[test]
fn upload_stays_after_an_outage_of_the_bank_although_other_nodes_answer_first() {
    let trace = run_upload(false, |time_ms, nodes| {
        set_response(
            &mut nodes[..1],
            (3_000..12_500).contains(&time_ms),
            Response::Silent,
        );
        set_response(
            &mut nodes[1..],
            (3_000..12_000).contains(&time_ms),
            Response::Silent,
        );
    });
    assert_eq!(trace.calls, [(0, 0)]);
    assert_repeats_at_most(&trace, 0);
}

#[test]
fn upload_returns_to_the_holders_after_their_errors() {
    let trace = run_upload(false, |time_ms, nodes| {
        let error = Response::Error(UploadFailure::Unavailable);
        set_response(&mut nodes[..2], (3_500..4_000).contains(&time_ms), error);
    });
    assert_eq!(trace.list_callees(), [0, 1, 2, 0]);
    assert_repeats_at_most(&trace, 2 * BLOCK_BYTES);
}

#[test]
fn node_that_only_answers_queries_is_tried_ever_more_rarely() {
    let trace = run_upload(false, |time_ms, nodes| {
        set_response(&mut nodes[..1], time_ms > 3_500, Response::Stuck);
        nodes[1].response = Response::Silent;
    });
    assert!(
        trace.end_ms < Some(20_000) && trace.calls.len() <= 6,
        "{trace:?}"
    );
    assert_repeats_at_most(&trace, BODY_BYTES as usize);
}

#[test]
fn restarted_bank_finds_the_node_that_has_most() {
    let trace = run_upload(true, |time_ms, nodes| {
        if time_ms == 0 {
            (nodes[2].held_bytes, nodes[3].held_bytes) = (1_500_000, 1_800_000);
        }
    });
    assert_eq!(trace.list_callees(), [0, 3]);
    assert!(trace.sent_bytes < 220_000, "{trace:?}");
}

#[test]
fn process_that_awaits_its_turn_outlasts_the_stall_timeout_of_the_sender() {
    for (stall_ms, expected) in [(1_700, &[0][..]), (2_300, &[0, 1, 0])] {
        let trace = run_upload(true, |time_ms, nodes| {
            nodes[1].held_bytes = BLOCK_BYTES as u64;
            nodes[0].response = match (1_010..1_010 + stall_ms).contains(&time_ms) {
                true => Response::Silent,
                false => Response::OtherSender,
            };
        });
        assert_eq!(trace.list_callees(), expected, "{trace:?}");
    }
}

/// The sender has moved to the partner, which has fewer bytes, and so has left its turn to this process.
#[test]
fn process_whose_turn_comes_waits_behind_the_sender_at_another_node() {
    let trace = run_upload(true, |time_ms, nodes| {
        let sender_index = usize::from(time_ms >= 1_000);
        set_response(nodes, false, Response::Normal);
        nodes[sender_index].response = Response::OtherSender;
        if time_ms == 990 {
            (nodes[0].held_bytes, nodes[1].held_bytes) = (500_000, BLOCK_BYTES as u64);
        }
    });
    assert_eq!(trace.list_callees(), [0, 1], "{trace:?}");
    assert!(trace.sent_bytes < MIN_SAVED_BYTES, "{trace:?}");
}

#[test]
fn every_slow_path_is_left_in_time_for_the_upload_limit() {
    for rate in [0, 1_000, 20_000, 50_000] {
        let trace = run_upload(false, |_, nodes| {
            (nodes[0].rate, nodes[1].rate) = (rate, rate)
        });
        assert_eq!(trace.list_callees().last(), Some(&2), "{rate}: {trace:?}");
        assert!(
            trace.end_ms.is_some_and(|it| it < 16_000),
            "{rate}: {trace:?}"
        );
    }
}

#[test]
fn slow_link_of_the_bank_repeats_little_and_never_moves_to_a_coordinator() {
    for rate in [40_000, 60_000, 100_000, 150_000, 250_000] {
        let trace = run_upload(false, |_, nodes| {
            nodes.iter_mut().for_each(|it| it.rate = rate)
        });
        assert!(trace.calls.len() <= 4 && trace.list_callees().iter().all(|&it| it < 4));
        // The upload limit needs 125,000 bytes per second. A bank below that has little to lose.
        let max_bytes = if rate < 125_000 {
            BODY_BYTES as usize / 3
        } else {
            BLOCK_BYTES
        };
        assert_repeats_at_most(&trace, max_bytes);
    }
}

#[test]
fn errors_end_the_upload_without_a_fallback() {
    for (failure, expected) in [
        (UploadFailure::Unavailable, &[0, 1, 2, 3][..]),
        (UploadFailure::Mismatch, &[0, 1]),
        (UploadFailure::Denied, &[0, 1]),
        (UploadFailure::NotNeeded, &[0]),
    ] {
        let trace = run_upload(false, |_, nodes| {
            set_response(nodes, true, Response::Error(failure))
        });
        assert_eq!(
            (&trace.list_callees()[..], trace.queries.len()),
            (expected, 0)
        );
    }
}

#[test]
fn referred_upload_keeps_its_position_until_the_other_node_answers() {
    let failure = Response::Error(UploadFailure::Unavailable);
    for (response, expected) in [
        (Response::Normal, vec![0, 3]),
        (Response::Silent, vec![0]),
        (failure, vec![0]),
    ] {
        let trace = run_upload(false, |time_ms, nodes| {
            nodes[0].response = if time_ms < 9_000 {
                Response::Refer(3)
            } else {
                Response::Normal
            };
            nodes[3].response = response;
        });
        assert_eq!(
            (trace.list_callees(), trace.sent_bytes),
            (expected, BODY_BYTES)
        );
    }
}

#[test]
fn upload_returns_to_the_sender_at_a_node_that_it_left_before_any_answer() {
    let trace = run_upload(true, |time_ms, nodes| {
        nodes[0].held_bytes = BODY_BYTES / 2;
        nodes[0].response = match time_ms {
            ..1_500 => Response::Silent,
            _ => Response::OtherSender,
        };
        nodes[1].partner = 2;
    });
    assert_eq!(trace.list_callees(), [0, 1, 0]);
}
