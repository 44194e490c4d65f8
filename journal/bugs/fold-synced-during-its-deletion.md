# A coordinator could sign receipts for a fold that it was deleting

- **Found by:** a review by a model.
- **How it showed:** A lying leader that logged a fold just after it had been chosen for deletion left that coordinator without the sum behind its signatures.
- **Cause:** The fold stayed in the list of known folds until its turn in the deletion, and that list decided whether it was synced.
- **Fix:** A fold is marked as synced only while the retention has it, under the lock that chooses the abandoned folds. Otherwise it is copied again.
- **Tests:** `fold_that_is_logged_during_its_deletion_is_copied_again`.
- **Cost:** None.
