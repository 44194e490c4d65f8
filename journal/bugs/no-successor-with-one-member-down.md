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

## A link that is cut both ways

A model tester showed that rounds still stopped for good if both directions were cut. So they did with all four up, if the leader had a link to only one follower.

**Cause.** The follower behind the link does not call, so the leader took it for dead, and kept renewing the lease of the one that could have led.

**Fix.** Heartbeats already carry the delays of their sender's polls. A voter that answers another voter, and has not answered the leader for 3 s, counts as calling. The tester's rounds go on after 8 s.

**Rejected.** Resigning whenever the quorum is missing: a leader would do so every 6 s of any outage of the majority. Counting every voter that a follower reaches: one with an empty disk answers polls too.

**Test.** `cut_links::leader_without_a_quorum_resigns_if_a_follower_reaches_a_majority`, `cut_links::leader_that_has_a_link_to_only_one_follower_resigns`.

**Replaced.** [Relays](partial-links-elect-no-leader.md) bypass the cut link, and these rules of resignation are deleted. The tests are now `cut_links::rounds_end_*`.
