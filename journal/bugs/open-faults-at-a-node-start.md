# Two faults at the start of a node

**Open.** Neither has a test, and no fix has been tried.

- A model tester restarted only the ingest nodes of a running cluster of 0.3 with the new release, against the upgrade steps. They told every bank that it was not enrolled, which ended the banks' loops.
  By reading, a leader of 0.3 sends no `client_keys`, and the empty map counts as an empty roster. The node should answer that the bank must retry.
- In `simulate --random` with the seeds 410039, 410116 and 410179, a coordinator whose data directory was rolled back or emptied had a full disk as well. It exited with status 1 at each start until the disk had space. The rounds went on, with every honest bank.
