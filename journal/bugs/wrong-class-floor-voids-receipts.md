# A `class_floor` above the signed one took receipts and never sealed

- **Found by** a reading of the journal.
- **Symptom.** The round hung, and the only way out voided its receipts.
- **Cause.** Signers checked the floor at the seal, since an abort needs the announcement signed.
- **Fix.** They check it before they sign the announcement, or sign that after the abort. A round that a majority has announced is sealed under the floor of that time.
- **Test.** `signer_announces_no_round_with_a_class_floor_below_its_own_until_it_has_signed_the_abort`, `signer_seals_a_round_with_a_class_floor_below_its_own_only_if_a_majority_announced_it`.
- **Cost.** None.
