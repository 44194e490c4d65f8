# An interrupted export made the previous one invalid

- **Found by** a model tester.
- **Symptom.** After a killed export, `verify-export` failed: for ever, if it was killed between a model and its optimizer state.
- **Cause.** The export replaced its files one by one in the live directory.
- **Fix.** It writes to `.staging/`. The staged index commits it, and readers then prefer staged files until they are moved. Staged downloads survive an interruption. `verify-export`
  reports the stray files that earlier releases left, and passes.
- **Rejected.** Exchanging two directories: it needs a hard link per file, and fails on a mount point.
- **Tests.** `an_export_names_what_it_lacks_and_the_next_one_repairs_it`, `the_last_export_of_a_random_history_verifies_and_restores`.
- **Cost.** Not measured.
