# `late` became `absent` once its recorders lost their disks

- **Found by:** a model tester.
- **How it showed:** A wiped or new coordinator said `absent`, although three peers held the refusal.
- **Cause:** A coordinator served only its own observation, never its copies of the others.
- **Fix:** Copies are served too, and count when two peers send the same. Observations are merged instead of replaced, so a wiped recorder's empty one removes nothing.
- **Test:** `recorded_outcomes::late_header_stays_in_the_history_when_every_disk_is_lost_in_turn`.
- **Cost:** `SyncHistory`, which only coordinators exchange, has changed.
