# The second of two simultaneous rollbacks discarded a published round

- **Found by** a model tester.
- **Symptom.** Both commands said "done". The second order was still pending, and reset the model after the next published round.
- **Cause.** The command took any certificate with the same model for its own.
- **Fix.** It looks up the index of its order, and accepts only a certificate of that order or a later one. A cluster without banks refuses the order, which could not be carried out.
- **Test.** `simultaneous_rollbacks_leave_no_order_pending`.
- **Cost.** Not measured.
