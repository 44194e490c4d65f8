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

## The replacement

A model tester found three more loops that failed: a read within epochs of different lengths, a second read after a long pause, and ranks that average once per epoch. The package saw reads, steps and collective calls, but not which read ends the loop, so no seventh rule could be complete.

The caller now says it: `should_stop()` is a collective call, and `training_seconds` is each rank's own time. That deleted the agreement (197 lines, last at `fe113f88`) with its optimizer hook and its use of PyTorch's private store and counters.

**Rejected:** one decision for the n-th read of each rank. It is short, but a rank that also logs the time shifts its count, which is the same guess again.

**Cost:** a loop of several ranks on `training_seconds` must change one line. Reading the property in such a process logs that once. It cannot raise, because ranks that reduce the time themselves are right. Each `should_stop()` is one `all_gather_object`; only gloo was tested.

**Test:** `test_ranks_load_submit_and_stop_alike`, with unequal clocks under FSDP2 and DDP, unequal epochs, reads on one rank only, and a subgroup.
