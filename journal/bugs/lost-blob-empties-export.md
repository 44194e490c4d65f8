# One lost model left an export without any model, and raised no alarm

**Found by:** a model tester.

**Symptom:** A model was ordered while one of four coordinators was down. Two others lost their disks, and the last was evicted. The order survived without its model. `status` named no problem, and the export held no model and no bundle.

**Cause:** The download of the latest model timed out, which the export took for an outage of all coordinators. A failed restoration of a blob was only logged.

**Fix:** The timeout of a blob that nobody has listed skips only other such blobs. `missing_model` names the model, and a `rollback` or `load-model` continues. The order is still certified: banks and auditors derive from the orders alone that it is due, so the signers cannot skip it.

**Test:** `export::a_lost_model_raises_an_alarm_and_the_export_has_the_earlier_ones` in the tests of operations.

**Cost:** Not measured.
