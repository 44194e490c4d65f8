# `audit fetch` of 0.3 failed with a decoding error

- **Found by** a model's upgrade of a real cluster of 0.3, with running statistics.
- **Symptom.** For a round with levels, it said that the response of `GetAnnouncement` "is malformed", instead of "upgrade proofgate".
- **Cause.** Only `GetRound` and `ListOrders` stated the caller's protocol version. In a paused cluster, the first unreadable message is the announcement.
- **Fix.** `GetAnnouncement` states it too. A request without it counts as one of 0.3, since it cannot be told from one of 0.2.
- **Test.** `a_bank_of_an_earlier_release_must_upgrade_only_for_new_rules_on_statistics`.
- **Cost.** None.
