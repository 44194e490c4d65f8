# After an eviction under 0.2 and the upgrade, no coordinator could join

- **Found by** a model tester.
- **Symptom.** A newcomer or an empty disk refused every snapshot, and accused the honest leader, until the leader took another one: for ever, while paused.
- **Cause.** The first snapshot after such an eviction proposes the committee without the evicted member. Later releases keep its seat, so no order supports that proposal.
- **Fix.** A coordinator that starts on such a snapshot takes a new one, once the proposal is settled.
- **Rejected.** Accepting the old form: a lying leader could then shrink the committee after any eviction.
- **Test.** `a_lost_disk_is_refilled_after_an_eviction_by_release_0_2`.
- **Cost.** Not measured.
