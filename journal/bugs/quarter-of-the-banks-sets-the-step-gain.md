# A quarter of the banks made the step 6.25 times as long

- **Found by** a reading of the journal.
- **Symptom.** With sizes, false norms set the step gain to 2.5.
- **Cause.** The gain followed the norm that a quarter of the participants reached.
- **Fix.** It takes a third of them, and over half of `min_participants`. See [the step gain](../step-gain.md#version-3).
- **Test.** `false_norms_of_a_quarter_of_the_roster_do_not_lengthen_the_step`.
- **Cost.** 0.0006 of ROC-AUC for 100 banks, and no gain in a round that has only `min_participants`.
