# Unread uploads took gigabytes outside `upload_memory_mib`

- **Found by** a model tester.
- **Symptom.** One bank with 8 connections aborted a node in 5 s, while its uploads waited for their headers.
- **Cause.** Nothing enforced the credit. HTTP/2 queued up to its window of 16 MiB per connection, and each queued frame of 256 bytes retained a read buffer of up to 16 KiB.
- **Fix.** The router copies each frame of a bank when it arrives, and ends the call beyond the eager bytes and the credit. Waiting requests, unsent responses and downloads are charged
  to their bank too: 768 KiB and one message are its own, and all banks share 64 MiB more. A call is in progress until its last byte has left the queue. The windows that were granted
  now also stay within `upload_memory_mib`; each was a share of the memory at the time of its grant, so their sum could be twice that.
- **Tests.** `upload_without_credit_is_ended_while_its_node_waits_for_the_header`, `charges` in the transport crate, `windows_that_were_granted_stay_within_the_capacity`.
- **Cost.** One more copy of each byte of a bank's upload. Larger windows share three quarters of the memory, not all of it.
