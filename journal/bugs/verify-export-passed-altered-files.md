# `verify-export` passed altered exports, and rejected an intact one

- **Found by** a model tester.
- **Symptom.** It passed orders older than the exported rounds, invented revocations, a removed drain and an empty `orders.bin`. It rejected the sizes of a cluster that 0.1 founded.
- **Cause.** Nothing tied `orders.bin` to the bundles, exclusions were compared as supersets, and the sizes were scaled with the floor of round 1.
- **Fix.** Each bundle's head must be in `orders.bin`, exclusions are compared exactly, and the charter's floor applies. No order covers `operations.json`, `first_round` or the
  choice of files, so the operator signs a manifest of the export. An export without one, as those of earlier releases, is reported as "not checked" in that respect.
- **Tests.** `an_export_names_what_it_lacks_and_the_next_one_repairs_it`, `an_unsigned_export_must_follow_from_its_orders`.
- **Cost.** The index has `format_version` 2, which 0.3 refuses.
