# A revoked bank got the next model through calls that were waiting

- **Found by** a model tester.
- **Symptom.** `AwaitCertificate` and `GetRound` answered up to 30 s after the revocation.
- **Cause.** Access was checked when a call began. Ingest nodes also learned of a revocation up to 0.8 s after its command had returned.
- **Fix.** The router checks again before each response, each status of an upload and each 256 KiB of a download. The command returns once every node that is up has confirmed the new
  exclusions, or after 3 s.
- **Tests.** `revocation_ends_waiting_calls_and_holds_on_every_node_when_its_command_returns`, `download_of_a_revoked_peer_ends`.
- **Cost.** `revoke` and `rotate-key` take up to 1 s longer on a quiet cluster.
