# `doctor` failed for a bank that reaches only coordinators

**Found by:** a model tester.

**Symptom:** It said "would cost a round", although the bank got receipts, and measured no link.

**Cause:** It ignored that coordinators take uploads.

**Fix:** Only a missing majority of coordinators is an error, and the link is measured to one of them.

**Test:** `doctor::doctor_tries_every_node_and_names_the_problems_of_a_host_and_its_key` in the tests of operations.

**Cost:** Not measured.
