# Seven leads on what one client can do to a node

A model tester listed these after reading release 0.3, without running them.

| Lead | Result | Evidence |
|---|---|---|
| Open uploads take a heartbeat over its limit of 1 MiB, and the node counts as down | Real, fixed; see below | `heartbeat_fits_its_limit_and_lists_every_bank_although_each_has_three_bodies` |
| `LoadModel` stores a model before it checks the order's signature | Real for a mere certificate, [fixed](certificate-alone-reads-and-stalls.md): the router denies an unpinned key before it reads the request. A pinned operator may load any model anyway | `every_rpc_denies_unknown_and_revoked_keys_unless_it_is_listed` |
| An unregistered ingest certificate reports a backlog, and its alarm kinds reach `/metrics` unescaped | Real, [fixed](unregistered-node-pauses-body-window.md). The leader drops such a node's load and alarms, and keeps only letters, digits and `_` of any node's kinds | `unregistered_ingest_node_does_not_pause_the_body_window`, `alarm_kind_of_another_node_cannot_end_its_label` |
| The limit of three uploads without a logged header has a race | Real by the code of 0.3, [fixed](cancelled-uploads-keep-running.md): `try_add_entry` checks and counts under one lock. The race itself was never reproduced | `concurrent_uploads_of_one_bank_get_at_most_its_limit_of_entries` |
| Repeated uploads inflate `completed_upload_count`, and hide a shared outage | Real, [fixed](one-bank-counts-as-three.md) | `repeated_upload_counts_once_per_bank_and_round` |
| `Projector::new` parses proofs in the process with the keys | Ruled out. It compares two lengths and the version bytes, and hashes arrays whose sizes the round fixes. It decodes no point or scalar, and no offset comes from the bank. [The threat model](../../docs/threat-model.md#hostile-proofs) says so | `Commitment::decode` and `Header::decode`; `altered_bodies_are_refused` |
| The monitoring port from a client that is not on loopback | Ruled out. With `monitor_address` on 0.0.0.0, such a client got 403 for `/bank.json` and no `groups` in `/round.json`, also with `Host: localhost` and a false `X-Forwarded-For`. A DNS name got 421. Rounds 0 and 2^64 - 1 got 404 | One run on four coordinators; `by_default_only_local_clients_read_the_outcomes_of_banks` |

## The heartbeat

The first fix listed three uploads per bank at most. That was not enough: a coordinator also lists three polls per bank, and the heartbeat for 3,400 such banks had up to 1,213,804 bytes.
Each list now has at most 8,000 entries, and every bank's first entry precedes the second of any.

**Cost.** If over 8,000 banks upload to one node at once, the leader does not see the progress of the others. They still get the body window, unless `silence_timeout` is set.
