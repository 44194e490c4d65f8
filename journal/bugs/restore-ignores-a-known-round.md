# A backup that ended before a known round verified

- **Found by:** a model tester.
- **How it showed:** A follower that was killed between its orders and its certificates left an archive whose restore ignored a `load-model`. An archive without one object under `committees/` gave an export of 2 of 6 rounds. Every command exited with 0.
- **Cause:** The last round of a salvage followed only from the certificates and the announcements that verified.
- **Fix:** It also follows from the round that a replacement, a promotion or an abort names, and from the keys under `certificates/`. A statement that cannot be read is a gap too, and no longer ends the command.
- **Test:** `restores::round_that_an_order_or_an_unverified_certificate_shows_is_a_gap`.
- **Cost:** None.
