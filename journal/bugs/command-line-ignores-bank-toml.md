# `model get` and `submit` ignored the `bank.toml` that `doctor` approved

**Found by:** a model tester.

**Symptom:** They used no proxy and another state directory, so the same weights were committed twice.

**Cause:** Only `doctor` had a default file.

**Fix:** `model get`, `submit`, `receipt verify` and `audit fetch` have the same default. A second model tester found that `status` and `consortium update` were missed. Operators run these too, so they read `bank.toml` unless `identity/` is an operator's.

**Test:** `repeated_submit::the_commands_of_a_bank_read_its_configuration_file_by_default` in the tests of operations.

**Cost:** A script that runs beside a `bank.toml` now uses it.
