# A renewed certificate stayed due

Found by CI: `banks_and_nodes_install_the_renewals_that_an_operator_publishes` timed out once in about ten runs. Its logs do not say which of two causes it met; both were found by reading.

| Cause | Fix | Test |
|---|---|---|
| A coordinator that had missed the publication waited 0.5 s for the others' copies. A short command asks once, so it installed nothing if they were later | It waits for a majority | Only the test above |
| A handshake that had begun with the old certificate ended after the owner had reported the new one. The coordinators then listed the old one until the owner connected again | A handshake counts from its start, and the owner repeats one that a renewal has overtaken | `handshake_that_a_renewal_overtakes_leaves_the_renewed_certificate_listed` |
