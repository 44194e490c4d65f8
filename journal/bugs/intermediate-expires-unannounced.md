# An intermediate authority expired unannounced

- **Found by:** a model tester, with a chain from OpenSSL.
- **Symptom:** With an intermediate that ended in 2 days and a certificate of 90, the metric said 90 days and no alarm was raised. Every member would have been locked out at once.
- **Cause:** Only the first certificate and the root were read. A node read only the first certificate of a bank, so it neither warned nor closed the connection.
- **Rejected:** The minimum over the file is wrong for a chain with an unused or a cross-signed certificate. Following the names is wrong when a renewed root keeps its name, and is exponential on a hostile chain.
- **Fix:** `Expiry::from_chain` asks the TLS library: it bisects the end dates, and verifies the chain without the authorities that end by each. With one issuer in `ca.crt` and no intermediate, it verifies nothing.
- **Warning period:** A fixed 30 days kept the alarm raised for ever on certificates of a day. It is now a quarter of the lifetime, and 30 days at most. Authorities keep 30 days, since replacing one is manual work on every machine, whatever its lifetime.
- **Tests:** `chains::` in the transport's tests.
