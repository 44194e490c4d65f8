# No successor with one member down

Found by a model tester, and by reading. With one of four coordinators down and one direction of one link at the leader cut, no round ended, although a follower had both directions to a majority.

**Cause.** If a follower could not call the leader, the leader resigned. The successor then needed its vote, and never got it: the followers refuse a resigned leader's entries, so its log
was the longest. If the leader could not call a follower, it had no quorum and did not resign, while its appends kept the other follower from voting.

**Fix.** A leader whose resignation has elected nobody transfers the leadership to a random voter with both directions, which first gets the whole log. A leader without a quorum
resigns if a majority of the voters calls it.

**Rejected.** Always transferring: two coordinators behind one firewall would pass the leadership back and forth. openraft's `quorum_loss_probe_interval`: it silences a leader for two
election timeouts whenever its lease lapses, which also happens under load.

**Test.** `cut_links::resigned_leader_elects_the_successor_*`, `cut_links::leader_without_a_quorum_resigns_*`.

**Cost.** The first fault stops rounds for about 10 s.
