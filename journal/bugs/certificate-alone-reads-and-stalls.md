# A certificate without a pinned key could read the cluster, stop its rounds or lead it

- **Found by** a model tester (banks, operators) and a reading of the journal (nodes).
- **Symptom.** An unenrolled bank read the roster, the sizes and the initial model. An unpinned operator's `LimitSeals` held every round, and its `LoadModel` was stored before its signature
  was checked. Any coordinator's certificate could send Raft messages.
- **Cause.** Each handler had to remember its own check, and ingest nodes had no roster.
- **Fix.** Every RPC now needs an enrolled, pinned or registered key, unless a short list names it. Ingest nodes get the keys with the exclusions. An unregistered node appears in `status`,
  but gets an empty view, no results and no banks. An eviction must reach a coordinator whose log lacks its operator, so `ReadTranscript` answers an unknown key without the log, and
  `LimitSeals` sets no limit for it.
- **Tests.** `every_rpc_denies_unknown_and_revoked_keys_unless_it_is_listed`, `unpinned_keys_read_no_state_and_hold_no_seal`.
- **Cost.** An operator's certificate needs `add-operator` even for `status`. An ingest node gets 45 bytes per bank after each order.
- **The tester's case** for the unenrolled bank fails in its control, since an enrolled bank now needs protocol version 3 for `ListOrders`. A copy that sends version 3 in both calls passes.
