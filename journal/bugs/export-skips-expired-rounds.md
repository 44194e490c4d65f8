# A repeated export said nothing of the rounds that it had missed

- **Found by:** a model tester.
- **How it showed:** With `retained_rounds = 1`, an export after round 1 and one after round 5 both printed only their usual line. Rounds 2 to 4 were gone for good.
- **Cause:** An export compared itself only with what the cluster still retains.
- **Fix:** It also compares itself with the previous export, and names the published rounds since then that it lacks. `audit verify-export` lists every published round without a bundle, as `not included`; that follows from the index, so no later export hides it.
- **Rejected:** Exit status 1. It means that a repetition can add something, and a job that retries on it would succeed the second time with the same hole. Whoever exports only for the models, less often than `retained_rounds`, would also fail every time.
- **Test:** `an_export_names_the_rounds_that_have_expired_since_the_previous_one`.
