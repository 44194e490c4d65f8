# A salvage lost audit bundles although each entry was intact in some log

- **Found by:** a model that reviewed the salvage.
- **How it showed:** With different damage in each log, the rounds after it had no bundle.
- **Cause:** Only a replay gives an announcement, and each log was replayed alone, up to its first damage.
- **Fix:** Each damaged log is replayed again with the intact entries of all logs of its epoch. At each index, the entry of the latest term counts. The result is verified like any other source.
- **Test:** `salvage::logs_with_different_damage_give_every_audit_bundle`.
- **Cost:** A damaged log is read three times. Its damage is still reported.
