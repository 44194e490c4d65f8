# The model of a restored finished task could not be read

- **Found by:** a model tester.
- **How it showed:** `model get` needed round 1, which could not open, and `promote 0` was refused in every restored task that had been trained.
- **Cause:** Only a round signed a model. The client promoted round 0 with the bounds that the restore had added, and the cluster compared it with the order that had loaded it.
- **Fix:** A client takes the model of a finished task without rounds from the operators' chain on which a majority agrees. It promotes round 0 as its order names it; a looser check in the cluster would have changed the replay of stored logs.
- **Test:** `restores::restored_finished_task_gives_its_model_and_round_0_is_promoted`.
- **Cost:** None.
