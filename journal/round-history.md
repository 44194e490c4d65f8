# The history of rounds

## Problem

Trying the service as an operator left "was bank 38 in round 1, and if not, why?" without an answer. The replicated state keeps outcomes for 12 rounds, which is two hours. It has no
wall-clock time at all, and a late header never enters the log, so the most common reason for a missing bank was recorded nowhere. The page drew its only chart from what it had polled since it was loaded.

## Where to keep it

The first three options were judged from the code, and not built.

| Option | Verdict |
|---|---|
| Raise `retained_rounds` to thousands | Every retained round keeps its signed headers and its model, 30 MB at full size |
| A summary of each round in the replicated state | Every snapshot would carry weeks of them, and no signature supports a summary, so a snapshot could not be checked. Late headers would need log entries, which lets a bank write to the log after the deadline |
| Ask all coordinators at each query | The page needs the count of late banks twice a second, and must work without a majority |
| Each coordinator keeps its own files, and copies what it lacks | Chosen. Nothing that decides a round reads them, so they may be lost or damaged |

What a certificate states (the result, the model hash, the report) is read from the certificate, which is kept for good, and is not stored twice.

One site may lie, and must not get an honest bank called a cheater. A summary of a missed round therefore needs equal copies from two coordinators. A single coordinator's word is taken only for refusals
that accuse nobody, only for a bank with no header in the log, and is shown with its name. The cost: if a bank is revoked just as a round ends, two coordinators may summarize it differently, and a third that missed the round
then gets no copy unless two agree.

## Times

| Option | Verdict |
|---|---|
| The leader's clock in a log entry | Changes replicated commands for something that decides nothing, and a wrong clock becomes permanent |
| Only the leader records | The times of the rounds in which it dies, which matter most, are lost with it |
| Every coordinator records, and the median counts | Chosen |

A coordinator that replays its log applies old deadlines now, so it records no time until a linearizable read has succeeded. The first version checked that only at its 250 ms sampling interval, and missed
the opening of round 1 in a test.

As a check, a simulation ran 300 banks at four sites on a loaded machine, and killed the leader in round 4. Its checker counts from what the banks saw. Its refusals by reason, `late` included,
were compared with those of `proofgate status` for rounds 2 to 12, and were equal.

| Round | Time to close, on the page | From the scheduled deadline to publication, by the checker |
|---|---|---|
| 2 | 2.056 s | 2.059 s |
| 3 | 2.439 s | 2.446 s |
| 4 | 1.830 s, and extended by 0.887 s | 3.879 s |
| 5 | 0.048 s | 0.052 s |
| 6 | 2.870 s | 2.871 s |

Round 4 differs because round time stands still during an election. The page counts from the deadline that banks were held to.

## At the limit

Four coordinators ran 5,694 rounds of 100 ms with 3,000 enrolled banks, none of which submitted (debug build, loaded machine, data in memory). Exactly 5,040 files remained, of 1.5 MB in all. `/rounds.json` had 2.3 MB
and took 34 to 39 ms; one bank's 48 rounds took 2 ms. Those records are the smallest possible. Each refusal with digests in its message adds about 200 bytes, so with more than about 50 of those in every round, the 64 MiB
end the history before five weeks. The charts over several days were looked at with synthetic data only.

## What went wrong

- A late refusal was recorded only by the coordinator that answered it, and was lost with that disk: no coordinator copies its own observations back. The two coordinators that sign a refusal now both record it.
- A counter as the version of an observation can repeat after a crash, and the others then skip a change. It is now at least the clock's milliseconds.
- The page fetched the history within its 3 s poll. Five weeks of rounds are megabytes, so behind a slow tunnel it would have read "unreachable" for good. It now loads in the background.
- Grouping banks by the whole message gave each `update_mismatch` a row, since the message holds digests. The page groups by reason.

## What misled on the page

| Symptom | Cause | Fix |
|---|---|---|
| "7 of 7 up" with two nodes dead | The list was the leader's memory of heartbeats | The list is the registry in the log |
| Running nodes were "down" without a majority | Only the leader hears heartbeats | Coordinators answer one another's history calls, which shows that they are up. The others are "unknown" |
| A green header with nodes down | It showed only this node's readiness | One function in Rust rates the status, for the page and the command line |
| Refusal reasons did not add up to the count beside them | They summed all retained rounds | One list per round. The previous round is shown too, since late headers arrive after it has ended |

## Who may read it

The monitor has no authentication, and an operator may have opened it to a network for Prometheus. Which bank was refused for an invalid proof is not something that an upgrade should publish there, so
single banks are served to loopback clients only by default.

The browser tests speak the DevTools protocol over a pipe, in about 120 lines. `--dump-dom`, which the earlier test used, can neither measure a layout nor follow a page through a fault, and Playwright would add a toolchain.
