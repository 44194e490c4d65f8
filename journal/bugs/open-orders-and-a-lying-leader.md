# Open: a lying leader can omit a confirmed order, or apply a refused one

- **Found by:** a model's review of one hacked site.
- **An omitted order:** A confirmed order is held by a majority, so every majority has an honest member that signs no round without it. Its [order record](eviction-counts-empty-disks.md) keeps that across a lost data directory, but a member that joins need not know the order.
- **A refused or failed order:** It stays signed and names the current head, so the leader can log it later, or in a fork, until another order succeeds. A cancelling order would pass through the same leader. An expiry needs a clock on which replicas agree, and the leader is that clock. An eviction ends it.
- **Tests:** `signer_with_an_empty_disk_signs_no_round_without_a_confirmed_order`, `known_issue_leader_applies_an_order_after_its_refusal`.
