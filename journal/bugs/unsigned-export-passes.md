# An export passed without its signature

- **Found by:** a model tester.
- **How it shows:** The tester removed the manifest from `certificates.json`, set `format_version` to 1, cut 112 rounds to 23, and deleted the audit bundles. `audit verify-export` exited with status 0, and printed one line `not checked`. What remains is still verified against the certificates.
- **Cause:** Releases up to 0.3 signed no export, and their backups must still verify.
- **Rejected:** Requiring the signature once an order is newer than 0.3. Exports of 0.2 have no orders, so whoever removes the signature can remove those too.
- **Fix:** Only its owner knows that a backup is old, so an unsigned export fails unless `--allow-unsigned` is given. An export that cannot be signed says so when it is written.
- **Test:** `an_export_without_its_signature_passes_only_on_request`.

## The restore verified nothing

**Found by** a model tester. `operator restore` took an export that was cut from five rounds to three, with a revoked bank back in `roster.json`. A second admin approved it with an intact export, which only supplied the model.

**Fix.** A restore needs the manifest's signature by an admin of the new cluster, which is the usual case, since admins keep their keys. Otherwise it needs `--old-consortium`, and verifies the chains, the settings and the roster as `verify-export` does. `approve --export` plans the restore from its own export,
and compares every step. It first compared only the model, the settings and the banks, so a hacked admin could still have changed the sizes or a promotion.

**Rejected.** Always demanding the old `consortium.toml` would break every documented restore. Running all of `verify-export` was built first, and one damaged model then blocked the restore of another. Checking only the manifest's hashes stops no one who can edit the manifest.

**Test.** `the_guide_deploys_a_cluster_and_recovers_it_after_the_loss_of_its_disks`.
