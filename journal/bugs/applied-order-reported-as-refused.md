# An applied `configure` was reported as refused

- **Found by** a model tester.
- **Symptom.** `configure --unset training.metrics.X` said "nothing has changed" after it had taken effect.
- **Cause.** When the confirmation failed, the command derived its order again, from settings that already had its effect.
- **Fix.** It sends the same signed order until it is superseded. A timeout says that the order may still take effect. `checkpoints --keep` merges with a majority's policy.
- **Test.** `an_applied_order_is_not_derived_again`.
- **Cost.** Not measured.
