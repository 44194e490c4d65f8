# A renewal of a removed authority blocked later ones

- **Found by:** a model tester, on real processes.
- **How it showed:** After a rotation of the authority, `publish-certificates` printed "done" and discarded a renewal. The bank was locked out when its certificate expired.
- **Cause:** A coordinator kept the certificate that expires last, even if it no longer verified, and reported success either way.
- **Fix:** It replaces one that no longer verifies, and refuses the file if a valid one lasts longer.
- **Not taken:** If the latest publication always won, one operator's key could displace a renewal by the bank's present certificate.
- **Test:** `the_authority_is_rotated_without_losing_a_round`.
