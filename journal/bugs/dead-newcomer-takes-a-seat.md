# A replacement completed with a newcomer that had died

- **Found by:** a model tester.
- **How it showed:** The newcomer caught up and died, and one member was down. At the round's end it took the running leaver's seat, and no further round opened.
- **Cause:** Its report of readiness was logged once, up to a whole round before the change, and never expired.
- **Fix:** The leader calls a ready newcomer every 100 ms, and logs the new command `WithdrawReadiness` when a call fails. The newcomer reports again when it returns.
- **Not taken:** A report that counts only near the deadline never arrives in time from a distant site. A check at the signers comes too late, since no round opens once the successor is proposed.
- **Test:** `departures::newcomer_that_dies_after_its_report_takes_no_seat_until_it_returns`.
- **Cost:** A new log command, which 0.3 cannot read. A newcomer that dies within 1.6 s of the round's end still takes the seat, like one that dies just after it.
