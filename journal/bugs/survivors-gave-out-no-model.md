# With half of the coordinators lost, the survivors gave out no model

- **Found by** a reading of the journal, and shown by a model tester.
- **Symptom.** `operator export` and `model get --round N` timed out, so every round since the last export was lost. The guide's restore dropped the sizes and the checkpoint policy.
- **Cause.** Every read began with a barrier that needs a majority, although only "latest" and "absent" do.
- **Fix.** `GetRetained` and a non-empty page of certificates need no barrier. After a timeout, the export merges the survivors' signed statements with the previous export, and says that
  later rounds may exist. `operator restore` applies the model, the settings, the sizes and the policy. It is one command because banks without a size must be enrolled after the sizes.
- **Also found.** A survivor that restarted forgot the last certificate, since the commit index was stored only with the next entry. It is now synced after each one, which costs a sync per round.
- **Not fixed.** The cluster itself does not go on, since it cannot know what the lost disks had confirmed. A revocation may be in a survivor's log without being marked as committed, and a coordinator with an empty disk that voted could elect a leader without it.
- **Test.** `half_of_the_coordinators_give_out_what_a_new_cluster_continues_from`, `known_issue_cluster_continues_after_half_of_the_coordinators_have_lost_their_disks`.
