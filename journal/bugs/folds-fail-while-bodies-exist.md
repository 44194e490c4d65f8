# Folds fail while bodies exist

Found by a model tester. Every fold failed if two holders could not call each other. Holders that could not call the leader were never asked, and the round was aborted. A
holder that sent heartbeats but no sums hung the round.

**Cause.** Folds always went through a reducer, and judged holders by heartbeats alone.

**Fix.** A retry is direct. Silent holders are tried when no other plan exists. After 3 s of failures a holder's banks are asked to upload again; that never starts the
timer of the abort, since the fault may be a coordinator's.

**Test.** `cut_links::bodies_are_folded_*`, `cut_links::banks_upload_again_*`.

**Cost.** A retry moves one sum per holder to each coordinator.
