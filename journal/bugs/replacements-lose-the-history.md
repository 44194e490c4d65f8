# Replacements in quick succession lost the history

- **Found by:** two model testers, with real processes.
- **How it showed:** After four planned replacements, each awaited as the manual says, 80 of 401 rounds had a record. Replacing the disks in turn did the same.
- **Cause:** A coordinator was ready before it had the history, which it copied in the background at 16 rounds per second, and only while two members had it.
- **Fix:** It copies all kept rounds before it reports that it is ready, or asks for its vote. A newcomer waits until two members have answered for every round. A member with a new disk tries once and then takes its vote, which the cluster needs more.
- **A returning member:** A third tester lost the history by replacing two of three disks just after the third member had returned from 400 missed rounds. A member that lacks a round now copies all at once too, and is not ready until it has tried (`returning_member_is_ready_only_with_the_rounds_that_it_lacks`).
- **Rejected:** 32 batches at once within the exchange's 2 s. On a slow link all would time out at every attempt.
- **Tests:** `history_survives_quick_replacements`, `history_survives_quickly_replaced_disks`. A first version raced 150 rounds against the exchange, and passed without the fix; these stop the exchange.
- **Cost:** A join also waits for up to 64 MiB from each member.
- **An unsaved copy:** A model tester replaced all three disks in turn and then stopped every coordinator; two kept 188 of 406 rounds. Readiness covered only the copy in memory. It now waits until that is written, and so does a newcomer's report (`new_disk_votes_at_once_and_is_ready_only_with_a_saved_history`, `newcomer_joins_only_with_a_saved_history`). That costs two syncs per round. The vote of a new disk does not wait, since a second lost disk would meanwhile stop the cluster. A failed write raises `disk_error` and ends the wait.
- **A replaying member:** The same tester saw `/readyz` at 200 with 234 of 260 rounds. The gap was measured against the member's own last round, and now against the leader's (`member_is_not_ready_while_it_replays_missed_rounds`).
