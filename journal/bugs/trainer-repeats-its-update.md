# A default `Trainer` was refused in every round after a rollback

**Found by:** a model tester.

**Symptom:** Each `submit` failed with "this update was already sent".

**Cause:** The constructor of transformers' `Trainer` resets all seeds to 42, so the same model gives the same update. The refusal is intended, but no page named this trigger.

**Fix:** The guide for banks says to pass a new `seed` in each round. The code is unchanged, and the refusal already has tests in `repeated_submit.rs`.

**Cost:** None, since the code is unchanged.
