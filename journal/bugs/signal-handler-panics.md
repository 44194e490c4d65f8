# A signal handler that called the package panicked

**Found by:** a model tester.

**Symptom:** A SIGTERM handler that saved the model got "Cannot start a runtime from within a runtime" while the bank waited.

**Cause:** Python's handlers ran inside `block_on`.

**Fix:** A call runs in slices of 100 ms, and the handlers run between them.

**Test:** `test_a_signal_handler_can_call_the_package_during_a_wait` in `python/tests/test_bank.py`.

**Cost:** Not measured.
