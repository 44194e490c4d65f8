# The guide's training loop crashed a bank under FSDP2 or DDP

**Found by:** a model tester for FSDP2, and another for `DistributedDataParallel`.

**Symptom:** With `while training_round.training_seconds > 0`, one rank began another step while the other was in `submit`. Gloo aborted, or averaged that gradient with one of the next round.

**Cause:** Each rank read its own clock.

**Fix:** After `load_into`, a hook counts the steps of the module's optimizer. The first rank that reads `training_seconds` after a step decides whether it is 0, by `compare_set` on one key in the store of the process group. Otherwise it is still the rank's own time.

**Regressions,** which model testers found:

- The key contained `TORCHELASTIC_RESTART_COUNT`, which each node counts alone. After one node's restart, the ranks disagreed again. Now a rank's first read replaces a decision about a later step, which earlier workers have left.
- A slow rank that trained alone continued to the fastest rank's count of steps, and the bank got `LateError`. Now a rank follows its own clock if the sequence numbers of its process groups show no collective call in its last step.
- With accumulated gradients, a decision held until the next optimizer step, which took half of the margin. Now it holds only until the next collective call of all ranks (`check_gradient_accumulation`). Under `no_sync` it must still hold, because another rank may already wait in the reduction.
- A rank that validated for half of the margin ignored the decision, while the other waited in the next step. Now the first read after a collective step always follows it (`check_paused_rank`).
- Under `PostLocalSGDOptimizer`, a step without a collective call made the ranks independent. Now they agree once two steps of the round have had such calls (`check_periodic_averaging`).
- Found by reading: ranks with epochs of different lengths compared unequal counts of steps, so the shorter one never stopped. Now ranks that read after the same collective call get one answer, and continue from one count (`check_uneven_epochs`).

**Rejected:** a collective call in the property would hang every program that reads it on rank 0 alone. Sequence numbers alone cannot order the reads, because gloo counts `send` and `recv` too. The first fix, an `all_reduce` after each step, covered only sharded modules. Under DDP it would hang a program in which only rank 0 uses the package.

**Cost:** one call to the store per step and rank. A loop without a `torch.optim` optimizer gets no agreement. A decision holds for at most half of the margin. Only gloo was tested.

**Test:** `test_ranks_load_submit_and_stop_alike` in `python/tests/test_ranks.py`. It expected the count of the shorter clock, and now expects that of the first reader, in both orders.

## Open

A model tester found three more loops, which `test_known_issue_ranks_stop_alike_and_on_time` shows. The package sees reads, steps and collective calls, but not which read ends the loop.

- With epochs of different lengths, a read within an epoch lets the rank with fewer steps continue alone.
- A rank that has paused for half of the margin gets 0 from its second read after a step, as in a nested loop. That read looks like one of a loop that takes no further step.
- Ranks that average once per epoch agree on a count of steps, so the slow one overruns by up to half of the margin. This is the cost of the fix for `PostLocalSGDOptimizer`, which was kept because its bug hung a rank.
