# An eviction undid the revocations and the pause of release 0.1

- **Found by** a model tester.
- **Symptom.** After an upgrade from 0.1 and an eviction, a revoked key could be enrolled again, and a paused cluster opened rounds.
- **Cause.** An eviction keeps only what is signed, and the order of the upgrade restates neither keys, drains nor the round limit.
- **Fix.** `operator upgrade` follows it with `RestateRevokedKeys`, `Pause` or `Resume`, and `Drain` orders. For clusters that are already upgraded, so do `resume` and `evict`.
- **Test.** `an_eviction_keeps_the_pause_of_version_1`, `eviction_keeps_restated_revocations`.
- **Cost.** If such a cluster had revoked keys, `audit fetch` needs this release.
