# Open: an export passes without its signature

- **Found by:** a model tester.
- **How it shows:** The tester removed the manifest from `certificates.json`, set `format_version` to 1, cut 112 rounds to 23, and deleted the audit bundles. `audit verify-export` exited with status 0, and printed one line `not checked`. What remains is still verified against the certificates.
- **Cause:** Releases up to 0.3 signed no export, and their backups must still verify.
- **Rejected, and not built:** Requiring the signature once an order is newer than 0.3. Exports of 0.2 have no orders, so whoever removes the signature can remove those too. Refusing every unsigned export would reject the existing backups.
- **Test:** `known_issue_export_without_its_signature_and_its_bundles_is_rejected`.
