# A Flax bank with `skip` and a second dict could never submit

**Found by:** a model tester.

**Symptom:** `submit` raised in every round, and advised to pass the module, which such a bank does not have.

**Cause:** The weights may belong to either load, and only modules were recognized by their identity.

**Fix:** The dict that `load_into` has filled is recognized too, and the error says to update and pass it. The load holds the dict, so that no other gets its id.

**Rejected:** choosing the load whose head is nearer to the submitted one. A wrong guess publishes a private head, or discards training. A new dict is therefore still refused in this case.

**Cost:** a `Model` keeps the dicts that it has filled alive.

**Test:** `test_a_tree_with_a_private_head_is_submitted_beside_a_second_tree` in `python/tests/test_equivalence.py`.
