# Refused commitments padded the replicated state by 4.5 MiB per bank

- **Found by** a model tester.
- **Symptom.** 20 banks took the state from 1 MB to 94 MB in 12 rounds.
- **Cause.** `Submit` logged a header with a commitment of any length up to 128 KiB, which the ledger kept as the evidence of its refusal.
- **Fix.** The coordinator refuses a commitment that is longer than the round's without logging it, and `SignRefusal` derives the same refusal. The state machine is unchanged, so stored logs replay as before.
- **Test.** `commitment_that_is_too_long_is_refused_without_a_log_entry`.
- **Cost.** Not measured.
