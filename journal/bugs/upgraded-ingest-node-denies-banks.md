# An ingest node that was upgraded before the leader denied every bank

- **Found by** a model tester, who restarted only the ingest nodes of a running cluster of 0.3 with the new release, against the upgrade steps.
- **Symptom.** They told every bank that it was not enrolled, which ended the banks' loops.
- **Cause.** A leader of 0.3 sends the exclusions without `client_keys`, and the empty map counted as an empty roster. The node also confirmed that version of the exclusions, so an upgraded leader would
  not have sent the keys before the next order.
- **Fix.** Without keys, the node tells banks to retry, and asks for the keys with every heartbeat.
- **Test.** `ingest_node_denies_no_bank_until_its_leader_has_sent_the_keys`.
- **Cost.** Such a node takes no uploads until the leader is upgraded.
