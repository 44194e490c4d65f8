# Silent bank refused after one second

Found by a reading of the journal. A bank whose link returned 4 s after the deadline was refused, as was one whose sample looked too slow, or a bank of 0.2 whose node
failed in mid-upload.

**Cause.** The wait had been shortened for speed.

**Fix.** The rules on silence and rate apply only if `silence_timeout` is set. No default is written into the settings, whose bytes banks of 0.2 audit.

**Test.** `scenarios::outages::silent_or_slow_bank_*`.

**Cost.** A round with a dead upload waits for the whole body window: 16.7 s instead of 1.3 s with 2,000,000 parameters ([runs](../cost-of-the-fixes.md)).
