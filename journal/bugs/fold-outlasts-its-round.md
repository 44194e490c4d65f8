# A fold outlasts its round

Found by a model tester. After a disk hang, a coordinator of a paused cluster kept two folds of an ended round, which differ by one bank's masked update.

**Cause.** A fold is listed for deletion after its write, and the deletion ran only when the log's round or fold changed. If the log caught up first, nothing started it again.

**Fix.** The end of a write starts the deletion too.

**Test.** `receipts::fold_whose_write_outlasts_its_round_is_deleted`.

**Cost.** None.
