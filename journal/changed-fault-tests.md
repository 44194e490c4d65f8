# Are the changed fault tests as strict as before?

A model reviewer that had written none of these changes read each existing fault test that lost or changed lines since `b1988ac`. No file in `workloads/` changed.

| File | Change | Verdict |
|---|---|---|
| `faults/support/cluster.rs` | Every test sets `silence_timeout` to 1 s | Required: the default wait became the whole body window, and 1 s is what the tests ran with, so all their limits hold unchanged. **But no fault test ran the new default.** Added `silent_bank_is_awaited_for_the_body_window_by_default` |
| | Arms `ignore_denials` | As strict. It keeps an evicted coordinator running, as before; `departures.rs` disarms it to test the exit |
| `faults/support/bank_link.rs`, `round.rs` | New faults and helpers, off by default | As strict |
| `faults/closing.rs` | A round over its limit is repeated only after a measured delay of the machine | Stricter: any 1 of 3 rounds passed before. The limits are the same |
| `faults/corruption.rs`, `lost_bodies.rs`, `folds.rs` | With folds blocked, they wait for acceptances instead of receipts | Required: a receipt now follows its fold. Each test whose round is published then requires every receipt |
| `faults/eviction.rs` | The coordinator that takes over Raft is registered first | Required: a certificate alone can no longer do it, which `unknown_keys.rs` tests. The assertions are the same |
| `faults/verifiers.rs` | The restarting verifier must get each submission 3 times, instead of restarting 30 times in all | Required: a verifier no longer gets a proof after two crashes on it alone. It still reaches the count at which its crashes used to count against the proof. One verifier is registered first, as above |
| `faults/byzantine_signers.rs`, `lost_disks.rs`, `evicted_servers.rs` | Added assertions, a test and a field | Stricter, or the same |
| `simulation/coordinators.rs` | Passes the crash quorum | As strict: two sites of verifiers, as before. The service's quorum of coordinators is tested in `scenarios/lease_queue.rs` only |
| `simulation/signers/eviction/membership.rs` | The test of epochs passes `--non-member` | Required: the eviction now refuses that case otherwise. Same assertions |
| `simulation/signers/eviction/mod.rs` | A seed with the known loss panicked, and the sweep caught that | **Loosened, and restored.** Such a seed skipped all later checks: surviving orders, every other answer, and a published round. It now counts the expected failure and goes on. The test of seed 9424 became one that builds the case step by step |

Changes after that, up to `20f236d`:

| File | Change | Verdict |
|---|---|---|
| `faults/cut_links.rs`, `failing_disks.rs` | New tests; one also runs with 3 coordinators | As strict |
| `faults/cut_links.rs`, `fail_disk_beside_cut_link` | Its set-up also goes on if the leader has changed | The assertions are the same, and the test is new since 0.3. A run in which the leader resigns early no longer tests the resignation |
| `faults/support/bank_link.rs` | Two more faults, off by default | As strict |
| `faults/bank_networks.rs`, `small_body_passes_two_unreachable_coordinators_...` | The clock starts once the header is answered | Justified: the header raced a real deadline, which is not what it tests. The bank gains the header's latency, about 0.5 s. By reading, long polls would still miss the limit by seconds |
| `faults/bank_networks.rs`, `refused_upload_makes_training_stop_earlier` | A slow link replaces the paced upload. The lead time must cover 23 s of an upload that needs 46 s | **Loosened, and not restored.** It had to cover the whole measured duration, and an estimate of less than half now passes. A delay of a node shortens the sample, since a silence counts for 1 s at most while its bytes count in full |

The reviewer's own changes have had no independent check: `simulation/signers/eviction/mod.rs` above, two expected failures that became ordinary tests, the exit of revoked nodes in
`operations/membership.rs`, and `handshake_flood.rs`, which now shares its body with a second test.

## The arguments for what one hacked site can still do

The same reviewer checked them by reading.

| Argument | Verdict |
|---|---|
| [Odd committees](bugs/open-fork-of-odd-committee.md) | Holds for any quorum: no fix keeps the promised number of crashes |
| [A wrong mask](bugs/open-wrong-mask.md) | Holds for any rule that counts holders. A subset has one holder more than the crashes that rounds survive, so one match must suffice, with 6 coordinators too. It does not exclude a fix with a new proof |
| [The sum of an aborted round](bugs/open-sum-of-aborted-round.md), [a lying leader](bugs/open-lying-leader-leaves-banks-out.md) | Hold within Raft and unverifiable masks. Each names a design that would fix it, so they show a cost, not an impossibility |
