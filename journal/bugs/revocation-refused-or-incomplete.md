# A revocation could be refused, and a rotation left the old key's submission

- **Found by** a reading of the journal.
- **Symptom.** With sizes, `revoke` was refused if the other banks' weights would then overflow the modulus. After `rotate-key`, a pending submission of the stolen key reached the model.
- **Cause.** Both were rules of `Command::Operate`, which stored logs must keep.
- **Fix.** Coordinators log orders as `Command::OperateV2`. It always revokes, and refuses the key's undecided submissions. The order and the operators' chain are unchanged, so
  earlier banks still audit them.
- **Rejected.** Equal weights after such a revocation: that changes the training without an order, and earlier banks would derive other weights.
- **Tests.** `revocation_succeeds_although_the_other_sizes_then_overflow_the_modulus`, `a_submission_that_is_undecided_at_a_key_rotation_is_refused`.
- **Cost.** After an overflow no round opens until the operator changes the sizes; `round_stalled` says so. A planned rotation costs the bank its round if its submission is undecided.
