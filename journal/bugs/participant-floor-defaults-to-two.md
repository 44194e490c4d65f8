# `participant_floor` defaulted to 2, for good

- **Found by** a reading of the journal.
- **Symptom.** A cluster that was set up without the option allowed rounds of two, in which each bank learns the other's update.
- **Cause.** The default suited a trial.
- **Fix.** `setup issue`, `consortium create` and `operator upgrade` require `--participant-floor`. No default suits both ten banks and 3,000.
- **Test.** The deployment tests run `setup issue` without it.
- **Cost.** Scripts that run these commands need the option.
