# Open: a repeated eviction leaves an aborted round without its announcement

- **Found by:** the simulation of the eviction, at seed 62,705. Seed 69,322 has the same cause: its second attempt lacks the member with the announcement, and selects another fork of the orders.
- **How it shows:** Of six coordinators, a lying leader shows two orders and a round to one member. An eviction signs the abort of that round, and is interrupted. It is repeated while that member is down. The restart has the certificate, but no announcement for an audit of the round. That had two of four signatures, so no bank could join the round.
- **Cause:** The second attempt never sees the two orders, which were not confirmed. The announcement names their head, so the driver does not have it signed: a majority on it would select that fork in a later eviction.
- **What a fix needs:** A signer would have to store the orders of a resolution with its settlement. Adding them to its order record would make unconfirmed orders count as held by a majority. It was not tried.
- **Test:** `known_issue_repeated_eviction_leaves_an_aborted_round_without_its_announcement`, `known_issue_repeated_eviction_drops_the_fork_that_an_aborted_round_names`.
