# Health was `healthy` while a drained coordinator was down

- **Found by:** a model tester.
- **How it showed:** No problem was listed, although rounds survived no further crash.
- **Cause:** Health excused every drained node, but a coordinator still votes and signs.
- **Fix:** Only ingest nodes and verifiers are excused, on the page too.
- **Test:** `stall_reports::drained_coordinator_that_is_down_is_a_problem`.
- **Cost:** None.
