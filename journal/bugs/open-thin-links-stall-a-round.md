# A round does not end if every site's link is too thin

**Open.** Found by a model tester. With 6 Mbit/s at every site and 2,000,000 parameters, a round had not ended after 270 to 360 s, in three of three runs. 0.3 stalls too, and 50 Mbit/s passes.

**Cause.** Bodies and sums fill the links, so heartbeats and Raft messages are seconds late. Leaders resign or lose elections, often every 10 to 30 s. Each new one has the submissions verified again, and starts with
a timeout of about 1 s for a fold that needs over 10 s. In one run at 6 Mbit/s, not even the uploads had ended 150 s after the deadline.

**One part is fixed.** A fold was cancelled whenever a holder had been silent for 0.5 s, however often. Since a fold makes its own holders silent, that could go on for good. The silence now doubles with each such
replacement (`folding::fold_completes_although_its_holders_are_silent_in_turn`). A second holder that hangs before a fold has succeeded is replaced after 1 s instead of 0.5 s.

That does not cure the stall. These runs had 10 Mbit/s, on a busy machine:

| Code | Time from the deadline to the certificate |
|---|---|
| Before acceptances [waited for their fold](receipt-before-fold.md) | 107 s |
| After | No fold within 240 s |
| After, with the doubling | 194 s; over 240 s, with receipts after 226 s |

**Not tried.** A new leader could inherit the timeouts, but would then wait up to 20 s for a holder behind a cut link. The elections would remain. To avoid them, bulk transfers would have to yield to Raft.

**Test.** `folding::known_issue_fold_of_15_s_completes_within_terms_of_30_s` shows the folds' part, with the elections as its input.
