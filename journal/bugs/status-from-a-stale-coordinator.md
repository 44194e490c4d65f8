# `status` took the answer of an evicted or lagging coordinator

- **Found by:** a model tester, and a reading of the journal.
- **How it showed:** After an eviction, `status --bank` said "accepted" for an aborted round for as long as the seat was vacant. A resumed coordinator showed a published round as open, and a late bank as absent.
- **Cause:** The client took the first answer that was not empty, and the handlers had no read barrier. A refusal at admission reached the other coordinators only after seconds.
- **Fix:** The client first calls the new linearizable read `ListRevokedCoordinators` at every member, and reads only from one that has answered it and that a majority does not list. That coordinator copies its peers' records of the round before it answers. Without a majority, the command still answers, with a warning.
- **Not taken:** A flag `is_ready` in the answers: an evicted site can set it.
- **Test:** `recorded_outcomes::evicted_coordinator_answers_no_question_about_a_bank`, and the first assertion of `late_header_stays_in_the_history_when_every_disk_is_lost_in_turn`.
- **Cost:** `status` takes four more round trips, 2 s more without a majority, and 2 s more for a bank or a round while a coordinator is paused. `operator checkpoints` reads each round in turn, and then took a model tester 9 to 11 s for about 10 rounds.
