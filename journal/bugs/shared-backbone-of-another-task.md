# A head was trained on another task's backbone

**Found by:** a model tester.

**Symptom:** Two modules shared a frozen backbone, and the second load overwrote it. The first update got a receipt, with a relative error of 1.8.

**Cause:** Only trained tensors recorded their model.

**Fix:** Frozen tensors and statistics record a CRC-32 of what was loaded. If their last load was of another model, `submit` compares it with its own model's, also for frozen layers that the weights omit.

**Test:** `test_a_backbone_that_another_model_has_overwritten_is_refused`.

**Cost:** One checksum of those tensors per load. A bank that has finished training before the second load is refused too, and must submit before it.
