# Commands timed out on slow links while their bytes advanced

- **Found by:** a model tester, on real processes.

| Command | How it showed | Cause | Fix |
|---|---|---|---|
| `rollback`, `export` | After four attachments of 1 MB, on 1 Mbit/s, it received 19 MB for a chain of 4 MB and timed out (3 of 3) | `get_ordered_state` read the whole chain from every coordinator, and cancelled each response after 60 s | A majority agrees on the head, and one coordinator sends the orders. They and the retained data are awaited while the link is busy |
| `audit fetch --proofs` | At 2,000,000 parameters and 1 Mbit/s it reported "no node stores the proof" (2 of 2). At 4 Mbit/s it received twice the bundle | `fetch_proof` hedged after 1 s and cancelled after 30 s. One `NotFound` then made the holders' timeouts count as absence | It hedges and times out only once the link is idle, and names the nodes that it could not read |
| `load-model` | With uplinks of 4 Mbit/s, 100 MB failed after 433 s (2 of 2) | `replicate_blob` and the upload assumed 10 and 2 MB/s for the copies between the coordinators | The coordinator waits while it sends to its peers, and the operator while the coordinator sends interim responses. A copy keeps its chunks after a failure |

- **Tests:** `crates/proofgate/tests/operations/slow_links.rs`.
- **Result:** With every coordinator limited to 0.8 Mbit/s, `load-model` of 12 MB succeeded after 372 s, in one run. The case of 100 MB was not repeated.
- **Cost:** A lying coordinator can keep `load-model` waiting for as long as four copies take at 0.5 Mbit/s.
- **Limit:** A `load-model` that is repeated during the copies uploads nothing, and keeps its fixed timeout. The copies go on, so a later one succeeds.
