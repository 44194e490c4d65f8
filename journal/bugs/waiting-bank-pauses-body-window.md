# A bank that only waited for upload memory paused the body window

- **Found by** a model, which extended the combined hostile test to fill that memory.
- **Symptom.** 29 banks filled 64 MiB with one byte per 0.3 s. One more asked for memory, and started again whenever it got some. The round did not end within the test's 270 s, and would have waited for 10 minutes.
- **Cause.** A wait for memory is the service's backlog unless the waiting bank has kept others waiting, and this one never did. The banks that did were ranked last, but kept their memory for 5 s each time, or for good.
- **Fix.** Once a bank has kept others waiting for 10 s, its transfers give way within 0.3 s to one whose wait would count. A wait counts as a backlog only after 0.5 s.
- **Rejected.** Counting no backlog while such a bank has memory: hostile banks could take turns at that, and the window of an honest bank in the queue would run. Excusing only a bank's first requests: each still buys 5 s.
- **Tests.** `penalized_bank_gives_way_before_a_wait_counts_as_a_backlog`, and `honest_banks_get_a_model_from_nodes_with_capped_memory_that_hostile_banks_fill`. Its nodes run under `RLIMIT_DATA`, and may grow only by what sizing.md allows.
  `one_bank_that_sends_every_hostile_call_delays_a_round_by_its_body_window` asserts the documented limit in round time. Late ticks and slow nodes rightly extend it, so it runs alone.
  With a window of 5.5 s, six runs waited 5.7 to 5.9 s for one bank, and 9.7 to 9.9 s for 30.
- **Cost.** The first 0.5 s of a wait for memory count toward the window.

## What remains

Banks that fill a node's memory without sending get 10 s for their uploads and 10 s for their copies, at each node. Banks that send 3,000 bytes per second on every upload, 11 Mbit/s for the default memory, look like honest banks behind a
[congested link](block-timeout-drops-every-upload.md) of that node. They are an [overload](timers-run-during-outages.md), and can pause the window for its limit. A higher rate, or a comparison with the node's earlier rate, would
refuse honest banks whose link has become slow, which is worse than a delay.

## The tester's other leads

| Lead | Result |
|---|---|
| Open uploads make a heartbeat exceed its limit | Real. [Fixed](cancelled-uploads-keep-running.md) |
| `LoadModel` is stored before its signature is checked | Real. [Only a pinned operator can call it now](certificate-alone-reads-and-stalls.md), who may load any model |
| An unregistered node reports a backlog | Real. [Fixed](unregistered-node-pauses-body-window.md) |
| Its alarm kinds reach `/metrics` unescaped | The leader drops its alarms, and the special characters of any other node's: `alarm_kind_of_another_node_cannot_end_its_label` |
| A race in the limit of three provisional uploads | By reading only. It is [checked and counted under one lock](cancelled-uploads-keep-running.md) |
| Repeated uploads hide a shared outage | Real. [Fixed](one-bank-counts-as-three.md) |
| `Projector::new` parses proofs in the coordinator | [Ruled out](proof-child-shares-the-user.md): `projector_interprets_only_the_version_bytes_of_a_proof` |
