# Simulate passes failures of the product

Found by a reading of the code. A run succeeded although a node had crashed by itself. A stall, a coordinator that never got ready, an error of the library and a bank
that waited too long for its model made the run invalid, which blames the machine.

**Cause.** The simulator judged these itself, and kept them out of the history.

**Fix.** It records each as a `failure`, and each bank's wait for the service with its submission. The checker decides.

**Test.** `node_that_exits_by_itself_is_a_violation`, and the checker's `excuses`.

**Cost.** On a starved machine a bank's slow download counts against the service. The run failed before too, as invalid.
