# One lease per body

## Problem

Release 0.4 awaited every missing body for its whole window, which grows with the model: three dead uploads of 20,000,000 parameters cost 86.5 s in the [simulation](flow-control.md#the-simulation), and raised `round_stalled`.
Yet an upload that was delivering bytes at the end of the window was refused. `BodyWait` had seven timers and two per body; a window could pause, restart, double or gain 4 s.

## Options

| Option | Result |
|---|---|
| End the wait after 1 s of silence, as release 0.3 did | Refuses banks whose link is about to return. It remains as `silence_timeout` |
| 15 s of silence, the outage that the training advice already allows for | Chosen. The three dead uploads cost 14.3 s instead of 86.5 |
| Progress renews the whole lease | An upload of a small model that died at the deadline would cost 16 s instead of its window of 4 to 5 s. So progress past the window renews it for 4 s only |
| Any byte counts as progress | A hopeless upload would hold every round for a quarter of its duration. So the rate must finish it by then |
| A fixed upload limit of a quarter of the round | Shorter than the window in short rounds and for large models. With two windows as its minimum, it also replaces the doubled window and the 4 s for a resumption |
| Drop the rule on congestion, since progress is awaited | If all banks share one link for longer than the limit, each is hopeless alone, and all would be refused. The rule stays, in 8 lines instead of 123 |
| End a congestion with the first slow sample | Wrong: when the fast two thirds finish together, the others' samples still show their old rates, and all 20 were refused. The rate is now remembered for the round |
| A new leader assumes a shared outage if three bodies are silent | Nine dead uploads would cost the whole window after each election. Shared outages are now found without history, from the idle times in one heartbeat, so a new leader sees them too |

Deleted: the prediction "too slow", the pause for an overloaded minority (a bank that one node hides polls the coordinators), and the restart of the window after a shared outage (progress covers it).

A body that the service has lost is still awaited for half a round, whatever its bank does, because a holder may return. The upload limit is no setting yet; with `silence_timeout` it is two windows.

## False stalls

A dead upload raised `round_stalled` after 10 s, because the wait for it is no progress. A lease ends such a wait, so the alarm now ignores waits for banks. `leases.rs` asserts that no alarm is raised.

## A regression: closed uploads under a new leader

A node listed an upload only while its connection was open. So a new leader did not know that closed ones had fallen silent together, and gave their banks 15 s instead of the window. Nodes now list a closed, unfinished upload with the time since its last
byte until its round ends, which also tells it from uploads that died apart. Carrying the outage in the view would fail if the leader died before it had found it. A node that restarts forgets its list; its banks then get the time of any silent bank, from that restart.
