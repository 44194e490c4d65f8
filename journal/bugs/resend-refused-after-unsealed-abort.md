# An honest bank was refused after every operator's abort

**Found by:** a reading of the journal.

**Symptom:** The library refused the same weights, also if the round was never sealed. A model tester showed that banks with deterministic training then stop the cluster for good.

**Cause:** No certificate says whether an aborted round was sealed.

**Fix:** The bank asks the coordinators of that round. Each signer answers whether it has left the round without sealing it, and the bank sends if a majority says so: a seal needs a majority too. A signed refusal in a published round, and a submission for a round that is known to have ended, are no reason to refuse either.

**Rejected:** a flag in the certificate would change a canonical encoding, which earlier banks could not read. The replicated state is no evidence, since a lying leader can fork it.

**Cost:** one call to each coordinator before such a resend. A signer with a record of 0.3 says no for the rounds before that record's.

**Second fix:** a model tester showed that a restart of two coordinators blocked the same weights for good, because a signer knew its last seal only in memory. The last 8 bytes of the record's first sector, which were padding, now hold it, so it takes no further write. `resends::restarted_coordinators_know_which_rounds_they_have_not_sealed` shows it.

**Test:** `resends::an_update_is_sent_again_after_the_abort_of_a_round_that_was_never_sealed` in the tests of operations. `eviction::bank_refuses_to_repeat_the_update_of_an_aborted_sealed_round` covers the other answer.
