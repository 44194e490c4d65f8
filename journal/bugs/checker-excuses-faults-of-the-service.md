# Checker excuses faults of the service

Found by a reading of the code. The history checker passed any refusal during a loss of the majority, in which slow nodes counted as lost, and every missing answer of a
history that ended in an outage. It passed an abort for lost data after any two faults, an operator's abort without an order, an early `expired` and a refused trickle.

**Cause.** Its excuses followed what the service did, and not what it promises.

**Fix.** An outage excuses a stall and nothing else. A stall is measured in the time that a majority worked, so one that ends when a minority heals is reported too. With
missing answers, the checker tries every possible outcome against the model.

**Test.** The checker's `excuses`.

**Cost.** A hand-made history needs an `abort_order` for each operator's abort.
