# Repeated bytes raise the upload rate

Found by a reading of the journal. A bank that had sent part of its body twice measured too high a rate, and stopped its next training too late.

**Cause.** Every confirmed byte counted as progress.

**Fix.** Bytes count up to the furthest offset that a node has had.

The same entry recorded refused banks on 1 Mbit/s in rounds of 30 s. They held the model only 21 s into the round, so no advice could help them.

**Test.** `upload_record::tests::repeated_bytes_do_not_shorten_the_estimate`.

**Cost.** After an upload that started again, training stops earlier for three rounds.
