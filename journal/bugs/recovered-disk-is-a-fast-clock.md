# Disks that had recovered raised `fast_clock`

- **Found by:** the overload matrix, in which saturated disks raised the alarm. The cause is by reading; those runs were not repeated.
- **Cause:** Two ticks count time before a sample, and slow commits allow ticks of up to 4 s. The check allowed for the limit at its end, which is 1 s again once the disks have recovered.
- **Fix:** Each sample keeps the longest limit since it was taken.
- **Test:** `ticks_of_a_disk_that_has_recovered_are_no_fast_clock`.
- **Cost:** After slow commits, a leader can gain up to 6 s more in that round without the alarm. It could claim as much before.
