# `identity install` copied a private key into a public file

- **Found by:** a model tester.
- **How it showed:** With key and certificate in one PEM file, `identity.crt` got the key, with mode 644. `ca.crt` could get the authority's.
- **Cause:** The parser accepts such a file on purpose, and the text was stored unchanged.
- **Fix:** Only the certificates are stored, by `setup issue` too.
- **Test:** `setup::install_copies_no_private_key_into_a_public_file`.
- **Cost:** None.
