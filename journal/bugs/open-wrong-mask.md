# Open: one key holder decides too much, or too little, about a mask

- **Found by:** models' reviews of the evidence, and a check of the promises.
- **How it shows:** One hacked holder's false match gives a colluding bank's wrong mask a receipt. The sum fails its audit, and the operator's abort voids every receipt. And while one holder of a subset is down, a wrong mask is `unverifiable` instead of `mask_mismatch`.
- **Why no quorum fixes it:** With four coordinators a subset has two holders. A replica cannot tell "one is down, the other honest" from "one is slow, the other lies". Requiring two matches stops all acceptances while one coordinator is down, and believing one mismatch lets one site blame an honest bank. Removing the bank after the audit needs a second seal, and the difference of the sums is its update.
- **What a fix needs:** A check that anyone can verify. For a mismatch, the holder could reveal that bank's seed with a proof of decryption, but a submission with a revealed seed has lost one of its masks. For a match, the holder or the bank would have to prove the expansion of the seed in zero knowledge, which is a new proof system. Neither was built.
- **Tests:** `known_issue_one_false_match_gives_a_wrong_mask_a_receipt`, `known_issue_wrong_mask_is_unverifiable_while_a_key_holder_is_down`.
- **Checked by a model reviewer:** The argument holds, with 6 coordinators too: a subset then has three holders, of which two may be down. A proven mismatch would let the round drop that bank alone, whose privacy is then no concern, but it is no cheap
  mitigation. An encapsulation has no proof of its ephemeral key, so a cheater could copy an honest bank's, and the honest holder's proof of decryption would reveal that bank's seed. It would also gain little, since a lying leader can force an abort without a bank.
