# The operator declares what a tensor is

## Problem

Seven bugs had one cause: the package inferred a tensor's meaning from its name, its position or its values, and a wrong inference was silent. They were [swapped Keras layers](bugs/keras-variables-are-swapped.md), [embedding tables](bugs/models-reveal-records.md),
[float8 scales](bugs/float8-scale-is-published-as-zero.md), [wrapped variances](bugs/flax-layer-publishes-negative-variance.md), [frozen state](bugs/keras-state-keeps-initial-value.md), [a PEFT base](bugs/base-statistics-drift-under-an-adapter.md) and [clones](bugs/clones-count-twice.md).
Each earlier fix had refined the inference, and several caused regressions.

## Options

| Option | Result |
|---|---|
| Declare every tensor | Every existing program breaks, for layers whose role was never wrong |
| Refine each inference again | No rule separates the last cases: both readings have the same names and values |
| **Infer what is clear, and refuse the rest until it is declared** | Chosen. One argument, `roles`, and one option, `--role`, checked in the model crate for Python and the command line alike |

## Decisions

- **A local tensor is never loaded,** not even once, as counters are. A bank that restarts from its checkpoint would otherwise lose its table at the first `load_into`. It can then also have any number of rows.
- **The file keeps a local tensor's initial values.** Flower clients and `load_state_dict` need every array, and two tables of zeros would never train.
- **`shared` is no role of its own.** `{"*": "shared"}` must not turn running statistics into weights, and any other declaration overrides it, so the order of patterns cannot publish a local table.
- **Version 3 is written only if needed.** Other models keep their hashes.
- **A stored model is never refused.** Restores and rollbacks import files that were written before these rules.
- **The vocabulary tables of a Transformers checkpoint pass by name.** Their rows are no ids. In a module, every `Embedding` needs a role.

**Rejected:** a bank that refuses at `submit` a table that the operator's file did not show. That would close the gap of names, but would stop every stored model after its training.

## Inferences that remain

| Inference | Why it stays |
|---|---|
| Statistics by name, and in a list by their initial values | Ordinary Flax and Flower programs rely on it, and an unclear list is refused |
| Keras state, by the assignments in its layer's `call` | A variable that is wrongly frozen is refused at `submit` |
| Whether a dict has been trained, for `keep_statistics` | JAX replaces the dict in every step, so it has no identity |

## What no rule can infer

A variance under a name that shows none, such as a PyTorch buffer `sigma2`, is averaged as a mean unless it is declared. Refusing every positive buffer would refuse each `pos_weight` and input scale. That average is the right value, but its rounding could cross 0,
which gave NaN. A bank now rounds such a change toward zero, so the mean of values that are not negative is not negative, whatever they mean (`variance_that_is_averaged_as_a_mean_never_becomes_negative`). Its step stays absolute, about 5e-5 at first,
where a declared variance has a relative one.

A file, a dict or a list does not even show what is a buffer. There, `sigma2` with its initial ones has the bytes of the trained scale of a `LayerNorm`, and a table `users.weight` those of a `Linear` layer with that name. A rule that refuses one refuses the other,
and so every model with a vector of ones or a matrix. The declaration is the only further input.

## Size

The aim of a smaller package was missed. The ranks' agreement, the tolerances of a PEFT base and the check of Keras 2's numbers are deleted, but labels, the check for stale weights and Flower's own arrays are new: 3,507 lines of Python became 3,648.
The inferences above are what could still go, at the price of breaking ordinary programs.

## The check of the arguments that no fix exists

A model that wrote none of them read each, and ran nothing.

| Argument | Verdict |
|---|---|
| Arrays computed from an earlier model | **Valid.** Both programs make the same calls with the same bytes, and one is right. Asking the caller to name its base would not help, since it would name the round's |
| Swapped Keras layers, with a model file of 0.4 | **Valid.** The file has nothing that shows the operator's order |
| The same in a Flower client | **Not valid.** The three cases are limits of this hook. `run_client` could import Keras itself when the model has labels, record layers in a global instead of a `ContextVar`, and wrap `Variable.assign`. They are rare, but open |
| The same for two unnamed branches with equal inputs and activation | **No argument is given.** Their consumers could often tell them apart |
| A table or a variance under another name in a file, a dict or a list | **Valid.** The bytes equal those of a layer that must be accepted. For a module's buffer it is a matter of cost, and the rounding toward zero removes the NaN |
| Undeclared clones | **Valid** for the file and for the norm. A bank whose module ties them could still name the missing declaration |
| The block code after an upgrade without `resume` | **A cost, not an impossibility,** as its author says. It stays open |
| A PEFT base's statistics after a restart from a checkpoint | **Not an impossibility.** The model file could record a digest of the base's statistics, and `lora_alpha`. It stays open |
