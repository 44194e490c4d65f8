# One unreadable body of an ended round kept its node from taking uploads

- **Found by** a model tester. That a restart did not help was a regression of [keeping unreadable bodies](corrupt-copies-count-as-stored.md).
- **Symptom.** With `retain_proofs`, reads of one round's bodies failed for good at one coordinator of three. While another was down, 2 rounds opened in 90 s, instead of 44.
- **Cause.** The copy of the proofs out of the bodies failed every 5 s, and each failure counted as a failed write, which drains the node for 5 s. The proofs counted as stored, so no peer was asked.
- **Fix.** Such a read raises `disk_error`, drains nothing, and is repeated once per round. Its proof counts as missing, so a coordinator copies it from a peer, and then deletes the file.
- **Test.** `store::unreadable_body_of_an_ended_round_awaits_a_copy_and_fails_no_disk`.
- **Cost.** An ingest node keeps such a file until it can be read or its round expires. Its masked updates are erased at once, if the file system can free a range.

Since [bodies stay in memory](../bodies-in-memory.md), no proof is copied out of a body file. The tests of the store are now in `crates/proofgate-dataplane/tests/body/{store,eviction,proofs}.rs`.
