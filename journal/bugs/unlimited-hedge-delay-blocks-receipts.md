# One plan could block a coordinator's receipts until it restarted

- **Found by:** a review by a model.
- **How it showed:** After a plan that never ends and has a hedge delay of years, a coordinator never copied a logged fold that it had missed.
- **Cause:** It waited for its own job for that delay, which the leader chooses.
- **Fix:** It waits for 10 s at most.
- **Tests:** `hedge_delay_of_a_lying_leader_blocks_no_receipt`.
- **Cost:** A coordinator that is more than 10 s behind the majority copies the fold beside its own job.
