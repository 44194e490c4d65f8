# A model was listed beside its predecessor's metric

- **Found by** a model tester.
- **Symptom.** `operator checkpoints` printed "round 3, model HASH, quality 0.9" for the first damaged model, whose quality was 0.2. A rollback to the best line restored it.
- **Cause.** Banks evaluate the model from which a round starts, and the listing put a round's report beside the model that the round published.
- **Fix.** The listing takes a model's metrics from the latest certificate whose round started from that hash, so aborted rounds and rollbacks need no special case. `status`, `history`, `settings`, the audit and the page list
  rounds, and label the metrics as those of the model before the round. The help text of `metric_mean` and Python's `Report` say so too.
- **Rejected.** Moving the metrics to the previous round everywhere. They are certified with their own round, and the page and the audit would then disagree with the certificate.
- **Test.** `each_checkpoint_is_listed_with_the_metrics_of_its_own_model`.
