# After an eviction, a bank resent the update of a sealed round

- **Found by:** the test `eviction::bank_refuses_to_repeat_the_update_of_an_aborted_sealed_round`, in CI. The [fix for unsealed aborts](resend-refused-after-unsealed-abort.md) had caused it, so no release has it.
- **How it showed:** An eviction aborted a round whose sum was known. Every member told the bank that it had not sealed it, and the same update got a receipt in the next round.
- **Cause:** The settlement replaces the signer's record with one that has no seal, and the process then restarts on that record.
- **Fix:** A settled round counts as one that the signer may have sealed.
- **Not taken:** Keeping the flag in the record. One that 0.3 has settled lacks it too.
- **Cost:** After any round that an eviction aborts, banks must train again, as in 0.3.
