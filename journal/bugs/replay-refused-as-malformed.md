# A replay from a smaller committee was `malformed`

- **Found by:** a model's check of the promises, whose checker filtered it out.
- **How it showed:** A replayed submission from before a growth of the committee was refused with the wrong reason.
- **Cause:** The length of a commitment depends on the number of subsets, and was checked before the search for a replay.
- **Fix:** The replay comes first. The refusal is part of the replicated state, and a stored log must give the same state, so this holds from version 3 of the rules on, which no earlier release has logged.
- **Test:** `admission::replay_from_a_smaller_committee_is_refused_as_a_replay_unless_the_rules_are_older`.
- **Cost:** A malformed commitment is hashed once.

## A replay that was refused as `too_large`

A model tester saw that once, and its run was not kept. The refusal is right if the proof was made for a larger committee or other bounds, and no retained round has its commitment: the service sees only a wrong length.
Under rules 2, that holds for a retained round too. The docs called every such replay an `invalid_proof`, and were corrected.
`admission::commitment_for_a_larger_committee_that_no_retained_round_has_is_too_large` shows it.
