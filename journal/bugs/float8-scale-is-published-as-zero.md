# The scale of a Keras float8 layer was published as 0

**Found by:** a model tester's lead, that a published float8 model predicted up to 0.2 away from its only bank's.

**The lead** is float8's own rounding under slightly different scales. With the bank's scales, the predictions differed by at most 0.004.

**Symptom:** With a ReLU in the layer, the bank's training gave NaN in round 2, and `submit` refused it.

**Cause:** Keras marks the scales as trainable, so they are quantized like weights. `outputs_grad_scale` was 1.4e-6, below the step of 3e-5, and was published as 0. The layer divides each gradient by it.

**Fix:** `load_into` leaves the module's own `outputs_grad_scale` in place of a 0. No prediction depends on it, and each step computes it anew. The same program then trained for 7 of 7 rounds.

**Cost:** None for other models.

## Input scales

With inputs below 0.001, `inputs_scale` was published as 0 too, and the model predicted NaN. A Flower client loads its arrays itself, and got every 0.

**Fix,** which replaces the one above: import refuses each `amax_history` and its `scale` until they are declared `local` or `frozen`. The names are those of Keras and of Flax, so a file is checked too.

**Rejected:** excluding the scales by default. They would stay 1, and the published model would silently clip every input above 448. Whoever serves a model with local scales must calibrate it.

A list has no names, and a model tester got a negative scale through one. There, three pairs of a scalar and a vector of one length are refused (`test_float8_scales_in_a_list_need_a_role`).

**Tests:** `test_float8_scales_are_not_averaged` and `test_a_float8_layer_with_local_scales_trains_on_tiny_inputs` in `python/tests/test_keras.py`.
