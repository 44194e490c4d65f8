# Any coordinator could cancel the leader's folds

- **Found by** a model's review of the code.
- **Symptom.** A `StoreFold` with a high `participant_count` cancelled the running fold, and hid all later ones from the finalizer, with no alarm.
- **Cause.** The handler ignored its caller, and did not bound the count.
- **Fix.** It accepts only the Raft leader, and at most the round's number of banks.
- **Test.** `only_the_leader_requests_a_fold_and_only_of_the_banks_of_the_round`.
- **Cost.** Not measured.
