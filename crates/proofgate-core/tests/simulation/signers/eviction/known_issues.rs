//! Evictions that lose what the README's known issues name.

use super::{answers::*, *};

/// The leader has answered the bank, and has not replicated the signatures.
#[test]
#[should_panic(expected = "known issue: the eviction forgets a receipt")]
fn known_issue_eviction_forgets_the_last_receipts_of_the_round_that_it_aborts() {
    let (mut run, mut cluster) = start_run();
    cluster.offer_keys();
    replicate_log(&mut run, &mut cluster, 3, 3);
    let submission = accept_bank(&mut run, &mut cluster, 0);
    replicate_log(&mut run, &mut cluster, 3, 3);
    let receipt = Outcome::Accepted(cluster.get_receipt(&submission).into());
    let answer = find_answer(&evict_leader(&mut run), &submission).unwrap();
    let is_aborted = answer == Outcome::Refused(Refusal::RoundAborted { round: 1 });
    assert!(!is_aborted, "known issue: the eviction forgets a receipt");
    assert_eq!(answer, receipt);
}
