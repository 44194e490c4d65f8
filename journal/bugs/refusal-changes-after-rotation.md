# A `revoked_bank` refusal became `late`, or an unknown outcome

**Found by:** a model tester.

**Symptom:** After `rotate-key`, the bank sent its refused submission again under the new key. `late` then replaced the refusal in its state directory and in `status`. A revoked bank that restarted after `retained_rounds` got `OutcomeUnknownError`.

**Cause:** The library ignored a stored refusal that depends on the key. A coordinator recorded its latest refusal of a bank.

**Fix:** A stored refusal is final. A coordinator records no reason if the round's record has another one for the bank, except for `no_commitment`, after which banks send again.

**Cost:** a submission that was refused under the old key no longer enters its round under the new one. The coordinators exchange their records every second, so a library of 0.3 that sends again within that time can still leave two reasons.

**Test:** `bank_answers::the_refusal_of_a_rotated_key_stays_the_outcome` in the tests of operations. It failed without either half of the fix.
