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
- **The tester's case** for the unenrolled bank failed in its control for a while, which showed a regression: `ListOrders` refused a client of `bank.proto` that states protocol version 1, which 0.3 had served. Such a client gets settings of any
  version again, since their encoding is the same. Only the auditors of 0.2 and 0.3, which would reject the rounds, are told to upgrade. The test of `operations::sizes` checks both.
