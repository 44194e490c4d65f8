# One failed read discarded a body

- **Found by:** a model tester.
- **Cause:** Any error of a read, or one wrong checksum, removed the body from the index and raised `corrupt_body`. If that hit both holders, the bank had to upload again, or was refused.
- **Fix:** A checked read is tried three times, and the cached pages are dropped in between. A fault that outlasts those reads still discards the copy, so that a fold turns to the other holder at once.
- **Test:** `store::body_survives_transient_read_errors`.
