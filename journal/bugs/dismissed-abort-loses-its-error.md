# The log listed a dismissed abort as successful after a later one

- **Found by:** a model tester, on real processes.
- **How it showed:** One admin's abort of a sealed round was refused. Once two admins had approved another, `operator log` showed the first without its error.
- **Cause:** The error followed from the result of the round, and not of the order.
- **Fix:** An abort also counts as dismissed if the round's abort has the signer and the reason of a later order.
- **Test:** `dismissed_abort_keeps_its_error_after_an_approved_one`.
