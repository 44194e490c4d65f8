# `setup issue`, repeated after an error, pinned a withdrawn operator

- **Found by:** a model tester.
- **How it showed:** The first run failed after it had written certificates. The second pinned an operator, and left a bank to be enrolled, whose requests had been deleted.
- **Cause:** It wrote each role's certificates before it had checked the rest, and read the operators from its output directory.
- **Fix:** It signs in memory, writes last, and refuses an output directory with a file that has no request.
- **Test:** `setup::issue_after_a_failure_signs_only_the_requests_that_remain`.
- **Cost:** None.
