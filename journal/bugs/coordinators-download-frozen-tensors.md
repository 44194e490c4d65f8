# A coordinator downloaded the frozen tensors in almost every round

**Found by:** a model tester.

**Symptom:** With a base of 200 MB, one of four coordinators received 202 MB in 10 of 12 rounds. At 40 Mbit/s it never caught up.

**Cause:** The slowest coordinator drops its own step once the certificate is logged, and fetched the whole model instead.

**Fix:** A coordinator's download reuses the chunks of any stored version of the model, as those of banks and ingest nodes do.

**Test:** `coordinator_that_has_missed_a_round_downloads_no_frozen_tensors` in `crates/proofgate/tests/operations/delivery.rs`.

**Cost:** The earlier version is in memory during the download.
