# A shorter checkpoint interval deleted most checkpoints

- **Found by** two model testers.
- **Symptom.** After `operator checkpoints --interval X`, where X does not divide the old interval, most checkpoints were deleted at the next round's end.
- **Cause.** A checkpoint had to be the first *published* round of an interval of the new length. That round's model was usually deleted long before.
- **Fix.** `select_checkpoints` keeps, in each interval, the oldest stored round that this or an earlier policy has made a checkpoint. A longer interval
  now also keeps one checkpoint of the first interval.
- **Rejected.** Keeping the oldest stored round whatever it is: round 1 would become a checkpoint, and every stored log with a policy would replay into another list.
- **Test.** `another_interval_keeps_one_existing_checkpoint_of_each_interval`.
- **Cost.** An exception to rule 4 of docs/formats.md: a log of 0.3 that changed the interval replays into a longer list of announcements, whose files 0.3 has deleted. No
  command reads that list, and replicas already differ in it. The new rule keeps every list that the old one produced, so a stored restart still verifies.
