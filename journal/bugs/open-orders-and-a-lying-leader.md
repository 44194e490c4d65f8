# Open: a lying leader can omit a confirmed order, or apply a refused one

- **Found by:** a model's review of one hacked site.
- **An omitted order:** A confirmed order is held by a majority, so every majority has an honest member that signs no round without it. That member forgets it with its data directory, and one that joins never knew it.
- **Designs, not built:** The signer's record could keep the confirmed head, which needs a new version of the record and does nothing for a newcomer. Or a coordinator with an empty log could sign nothing until it has read the head from a majority of the others. With four, that is all three, so the liar's silence, or a second fault, would keep it from signing.
- **A refused or failed order:** It stays signed and names the current head, so the leader can log it later, or in a fork, until another order succeeds. A cancelling order would pass through the same leader. An expiry needs a clock on which replicas agree, and the leader is that clock. An eviction ends it.
- **Tests:** `known_issue_coordinator_with_an_empty_disk_forgets_a_confirmed_order`, `known_issue_leader_applies_an_order_after_its_refusal`.
