# One check of what leaves a bank

Three rounds of model testers found private tables that were published, and wrong updates with receipts. Each interface had its own handling of `skip`, `local`, ties and loads, and each new combination found a gap.

## The design

1. **Resolve.** `_submitting.py` finds the loads that the weights follow, for this task and adapter, and maps their names to the model's. A Flower reply is renamed by the same matcher. Two interpretations are an error that names both.
2. **Check the origin.** `_provenance.py` knows for each live tensor which model and task have last filled it. That is per tensor and not per module, so wrappers, `state_dict()` and shared submodules need no rule of their own.
3. **Select.** `select_shared_tensors` in `_outgoing.py` removes the private tensors, and refuses a shared one with their memory or their values.

`python/tests/test_publication.py` compares what a cluster publishes with what was trained, for 7 interfaces, 3 wrappers, one and two tasks, and a model with every role.

## Options

| Question | Option | Result |
|---|---|---|
| Which of two loaded adapters? | The one that was loaded last | Release 0.5. It publishes a personal adapter that is loaded second |
| | The active one | Rejected on paper. It publishes a personal adapter that is trained second, for a program that 0.5 served rightly |
| | Both must agree, unless only the active one was trained | Chosen |
| When do two tensors overlap? | Equal address, shape and strides | Release 0.5. It misses every other view |
| | Intersecting byte ranges | Rejected on paper. It refuses disjoint columns of one matrix |
| | `numpy.shares_memory` on arrays that only describe the addresses | Chosen. It is exact, and reads nothing, so it works for any device |
| Ties in copies | The ties that the model records | Kept for Flower, where noise hides equal values. It misses a tie that only the bank has |
| | Any common value | Rejected on paper. Large or 16-bit tensors have such values by chance |
| | Equal ranges of whole rows or columns of a matrix, with at least four distinct values | Chosen, where no module shows the memory |

## Cost

For 20 dense layers with 20,000,000 parameters, one of them frozen, in three repetitions per release on a loaded machine, `load_into` took 0.106 to 0.115 s instead of 0.094 to 0.097 s.

## What remains

A private tensor that was changed on its way into a shared one, such as a scaled copy, cannot be seen. Without a module, neither can a tie to a vector or to a matrix that is still constant. Nor can a copy that goes through a machine with another state directory.
