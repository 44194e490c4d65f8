# A restore dropped the readers of a site that had replaced its coordinator

- **Found by:** a model tester.
- **How it showed:** The production service was locked out, without a message.
- **Cause:** A founder's site has the id of its coordinator, so that site had another number in the new cluster.
- **Fix:** The restore follows a site through its replacements, and names each key that it leaves out.
- **Test:** `restores::reader_follows_its_site_to_another_number`.
- **Cost:** None.
