# A page of certificates could exceed its size limit

- **Found by** a model tester, as a lead: a certificate with 32 metrics measured 5,443 bytes.
- **Symptom,** by calculation. After 771 such rounds, `audit fetch` and `export` would fail for good.
- **Cause.** A page had up to 1,000 certificates, under a limit of 4 MiB. So did the status.
- **Fix.** A page has 500, and the status may take 16 MiB.
- **Test.** `audits_exports_and_a_rejoin_work_after_many_rounds`, whose first 1,000 certificates exceed 4 MiB together.
- **At a year's age.** With `PROOFGATE_ROUND_COUNT=52560`, that test passed in a test build on an overloaded machine: a first export took 26 s and the next 3 s, `verify-export` 15 s, `audit fetch` 10 s, `audit verify` 14 s,
  an eviction 13 s and a rejoin 21 s. Its certificates are synthetic aborts, and it retains one round. A bundle had 48 MB, since it holds all certificates, so an export that keeps every round of a year would need over 1 TB for them.
- **Cost.** Not measured.
