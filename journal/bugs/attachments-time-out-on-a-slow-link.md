# Attachments timed out on a slow link

**Found by:** a model tester.

**Symptom:** After five versions of a file of 1 MB, a bank with 1 Mbit/s never got its settings.

**Cause:** The call was hedged to coordinators that shared the link, and cancelled after 60 s although it advanced.

**Fix:** The hedges and the timeout of that call wait while responses keep the link busy. Paging was rejected, since it needs a new request and one order can have 1 MiB.

**Test:** `attachments_arrive_although_their_download_outlasts_the_request_timeout`.

**Cost:** A stuck coordinator is hedged after 3 s instead of 1 s, and one that sends a false response slowly after up to 61 s. A bank still downloads every version once.
