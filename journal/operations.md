# Operating a cluster

## Problem

An operator who has only the docs must deploy on separate machines, change the membership while rounds run, and see what happens.
A local test cluster hides most of that: one directory holds every key, and no process outlives its configuration. So the tests in
`crates/proofgate/tests/operations` drive real processes through the command line, and the deployment test runs the code blocks of
`docs/operator-guide.md`, the samples in `deploy/` and the unit's `ExecStart`, with one directory per machine.

## What testing as an operator found

| Finding | How | Fix |
|---|---|---|
| After a coordinator was replaced, a restarted verifier never rejoined if a non-founder led: nodes searched only the founders in `consortium.toml` | The first replacement test passed, because it restarted nothing. Reading the search showed the gap, and a test that then restarted a verifier timed out | See below |
| An optimizer state of another dimension was accepted. Every server step would then fail, and a model cannot be loaded after round 1 | Writing the recovery procedure | Checked when it is loaded |
| A settings file with a missing key, or an empty file, reset the other settings: a shorter retention deletes models, and default bounds may be looser | Feeding 28 damaged copies of a settings file to `configure`; the empty one was the only silent misread | A missing key keeps its value, and an empty file is refused |
| The stand-in verifier wrote text into a JSON log | The deployment test parses every line | It repeats its coordinator's options |
| The stand-in would not start once an upgrade had replaced the binary, which is when verifiers restart and it is needed | Reading the code; no test covers it | The path is resolved at start-up |
| `bank_limits.max_connections = 0` started a node that no bank could use | The table of invalid configurations | Refused |
| A bank was told `revoked_bank` when a coordinator was replaced: the leader denied that coordinator's read, and it passed the denial on | The replacement test failed once, at a load average of 300 | A node relays a denial as a request to retry, and a client believes only a revocation that names it |
| The page was unreadable at 420 px | A screenshot | A CSS specificity error |

### Finding the cluster after its founders have left

| Option | Verdict |
|---|---|
| Nodes save the latest committee on disk | Verifiers have no disk, and a new node or bank has nothing saved |
| A list of seed addresses in each configuration | A second, unsigned description of the cluster to keep current |
| Ask any known coordinator for the signed changes | Chosen. It runs only while a heartbeat is unanswered for 300 ms, and covers every case with one known coordinator left |
| Append the signed changes to `consortium.toml` | Chosen too, for when none is left. The additions authenticate themselves, and let a third party verify a later receipt |

## Decisions

- **`submit` needs `--base`.** The file holds trained weights, and the update is their difference from the model. Subtracting the
  current model from weights trained on the previous one gives a valid proof of an update that undoes the last round.
- **A request's file name states its principal, and `--role` its role.** Signing whatever a directory holds would let a bank ask for
  an operator's certificate.
- **Recovery starts a new authority.** Revocations live in the lost log, so under the old authority a revoked node or operator would be
  valid again. Importing the revocations would leave a window between the first start and the import.
- **An export refuses another cluster's directory**, because round numbers restart at 1 and would overwrite the old models.
- **The page polls `/status.json` four times a second** and keeps the chart's history in the browser. Server-sent events and a history on the
  node would add state to a coordinator for one viewer. The cost is a chart that starts empty.
- **Cluster gauges are derived from the same status at each scrape**, so that the page, `status` and the metrics cannot disagree, and the hot
  path has five metric calls.
- **A panic aborts a node.** Tokio would otherwise end one task and leave a process that looks healthy. The price is that a panic
  which a bank can trigger would stop coordinators, so a test sends extreme values in the banks' requests.
- **One systemd template** serves the three roles. `systemd-analyze verify` accepts it and `systemd-analyze security` rates it 1.7 (0 is the
  most confined, 10 the least). It has not run under a live systemd.
- **Fixtures are one archive of a stopped cluster** (113 KB), not a file per format. Decoding a record shows less than completing a round
  from an old log, snapshot, write counter and body segment.

## Wrong guesses

- The retention test expected a model to disappear when its round expired. It is the base of the next round, and files are deleted one
  round after their last reference. The test and the docs now say so.
