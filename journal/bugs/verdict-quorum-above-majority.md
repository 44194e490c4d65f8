# Verdict quorum above majority

Found by a model tester. `verdict_quorum = 3` with three coordinators hung every round while one site was down.

**Cause.** The setting was checked without the committee.

**Fix.** `configure` refuses a quorum above the majority. The check is in the handler, so stored logs replay as before.

**Test.** `cut_links::verdict_quorum_above_the_majority_is_refused`.

**Cost.** None.
