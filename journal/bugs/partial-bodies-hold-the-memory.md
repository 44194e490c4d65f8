# Partial bodies held the memory for good while spills failed

**Found by:** a model tester.

**Symptom:** 24 concurrent uploads filled 64 MiB per node on disks inside their reserve. No body completed until space was freed.

**Cause:** A node was full from seven eighths of its limit, and then refused resumed uploads too. It dropped interrupted ones only down to the limit.

**Fix:** Only whole bodies make a node full. While spills fail, a transfer starts once its whole body fits, and those that had started before give way one by one. [The options](../service-waits.md#memory-without-a-disk).

**Test:** `concurrent_uploads_complete_although_their_partial_bodies_exceed_the_memory_and_the_disk_is_full` in `crates/proofgate-dataplane/tests/body/eviction.rs`.

**Cost:** The uploads that give way start again. A failing disk gets one trial write every 3 s.
