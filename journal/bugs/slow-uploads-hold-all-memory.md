# Slow uploads held all upload memory, and an honest bank was refused

- **Found by** a model tester.
- **Symptom.** 343 banks that each sent a byte per 1.5 s kept every other body out for 10 minutes.
- **Cause.** A transfer gave up its memory only after 3 s without any byte, and a copy never did.
- **Fix.** While transfers wait, an upload or a copy must deliver a block every 5 s. A bank that has kept others waiting goes to the end of the queue, and after 10 s of that its own wait no
  longer pauses the body window. The time counts whoever ends the call, so cancelling just before the timeout gains nothing.
- **Rejected.** One reservation per bank: a bank's dead connection would block its next attempt, and three times as many banks would do the same harm.
- **Tests.** `trickling_bank_gives_up_its_memory_at_its_node_and_at_the_partner`, `bank_that_kept_others_waiting_goes_last_and_shows_no_backlog`.
- **Cost.** A link below 0.42 Mbit/s may make no progress at a node while that is short of memory. Applied to all of the memory, the rule [dropped every upload on a congested link](block-timeout-drops-every-upload.md).
