# Two diverged banks of ten set the running statistics

**Found by:** a model tester.

**Symptom:** In one round, two banks of ten diverged to finite values. A published variance rose from 0.15 to between 7e8 and 1e19. The accuracy fell from about 0.93 to between 0.52 and 0.82, and recovered in 3 to 8 rounds. One such bank changes nothing.

**Cause:** The rules admit every level that over a ninth of the banks fill. A bank sends its statistics in full, however far its weights were clipped. A shared wrong unit and collusion have the same effect.

**Why it is open:** Two honest banks whose column starts to be filled send the same levels, and honest banks come first. No fix was built. Withholding the statistics of a clipped update would omit large honest banks, which are clipped in every round.

**Test:** `known_issue_two_diverged_banks_of_ten_are_omitted`.
