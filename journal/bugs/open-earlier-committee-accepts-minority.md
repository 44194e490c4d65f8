# Open: an earlier committee's majority verifies a receipt or an abort

- **Found by:** a model's review of one hacked site.
- **How it shows:** After a committee has grown from 3 to 4, or from 5 to 6, a verifier that has not seen the change accepts one signature too few. A bank that has joined the round is not affected, since the announcement shows the committee's size.
- **What a fix needs:** The signed batch and certificate must name their committee. Those are new statements, which banks of earlier releases cannot verify, and an honest signer must then never sign the old ones. It was not built, since it would exclude those banks from every cluster that has grown.
- **Why no verifier can fix it:** The receipt with two signatures is, byte for byte, a valid one of a cluster that has never grown, so an offline check must accept both or neither. Online, the verifier can wait for only two of the three members that it knows. Those may be the liar and a member from which the liar has kept the change, since a change needs only two old and three new members. Waiting for all three would stop every bank while one coordinator is down.
- **Test:** `known_issue_earlier_committee_verifies_a_receipt_of_a_minority`.
- **Checked by a model reviewer:** The argument holds for verifiers: a batch names its cluster and round but no committee, and a member keeps its key across a change. It shows that a fix is incompatible with earlier banks, not that none exists. Statements that name their committee would be one, and so would a new signing key per committee.
