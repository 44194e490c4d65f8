# One site could reopen a finished task

- **Found by:** a model's review, by reading.
- **How it would show:** A site signs `resume` for a finished task with its own operator key, and delivers that order in a snapshot as the leader. Honest signers then open and certify further rounds.
- **Cause:** Only the state machine refused the order. Snapshots, evictions and audits rely on the replay of the chain, which applied it.
- **Fix:** The replay refuses a chain that resumes a finished task or changes its model, in the cluster's view and in the task's. No honest log has such a chain.
- **Test:** `no_replay_takes_an_order_that_resumes_a_finished_task`.
