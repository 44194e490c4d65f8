# Folds that no majority stored filled the other disks

Found by a reading of the code, and confirmed with a failpoint. While a majority could not write blobs, the remaining coordinator kept one more sum for each further body: six for six banks.
At 2,000,000 parameters each has 5 MB, and the reserve on the disk covers few of them.

**Cause.** A sum was deleted only once the log held a larger fold, or its round had ended.

**Fix.** Before it writes a fold, a coordinator deletes the round's other sums, except for the logged one, the new fold's base and the latest two. Those two cover a request that arrives after its successor.

**Test.** `folds::folds_that_no_majority_stores_do_not_accumulate`.

**Cost.** Not measured.
