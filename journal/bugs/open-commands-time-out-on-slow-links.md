# Open: commands time out on slow links while their bytes advance

- **Found by:** a model tester, on real processes. The causes are from reading, and no fix was tried.

| Command | How it shows | Cause | Next fix |
|---|---|---|---|
| `rollback`, `export` | After four attachments of 1 MB, on 1 Mbit/s, it received 19 MB for a chain of 4 MB and timed out (3 of 3) | `get_ordered_state` reads the whole chain from every coordinator, and cancels each response after 60 s | Agree on the head, and read the chain from one coordinator with `Schedule::LARGE_RESPONSE`. That schedule alone would not do in `collect_majority`, whose repeated polls keep the link busy without a majority |
| `audit fetch --proofs` | At 2,000,000 parameters and 1 Mbit/s it reports "no node stores the proof" (2 of 2). At 4 Mbit/s it receives twice the bundle | `fetch_proof` hedges after 1 s and cancels after 30 s. One `NotFound` then makes the holders' timeouts count as absence | Hedge and time out only on a stall |
| `load-model` | With uplinks of 4 Mbit/s, a model of 100 MB fails after 433 s (2 of 2) | `replicate_blob` and `send_attempts` assume 10 and 2 MB/s, and a repeated copy starts again | Report the copies' progress, and keep their chunks across attempts |
