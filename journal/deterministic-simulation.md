# Deterministic simulation and fuzzing

## Problem

A fault test on real processes takes seconds per round and cannot be replayed. Many defects of the round logic need a rare
order of events, such as a report that is delayed past a revocation. And a panic in `ClusterState::apply` is permanent: every
replica applies the same entry again when it restarts.

## Options

| Option | Result |
|---|---|
| Simulate whole nodes, with a simulated runtime under tokio, TLS and the disk | Not built. It would cover the node's tasks, but needs substitutes for sockets, redb and rayon |
| Enumerate all states of a small model | Not built. The body window alone is 20 ticks deep, and the model would be a second implementation |
| Drive the real state machine and lease queue from models of the tasks | Chosen: 24 ms of CPU per seed |

The simulation is `crates/proofgate-core/tests/simulation`. Real: `ClusterState`, `LeaseQueue`, snapshots, signatures, receipts, proofs
(8 coordinates), verdicts, mask claims and unmasking. Modelled: the log (always consistent, and unavailable without a majority), the
network, the tasks of the nodes, and the server step. **It says nothing about Raft, storage or the code of `proofgate-node`.**

A seed selects 3, 5 or 7 coordinators and a rate for each kind of fault; each rate is zero in 40% of the seeds. Seven banks draw from 17
behaviors. One verifier may accept all, refuse all, crash on all, never answer or release every lease, and it always asks for work
first. Faults last 5 to 20 simulated seconds. Then a round must open and publish every honest bank within 60 s, with the faulty verifier
and the cheating banks still active. The named invariants run after every log entry and on every answer to a bank.

Proofs are cached per process. A proof is bound to the model hash, which would differ in every seed. So the simulated model hash has two
values, and the hash of the optimizer state carries the chain of aggregates, which the checks recompute from the plain updates.

| Run | Log entries | Time on a loaded machine | Failed seeds |
|---|---|---|---|
| 3,000 seeds (the default), 32 cores | 1.7 million | 4 to 7 s | 0 |
| 3,000 seeds, 2 cores | 1.7 million | 39 s | 0 |
| 40,000 seeds, 16 cores | 23 million | 173 s | 0 |

The test fails unless its seeds reach 45 listed events, among them all 19 refusals and all 3 abort reasons. The first fault rates reached
"too few participants" in 1 seed and the extension limit in 7. Wider ranges of `min_participants` and of disturbances gave 180 and 29.

## Defects

All were found by reading the code, not by the simulation; 7 was then reproduced by it before the fix, and 8 by a test. The numbers are
from putting each defect back alone, on the 3,000 default seeds. Each has a regression test.

| # | Defect | Fix | Failed seeds |
|---|---|---|---|
| 1 | One verifier in a crash loop leased the same submission after each restart. After five restarts an honest bank was refused as `unverifiable` | Two distinct nodes must each crash twice | 5 |
| 2 | After a lost verdict, the expired solo lease on an honest submission was charged with a crash on another proof | A new lease clears that mark | 3 |
| 3 | Every tick over 600 ms restarted the body window. While commits were that slow, one header without a body kept the round from ending | Slow ticks use the 10-minute backlog budget | 0: simulated faults end |
| 4 | A header for a round that was aborted before its deadline was refused as `late` | It is `round_aborted` | 288 |
| 5 | During a replacement, revocations could leave the next committee without a majority, permanently | The check covers both committees | 27 |
| 6 | A delayed report made a revoked node a holder again. It never reports a loss, so the round never ended | Revoked nodes are dropped from reports | 16 |
| 7 | A verifier that released a lease delayed the job for all nodes; one that let it expire could take it again first. Either kept the job from the others | The delay applies to that node only | 502 (release), 491 (expiry) |
| 8 | Durations were text in requests and log entries, and the parser panics on `18446744073709551615s 1000000000ns` | Integers in the binary encoding | Not simulated |

The first simulation missed 7, because it scheduled verifiers in random order, and a fair race is eventually won by a correct node.
A faulty node needs the worst schedule, not a random one.

## Mutations

One change to the state machine at a time, on the 3,000 default seeds and the 62 scenario tests.

| Mutation | Failed seeds | Main invariants | Failed scenarios |
|---|---|---|---|
| A decision applies to a decided submission | 2,998 | `exactly_once` | 1 |
| One verdict is a quorum | 836 | `correct_reason`, `only_proven` | 3 |
| Mask claims are not checked | 1,397 | `only_proven` | 2 |
| A seal may name fewer participants | 182 | `one_seal`, `exact_model` | 1 |
| A seal ignores pending submissions | 841 | `all_answered`, `min_participants` | 1 |
| A command of an earlier round applies | 35 | `round_isolation` | 1 |
| The deadline applies while time remains | 346 | `recovery_window` | 1 |
| A new term leaves no recovery window | 713 | `recovery_window` | 1 |
| A new term does not restart the body window | 194 | `full_body_window` | 1 |
| A lost body does not restart it | 16 | `justified_abort` | 1 |
| A published round can be aborted | 122 | `phase_order` | 1 |
| A header enters a closed round | 725 | `on_time` | 1 |
| A revocation keeps pending submissions | 43 | `revocation` | 1 |
| A snapshot omits one flag of the clock | 412 | `replica_agreement` | 0 |
| One attestation publishes | 3,000 | `majority_attests` | 2 |
| A round is archived with unsigned receipts | 0 | | 1 |

The simulation caught 15 of 16. In the last one, a coordinator signs the open batches in the same command as the certificate, so the
guard never decides.

## Scale

One run of the test build: applying a header, a body report and a decision for each bank took 18 ms for 3,000 banks and 166 ms for
30,000. Draining a full lease queue in batches of 64 took 3 ms and 81 ms. That is quadratic, since each call scans the queue, but
0.09 ms per call did not justify an index.

## Fuzzing

The six targets in `fuzz/README.md` run under libFuzzer and, on seeded inputs, in `cargo test`. Random bytes never form a proof, and the
prover is randomized, so a stored corpus could not be compared with an original. Five targets therefore read their input as edits to a
valid value. That allows a stronger property than the absence of panics: only the unchanged value passes its check.

Each ran for 120 s on one core, with debug assertions, no sanitizer and a limit of 256 MB per allocation. None failed.

| Target | Inputs | Edges covered |
|---|---|---|
| `message` | 14,048,086 | 6,674 |
| `body` | 88,643 | 1,352 |
| `proof_value` | 453,114 | 3,367 |
| `commands` | 174,338 | 3,791 |
| `snapshot` | 876,226 | 2,317 |
| `model` | 5,382,672 | 1,656 |

## Reviewed and unchanged

- If every holder of a body disappears without reporting a loss and the bank does not upload again, the round stalls until the operator
  revokes those nodes or aborts it. That takes `f + 1` failures.
- A proof that makes verifiers hang, rather than crash, was leased again indefinitely; [random-faults.md](random-faults.md) has the later fix.
- `apply` does not verify coordinators' signatures; a coordinator checks its own key when it starts.
- A key rotation keeps the headers that were logged under the old key. To stop a stolen key's pending submission, revoke the bank.
- The duration parser still panicked on the text of defect 8 in a TOML file, which was fixed there too.
