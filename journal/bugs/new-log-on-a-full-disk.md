# A coordinator with an old or empty data directory and a full disk exited at each start

- **Found by** `simulate --random`, with the seeds 410039, 410116 and 410179.
- **Symptom.** It exited with status 1 until the disk had space. The rounds went on.
- **Cause.** It needs a new log, and only the writes to an existing one waited for space. A process that exits also never deletes the bodies of ended rounds, which may be what fills the disk.
- **Fix.** The creation of the log and of the node's directories waits for space, with a warning in the log. Once a start has taken 3 s, the coordinator asks the others which rounds have ended, and deletes their bodies.
- **Rejected.** Repeating the whole start in the process: each attempt sets one more directory aside.
- **Test.** `coordinator_with_old_data_and_a_full_disk_deletes_ended_bodies_and_waits_for_space`.
- **Cost.** While it waits, it serves neither calls nor its monitor, and counts as down.
