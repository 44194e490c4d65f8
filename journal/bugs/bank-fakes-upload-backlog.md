# One bank held every round open for 10 minutes

- **Found by** a model tester.
- **Symptom.** A bank sent one byte per 0.3 s to three nodes, and its whole body to the fourth. The round stayed closed for 604 s, and `status` blamed the fourth node.
- **Cause.** A node counted all time in which it did not read from the bank as its own backlog. The bank's slow uploads held the body's lock at every partner, so the copy
  waited, and a backlog pauses the body window. A whole body whose header never came, or repeated wrong bodies on a distant cluster, had the same effect.
- **Fix.** A wait counts only while the header is logged and every partner has granted credit. Once the bank has preempted a copy, sent wrong bytes or asked for a
  restart, no wait of that body counts at that node. A partner that lacks memory reports that itself.
- **Rejected.** Letting a copy preempt a bank's upload that still sends: a hacked node could then block an honest bank at every other node.
- **Test.** `bank_that_blocks_its_own_copies_does_not_pause_the_body_window`.
- **Cost.** A partner whose log lags no longer pauses the window.
