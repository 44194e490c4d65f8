# One operator's aborts spent the banks' privacy budget

**Found by:** a model tester.

**Symptom:** Under a threshold of 2, one key aborted and resumed a training of `epsilon = 2` 22 times. The banks had then spent 7.6 of 8, and refused all queries.

**Cause:** Each repetition of a level had new noise, and was paid for, since the aborted sum might be known.

**Fix:** A bank saves its noisy digits before it pays for a level, and sends the same ones in every round that repeats it. Those rounds have the same banks, so their sums are equal, and a second one reveals nothing. `min_participants` must now equal the roster: a higher one would lower the saved share of the noise. A bank that has lost the file pays again, and the difference of its two noises can then be known, which lowers that level's noise by at most its share.

A model that reviewed this found that the repeated noise cancels if one bank's answer changes. So all banks draw and pay again after a key of the roster is rotated.

A bank that lost its state directory and returned with other records exposed that change, with only its own noise, to whoever knew the aborted sum. Now a bank whose ledger lacks the training first checks each aborted round of the open level.
It goes on if the round had too few participants, if a majority lists no submission of the bank or says that it has not sealed the round, or if a key was rotated since. Otherwise it refuses. It gives no second answer in the open round either.
A leader that withholds the bank's first header from the log until after that check can still cause two answers.

Noise that is derived from the bank's key would not help: with the records in the derivation it is new noise again, and without them the difference is exact.

**Rejected:** charging only the aborts that may follow a seal, which still lets one key spend the budget under a threshold of 1; and a limit per training, which lets it end the training.

**Cost:** one more synced file per round with noise, of up to 3 bytes per coordinate, and one read from a majority per bank and training.

**Test:** `bank_without_its_state_does_not_repeat_a_level_whose_sum_may_be_known`, `level_repeats_its_digits_or_is_paid_again` in `crates/proofgate-client/src/ledger.rs`, and `test_aborts_cost_a_training_nothing` in `python/tests/test_query_rounds.py`. `no_sum_of_a_training_lacks_a_bank` expected the cost of the repetition, and now expects none.
