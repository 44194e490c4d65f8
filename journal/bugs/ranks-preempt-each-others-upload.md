# The ranks of one bank ended each other's upload

**Found by:** a model tester.

**Symptom:** Eight processes with one state directory submitted 2,000,000 weights over 4 Mbit/s, 31 s before the deadline. They sent 22 MB for a body of 4.6 MB, and the bank got `body_missing`.

**Cause:** Every process uploaded the one saved submission, and a node ends an upload when another call for the same body arrives.

**Fix:** A process that uploads a body of over 256 KiB holds `upload.lock`. The others send the header, poll for the outcome, and resume the upload if it is still needed once the lock is free. A process that has not uploaded records no timings. The eight processes now send 5.3 MB, and get the receipt after 13 s.

**Rejected:** a plain lock, with which one suspended process would block all. The holder writes a heartbeat, and the others stop waiting after 2 s without one.

**Regressions,** found by another model tester: a holder behind a dead or slow link kept its heartbeat, and blocked the connected ranks. A heartbeat now needs a rate that completes the upload within the body window. And a process that had once waited recorded no timings, even after its own upload.

**Cost:** One file lock per upload, and a write of 8 bytes every 200 ms. After 2 s without enough progress, as in an outage or in the queue of a node, or on a file system that does not share locks and writes promptly, all other processes upload at once, as before.

**Tests:** `a_process_uploads_only_after_the_upload_of_another_has_ended`, `an_upload_without_progress_does_not_block_that_of_another_process` and `a_suspended_process_does_not_block_the_upload_of_another` in the client's `bank.rs`.

## Open

The processes that stop waiting select no successor, so they can end each other's uploads again. `known_issue_one_process_succeeds_a_stalled_holder` shows it.

A third model tester found two costs with ranks on unequal links, which have no test. With `silence_timeout = "1s"`, a holder at 0.5 Mbit/s, and a rank at 20 that submits 0.6 s before the deadline, the bank got `body_missing` in 3 of 3 runs, and a receipt without the lock: the 2 s count from the waiter's arrival. And a holder at 1.2 Mbit/s can keep the upload, so the receipt takes 15 to 17 s instead of 1 to 3. The lock stays, since the old bug needed neither unequal links nor a setting.
