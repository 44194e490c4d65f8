# Some models could not be restored

- **Found by** a model tester.
- **Symptom.** `rollback` never ended from a link of 4 Mbit/s, `rollback 0 --export` never worked, and no round of 0.1 with running statistics could be restored.
- **Cause.** The command uploaded a model that the cluster held, to several coordinators at once, with a fixed timeout. No export had the initial model, whose hash came from an expired
  announcement. The coordinator derived the profile from the model's bytes, and 0.1 certified none.
- **Fix.** The order goes without bytes first. Only if a majority lacks the model is it uploaded, to one coordinator at a time, for as long as it advances. The export has round 0, whose
  hash comes from its order. The profile of a rollback is compared with its certificate.
- **Tests.** `a_model_is_uploaded_once_and_only_if_the_cluster_lacks_it`, `an_export_names_what_it_lacks_and_the_next_one_repairs_it`.
- **Cost.** Not measured.
