# Refused orders filled the state

- **Found by:** a model's review of the roles.
- **How it showed:** One operator's key could add a record of 64 KiB to the replicated state with each refused order, without a limit.
- **Cause:** The quota counted only the orders in the chain.
- **Fix:** Once the refusals of a key have 4 MiB, a coordinator checks that key's orders before it logs them, and answers a refusal without logging it. The key's valid orders still take effect.
- **Rejected:** A limit in the state machine would change how stored logs replay. Dropping old records would let their ids be used again.
- **Test:** `refused_orders_of_one_key_have_a_quota`.
- **Cost:** `operator log` lacks that key's further refusals until an eviction, and each such answer says so.
- **Limit:** A hacked coordinator with an operator's key can propose refused orders itself. As the leader it can [pad the state](open-hostile-raft-peer.md) anyway.
