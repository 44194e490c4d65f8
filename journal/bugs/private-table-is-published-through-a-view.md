# A private table was published through a tie or a view

**Found by:** a model tester.

**Symptom:** A skipped table that was tied to an output layer was published by Flower clients, by a `state_dict()` and as a plain parameter. A local table was overwritten and published through a transposed or sliced view.

**Cause:** Only `Embedding` layers of a module counted as skipped tables, and only tensors with equal address, shape and strides as tied.

**Fix:** Every local or skipped tensor is private. `numpy.shares_memory` tests it exactly against each shared one, on any device. Where no module shows the memory, the values are compared, in the model crate, so files are covered too. A Flower client's `skip` must cover all names of a tie in the model.

**Failed attempt:** comparing the values of all tensors. A model tester added a shared and a personal head, whose biases start at 0 and get equal gradients, and every bank was refused. Vectors, and tensors that are constant in the model, are now exempt (`test_a_shared_and_a_local_branch_may_get_equal_gradients`).

**Test:** `test_a_view_of_a_private_tensor_is_refused_through_every_interface` and the three tests after it in `python/tests/test_private_tensors.py`.

**Cost:** A `skip` of one name of a tie is refused for every kind of tensor. Without a module, so is a private tensor that is a deliberate copy of a trained one, such as a target network just after its update. A dict with private tensors is encoded twice.
