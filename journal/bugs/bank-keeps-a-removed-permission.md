# A running bank ignored a changed policy

**Found by:** a model tester.

**Symptom:** After `allow_changed_banks` was removed from `bank.toml`, as the guide says, a running `Bank` still trained without a bank that had not agreed.

**Cause:** `Bank::open` copied the `[queries]` table once.

**Fix:** The ledger reads the table again for each charge, under its lock. A Rust program that has replaced `queries` in the loaded configuration keeps its own.

**Cost:** a `bank.toml` that has become unreadable stops the answers.

**Test:** `test_a_running_bank_follows_its_changed_policy` in `python/tests/test_query_rounds.py`.
