# A repeated eviction left an aborted round without its announcement

- **Found by:** the simulation of the eviction, at seeds 62,705 and 69,322, and at 7007593 with tasks.
- **How it showed:** A lying leader showed some orders and a round to one member. An eviction signed the abort of that round, and was interrupted. It was repeated while that member was down, or after the leader had given another fork to an empty disk. The restart had the certificate, but no announcement for an audit of the round. No bank could have joined the round.
- **Cause:** One promise sufficed for an abort. The second attempt dropped the orders that the announcement names, so the driver did not have it signed: a majority on it would select that fork in a later eviction.
- **Fix:** An eviction aborts a round only if its announcement may have a majority. Otherwise the round opens again, which is safe since [no signer accepts an announcement from before an eviction](successor-outlives-an-eviction.md).
- **Not taken:** Storing the orders of a resolution with its settlement. In the order record, unconfirmed orders would count as held by a majority.
- **Tests:** `repeated_eviction_that_selects_another_fork_leaves_no_round_without_its_announcement`, and the first two seeds in `eviction_that_is_repeated_without_a_member_keeps_every_announcement`.
- **Cost:** A member that has promised the old announcement and misses the eviction signs nothing in that round.

## Open

By reading, one case remains, with five or more members. The announcement may have a majority only because a member is absent, that member holds another fork of the orders, and the interrupted command is repeated with it. No seed has drawn it.
A fix would select the fork that the settled certificate names, in the middle of an attempt whose tasks follow from the other.
