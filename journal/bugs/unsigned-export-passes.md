# An export passed without its signature

- **Found by:** a model tester.
- **How it shows:** The tester removed the manifest from `certificates.json`, set `format_version` to 1, cut 112 rounds to 23, and deleted the audit bundles. `audit verify-export` exited with status 0, and printed one line `not checked`. What remains is still verified against the certificates.
- **Cause:** Releases up to 0.3 signed no export, and their backups must still verify.
- **Rejected:** Requiring the signature once an order is newer than 0.3. Exports of 0.2 have no orders, so whoever removes the signature can remove those too.
- **Fix:** Only its owner knows that a backup is old, so an unsigned export fails unless `--allow-unsigned` is given. An export that cannot be signed says so when it is written.
- **Test:** `an_export_without_its_signature_passes_only_on_request`.
