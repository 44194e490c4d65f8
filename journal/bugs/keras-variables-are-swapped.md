# Keras variables with equal shapes were swapped

**Found by:** a model tester.

**Symptom:** A bank that created two named embeddings in another order trained one in the position of the other.

**Cause:** Keras variables match by position, since generated names depend on the process.

**Fix:** Equal names in another order are refused, after the generated numbers are removed. `skip` now also applies before positions are counted.

**Test:** `test_layers_in_another_order_are_refused` in `python/tests/test_keras.py`.

**Cost:** Not measured.

## Names that differ only by a number

A model tester found two swaps that this check missed, since it removed every number.

- `tower_1` and `tower_2` were created in the other order. A number is now removed only if the rest of the name is that of the layer's class, as in a generated name.
- A layer of Keras 2 lists its frozen weights last, so freezing `dense_3` within a custom layer swapped it with `dense_4`. Two variables of one such layer, with one shape and one name but for the numbers, are now refused if their numbers descend on one side only, and only the second is frozen there.

**Failed attempt** (9df503d): any frozen layer was refused if the order of the numbers showed that it had moved. That refused ordinary transfer learning, where a new `dense` follows a saved `dense_4`. Freezing moves nothing in Keras 3, nor between the layers of a model, so neither is checked now.

**Rejected:** listing the variables in an order that freezing does not change. Stored models and `get_weights()` have the order of Keras.

**Cost:** Under Keras 2, a partly frozen custom layer can be refused although it matches, if the two sides have created its sublayers of one shape in different orders. Its names and roles are those of a swap. The check is quadratic in such sublayers: with 1,600 of them, a model tester measured 8 to 11 s per round instead of 1.2 s.

**Tests:** `test_layers_with_explicit_numbers_in_another_order_are_refused_unless_skipped`, and `test_a_layer_that_freezing_has_moved_is_refused` with a stand-in for a layer of Keras 2.

## Layers without names

Two unnamed sublayers of one shape that a custom layer or model creates in the other order have the same names, shapes and roles at each position as the right ones. The model had nothing that showed the swap. A model tester showed the same for layers that are explicitly called `dense_1` and `dense_2`, and for unnamed ones within named Functional submodels, whose names are in no path of a variable.

**Fix:** the model file records a label for each variable that has a sibling of its shape: the explicit name, or else the attribute that holds it, or in a Functional model the inputs on which it depends. `load_into` refuses a tensor whose label is that of another position.
Unnamed like layers in a list have no such identity, so `write_initial_model` demands names for them. Labels also replace the check of numbers under Keras 2, with its quadratic time.

**Rejected:** demanding names for all like layers, which refuses every subclassed model with two `Dense(64)`. And reordering instead of refusing: a list from `get_weights()` would still have the other order.

**Limits:** a model file of release 0.4 has no labels, so only its names are checked.

**Cost:** under `tf_keras` 2.22, `load_into` of a layer with 1,600 named sublayers took 1.2 to 1.4 s in three runs.

**Tests:** `test_unnamed_layers_in_a_list_are_refused` and `test_like_layers_match_by_their_attribute_or_their_inputs`.

A model tester swapped two more pairs: stacks of one and of two equal layers, which had different lists of shapes and so no labels, and the operands of a gated unit. Siblings are now compared by their sets of shapes, and
the label in a Functional model has the activation (`test_swapped_stacks_and_operands_are_refused`).

## In a Flower client

A client exchanges bare lists, which have no labels, so it could still swap two layers.

**Fix:** if the model has labels, `run_client` wraps `Layer.set_weights`, which does nothing new outside that client's training. It compares the labels of the Keras model that got the list, before the submission.

That missed a client that assigns the variables one by one or on another thread, or imports Keras only inside its training. **Fix:** if no `set_weights` was seen, `run_client` checks every Keras model of the process whose weights equal the reply.
A `ClientApp` builds its model inside a function and may drop it, so the models that the training creates are held until then.

**Test:** the second half of `test_like_layers_match_by_their_attribute_or_their_inputs`, and `test_a_flower_client_is_checked_however_it_fills_its_model`.

## Branches with equal inputs and activations

Two such layers had one label, although a later `Activation` or a constant factor made them differ.

**Fix:** a label that a sibling shares gets a digest of the graph before and after the layer: the classes, scalar settings and constant operands, without names or the order of operands. If two digests are equal, they also get the settings and operands
that are lists or slices, the index of each output, and the order of the operands unless the operation is commutative. Swapping branches that are still equal is a symmetry, unless their Python code differs. Labels are also compared without their digests, since a bank's own dropout changes all of those.

**Tests:** the branches of `test_swapped_stacks_and_operands_are_refused`, and `test_swapped_branches_are_refused_unless_they_are_symmetric`.

## What remains

The package sees a list of arrays alone, which is the same for both orders, if a client trains in another process. So it does if a client avoids `set_weights` and changes the arrays after reading them, or drops a model that it has built on another thread.
And whether two layers with their own Python code compute the same function is undecidable. Names solve all of these for a program that passes its model.

A file of release 0.4 has the same bytes for both orders of two unnamed layers with equal initial values, and otherwise differs only in random values. So no check at a bank can find the operator's order. Refusing every such file would stop
all stored models with two `Dense(64)`, of which nearly all banks share one program.

**Checked by another model:** the arguments are valid for a bare list of arrays and for a file of release 0.4. The list was **not complete**: branches that differ by a slice, an output of a split, a dilation or the order of a subtraction were still swapped, which the second digest above now refuses.
Undecidability excludes only an exact check, and not a demand for names, so two `Lambda` layers that differ in a constant, which are still swapped silently, are a limit by choice.

## Branches that differ in their code

`write_initial_model` demands names if two layers have equal labels, and their branches differ in the code, the constants or the closure of a `Lambda`, or in the class or the constant attributes of a custom layer.
Recording a digest of that code was rejected, since bytecode differs between versions of Python. Files that exist keep the gap. **Test:** `test_branches_that_differ_only_in_their_code_need_names`.
