# Faults that no test injected

Found by model testers, whose partial faults broke a service that had passed every random simulation, and by a reading of the tests.

**Cause.** `simulate --random` drew only faults that take a whole node down or slow it. No test dropped unsynced writes, and the scanner did not know the packing of a masked
update, which is the form that a missing mask would leave on disk.

**Fix.** It draws cut links, closed ports, hung and full disks, long outages and large bodies. Some partial faults never heal, since only then a stall shows. The disk faults
use the seccomp filter of slow syncs: a limit on file sizes gives `EFBIG` and not `ENOSPC`, and a small file system needs privileges. The same filter copies each file and
directory at its sync, and a power loss restores the copies.

**Result.** Seeds 1 to 90 ran 220 rounds on the fixed service, at load averages of 25 to 140. No receipt was void. One run failed because the simulator awaited the readiness
of a coordinator that the leader could not call. One round refused 6 on-time banks, which could [reach no coordinator](banks-that-reach-no-coordinator.md).

**Test.** `power_losses`, `hung_and_full_disks_*`, `leader_is_unreachable_*`, `finds_an_update_that_is_packed_like_a_masked_one`.

**Cost.** A seed has more faults than before. The scanner keeps up to 27 windows per update instead of 11.

`power_losses.rs` was at first missing from the list of modules, so its tests were never compiled. A model noticed that when a new test in it did not run. Both passed unchanged.
