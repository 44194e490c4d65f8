# A power loss at a bank drops a saved receipt or refusal

Found by a model tester, who dropped a bank's unsynced writes. A refusal was gone for good, and so was a receipt if the bank returned after `retained_rounds`.

**Cause.** Both files were renamed without a sync. The receipt was synced only in the next round, since a repeated submission could recover it, and the refusal never.

**Fix.** The file and its directory are synced before `submit` returns.

**Test.** `doctor::submit_syncs_the_file_and_the_directory_of_a_receipt_and_of_a_refusal` in the tests of operations.

**Cost.** Two syncs of the bank's disk per outcome.
