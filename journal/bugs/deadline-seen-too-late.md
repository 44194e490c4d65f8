# Deadline seen too late

Found by a reading of the journal. Banks placed the deadline up to 1 s too late. A header was late if its coordinator became unreachable in the last 2 s while handshakes
were slow.

**Cause.** The bank counted the remaining time from when it handled the answer, and the coordinator from when it applied the tick. The bank had one warm connection.

**Fix.** The answer says how long the request was held, and the bank subtracts the rest of the call. A coordinator dates a tick by the previous one plus its duration, if
that is earlier, and takes off one round trip between sites. The bank keeps a second connection from its check on.

**Test.** `bank_deadlines`.

**Cost.** One more handshake for a bank that has not submitted 2 s before the deadline. A bank's deadline is early by up to one call, with its handshake.
