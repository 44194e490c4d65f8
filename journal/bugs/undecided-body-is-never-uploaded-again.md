# An undecided body is never uploaded again

Found by a model tester. When no verifier reached the holders of a stored body, while they still sent heartbeats, the round hung and the bank was never asked for the body.

**Cause.** Only failed folds marked a holder as unreadable, and no fold reads an undecided body. A verifier that got no body merely released its lease.

**Fix.** When a coordinator's fallback verifier releases a lease, and the submission is still undecided 3 s later, the holders of that lease are unreadable until its decision.
A release by a verifier of the pool does not count, since the pool may share a fault that the coordinators lack. An expired lease does not count either: under overload, it would add uploads.

**Test.** `cut_links::banks_upload_again_if_no_verifier_reaches_*`, `lease_queue::holders_are_unreadable_*`.

**Cost.** If the packets are dropped, a verifier takes up to two call timeouts, 20 s, to release its lease.
