# Restored machine after peer restart

Found by a reading of the journal. A machine that was restored from a snapshot went undetected once its peers had restarted.

**Cause.** They kept its write count only in memory.

**Fix.** Each record of the log carries the peers' latest counts. The leader thus stores a follower's count before the entry that completes a receipt, with no further
sync.

**Test.** `lost_disks::restored_machine_is_exposed_by_peers_that_have_restarted`.

**Cost.** About 50 bytes per peer and record. Release 0.3 cannot read such a log.
