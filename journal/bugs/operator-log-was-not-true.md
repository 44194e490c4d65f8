# `operator log` omitted refusals, and showed a failed abort as done

- **Found by** two model testers.
- **Cause.** The guards of `revoke` and `drain` refuse before the log. An abort is logged before the signers vote on it.
- **Fix.** After a refusal, the operator's client logs `RecordRefusal` with the same id, which also keeps the refused order from being applied later. The record of an abort gets its error
  from the round's result when it is read.
- **Rejected.** Letting the coordinator log its refusal: one liar could then block any order, such as its own revocation.
- **Tests.** `the_log_has_the_orders_that_are_refused_before_they_are_logged`, `abort_is_refused_once_a_coordinator_has_signed_the_model`.
- **Cost.** Not measured.
