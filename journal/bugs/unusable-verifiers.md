# Unusable verifiers

Found by a model tester and a reading of the journal. Verifiers that reached no holder hung the round. Two sick verifiers got a valid proof refused as `unverifiable`.

**Cause.** Fallback verifiers started only for missing heartbeats or disputes, and the crashes of any two sites refused a proof.

**Fix.** They also start when no job has ended for 3 s. Only the crashes of a majority of them refuse a proof. A majority of any verifiers was rejected, because a pool
shares its defects and would race with the coordinators.

**Test.** `cut_links::coordinators_verify_*`, `impaired_nodes::valid_proof_is_accepted_*`.

**Cost.** A proof that really crashes verifiers takes longer to refuse.
