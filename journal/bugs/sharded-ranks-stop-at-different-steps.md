# The guide's training loop crashed a bank under FSDP2

**Found by:** a model tester.

**Symptom:** With `while training_round.training_seconds > 0`, one rank began another step while the other was in `submit`, and Gloo aborted.

**Cause:** Each rank read its own clock.

**Fix:** After `load_into` of a sharded module, a hook on `Optimizer.step` reduces the ranks' times to their minimum. `training_seconds` is still the rank's own time, but whether it is 0 follows the agreed value.

**Rejected:** a collective call in the property would hang every program that reads it on rank 0 alone. A hook on the forward pass would hang an evaluation with uneven batches under hybrid sharding.

**Cost:** one `all_reduce` of a scalar per step. A loop without a `torch.optim` optimizer gets no agreement.

**Test:** `test_ranks_load_submit_and_stop_alike` in `python/tests/test_ranks.py`.
