# A bank with the recalibrated base of a new adapter was refused

- **Found by:** a model tester.
- **How it showed:** After `load-model` of an adapter whose base had new running statistics, `load_into` told a bank with exactly that base to load the common one.
- **Cause:** Only the bank's record of the old base was compared with the model's fingerprints.
- **Fix:** If the record contradicts them and the module's own statistics match, those replace the record. Only a round's model saves them, since a model tester's scoring of the earlier model otherwise overwrote the file.
- **Test:** `test_a_model_whose_base_has_new_statistics_replaces_their_record`.
