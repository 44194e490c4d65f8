# With half of the coordinators lost, the survivors gave out no model

- **Found by** a reading of the journal, and shown by a model tester.
- **Symptom.** `operator export` and `model get --round N` timed out, so every round since the last export was lost. The guide's restore dropped the sizes and the checkpoint policy.
- **Cause.** Every read began with a barrier that needs a majority, although only "latest" and "absent" do.
- **Fix.** `GetRetained` and a non-empty page of certificates need no barrier. After a timeout, the export merges the survivors' signed statements with the previous export, and says that
  later rounds may exist. `operator restore` applies the model, the settings, the sizes and the policy. It is one command because banks without a size must be enrolled after the sizes.
- **Also found.** A survivor that restarted forgot the last certificate, since the commit index was stored only with the next entry. It is now synced after each one, which costs a sync per round.
- **The cluster itself** could not go on, since a revocation might be in a survivor's log without being marked as committed. The [order record](eviction-counts-empty-disks.md) has removed that obstacle: the eviction of an unused id restarts Raft with every member, order and certificate. The manual and `status` still sent the operator to a new cluster, and now name that command. With training banks, 6 of 6 such restarts of 4 or 6 coordinators took about 1 s each and ended in a complete export.
- **Not fixed.** The restart needs an operator, and aborts an unsealed round. Two survivors of four do hold every committed entry, but a Raft id belongs to one log, so they are no quorum for an election or for the change that admits the new disks. Votes of empty disks that count only with every intact one would be another election protocol.
- **Test.** `half_of_the_coordinators_give_out_what_a_new_cluster_continues_from`, `eviction_of_an_unused_id_restarts_a_cluster_that_has_lost_two_of_four_disks`, `known_issue_cluster_continues_after_half_of_the_coordinators_have_lost_their_disks`.
- **Cost.** One more sync per round, which was not timed by itself.
