# Open: `client_certificate_expiring` names a bank that has renewed

- **Found by:** a model tester.
- **How it showed:** Coordinators that the bank no longer called kept the old date.
- **Cause:** Each node knows only its own connections, for 7 days.
- **Fix:** Not attempted. The leader would have to merge the latest expiry of each bank.
- **Test:** `setup::known_issue_expiry_alarm_ends_with_the_renewal`, an expected failure.
- **Cost:** None.
