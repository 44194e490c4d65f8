# Open: an earlier committee's majority verifies a receipt or an abort

- **Found by:** a model's review of one hacked site.
- **How it shows:** After a committee has grown from 3 to 4, or from 5 to 6, a verifier that has not seen the change accepts one signature too few. A bank that has joined the round is not affected, since the announcement shows the committee's size.
- **What a fix needs:** The signed batch and certificate must name their committee. Those are new statements, which banks of earlier releases cannot verify, and an honest signer must then never sign the old ones. It was not built, since it would exclude those banks from every cluster that has grown.
- **Test:** `known_issue_earlier_committee_verifies_a_receipt_of_a_minority`.
