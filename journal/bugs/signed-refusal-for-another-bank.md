# Any bank got a signed refusal of another bank's accepted update

- **Found by** a model tester.
- **Symptom.** Two coordinators signed `malformed` for bank 1's header when bank 2, or a certificate that was never enrolled, asked. `refusal verify` accepted the file.
- **Cause.** The error that the caller is not the header's bank was signed like any refusal, with the bank and the digest that the caller had chosen. `Submit` also matched a header
  to the caller by its id alone, so a second certificate for that id read the bank's receipt.
- **Fix.** A coordinator signs only for the header's bank: with its enrolled key, or with a former key about that key's own headers. Any other key gets only `unknown_bank`, and only
  while its id is free. `Submit` refuses an unenrolled key before it looks at the ledger.
- **Test.** `no_other_key_gets_the_outcome_of_a_bank_or_a_signed_refusal_of_it`.
- **Cost.** Not measured.
