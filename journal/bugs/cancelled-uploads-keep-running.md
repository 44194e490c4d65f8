# Cancelled uploads kept running outside their bank's limits

- **Found by** a model tester.
- **Symptom.** One bank that repeated and cancelled the upload of a stored body added 5 MiB per second to each coordinator, until their CPUs were full.
- **Cause.** Each call spawned its own task to copy and log the body, which outlived the call and its permit. The heartbeat listed every one.
- **Fix.** A later upload of a whole body waits for the task of the first, and that task holds the permit. A heartbeat lists three bodies per bank at most. The limit of three bodies without a
  logged header is now checked and counted in one step.
- **Tests.** `work_that_outlives_a_cancelled_call_keeps_its_permit`, `heartbeat_lists_the_furthest_upload_of_three_bodies_per_bank`.
- **Cost.** Not measured.
