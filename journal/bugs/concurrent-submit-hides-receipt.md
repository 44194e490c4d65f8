# A concurrent submit hides the receipt

Found by a model tester's history checker, on new seeds. Of two concurrent `proofgate submit` calls with the same weights, one got the receipt. The other missed the round, and said "train again", although those weights were in the model.

**Cause.** It looked for a stored receipt only before it waited for a round.

**Fix.** It looks again if that wait fails.

**Test.** `repeated_submit::a_call_that_misses_the_round_*`.

**Cost.** None.
