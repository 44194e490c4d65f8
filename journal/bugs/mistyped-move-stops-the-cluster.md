# A mistyped move stopped all rounds, and its correction was refused

- **Found by:** a model tester, on real processes.
- **How it showed:** With a vacant seat or one member down, `move-coordinator` to a wrong address succeeded, and no further round opened. Ordering the old address again was refused, since a change was pending.
- **Cause:** The change needs a majority at the new addresses. A replacement was checked for that, and a move was not.
- **Fix:** A move is refused unless a majority of the other members is up.
- **Limit:** If another member fails before a mistyped move has taken effect, rounds wait for it.
- **Test:** `move_that_would_leave_no_majority_is_refused`.
- **Cost:** With four seats, a vacant one must be filled before a move.
