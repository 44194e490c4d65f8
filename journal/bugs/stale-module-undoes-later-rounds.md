# A module of an earlier round undid the later ones

**Found by:** a model tester.

**Symptom:** A bank loaded round 1, trained for three rounds, and submitted in round 4. It got a receipt, and the weights fell from 0.3 to 0.01. `proofgate submit --base` refused the same weights.

**Cause:** `submit` subtracted the round's model from whatever it was given.

**Fix:** `load_into` records the model's hash for each trained PyTorch parameter, its storage, each Keras variable and each array of a dict; so does reading an array of the model. `submit` refuses a tensor whose last load was of another model. Copies have no such link, so they are refused if the bank has read other models, and the process has never read this one. After round 1, a module is also refused if the process has read no model at all, as after a restart from a checkpoint.

**A plain dict in a process that has read no model** gets one warning, and passes. `6ac300f9` refused it, which was undone: it broke a shared test case, and programs of release 0.4 that get the model in another process, or compute their arrays without it.

No refusal can keep those programs. Take two banks whose submitting machines have the same history: the same state directory, calls and bytes. At both, another machine downloads every model, and hands arrays to the first. One has trained them from the round's
model, which 0.4 documents, and the other from an earlier one. Their arrays can be equal, as [below](#what-no-rule-can-refuse). Neither the package nor the service sees a difference, so refusing the second refuses the first.
That includes a record of reads in the state directory, which was rejected on paper: it refuses the first bank as soon as its submitting machine has read any one model.

**Failed attempt:** a record per module, with the last load found by shared memory. A load through a temporary wrapper was forgotten with the wrapper, so a right module was refused. The search also took time for each module of the process.

**Rejected:** comparing distances to the two models refuses an honest bank whose update opposes the last step. Sending the change against the old model is not "computed against this round's model".

**Cost:** a module or an array that has once had a model's values, and is later filled in another way, is refused until it gets `load_into` again.

## What no rule can refuse

New arrays can have been computed from an earlier model, in a process that has also read the round's. Take two programs that read the models `a` and then `b`. One submits `a + d`, and the other `b + e`, where its training gave `e = a - b + d`.
The package sees the same calls and the same bytes, and the second is right. An update like `e`, which reverses the last step, is what a bank sends whose data that step has harmed. Only a mark that travels through the arithmetic could separate them, and
none survives `torch.from_numpy`, JAX or a file. This is [the missing proof of training](open-no-proof-of-training.md), seen from the bank.

**Checked by another model:** both arguments are valid. They cover arrays that are linked to no load, in a process that has read no model or has also read the round's, and they assume that the programs of release 0.4 must keep working.
A required argument that names the base, like `--base`, would catch some of these mistakes, and break those programs.

## Arrays that are much closer to an earlier model

A required `base` would break every program, and its author would pass the round's model without a thought. So `submit` first demanded it only for arrays that are linked to no load, and whose distance to an earlier model is under half of that to the round's.
The process keeps 256 values of each tensor of the first and the last 16 models that it has read. Models before a rollback do not count, nor does a step with under 16 distinct values.

The ratio comes from 48 simulated trainings in NumPy, of 5 banks and 30 rounds: digits and breast cancer, linear and with a hidden layer, a momentum of 0, 0.5 and 0.9, like and unlike banks, and 5 and 50 local steps. A training counts if any of its rounds is refused.

| Ratio | Honest trainings refused | A bank that always starts from the first model is refused | A bank that is one round late is refused |
|---|--:|--:|--:|
| 1 | 20 | 48 | 37 |
| 0.75 | 0 | 44 | 15 |
| **0.5** | 0 | 37 | 10 |
| 0.25 | 0 | 29 | 3 |

That simulation had only stationary data, and the refusal [stopped honest banks](honest-banks-were-refused-as-stale.md). It is now a warning, and `base` is gone. The bug stays open, by the argument above.

**Tests:** `python/tests/test_provenance.py`.
