# Slow syncs made every coordinator accuse an honest leader of a fast clock

- **Found by** a model tester.
- **Symptom.** With 30% of the logs' syncs taking 1.2 s, all four reported "round 1 advanced by 4.4s within 3.0s". The advice for that alarm is an eviction.
- **Cause.** The check allowed one tick for time before its sample. There can be two: the one that is being committed, and the next, which counts that commit's duration.
- **Fix.** It allows two. Ticks are committed one at a time, so there is no third. The tester's script raises no alarm.
- **Test.** `clock::slow_commits_are_no_fast_clock`.
- **Cost.** A lying leader can take 2 s from a round unnoticed, instead of 1 s.
