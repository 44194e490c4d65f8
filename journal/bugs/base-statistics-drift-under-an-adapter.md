# The running statistics of a PEFT base drifted from the published model

**Found by:** a model tester.

**Symptom:** The model was only a LoRA adapter, on a base with BatchNorm. After `load_into`, the bank's module had an accuracy of 0.87, and the base with the published adapter had 0.51.

**Cause:** The base's buffers counted as frozen. Training changed them, `submit` dropped them, and `load_into` had no values for them.

**Fix:** The first `load_into` records them in their layers. Later calls restore them, unless `keep_statistics` or `skip` applies, and warn with the two remedies: eval mode, or `modules_to_save`. A sample of the frozen parameters shows when the bank has loaded another base. It may differ by rounding: with an exact digest, a model tester's `merge_adapter` and `unmerge_adapter` silently disabled the reset. Another model tester did the same with a first unit whose weights were near 0. The sample is now spread over each tensor.

**Rejected:** a refusal would end the loop of every such bank, although its adapter is useful if its data resembles the base's. Forcing eval mode would change how the bank trains.

**Cost:** The tester's bank now measures the true 0.51 until it applies a remedy. A base with a merged adapter counts as another base.

**Tests:** `python/tests/test_base_statistics.py`.

## A conversion to 16 bits and back

After a model tester's `.bfloat16().float()`, the base counted as another one, and kept its trained statistics.

**Failed attempt** (a790c3b): the tolerance was that of the narrowest dtype that holds the sample. A model tester's lightly fine-tuned base then got the older one's statistics, and an accuracy of 0.55 instead of 0.99.

**Fix:** The recorded sample is also compared after rounding it to bfloat16 and to float16. The tolerance stays, so one value that differs in its last 16-bit digit still shows another base.

**Test:** `test_a_base_that_was_narrowed_and_widened_gets_its_statistics_back`.

## The caller decides

A bank that calls `merge_adapter` and `unmerge_adapter` between the two conversions changes the base by a few last digits of the 16-bit dtype. The fine-tuned base above differs by as much, so no tolerance can tell the two apart. The base counted as another one, and kept its trained statistics.

**Fix:** the tolerances are deleted, and the sample is compared exactly. If it and the statistics have both changed, `load_into` refuses, before it changes anything, until `is_new_base` says which it is.

**Cost:** a bank that trains its base's statistics and also merges or converts it must pass `is_new_base=False`.

**Test:** `test_a_base_whose_parameters_and_statistics_have_changed_needs_a_decision`.

## Merged adapters and restarts

A model tester loaded each model into a module whose adapter was still merged. It ignored the new adapter, and `unmerge_adapter` then subtracted the wrong one. `load_into` now refuses that (`test_a_module_with_a_merged_adapter_is_refused`).

A process that started from a checkpoint of its whole module took the drifted statistics for those of the base; outputs differed by up to 0.71.

**Fix:** the first load also saves the record in the bank's state directory, under the digest of the sample. A later process continues from it by the same rules, so it resets the statistics of the same base, and asks for `is_new_base` if the parameters differ too.

**Rejected,** on paper: the record as an entry of `state_dict()`, which a strict load into a new module refuses. And a hook that saves the original values in place of the trained ones, which would change every checkpoint without a sign.

Another `lora_alpha` was not noticed either. **Fix:** a model that is written from a module records each adapter's scaling, the role `scaling:FACTOR` declares it for a dict or a file, and `load_into` refuses another.

**Cost:** a bank that changes to another base with the same shapes passes `is_new_base=True` once.

**Tests:** `test_a_checkpoint_of_the_whole_module_gets_the_original_statistics`, `test_a_restart_with_other_parameters_and_statistics_needs_a_decision` and `test_another_lora_alpha_is_refused`.

## What remains

- In a new state directory, a drifted checkpoint is the same input as a base that was trained with those statistics. The model has nothing of the base, and banks may bring their own.
- An adapter's tensors are the same bytes for every `lora_alpha`, so no check can find an undeclared one. Demanding the role would refuse every operator's program of release 0.4 that writes an adapter. A Flower client shows no module, so its scaling is as unknown as its activations.

**Checked by another model:** both arguments are valid for a model that records nothing of the base or of the scaling, which includes every file of release 0.4. The first does not exclude a fix for new files.
A model that is written from a module could record digests of its base's parameters and statistics, as it records the scaling, and `load_into` could ask for a decision if only the statistics differ.

## The model records its base

`get_peft_model_state_dict` returns the module's own memory, so `write_initial_model` finds that module among the live objects, and records its scalings and a fingerprint of each tensor of its base. The operator's documented program needs no change, which a new argument would have meant.

A digest would refuse a base in bfloat16. A fingerprint is the norm of up to 1,024 values and four projections of them with fixed signs. `load_into` refuses a distance above 1% of the norm; rounding to bfloat16 gives 0.4% at most.
Parameters are compared at a module's first load, since merging in every round would add up its rounding. Statistics are compared after their reset.

**Cost:** a bank that brings its own base must name it in `skip`. The file shows five numbers per tensor of the operator's base. A node or a bank of release 0.5 cannot read such a file.

**Open:** a base that differs by less than 1%, quantized, sharded and offloaded tensors, a Flower client, and an adapter that comes from a file or whose module no longer exists.

**Tests:** `test_a_model_records_the_base_and_the_scaling_of_its_adapter`, `test_a_checkpoint_with_trained_statistics_is_no_original_base` and `test_the_recorded_base_may_be_rounded_and_wrapped`.
