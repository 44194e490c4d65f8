# Replacements in quick succession lost the history

- **Found by:** two model testers, with real processes.
- **How it showed:** After four planned replacements, each awaited as the manual says, 80 of 401 rounds had a record. Replacing the disks in turn did the same.
- **Cause:** A coordinator was ready before it had the history, which it copied in the background at 16 rounds per second, and only while two members had it.
- **Fix:** It copies all kept rounds before it reports that it is ready, or asks for its vote. A newcomer waits until two members have answered for every round. A member with a new disk tries once and then takes its vote, which the cluster needs more.
- **A returning member:** A third tester lost the history by replacing two of three disks just after the third member had returned from 400 missed rounds. A member that lacks a round now copies all at once too, and is not ready until it has tried (`returning_member_is_ready_only_with_the_rounds_that_it_lacks`).
- **Rejected:** 32 batches at once within the exchange's 2 s. On a slow link all would time out at every attempt.
- **Tests:** `history_survives_quick_replacements`, `history_survives_quickly_replaced_disks`. A first version raced 150 rounds against the exchange, and passed without the fix; these stop the exchange.
- **Cost:** A join also waits for up to 64 MiB from each member.
- **Still open:** Readiness covers the copy in memory, which is saved with two syncs per round. A model tester replaced all three disks in turn and then stopped every coordinator; two kept 188 of 406 rounds. Readiness would have to await `save_records`. That was not built. `known_issue_new_disk_is_ready_only_with_a_saved_history` shows the bug.
