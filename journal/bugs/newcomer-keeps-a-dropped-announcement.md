# No round was published after an eviction that completed a change of the committee

- **Found by:** the simulation of tasks, in seeds 8015582 and 8016191 of 20,000.
- **Cause:** The lying leader held a majority's signatures on the successor, and showed its first round to the newcomer alone. The eviction asks the previous committee, so the newcomer kept its promise on that announcement. The round opened again, and needed all
  three remaining signatures.
- **Fix:** The last signer that joined before the latest eviction, if it has never frozen, drops its promises in its first round if their announcement predates that eviction.
- **Why only the newcomer:** An eviction with `--accept-lost-rounds` can leave a task's round unsettled. If every absent member dropped its promises, two of them and the members that had not signed could certify a second model with six coordinators. With one, a second
  majority needs the evicted key.
- **Not taken:** Surveying again under the successor would make the eviction wait for a newcomer that is down, with the cluster suspended.
- **Review:** A model tester found that the first version let every member drop its promises that had joined since the task's last round, and that the argument needs 4 or 6 coordinators.
- **Tests:** `newcomer_drops_an_announcement_that_an_eviction_has_dropped_without_it`, and `founder_keeps_its_promise_after_an_eviction_that_it_has_missed`.
