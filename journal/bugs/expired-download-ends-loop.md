# A model that expired during its download ended the bank's loop

**Found by:** a model tester.

**Symptom:** `iterate_rounds` raised "does not serve blob".

**Cause:** The bank did not select the round again.

**Fix:** It turns to the open round, if that trains another model.

**Test:** `stored_outcomes::a_bank_whose_model_expires_before_its_download_ends_joins_the_open_round` in the client's tests.

**Cost:** Not measured.
