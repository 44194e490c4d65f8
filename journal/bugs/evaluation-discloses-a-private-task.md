# An evaluation showed a private task to all banks

**Found by:** a model tester.

**Symptom:** `evaluate --task wire` gave that task's name, tag, model hash and curves to every bank of `queries`, and ended their loops with `UnknownTaskError`.

**Cause:** Nothing compared the two rosters.

**Fix:** The command refuses unless every bank of the task for queries is a member of the evaluated task. A new member reads the earlier orders too, so a query that enrolls banks checks them against each earlier evaluation.

**Rejected:** creating `queries` with only those banks. Later statistics would silently lack the others.

**Cost:** such an evaluation needs `--query-task` and `--banks`. `operator enroll` does not make this check.

**Test:** `test_no_outsider_reads_the_evaluation_of_a_further_task` in `python/tests/test_query_rounds.py`.
