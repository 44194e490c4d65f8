# Open: a lying leader can apply a refused order

- **Found by:** a model's review of one hacked site.
- **How it shows:** An order that was refused, or whose command failed, stays signed and names the current head. The leader can log it later, or in a fork, until another order succeeds or the leader is evicted.
- **No fix for a failed command:** The leader has the signature, and can keep the order and any cancellation from every other log. An expiry needs a clock on which replicas agree, and the leader is that clock. The command says that the order may still take effect.
- **Rejected for a refusal:** Signers that remember a refused order, and sign no log that has it. Coordinators also refuse orders by their own view, before the log, while a third honest one may log the same order; that would stop a cluster in which nobody lies. An empty order after each refusal would move the head, but is a new operation in the chain, which banks of earlier releases cannot audit, and the liar would withhold it, which leaves a failed command.
- **Test:** `known_issue_leader_applies_an_order_after_its_refusal`.
