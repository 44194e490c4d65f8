# Commands of the manual failed after a restore

- **Found by:** a model tester, who typed both guides.
- **How it showed:** The steps overwrote `consortium.toml` before they said to keep it. `ca create` and `operator export` refused their existing directories, and `state/bank-*` matched two clusters.
- **Cause:** The restore refers to the steps of a first installation.
- **Fix:** The manual names each case. It also no longer says that `operator log` has what the command refuses by itself, or that an audit detects dropped orders that follow its round.
- **Not changed:** A bundle also verifies with an earlier format version in its first byte. The first `operator start` prints the change to the default optimizer. For an expired initial model, `model get --round 0` names round 1, whose announcement it needs.
- **Test:** None, since no code has changed.
- **Cost:** None.
