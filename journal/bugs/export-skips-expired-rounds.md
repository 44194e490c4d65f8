# A repeated export said nothing of the rounds that it had missed

- **Found by:** a model tester.
- **How it showed:** With `retained_rounds = 1`, an export after round 1 and one after round 5 both printed only their usual line. Rounds 2 to 4 were gone for good.
- **Cause:** An export compared itself only with what the cluster still retains.
- **Fix:** It also compares itself with the previous export, and names the published rounds since then that it lacks. `audit verify-export` lists every published round without a bundle, as `not included`; that follows from the index, so no later export hides it.
- **Exit status:** The export that first passes over such rounds exits with 1. That was rejected at first, since a repetition then succeeds with the same hole; but a job that reads only the status learned nothing of the loss.
- **Test:** `an_export_names_the_rounds_that_have_expired_since_the_previous_one`.
