# `enroll`, `register`, `rotate-key` and `add-operator` accepted invalid certificates

- **Found by:** a model tester.
- **How it showed:** With another authority's certificate, `rotate-key` revoked a bank's working key for good.
- **Cause:** Only the subject was read.
- **Fix:** Each certificate is verified against the operator's own `ca.crt`, as a connection would be.
- **Test:** `setup::orders_refuse_the_certificate_of_another_authority`.
- **Cost:** An expired certificate is refused too, even that of a bank that is enrolled already.
