# A replaced coordinator that missed its replacement never exited

- **Found by:** a model tester.
- **How it showed:** It was paused while the newcomer took its vote, and then ran on without a leader.
- **Cause:** It asked the others only after its own log showed the change, and Raft no longer replicated to it.
- **Fix:** A coordinator that no leader answers asks the members every 3 s, and exits once two of them deny it as revoked.
- **Test:** `departures::leaver_that_was_paused_during_its_replacement_exits`.
- **Cost:** An evicted coordinator that runs the real program exits too. The fault tests keep it running with the failpoint `ignore_denials`, since it stands for a hostile one there.
