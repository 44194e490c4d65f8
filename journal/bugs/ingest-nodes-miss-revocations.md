# After an eviction, running ingest nodes missed revocations

- **Found by** a model tester.
- **Symptom.** They sent a revoked bank the model that was published after its revocation.
- **Cause.** The version of the exclusions counted refused orders, which an eviction drops, and the leader sent only a higher version.
- **Fix.** The version starts with the epoch. A leader with a quorum also replaces a higher one, which only a lying leader can have claimed.
- **Test.** `version_of_the_exclusions_grows_when_an_eviction_drops_refused_orders`.
- **Cost.** Not measured.
