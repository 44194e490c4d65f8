# A partly equal base was downloaded again and again

**Found by:** a model tester.

**Symptom:** After `load-model`, every `model get` and every restart received 12 MB.

**Cause:** The copy in the state directory was replaced only if none of its chunks was reused.

**Fix:** It is replaced whenever the missing chunks exceed the trained tensors by 1 MiB. A download that fails leaves what it has received there, for the next model.

**Test:** `frozen_tensors::` in the client's tests.

**Cost:** Not measured.
