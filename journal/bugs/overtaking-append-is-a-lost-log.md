# A pipelined append that overtook its predecessor looked like a lost log

Found by the developers: in a development build on links of 500 Mbit/s, the leader aborted once with "follower log reversion is not allowed; matching: 900; conflict: 900". A release build lacks that assertion, and lowers the end of its search below the matched index.

**Cause, by reading.** A follower waits only a limited time for the predecessor of a pipelined append, and then answers with a conflict. The leader takes the answers in order, so it saw a match of index 900, and then a conflict at 900.

**Fix.** The conflict of a pipelined append ends the stream as a failed call. The first append of the next stream finds any real conflict.

**Test.** `response_names_the_entries_of_its_request` checks the decision. No test delays an append.
