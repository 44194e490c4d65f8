# The export failed, or omitted proofs, after a setting had changed

- **Found by** four model testers.
- **Symptom.** After `retained_rounds` was raised, after an upgrade from 0.2, or with one node down after `retain_proofs` was switched on, every export timed out and wrote no index.
  After `retain_proofs` was switched off, or when a proof was lost, it exited with 0 without the proofs, and never fetched that bundle again.
- **Cause.** It applied the next round's settings to old rounds, took any "not found" for "no proofs", and let one old round fail everything.
- **Fix.** It asks the coordinators what they retain and store (`GetRetained`), and takes each round's settings from the order that its announcement names. A round is *due* if every
  setting since has retained it. Whatever is due and missing is listed, the rest is written, and the exit status is 1. A bundle that is damaged or lacks its proofs is fetched again.
  `operator checkpoints` lists only rounds whose files exist.
- **Rejected.** A field of the state for the oldest round with audit data: nothing would sign it, so a leader's snapshot could have audit data deleted.
- **Tests.** `an_export_follows_changed_settings_while_a_node_is_down`, `an_export_names_what_it_lacks_and_the_next_one_repairs_it`.
- **Cost.** Not measured.
