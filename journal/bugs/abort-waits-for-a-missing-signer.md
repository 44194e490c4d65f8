# An abort waited for a missing signer

Found by a reading of the journal. Of four coordinators, A signs the model and misses the vote on an operator's abort. B, C and D consent, and D fails before it signs the
abort. A returns, a majority is up, and the round had no certificate until D returned or was evicted. The same happened to a signer of the seal, with an abort for lost data.

**Cause.** A signs one certificate per round, and a consent ended with one objection in the log.

| Option | Verdict |
|---|---|
| A signs after a majority's consent | Forks. A lying leader B shows D its own objection, has D sign the model beside A and B, and shows A and C the three consents |
| Prefer publishing: a signer that has sealed consents only once its own audit has failed | Narrows the window and no more, since B and C have signed the abort by then. It also delays every abort of a hung round |
| A majority signs each dismissal, and a signer of one refuses the abort | Safe, but A's model may still be complete when it signs the abort. Its record and its report to an eviction would need two certificates |
| A signs only as the last of a majority | Its model is then dead, but two such signers of five or six wait for each other |
| **A majority signs the decision either way** | Chosen |

**Fix.** After the vote, each signer signs `Dismiss` or `Uphold` as its log says, and never both for one request. A consent binds until a majority has signed `Dismiss`. A signs the abort once it has verified
a majority of consents and a majority of `Uphold`. Two majorities share an honest signer, so that request has no dismissal, and a majority never signs the model. A therefore replaces the model in its
record, and the eviction is unchanged. An abort that nobody resists waits for none of this.

Consents are a new statement that covers the reason. With the old one, a leader could have used consents to an operator's abort to make sealed signers sign `data_lost`. Old logs replay as before. The record keeps its
version: the two new promises lie in bytes that were zero.

**Cost.** One more round of signatures and one commit after a dismissal, before the signers that consented go on.

**Tests.** The simulation's check of liveness excused this case, and no longer does. `abort_steps::` shows each signer both forks, and `abort_votes::abort_is_certified_with_a_signer_that_missed_the_vote` runs the processes.
