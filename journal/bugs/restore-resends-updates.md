# Banks sent their updates again in a restored cluster

**Found by:** a model tester.

**Symptom:** After the guide's restore, two public models gave an absent bank's update, with cosine 1.000.

**Cause:** The records of sent updates are kept per cluster, and only the current one's were read.

**Fix:** The bank also reads its records for every other cluster in the state directory. No certificate of a lost cluster can show that a round was harmless, so any match is refused. The records did not move, so those that are already stored count.

**Test:** `stored_outcomes::an_update_of_another_cluster_is_not_sent_again` in the client's tests.

**Cost:** Not measured.
