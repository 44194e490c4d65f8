# A salvage could shorten the export in its output directory, or forget its gaps

- **Found by:** a model that reviewed the salvage.
- **How it showed:** Conflicting certificates ended an intact earlier export before their round. A second salvage from sources that showed no later round exited with 0, and its export was restored without `--accept-gaps`.
- **Cause:** A salvage took only the statements of the earlier export, and committed whatever the merge gave.
- **Fix:** It refuses to commit fewer rounds. A gap of rounds or orders stays until the export has more of them. That of a damaged log does not, since an intact log can end it without adding anything.
- **Test:** `salvage::conflicting_certificates_leave_an_earlier_export_unchanged`, `restores::round_that_an_order_or_an_unverified_certificate_shows_is_a_gap`.
- **Cost:** None.
