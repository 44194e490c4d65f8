# Review of the tests that changed since 0.1

A model that had written none of the changes compared the tests of `cf1131c` with those of `eee2013`. Of 445 named tests, 23 were deleted or renamed, and others had a limit or a step changed.
For each, the question was whether the replacement is as strict, or the design has changed the promise.

## Strictness that was lost, and is restored

| Old test | What its replacement missed | Now |
|---|---|---|
| `failure_of_the_service_restarts_the_body_window` | Only a bank's silence was seen to restart, and only after an election | `body_wait::failure_of_the_service_restarts_the_window_*`: an election, a gap in the ticks and a storage outage each give an upload a whole window |
| `ticks_alone_end_the_wait_for_a_silent_bank` | That a body stored after its refusal stays refused, and the round can be sealed | `body_wait::body_that_is_stored_after_its_refusal_*` |
| `backlog_and_slow_ticks_delay_*_by_ten_minutes_at_most` | The limit was exact to a tick, and had become 600 to 900 s | One window of slack. With slow ticks it is 30%, because each counts for less than it takes |
| `unusable_attached_body_*` | The stream that stays open and sends nothing was dropped | `uploads::stalled_upload_*` |
| `bank_is_asked_to_upload_when_storing_*_times_out` | It had no successor. A timeout on the store became a watch on the disk, which no test on a cluster reached | `failing_disks::*_hang_is_bypassed` |
| The history checker | It gained two excuses without a test of their limits: `unverifiable` for a wrong mask, and a link that is too slow | `violations::detects_*_unless_*` |

The service passed all of them unchanged. One first attempt failed: a node that was stopped at the failpoint `body_received` kept sending statuses, and its banks never moved. Only a stalled disk operation
silences a node. So a node that lies about its progress can hold an upload for one body window, which is one of the ways in which a hacked site can leave a bank out.

## The design changed the promise

| Test | Change | Why it is right |
|---|---|---|
| `tick_is_capped_*`, `paused_leader_*`, the simulation's `recovery_window` | The cap on a tick is 1,000 ms instead of 600 | It is documented, and asserted exactly. The fault test's slack is still two ticks |
| `full_body_window` became `full_silence` | A silent bank gets 3 s instead of the window | The whole window of an upload that advances is pinned only by scenarios and by `closing::trickling_*`, no longer by every seed |
| The simulation's `scheduled_deadline` | A round can be a tenth shorter | A new invariant, `cadence`, bounds that |
| `lost_bodies` | Folds are blocked first | A folded body cannot be lost. `folds` covers the other order |
| `header_without_a_commitment_*` | `no_commitment` is not logged | A coordinator could drop the commitment. The refusal is still asserted |
| Wrong masks in the simulation and the checker | `unverifiable` is allowed while a key holder is out | Blame takes two sites. The update is refused either way |
| The tests of a second `submit` | `AlreadySubmitted` | Each still compares the receipt with the first one |
| `errors_name_their_cause` | A denial is no refusal | `bank_answers` gets the refusal from the log |
| `defaults_preserve_an_update_*` | The limit on rounding noise at 2,000,000 parameters is 1.8% instead of 0.1% | The default coordinate bound is wider, so that no embedding row is clamped. The old bound is still held to 0.1%. The cost is real, and a mean over 3,000 banks divides it by 55 |
| `adaptive_optimizer_leaves_running_statistics_*`, Python's `*_stay_local` | Statistics are averaged | The successors check the mean under every optimizer |
| `a_list_of_named_tensors_needs_their_order`, `import_ignores_tensor_order_*` | A model records its order | The error is still tested for a file, which has none |
| `attached_body_needs_no_upload` and the other tests of attached bodies and upload grants | Both mechanisms are gone | `uploads` has a test for each remaining promise |

## As strict as before

| Test | Change |
|---|---|
| `lease_queue` | Nodes became sites, and a second node of one site is added. The match of every subset and the quorum of verdicts moved to `evidence` |
| `publication_needs_*`, `wiped_attester_*`, `crashes::*_at_result_attested`, `majority_attests` | Signatures replace `Attest`. Three crash points replace one, and every simulated certificate is verified as a bank would |
| `aborted_sealed_round_*`, `lost_body_aborts_*` | They run through the real driver, with the same outcomes |
| `clocks` | The shift is read from a coordinator's log, with the same tolerance |
| `corrupt_blobs_*` | A wrong chunk fails the test as `DataLoss`, where it used to fail a hash |
| `return_wrong_sums` | It repeats until an audit fails, and still compares every model byte for byte |
| `unmasking` | A release needs two calls. The failpoint `mask_release` still shows that none began |
| `rejoin_minority`, `make_indispensable` | `(n - 1) / 2` equals `n / 2` for the old, odd sizes |
| Membership | A newcomer must report ready first. Revoking it now cancels the change, so the test revokes a member instead |
| `invalid_addresses_are_named` | A proxy's address is checked when it is parsed, in `proxy.rs` |

Fault tests that name no size still run with three coordinators, although the default is four. `PROOFGATE_TEST_COORDINATORS` selects another.

## Later changes, up to `5021a40`

The fault tests and the simulations changed again with protobuf, shards and evictions that miss a member. None lost strictness. `wrong_mask_sums_*` now repeats until an audit fails, as `return_wrong_sums`
does, and `removing_any_rule_*` tries a known seed first and checks that this seed passes without the mutation.

A second model read the changes after that. `return_wrong_sums` moves its failpoint to a node that a fold really asks, `*_while_signing` holds the other signers until the target has
signed, two tests cap their set-up for 7 coordinators, and `bank_reconnects_*` connects to every coordinator. All keep their assertions.

It also read `d4dfa69`. Two scenarios that expected 3 s of silence after a failure of the service now expect 6 s, which is the new rule, and a further one pins that an old failure excuses nothing.
