# Behind a proxy, an early outage could cost a slow bank its round

Found by a model tester. A bank sent 4.6 MB through squid, in front of a slow uplink that was cut from the first 300 KB until 0.3 s before the deadline.
It got `body_missing` in 1 of 32 rounds at 4 Mbit/s and in 4 of 28 at 3.3 Mbit/s, on an overloaded machine. Without the proxy, it did in none of 24.

**Likely cause, not confirmed.** The refused uploads put 7.5 to 9.2 MB on the uplink, and direct ones 5.4 MB at most. A proxy takes megabytes into its socket buffer, and still sends those of a tunnel that the bank has
closed, beside the resumed upload.

**Fix.** A tunnel gets at most 1.5 MiB of unconfirmed bytes, or those of 2 s at the call's rate. The body window allows 4 s for a resumption. A stale buffer thus takes about 3 s at `min_upload_rate`, instead of 8.

**Cost.** Statuses arrive every 250 ms, so a fast link behind a proxy sends only 1.5 MiB before the first. Direct connections have no such limit.

**Test.** `bank_paths::outage_leaves_no_more_bytes_in_a_proxy_*`: at the outage, a proxy with a buffer of 4 MiB held 3.7 MB, and a resumption allows for 2 MB. The refusal itself has no test, since most rounds passed.
