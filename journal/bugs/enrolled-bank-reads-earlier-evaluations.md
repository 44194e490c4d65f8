# A bank that was enrolled in `queries` read the evaluations of a private task

- **Found by:** a model tester.
- **How it showed:** After `operator enroll --task queries`, the bank read the name, the tag and the curves of a task that it is no member of.
- **Cause:** Only the commands for queries checked the members, and only when they planned their orders. A proposal could also be approved after an enrollment.
- **Fix:** The operator's library checks each enrollment and each evaluation when it signs the order. The order names the head of the chain, so nothing can come in between.
- **Not taken:** A rule in the coordinators would make the replicated state parse queries. Admins who write their own orders may as well enroll the bank in the private task.
- **Cost:** One more read of the roster for each enrollment in a further task.
- **Test:** `test_no_outsider_reads_the_evaluation_of_a_further_task`.
